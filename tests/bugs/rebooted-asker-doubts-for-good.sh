#!/bin/bash
# Expected to fail: journal/bugs/rebooted-asker-doubts-for-good.md
# Seven machines. Three reboot, with the subject and its best holders, which do not start again. Ten seconds
# later one of them must reliably name the holder that is left. CONTROL=1 starts those holders again.
. "$(dirname "$0")/common.sh"
build p <<'E'
#include <hearsay/hearsay.hpp>
#include <thread>
using namespace hearsay; using namespace std;
int main(int, char** v) { const string role = v[1]; vector<unique_ptr<Worker>> w;
  if (role == "ask") { auto asker = Observer::open({.fleet = "fleet.toml", .machine = v[2]}).value();
    const auto [answer, unanswered] = asker->freshest_exact(4, Clock::now() + 10s).value();
    printf("%s: %zu holders, %zu unanswered, doubt: %s\n", v[2], answer.holders.size(), unanswered.size(), name(answer.coverage.doubt).data());
    return answer.holders.empty() || !answer.coverage.reliable; }
  for (int i = role == "again" ? 5 : 0; i < 35; ++i) if (role == "survive" ? i == 2 : i % 7 >= 4) w.push_back(Worker::open({.fleet = "fleet.toml", .name = "w" + to_string(i)}).value());
  if (role == "tell") { w[0]->send(2, {}, kNever); for (auto& one : w) w[0]->tick(), w[0]->send(one->id(), {}, kNever); }
  for (;; this_thread::sleep_for(20ms)) for (auto& one : w) if (auto m = one->try_receive()) one->confirm(m->id); }
E
init --machines 7 --workers 35; agents 7
./p survive & PIDS+=($!); disown
./p tell & DOOMED=$!; disown; sleep 5
./p ask m0 || exit 99
kill -9 "$DOOMED" "${AGENT[m4]}" "${AGENT[m5]}" "${AGENT[m6]}"; sleep "${DOWN:-0.2}"
for m in m4 m5 m6; do rm -r "${R:?}/$m"; agent $m; done
[ -z "$CONTROL" ] || { ./p again & PIDS+=($!); disown; }
sleep 10
./p ask m5
