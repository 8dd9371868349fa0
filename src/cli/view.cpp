#include "cli/view.hpp"

#include <fmt/format.h>

#include "cli/table.hpp"
#include "client/observer.hpp"
#include "fleet/text.hpp"

namespace hearsay::cli {
namespace {

template <class Entry>
const Entry& active(const Entry* entry, std::string_view kind, std::string_view name) {
  if (entry == nullptr) {
    throw Failure(Exit::usage, fmt::format("the fleet has no {} named {}", kind, quote(name)));
  }
  if (entry->retired) throw Failure(Exit::usage, fmt::format("{} {} is retired", kind, name));
  return *entry;
}

template <class Entry>
std::string name_or_id(const Entry* entry, std::uint32_t id) {
  return entry != nullptr ? entry->name : fmt::format("#{}", id);
}

}  // namespace

const WorkerEntry& active_worker(const Fleet& fleet, std::string_view name) {
  return active(fleet.worker(name), "worker", name);
}

const MachineEntry& active_machine(const Fleet& fleet, std::string_view name) {
  return active(fleet.machine(name), "machine", name);
}

Names::Names(const std::filesystem::path& fleet, const std::string& machine)
    : finder_(must(Finder::at(fleet))), agent_(must(finder_.agent(machine))) {}

Names::Names(Finder finder, LocalAgent agent)
    : finder_(std::move(finder)), agent_(std::move(agent)) {}

Fleet Names::read_fleet() const {
  Fleet fleet = agent_.names->fleet();
  for (WorkerEntry& worker : fleet.workers) worker.id = worker.public_id();
  std::erase_if(fleet.workers, [](const WorkerEntry& worker) { return worker.name.empty(); });
  std::ranges::sort(fleet.workers, {}, &WorkerEntry::id);
  const ViewHeader& header = *agent_.view.view().header;
  fleet.settings.silence_threshold = Duration(header.silence_threshold.load());
  fleet.settings.max_message_bytes = header.geometry.max_message_bytes;
  fleet.settings.max_state_bytes = header.geometry.state.max_state_bytes;
  return fleet;
}

WorkerId Names::id_of(std::string_view worker) const { return active_worker(fleet(), worker).id; }

std::vector<WorkerId> Names::ids_of(const std::vector<std::string>& workers) const {
  std::vector<WorkerId> ids;
  ids.reserve(workers.size());
  for (const std::string& worker : workers) ids.push_back(id_of(worker));
  return ids;
}

std::string Names::worker(WorkerId id) const {
  const auto bygone = bygone_.find(id);
  return bygone != bygone_.end() && fleet().worker(id) == nullptr
             ? bygone->second
             : name_or_id(fleet().worker(id), id);
}

std::string Names::machine(MachineId id) const { return name_or_id(fleet().machine(id), id); }

std::vector<std::string> Names::machines(std::span<const MachineId> ids) const {
  std::vector<std::string> names;
  names.reserve(ids.size());
  for (const MachineId id : ids) names.push_back(machine(id));
  return names;
}

std::optional<MachineId> Names::home_id(WorkerId id) const {
  if (const auto found = homes_.find(id); found != homes_.end()) return found->second;
  const WorkerEntry* entry = fleet().worker(id);
  return entry != nullptr ? std::optional(entry->machine) : std::nullopt;
}

std::string Names::home_of(WorkerId id) const {
  const std::optional<MachineId> home = home_id(id);
  return home ? machine(*home) : "?";
}

bool Names::has_moved_since(const Presence& presence) const {
  const WorkerEntry* entry = fleet().worker(presence.worker);
  return entry != nullptr && presence.incarnation != 0 &&
         presence.incarnation < first_incarnation_of(entry->moves);
}

std::string Names::home_of(const Presence& presence) const {
  return home_of(presence.worker) + (has_moved_since(presence) ? " (moved there since)" : "");
}

void Names::take_homes(Queries& agent) {
  for (const Member& member : agent.members()) homes_[member.id] = member.machine;
}

bool Names::reload() {
  agent_.view.follow(os::now());
  const std::uint64_t digest = agent_.view.view().header->fleet_digest.load();
  if (digest == agent_.names.digest()) return false;
  auto newer = MappedNames::open(agent_.view.site(), digest);
  if (!newer) return false;
  agent_.names = std::move(*newer);
  const Fleet before = std::exchange(fleet_, read_fleet());
  for (const WorkerEntry& entry : before.workers) {
    if (fleet_.worker(entry.id) == nullptr &&
        bygone_.insert_or_assign(entry.id, entry.name).second) {
      bygone_order_.push_back(entry.id);
    }
  }
  for (; bygone_order_.size() > kMaxWorkers; bygone_order_.pop_front())
    bygone_.erase(bygone_order_.front());
  return true;
}

void Names::learn(WorkerId id) {
  if (fleet().worker(id) == nullptr) reload();
}

std::unique_ptr<Observer> observe(const Names& names) {
  return std::make_unique<ViewObserver>(names.agent());
}

std::optional<Status> local_status(const Finder& finder, const MachineEntry& machine) {
  const auto agent = LocalAgent::open(finder.site(machine.name));
  if (!agent || agent->machine_name() != machine.name) return std::nullopt;
  Status status = ViewObserver(*agent).status();
  if (status.state == AgentState::stopped) return std::nullopt;
  return status;
}

std::string describe(const Stamp& stamp) {
  if (!stamp.known()) return "nothing";
  return fmt::format("event {} of incarnation {}", stamp.event, stamp.incarnation);
}

std::string describe_unheard(std::size_t unheard, std::size_t machines) {
  return fmt::format("{} of {} machines {} unheard", fmt::group_digits(unheard),
                     fmt::group_digits(machines), unheard == 1 ? "is" : "are");
}

static std::string_view explain(Doubt doubt) {
  switch (doubt) {
    case Doubt::excluded:
      return "so many are excluded that the next best is not on record";
    case Doubt::forgotten:
      return "workers have forgotten what they knew of that incarnation";
    case Doubt::unknown_worker:
      return "a worker that this machine does not have yet may change it";
    case Doubt::keeper:
      return "a better keeper may be missing, or cannot be checked";
    default:
      return "what this machine has heard so far does not settle it";
  }
}

void warn_of(const Coverage& coverage) {
  if (coverage.reliable_in_view) {
    return warn(
        fmt::format("this view is right for the {} of {} that it hears, but not reliable for the "
                    "rest, which may be running",
                    coverage.machines_heard, counted(coverage.machines, "machine")));
  }
  warn(fmt::format(
      "this view is not reliable, so the fault may be on this machine: its agent "
      "hears {} of {}, and last updated the answers {} ago",
      coverage.machines_heard, counted(coverage.machines, "machine"), rough(coverage.agent_age)));
}

Exit verdict(bool yes, const Coverage& coverage) {
  if (coverage.reliable) return yes ? Exit::ok : Exit::no;
  flush_output();
  warn_of(coverage);
  return Exit::no_view;
}

Exit verdict(bool yes, const Coverage& coverage, const Names& names, Observer& observer) {
  if (coverage.reliable_in_view || !observer.coverage().reliable_in_view)
    return verdict(yes, coverage);
  flush_output();
  const std::vector<WorkerId> left_out = dynamic_cast<ViewObserver&>(observer).left_out();
  warn(left_out.empty()
           ? fmt::format("this answer is not reliable: {}", explain(coverage.doubt))
           : fmt::format("this answer is not reliable: the agent has no room for {}, such as "
                         "{}. Its log may say why",
                         counted(left_out.size(), "worker"), names.worker(left_out.front())));
  return Exit::no_view;
}

}  // namespace hearsay::cli
