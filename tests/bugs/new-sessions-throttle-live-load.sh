#!/bin/bash
# Promise 7: sends wait or are refused only with too little network or CPU.
# Sixteen agents start, and one worker at once sends 24 MB a second, spread over the other machines. The host carries that with ease.
# For a second or more its messages wait for a window. CONTROL=1 lets the fleet stand for 2 s first.
# Cause: every new session counts as resuming (sessions/peer_modes.cpp), and `ResumptionPace` holds all of them together to four windows
# in 100 ms, growing by a sixth each time, whatever is idle. The backlog that it makes then keeps them resuming.
# With HEARSAY_TUNING=resumption_round=1ms this holds. It is the likely cause of `full-host-has-a-long-tail`.
# Not in CI: it needs idle cores.
. "$(dirname "$0")/common.sh"
build load <<'CPP'
#include <hearsay/hearsay.hpp>
#include <atomic>
#include <cstring>
#include <cstdio>
#include <thread>
#include <vector>
using namespace std::chrono;
int main(int, char** argv) {
  std::vector<std::unique_ptr<hearsay::Worker>> w;
  for (int i = 0; i < 16; ++i) w.push_back(std::move(hearsay::Worker::open({.fleet = "fleet.toml", .name = "w" + std::to_string(i)}).value()));
  std::this_thread::sleep_for(seconds(atoi(argv[1])));
  constexpr int kCount = 18000;
  std::atomic<int> got = 0, late = 0;
  for (int i = 1; i < 16; ++i) std::thread([&, i] {
    for (;;) {
      auto m = w[i]->receive(hearsay::kNever).value();
      steady_clock::time_point due;
      std::memcpy(&due, m.payload.data(), sizeof due);
      late += steady_clock::now() - due > milliseconds(300);
      (void)w[i]->confirm(m.id);
      ++got;
    }
  }).detach();
  std::vector<std::byte> payload(4000);
  const auto began = steady_clock::now();
  for (int n = 0; n < kCount; ++n) {
    const auto due = began + microseconds(n * 1000 / 6);
    std::this_thread::sleep_until(due);
    std::memcpy(payload.data(), &due, sizeof due);
    if (!w[0]->send(w[1 + n % 15]->id(), payload, hearsay::kNever)) _exit(99);
  }
  for (int i = 0; i < 200 && got < kCount; ++i) std::this_thread::sleep_for(milliseconds(100));
  std::printf("%d of %d waited over 300 ms\n", late + kCount - got, kCount);
  std::fflush(stdout);
  _exit(late + kCount - got > kCount / 20);
}
CPP
bad=0
# shellcheck disable=SC2103 # A subshell would lose the agents' ids.
for round in 1 2 3 4 5; do
  mkdir $round; cd $round; R=$R/$round init --machines 16 --workers 16; agents 16
  ../load $((${CONTROL:-0} * 2)); case $? in 0) ;; 1) ((++bad)) ;; *) exit 99 ;; esac
  kill -9 "${PIDS[@]}"; PIDS=(); sleep 0.5; cd ..
done
echo "in $bad of 5 starts, over a twentieth of the messages waited 300 ms"
((bad < 2))
