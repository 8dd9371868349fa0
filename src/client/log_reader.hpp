// Reads a worker's newest log through a desk: first its head, which must be sure, and then the
// pages that this names. It never waits.
//
// Any ask can be repeated, at any desk. So a reader that loses its lease, or whose agent restarts,
// only loses time.
#pragma once

#include <deque>

#include "client/log_access.hpp"

namespace hearsay {

class LogReader {
 public:
  // A reader that has not polled for this long may lose its desk.
  static constexpr Time kLease = 500 * kMillisecond;

  // One that has had its desk for this long asks for no more while another waits.
  static constexpr Time kTurn = 200 * kMillisecond;

  // `incarnation` is as in `FetchOptions`.
  LogReader(LogAccess access, WorkerId column, Incarnation incarnation = 0)
      : access_(std::move(access)), column_(column), incarnation_(incarnation) {}

  // These two fail with `empty` while they must wait. To sleep: read the futex of the desks, then
  // call. The first also fails with `incompatible`. The second is for after it, gives
  // nothing at the end, and fails with `io`. A record is valid until the next call.
  // If `replaced` is known, the log is empty, or `superseded` unless that is the newest version.
  Result<> try_open(Time now, Stamp replaced = {});
  Result<std::optional<Bytes>> try_next(Time now);
  // Starts again, at that run of the head.
  void read_from(std::size_t run);
  // Spares others the wait for its lease to run out.
  void give_back_desk();

  // Unknown, with an empty head, if the worker has no saved state.
  [[nodiscard]] Stamp stamp() const { return stamp_; }
  // The newest event that this shows the worker to have reached.
  [[nodiscard]] Stamp reached() const { return reached_; }
  // Its `saved` is as of now.
  [[nodiscard]] const LogHead& head() const { return head_; }
  [[nodiscard]] bool replaces_log() const { return replaces_log_; }
  // What was last in the way of the head, or of pages. Nothing, if only the agent is awaited.
  [[nodiscard]] Impasse impasse() const { return impasse_; }
  [[nodiscard]] LogTrouble trouble() const { return trouble_; }

 private:
  static constexpr std::uint32_t kPagesCopiedAtOnce = 16;

  [[nodiscard]] LogDesk& desk() const { return access_.room.header().desks[*desk_]; }
  bool keep_desk(Time now);
  [[nodiscard]] bool is_desk_wanted(Time now) const;
  bool has_wound_down(Time now);
  void post(LogAsk ask);
  void post_page_asks(bool may_pull_ahead);
  [[nodiscard]] std::optional<LogAnswer> first_answer() const;
  [[nodiscard]] const std::byte* first_area() const;
  void forget_asks();
  void ask_again_later(Time now);
  Result<> meet_trouble(LogTrouble trouble, Time now);
  Result<> copy_pages(Time now);

  LogAccess access_;
  WorkerId column_;
  Incarnation incarnation_;
  std::optional<std::size_t> desk_;
  std::size_t usable_desks_ = kLogDesks;
  DeskLease lease_;
  Time seated_at_ = 0;
  bool has_had_pages_ = false;  // Since then.
  Time awaited_at_ = 0;         // When it last had an ask with no answer.
  std::uint32_t serials_ = 0;   // An ask's place is its serial modulo the places.
  std::deque<LogAsk> asks_;     // In the head's order.
  std::uint32_t taken_ = 0;     // Of the first one's pages.
  Time ask_at_ = kLongAgo;
  Impasse impasse_;
  LogTrouble trouble_{};
  MachineId source_ = 0;

  Stamp stamp_;
  Stamp reached_;
  LogHead head_;
  bool replaces_log_ = false;
  std::optional<PageReader> records_;
  std::vector<std::byte> copied_;
  Bytes unfed_;            // Of those.
  unsigned refusals_ = 0;  // Of one page, in a row.
};

}  // namespace hearsay
