#!/bin/bash
# Expected to fail: journal/bugs/wall-clock-alone-hides-pause.md
# (A pause here: SIGSTOP, and a preloaded library that holds the clocks back.)
# m0 loses power. 4 s later m1 and m2 are paused for 10 s. m0 boots 3 s before they wake. CONTROL=1: it loses power as the pause begins.
# Expected: 3 s after waking, no expired message is handed over, and the age of w4, which died before the pause, counts it or is not reliable.
. "$(dirname "$0")/common.sh"
build p <<'E'
#include <hearsay/hearsay.hpp>
#include <cstring>
#include <thread>
#include <unistd.h>
using namespace hearsay; using namespace std;
double real() { timespec t; clock_gettime(CLOCK_MONOTONIC_RAW, &t); return t.tv_sec + t.tv_nsec / 1e9; }
auto open(const char* n) { auto w = Worker::open({.fleet = "fleet.toml", .name = n}); if (!w) _Exit(99); return move(*w); }
int main(int, char** v) { auto w = open(v[1]);
  if (w->id() == 0) { this_thread::sleep_for(1s); for (int i = 0; i < 20; i++) { double t = real(); if (!w->try_send(1, as_bytes(string_view((char*)&t, 8)), {.expires = Clock::now() + 9s})) return 99; } pause(); }
  auto other = open("w4"); while (w->stats().unread < 20) (void)other->tick(), this_thread::sleep_for(2ms);
  other.reset(); const double died = real(); this_thread::sleep_for(300ms); fclose(fopen("queued", "w"));
  for (double last = real(), t; (t = real()) - last < 5; last = t) (void)w->tick(), this_thread::sleep_for(2ms);
  for (double woke = real(); real() < woke + 3;) (void)w->tick(), this_thread::sleep_for(2ms);
  int late = 0; double oldest = 0, sent; while (auto m = w->try_receive()) (void)w->confirm(m->id), memcpy(&sent, m->payload.data(), 8), late++, oldest = real() - sent;
  const double truth = real() - died; const auto s = w->silent(8s); const double age = chrono::duration<double>(w->presence(4).silent_for).count();
  if (s.coverage.machines_heard != 3) return 99;
  printf("%d messages with 9 s to live were handed over after %.1f s; a worker that died %.1f s ago is %.1f s silent, reliable=%d, 3 of 3 machines heard\n", late, oldest, truth, age, s.coverage.reliable);
  return late || (s.coverage.reliable && age < truth - 0.5); }
E
guests; init --machines 3 --workers 6
queue() { ./p w0 & w0=$!; disown; $GUEST ./p w1 & w1=$!; PIDS+=($w0 $w1); await_file queued; }
off() { for m; do kill -9 ${AGENT[$m]}; done; sleep 0.5; for m; do rm -rf "${R:?}"/$m*; done; }
agent m0; WRAP=$GUEST agent m1; WRAP=$GUEST agent m2; sleep 2
queue; [ -n "$CONTROL" ] || { kill -9 $w0; off m0; }; sleep 3.5; kill -STOP ${AGENT[m1]} ${AGENT[m2]} $w1; sleep 10.1 & pause=$!; sleep 7 & boot=$!; [ -z "$CONTROL" ] || { kill -9 $w0; off m0; }
wait $boot; agent m0; wait $pause; hold_back 10; kill -CONT ${AGENT[m1]} ${AGENT[m2]} $w1; wait $w1
