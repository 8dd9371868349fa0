// `hearsay snapshot`.
#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/confirmation.hpp"
#include "cli/json.hpp"
#include "cli/log_file.hpp"
#include "cli/manifest.hpp"
#include "cli/published.hpp"
#include "cli/table.hpp"
#include "client/log.hpp"
#include "client/mapped_view.hpp"
#include "client/resuming.hpp"
#include "fleet/files.hpp"
#include "os/clock.hpp"

namespace hearsay::cli {
namespace {

struct Options : ViewOptions {
  std::optional<std::string> folder;
  std::optional<Duration> timeout = kStateTimeout;
};

// Workers that the agent lacks, and whose state a backup may therefore miss.
std::map<WorkerId, std::string> find_missing(const Names& names, const Options& options) {
  const Fleet& in_force = names.fleet();
  std::map<WorkerId, std::string> missing;
  const auto add = [&](WorkerId id, const std::string& name, std::string_view source) {
    if (in_force.worker(id) == nullptr && in_force.worker(name) == nullptr &&
        missing.emplace(id, name).second) {
      warn(fmt::format("{} has {}, but the agent does not", source, name));
    }
  };
  if (const std::optional<Fleet>& file = names.finder().hints()) {
    for (const WorkerEntry& worker : file->workers) {
      if (!worker.retired && !worker.joined) add(worker.id, worker.name, options.fleet);
    }
  }
  const View view = names.agent().view.view();
  for (const WorkerId id : view.left_out()) add(id, names.worker(id), "the fleet");
  for (std::size_t index = 0; index < view.column_count(); ++index) {
    const auto column = static_cast<WorkerId>(index);
    const Incarnation incarnation = view.life(column).incarnation;
    const WorkerId id = view.id_at(column, incarnation);
    const NameTable::Entry* listed = names.agent().names->worker(column);
    if (incarnation != 0 && !view.is_bygone(column, incarnation) &&
        (listed == nullptr || listed->public_id() < id))
      add(id, names.worker(id), "another machine");
  }
  return missing;
}

// Writes each entry in the forms that were asked for.
class Writer {
 public:
  Writer(const Options& options, const Names& names, Confirmation list, std::size_t entries)
      : options_(options),
        names_(names),
        list_(std::move(list)),
        seal_{format_fleet_id(names.fleet().id), os::wall_clock() / kMillisecond, entries,
              !list_.doubt.empty()} {
    manifest_.may_lack_workers = seal_.may_lack_workers;
    manifest_.fleet = seal_.fleet;
    if (!options.folder) return;
    // A folder holds one snapshot, so that no file of an earlier one passes for part of this.
    must(os::make_folders(*options.folder));
    for (const auto& entry : std::filesystem::directory_iterator(*options.folder)) {
      if (entry.path().filename() != "lost+found")
        throw Failure(Exit::usage, *options.folder + " is not empty: name a new folder");
    }
  }

  void add(const std::string& worker, const State& state) {
    if (state.obstacle != StateObstacle::none) obstacles_.emplace(state.obstacle, state.awaited);
    if (!is_sure(state)) manifest_.unsure.insert(worker);
    if (!state.stamp.known()) manifest_.stateless.insert(worker);
    if (options_.folder && state.stamp.known()) add_file(worker, as_text(state.bytes));
    add_entry(worker, state, row_of(worker, state));
  }

  // For a state that is `kept_as_log`.
  void add_log(const std::string& worker, const State& state, Queries& queries) {
    Row row{worker, "-", "-", "-", "-", "-", "its log is not saved"};
    const Result<Stamp> commit = options_.folder ? add_log_file(worker, state, queries)
                                 : options_.json ? fail(Errc::too_large, "only --out saves logs")
                                                 : Result<Stamp>(state.newer);
    // It has retired meanwhile.
    if (!commit && commit.error().code == Errc::unknown_worker)
      return add(worker, {.worker = state.worker});
    if (commit) {
      State shown = state;
      shown.stamp = *commit;
      row = row_of(worker, shown);
      row[3] = options_.folder ? rough_size(manifest_.logs.at(worker).bytes) : "-";
      row.back() = "a log";
      if (options_.json) warn("the log of " + worker + " is only in the folder");
    } else {
      manifest_.unsure.insert(worker);
      manifest_.stateless.insert(worker);
      warn(fmt::format("this lacks the log of {}: {}", worker, commit.error().message()));
    }
    add_entry(worker, state, std::move(row));
  }

  Exit finish() {
    manifest_.is_finished = true;
    if (options_.folder) manifest_.save(*options_.folder);
    Table table({"WORKER", "INCARNATION", "EVENT", "SIZE", "SOURCE", "COPIES", ""});
    for (auto& [id, row] : rows_) table.add(std::move(row));
    if (!table.empty()) table.print();
    if (seal_.may_lack_workers) warn("workers may be missing, since " + list_.doubt);
    if (manifest_.unsure.empty()) return seal_.may_lack_workers ? Exit::no_view : Exit::ok;
    warn("some state is out of reach");
    for (const auto& [obstacle, awaited] : obstacles_) warn(describe(names_, obstacle, awaited));
    return Exit::no_view;
  }

 private:
  using Row = std::vector<std::string>;

