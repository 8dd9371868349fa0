#include "protocol/membership/janitor.hpp"

#include <fmt/core.h>

#include "protocol/liveness/own_pulse.hpp"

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

// Writes nothing while nobody is away.
void Janitor::put_counts(Buffer& out) const {
  std::vector<MachineId> gone;
  bool is_any_away = !absentees_.empty();
  for (const RecordedMachine& machine : record_.current().machines) {
    if (machine.id == context_.self || roster_.is_reachable(machine.id)) continue;
    if (machine.retired) gone.push_back(machine.id);
    is_any_away |= machine.joined && !machine.removed;
  }
  if (!is_any_away) return;
  for (const Horizon* horizon : {&absence_, &unstarted_, &retention_}) horizon->put(out);
  out.varint(std::min(resumed_entry_, record_.current().entry));
  out.fixed(lowest_since_);
  out.varint(gone.size());
  for (const MachineId machine : gone) {
    out.fixed(machine);
    out.fixed(heard_at(machine));
  }
  for (const auto& [id, one] : absentees_) {
    out.varint(id);
    out.fixed(one.owner);
    out.fixed(one.incarnation);
    out.fixed(one.since);
    out.fixed(one.newest.incarnation);
    out.varint(one.newest.event);
    out.fixed(one.newest_since);
    out.fixed(one.phase);
  }
}

// Counts that cannot be kept up to date are withdrawn, and the next agent begins again.
void Janitor::leave_counts() {
  constexpr std::size_t kPage = 4096;
  if (context_.now < leave_counts_at_) return;
  ViewHeader& view = *context_.view.header;
  Buffer out;
  if (record_.current().witnesses.contains(context_.self)) put_counts(out);
  const Time step = context_.fleet.settings.remove_after.count() / Time{Horizon::kSteps};
  leave_counts_at_ = context_.now + std::min(kSecond, step);
  view.absence_bytes.store(0);
  if (out.empty() || out.size() > kAbsenceBytes - kWaitBoardBytes) return;
  if (const std::size_t room = (out.size() + kPage - 1) / kPage * kPage; room > view.absence_room) {
    if (!context_.host.allocate({context_.view.absences, room})) return;
    view.absence_room = static_cast<std::uint32_t>(room);
  }
  copy_bytes(out.bytes(), context_.view.absences);
  view.absence_bytes.store(static_cast<std::uint32_t>(out.size()));
}

// Each set is read again before its worker goes.
void Janitor::resume() {
  Reader in(Bytes(context_.view.absences, context_.view.header->absence_bytes.load()));
  if (in.empty()) return;
  for (Horizon* horizon : {&absence_, &unstarted_, &retention_}) horizon->take(in);
  resumed_entry_ = in.varint();
  lowest_since_ = in.fixed<Time>();
  for (std::size_t left = in.below(kMaxMachines + 1); left != 0; --left) {
    const auto machine = in.fixed<MachineId>();
    heard_before_[machine] = in.fixed<Time>();
  }
  while (!in.empty()) {
    const WorkerId id = take_worker(in);
    absentees_[id] = {.owner = in.fixed<Owner>(),
                      .incarnation = in.fixed<Incarnation>(),
                      .since = in.fixed<Time>(),
                      .newest = {in.fixed<Incarnation>(), in.varint()},
                      .newest_since = in.fixed<Time>(),
                      .phase = in.fixed<Phase>()};
  }
}

// A machine that has booted, or joined again, may have run its workers unseen between two agents.
void Janitor::review_resumed() {
  const FleetRecord& record = record_.current();
  const auto has_changed = [&](MachineId id) {
    const RecordedMachine* one = record.machines.find(id);
    return one == nullptr || std::max(one->revision, one->admitted) > resumed_entry_;
  };
  std::erase_if(heard_before_, [&](const auto& one) { return has_changed(one.first); });
  std::erase_if(absentees_, [&](const auto& one) {
    const RecordedWorker* worker = record.workers.find(one.first);
    return worker == nullptr || has_changed(worker->machine);
  });
  resumed_entry_ = kEntryLimit;
}

