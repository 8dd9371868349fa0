// `hearsay log append`, `log restore` and `log read`.
#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/input_lines.hpp"
#include "cli/open_worker.hpp"
#include "cli/payloads.hpp"
#include "cli/saved_states.hpp"
#include "cli/saving.hpp"

namespace hearsay::cli {
namespace {

struct WriteOptions {
  std::string fleet;
  std::string worker;
  std::optional<std::string> record;
  std::string folder;
  bool replace = false;
  std::optional<Duration> timeout = kStateTimeout;
  bool json = false;
};

// Makes one commit as a worker.
class Committer {
 public:
  Committer(const WriteOptions& options, bool replaces)
      : options_(options),
        worker_(open_worker({.fleet = options.fleet, .name = options.worker}, Role::only_sends,
                            options.timeout)
                    .release()),
        log_(must(worker_->open_log(deadline(), replaces ? newest_version() : Stamp()))) {
    // There was none to name, and then a machine came back with a commit that was never saved.
    if (replaces && log_->stamp().known())
      throw Failure(Exit::no_view, "the worker has just been found to have a log: try again");
  }

  void append_input() {
    if (options_.record) return append(*options_.record);
    read_input_lines({[this](std::string_view line) { append(line); },
                      [this](std::size_t bytes) { check_size(bytes); },
                      [this] { must(worker_->busy_for({})); }, ""});
  }
  void append(const SavedLog& saved) {
    records_ = append_saved_log(saved, *log_, options_.timeout);
    unsaved_bytes_ = saved.entry.bytes;
  }

  Exit commit() {
    const Stamp stamp = must(log_->commit());
    const Result<> copied = worker_->wait_for_copies(
        stamp, deadline_after(time_to_save(unsaved_bytes_, options_.timeout)));
    if (options_.json) {
      print_json({{"worker", options_.worker},
                  {"stamp", stamp_json(stamp)},
                  {"records", records_},
                  {"copied", copied.has_value()}});
    } else {
      fmt::print("Committed {} of {} as {}.\n", counted(records_, "record"), options_.worker,
                 describe(stamp));
    }
    must(copied);
    return Exit::ok;
  }

 private:
  // Otherwise it would be reported as crashed.
  struct Close {
    void operator()(Worker* open) const {
      std::ignore = std::unique_ptr<Worker>(open)->close(Clock::now());
    }
  };

  [[nodiscard]] Deadline deadline() const { return deadline_after(options_.timeout); }

  // Of either kind. If it is not the newest after all, the log does not open.
  [[nodiscard]] Stamp newest_version() const {
    const WorkerId self = worker_->id();
    const auto stream =
        must(worker_->snapshot(kNever, {.workers = {&self, 1}, .with_bytes = false}));
    const State state = must(stream->next(deadline())).value();
    const Stamp newest = std::max(state.stamp, state.newer);
    if (!newest.known() && state.out_of_reach)
      throw Failure(Exit::no_view, "the worker's state may be out of reach");
    return newest;
  }

  void check_size(std::size_t bytes) const {
    if (bytes <= StateLog::kMostRecordBytes) return;
    throw Failure(Exit::usage, fmt::format("record {} is over {}. Nothing was appended",
                                           records_ + 1, rough_size(StateLog::kMostRecordBytes)));
  }
  void append(std::string_view record) {
    check_size(record.size());
    must(log_->append(as_bytes(record), deadline()));
    ++records_;
    unsaved_bytes_ += record.size();
  }

  const WriteOptions& options_;
  const std::unique_ptr<Worker, Close> worker_;
  const std::unique_ptr<StateLog> log_;
  std::size_t records_ = 0;
  std::size_t unsaved_bytes_ = 0;
};

Exit append_records(const WriteOptions& options) {
  Committer committer(options, options.replace);
  committer.append_input();
  return committer.commit();
}

Exit restore_log(const WriteOptions& options) {
  // Opening starts an incarnation, so bad input is refused first.
  const SavedLog saved = read_saved_log(options.folder, options.worker);
  Committer committer(options, true);
  committer.append(saved);
  return committer.commit();
}

Command<WriteOptions> add_writing(CLI::App& group, const std::string& name,
                                  const std::string& summary, Exit (*run)(const WriteOptions&)) {
  const auto command = add_command(group, name, summary, run);
  command.app.add_option("--as", command.options.worker, "The worker to open, on this host")
      ->type_name("NAME")
      ->required();
  add_duration_option(command.app, "--timeout", command.options.timeout,
                      "The longest wait for each step; by default 10s");
  add_json_flag(command.app, command.options.json);
  return command;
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
  auto add = add_writing(group, "append", "Append records in one commit, and wait for its copies",
                         append_records);
  add_text_option(add.app, "record", add.options.record,
                  "The record; by default, each line of standard input is one");
  add.app.add_flag("--replace", add.options.replace, "Drop all the state that the worker had");
  add.app.footer("Example:\n  hearsay log append --as w0 \"job 42 done\"");

  auto restore = add_writing(group, "restore", "Replace a worker's state with its log in a backup",
                             restore_log);
  restore.app.add_option("folder", restore.options.folder, "Of `snapshot --out`")->required();
  restore.app.footer("Unlike `hearsay restore`, this drops a state that is newer, or damaged.");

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
