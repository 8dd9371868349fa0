#!/bin/bash
# Expected to fail: journal/bugs/one-unconfirmed-stops-channel.md
# No fault. A receiver with `Confirm::individual` keeps its first message unconfirmed (a long job), and reads and confirms all others, every 30 ms.
# Every other message has a life of 10 ms, so many expire. The sender reads its outcomes. The quota is 200 KiB, to be quick: QUOTA=8GiB, the default, takes three minutes or more.
# Expected (promise 4: the queue "grows to `spill_quota`, and then sends to it wait"): sends go on while the queue is empty.
# CONTROL=1 lets no message expire.
. "$(dirname "$0")/common.sh"
init --machines 2 --workers 2 --spill-quota ${QUOTA:-200KiB}; agents 2
build p <<'X'
#include <hearsay/hearsay.hpp>
#include <cstdio>
#include <unistd.h>
using namespace hearsay; using namespace std::chrono_literals;
int main(int c, char** v) {
  auto w = Worker::open({.fleet = "fleet.toml", .name = v[1], .confirm = Confirm::individual}); if (!w) return 99; auto& W = **w; char b;
  if (W.id() == 0) for (;; usleep(30000)) while (auto m = W.try_receive()) if (m->id.number != 1) W.confirm(m->id);
  const bool expire = !getenv("CONTROL");
  for (long sent = 0; sent < 14'000'000;) {
    SendOptions o; if (expire && sent % 2) o.expires = Clock::now() + 10ms;
    if (auto s = W.send(0, std::as_bytes(std::span(&b, 1)), Clock::now() + 15s, o); !s) {
      if (W.presence(0).unread != 0) continue;
      printf("after %ld messages a send waited 15 s in vain (%s), while the receiver had %ld unread;", sent, s.error().message().c_str(), long(W.presence(0).unread)); fflush(stdout);
      system(v[2]); return 1;
    }
    if (++sent % 100 == 0) usleep(100), W.outcomes();
  }
  puts("14,000,000 messages were accepted");
}
X
./p w0 & PIDS+=($!); disown; sleep 1
./p w1 "$H why w0 | tail -n 2 >&2; echo \" the spill takes \$(du -sk fleet.state/m0 | cut -f1) KiB\""
