#include "sim/churn/estate.hpp"

#include "protocol/record/encoding.hpp"
#include "sim/run/upgrade.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim {
namespace {

const std::string& name_of(const Computer& computer) {
  return computer.fleet.machine(computer.machine())->name;
}

}  // namespace

Estate::Estate(std::uint64_t seed, bool late_stays, Tally& tally, const LogTuning& logs)
    : site(seed, {}), tally_(tally) {
  tuning_.logs = logs;
  Random& random = site.timeline.random;
  tuning_.record.id_rest = random.spread(50, 2000) * kMillisecond;
  tuning_.record.witness_absence = 2 * kSecond;
  tuning_.record.levels = levels_for(seed);
  if (seed % 3 == 0) tuning_.network.shape = {3, 4, 8, seed % 2 == 0 ? kSecond : 10 * kSecond};
  plan_upgrade(site, seed, 20 * kSecond);
  tuning_.residents.always_take_back_contacts = random.one_in(2);
  settings.remove_after = Duration(random.between(5, 7) * kSecond);
  settings.delivery_timeout = Duration(random.between(1, 4) * kSecond);
  if (random.one_in(4)) settings.state_retention = 2 * settings.remove_after;
  Fleet file =
      make_fleet(random.between(static_cast<std::int64_t>(least_machines), 6), late_stays ? 12 : 0);
  file.settings = settings;
  for (WorkerEntry& gone : file.workers) {
    gone.joined = gone.retired = true;
    gone.moves = kFirstLateMoves - 1;
  }
  for (const MachineEntry& machine : file.machines) add_computer(machine.id, file);
  records_.keep_asking();
}

Computer& Estate::add_computer(MachineId machine, const Fleet& file) {
  Computer& computer = site.add_computer(machine, file);
  computer.tuning = tuning_;
  computer.disk.latency = site.timeline.random.spread(200 * kMicrosecond, 10 * kMillisecond);
  computer.on_exit = [this, &computer](const auto& failure) { on_exit(computer, failure); };
  records_.watch(computer);
  computer.on_step = [this, &computer] {
    records_.after_step(computer);
    const FleetRecord& own = computer.agent()->record().current();
    if (own.entry > record_.entry && !computer.is_agent_dying) record_ = own;
    if (own.entry != 0) fewest_in_service = std::min(fewest_in_service, own.machines_in_service);
    after_step(computer);
  };
  start_agent(computer, kMillisecond);
  return computer;
}

void Estate::start_agent(Computer& computer, Time delay) {
  site.timeline.after(delay, [this, &computer] {
    if (!computer.station.powered || computer.agent() != nullptr) return;
    if (const Result<> started = computer.start_agent(); !started)
      on_exit(computer, started.error());
  });
}

// As a member's doorkeeper would.
void Estate::join(const std::string& name) {
  joining_.insert(name);
  if (const RecordedMachine* known = record_.machines.find(name);
      known != nullptr && !known->removed) {
    Fleet file = make_fleet(0, 0);
    file.settings = settings;
    file.machines = {known->as_listed()};
    Computer& computer = add_computer(known->id, file);
    computer.given_record = consensus::encode(record_);
    site.timeline.trace("c{} joins as {}, with id {}", computer.index(), name, known->id);
    ++tally_.machines_joined;
    tally_.ids_reused += known->reuses != 0 ? 1 : 0;
    joining_.erase(name);
    return;
  }
  if (const Computer& member = site.timeline.random.pick(site.computers); member.serving()) {
    const std::string address = name + ".invalid:7000";
    member.agent()->use_record([&](RecordService& record) {
      record.propose(
          AddMachine{{.name = name, .address = address, .listen = address, .joined = true}, true},
          member.now() + kSecond, {});
    });
  }
  site.timeline.after(100 * kMillisecond, [this, name] { join(name); });
}

