#!/bin/bash
# Expected to fail: journal/bugs/cancelled-thread-close-confirms.md
# Expected: a `close` while the stack unwinds, or the end of a thread, confirms nothing (M3; api.md: Confirming and outcomes).
# A C++ thread with a guard that closes is ended by pthread_cancel or pthread_exit in the middle of a message. CONTROL=1: by an exception.
source "$(dirname "$0")/common.sh"; init --machines 2 --workers 4; agents 2
build consumer <<'CPP'
#include <hearsay/hearsay.hpp>
#include <atomic>
#include <cstdio>
#include <pthread.h>
#include <thread>
#include <unistd.h>
using namespace std::chrono_literals;
struct Closer { hearsay::Worker& w; ~Closer() { (void)w.close(hearsay::Clock::now() + 5s); } };
int main(int, char** argv) {
  auto w = hearsay::Worker::open({.fleet = "fleet.toml", .name = "w1"}).value();
  std::atomic<bool> began = false; const bool control = getenv("CONTROL"), cancels = argv[1][0] == 'c';
  std::thread t([&] { try {
      Closer closer{*w};
      w->receive(hearsay::Clock::now() + 20s).value(); puts("began"); began = true;
      if (control) throw std::runtime_error("no");
      if (!cancels) pthread_exit(nullptr);
      sleep(20); puts("done");
    } catch (const std::runtime_error&) {} });
  while (!began) usleep(1000);
  if (cancels && !control) pthread_cancel(t.native_handle());
  t.join();
}
CPP
bad=; for way in cancel exit; do
  timeout 30 ./consumer $way >out 2>err & timeout 30 "$H" send --from w0 --to w1 job >said 2>&1; code=$?; wait $! || exit 99
  grep -q began out && ! grep -q "done" out && [ $code -le 1 ] || exit 99
  echo "pthread_$way: the job was not done; the sender says: $(head -1 said)"; [ $code = 1 ] || bad+=" $way"
done
echo "false 'delivered' in:${bad:- none}"; [ -z "$bad" ]
