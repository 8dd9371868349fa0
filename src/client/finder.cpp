#include "client/finder.hpp"

#include <fmt/core.h>
#include <sys/stat.h>

#include "client/interrupter.hpp"
#include "fleet/signpost.hpp"
#include "fleet/text.hpp"
#include "os/cancellation.hpp"
#include "os/clock.hpp"

namespace hearsay {
namespace {

// For so long after an edit of the file, a client waits for its agent to judge that edit. A script
// can then add or move a worker, and use it in its next line.
constexpr Time kEditJudgedWithin = 2 * kSecond;

bool is_machine_folder(const std::filesystem::path& folder) {
  return access(os::RunFolder{folder}.agent_lock().c_str(), F_OK) == 0;
}

// With no file to name the agent's user, a folder's owner is trusted only where a stranger could
// not have made it.
Access access_by_owner(const std::filesystem::path& folder) {
  std::error_code error;
  const std::filesystem::path real = std::filesystem::canonical(folder, error);
  struct stat status {};
  for (std::filesystem::path above : {folder, real}) {
    while (above.has_relative_path()) {
      above = above.parent_path();
      if (stat(above.c_str(), &status) != 0 || (status.st_mode & S_IWOTH) != 0) return {};
    }
  }
  if (error || stat(real.c_str(), &status) != 0) return {};
  // The files' own permissions then decide what this process may do.
  return {.agent_user = std::to_string(status.st_uid), .worker_group = std::to_string(getegid())};
}

// A client's address space may have room for only one view.
void unmap(Result<LocalAgent>& agent) { agent = fail(Errc::no_agent); }

bool hosts(const LocalAgent& agent, std::string_view worker) {
  const NameTable::Entry* entry = agent.names->worker(worker);
  return entry != nullptr && entry->machine == agent.view.view().header->machine;
}

}  // namespace

Result<Finder> Finder::at(const std::filesystem::path& fleet) {
  Finder finder;
  if (fleet.empty()) return finder;
  std::error_code ignored;
  if (fleet.native().ends_with('/') || is_directory(fleet, ignored)) {
    finder.run_dir_ = resolve_path(std::filesystem::absolute(fleet, ignored), "");
    return finder;
  }
  Result<Signpost> signpost = read_signpost(fleet);
  if (signpost) return by(*signpost, fleet);
  if (!exists(fleet, ignored)) {
    signpost.error().detail +=
        "; a machine that joins has no file, and no run folder until its agent has got in";
  }
  return fail(signpost.error());
}

Finder Finder::by(const Signpost& signpost, const std::filesystem::path& file) {
  Finder finder;
  finder.file_ = folder_of(file) / file.filename();
  finder.run_dir_ = signpost.run_dir;
  finder.fleet_id_ = signpost.fleet_id;
  finder.access_ = signpost.access;
  finder.edited_at_ = os::FileVersion::of(file).changed_at;
  if (const Time age = os::wall_clock() - finder.edited_at_; std::abs(age) < kEditJudgedWithin)
    finder.await_edit_until_ = os::now() + kEditJudgedWithin - std::max<Time>(age, 0);
  return finder;
}

// With no fleet, it depends on which folders there are, and an agent may make its own at any time.
std::filesystem::path Finder::run_dir() const {
  return run_dir_.empty() ? run_dir_without_file().parent_path() : run_dir_;
}

Site Finder::site(std::string_view machine) const {
  if (!file_.empty()) return {{run_dir() / machine}, fleet_id_, std::string(machine), access_};
  const auto folder = is_machine_folder(run_dir()) ? run_dir() : run_dir() / machine;
  return {{folder}, fleet_id_, std::string(machine), access_by_owner(folder)};
}

const std::optional<Fleet>& Finder::hints() const {
  const auto version = os::FileVersion::of(file_);
  if (std::exchange(hints_version_, version) != version) {
    Result<Fleet> fleet = load_fleet(file_);
    hints_ = fleet ? std::optional(std::move(*fleet)) : std::nullopt;
  }
  return hints_;
}

// In order of name.
std::vector<std::string> Finder::folders() const {
  if (file_.empty() && is_machine_folder(run_dir())) return {run_dir().filename()};
  const os::Uncancelled uncancelled;
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(run_dir(), error), end; entry != end;
       entry.increment(error)) {
    if (is_machine_folder(entry->path()) || errno == EACCES)
      names.push_back(entry->path().filename());
  }
  // An operator's own `run_dir` may let this user enter it and no more.
  if (error == std::errc::permission_denied && hints()) {
    for (const MachineEntry& machine : hints()->machines) {
      if (is_machine_folder(run_dir() / machine.name) || errno == EACCES)
        names.push_back(machine.name);
    }
  }
  std::ranges::sort(names);
  return names;
}