void Estate::on_exit(Computer& computer, const std::optional<Error>& failure) {
  if (!failure) return start_agent(computer, site.timeline.random.spread(1, 500) * kMillisecond);
  if (failure->code == Errc::superseded && loses_disks) {
    ++tally_.superseded;
    // The fleet is never founded again, so the copies are its own.
    computer.vouches_for_copies = failure->detail.find("keep-copies") != std::string::npos;
    return has_twin(computer) ? scrap(computer) : start_agent(computer, 500 * kMillisecond);
  }
  if (failure->code == Errc::io && has_bad_disks) return start_agent(computer, 200 * kMillisecond);
  if (failure->code != Errc::evicted)
    violate("agent failed", "c{} stopped: {}", computer.index(), failure->message());
  site.timeline.trace("c{} has been removed", computer.index());
  ++tally_.machines_left;
  scrap(computer);
  if (!computer.is_ordered_to_leave && !has_twin(computer)) join(name_of(computer));
}

void Estate::cut_power(Computer& computer) {
  if (!computer.station.powered) return;
  before_power_loss(computer);
  computer.power_off();
}

void Estate::restore_power(Computer& computer) {
  if (computer.station.powered || is_scrapped(computer)) return;
  // A machine that boots asks a member for the record.
  if (!computer.given_record.empty()) computer.given_record = consensus::encode(record_);
  computer.power_on();
  start_agent(computer, site.timeline.random.spread(1, 200) * kMillisecond);
}

void Estate::scrap(Computer& computer) {
  cut_power(computer);
  scrapped_.insert(computer.index());
}

bool Estate::has_twin(const Computer& computer) const {
  return std::ranges::any_of(site.computers, [&](const Computer& other) {
    return &other != &computer && !is_scrapped(other) && name_of(other) == name_of(computer);
  });
}

bool Estate::is_repaired() {
  const auto is_whole = [&](const RecordedWorker& worker) {
    return std::ranges::all_of(worker.set.members(), [&](MachineId member) {
      return record_.is_named(worker.set, member, record_.machines.find(member)->life);
    });
  };
  EntryNumber last_admission = 0;
  for (const RecordedMachine& machine : record_.machines)
    last_admission = std::max(last_admission, machine.admitted);
  const auto has_synced = [&](const Computer* computer) {
    return records_.chronicle().synced_on(computer->disk) >= last_admission;
  };
  return !unsettled() && std::ranges::all_of(record_.workers, is_whole) &&
         std::ranges::all_of(staying(), has_synced);
}

bool Estate::may_lose_disk_of(const Computer& computer) {
  if (is_repaired()) {
    lost_.clear();
    records_.chronicle().note_repaired();
  }
  if (lost_.size() == 2 || record_.witnesses.size() < kDefaultWitnesses || has_twin(computer))
    return false;
  lost_.insert(computer.machine());
  return true;
}

void Estate::lose_disk(Computer& computer, Time downtime) {
  cut_power(computer);
  const auto& backups = computer.disk.backups();
  const std::size_t age =
      site.timeline.random.one_in(2) ? 0 : site.timeline.random.below(backups.size());
  site.timeline.trace("c{} gets backup {} of {}", computer.index(), age, backups.size());
  computer.disk.restore(backups[age]);
  disks_lost_at.push_back(site.timeline.now());
  computer.disk.copies.replace(age == 0 ? CopyFile::Image() : computer.disk.copies.any_backup());
  if (age == 0) computer.disk.logs.replace({});
  tally_.witnesses_lost += record_.witnesses.count(computer.machine());
  site.timeline.after(downtime, [this, &computer] { restore_power(computer); });
}

void Estate::clone(Computer& original, Time duration) {
  Computer& copy = add_computer(original.machine(), original.fleet);
  site.timeline.trace("c{} is a copy of c{}", copy.index(), original.index());
  copy.disk.restore(original.disk.record());
  copy.disk.copies.replace(original.disk.copies.synced());
  copy.disk.logs.replace(original.disk.logs.files());
  copy.given_record = original.given_record;
  tally_.witnesses_lost += record_.witnesses.count(copy.machine());
  site.timeline.after(duration, [this, &original, &copy] {
    if (!is_scrapped(original) && !is_scrapped(copy))
      scrap(site.timeline.random.one_in(2) ? original : copy);
  });
}

