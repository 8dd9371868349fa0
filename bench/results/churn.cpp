#include "bench/results/churn.hpp"

#include <algorithm>
#include <vector>

#include "bench/load/roster.hpp"

namespace hearsay::bench {

void add_churn(Summary& out, const Report& report) {
  const Plan& plan = report.plan;
  const Roster roster(plan);
  std::vector<RunTime> worker_heard(plan.workers(), RunTime::max());
  std::vector<RunTime> machine_heard(plan.machines, RunTime::max());
  for (const Note& note : report.notes) {
    if (note.kind != Note::Kind::first_heard || note.subject >= plan.founders()) continue;
    for (RunTime* first :
         {&worker_heard[note.subject], &machine_heard[plan.machine_of[note.subject]]})
      *first = std::min(*first, note.time);
  }
  // One that began shortly before the sending ended has taken at least the time that it had.
  const RunTime end = std::chrono::seconds(plan.total_seconds());
  const auto raise = [&](const char* name, RunTime began, RunTime heard) {
    if (end - began < std::chrono::seconds(5)) heard = std::min(heard, end);
    const double ms = heard == RunTime::max() ? kInfiniteMs : rounded(to_ms(heard - began));
    out[name] = std::max(out.value(name, 0.0), ms);
    return ms;
  };
  out["restarts"] = std::ranges::count(report.notes, Note::Kind::reopened, &Note::kind);
  for (const Fault& fault : roster.faults) {
    if (fault.moves_to) raise("move_max_ms", fault.at, worker_heard[fault.victim]);
  }
  std::vector<double> waits;
  waits.reserve(roster.replacements.size());
  for (const Replacement& one : roster.replacements)
    waits.push_back(raise("new_machine_max_ms", one.at, machine_heard[one.machine]));
  if (waits.empty()) return;
  std::ranges::sort(waits);
  out["new_machine_p50_ms"] = waits[waits.size() / 2];
  out["new_machine_p90_ms"] = waits[waits.size() * 9 / 10];
}

}  // namespace hearsay::bench
