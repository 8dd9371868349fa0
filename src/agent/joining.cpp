#include "agent/joining.hpp"

#include <fmt/core.h>

#include <random>

#include "agent/member_call.hpp"
#include "agent/record_disk.hpp"
#include "fleet/ports.hpp"
#include "fleet/save.hpp"
#include "fleet/text.hpp"
#include "os/clock.hpp"
#include "protocol/record/encoding.hpp"
#include "protocol/record/record_file.hpp"

namespace hearsay::agent {
namespace {

constexpr Time kAskAgainAfter = 100 * kMillisecond;
// In a wide outage every machine asks, and each answer is a whole record.
constexpr Time kFirstScoutingGap = 2 * kSecond;
constexpr Time kLongestScoutingGap = 60 * kSecond;

// If so, it was removed in between.
bool is_another(const MachineEntry& before, const MachineEntry& now) {
  return before.id != now.id || before.reuses != now.reuses;
}

// An address may be stale, and lead to a stranger. So a refusal is final only if no other is left.
Result<Welcome> ask_each(std::span<const Address> members, const std::filesystem::path& key_file,
                         const std::function<Introduce(const SocketAddress&)>& introduce_to,
                         const std::atomic<bool>& is_abandoned) {
  std::optional<Error> error;
  const auto note = [&](const std::string& member, Errc code, const Error& cause) {
    if (!error || error->code != Errc::no_agent)
      error = Error{code, fmt::format("cannot join through {}: {}", member, cause.message())};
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
  return fail(error.value_or(Error{Errc::no_agent}));
}

class Joiner {
 public:
  Joiner(const JoinOptions& options, std::string name)
      : options_(options),
        key_file_(resolve_path(folder_of("./"), options.key_file)),
        state_dir_(options.state_dir.empty() ? key_file_.parent_path() / "fleet.state"
                                             : resolve_path(folder_of("./"), options.state_dir)),
        file_(state_dir_ / name / "fleet.toml"),
        machine_{
            .name = std::move(name), .zone = options.zone, .short_lived = options.short_lived} {}

  Result<Papers> join();

 private:
  Result<> read_options();
  [[nodiscard]] bool has_record(const Fleet& fleet) const;
  [[nodiscard]] bool is_as_given(const Fleet& fleet) const;
  Result<MachineEntry> introduce(const SocketAddress& member, const SocketAddress& own);
  [[nodiscard]] Result<Papers> keep(Welcome welcome) const;

  const JoinOptions& options_;
  const std::filesystem::path key_file_;
  const std::filesystem::path state_dir_;
  const std::filesystem::path file_;
  MachineEntry machine_;  // With only what the options give.
  std::vector<Address> members_;
  std::optional<Fleet> earlier_;  // The file from the last join.
  std::uint16_t spare_port_ = 0;
};

Result<> Joiner::read_options() {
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

bool Joiner::has_record(const Fleet& fleet) const {
  const std::string bytes = RecordDisk(file_.parent_path()).read().value_or("");
  const auto stored = consensus::load_record_file(as_bytes(bytes), fleet.id);
  const RecordedMachine* own = stored ? stored->record.machines.find(machine_.name) : nullptr;
  return own != nullptr && !own->removed && own->id == fleet.machine(machine_.name)->id;
}

bool Joiner::is_as_given(const Fleet& fleet) const {
  const MachineEntry& own = *fleet.machine(machine_.name);
  return fleet.key_file == key_file_ && fleet.state_dir == state_dir_ &&
         (options_.run_dir.empty() ||
          fleet.run_dir == resolve_path(folder_of("./"), options_.run_dir)) &&
         (machine_.address.empty() || own.address == machine_.address) &&
         own.listen == (machine_.listen.empty() ? own.address : machine_.listen) &&
         own.metrics == machine_.metrics && own.zone == machine_.zone &&
         own.short_lived == machine_.short_lived;
}

// The port is tried first, so that no machine joins which then cannot start.
Result<MachineEntry> Joiner::introduce(const SocketAddress& member, const SocketAddress& own) {
  const Result<Address> theirs = parse_address(member.to_string());
  Result<Address> address = parse_address(own.to_string());
  if (!theirs || !address) return fail((theirs ? address : theirs).error());
  MachineEntry machine = machine_;
  const bool shares_host = address->host == theirs->host || theirs->is_loopback();
  if (shares_host && spare_port_ == 0 && machine.address.empty()) {
    Result<ReservedPort> port = ReservedPort::reserve();
    if (!port) return fail(port.error());
    spare_port_ = port->number();
    std::move(*port).linger();
  }
  address->port = shares_host ? spare_port_ : theirs->port;
  if (!machine.address.empty()) address = parse_address(machine.address);
  const Address listen = machine.listen.empty() ? *address : *parse_address(machine.listen);
  const auto held = resolve(listen).and_then([](const auto& found) { return listen_on(found); });
  if (!held) return fail(Errc::io, held.error().detail);
  machine.address = address->to_string();
  if (machine.listen.empty()) machine.listen = machine.address;
  if (machine.metrics == machine.listen)
    return fail(Errc::invalid_argument, "metrics need a port of their own");
  return machine;
}

Result<Papers> Joiner::keep(Welcome welcome) const {
  Result<Fleet> fleet = parse_fleet(welcome.fleet_file, file_);
  if (!fleet) return fail(Errc::incompatible, fleet.error().detail);
  if (fleet->machine(machine_.name) == nullptr)
    return fail(Errc::incompatible, "the member's answer lacks this machine");
  const MachineEntry& own = *fleet->machine(machine_.name);
  if (earlier_ && earlier_->id == fleet->id) {
    fleet->settings = earlier_->settings;
    fleet->access = earlier_->access;
    fleet->run_dir = earlier_->run_dir;
    // It was removed meanwhile, so its shared memory is another machine's.
    const MachineEntry& before = *earlier_->machine(own.name);
    if (is_another(before, own)) unlink(os::RunFolder{earlier_->run_dir_of(before)}.view().c_str());
  }
  fleet->key_file = key_file_;
  fleet->state_dir = state_dir_;
  if (!options_.run_dir.empty()) fleet->run_dir = resolve_path(folder_of("./"), options_.run_dir);
  return os::make_private_folder(file_.parent_path())
      .and_then([&] { return save_fleet(*fleet, file_); })
      .and_then([&] { return LoadedFleet::load(file_); })
      .map([&](LoadedFleet&& loaded) {
        return Papers{std::move(loaded), std::move(welcome.record), members_};
      });
}

Result<Papers> Joiner::join() {
  if (const Result<> valid = read_options(); !valid)
    return fail(Errc::invalid_argument, valid.error().detail);
  std::optional<Papers> kept;
  if (Result<LoadedFleet> loaded = LoadedFleet::load(file_);
      loaded && loaded->fleet.machine(machine_.name) != nullptr) {
    earlier_ = loaded->fleet;
    const MachineEntry& own = *earlier_->machine(machine_.name);
    spare_port_ = parse_address(own.address)->port;
    if (is_as_given(*earlier_) && has_record(*earlier_))
      kept = {.loaded = std::move(*loaded), .members = members_};
    // Only a boot can have changed its address, and workers wait for a restart.
    if (kept && access(os::RunFolder{earlier_->run_dir_of(own)}.view().c_str(), F_OK) == 0)
      return std::move(*kept);
  }
  const auto introduce_to = [this](const SocketAddress& member) {
    return std::bind_front(&Joiner::introduce, this, member);
  };
  for (const Time until = os::time_after(options_.timeout);;) {
    Result<Welcome> welcome = ask_each(members_, key_file_, introduce_to, false);
    if (welcome) return keep(std::move(*welcome));
    if (kept && welcome.error().code != Errc::name_in_use) return std::move(*kept);
    if (!welcome.error().retryable() || os::now() >= until) return fail(welcome.error());
    os::sleep_until(os::now() + kAskAgainAfter);
  }
}

}  // namespace

Result<Papers> get_papers(const AgentOptions& options) {
  if (options.join) return Joiner(*options.join, options.machine).join();
  return LoadedFleet::load(options.fleet).map([](LoadedFleet&& loaded) {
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
          return [&](const SocketAddress&) { return own; };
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