bool Estate::runs(MachineId machine) const {
  return std::ranges::any_of(site.computers, [&](const Computer& one) {
    return one.machine() == machine && !is_scrapped(one);
  });
}

// Whether it is in a set whose other members have all booted or died since they joined.
bool Estate::is_needed_by_a_set(MachineId dead) const {
  return std::ranges::any_of(record_.workers, [&](const RecordedWorker& worker) {
    const auto vouches = [&](MachineId one) {
      return runs(one) && record_.is_named(worker.set, one, record_.machines.find(one)->life);
    };
    return record_.includes(worker.set, dead) &&
           std::ranges::none_of(record_.members_of(worker.set), vouches);
  });
}

// As an operator must, once most witnesses, or the rest of a set, have booted while one is dead.
void Estate::write_off_the_dead() {
  std::vector<MachineId> dead;
  for (const RecordedMachine& machine : record_.machines) {
    if (!runs(machine.id) && !machine.removed && !machine.written_off) dead.push_back(machine.id);
  }
  for (const MachineId id : dead) {
    const Computer& member = site.timeline.random.pick(site.computers);
    if (!member.serving()) continue;
    const bool stops_record =
        record_.witnesses.contains(id) && !member.agent()->record().hears_enough_witnesses();
    if (!stops_record && !is_needed_by_a_set(id)) continue;
    EditMachine edit = retirement_of(*record_.machines.find(id));
    edit.machine.written_off = edit.loses_state = true;
    member.agent()->use_record(
        [&](RecordService& record) { record.propose(edit, member.now() + kSecond, {}); });
  }
}

// As an operator must, once all of a fleet of one or two have booted.
void Estate::vouch_for_small_fleet() {
  if (record_.witnesses.size() >= kSetSize || site.timeline.now() < vouch_at_) return;
  std::size_t booted = 0;
  bool has_doubter = false;
  Computer* chosen = nullptr;
  for (Computer& computer : site.computers) {
    if (!record_.witnesses.contains(computer.machine()) || computer.agent() == nullptr ||
        computer.agent()->record().is_named())
      continue;
    ++booted;
    has_doubter |=
        computer.fleet.is_joinable() && !computer.agent()->record().hears_enough_witnesses();
    // The command is refused on a machine that is leaving.
    if (!record_.machines.find(computer.machine())->retired) chosen = &computer;
  }
  if (!has_doubter || chosen == nullptr || booted != record_.witnesses.size()) return;
  site.timeline.trace("c{} is to recover the record", chosen->index());
  chosen->agent()->use_record([](RecordService& record) { std::ignore = record.recover(); });
  vouch_at_ = site.timeline.now() + 5 * kSecond;
}

std::vector<Computer*> Estate::staying() {
  std::vector<Computer*> found;
  for (Computer& computer : site.computers) {
    if (!is_scrapped(computer) && !computer.is_ordered_to_leave) found.push_back(&computer);
  }
  return found;
}

Complaint Estate::unsettled() {
  if (!joining_.empty()) return *joining_.begin() + " has not joined";
  std::set<std::string> names;
  for (const Computer& computer : site.computers) {
    if (is_scrapped(computer)) continue;
    if (computer.is_ordered_to_leave) return fmt::format("c{} has not left", computer.index());
    if (!computer.serving() ||
        !record_.is_named(computer.machine(), computer.agent()->record().life()))
      return fmt::format("c{} is not admitted", computer.index());
    if (const FleetRecord& own = computer.agent()->record().current(); !std::ranges::equal(
            computer.in_force().workers, own.workers, {}, {}, &RecordedWorker::as_listed))
      return fmt::format("c{} has other workers in force than in its record", computer.index());
    if (!names.insert(name_of(computer)).second) return name_of(computer) + " runs twice";
  }
  for (const RecordedMachine& machine : record_.machines) {
    if (names.contains(machine.name) ? machine.retired : !machine.removed)
      return machine.name + " is neither in service nor gone";
  }
  return std::nullopt;
}

}  // namespace hearsay::sim