// Any machine that is in service may have come and gone while this agent was not watching.
Time Janitor::heard_at(MachineId machine) const {
  const auto before = heard_before_.find(machine);
  return std::max(roster_.heard_at(machine),
                  before != heard_before_.end() ? before->second : watching_since_);
}

// A machine that said that it may stay away is no sign of a fault, here or there.
bool Janitor::is_outage_wide() const {
  Pulse pulse = own_pulse(context_);
  if (pulse.machines - pulse.machines_heard > 1) {
    const auto excused = std::ranges::count_if(record_.current().machines, [&](const auto& one) {
      return one.may_stay_away && !one.retired && !roster_.is_heard(one.id);
    });
    pulse.machines -= std::min<std::uint32_t>(excused, pulse.machines - pulse.machines_heard);
    pulse.hears_most |=
        excused != 0 && 2 * pulse.machines_heard > pulse.machines && !context_.needs_third_disk;
  }
  const std::uint32_t unheard = pulse.machines - pulse.machines_heard;
  // One that hears nobody may itself be what is cut off.
  if (unheard != 0 && pulse.machines_heard <= 1) return true;
  return !pulse.is_reliable(context_.now) || (unheard > 1 && 4 * unheard >= pulse.machines);
}

void Janitor::watch_workers() {
  const FleetRecord& record = record_.current();
  const auto may_go = [&](const RecordedWorker& worker) {
    return worker.joined && !worker.retired && worker.id < context_.columns;
  };
  // A recovered record may lack a worker, or have another in its column.
  std::erase_if(absentees_, [&](const auto& one) {
    const RecordedWorker* worker = record.workers.find(one.first);
    return worker == nullptr || worker->owner != one.second.owner || !may_go(*worker);
  });
  for (const RecordedWorker& worker : record.workers) {
    if (!may_go(worker)) continue;
    const Life life = context_.view.life(worker.id);
    if (life.phase == Phase::running && roster_.is_reachable(life.machine)) {
      absentees_.erase(worker.id);
      continue;
    }
    const auto [one, is_new] = absentees_.try_emplace(worker.id);
    // Just before this step, so that the step counts.
    if (is_new || !one->second.is_of(life))
      one->second = {.owner = worker.owner,
                     .incarnation = life.incarnation,
                     .since = context_.now - 1,
                     .phase = life.phase};
  }
}

void Janitor::note(WorkerId worker, const Retirements::Findings& findings) {
  const auto found = absentees_.find(worker);
  if (found == absentees_.end()) return;
  Absentee& absentee = found->second;
  absentee.is_surveyed = true;
  absentee.has_home_told = findings.has_home_told;
  if (findings.newest <= absentee.newest) return;
  absentee.newest = findings.newest;
  absentee.newest_since = context_.now;
}

bool Janitor::is_gone(const RecordedWorker& worker) const {
  const auto found = absentees_.find(worker.id);
  if (found == absentees_.end()) return false;
  const Absentee& absentee = found->second;
  const Life life = context_.view.life(worker.id);
  if (!absentee.is_surveyed || !absentee.is_of(life)) return false;
  Time since = std::max(absentee.since, absentee.newest_since);
  // Its machine may have been heard between two steps.
  if (life.phase == Phase::running || life.awaits_successor)
    since = std::max(since, heard_at(life.machine));
  // Only its machine knows of a restart in place, or of a version that no set has.
  const RecordedMachine& home = *record_.current().machines.find(worker.machine);
  const bool is_home_unheard = !roster_.is_reachable(home.id) && !home.written_off;
  if (!absentee.has_home_told || is_home_unheard) since = std::max(since, heard_at(worker.machine));
  // A boot forgets a start that had not been told.
  return absence_.is_past(std::max(worker.revision, home.admitted), since) &&
         (!absentee.newest.known() ||
          retention_.is_past(worker.revision, std::max(since, lowest_since_)));
}

