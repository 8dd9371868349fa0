#include "sim/checks/records.hpp"

#include "sim/world/agent_process.hpp"

namespace hearsay::sim {

void Records::watch(const Computer& computer) {
  if (!chronicle_) chronicle_ = std::make_unique<Chronicle>(site_.timeline, computer.fleet.id);
  chronicle_->add_disk(computer.machine(), computer.disk);
  watched_.resize(computer.index() + 1);
}

void Records::note_write_offs() {
  for (const Computer& computer : site_.computers) {
    for (const MachineEntry& machine : computer.fleet.machines) {
      if (machine.written_off) chronicle_->write_off(machine.id);
    }
  }
}

void Records::after_step(const Computer& computer) {
  const RecordService& service = computer.agent()->record();
  Watched& watched = watched_[computer.index()];
  if (watched.agent_started_at != computer.agent_started_at) watched = {computer.agent_started_at};
  if (std::exchange(watched.mark, service.current().mark) != service.current().mark) {
    note_write_offs();
    chronicle_->notice(service.current());
    if (service.current().entry != 0)
      foundings_.try_emplace(service.current().origin.lineage, foundings_.size());
  }
  if (watched.asked && chronicle_->notice_answer(service, *watched.asked)) watched.asked.reset();
}

void Records::note_if_repaired() {
  if (!chronicle_->awaits_repair() || unsettled()) return;
  const FleetRecord& record = *latest();
  EntryNumber last_admission = 0;
  for (const RecordedMachine& machine : record.machines)
    last_admission = std::max(last_admission, machine.admitted);
  MachineList seen;
  for (const Computer& computer : site_.computers) {
    if (!seen.insert(computer.machine()).second || computer.agent() == nullptr ||
        chronicle_->synced_on(computer.disk) < last_admission)
      return;
  }
  site_.timeline.trace("the fleet record's lost disks are repaired");
  chronicle_->note_repaired();
}

bool Records::has_rivals() const {
  return std::ranges::any_of(site_.computers, [](const Computer& one) {
    return one.agent() != nullptr && one.agent()->metrics().record_rivals != 0;
  });
}

void Records::keep_asking() {
  note_if_repaired();
  Timeline& timeline = site_.timeline;
  timeline.after(timeline.random.between(0, 400 * kMillisecond), [this] { keep_asking(); });
  const Computer& computer = timeline.random.pick(site_.computers);
  if (!computer.serving()) return;
  const Time deadline = computer.now() + 2 * kSecond;
  computer.agent()->use_record([&](RecordService& service) {
    if (timeline.random.one_in(2)) return service.propose(NoChange(), deadline, {});
    watched_[computer.index()].asked = {service.ask_if_latest(deadline), chronicle_->latest()};
  });
}

Computer* Records::furthest(bool must_serve) const {
  Computer* best = nullptr;
  const auto is_in_service = [](const Computer& computer) {
    const auto* self = computer.agent()->record().current().machines.find(computer.machine());
    return self != nullptr && !self->retired;
  };
  const auto rank = [&](const Computer& computer) {
    const FleetRecord& record = computer.agent()->record().current();
    // Entries of two foundings do not compare, and only the later can have the latest saves.
    const auto founding = foundings_.find(record.origin.lineage);
    const std::size_t order = founding != foundings_.end() ? founding->second + 1 : 0;
    return std::tuple(order, record.entry, is_in_service(computer));
  };
  for (Computer& computer : site_.computers) {
    if (computer.agent() == nullptr || (must_serve && !is_in_service(computer))) continue;
    if (best == nullptr || rank(computer) > rank(*best)) best = &computer;
  }
  return best;
}

const FleetRecord* Records::latest() const {
  const Computer* leading = furthest();
  return leading != nullptr ? &leading->agent()->record().current() : nullptr;
}

Complaint Records::unsettled() const {
  const Computer* leading = furthest();
  if (leading == nullptr) return "no agent runs";
  const FleetRecord& latest = leading->agent()->record().current();
  if (latest.entry == 0) return "the fleet has no record";
  for (const Computer& computer : site_.computers) {
    if (computer.agent() == nullptr) continue;
    const RecordService& service = computer.agent()->record();
    if (service.current().mark != latest.mark || service.has_regressed()) {
      return fmt::format("c{} has entry {}, and c{} entry {}", computer.index(),
                         service.current().entry, leading->index(), latest.entry);
    }
    if (latest.machines.find(computer.machine()) != nullptr && !service.is_named())
      return fmt::format("the life of c{} is not admitted", computer.index());
    if (!service.hears_enough_witnesses())
      return fmt::format("c{} hears too few witnesses", computer.index());
  }
  return std::nullopt;
}

bool Records::may_need_recovery() {
  note_write_offs();
  return !chronicle_->binds();
}

void Records::recover() {
  const auto is_wrong_place = [&](const Computer* computer) {
    if (computer == nullptr) return false;
    site_.timeline.trace("the operator recovers the fleet record on c{}", computer->index());
    Result<> result;
    computer->agent()->use_record([&](RecordService& service) { result = service.recover(); });
    return !result && result.error().code == Errc::invalid_argument;
  };
  // A machine that its own record does not have in service refuses, and says so.
  if (is_wrong_place(furthest())) is_wrong_place(furthest(true));
}

}  // namespace hearsay::sim
