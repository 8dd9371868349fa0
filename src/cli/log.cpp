// `hearsay log append` and `log read`.
#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/input_lines.hpp"
#include "cli/open_worker.hpp"
#include "cli/payloads.hpp"
#include "cli/saving.hpp"
#include "cli/signals.hpp"

namespace hearsay::cli {
namespace {

struct AppendOptions {
  std::string fleet;
  std::string worker;
  std::optional<std::string> record;
  bool replace = false;
  std::optional<Duration> timeout = kStateTimeout;
  bool json = false;
};

// The version to replace, which may be of either kind.
Stamp newest_version(Worker& worker, const AppendOptions& options) {
  const WorkerId self = worker.id();
  const auto stream = must(worker.snapshot(kNever, {.workers = {&self, 1}, .with_bytes = false}));
  const State state = must(stream->next(deadline_after(options.timeout))).value();
  if (state.out_of_reach || state.newer.known())
    throw Failure(Exit::no_view, "the worker's newest state may be out of reach");
  return state.stamp;
}

Exit append(const AppendOptions& options) {
  const auto worker = open_worker({.fleet = options.fleet, .name = options.worker},
                                  Role::only_sends, options.timeout);
  // Otherwise it would be reported as crashed.
  const auto close = [](Worker* open) { std::ignore = open->close(Clock::now()); };
  const std::unique_ptr<Worker, decltype(close)> closer(worker.get(), close);
  const Stamp replaces = options.replace ? newest_version(*worker, options) : Stamp();
  const auto log = must(worker->open_log(deadline_after(options.timeout), replaces));
  std::size_t records = 0;
  std::size_t bytes = 0;
  const auto check_size = [&](std::size_t size) {
    if (size <= StateLog::kMostRecordBytes) return;
    throw Failure(Exit::usage, fmt::format("record {} is over {}. Nothing was appended",
                                           records + 1, rough_size(StateLog::kMostRecordBytes)));
  };
  const auto take = [&](std::string_view record) {
    check_size(record.size());
    must(log->append(as_bytes(record), deadline_after(options.timeout)));
    ++records;
    bytes += record.size();
  };
  // Each run of this command is an incarnation, and a commit can name only so many.
  if (log->wants_rewrite()) {
    const auto earlier = must(worker->read_log(worker->id(), deadline_after(options.timeout)));
    if (earlier->stamp() != log->stamp()) throw Failure(Exit::no_view, "its last commit was lost");
    while (must(log->next(deadline_after(options.timeout)))) continue;
    must(log->begin_rewrite());
    while (const auto record = must(earlier->next(deadline_after(options.timeout)))) {
      must(log->append(*record, deadline_after(options.timeout)));
      bytes += record->size();
    }
    must(log->end_rewrite());
  }
  const std::size_t copied_bytes = bytes;
  if (options.record) {
    take(*options.record);
  } else {
    read_input_lines({take, check_size, [&] { must(worker->busy_for({})); }, ""});
  }
  const Stamp stamp = must(log->commit());
  const Result<> copied =
      worker->wait_for_copies(stamp, deadline_after(time_to_save(bytes, options.timeout)));
  if (options.json) {
    print_json({{"worker", options.worker},
                {"stamp", stamp_json(stamp)},
                {"records", records},
                {"bytes", bytes - copied_bytes},
                {"copied", copied.has_value()}});
  } else {
    fmt::print("Committed {} of {} as {}.\n", counted(records, "record"), options.worker,
               describe(stamp));
  }
  must(copied);
  return Exit::ok;
}

struct ReadOptions : ViewOptions {
  std::string worker;
  std::size_t incarnation = 0;
  bool raw = false;
  std::optional<Duration> timeout = kStateTimeout;
};

void print_record(Bytes record, const ReadOptions& options) {
  const std::string_view text = as_text(record);
  if (options.raw) {
    fmt::print("{}", text);
  } else if (!options.json) {
    fmt::print("{}\n", payload_line(text));
  } else if (is_utf8(text)) {
    print_json(object_of({{"record", text}}));
  } else {
    print_json(object_of({{"record_hex", to_hex(record)}}));
  }
}

Exit read_records(const ReadOptions& options) {
  Names names(options.fleet, options.machine);
  std::unique_ptr<Observer> observer;
  const Deadline deadline = deadline_after(options.timeout);
  auto found = ask_by_name(names, options.worker, deadline, [&](WorkerId q) {
    observer = observe(names);
    return observer->read_log(q, deadline, {options.incarnation});
  });
  const auto log = must_find(options.worker, std::move(found));
  if (!log->stamp().known()) throw Failure(Exit::no, options.worker + " has no saved state");
  while (const auto record = must(log->next(deadline_after(options.timeout))))
    print_record(*record, options);
  return Exit::ok;
}

}  // namespace

void add_log(CLI::App& app) {
  CLI::App& group = make_group(*app.add_subcommand("log", "Write or read a worker's log"));
  auto add =
      add_command(group, "append", "Append records in one commit, and wait for its copies", append);
  add.app.add_option("--as", add.options.worker, "The worker to open, on this host")
      ->type_name("NAME")
      ->required();
  add_text_option(add.app, "record", add.options.record,
                  "The record; by default, each line of standard input is one");
  add.app.add_flag("--replace", add.options.replace, "Drop all the state that the worker had");
  add_duration_option(add.app, "--timeout", add.options.timeout,
                      "The longest wait for each step; by default 10s");
  add_json_flag(add.app, add.options.json);
  add.app.footer("Example:\n  hearsay log append --as w0 \"job 42 done\"");

  auto read = add_command(group, "read", "Print the records of the newest commit", read_records);
  read.app.add_option("worker", read.options.worker, "Running or not")->required();
  add_count_option(read.app, "--incarnation", read.options.incarnation,
                   "The last commit of this incarnation instead");
  add_duration_option(read.app, "--timeout", read.options.timeout,
                      "The longest wait for each step; by default 10s");
  add_view_options(read.app, read.options);
  read.app.add_flag("--raw", read.options.raw, "Write the records alone, byte for byte")
      ->excludes("--json");
  read.app.footer(
      "Prints one on each line. They are the whole commit only if it exits with 0.\n"
      "Exits with 1 if the worker has no saved state.");
}

}  // namespace hearsay::cli
