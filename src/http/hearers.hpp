// The answers about one worker that the dashboard and `hearsay why` both show.
#pragma once

#include <algorithm>
#include <hearsay/observer.hpp>
#include <utility>

namespace hearsay::http {

struct Hearers {
  Presence presence;
  Freshest current;   // Only about `presence.incarnation`, but for the keepers.
  Freshest previous;  // Only about an earlier one.
};

// Removes from `answer` whatever is about an incarnation that `wanted` rejects.
template <class Wanted>
Freshest only_about(Freshest answer, Wanted wanted) {
  if (!answer.holders.empty() && !wanted(answer.holders[0].stamp.incarnation)) {
    answer.holders = answer.readers = {};
  }
  if (!wanted(answer.lost_reader.stamp.incarnation)) answer.lost_reader = {};
  return answer;
}

// `freshest` falls back to an earlier incarnation when nobody holds the current one, and the worker
// may restart between the calls. So the stamps decide where each answer belongs.
inline Hearers hearers_of(Queries& queries, WorkerId worker) {
  const Freshest newest = queries.freshest(worker);
  Freshest earlier = queries.freshest(worker, {.previous_incarnation = true});
  earlier.keepers = {};
  const Presence presence = queries.presence(worker);
  return {presence,
          only_about(newest, [&](Incarnation one) { return one == presence.incarnation; }),
          only_about(earlier, [&](Incarnation one) { return one < presence.incarnation; })};
}

// Whether it is the beginning or the end of a time in which the asker's own agent was away.
inline bool marks_gap(const Incident& incident, MachineId here) {
  return incident.is_about_machine() && incident.subject == here;
}

// Whether a machine's incident came while a worker was there, which is now on `home`.
inline bool has_touched(const Incident& incident, int home, const Relocation& came) {
  if (std::cmp_equal(incident.subject, home)) {
    return incident.age <= came.age || (came.earlier_age && incident.first_age >= came.from_age &&
                                        incident.age <= *came.earlier_age);
  }
  return came.from == incident.subject && incident.first_age >= came.age &&
         incident.age <= came.from_age;
}

// `health`, with only what is about the worker or its machine, and the gaps in that record. The
// backlogs are all kept, since it may feed any of them.
inline Health health_of(Queries& queries, WorkerId worker) {
  const std::vector<Member> members = queries.members();
  const auto home_of = [&](WorkerId id) {
    const auto member = std::ranges::find(members, id, &Member::id);
    return member != members.end() ? int{member->machine} : -1;
  };
  const int machine = home_of(worker);
  Health health = queries.health();
  std::erase_if(health.crash_loops, [&](const CrashLoop& loop) { return loop.worker != worker; });
  std::erase_if(health.busy, [&](const Busy& busy) { return busy.worker != worker; });
  std::erase_if(health.saving, [&](const SavingTrouble& one) { return one.worker != worker; });
  std::erase_if(health.slow, [&](const Slowness& slow) {
    if (is_receivers(slow.holdup)) return slow.receiver != worker && slow.sender != worker;
    return slow.machine != machine && home_of(slow.receiver) != machine &&
           home_of(slow.sender) != machine;
  });
  const MachineId here = queries.status().machine;
  std::erase_if(health.relocations, [&](const Relocation& one) { return one.worker != worker; });
  const Relocation came =
      health.relocations.empty() ? Relocation{worker, kUnknownAge, {}} : health.relocations[0];
  std::erase_if(health.history, [&](const Incident& incident) {
    if (!incident.is_about_machine()) return incident.subject != worker;
    return !has_touched(incident, machine, came) && !marks_gap(incident, here);
  });
  return health;
}

}  // namespace hearsay::http
