#!/bin/bash
# api.md: "`receive` never returns it after that time", "An age is never too short"; promise 1: an answer about silence is right, or not reliable.
# A hypervisor pauses m1 for 6 s, and its clocks stand still. (Here: SIGSTOP, and a preloaded library that holds the clocks back.) w1 is working through
# a queue of messages with 4 s to live, one a millisecond, and asks silent(3 s) each time. w2, on m2, stops for good as the pause begins.
# Expected: after the pause no message is handed over, and no reliable answer leaves w2 out.
# CUT=1: m1's network comes back 1 s after it wakes. MACHINES=2 has a fleet of two. CONTROL=1: the clocks run on.
# Not in CI: it needs idle cores.
. "$(dirname "$(realpath "$0")")/common.sh"
build p <<'E'
#include <hearsay/hearsay.hpp>
#include <cstring>
#include <thread>
#include <unistd.h>
using namespace hearsay; using namespace std;
double real() { timespec t; clock_gettime(CLOCK_MONOTONIC_RAW, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int, char** v) { auto opened = Worker::open({.fleet = "fleet.toml", .name = v[1]}); if (!opened) return 99; auto& w = *opened;
  if (w->id() == 0) { this_thread::sleep_for(1s); for (int i = 0; i < 8000; i++) { double t = real(); if (!w->send(1, as_bytes(string_view((char*)&t, 8)), kNever, {.expires = Clock::now() + 4s})) return 99; } }
  if (w->id() != 1) for (;;) { if (auto m = w->receive(Clock::now() + 20ms)) (void)w->confirm(m->id); }
  while (w->stats().unread < 8000) this_thread::sleep_for(2ms);
  fclose(fopen("queued", "w")); int late = 0, wrong = 0; double woke = 0, last_late = 0, last_wrong = 0, oldest = 0, sent;
  for (double last = real(), t; t = real(), !woke || t < woke + 3; last = t, this_thread::sleep_for(1ms)) {
    if (t - last > 5) woke = t;
    if (auto m = w->try_receive()) if ((void)w->confirm(m->id), memcpy(&sent, m->payload.data(), 8); t - sent > 4.5) late++, oldest = t - sent, last_late = t - woke;
    if (auto s = w->silent(3s); woke && s.coverage.reliable && none_of(s.workers.begin(), s.workers.end(), [](auto& p) { return p.worker == 2; })) wrong++, last_wrong = t - woke; }
  printf("%d messages with 4 s to live were handed over %.1f s old, until %.3f s after waking; %d reliable answers left out a worker that stopped 6 s ago, until %.3f s\n", late, oldest, last_late, wrong, last_wrong);
  return late || wrong; }
E
guests; N=${MACHINES:-3}; init --machines $N --workers 3; for ((i = 0; i < N; i++)); do WRAP=$([ $i != 1 ] || echo $GUEST) agent m$i; done; sleep 1
./p w0 & PIDS+=($!); disown; ./p w2 & w2=$!; disown; $GUEST ./p w1 & w1=$!; PIDS+=($w1 $w2)
for _ in {1..200}; do [ -e queued ] || sleep 0.05; done; [ -e queued ] || exit 99
# A paused guest's kernel takes no packets either.
kill -STOP ${AGENT[m1]} $w1 $w2; port=$(sed -n 's/^m1 .*address = "[^:]*:\([0-9]*\)".*/\1/p' fleet.toml)
ports=$(ss -tnpH | awk -v p="pid=${AGENT[m1]}," '$0 ~ p { sub(/.*:/, "", $4); print $4 }' | sort -u | tr '\n' ,)$port
others=$(sed -n '/^m1 /d; s/^m[0-9] .*address = "[^:]*:\([0-9]*\)".*/\1/p' fleet.toml | paste -sd,)
nft "add table inet cut; add chain inet cut in { type filter hook input priority 0; }; add rule inet cut in tcp dport { $ports } drop; add rule inet cut in tcp flags syn tcp dport { $others } drop" || exit 99
sleep 6.05; [ -n "$CONTROL" ] || printf '\6' 1<>lag
[ -n "$CUT" ] || nft delete table inet cut; kill -CONT ${AGENT[m1]} $w1; [ -z "$CUT" ] || { sleep $CUT; nft delete table inet cut; }; wait $w1
