// `hearsay publish`, `fetch` and `snapshot`.
#include <fmt/format.h>
#include <unistd.h>

#include "cli/command.hpp"
#include "cli/json.hpp"
#include "cli/manifest.hpp"
#include "cli/open_worker.hpp"
#include "cli/table.hpp"
#include "fleet/files.hpp"

namespace hearsay::cli {
namespace {

constexpr Duration kStateTimeout = std::chrono::seconds(10);

struct PublishOptions {
  std::string fleet;
  std::string worker;
  std::optional<std::string> text;
  std::optional<Duration> timeout = kStateTimeout;
  bool json = false;
};

// Stops once it has more than `limit`.
std::string read_input(std::size_t limit) {
  std::string input;
  std::array<char, 65536> chunk{};
  while (input.size() <= limit) {
    const ssize_t count = read(STDIN_FILENO, chunk.data(), chunk.size());
    if (count < 0) throw_errno("read standard input");
    if (count == 0) break;
    input.append(chunk.data(), count);
  }
  return input;
}

Exit publish_state(const PublishOptions& options) {
  // Opening starts an incarnation, so bad input is refused first.
  const std::size_t limit = Names(options.fleet).fleet().settings.max_state_bytes;
  const std::string state = options.text ? *options.text : read_input(limit);
  if (state.size() > limit) {
    throw Failure(Exit::usage, "the state is over max_state_bytes, which is " + rough_size(limit));
  }
  const auto worker =
      open_worker({.fleet = options.fleet, .name = options.worker}, options.timeout);
  worker->stop_receiving();
  const Stamp stamp = must(worker->publish(as_bytes(state)));
  const Result<> copied = worker->wait_for_copies(stamp, deadline_after(options.timeout));
  std::ignore = worker->close(Clock::now());
  if (options.json) {
    print_json({{"worker", options.worker},
                {"stamp", stamp_json(stamp)},
                {"bytes", state.size()},
                {"copied", copied.has_value()}});
  } else {
    fmt::print("Published {} of {} as {}.\n", counted(state.size(), "byte"), options.worker,
               describe(stamp));
  }
  must(copied);
  return Exit::ok;
}

Json state_json(const Names& names, const State& state) {
  return {{"worker", names.worker(state.worker)},
          {"stamp", stamp_json(state.stamp)},
          {"bytes", state.bytes.size()},
          {"source", state.stamp.known() ? Json(names.machine(state.source)) : Json()},
          {"copies", state.copies},
          {"newer", stamp_json(state.newer)},
          {"out_of_reach", state.out_of_reach},
          {"hex", fmt::format("{:02x}", fmt::join(state.bytes, ""))}};
}

struct FetchQuery : ViewOptions {
  std::string worker;
  std::size_t incarnation = 0;
  std::optional<Duration> timeout = kStateTimeout;
};

Exit fetch_state(const FetchQuery& options) {
  const Names names(options.fleet);
  const WorkerId id = names.id_of(options.worker);
  const Result<State> state =
      observe(names, options.machine)
          ->fetch(id, deadline_after(options.timeout), {.incarnation = options.incarnation});
  if (!state) {
    const Error& error = state.error();
    if (error.code != Errc::empty && error.code != Errc::out_of_reach) throw Failure(error);
    throw Failure(error.code == Errc::empty ? Exit::no : Exit::no_view,
                  options.worker + ": " + error.message());
  }
  if (options.json) {
    print_json(state_json(names, *state));
  } else if (isatty(STDOUT_FILENO) != 0) {
    fmt::print("{}\n", one_line(as_text(state->bytes)));
  } else {
    fmt::print("{}", as_text(state->bytes));
  }
  if (!state->newer.known() && !state->out_of_reach) return Exit::ok;
  warn(fmt::format(
      "this is {}, but {} out of reach", describe(state->stamp),
      state->newer.known() ? describe(state->newer) + " exists" : "a later one may be"));
  return Exit::no_view;
}

struct SnapshotQuery : ViewOptions {
  std::optional<std::string> folder;
  std::optional<Duration> timeout = kStateTimeout;
};

std::vector<std::string> state_row(const Names& names, const State& state) {
  const std::string note = state.newer.known()  ? describe(state.newer) + " is out of reach"
                           : state.out_of_reach ? "its keepers are out of reach"
                                                : "";
  if (!state.stamp.known()) return {names.worker(state.worker), "-", "-", "-", "-", "-", note};
  return {names.worker(state.worker),
          std::to_string(state.stamp.incarnation),
          std::to_string(state.stamp.event),
          rough_size(state.bytes.size()),
          names.machine(state.source),
          std::to_string(state.copies),
          note};
}

// A folder holds one snapshot, so that no file of an earlier one passes for part of this.
void make_empty_folder(const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  if (!std::filesystem::is_empty(folder))
    throw Failure(Exit::usage, folder.string() + " is not empty: name a new folder");
}

Exit take_snapshot(const SnapshotQuery& options) {
  Names names(options.fleet);
  const auto observer = observe(names, options.machine);
  if (options.folder) make_empty_folder(*options.folder);
  const auto snapshot = must(observer->snapshot(deadline_after(options.timeout)));
  Manifest manifest;
  std::map<WorkerId, std::vector<std::string>> rows;
  bool is_whole = true;
  while (const std::optional<State> state = must(snapshot->next())) {
    names.learn(state->worker);
    is_whole &= !state->out_of_reach && !state->newer.known();
    if (options.folder && state->stamp.known()) {
      // First, or a folder that was left half written would pass for one of the last release.
      if (manifest.states.empty()) manifest.save(*options.folder);
      must(write_config(std::filesystem::path(*options.folder) / names.worker(state->worker),
                        as_text(state->bytes), Readers::owner));
      manifest.states[names.worker(state->worker)] = Manifest::Entry::of(as_text(state->bytes));
    }
    if (options.json) print_json(state_json(names, *state));
    if (!options.json) rows[state->worker] = state_row(names, *state);
  }
  manifest.is_finished = true;
  if (!manifest.states.empty()) manifest.save(*options.folder);
  Table table({"WORKER", "INCARNATION", "EVENT", "SIZE", "SOURCE", "COPIES", ""});
  for (auto& [id, row] : rows) table.add(std::move(row));
  if (!table.empty()) table.print();
  if (!is_whole) warn("some state is out of reach");
  return is_whole ? Exit::ok : Exit::no_view;
}

}  // namespace

void add_state(CLI::App& app) {
  auto publish = add_command(app, "publish", "Publish a worker's state, and wait for its copies",
                             publish_state);
  publish.app.add_option("--as", publish.options.worker, "The worker to open, on this host")
      ->type_name("NAME")
      ->required();
  add_text_option(publish.app, "state", publish.options.text,
                  "The state; by default, all of standard input");
  add_duration_option(publish.app, "--timeout", publish.options.timeout,
                      "The longest wait for the copies; by default 10s");
  add_json_flag(publish.app, publish.options.json);
  publish.app.footer("Example:\n  hearsay publish --as w0 \"42 jobs done\"");

  auto fetch = add_command(app, "fetch", "Print a worker's newest published state", fetch_state);
  fetch.app.add_option("worker", fetch.options.worker, "Running or not")->required();
  add_count_option(fetch.app, "--incarnation", fetch.options.incarnation,
                   "The last state of this incarnation instead");
  add_duration_option(fetch.app, "--timeout", fetch.options.timeout, "By default 10s");
  add_view_options(fetch.app, fetch.options);
  fetch.app.footer(
      "Prints the bytes as they are, except on a terminal. Exits with 1 if none were published,\n"
      "and with 4 if a newer version, or the only one, may be out of reach.");

  auto snapshot =
      add_command(app, "snapshot", "Fetch every worker's newest published state", take_snapshot);
  add_text_option(snapshot.app, "--out", snapshot.options.folder,
                  "Save each state in this new folder, under its worker's name");
  add_duration_option(snapshot.app, "--timeout", snapshot.options.timeout, "By default 10s");
  add_view_options(snapshot.app, snapshot.options);
  snapshot.app.footer("Exits with 4 if any worker's newest state may be out of reach.");
}

}  // namespace hearsay::cli
