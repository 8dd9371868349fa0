// `hearsay restore`.
//
// A state is restored by opening its worker and publishing it, and a log by one commit. While the
// worker is open here, nothing else can publish as it, so what was fetched just before is still the
// newest.
#include <fmt/format.h>

#include <thread>

#include "cli/command.hpp"
#include "cli/confirmation.hpp"
#include "cli/json.hpp"
#include "cli/open_worker.hpp"
#include "cli/saved_states.hpp"
#include "cli/saving.hpp"
#include "cli/table.hpp"
#include "cli/this_host.hpp"
#include "client/applying.hpp"
#include "client/log.hpp"
#include "protocol/epochs/numbers.hpp"
#include "protocol/record/fleet_record.hpp"

namespace hearsay::cli {
namespace {

constexpr Duration kLookAgainAfter = std::chrono::milliseconds(100);

struct Options : ViewOptions {
  SavedInput saved;
  bool replace = false;
  std::optional<Duration> timeout = kStateTimeout;
};

struct Restoration {
  std::string_view result;  // "restored", "kept", "elsewhere" or "failed".
  Stamp stamp = {};         // The worker's version now.
  std::string detail = {};
  Exit code = Exit::ok;
  bool may_pass = false;
};

enum class Order : std::uint8_t { not_later, later, seems_later, unsure };

// Whether the saved state is later than a version that the fleet has. With no stamp it is not.
// A fleet has a lower stamp than its backup only after a loss, and may have saved since. A stamp
// ranks first by the worker's moves, which the loss may have undone, and then by its machine's
// boot. So the stamps of a worker that has moved show their order only within one incarnation.
// Otherwise only the clock of the snapshot's host could tell, and nothing checks that.
Order compare(const SavedState& saved, Stamp current, const Options& options) {
  if (saved.stamp <= current) return Order::not_later;
  const std::uint64_t era = era_of(current.incarnation);
  const bool is_same_stay = least_moves_of(saved.stamp.incarnation) == 0 ||
                            saved.stamp.incarnation == current.incarnation;
  if (is_same_stay && saved.names_worker) return Order::later;
  if (era > era_of(saved.stamp.incarnation) && start_of_era(era) > saved.taken_at)
    return Order::unsure;
  return options.replace ? Order::later : Order::seems_later;
}

// Nothing if the saved state is the newest that exists.
std::optional<Restoration> reason_to_leave(const Fleet& fleet, const SavedState& saved,
                                           const State& current, const Options& options) {
  const auto order_to = [&](Stamp version) {
    return version.known() ? compare(saved, version, options) : Order::later;
  };
  const Order order = order_to(current.stamp);
  // What an earlier run published may be in memory alone.
  const std::size_t needed = std::min(kSetSize, fleet.machines_in_service());
  if (order == Order::not_later && current.copies >= needed)
    return Restoration{"kept", current.stamp, "it has a version that may be newer"};
  if (current.out_of_reach || order_to(current.newer) != Order::later) {
    const bool is_of_the_fleet = current.obstacle == StateObstacle::no_record ||
                                 current.obstacle == StateObstacle::too_few_witnesses;
    const std::string cure = is_of_the_fleet ? ", since " + std::string(explain(current.obstacle))
                             : saved.log     ? "; `hearsay log restore` replaces a damaged log"
                                             : "";
    return Restoration{
        "failed", {}, "a newer version may be out of reach" + cure, Exit::no_view, true};
  }
  if (order == Order::later) return std::nullopt;
  if (order != Order::not_later) {
    return Restoration{
        "failed", current.stamp,
        fmt::format("its version has a lower stamp, but may be the newer one; {} replaces it",
                    order == Order::unsure ? "`hearsay publish`" : "--replace"),
        Exit::no_view};
  }
  return Restoration{
      "failed", current.stamp,
      fmt::format("its version has only {} of its {} copies", current.copies, needed),
      Exit::timed_out, true};
}

Result<std::vector<State>> describe_versions(Queries& queries, std::span<const WorkerId> workers,
                                             const Options& options) {
  const auto stream = queries.snapshot(kNever, {.workers = workers, .with_bytes = false});
  if (!stream) return fail(stream.error());
  std::vector<State> versions;
  while (true) {
    Result<std::optional<State>> state = (*stream)->next(deadline_after(options.timeout));
    if (!state) return fail(state.error());
    if (!*state) return versions;
    versions.push_back(std::move(**state));
  }
}

// One worker that has retired fails a whole snapshot, which does not say which. Each such gets its
// result here.
std::vector<State> describe_survivors(Queries& queries, std::span<const WorkerId> workers,
                                      const Options& options,
                                      std::map<WorkerId, Restoration>& results) {
  std::vector<State> versions;
  for (std::vector parts{workers}; !parts.empty();) {
    const std::span<const WorkerId> part = parts.back();
    parts.pop_back();
    Result<std::vector<State>> found = describe_versions(queries, part, options);
    if (found || found.error().code != Errc::unknown_worker) {
      std::ranges::move(must(std::move(found)), std::back_inserter(versions));
    } else if (part.size() > 1) {
      parts.insert(parts.end(), {part.first(part.size() / 2), part.subspan(part.size() / 2)});
    } else {
      results[part.front()] = {
          "failed", {}, "it has retired or was removed since this began", Exit::no_view};
    }
  }
  return versions;
}

Result<> apply_patiently(const LocalAgent& agent, const ApplicationForm& form,
                         const Options& options) {
  return os::retry_until(os::to_time(deadline_after(options.timeout)), Errc::no_agent,
                         [&] { return apply(agent.view, form); });
}

Likeness recognise(const Names& names, const Options& options, const WorkerEntry& worker,
                   WorkerId id, std::uint64_t lineage) {
  const Result<> was = apply_patiently(names.agent(),
                                       {.wish = ApplicationForm::Wish::recognise,
                                        .name = FixedText<64>(worker.name),
                                        .incarnation = lineage,
                                        .worker = id},
                                       options);
  if (was) return Likeness::same;
  if (was.error().code == Errc::no_agent) throw Failure(was.error());
  return was.error().code == Errc::unknown_worker ? Likeness::other : Likeness::unsure;
}

// Its machine has gone, so it joins on the first host that restores it, for as long as that takes.
bool is_orphan(const Fleet& fleet, WorkerId id) {
  return fleet.machine(fleet.worker(id)->machine)->retired;
}

// Waits for copies and for machines that are starting. Another host's workers are left to its own
// run, unless they need none: they may be running by now, and publish faster than disks save.
std::map<WorkerId, Restoration> find_those_to_leave(const Names& names,
                                                    const std::map<WorkerId, SavedState>& saved,
                                                    const ThisHost& host, const Options& options) {
  const auto observer = observe(names);
  const Deadline deadline = deadline_after(options.timeout);
  std::vector<WorkerId> unsettled;
  unsettled.reserve(saved.size());
  for (const auto& [id, state] : saved) unsettled.push_back(id);
  std::map<WorkerId, Restoration> results;
  while (!unsettled.empty()) {
    for (const State& now :
         describe_survivors(*observer, std::exchange(unsettled, {}), options, results)) {
      const auto left = reason_to_leave(names.fleet(), saved.at(now.worker), now, options);
      if (left && left->code != Exit::ok && !host.has(names.fleet().worker(now.worker)->machine))
        continue;
      if (left && left->may_pass && Clock::now() < deadline) {
        unsettled.push_back(now.worker);
      } else if (left) {
        results.emplace(now.worker, *left);
      }
    }
    if (!unsettled.empty()) std::this_thread::sleep_for(kLookAgainAfter);
  }
  return results;
}

// Moved workers that their new machines, though heard, do not report. A run there would go by an
// older fleet file, and leave them to this host.
std::set<WorkerId> find_homeless(const Names& names, const std::map<WorkerId, SavedState>& saved,
                                 const std::map<WorkerId, Restoration>& settled,
                                 const ThisHost& host, const Options& options) {
  const auto home_of = [&](WorkerId id) { return names.fleet().worker(id)->machine; };
  std::set<WorkerId> homeless;
  for (const auto& [id, state] : saved) {
    if (names.fleet().worker(id)->moves != 0 && !settled.contains(id) && !host.has(home_of(id)) &&
        !is_orphan(names.fleet(), id))
      homeless.insert(id);
  }
  const auto observer = observe(names);
  const Deadline began = Clock::now();
  for (const Deadline deadline = deadline_after(options.timeout);
       !homeless.empty() && Clock::now() < deadline;) {
    std::this_thread::sleep_for(kLookAgainAfter);
    const Duration waited = Clock::now() - began;
    const std::vector<MachineStatus> machines = observer->status().machines;
    std::erase_if(homeless, [&](WorkerId id) {
      const auto home = std::ranges::find(machines, home_of(id), &MachineStatus::machine);
      return (home != machines.end() && !home->heard) || observer->presence(id).report_age < waited;
    });
  }
  return homeless;
}

// Under a stamp below the saved one, whatever the worker went on to save would look older than the
// backup, and a later run would replace it. So no flag allows that. Moves rank above any clock.
Restoration refuse_lower_stamp(const SavedState& saved, Incarnation own, const State& current,
                               bool has_joined) {
  const Moves moves = least_moves_of(saved.stamp.incarnation);
  std::string detail =
      fmt::format("{}. To restore it, give it moves = {} in {}",
                  moves > least_moves_of(own)
                      ? "the fleet file lacks a move that the snapshot has"
                      : "the saved stamp is ahead of the clock that its machine booted with",
                  moves_after(moves, era_of(saved.stamp.incarnation)),
                  has_joined ? "the file that `hearsay fleet show` prints" : "the fleet file");
  if (current.stamp.known()) detail += ", but that gives up its version, which may be newer";
  return {"failed", current.stamp, detail, Exit::no_view};
}

// Only a folder has logs, and so no stamps: the worker was found to have no version.
Stamp commit_log(Worker& worker, const SavedLog& saved, const Options& options) {
  const auto log =
      must(OpenLog::found(OpenLog::to_write(worker, {}), deadline_after(options.timeout)));
  if (log->stamp().known()) throw Failure(Exit::no_view, "it has just been found to have a log");
  append_saved_log(saved, *log, options.timeout);
  return must(log->commit());
}

Restoration restore_one(const Fleet& fleet, const std::string& name, SavedState saved,
                        const Options& options) {
  // Under a new stamp, an old state would pass for the newest.
  if (!saved.doubt.empty())
    return {"failed", {}, saved.doubt + "; --unchecked takes what is there", Exit::no_view};
  try {
    const WorkerEntry* entry = fleet.worker(name);
    const bool is_member = entry != nullptr && !entry->retired;
    const bool joins = !is_member || is_orphan(fleet, entry->id);
    const auto worker = open_worker({.fleet = options.fleet, .name = name, .join = joins},
                                    Role::only_sends, options.timeout);
    const auto publish = [&]() -> Restoration {
      const State current =
          must(describe_versions(*worker, std::array{worker->id()}, options)).at(0);
      if (entry == nullptr || worker->id() != entry->id) saved.stamp = {};
      if (saved.stamp.incarnation >= worker->incarnation()) {
        if (saved.names_worker)
          return refuse_lower_stamp(saved, worker->incarnation(), current,
                                    entry != nullptr && entry->joined);
        saved.stamp = {};  // It may be another fleet's.
      }
      if (auto left = reason_to_leave(fleet, saved, current, options)) return *left;
      const Stamp stamp = saved.log ? commit_log(*worker, *saved.log, options)
                                    : must(worker->publish(as_bytes(saved.bytes)));
      const std::size_t bytes = saved.log ? saved.log->entry.bytes : 0;
      must(worker->wait_for_copies(stamp, deadline_after(time_to_save(bytes, options.timeout))));
      return {"restored", stamp};
    };
    const LocalAgent agent = must(agent_of(*worker));
    const auto close = [&](Worker* open) {
      // Otherwise it would be reported as crashed.
      std::ignore = open->close(Clock::now());
      if (!joins) return;
      // No host need have room for all the workers of the machines that have ever left.
      const Result<> gone = apply_patiently(
          agent,
          {.wish = ApplicationForm::Wish::hand_back,
           .name = FixedText<64>(name),
           .incarnation = open->incarnation(),
           .group = FixedText<64>(is_member ? fleet.machine(entry->machine)->name : ""),
           .worker = open->id()},
          options);
      if (!gone) warn(gone.error().message());
    };
    const std::unique_ptr<Worker, decltype(close)> closer(worker.get(), close);
    return publish();
  } catch (const Failure& failure) {
    return {"failed", {}, failure.what(), failure.code()};
  }
}

using NamedRestorations = std::vector<std::pair<std::string, Restoration>>;

Exit report_restorations(const NamedRestorations& results, bool json) {
  Table table({"WORKER", "RESULT", "VERSION", ""});
  for (const auto& [name, done] : results) {
    if (json) {
      print_json({{"worker", name},
                  {"result", done.result},
                  {"stamp", stamp_json(done.stamp)},
                  {"detail", done.detail}});
    } else {
      table.add({name, std::string(done.result), done.stamp.known() ? describe(done.stamp) : "-",
                 done.detail});
    }
  }
  if (!table.empty()) table.print();
  Exit code = Exit::ok;
  std::map<std::string_view, std::size_t> counts;
  for (const auto& [name, done] : results) {
    ++counts[done.result];
    code = std::max(code, done.code);
  }
  if (const std::size_t count = counts["elsewhere"]; count != 0)
    warn(counted(count, "state") + " can only be restored on other hosts");
  if (const std::size_t count = counts["failed"]; count != 0)
    warn(counted(count, "state") + " could not be restored");
  return code;
}

Exit restore(const Options& options) {
  const Deadline deadline = deadline_after(options.timeout);
  const Finder finder = must(Finder::at(options.fleet));
  Names names(finder, must(os::retry_until(os::to_time(deadline), Errc::no_agent,
                                           [&] { return finder.agent(options.machine); })));
  const Confirmation confirmed = confirm_by(names, deadline_after(options.timeout));
  const Fleet& fleet = names.fleet();
  ThisHost host = await_agents(names, options.machine, deadline_after(options.timeout));
  const auto is_local = [&](WorkerId id) {
    return host.running.contains(fleet.worker(id)->machine) || is_orphan(fleet, id);
  };
  const SavedStates all =
      read_saved_states(options.saved, fleet, confirmed.lineage, is_local,
                        std::bind_front(recognise, std::cref(names), std::cref(options)));
  const std::map<WorkerId, SavedState>& saved = all.members;

  // Opening a worker needs it stopped, so it is done only where needed.
  std::map<WorkerId, Restoration> results = find_those_to_leave(names, saved, host, options);
  const std::set<WorkerId> homeless = find_homeless(names, saved, results, host, options);
  note_latecomers(names, options.machine, host);
  const auto settle = [&](WorkerId id, const SavedState& state) -> Restoration {
    if (homeless.contains(id)) {
      return {"failed",
              {},
              names.home_of(id) + " has not taken up the fleet file that moves it there",
              Exit::no_view};
    }
    if (!is_local(id) && !host.has(fleet.worker(id)->machine))
      return {"elsewhere", {}, "run this on " + names.home_of(id)};
    if (is_local(id) || !state.doubt.empty())
      return restore_one(fleet, names.worker(id), state, options);
    return {"failed",
            {},
            "the agent of " + names.home_of(id) +
                " may belong on this host, but was not running, or has another run folder: then "
                "give -f its file",
            Exit::no_view};
  };
  NamedRestorations named;
  named.reserve(saved.size() + all.departed.size());
  for (const auto& [id, state] : saved)
    named.emplace_back(names.worker(id), results.contains(id) ? results.at(id) : settle(id, state));
  for (const auto& [name, state] : all.departed)
    named.emplace_back(name, restore_one(fleet, name, state, options));
  const Exit code = report_restorations(named, options.json);
  if (confirmed.doubt.empty()) return code;
  warn("this host may have other workers than these, since " + confirmed.doubt);
  return std::max(code, Exit::no_view);
}

}  // namespace

void add_restore(CLI::App& app) {
  auto [command, options] =
      add_command(app, "restore", "Bring back the states and logs that `snapshot` saved", restore);
  command
      .add_option("saved", options.saved.path,
                  "The folder of `--out`, or a file of `--json`; - for standard input")
      ->required();
  command.add_flag("--unchecked", options.saved.unchecked,
                   "Take what is there, even if some states may be missing or old");
  command.add_flag("--replace", options.replace,
                   "Replace a version with a lower stamp, even if it may be the newer one");
  add_duration_option(command, "--timeout", options.timeout,
                      "The longest wait for each step; by default 10s");
  add_view_options(command, options);
  command.footer(
      "Restores the workers of this host, which must not be running, so run it on each host.\n"
      "A worker that has a version keeps it, unless the saved stamp shows that it is older.\n"
      "Exits with 0 only if every state of this host's workers is saved.");
}

}  // namespace hearsay::cli
