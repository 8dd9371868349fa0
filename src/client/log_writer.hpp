// Appends one incarnation's records to a log, and makes the heads that commit them. It never waits.
#pragma once

#include "client/log_reader.hpp"

namespace hearsay {

// A place between two records. Only its own log can use it.
struct LogMark {
  RunId run = 0;
  PageNumber page = 0;
};

struct LogLimits {
  std::size_t most_runs = LogHead::kMostRuns;
  std::uint64_t quota_pages = (std::uint64_t{2} << 30) / kPageBytes;
  std::uint64_t least_rewritten_pages = 256;  // A shorter log is not worth rewriting.

  // Its head must fit where a published state would.
  static LogLimits within(std::size_t max_state_bytes);
};

// The incarnation's ring. Fails with `empty` until the agent has granted one, or with `no_room` or
// `incompatible`, which may pass too.
Result<std::size_t> claim_ring(const LogAccess& access, WorkerId column, Incarnation incarnation);

// Tells how one run's ring fares, for as long as the room is mapped.
struct RingGauge {
  const LogRing* ring = nullptr;
  RunId run = 0;

  [[nodiscard]] LogTrouble read() const;
};

class LogWriter {
 public:
  // It goes on from `resumed`. No other writer may have had that ring.
  LogWriter(LogAccess access, std::size_t ring, LogHead resumed, LogLimits limits);

  // If the head has no room for another run, copies the later ones into this one. Call it until it
  // succeeds, before any other call, with the reader that gave the head. That then starts again.
  // Fails with `empty` while it must wait, or with `io`.
  Result<> try_fold(LogReader& reader, Time now);
  // Whole or not at all. Fails with `no_room`, which passes, or else with `too_large` or `io`.
  Result<> try_append(Bytes record);
  // The head that names all that has been appended, less what has been trimmed. Valid until the
  // next call. `saved` is the last of its own that is. Fails with `too_large` or `io`.
  Result<Bytes> head_to_commit(Stamp saved = {});

  Result<LogMark> mark();
  // From the next commit on, the log begins at the mark. Fails with `invalid_argument`.
  Result<> trim(LogMark mark);
  [[nodiscard]] bool wants_rewrite() const;

  // Lets earlier incarnations' versions go once a commit is saved, as a trim does.
  void outlive_earlier() { earlier_.outlives_earlier = true; }
  // Takes up the quota that the agent has posted.
  void follow_quota();
  [[nodiscard]] RingGauge gauge() const { return {&ring(), pages_.run()}; }
  [[nodiscard]] std::size_t max_record_bytes() const;

 private:
  [[nodiscard]] LogRing& ring() const { return access_.room.header().rings[ring_]; }
  [[nodiscard]] std::uint64_t pages() const { return earlier_pages_ + pages_.end() - first_; }
  [[nodiscard]] Result<> check_ring() const;
  [[nodiscard]] PageWriter::Emit into_ring() const;
  Result<> try_put(Bytes record);

  LogAccess access_;
  std::size_t ring_;
  LogLimits limits_;
  PageWriter pages_;
  LogHead earlier_;  // What is left of the head that it resumed from.
  std::uint64_t earlier_pages_;
  PageNumber first_ = 0;              // Of its own run.
  std::optional<PageNumber> marked_;  // The last mark, until the log is trimmed to it.
  std::uint64_t pages_when_tidy_;     // At its start or its last trim.
  bool has_trimmed_ = false;
  bool is_folding_ = false;        // Or it has been.
  std::optional<Bytes> unfolded_;  // The reader's record, while the ring has no room for it.
  std::uint64_t folded_pages_ = 0;
  PageNumber called_at_ = 0;
  Buffer head_;
};

}  // namespace hearsay
