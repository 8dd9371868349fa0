#include "sim/run/simulation.hpp"

#include "base/assert.hpp"
#include "sim/checks/shape.hpp"
#include "sim/run/faults.hpp"
#include "sim/run/upgrade.hpp"

namespace hearsay::sim {
namespace {

constexpr Time kStride = 100 * kMillisecond;

// Runs until `complaint` has none.
void demand(Timeline& timeline, std::string_view check, Time limit,
            const std::function<Complaint()>& complaint) {
  if (timeline.run_until([&] { return !complaint(); }, limit, kStride)) return;
  violate(check, "{}", *complaint());
}

// The same, but the operator may come to the record's help. Returns whether it took that.
bool demand_or_rescue(Timeline& timeline, Faults& faults, std::string_view check,
                      const std::function<Complaint()>& complaint) {
  bool is_rescued = false;
  while (!timeline.run_until([&] { return !complaint(); }, kRecovery, kStride)) {
    is_rescued = faults.rescue_record();
    if (!is_rescued) violate(check, "{}", *complaint());
  }
  return is_rescued;
}

void run(Cluster& cluster, Faults& faults) {
  Timeline& timeline = cluster.site.timeline;
  Judge& judge = cluster.judge;
  const auto laggard = [&] { return cluster.laggard(Cluster::Excuse::none); };
  const Time timeout = cluster.fleet.settings.delivery_timeout.count();
  judge.keep_asking();
  judge.records.keep_asking();
  judge.states.keep_fetching();
  // Most runs start clean, so that the promises about time bind from their first fault on.
  if (!timeline.random.one_in(4)) {
    demand(timeline, "no progress", kRecovery, laggard);
    timeline.run_for(kSecond);
    // With the smallest pages, a large fleet may need all of the 1.5 s that catching up can take.
    const auto has_caught_up = [](const Computer& one) {
      return one.view() && one.view()->header->pulse.load().listened_until == 0;
    };
    if (std::ranges::all_of(cluster.site.computers, has_caught_up)) judge.health.backdate();
  }
  faults.begin();
  timeline.run_for(cluster.scenario.duration);
  faults.heal();

  // A superseded copy of a machine learns of it only now, and then starts afresh.
  const auto recover = [&] {
    demand_or_rescue(timeline, faults, "no progress",
                     [&] { return cluster.laggard(Cluster::Excuse::memory); });
    // On a full machine, a new worker waits until the mailbox of one that has left is removed.
    demand(timeline, "no progress", 2 * timeout + kSecond, laggard);
  };
  recover();
  timeline.run_for(kRecovery);
  recover();
  if (demand_or_rescue(timeline, faults, "stuck record", [&] { return judge.records.unsettled(); }))
    timeline.run_for(kRecovery);
  for (Program& program : cluster.programs) {
    if (!program.working()) continue;
    const auto& peers = program.computer().in_force().workers;
    for (int count = 0; count < 3; ++count) program.send_one(timeline.random.pick(peers).id);
  }
  timeline.run_for(2 * kStride);

  timeline.trace("QUIET");
  const Time quiet_at = timeline.now();
  cluster.orders.sending = cluster.orders.asking = false;
  judge.states.stop_fetching();
  const auto unsettled = [&] { return judge.messages.unsettled(cluster.fleet); };
  timeline.run_until([&] { return !unsettled(); }, timeout + kSecond, kStride);
  // Outcomes can come no faster than their sender empties its record. Even so they must end.
  const Time last_chance = timeline.now() + 10 * kSecond;
  while (unsettled() && timeline.now() < last_chance &&
         timeline.now() - judge.messages.full_record_read_at() <= 2 * kStride) {
    timeline.run_for(kStride);
  }
  // Nor can a backlog come faster than a small lane or ring carries it.
  for (const Time due = timeline.now(); unsettled(); timeline.run_for(kStride)) {
    timeline.trace("outcomes are {:.1f} s late", seconds(timeline.now() - due));
    demand(timeline, "no outcome", 0,
           [&] { return judge.messages.overdue(cluster.fleet, quiet_at, timeline.now() - due); });
  }
  demand(timeline, "no outcome", timeout + kSecond, [&] { return cluster.leftover(); });
  demand(timeline, "untaught", kLongestWait,
         [&] { return judge.messages.untaught(cluster.fleet); });
  Audit audit = judge.start_audit();
  timeline.run_for(kFreshestDue);
  demand(timeline, "stale freshest", 0, [&] { return audit.stale_freshest(); });
  demand(timeline, "stale row", kRowsDue - kFreshestDue, [&] { return audit.stale_row(); });
  timeline.run_for(kSilence);
  if (faults.is_write_off_due()) {
    judge.states.require_none_denied(cluster.fleet);
    faults.await_write_offs();
  }
  judge.states.require_survivors(cluster.fleet);
  require_one_shape(cluster.site, cluster.scenario.fleet.machines.size(), judge.tally);
}

Report report_on(std::uint64_t seed, const Scenario& scenario, bool tracing) {
  Cluster cluster(seed, scenario, tracing);
  Timeline& timeline = cluster.site.timeline;
  timeline.trace("{}", cluster.scenario.describe());
  Faults faults(cluster);
  plan_upgrade(cluster.site, seed, scenario.duration);
  Report report;
  try {
    run(cluster, faults);
  } catch (const Violation& violation) {
    report.check = violation.check;
    report.detail = fmt::format("at {:.6f}, {}", seconds(timeline.now()), violation.what());
  } catch (const BrokenInvariant& broken) {
    report.check = "invariant";
    report.detail = fmt::format("at {:.6f}, {}", seconds(timeline.now()), broken.what());
  }
  timeline.tracing = false;
  for (Computer& computer : cluster.site.computers) computer.kill_agent();
  report.digest = timeline.digest();
  report.tally = cluster.judge.tally;
  return report;
}

}  // namespace

Report simulate(std::uint64_t seed, const Choices& chosen, bool tracing) {
  const Scenario scenario = draw_scenario(seed, chosen, true);
  Report first = report_on(seed, scenario, tracing);
  if (!scenario.is_light || !first.check.empty()) return first;
  Report second = report_on(seed, draw_scenario(seed, chosen, false), tracing);
  second.digest ^= first.digest;
  second.tally.add(first.tally);
  return second;
}

Report report_on(Timeline& timeline, const Tally& tally, const std::function<void()>& run) {
  Report report;
  try {
    run();
  } catch (const Violation& violation) {
    report = {std::string(violation.check),
              fmt::format("at {:.3f} s: {}", seconds(timeline.now()), violation.what())};
  }
  report.digest = timeline.digest();
  report.tally = tally;
  return report;
}

}  // namespace hearsay::sim
