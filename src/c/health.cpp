#include "c/answer.hpp"
#include "c/boundary.hpp"
#include "c/convert.hpp"

using namespace hearsay;
using namespace hearsay::c;

hearsay_code hearsay_query_health(hearsay_queries* queries, const hearsay_health** answer) {
  return guard([&] {
    Answer memory;
    const Health health = object(queries)->health();
    const auto* backlogs = memory.list(health.backlogs, [&](const Backlog& backlog) {
      const auto* feeders = memory.list(backlog.feeders, [](const Feeder& feeder) {
        return hearsay_feeder{feeder.sender, feeder.unread};
      });
      return hearsay_backlog{backlog.worker,
                             backlog.unread,
                             backlog.oldest_unread.count(),
                             backlog.growth,
                             backlog.senders,
                             feeders,
                             backlog.feeders.size(),
                             backlog.growth_per_minute,
                             backlog.report_age.count()};
    });
    const auto* loops = memory.list(health.crash_loops, [](const CrashLoop& loop) {
      return hearsay_crash_loop{loop.worker, loop.crashes, loop.first_age.count(),
                                loop.last_age.count()};
    });
    const auto* busy = memory.list(health.busy, [](const Busy& one) {
      return hearsay_busy{one.worker, one.remaining.count()};
    });
    const auto* history = memory.list(health.history, [](const Incident& incident) {
      return hearsay_incident{static_cast<hearsay_incident_kind>(incident.kind), incident.subject,
                              incident.times, incident.age.count(), incident.first_age.count()};
    });
    const auto* slow = memory.list(health.slow, [](const Slowness& one) {
      return hearsay_slowness{one.receiver, one.sender,  static_cast<hearsay_holdup>(one.holdup),
                              one.machine,  one.percent, one.wait.count()};
    });
    const auto* saving = memory.list(health.saving, [&](const SavingTrouble& one) {
      return hearsay_saving_trouble{one.worker, static_cast<hearsay_state_obstacle>(one.obstacle),
                                    memory.list(one.awaited, [](MachineId id) { return id; }),
                                    one.awaited.size()};
    });
    *answer = memory.release(
        hearsay_health{backlogs, health.backlogs.size(), loops, health.crash_loops.size(), busy,
                       health.busy.size(), history, health.history.size(), to_c(health.coverage),
                       slow, health.slow.size(), saving, health.saving.size()});
  });
}