void Janitor::retire_workers() {
  const FleetRecord& record = record_.current();
  const Time deadline = context_.now + kPatience;
  std::size_t left = std::max(kLeastWorkersAtOnce, record.workers.size() / kShareAtOnce);
  std::size_t surveys_left = left;
  const auto is_still_gone = [this](const RecordedWorker& worker, const auto& findings) {
    note(worker.id, findings);
    return is_gone(worker);
  };
  for (const auto& [id, absentee] : absentees_) {
    const RecordedWorker& worker = *record.workers.find(id);
    if (!absentee.is_surveyed ||
        (!absentee.has_home_told && roster_.is_reachable(worker.machine))) {
      if (surveys_left != 0 &&
          retirements_.survey(worker, deadline, std::bind_front(&Janitor::note, this, id)))
        --surveys_left;
    } else if (left != 0 && is_gone(worker)) {
      const std::string news = fmt::format(
          "removed worker {}, which had been away for {}", worker.name,
          absentee.newest.known() ? "state_retention, and its saved state" : "remove_after");
      if (retirements_.begin(worker, deadline, is_still_gone, logging(context_.host, news))) --left;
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
        !absence_.is_past(machine.revision, heard_at(machine.id)))
      continue;
    --left;
    propose(retirement_of(machine),
            fmt::format("retired machine {}, which had been away for remove_after", machine.name));
  }
}

// It has no copies, and may itself be what makes an outage look wide.
void Janitor::retire_unstarted_machines() {
  for (const RecordedMachine& machine : record_.current().machines) {
    if (machine.joined && !machine.retired && machine.life.epoch == 0 && !machine.may_keep_strays &&
        unstarted_.is_past(machine.revision, roster_.heard_at(machine.id)))
      propose(retirement_of(machine), "retired machine " + machine.name + ", which never started");
  }
}

// One that runs removes itself.
void Janitor::remove_machines() {
  for (const RecordedMachine& machine : record_.current().machines) {
    const RemoveMachine removal{machine.id, machine.revision};
    if (machine.joined && machine.retired && !machine.removed &&
        absence_.is_past(0, heard_at(machine.id)) && !refusal_of(record_.current(), removal))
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
  leave_counts();
  const Settings& settings = context_.fleet.settings;
  const Horizon::Point now{context_.now, record_.current().entry};
  const Time passed = std::min(now.time - std::exchange(ticked_at_, now.time), kSecond);
  if (rest_.advance(passed, context_.tuning.record.id_rest, now) && record_.is_leader()) {
    remove_machines();
    rest_ids();
  }
  const MachineList& witnesses = record_.current().witnesses;
  const bool is_lowest = !witnesses.empty() && *witnesses.begin() == context_.self;
  lowest_since_ = is_lowest ? std::min(lowest_since_, now.time) : kEndOfTime;
  if (unstarted_.advance(passed, settings.remove_after.count(), now) && record_.is_leader())
    retire_unstarted_machines();
  if (is_outage_wide()) {
    if (own_pulse(context_).machines_heard <= 1) watching_since_ = now.time;
    return;
  }
  retention_.advance(passed, settings.state_retention.value_or(Duration::max()).count(), now);
  if (!absence_.advance(passed, settings.remove_after.count(), now)) return;
  if (record_.has_regressed() || record_.is_catching_up()) return;
  review_resumed();
  if (!is_lowest && !record_.is_leader()) return absentees_.clear();
  watch_workers();
  // A proposal that has to wait would be made whatever had come back meanwhile.
  if (!record_.is_leader() || !record_.hears_enough_witnesses()) return;
  retire_machines();
  retire_workers();
}

}  // namespace hearsay
