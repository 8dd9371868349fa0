#!/bin/bash
# Expected to fail: journal/bugs/exact-lacks-the-survivors.md
# Seven machines. The fifteen best holders are on three, whose agents are killed. An exact question at once
# must name the lesser holder on a machine that answers. CONTROL=1 asks two seconds later.
. "$(dirname "$0")/common.sh"
build p <<'E'
#include <hearsay/hearsay.hpp>
#include <algorithm>
#include <csignal>
#include <thread>
using namespace hearsay; using namespace std;
int main(int, char** v) { vector<unique_ptr<Worker>> w;
  for (int i = 0; i < 36; ++i) w.push_back(Worker::open({.fleet = "fleet.toml", .name = "w" + to_string(i)}).value());
  auto asker = Observer::open({.fleet = "fleet.toml", .machine = "m2"}).value();
  jthread life([&](stop_token stop) { for (; !stop.stop_requested(); this_thread::sleep_for(20ms)) for (auto& one : w) one->coverage(); });
  const auto tell = [&](int to) { w[0]->tick(); w[0]->send(to, {}, kNever); w[to]->confirm(w[to]->receive(Clock::now() + 5s).value().id); };
  tell(2);
  for (int i = 0; i < 36; ++i) if (i % 7 >= 4) tell(i);
  for (int i = 0; i < 40; ++i) asker->freshest(0), this_thread::sleep_for(50ms);
  for (int i = 2; i < 5; ++i) kill(atoi(v[i]), SIGKILL);
  if (*v[1]) this_thread::sleep_for(2s);
  const auto [answer, unanswered] = asker->freshest_exact(0, Clock::now() + 10s).value();
  printf("%zu holders, the first w%u; %zu unanswered; doubt: %s\n", answer.holders.size(), answer.holders[0].worker, unanswered.size(), name(answer.coverage.doubt).data());
  return unanswered != vector<MachineId>{4, 5, 6} ? 99 : ranges::none_of(answer.holders, [](auto& one) { return one.worker == 2; }); }
E
init --machines 7 --workers 36; agents 7
./p "$CONTROL" "${AGENT[m4]}" "${AGENT[m5]}" "${AGENT[m6]}"