Result<LocalAgent> Finder::open(std::string_view machine) const {
  for (;; os::sleep_until(os::now() + 5 * kMillisecond)) {
    Result<LocalAgent> agent = LocalAgent::open(site(machine));
    if (!agent || os::now() >= await_edit_until_) return agent;
    // The names that were mapped may be from just before the judgement.
    if (agent->view.view().header->file_judged_at.load() >= edited_at_ && agent->follow_names())
      return agent;
    if (has_caller_given_up()) return fail(Errc::no_agent, "the agent had not answered yet");
  }
}

Result<LocalAgent> Finder::first_of(std::span<const std::string> machines) const {
  if (const auto allowed = check_permission(access_, Use::ask); !allowed)
    return fail(allowed.error());
  Error error{
      Errc::no_agent,
      fmt::format("no agent of this fleet is running on this host (looked in {}); start one "
                  "with `hearsay agent`, or those of a local fleet with `hearsay up`",
                  run_dir().native())};
  for (const std::string& machine : machines) {
    Result<LocalAgent> agent = open(machine);
    if (agent || machines.size() == 1) return agent;
    if (agent.error().code != Errc::no_agent) error = agent.error();
  }
  return fail(error);
}

// A machine that the file lacks may have joined, with a run folder of its own or on another host.
std::optional<Result<LocalAgent>> Finder::joiner(const std::string& machine) const {
  Site usual = site(machine);
  usual.folder = {std::filesystem::path(kJoinersRunDir) / machine};
  if (Result<LocalAgent> found = LocalAgent::open(usual)) return found;
  const Result<LocalAgent> any = first_of(folders());
  if (!any) return hints() && hints()->is_joinable() ? std::optional(any) : std::nullopt;
  if (any->names->fleet().machine(machine) == nullptr) return std::nullopt;
  return site(machine).no_agent(
      fmt::format("is not running on this host (looked in {}); ask on its own host, or give its "
                  "--run-dir in place of the fleet file",
                  run_dir().native()));
}

Result<LocalAgent> Finder::agent(const std::string& machine) const {
  const auto no_such_machine = [&](const std::filesystem::path& where) {
    return fail(Errc::invalid_argument,
                fmt::format("{} has no machine named {}", where.native(), quote(machine)));
  };
  if (!machine.empty()) {
    if (!check_name(machine)) return no_such_machine("the fleet");
    Result<LocalAgent> named = open(machine);
    if (named && named->machine_name() != machine) return no_such_machine(run_dir());
    if (named || is_machine_folder(run_dir() / machine) || !hints() ||
        hints()->machine(machine) != nullptr) {
      return named;
    }
    return joiner(machine).value_or(no_such_machine("the fleet"));
  }
  const std::vector<std::string> here = folders();
  Result<LocalAgent> any = first_of(here);
  if (!any || here.size() == 1) return any;
  // A retired machine's agent runs on while it hands its copies on. But an observer keeps to one
  // machine, so it must not take that one while another of this host restarts.
  std::vector<std::string> serving;
  for (const NameTable::Entry* entry = any->names->machine_from(0); entry != nullptr;
       entry = any->names->machine_from(entry->id + 1)) {
    const std::string_view name = any->names->name_of(*entry);
    if (!entry->retired() && std::ranges::binary_search(here, name)) serving.emplace_back(name);
  }
  if (serving.empty() || serving.front() == any->machine_name()) return any;
  unmap(any);
  return first_of(serving);
}

