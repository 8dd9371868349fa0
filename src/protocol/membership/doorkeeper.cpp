#include "protocol/membership/doorkeeper.hpp"

#include <fmt/core.h>

#include "fleet/namesakes.hpp"
#include "fleet/save.hpp"
#include "protocol/membership/rulings.hpp"
#include "protocol/record/encoding.hpp"

namespace hearsay {
namespace {

std::string format_for_joiner(Fleet file) {
  // A relative path would mean nothing there, and the default is too hard to find without a file.
  if (!file.written.run_dir.starts_with('/') || file.run_dir == default_run_dir(file.id))
    file.run_dir = kJoinersRunDir;
  return format_fleet(file, "/");
}

}  // namespace

Result<> Doorkeeper::check_is_away(const MachineEntry& known) const {
  if (known.id == context_.self || roster_.is_reachable(known.id)) {
    return fail(Errc::name_in_use,
                fmt::format("machine {} is already running at {}", known.name, known.address));
  }
  if (context_.now - std::max(context_.started_at, context_.awake_since) >= kLeastListening)
    return {};
  return fail(Errc::no_agent, fmt::format("it cannot tell yet whether machine {} runs at {}",
                                          known.name, known.address));
}

Result<std::optional<RecordChange>> Doorkeeper::step_for(const Enrolment& enrolment) const {
  const MachineEntry& machine = enrolment.machine;
  if (enrolment.fleet_id.value_or(context_.fleet.id) != context_.fleet.id) {
    return fail(
        Errc::bad_config,
        fmt::format(
            "it belongs to another fleet: to join that one, give machine {} an empty state folder",
            machine.name));
  }
  // The first entry may be waiting for a machine of the file.
  if (const MachineEntry* listed = context_.fleet.machine(machine.name);
      record_.current().entry == 0 && listed != nullptr && !listed->retired) {
    if (listed->address == machine.address && listed->id != context_.self) return std::nullopt;
    return fail(Errc::no_agent,
                fmt::format("the fleet is not yet founded, and its file has machine {} at {}",
                            listed->name, listed->address));
  }
  const RecordedMachine* known = record_.current().machines.find(machine.name);
  if (known != nullptr && known->is_dismissed && known->removed && enrolment.fleet_id) {
    return fail(Errc::superseded, fmt::format("an operator has retired machine {}: to join as a "
                                              "new one, give it an empty state folder",
                                              known->name));
  }
  // A member that has lost its disk needs no change, and this agent may be waiting for its vote.
  const bool is_member = known != nullptr && !known->removed && !record_.is_catching_up();
  const Result<> able = check_can_propose(record_).and_then(
      [&] { return record_.hears_enough_witnesses() ? Result<>() : ruling_on({}); });
  if (!is_member && !able) return fail(able.error());
  if (known == nullptr || (known->removed && known->joined)) {
    AddMachine addition{machine, true};
    const FleetRecord& record = record_.current();
    mark_joiner(addition.machine, record.entry / kLineageSpan, record.lineage, record.level);
    if (context_.is_joinable) return addition;
    return fail(Errc::bad_config,
                fmt::format("machine {} lets no new machine join: put `joinable = true` under "
                            "[settings] in its fleet file",
                            context_.machine_name(context_.self)));
  }
  if (known->retired && !known->joined) {
    return fail(
        Errc::invalid_argument,
        fmt::format("machine {} is retired, and a fleet file's names are not reused", known->name));
  }
  if (known->address != machine.address) {
    if (const Result<> away = check_is_away(*known); !away) return fail(away.error());
  }
  // An entry may need its own vote.
  if (enrolment.fleet_id) return std::nullopt;
  // In that place it would be removed at once, and then pass for the one that was dismissed.
  if (known->is_dismissed) {
    const RemoveMachine removal{known->id, known->revision};
    if (!able) return fail(able.error());
    if (!refusal_of(record_.current(), removal)) return removal;
    return fail(Errc::no_agent,
                fmt::format("the fleet still counts on the retired machine {}: if this lasts, run "
                            "`hearsay fleet write-off {}`",
                            known->name, known->name));
  }
  EditMachine edit{known->revision, known->as_listed()};
  edit.machine.take_addresses_of(machine);
  // In its own place it asks for marks by its file, since an entry may need its vote.
  if (edit.machine == known->as_listed()) return std::nullopt;
  edit.machine.zone = machine.zone;
  edit.machine.short_lived = machine.short_lived;
  if (!able) {
    return fail(Errc::no_agent,
                fmt::format("machine {} is known at {}, and {}: start it with the addresses "
                            "that it had, or run `hearsay fleet recover` if most witnesses "
                            "are gone for good",
                            known->name, known->address, ruling_on({}).error().detail));
  }
  ++edit.machine.edits;
  return edit;
}

void Doorkeeper::on_enrolment(LinkId link, Reader& in) {
  const Result<Enrolment> enrolment = take_enrolment(in, context_.level);
  auto step = enrolment.and_then([&](const Enrolment& valid) { return step_for(valid); });
  if (!step) return answer(link, fail(step.error()));
  const MachineEntry& machine = enrolment->machine;
  if (enrolment->is_trial) return answer(link, Welcome{file_for(machine)});
  if (!*step) return admitted_.push_back({link, machine.name});
  record_.propose(std::move(**step), context_.now + 2 * kSecond,
                  [this, guest = Guest{link, machine.name}](const ChangeOutcome& outcome) {
                    const Result<> made = ruling_on(outcome);
                    made ? admitted_.push_back(guest) : answer(guest.link, fail(made.error()));
                  });
}

std::string Doorkeeper::file_for(MachineEntry machine) const {
  // As one that has joined, it is never taken for the witness of a fleet of one.
  machine.joined = true;
  machine.witness = machine.retired = machine.written_off = false;
  Fleet file = context_.fleet.with_entries_of({.machines = {std::move(machine)}});
  if (!context_.is_joinable) file.settings.joinable = false;
  return format_for_joiner(std::move(file));
}

Result<Welcome> Doorkeeper::welcome_for(const std::string& name) const {
  const FleetRecord& record = record_.current();
  if (record.entry == 0) return Welcome{format_for_joiner(context_.fleet)};
  const RecordedMachine* machine = record.machines.find(name);
  if (machine == nullptr || machine->removed) return fail(Errc::no_agent, "it was removed again");
  return Welcome{file_for(machine->as_listed()), std::string(as_text(consensus::encode(record)))};
}

void Doorkeeper::answer(LinkId link, const Result<Welcome>& welcome) {
  if (links_.find(link) == nullptr) return;
  Buffer out;
  put_welcome(out, welcome);
  context_.host.write(link, out.bytes());
  context_.host.flush(link);
}

void Doorkeeper::update() {
  constexpr std::size_t kMostAtOnce = 4;
  std::erase_if(welcomed_, [&](LinkId link) { return links_.find(link) == nullptr; });
  // Small records may all go at once.
  const std::size_t entries = context_.fleet.workers.size() + context_.fleet.machines.size();
  for (; !admitted_.empty() && welcomed_.size() < kMostAtOnce + 8192 / entries;
       admitted_.pop_front()) {
    const auto& [link, name] = admitted_.front();
    if (links_.find(link) == nullptr) continue;
    answer(link, welcome_for(name));
    welcomed_.push_back(link);
  }
}

}  // namespace hearsay
