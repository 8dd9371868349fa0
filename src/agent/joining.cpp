#include "agent/joining.hpp"

#include <fmt/core.h>

#include <map>
#include <random>

#include "agent/given_entry.hpp"
#include "agent/machine_folders.hpp"
#include "agent/member_call.hpp"
#include "agent/record_disk.hpp"
#include "fleet/ports.hpp"
#include "fleet/save.hpp"
#include "fleet/settings.hpp"
#include "fleet/text.hpp"
#include "fleet/units.hpp"
#include "os/clock.hpp"
#include "protocol/common/memory_plan.hpp"
#include "protocol/record/encoding.hpp"
#include "protocol/record/given_record.hpp"

namespace hearsay::agent {
namespace {

constexpr Time kAskAgainAfter = 100 * kMillisecond;
// In a wide outage every machine asks, and each answer is a whole record.
constexpr Time kFirstScoutingGap = 2 * kSecond;
constexpr Time kLongestScoutingGap = 60 * kSecond;
// Each that is off takes a second to ask.
constexpr std::size_t kMostAcquaintances = 3;

// If so, it was removed in between.
bool is_another(const MachineEntry& before, const MachineEntry& now) {
  return before.id != now.id || before.reuses != now.reuses;
}

// Whether it is about this machine, so that no other member would answer better.
bool is_about_self(const Error& error) {
  return error.code == Errc::name_in_use || error.code == Errc::superseded ||
         error.code == Errc::io;
}

Result<> try_listening(const Address& address) {
  const auto held = resolve(address).and_then([](const auto& found) { return listen_on(found); });
  return held ? Result<>() : fail(Errc::io, held.error().detail);
}

bool is_on_this_host(const std::string& text) {
  Result<Address> address = parse_address(text);
  if (!address) return false;
  address->port = 0;
  return !address->numeric || try_listening(*address);
}

// As when another host has stood in under its name.
bool is_on_another_host(const MachineEntry& entry, const MachineEntry& given) {
  if (entry.address == given.address && entry.listen == given.listen) return false;
  Result<Address> place = parse_address(entry.listen);
  if (place && place->is_wildcard()) place = parse_address(entry.address);
  if (place) place->port = 0;
  return !place.and_then(try_listening);
}

// An address may be stale, and lead to a stranger. So a refusal is final only if no other is left.
Result<Welcome> ask_each(std::span<const Address> members, const std::filesystem::path& key_file,
                         const std::function<Introduce(const SocketAddress&)>& introduce_to,
                         const std::atomic<bool>& is_abandoned) {
  std::optional<Error> error;
  std::map<std::string, std::string> first_member_by_cause;
  const auto note = [&](const std::string& member, Errc code, const Error& cause) {
    if (!error || is_about_self({code}) ||
        (error->code != Errc::no_agent && !is_about_self(*error)))
      error = Error{code};
    std::string& first = first_member_by_cause.try_emplace(cause.message(), member).first->second;
    first = std::min(first, member);
  };
  SocketAddresses all;
  for (const Address& member : members) {
    const Result<SocketAddresses> found = resolve(member);
    if (found) all.insert(all.end(), found->begin(), found->end());
    if (!found) note(member.to_string(), Errc::no_agent, found.error());
  }
  std::ranges::shuffle(all, std::minstd_rand(static_cast<unsigned>(os::now())));
  // The program may be exiting by the time that a name server answers, and OpenSSL with it.
  if (is_abandoned) return fail(Errc::no_agent);
  const auto tls = load_keys(key_file).and_then(TlsContext::make);
  if (!tls) return fail(tls.error());
  for (const SocketAddress& member : all) {
    Result<Welcome> welcome = ask_to_join(member, *tls, introduce_to(member), is_abandoned);
    if (welcome || is_abandoned) return welcome;
    note(member.to_string(), welcome.error().code, welcome.error());
  }
  std::string detail;
  for (const auto& [cause, member] : first_member_by_cause)
    detail +=
        fmt::format("{} through {}: {}", detail.empty() ? "cannot join" : "; nor", member, cause);
  return fail(error ? error->code : Errc::no_agent, detail);
}

auto read_stored_record(const std::filesystem::path& state, std::uint64_t fleet_id) {
  const std::string bytes = RecordDisk(state).read().value_or("");
  return consensus::load_record_file(as_bytes(bytes), fleet_id);
}

class Joiner {
 public:
  Joiner(const JoinOptions& options, std::string name, const decltype(AgentOptions::log)& log)
      : options_(options),
        log_(log),
        key_file_(resolve_path(folder_of("./"), options.key_file)),
        state_dir_(options.state_dir.empty() ? key_file_.parent_path() / "fleet.state"
                                             : resolve_path(folder_of("./"), options.state_dir)),
        file_(state_dir_ / name / "fleet.toml"),
        machine_{
            .name = std::move(name), .zone = options.zone, .short_lived = options.short_lived} {}

