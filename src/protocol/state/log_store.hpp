// Reads and writes the pages of logs on this machine's disk, one job at a time, and keeps
// `Store::pages` true.
#pragma once

#include "protocol/state/log_stretch.hpp"
#include "protocol/state/store.hpp"

namespace hearsay {

class LogStore {
 public:
  // Each has its own memory. Otherwise machines that pull from each other could all wait.
  enum class Use : std::uint8_t { ring, getting, giving };
  using Done = std::function<void(const Result<>&)>;
  // A run that a worker of this machine is writing.
  struct OpenRun {
    RunKey run;
    PageRange wanted;   // A head that has yet to reach the gate may name these, so they stay.
    PageRange in_ring;  // The last of those. They are about to be written, so nobody is asked.
  };

  LogStore(Context& context, Store& store);

  // Room for the first pages of the range, which must not be empty: as many as one job takes. Null
  // if there is no memory, until some stretch has been let go.
  SharedStretch take_stretch(Use use, RunKey run, PageRange range);
  // Both end in one call of `done`, from `serve`, and in the order of asking.
  // Syncs a full stretch, but for pages that count already. Fails with `no_room` or `io`, or with
  // `incompatible` if this disk has another history of that run.
  void write(SharedStretch stretch, Done done);
  // Fills the stretch as far as this disk can, even with pages that do not count. Fails if the
  // disk may have more than it gave.
  void read(SharedStretch stretch, Done done) {
    enqueue_read(LogJob::Kind::read, std::move(stretch), std::move(done));
  }

  // Call each turn: it ends the job that is over, and begins the next. Returns whether any `done`
  // was called.
  bool serve();
  // Call each tick. Reads pages back now and then, so that damage is found while copies exist.
  void tick();
  // Removes the file, unless it is no longer doomed by then.
  void remove(const LogFile& file) { removals_.insert(file); }

  [[nodiscard]] bool is_hung() const {
    return job_ && context_.now - job_began_at_ > context_.tuning.state.disk_timeout;
  }
  [[nodiscard]] std::uint64_t free_pages() const { return free_pages_; }
  [[nodiscard]] std::size_t stretch_pages() const;

  // For whoever drains the workers' rings to set. It is asked afresh each time.
  std::function<std::vector<OpenRun>()> open_runs = [] { return std::vector<OpenRun>(); };

 private:
  struct Task {
    LogJob::Kind kind = LogJob::Kind::read;
    SharedStretch stretch;
    Done done;
  };

  void begin(const LogJob& job);
  void begin_next();
  void begin_read();
  void go_on_writing(const Stretch& stretch);
  void enqueue_read(LogJob::Kind kind, SharedStretch stretch, Done done);
  void finish_task(const Result<>& outcome);
  void end_list(const LogJobEnd& end);
  void end_read(const LogJobEnd& end);
  void end_write(const LogJobEnd& end);
  void forget(const LogFile& file, std::uint32_t pages_left);
  void note_loss(const std::string& cause);
  void lend();

  Context& context_;
  const LogTuning& tuning_;
  Store& store_;
  LogPages& pages_;
  LogDisk* disk_;                      // If the host has none, no job ever ends.
  std::array<std::size_t, 3> held_{};  // By use. Declared before all that holds a stretch.
  std::deque<Task> tasks_;             // The first may be under way.
  std::set<LogFile> removals_;
  bool has_just_removed_ = false;
  std::optional<LogJob> job_;
  PageRange job_range_;
  Time job_began_at_ = 0;
  bool has_finished_any_ = false;
  bool has_lost_ = false;  // Since the store was told.
  Time list_at_ = kEndOfTime;
  bool has_failed_ = false;  // The last write.
  std::uint64_t free_pages_ = 0;
  std::pair<RunKey, PageNumber> scrubbed_;
  Time scrub_at_ = 0;
};

}  // namespace hearsay
