// Reads and writes the pages of logs on this machine's disk, and keeps `Store::pages` true.
//
// Neighbouring pages that count are of one history: a write must fit what counts at both of its
// ends. So the sum of a head's last page vouches for all of that run on this disk.
#pragma once

#include <list>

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
    bool is_refused = false;  // By the disk, when it was last given them.
  };

  LogStore(Context& context, Store& store);

  // Room for the first pages of the range, which must not be empty: as many as one job takes. Null
  // if there is no memory, until some stretch has been let go.
  SharedStretch take_stretch(Use use, RunKey run, PageRange range);
  // Whether the range is more than such a stretch takes.
  [[nodiscard]] bool is_wide(PageRange range) const { return range.size() > stretch_pages(); }
  // The same from borrowed memory, which lets a long copy fill a fast link. Null unless the range
  // `is_wide`. Nothing may wait for one: there may never be any.
  SharedStretch take_wide_stretch(RunKey run, PageRange range);
  // Both end in one call of `done`, from `serve`. One owner's writes end in the order of asking.
  // Syncs a full stretch, but for pages that count already. Fails with `no_room` or `io`, or with
  // `incompatible` if this disk has another history of that run.
  void write(SharedStretch stretch, Done done);
  // Fills the stretch as far as this disk can, even with pages that do not count. Fails if the
  // disk may have more than it gave, or gives out before the read begins.
  void read(SharedStretch stretch, Done done) {
    enqueue_read(LogJob::Kind::read, std::move(stretch), std::move(done));
  }

  // Call each turn: it ends the job that is over, and begins the next. Returns whether any `done`
  // was called.
  bool serve();
  // Call each tick. Reads pages back now and then, so that damage is found while copies exist.
  void tick();
  // Whether the disk has room for so many more pages, once the files that no head names have gone.
  // Nothing while it is being asked.
  std::optional<bool> has_room_for(std::uint64_t pages);
  void note_unnamed(std::uint64_t pages) { unnamed_pages_ = pages; }
  // Removes the file, unless it is no longer doomed by then.
  void remove(const LogFile& file) { removals_.insert(file); }

  [[nodiscard]] bool is_hung() const { return store_.disk().is_stuck(DiskWatch::Queue::logs); }
  // Until then a read that has been asked for keeps its turn, which comes after the present job.
  [[nodiscard]] bool has_given_out() const { return is_hung() && store_.disk().has_given_out(); }
  // A disk that nobody tries any more is not held to its last refusal for ever.
  [[nodiscard]] bool is_refusing() const {
    return is_hung() || (write_failure_ && context_.now - write_failed_at_ < tuning_.list_gap);
  }
  [[nodiscard]] std::uint64_t free_pages() const { return free_pages_; }
  [[nodiscard]] bool may_have(RunKey run, PageNumber page) const {
    return pages_.may_have(run, page);
  }
  [[nodiscard]] bool is_full() const {
    return write_failure_ == Errc::no_room || lacked_room_at_ > context_.now - tuning_.list_gap;
  }
  [[nodiscard]] std::size_t stretch_pages() const;

  // For whoever drains the workers' rings to set. It is asked afresh each time.
  std::function<std::vector<OpenRun>()> open_runs = [] { return std::vector<OpenRun>(); };
  // For whoever plans the agent's memory to set. It is given all that is then to be borrowed.
  std::function<bool(std::size_t bytes)> borrow = [](std::size_t) { return false; };

 private:
  struct Task {
    LogJob::Kind kind = LogJob::Kind::read;
    SharedStretch stretch;
    Done done;
    PageRange job_range = {};  // While it has a job.
    // Of a write: the neighbours that have been read back, and whether any is of another history.
    std::vector<PageNumber> compared = {};
    bool is_of_other_history = false;
  };
  using Tasks = std::list<Task>;

  void begin(std::vector<LogJob> jobs);
  [[nodiscard]] bool has_work() const;
  void begin_next();
  void begin_read();
  void begin_writes();
  [[nodiscard]] bool contradicts_known_sums(const Task& write) const;
  [[nodiscard]] std::optional<PageNumber> neighbour_to_read(const Task& write) const;
  void compare_with(Task& write, PageNumber neighbour);
  void enqueue_read(LogJob::Kind kind, SharedStretch stretch, Done done);
  void finish(Tasks& tasks, Tasks::iterator task, const Result<>& outcome);
  void end_list(const LogJobEnd& end);
  void end_read(const LogJobEnd& end);
  void end_write(const LogJob& job, Tasks::iterator task, const LogJobEnd& end);
  void forget(const LogFile& file, std::uint32_t pages_left);
  void note_loss(const std::string& cause);
  [[nodiscard]] PageRange front_of(RunKey run, PageRange range, std::size_t pages) const;
  void lend();
  void count_files();

  Context& context_;
  const LogTuning& tuning_;
  Store& store_;
  LogPages& pages_;
  LogDisk* disk_;                      // If the host has none, no job ever ends.
  std::array<std::size_t, 3> held_{};  // By use. Declared before all that holds a stretch.
  std::size_t held_wide_ = 0;          // Likewise.
  std::size_t held_neighbour_ = 0;     // Likewise. It is one page at most.
  std::optional<Time> borrowed_at_;    // When that memory was last used, while it is borrowed.
  Time borrow_at_ = 0;
  Tasks reads_;  // The first may be under way.
  Tasks writes_;
  std::size_t reads_due_ = 0;  // Before the next writes.
  std::set<LogFile> removals_;
  bool has_just_removed_ = false;
  std::vector<LogJob> jobs_;
  std::vector<Tasks::iterator> writing_;  // Their tasks, if they are writes.
  std::uint64_t steps_seen_ = 0;
  bool has_finished_any_ = false;
  bool has_lost_ = false;  // Since the store was told.
  Time list_at_ = kEndOfTime;
  std::optional<Errc> write_failure_;  // Of the last.
  Time write_failed_at_ = 0;
  std::uint64_t free_pages_ = 0;
  std::uint64_t unnamed_pages_ = 0;
  Time counted_at_ = kLongAgo;  // When it was last listed.
  Time lacked_room_at_ = kLongAgo;
  std::pair<RunKey, PageNumber> scrubbed_;
  Time scrub_at_ = 0;
};

}  // namespace hearsay