  Result<Papers> join();

 private:
  Result<> read_options();
  [[nodiscard]] auto stored_record(const Fleet& fleet) const {
    return read_stored_record(file_.parent_path(), fleet.id);
  }
  [[nodiscard]] std::vector<Address> some_acquaintances(const Fleet& fleet) const;
  [[nodiscard]] MachineEntry given_at(const std::string& usual_address) const;
  [[nodiscard]] MachineEntry last_given() const;
  Result<Enrolment> introduce(const SocketAddress& member, bool is_trial, const SocketAddress& own);
  Result<Welcome> ask_around(bool is_trial);
  [[nodiscard]] Fleet with_own_options(Fleet fleet) const;
  [[nodiscard]] Result<Fleet> read_file(const Welcome& welcome) const;
  [[nodiscard]] Result<> try_starting(const Welcome& trial) const;
  [[nodiscard]] Result<> check_against_disk(const Welcome& welcome, const Fleet& fleet) const;
  [[nodiscard]] Result<Papers> keep(Fleet fleet, std::string record) const;
  [[nodiscard]] Result<Papers> keep(Welcome welcome) const;
  void ask_for_marks(MachineEntry& own) const;
  [[nodiscard]] Result<Papers> go_on(const FleetRecord& record, std::string encoded) const;
  Result<Papers> go_on_alone();

