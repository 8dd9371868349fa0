// `hearsay restore`.
//
// A state is restored by opening its worker and publishing it. While the worker is open here,
// nothing else can publish as it, so what was fetched just before is still the newest.
#include <fmt/format.h>

#include <set>

#include "cli/command.hpp"
#include "cli/json.hpp"
#include "cli/open_worker.hpp"
#include "cli/saved_states.hpp"
#include "cli/table.hpp"

namespace hearsay::cli {
namespace {

struct Options : ViewOptions {
  std::string saved;
  std::optional<Duration> timeout = std::chrono::seconds(10);
};

struct Restoration {
  std::string_view result;  // "restored", "kept", "elsewhere" or "failed".
  Stamp stamp = {};         // The worker's version now.
  std::string detail = {};
  Exit code = Exit::ok;
};

// Nothing if the saved state is the newest that exists. With no stamp to show that, it is taken for
// older than any.
std::optional<Restoration> reason_to_leave(Stamp saved, const State& current) {
  const Stamp newest = std::max(current.stamp, current.newer);
  if (newest.known() && newest >= saved)
    return Restoration{"kept", newest, "it has a version that may be newer"};
  if (!current.out_of_reach) return std::nullopt;
  return Restoration{"failed", {}, "a newer version may be out of reach", Exit::no_view};
}

std::unique_ptr<StateStream> describe_versions(Queries& queries, std::span<const WorkerId> workers,
                                               const Options& options) {
  return must(
      queries.snapshot(deadline_after(options.timeout), {.workers = workers, .with_bytes = false}));
}

Restoration restore_one(const std::string& name, const SavedState& saved, const Options& options) {
  try {
    const auto worker = open_worker({.fleet = options.fleet, .name = name}, options.timeout);
    worker->stop_receiving();
    const auto publish = [&]() -> Restoration {
      const std::optional<State> current =
          must(describe_versions(*worker, std::array{worker->id()}, options)->next());
      // A stamp above this new incarnation is of a fleet that was set up afresh, and shows nothing.
      const Stamp saved_at =
          saved.stamp.incarnation < worker->incarnation() ? saved.stamp : Stamp{};
      if (auto left = reason_to_leave(saved_at, current.value())) return *left;
      const Stamp stamp = must(worker->publish(as_bytes(saved.bytes)));
      must(worker->wait_for_copies(stamp, deadline_after(options.timeout)));
      return {"restored", stamp};
    };
    // Without a close, the worker would be reported as crashed.
    const std::unique_ptr<Worker, void (*)(Worker*)> closer(
        worker.get(), [](Worker* open) { std::ignore = open->close(Clock::now()); });
    return publish();
  } catch (const Failure& failure) {
    return {"failed", {}, failure.what(), failure.code()};
  }
}

void print_results(const Names& names, const std::map<WorkerId, Restoration>& results, bool json) {
  Table table({"WORKER", "RESULT", "VERSION", ""});
  for (const auto& [id, done] : results) {
    if (json) {
      print_json({{"worker", names.worker(id)},
                  {"result", done.result},
                  {"stamp", stamp_json(done.stamp)},
                  {"detail", done.detail}});
    } else {
      table.add({names.worker(id), std::string(done.result),
                 done.stamp.known() ? describe(done.stamp) : "-", done.detail});
    }
  }
  if (!table.empty()) table.print();
}

Exit restore(const Options& options) {
  const Names names(options.fleet);
  std::set<MachineId> local;
  for (const MachineEntry& machine : names.fleet().machines) {
    if ((options.machine.empty() || machine.name == options.machine) &&
        local_status(names, machine))
      local.insert(machine.id);
  }
  const auto is_local = [&](WorkerId id) {
    return local.contains(names.fleet().worker(id)->machine);
  };
  const auto saved = read_saved_states(options.saved, names.fleet(), is_local);
  std::vector<WorkerId> ids;
  ids.reserve(saved.size());
  for (const auto& [id, state] : saved) ids.push_back(id);

  // Opening a worker ends its messages' wait and needs it stopped, so it is done only where needed.
  std::map<WorkerId, Restoration> results;
  const auto observer = observe(names, options.machine);
  const auto versions = describe_versions(*observer, ids, options);
  while (const std::optional<State> current = must(versions->next())) {
    if (auto left = reason_to_leave(saved.at(current->worker).stamp, *current))
      results.emplace(current->worker, *left);
  }
  for (const auto& [id, state] : saved) {
    if (results.contains(id)) continue;
    results[id] = is_local(id) ? restore_one(names.worker(id), state, options)
                               : Restoration{"elsewhere", {}, "run this on " + names.home_of(id)};
  }

  print_results(names, results, options.json);
  Exit code = Exit::ok;
  std::map<std::string_view, std::size_t> counts;
  for (const auto& [id, done] : results) {
    ++counts[done.result];
    code = std::max(code, done.code);
  }
  if (const std::size_t count = counts["elsewhere"]; count != 0)
    warn(counted(count, "state") + " can only be restored on other hosts");
  if (const std::size_t count = counts["failed"]; count != 0)
    warn(counted(count, "state") + " could not be restored");
  return code;
}

}  // namespace

void add_restore(CLI::App& app) {
  auto [command, options] =
      add_command(app, "restore", "Publish again the states that `snapshot` saved", restore);
  command.add_option("saved", options.saved, "The folder of `--out`, or a file of `--json`")
      ->required();
  add_duration_option(command, "--timeout", options.timeout,
                      "The longest wait for each step; by default 10s");
  add_view_options(command, options);
  command.footer(
      "Restores the workers of this host, which must not be running, so run it on each host.\n"
      "A worker that has a version keeps it, unless the saved stamp shows that it is older.");
}

}  // namespace hearsay::cli