tl::unexpected<Error> Finder::lacks(const LocalAgent& agent, const std::string& worker) const {
  const Site& site = agent.view.site();
  if (hints() && hints()->worker(worker) != nullptr) {
    return site.no_agent(fmt::format("has not taken up worker {} of {}: its log may say why",
                                     worker, file_.native()));
  }
  if (agent.view.view().header->pulse.load().state == AgentState::waiting)
    return site.no_agent("is still starting, and so far has no worker named " + quote(worker));
  return no_such_worker(worker, false);
}

Result<> Finder::check_knows(const LocalAgent& agent, std::span<const std::string> workers) const {
  for (const std::string& worker : workers) {
    if (agent.names->worker(worker) == nullptr) return lacks(agent, worker);
  }
  return {};
}

Result<LocalAgent> Finder::home_for(const std::string& worker) const {
  if (const auto allowed = check_permission(access_, Use::work); !allowed)
    return fail(allowed.error());
  const std::vector<std::string> here = folders();
  Result<LocalAgent> any = agent("");
  const NameTable::Entry* entry = any ? any->names->worker(worker) : nullptr;
  if (entry == nullptr || entry->retired() || hosts(*any, worker)) return any;
  const std::string home = any->names.machine_name(entry->machine);
  if (!std::ranges::binary_search(here, home) || any->names->machine(entry->machine)->retired())
    return any;
  unmap(any);
  return open(home);
}

Result<LocalAgent> Finder::home_of(const std::string& worker, std::span<const std::string> others,
                                   bool will_retry) const {
  if (const auto allowed = check_permission(access_, Use::work); !allowed)
    return fail(allowed.error());
  // Any agent names the worker's machine, but one may be behind another, so only that machine's own
  // word counts.
  const std::vector<std::string> here = folders();
  const std::string* asked = nullptr;
  std::optional<Error> obstacle;
  Moves moves = 0;
  bool are_all_absent = true;
  for (const std::string& folder : here) {
    Result<LocalAgent> agent = open(folder);
    are_all_absent &= !agent && agent.error().code == Errc::no_agent;
    if (!agent) continue;
    asked = &folder;
    const NameTable::Entry* entry = agent->names->worker(worker);
    if (entry == nullptr) continue;
    if (entry->retired()) return no_such_worker(worker, true);
    moves = std::max(moves, entry->moves);
    const std::string home = agent->names.machine_name(entry->machine);
    if (!hosts(*agent, worker)) {
      unmap(agent);
      agent = open(home);
    }
    if (!agent) {
      obstacle = agent.error();
    } else if (!hosts(*agent, worker)) {
      obstacle = Error{Errc::no_agent, fmt::format("worker {} is on machine {}, but no agent in {} "
                                                   "has taken it up",
                                                   worker, home, run_dir().native())};
    } else {
      if (agent->names->worker(worker)->retired()) return no_such_worker(worker, true);
      if (const Result<> known = check_knows(*agent, others); !known) return fail(known.error());
      return agent;
    }
  }
  // A large file takes a tenth of a second, and all of a machine's workers may be waiting.
  if (will_retry && are_all_absent)
    return fail(Errc::no_agent, "no agent of this fleet is running on this host");
  const WorkerEntry* listed = hints() ? hints()->worker(worker) : nullptr;
  if (obstacle && listed != nullptr && listed->moves > moves) {
    return fail(Errc::no_agent, fmt::format("the fleet has not yet taken up the move of worker {} "
                                            "in {}: the agent's log may say why",
                                            worker, file_.native()));
  }
  if (obstacle) return fail(*obstacle);
  if (listed != nullptr) {
    if (auto home = open(hints()->machine(listed->machine)->name); !home) return home;
  }
  Result<LocalAgent> any = asked != nullptr ? open(*asked) : first_of(here);
  if (!any) return any;
  return asked != nullptr ? lacks(*any, worker) : any->view.site().no_agent("is still starting");
}

}  // namespace hearsay
