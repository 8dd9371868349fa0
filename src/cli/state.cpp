// `hearsay publish` and `fetch`.
#include <fmt/format.h>
#include <unistd.h>

#include "cli/command.hpp"
#include "cli/json.hpp"
#include "cli/open_worker.hpp"
#include "cli/published.hpp"
#include "cli/saving.hpp"
#include "cli/table.hpp"
#include "client/applying.hpp"
#include "client/resuming.hpp"
#include "os/clock.hpp"

namespace hearsay::cli {
namespace {

struct PublishOptions {
  std::string fleet;
  std::string worker;
  std::optional<std::string> text;
  std::optional<Duration> timeout = kStateTimeout;
  bool replace = false;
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

[[noreturn]] void refuse_log(const std::string& worker) {
  throw Failure(Exit::usage, worker + " keeps a log: to drop that, give --replace");
}

// Opening would end the word of a crash, so a log that is plainly there is refused before.
void refuse_known_log(const Names& names, const std::string& name) {
  const WorkerEntry* worker = names.fleet().worker(name);
  if (worker == nullptr) return;
  const Published found = find_published(*observe(names), std::array{worker->id});
  const State* version = found.version_of(worker->id);
  if (version != nullptr && version->obstacle == StateObstacle::kept_as_log) refuse_log(name);
}

// Only an open worker can be sure, since an earlier incarnation may otherwise still commit.
void require_no_log(Worker& worker, const PublishOptions& options) {
  const Result<State> state = worker.resume(deadline_after(options.timeout));
  if (state) return;
  std::ignore = worker.close(Clock::now());
  if (state.error().code == Errc::incompatible) refuse_log(options.worker);
  if (state.error().code != Errc::timed_out) throw Failure(state.error());
  throw Failure(Exit::timed_out,
                fmt::format("nothing was published, since {} may keep a log, which only --replace "
                            "drops: {}",
                            options.worker, state.error().message()));
}

Exit publish_state(const PublishOptions& options) {
  // Opening starts an incarnation, so bad input is refused first.
  const std::size_t limit =
      names_for(options.fleet, options.worker, options.timeout).fleet().settings.max_state_bytes;
  const std::string state = options.text ? *options.text : read_input(limit);
  if (state.size() > limit) {
    throw Failure(Exit::usage, "the state is over max_state_bytes, which is " + rough_size(limit));
  }
  if (!options.replace)
    refuse_known_log(names_for(options.fleet, options.worker, options.timeout), options.worker);
  const auto worker = open_worker({.fleet = options.fleet, .name = options.worker},
                                  Role::only_sends, options.timeout);
  if (!options.replace) require_no_log(*worker, options);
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

struct FetchQuery : ViewOptions {
  std::string worker;
  std::size_t incarnation = 0;
  std::optional<Duration> timeout = kStateTimeout;
};

Exit fetch_state(const FetchQuery& options) {
  Names names(options.fleet, options.machine);
  const Deadline deadline = deadline_after(options.timeout);
  Result<State> found = ask_by_name(names, options.worker, deadline, [&](WorkerId q) {
    return observe(names)->fetch(q, deadline, {.incarnation = options.incarnation});
  });
  if (!found && found.error().code == Errc::incompatible)
    throw Failure(Exit::usage, options.worker + " keeps a log: use `hearsay log read`");
  const State state = must_find(options.worker, std::move(found));
  if (options.json) {
    print_json(state_json(names, options.worker, state));
  } else if (isatty(STDOUT_FILENO) != 0) {
    fmt::print("{}\n", one_line(as_text(state.bytes)));
  } else {
    fmt::print("{}", as_text(state.bytes));
  }
  if (is_sure(state)) return Exit::ok;
  warn(fmt::format("this is {}, but {} out of reach", describe(state.stamp),
                   state.newer.known() ? describe(state.newer) + " exists" : "a later one may be"));
  if (state.out_of_reach) warn(describe(names, state.obstacle, state.awaited));
  return Exit::no_view;
}

Exit discard_unclaimed(const ViewOptions& options) {
  const Names names(options.fleet, options.machine);
  const Status before = observe(names)->status();
  must(os::retry_until(os::time_after(kStateTimeout), Errc::no_agent, [&] {
    return apply(names.agent().view, {.wish = ApplicationForm::Wish::discard});
  }));
  fmt::print("Machine {} has discarded {} of workers that the fleet does not have.\n",
             names.machine(before.machine), counted(before.metric("copies_unclaimed"), "version"));
  return Exit::ok;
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
                      "The longest wait for each step; by default 10s");
  publish.app.add_flag("--replace", publish.options.replace,
                       "Even if the worker keeps a log, or its state is out of reach");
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

  auto discard =
      add_command(app, "discard-unclaimed",
                  "Delete one disk's state of workers that the fleet lacks", discard_unclaimed);
  add_machine_option(discard.app, discard.options.machine);
}

}  // namespace hearsay::cli
