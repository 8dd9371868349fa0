#include "protocol/membership/janitor.hpp"

#include <fmt/core.h>

namespace hearsay {
namespace {

// At most one in so many goes in each step of `remove_after`.
constexpr std::size_t kShareAtOnce = 20;
constexpr std::size_t kLeastWorkersAtOnce = 64;
constexpr Time kPatience = 2 * kSecond;

RecordService::Done logging(Host& host, std::string news) {
  return [&host, news = std::move(news)](const ChangeOutcome& outcome) {
    if (outcome.kind == ChangeOutcome::Kind::made && !news.empty()) host.log(LogLevel::info, news);
  };
}

}  // namespace

void Janitor::propose(RecordChange change, std::string news) {
  record_.propose(std::move(change), context_.now + kPatience,
                  logging(context_.host, std::move(news)));
}

bool Janitor::is_outage_wide() const {
  const Pulse pulse = context_.view.header->pulse.load();
  const std::uint32_t unheard = pulse.machines - pulse.machines_heard;
  return !pulse.is_reliable(context_.now) || (unheard > 1 && 4 * unheard >= pulse.machines);
}

bool Janitor::is_gone(const RecordedWorker& worker) const {
  if (!worker.joined || worker.retired || worker.id >= context_.columns) return false;
  const Life life = context_.view.life(worker.id);
  if ((life.phase == Phase::running || life.awaits_successor) && roster_.is_reachable(life.machine))
    return false;
  return absence_.is_past(worker.revision, life.alive_at) &&
         (worker.set.term == 0 || retention_.is_past(worker.revision, life.alive_at));
}

// A worker that is back can save before it is heard, so word of its life gets the time to come.
bool Janitor::has_stopped_saving(WorkerId worker, Stamp newest) {
  Seen& seen = versions_.try_emplace(worker, Seen{newest, context_.now}).first->second;
  if (seen.newest != newest) seen = {newest, context_.now};
  return !newest.known() || context_.now - seen.since >= kHeardWithin;
}

void Janitor::retire_workers() {
  const FleetRecord& record = record_.current();
  std::size_t left = std::max(kLeastWorkersAtOnce, record.workers.size() / kShareAtOnce);
  const auto is_still_gone = [this](const RecordedWorker& worker, Stamp newest) {
    return is_gone(worker) && has_stopped_saving(worker.id, newest);
  };
  for (const RecordedWorker& worker : record.workers) {
    if (!is_gone(worker)) {
      versions_.erase(worker.id);
    } else if (left != 0) {
      const std::string news = fmt::format(
          "removed worker {}, which had been away for {}", worker.name,
          worker.set.term != 0 ? "state_retention, and its saved state" : "remove_after");
      if (retirements_.begin(worker, context_.now + kPatience, is_still_gone,
                             logging(context_.host, news)))
        --left;
    }
  }
}

void Janitor::retire_machines() {
  const FleetRecord& record = record_.current();
  // Only an operator may leave saved state with fewer copies.
  std::size_t left =
      std::min(std::max<std::size_t>(1, record.machines_in_service / kShareAtOnce),
               record.machines_in_service - std::min(record.machines_in_service, kSetSize));
  for (const RecordedMachine& machine : record.machines) {
    if (left == 0 || !machine.joined || machine.retired || machine.id == context_.self ||
        !absence_.is_past(machine.revision, roster_.heard_at(machine.id)))
      continue;
    --left;
    propose(retirement_of(machine),
            fmt::format("retired machine {}, which had been away for remove_after", machine.name));
  }
}

// One that runs removes itself.
void Janitor::remove_machines() {
  for (const RecordedMachine& machine : record_.current().machines) {
    const RemoveMachine removal{machine.id, machine.revision};
    if (machine.joined && machine.retired && !machine.removed &&
        absence_.is_past(0, roster_.heard_at(machine.id)) &&
        !refusal_of(record_.current(), removal))
      propose(removal, "removed machine " + machine.name);
  }
}

void Janitor::rest_ids() {
  const FleetRecord& record = record_.current();
  const auto is_due = [&](EntryNumber freed) {
    return freed > record.rested && freed <= rest_.entry();
  };
  const auto next = record.spare_ids.lower_bound({record.rested + 1, 0});
  if ((next != record.spare_ids.end() && is_due(next->first)) ||
      std::ranges::any_of(record.machines, [&](const RecordedMachine& machine) {
        return machine.joined && machine.removed && is_due(machine.revision);
      }))
    propose(RestIds{rest_.entry()});
}

void Janitor::tick() {
  const Settings& settings = context_.fleet.settings;
  const Horizon::Point now{context_.now, record_.current().entry};
  const Time passed = std::min(now.time - std::exchange(ticked_at_, now.time), kSecond);
  if (rest_.advance(passed, context_.tuning.record.id_rest, now) && record_.is_leader()) {
    remove_machines();
    rest_ids();
  }
  if (is_outage_wide()) return;
  retention_.advance(passed, settings.state_retention.value_or(Duration::max()).count(), now);
  if (absence_.advance(passed, settings.remove_after.count(), now) && record_.is_leader()) {
    retire_machines();
    retire_workers();
  }
}

}  // namespace hearsay
