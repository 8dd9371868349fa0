// The versions of published state that this machine keeps.
//
// They live in a file, and memory holds only an index, those that are not yet synced, and a cache.
// New versions are written in groups, to free blocks, with one sync for each group. The blocks of
// the version before are free only after that sync, so a power loss at any moment leaves one whole.
#pragma once

#include <deque>
#include <map>
#include <ranges>

#include "protocol/common/context.hpp"
#include "protocol/state/copy_job.hpp"

namespace hearsay {

// How many incarnations of a subject have their last version kept.
inline constexpr std::size_t kKeptIncarnations = 4;

class Store {
 public:
  using Key = std::pair<WorkerId, Incarnation>;
  // The last version of one incarnation.
  struct Version {
    Stamp stamp;
    std::uint32_t length = 0;
    bool is_event = false;
    Time stored_at = kLongAgo;
    CopyLabel synced;  // It, or an earlier one, or none. Only this counts as a copy.
    BlockList blocks;  // Of `synced`.
    std::optional<std::vector<std::byte>> cached;  // Always there until the version is synced.

    [[nodiscard]] bool is_synced() const { return synced.stamp == stamp; }
  };
  enum class Verdict : std::uint8_t {
    kept,  // It, or a version that takes its place.
    busy,  // There will be room after the next sync.
    full,
  };

  explicit Store(Context& context) : context_(context), tuning_(context.tuning.state) {}

  // Replaces the incarnation's earlier version. Part of the memory is kept for `is_own` versions.
  Verdict put(WorkerId subject, Stamp stamp, bool is_event, Bytes bytes, bool is_own);
  void erase(Key key);
  // The version's bytes, valid until the store is next changed. If they must come from the disk,
  // gives nothing, and `take_changed` names the key when it is worth asking again.
  std::optional<Bytes> read(Key key);

  // Call each turn. Starts the next job if the disk is idle.
  void serve();
  void on_job_done(const CopyJobEnd& end);
  // The versions that have been synced, read or lost since the last call.
  std::vector<Key> take_changed() { return std::exchange(changed_, {}); }

  // The newest of all if `incarnation` is 0. Null if there is none.
  [[nodiscard]] const Version* find(WorkerId subject, Incarnation incarnation) const;
  [[nodiscard]] const std::map<Key, Version>& versions() const { return versions_; }
  // Whether so many later incarnations are synced here that this one is no longer kept.
  [[nodiscard]] bool is_obsolete(Key key) const;
  // Whether the index has all that the file holds.
  [[nodiscard]] bool is_open() const { return is_open_; }
  // Whether the disk refuses or does not answer, so that nobody should wait for it.
  [[nodiscard]] bool is_failing() const { return has_failed_ || is_hung(); }
  [[nodiscard]] bool is_hung() const {
    return job_ && context_.now - job_began_at_ > tuning_.disk_timeout;
  }
  [[nodiscard]] bool is_all_synced() const { return unsynced_.empty() && group_.empty(); }
  // Rises whenever a synced version turns out to be gone.
  [[nodiscard]] std::uint64_t losses() const { return losses_; }
  [[nodiscard]] std::uint64_t jobs_done() const { return jobs_done_; }
  [[nodiscard]] std::size_t file_bytes() const { return is_used_.size() * kCopyBlockBytes; }

 private:
  using Copy = CopyScan::Copy;

  [[nodiscard]] auto versions_of(WorkerId subject) const {
    return std::ranges::subrange(versions_.lower_bound({subject, 0}),
                                 versions_.upper_bound({subject, ~Incarnation{0}}));
  }
  [[nodiscard]] std::size_t index_bytes() const;
  void uncache(Version& version);
  void trim_cache(std::size_t room);
  void drop_obsolete(WorkerId subject);
  void mark(const BlockList& blocks, bool is_used);
  [[nodiscard]] Inventory& inventory() const { return context_.view.header->dealings.inventory; }
  // The version's synced copy no longer counts, and its blocks are free.
  void release(Version& version);

  void begin(CopyJob::Kind kind);
  void begin_scan();
  void begin_read();
  void begin_write();
  void end_scan();
  void end_read();
  void end_write();
  void on_failure(const CopyJobEnd& end);
  void adopt(Copy copy);
  void lose(Key key);

  Context& context_;
  const StateTuning& tuning_;
  std::map<Key, Version> versions_;
  std::deque<Key> unsynced_;  // In the order in which they are to be written.
  std::deque<Key> wanted_;    // To be read.
  std::deque<Key> evictable_;
  std::vector<Key> changed_;
  std::size_t cached_bytes_ = 0;
  std::size_t unsynced_bytes_ = 0;  // Part of `cached_bytes_`.
  std::uint64_t losses_ = 0;
  std::uint64_t jobs_done_ = 0;

  bool is_open_ = false;
  bool has_failed_ = false;
  Time retry_at_ = 0;
  std::vector<bool> is_used_;  // By block.
  std::optional<CopyScan> scan_;
  Key scrubbed_;
  Time scrub_at_ = 0;

  // The job under way. The disk's thread uses `job_blocks_` and `job_bytes_` until it ends.
  std::optional<CopyJob::Kind> job_;
  Time job_began_at_ = 0;
  bool last_job_wrote_ = false;
  BlockList job_blocks_;
  Buffer job_bytes_;
  std::vector<Copy> group_;  // Being written.
  CopyLabel reading_;
};

}  // namespace hearsay
