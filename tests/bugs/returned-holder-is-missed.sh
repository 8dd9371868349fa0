#!/bin/bash
# Expected to fail: journal/bugs/returned-holder-is-missed.md
# The best of 23 holders stalls for four seconds. Once it is shown alive again, every reliable answer
# must name it. CONTROL=1 has it stall for no time.
. "$(dirname "$0")/common.sh"
build p <<'E'
#include <hearsay/hearsay.hpp>
#include <atomic>
#include <thread>
using namespace hearsay; using namespace std;
int main(int, char** v) { vector<unique_ptr<Worker>> w; atomic<bool> stalls = false; int wrong = 0;
  for (int i = 0; i < 24; ++i) w.push_back(Worker::open({.fleet = "fleet.toml", .name = "w" + to_string(i)}).value());
  auto asker = Observer::open({.fleet = "fleet.toml", .machine = "m2"}).value();
  jthread life([&](stop_token stop) { for (; !stop.stop_requested(); this_thread::sleep_for(20ms)) for (int i = 0; i < 24; ++i) if (i != 1 || !stalls) w[i]->coverage(); });
  const auto tell = [&](int to) { w[0]->tick(); w[0]->send(to, {}, kNever); w[to]->confirm(w[to]->receive(Clock::now() + 5s).value().id); };
  for (int round = 0; round < 3; ++round) {
    for (int i = 2; i < 24; ++i) tell(i);
    tell(1);
    this_thread::sleep_for(500ms);
    stalls = !*v[1];
    for (int i = 0; i < 80; ++i) asker->freshest(0), this_thread::sleep_for(50ms);
    asker->freshest_exact(0, Clock::now() + 1s);
    stalls = false;
    while (asker->presence(1).cause != Cause::none) this_thread::sleep_for(1ms);
    for (int i = 0; i < 500; ++i, this_thread::sleep_for(2ms)) { const Freshest f = asker->freshest(0); wrong += f.coverage.reliable && f.holders[0].worker != 1; } }
  printf("%d reliable answers lacked it\n", wrong);
  return wrong != 0; }
E
init --machines 3 --workers 24; agents 3
./p "$CONTROL"