  void add_entry(const std::string& worker, const State& state, Row row) {
    std::optional<JoinedAs> joined;
    if (const WorkerEntry* entry = names_.fleet().worker(state.worker);
        entry != nullptr && entry->joined)
      joined = manifest_.joined[worker] = {entry->id, format_fleet_id(list_.lineage)};
    if (!options_.json) {
      rows_[state.worker] = std::move(row);
      return;
    }
    Json line = state_json(names_, worker, state);
    line["fleet"] = seal_.fleet;
    line["taken_at_ms"] = seal_.taken_at_ms;
    line["entries"] = seal_.entries;
    if (seal_.may_lack_workers) line["may_lack_workers"] = true;
    if (joined) line["joined"] = joined->to_json();
    line["xxh3"] = seal_.checksum(worker, state, joined);
    print_json(line);
  }

  std::filesystem::path new_file(const std::string& name) {
    const std::filesystem::path folder = options_.folder.value();
    // First, so that a folder that is left half written says so.
    if (!std::exchange(has_files_, true)) manifest_.save(folder);
    return folder / name;
  }

  void add_file(const std::string& worker, std::string_view bytes) {
    must(write_config(new_file(worker), bytes, Readers::owner));
    manifest_.states[worker] = Manifest::Entry::of(bytes);
  }

  // A rewrite may take a commit's pages away from under a slow reader. The next commit will do.
  Result<Stamp> add_log_file(const std::string& worker, const State& state, Queries& queries) {
    constexpr int kMostTries = 3;
    for (int tries = 1;; ++tries) {
      const auto log =
          OpenLog::found(OpenLog::to_read(queries, state.worker), deadline_after(options_.timeout));
      if (!log) return fail(log.error());
      if (!(*log)->stamp().known()) return fail(Errc::io, "its last commit has just been lost");
      const Result<Manifest::Entry> entry =
          write_log_file(new_file(worker + std::string(kLogFileSuffix)), **log, options_.timeout);
      if (entry) {
        manifest_.logs[worker] = *entry;
        return (*log)->stamp();
      }
      if (entry.error().code != Errc::io || tries == kMostTries) return fail(entry.error());
    }
  }

  [[nodiscard]] Row row_of(const std::string& worker, const State& state) const {
    const std::string note = state.newer.known()  ? describe(state.newer) + " is out of reach"
                             : state.out_of_reach ? "its keepers are out of reach"
                                                  : "";
    if (!state.stamp.known()) return {worker, "-", "-", "-", "-", "-", note};
    return {worker,
            std::to_string(state.stamp.incarnation),
            std::to_string(state.stamp.event),
            rough_size(state.bytes.size()),
            names_.machine(state.source),
            std::to_string(state.copies),
            note};
  }

  const Options& options_;
  const Names& names_;
  const Confirmation list_;
  const Seal seal_;
  Manifest manifest_;
  bool has_files_ = false;
  std::map<WorkerId, Row> rows_;
  std::map<StateObstacle, std::vector<MachineId>> obstacles_;  // The first of each kind.
};

std::vector<WorkerId> ids_in_service(const Fleet& fleet) {
  std::vector<WorkerId> ids;
  for (const WorkerEntry& worker : fleet.workers) {
    if (!worker.retired) ids.push_back(worker.id);
  }
  return ids;
}

// Of all that the names then have. Null if there are none.
std::unique_ptr<StateStream> open_stream(Names& names, Observer& observer, Deadline deadline) {
  for (;; names.reload()) {
    const std::vector<WorkerId> ids = ids_in_service(names.fleet());
    if (ids.empty()) return nullptr;
    auto stream = observer.snapshot(kNever, {.workers = ids});
    // Otherwise one has just retired.
    if (stream || stream.error().code != Errc::unknown_worker || Clock::now() >= deadline)
      return must(std::move(stream));
    os::sleep_until(os::now() + kMillisecond);
  }
}

Exit take_snapshot(const Options& options) {
  Names names(options.fleet, options.machine);
  Confirmation list = confirm(names, deadline_after(options.timeout));
  const auto observer = observe(names);
  const auto stream = open_stream(names, *observer, deadline_after(options.timeout));
  const std::map<WorkerId, std::string> missing = find_missing(names, options);
  const std::vector<WorkerId> ids = ids_in_service(names.fleet());
  Writer writer(options, names, std::move(list), ids.size() + missing.size());
  std::vector<State> logs;  // They take long, so the other states come first.
  for (std::size_t left = ids.size(); left != 0; --left) {
    // Time that is spent on writing, as into a slow pipe, is no wait for the keepers.
    Result<std::optional<State>> next = stream->next(deadline_after(options.timeout));
    // The only worker has retired meanwhile.
    if (!next && next.error().code == Errc::unknown_worker) next = State{.worker = ids.front()};
    const State state = must(std::move(next)).value();
    if (state.obstacle == StateObstacle::kept_as_log) {
      logs.push_back(state);
    } else {
      writer.add(names.worker(state.worker), state);
    }
  }
  for (const State& state : logs) writer.add_log(names.worker(state.worker), state, *observer);
  for (const auto& [id, name] : missing) writer.add(name, {.worker = id, .out_of_reach = true});
  return writer.finish();
}

}  // namespace

void add_snapshot(CLI::App& app) {
  auto [command, options] =
      add_command(app, "snapshot", "Fetch every worker's newest saved state", take_snapshot);
  add_text_option(command, "--out", options.folder,
                  "Save each state and log in this new folder, under its worker's name");
  add_duration_option(command, "--timeout", options.timeout,
                      "The longest wait for each state; by default 10s");
  add_view_options(command, options);
  command.footer(
      "Exits with 4 if any worker's newest state may be out of reach, or a worker missing.\n"
      "So does --json alone if any worker keeps a log, since no line can hold one.");
}

}  // namespace hearsay::cli