  const JoinOptions& options_;
  const decltype(AgentOptions::log)& log_;
  const std::filesystem::path key_file_;
  const std::filesystem::path state_dir_;
  const std::filesystem::path file_;
  MachineEntry machine_;  // With only what the options give.
  MachineEntry given_;    // With the defaults too, as it was last introduced.
  std::vector<Address> members_;
  std::optional<Fleet> earlier_;           // The file from the last join.
  std::optional<std::uint64_t> fleet_id_;  // As in `Enrolment`.
  std::uint16_t spare_port_ = 0;
};

Result<> Joiner::read_options() {
  if (Settings trial; options_.agent_memory != 0) {
    const auto field = std::ranges::find(setting_fields(), "agent_memory", &SettingField::name);
    if (const Result<> valid = field->set(trial, format_size(options_.agent_memory)); !valid)
      return fail(Errc::bad_config, "agent_memory: " + valid.error().detail);
  }
  for (std::string_view rest = options_.through; !rest.empty() || members_.empty();) {
    const Result<Address> member = parse_address(trim(take_until(rest, ',')), kDefaultPort);
    if (!member) return fail(member.error());
    members_.push_back(*member);
  }
  for (const auto& [text, field] : {std::pair(&options_.address, &machine_.address),
                                    {&options_.listen, &machine_.listen},
                                    {&options_.metrics, &machine_.metrics}}) {
    if (text->empty()) continue;
    const Result<Address> address = parse_address(
        *text, field == &machine_.metrics ? std::nullopt : std::optional(members_.front().port));
    if (!address) return fail(address.error());
    if (field == &machine_.address && address->is_wildcard())
      return fail(Errc::bad_config, "other machines cannot dial " + address->host);
    *field = address->to_string();
  }
  if (Result<> valid = check_name(machine_.name); !valid || machine_.zone.empty()) return valid;
  return check_name(machine_.zone);
}

std::vector<Address> Joiner::some_acquaintances(const Fleet& fleet) const {
  std::vector<Address> known;
  const auto stored = stored_record(fleet);
  if (!stored) return known;
  for (const RecordedMachine& other : stored->record.machines) {
    if (other.retired || other.name == machine_.name) continue;
    if (const Result<Address> address = parse_address(other.address)) known.push_back(*address);
  }
  std::ranges::shuffle(known, std::minstd_rand(static_cast<unsigned>(os::now())));
  known.resize(std::min(known.size(), kMostAcquaintances));
  return known;
}

MachineEntry Joiner::given_at(const std::string& usual_address) const {
  MachineEntry given = machine_;
  if (given.address.empty()) given.address = usual_address;
  if (given.listen.empty()) given.listen = given.address;
  return given;
}

// Where an earlier release has noted none, an option that is left out asks for no change.
MachineEntry Joiner::last_given() const {
  if (std::optional<MachineEntry> noted = load_given_entry(file_.parent_path())) return *noted;
  MachineEntry own = *earlier_->machine(machine_.name);
  if (machine_.metrics.empty()) own.metrics.clear();
  if (machine_.zone.empty()) own.zone.clear();
  own.short_lived &= machine_.short_lived;
  return own;
}

Result<Enrolment> Joiner::introduce(const SocketAddress& member, bool is_trial,
                                    const SocketAddress& own) {
  const Result<Address> theirs = parse_address(member.to_string());
  Result<Address> address = parse_address(own.to_string());
  if (!theirs || !address) return fail((theirs ? address : theirs).error());
  const bool shares_host = address->host == theirs->host || theirs->is_loopback();
  if (shares_host && spare_port_ == 0 && machine_.address.empty()) {
    Result<ReservedPort> port = ReservedPort::reserve();
    if (!port) return fail(port.error());
    spare_port_ = port->number();
    std::move(*port).linger();
  }
  address->port = shares_host ? spare_port_ : theirs->port;
  given_ = given_at(address->to_string());
  if (const Result<> free = parse_address(given_.listen).and_then(try_listening); !free)
    return fail(free.error());
  if (given_.metrics == given_.listen)
    return fail(Errc::invalid_argument, "metrics need a port of their own");
  return Enrolment{given_, fleet_id_, is_trial};
}

// The members that it was given may have left long ago, so it also tries those of its record.
Result<Welcome> Joiner::ask_around(bool is_trial) {
  const auto introduce_to = [&](const SocketAddress& member) {
    return std::bind_front(&Joiner::introduce, this, member, is_trial);
  };
  Result<Welcome> welcome = ask_each(members_, key_file_, introduce_to, false);
  if (welcome || is_about_self(welcome.error()) || !earlier_) return welcome;
  Result<Welcome> second = ask_each(some_acquaintances(*earlier_), key_file_, introduce_to, false);
  return std::move(second || is_about_self(second.error()) ? second : welcome);
}

Fleet Joiner::with_own_options(Fleet fleet) const {
  fleet.key_file = key_file_;
  fleet.state_dir = state_dir_;
  if (options_.agent_memory != 0) fleet.settings.agent_memory = options_.agent_memory;
  if (!options_.run_dir.empty()) fleet.run_dir = resolve_path(folder_of("./"), options_.run_dir);
  return fleet;
}

Result<Fleet> Joiner::read_file(const Welcome& welcome) const {
  Result<Fleet> fleet = parse_fleet(welcome.fleet_file, file_);
  if (!fleet) return fail(Errc::incompatible, fleet.error().detail);
  if (fleet->machine(machine_.name) == nullptr)
    return fail(Errc::incompatible, "the member's answer lacks this machine");
  return with_own_options(std::move(*fleet));
}

// The fleet counts on a machine from the moment that it has joined.
Result<> Joiner::try_starting(const Welcome& trial) const {
  return read_file(trial)
      .and_then([&](const Fleet& fleet) {
        const Result<> fits =
            options_.agent_memory == 0
                ? Result<>()
                : check_memory(fleet, fleet.machine(machine_.name)->id, 0, Mailboxes::lean);
        return fits.and_then([&] { return MachineFolders::take(fleet, given_); });
      })
      .and_then(
          [&](const MachineFolders& folders) { return save_given_entry(folders.state, given_); })
      .and_then([&] {
        return given_.metrics.empty() ? Result<>()
                                      : parse_address(given_.metrics).and_then(try_listening);
      });
}

Result<Papers> Joiner::keep(Fleet fleet, std::string record) const {
  fleet = with_own_options(std::move(fleet));
  if (const Result<> saved = fleet == earlier_ ? Result<>() : save_fleet(fleet, file_); !saved)
    return fail(saved.error());
  // Without it, the next start only asks for the same change again.
  std::ignore = save_given_entry(file_.parent_path(), given_);
  return LoadedFleet::load(file_).map([&](LoadedFleet&& loaded) {
    return Papers{std::move(loaded), std::move(record), members_};
  });
}

// Before the file is replaced: by that, a disk that must stay out can still run in its own fleet.
Result<> Joiner::check_against_disk(const Welcome& welcome, const Fleet& fleet) const {
  auto stored = stored_record(fleet);
  std::optional<FleetRecord> given = consensus::decode_record(as_bytes(welcome.record));
  if (!stored || !given) return {};
  return consensus::take_given_record(*stored, std::move(*given), *fleet.machine(machine_.name));
}

Result<Papers> Joiner::keep(Welcome welcome) const {
  Result<Fleet> fleet = read_file(welcome);
  if (!fleet) return fail(fleet.error());
  if (earlier_ && earlier_->id == fleet->id) {
    if (const Result<> fits = check_against_disk(welcome, *fleet); !fits) return fail(fits.error());
    const MachineEntry& before = *earlier_->machine(machine_.name);
    if (is_another(before, *fleet->machine(machine_.name))) {
      // It was removed meanwhile, so its shared memory is another machine's.
      unlink(os::RunFolder{earlier_->run_dir_of(before)}.view().c_str());
    } else if (const auto record = consensus::decode_record(as_bytes(welcome.record))) {
      return go_on(*record, std::move(welcome.record));
    }
    // It has missed the members' edits. But it gets its old workers back, which must still fit.
    for (const auto bound : {&Settings::agent_memory, &Settings::worker_memory})
      fleet->settings.*bound = std::max(fleet->settings.*bound, earlier_->settings.*bound);
    fleet->run_dir = earlier_->run_dir;
    if (fleet->settings != earlier_->settings || fleet->access != earlier_->access) {
      const std::string old = file_.native() + ".old";
      if (const Result<> saved = save_fleet(*earlier_, old); !saved) return fail(saved.error());
      log_(LogLevel::warning,
           "as a new machine, it takes the fleet's settings: its last are in " + old);
    }
  }
  if (!welcome.record.empty())
    ask_for_marks(*std::ranges::find(fleet->machines, machine_.name, &MachineEntry::name));
  return keep(std::move(*fleet), std::move(welcome.record));
}

// It may have lost its disk, and with it the note of its last start. So an option that is left out
// asks for no change, and an operator's mark lasts.
void Joiner::ask_for_marks(MachineEntry& own) const {
  const MachineEntry recorded = own;
  if (!machine_.zone.empty()) own.zone = machine_.zone;
  own.short_lived |= machine_.short_lived;
  if (own != recorded) ++own.edits;
}

// As the machine that it was. Its file proposes what has changed, whenever the record can follow.
Result<Papers> Joiner::go_on(const FleetRecord& record, std::string encoded) const {
  Fleet fleet = *earlier_;
  MachineEntry& own = *std::ranges::find(fleet.machines, machine_.name, &MachineEntry::name);
  MachineEntry latest = own;
  if (const MachineEntry* recorded = record.machines.find(own.id);
      recorded != nullptr && recorded->edits >= own.edits) {
    if (recorded->edits > own.edits) latest.take_addresses_of(*recorded);
    latest.zone = recorded->zone;
    latest.short_lived = recorded->short_lived;
    latest.edits = recorded->edits;
    if (std::ranges::any_of(fleet.machines, &MachineEntry::witness))
      latest.witness = recorded->witness && !own.retired;
  }
  MachineEntry wanted = with_changes(latest, last_given(), given_);
  if (is_on_another_host(wanted, given_)) {
    wanted.take_addresses_of(given_);
    wanted.edits = latest.edits + 1;
  }
  if (wanted != latest || wanted.listen != own.listen || wanted.metrics != own.metrics)
    own = wanted;
  return keep(std::move(fleet), std::move(encoded));
}

Result<Papers> Joiner::go_on_alone() {
  given_ = given_at(last_given().address);
  return stored_record(*earlier_).and_then(
      [&](const auto& stored) { return go_on(stored.record, ""); });
}

Result<Papers> Joiner::join() {
  if (const Result<> valid = read_options(); !valid)
    return fail(Errc::invalid_argument, valid.error().detail);
  bool is_member = false;
  // Only the way to a member shows a new address.
  const auto can_go_on_alone = [&] {
    return is_member && (!machine_.address.empty() || is_on_this_host(last_given().address));
  };
  // A file with a mistake still has this machine's own settings.
  if (access(file_.c_str(), F_OK) == 0) {
    Result<Fleet> loaded = load_fleet(file_);
    if (!loaded) return fail(loaded.error());
    if (loaded->machine(machine_.name) != nullptr) earlier_ = std::move(*loaded);
  }
  if (earlier_) {
    const MachineEntry& own = *earlier_->machine(machine_.name);
    spare_port_ = parse_address(last_given().address).value_or(Address()).port;
    if (const auto stored = stored_record(*earlier_); stored && stored->record.entry != 0) {
      fleet_id_ = earlier_->id;
      const RecordedMachine* recorded = stored->record.machines.find(own.name);
      is_member = recorded != nullptr && !recorded->removed && recorded->id == own.id;
    }
    // Workers wait for a restart. But a change must build on the latest entry.
    const MachineEntry last = last_given();
    const bool is_as_before = with_changes(last, last, given_at(last.address)) == last;
    const std::filesystem::path view = os::RunFolder{earlier_->run_dir_of(own)}.view();
    if (access(view.c_str(), F_OK) == 0 && is_as_before && can_go_on_alone()) return go_on_alone();
  } else if (const std::optional<MachineEntry> tried = load_given_entry(file_.parent_path())) {
    // That try may be in the record, though its answer never came. From another port, this one
    // would be a stranger that wants its place.
    if (const Result<Address> last = parse_address(tried->address); last.and_then(try_listening))
      spare_port_ = last->port;
  }
  for (const Time until = os::time_after(options_.timeout);;) {
    const Result<> tried =
        earlier_ ? Result<>()
                 : ask_around(true).and_then(std::bind_front(&Joiner::try_starting, this));
    Result<Welcome> welcome = tried.and_then([&] { return ask_around(false); });
    if (welcome) return keep(std::move(*welcome));
    const Error& error = welcome.error();
    // The last agent may not have let go of the port yet, which the start waits for.
    if ((!is_about_self(error) || error.code == Errc::io) && can_go_on_alone()) {
      log_(LogLevel::warning, error.message() + "; starting by the record on the disk");
      return go_on_alone();
    }
    if (!error.retryable() || os::now() >= until) return fail(error);
    os::sleep_until(os::now() + kAskAgainAfter);
  }
}

// Another machine's file may have moved it, and it must listen before it can follow the record.
void follow_own_move(Fleet& file, const std::string& name) {
  const auto own = std::ranges::find(file.machines, name, &MachineEntry::name);
  if (own == file.machines.end() || is_on_this_host(own->listen)) return;
  const auto stored = read_stored_record(file.state_dir_of(*own), file.id);
  const MachineEntry* recorded = stored ? stored->record.machines.find(name) : nullptr;
  if (recorded != nullptr && recorded->edits > own->edits) own->take_addresses_of(*recorded);
}

}  // namespace

Result<Papers> get_papers(const AgentOptions& options) {
  if (options.join) return Joiner(*options.join, options.machine, options.log).join();
  return LoadedFleet::load(options.fleet).map([&](LoadedFleet&& loaded) {
    follow_own_move(loaded.fleet, options.machine);
    return Papers{std::move(loaded)};
  });
}

void Scout::tend(const Fleet& fleet, const MachineEntry& own, const RecordService& record,
                 Time now) {
  if (record.hears_enough_witnesses()) {
    in_touch_at_ = asked_at_ = now;
    return;
  }
  const Time gap = std::clamp(asked_at_ - in_touch_at_, kFirstScoutingGap, kLongestScoutingGap);
  if (now - asked_at_ < gap || is_asking_.exchange(true)) return;
  asked_at_ = now;
  thread_.post(
      [this, own, id = fleet.id, key_file = fleet.key_file, entry = record.current().entry] {
        const auto introduce_to = [&](const SocketAddress&) {
          return [&](const SocketAddress&) { return Enrolment{own, id}; };
        };
        const Result<Welcome> welcome = ask_each(members_, key_file, introduce_to, is_abandoned_);
        is_asking_ = false;
        if (!welcome) return;
        const Result<Fleet> theirs = parse_fleet(welcome->fleet_file, key_file);
        const auto later = consensus::decode_record(as_bytes(welcome->record));
        if (theirs && theirs->id == id && later && later->entry > entry &&
            is_another(own, theirs->machines.front()))
          queue_->post(on_removed_);
      });
}

}  // namespace hearsay::agent
