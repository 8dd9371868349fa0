// What remains of one journal once it is digested: enough to compare it with all the others.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "check/findings.hpp"

namespace hearsay::chaos {

// One channel in `one_in`. Every machine of a run must use the same sample.
struct ChannelSample {
  Word one_in = 1;
  Word seed = 0;

  [[nodiscard]] bool has(Word sender, Word receiver) const;
  friend bool operator==(const ChannelSample&, const ChannelSample&) = default;
};

struct LifeSummary {
  Word worker;
  Word machine;
  Word incarnation;  // 0 if `open` did not return one.
  Word earlier_outcomes_lost;
  Word dismisses_loss;
  Micros opening_at;  // 0 for a supervisor's journal.
  Micros load_ended_at;
  Micros gave_up_queue_at;
  Micros closed_at;
  Calling unfinished;  // The call in which the journal ends.
  Word last_event;
  Word sent;
  Word refused;
  Word received;
  Word exact;
  Word delivered;
  Word not_delivered;
  Word unknown;
  Micros last_delivered_sent_at;
  Word worker_peak_bytes;
  Word agent_peak_bytes;
  Word checksum_being_published;
  Word resumes;
  Word has_resumed;
  ChannelSample sample;
};

// This life sent `peer` the messages after `before`, up to `last`. Those up to `before` went to
// earlier owners of its column.
struct SentRun {
  Word peer;
  Word before;
  Word last;
};

struct ToldRun {
  Told told;
  Micros last_sent_at;   // Of a failure of this incarnation that expiry does not explain, or 0.
  Micros told_by;        // When the last had failed at the latest; 0 if the record does not say.
  Micros first_sent_at;  // If it is of this incarnation.
};

// A failure that this life was told of, and is not known to have dismissed.
struct InHand {
  Told told;
  Word surely;  // It never began to.
};

// This life received every message from `first` to `last`, and asked to confirm up to `confirmed`,
// except those that it rejected.
struct ReadRun {
  Word sender;
  Word incarnation;
  Word first;
  Word last;
  Word confirmed;
  Word send_count;    // Of the last.
  Micros read_after;  // Likewise.
};

// The most that a purged message may have waited, and that a purge may outlive the worker by.
inline constexpr Micros kLongestPurged = 10 * kSecond;

struct Span {
  Micros from;
  Micros to;
};

// Throughout the span one message to `peer` had no outcome, or every send to it was refused.
struct Held {
  Word peer;
  Span span;
};

// Each table is in order of its peer, sender or subject, and then of time.
struct Life {
  LifeSummary summary{};
  std::vector<SentRun> sent;
  std::vector<ToldRun> told;
  std::vector<ReadRun> read;
  std::vector<Rejecting> rejected;
  std::vector<ConfirmingAlone> confirmed_alone;
  std::vector<Knows> knows;
  std::vector<Claimed> claimed;
  std::vector<Judged> judged;
  std::vector<Named> named;
  std::vector<Unheard> unheard;
  std::vector<Span> active;   // It kept calling the library.
  std::vector<Span> reading;  // It also kept taking its messages.
  std::vector<Span> lively;   // It was active, or had said that it was busy.
  std::vector<Span> purges;
  std::vector<TakenInTime> taken_in_time;  // From each incarnation of a sender, the closest call.
  std::vector<Held> held;
  std::vector<Offset> offsets;
  std::vector<InHand> in_hand;
  std::vector<DiskLost> disks_lost;
  std::vector<Reassigned> reassigned;
  // These are in order of time alone.
  std::vector<HoldCalled> holds;
  std::vector<HoldMade> holds_made;
  std::vector<KeeperNamed> keepers;
  std::vector<BestKept> best_kept;
  std::vector<Published> published;
  std::vector<Copied> copied;
  std::vector<Fetched> fetched;
  std::vector<Requested> requested;
  std::vector<RequestTaken> requests_taken;
  std::vector<RequestRead> requests_read;
  Findings findings;  // Of the rules that one journal is enough for.

  [[nodiscard]] Stamp last_version() const {
    return published.empty() ? Stamp{} : published.back().stamp;
  }
  // Its readings of one cell of its row, in order of time.
  [[nodiscard]] std::span<const Knows> readings_of(Word subject) const;
  // The last of them that had been answered by `time` on its own clock; empty if none had.
  [[nodiscard]] Stamp reading_by(Word subject, Micros time) const;
};

inline constexpr std::string_view kDigestExtension = ".digest";

// Both throw `std::runtime_error`, naming the file.
void save_digest(const std::filesystem::path& file, const std::vector<Life>& lives);
std::vector<Life> load_digest(const std::filesystem::path& file);

}  // namespace hearsay::chaos
