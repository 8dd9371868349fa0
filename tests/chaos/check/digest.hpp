// Boils a journal down to a `Life`, and checks on the way every rule that needs no other journal.
// Those rules see every message, whatever the sample of channels.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <unordered_map>

#include "check/life.hpp"

namespace hearsay::chaos {

class Digester {
 public:
  explicit Digester(ChannelSample sample) { life_.summary.sample = sample; }

  void add(const Entry& entry);
  [[nodiscard]] Life finish() &&;

 private:
  struct Outgoing {
    Word before = 0;  // As in `SentRun`.
    Word sent = 0;
    std::deque<Sent> awaited;  // The messages that have no outcome yet.
    std::vector<ToldRun> told;
    Micros refused_since = 0;  // 0 if the last send was accepted.
    std::vector<Span> held;
    bool expires = false;  // Some of its messages did.
  };

  void on(const Opening& entry);
  void on(const Opened& entry);
  Outgoing& channel_to(Word peer);
  void on(const Calling& entry);
  void on(const Returned& entry);
  void on(const Sent& entry);
  void on(const Received& entry);
  void on(const Carried& entry);
  void on(const Confirming& entry);
  void on(const ConfirmingAlone& entry) {
    if (summary_.sample.has(entry.sender, summary_.worker)) life_.confirmed_alone.push_back(entry);
  }
  void on(const Rejecting& entry) { rejected_.insert(entry); }
  void on(const Told& entry);
  void on(const Dismissing& entry);
  void on(const DismissingLoss& /*entry*/) { summary_.dismisses_loss = 1; }
  void on(const Reached& entry);
  void on(const Knows& entry);
  void on(const Claimed& entry);
  void on(const Judged& entry);
  void on(const Named& entry);
  void on(const Unheard& entry);
  void on(const Dated& entry);
  void on(const Polled& entry);
  void on(const TimedOut& entry);
  void on(const Refused& entry);
  void on(const Formed& entry);
  void on(const Flushed& entry);
  void on(const Alive& entry);
  void on(const LoadEnded& entry);
  void on(const GivingUpQueue& entry) { summary_.gave_up_queue_at = entry.time; }
  void on(const Closed& entry);
  void on(const Resident& entry);
  void on(const Broke& entry);
  void on(const Offset& entry);
  void on(const TakenInTime& entry);
  void on(const BusyUntil& entry);
  void on(const Purging& entry);
  void on(const Purged& entry);
  void on(const HoldCalled& entry) { life_.holds.push_back(entry); }
  void on(const HoldMade& entry) { life_.holds_made.push_back(entry); }
  void on(const KeeperNamed& entry) { life_.keepers.push_back(entry); }
  void on(const BestKept& entry) { life_.best_kept.push_back(entry); }
  void on(const Publishing& entry) { summary_.checksum_being_published = entry.checksum; }
  void on(const Published& entry);
  void on(const Copied& entry) { life_.copied.push_back(entry); }
  void on(const Fetched& entry) { life_.fetched.push_back(entry); }
  void on(const Resuming& entry) {
    summary_.resumes = 1;
    summary_.has_resumed = entry.is_done;
  }
  void on(const DiskLost& entry) { life_.disks_lost.push_back(entry); }
  void on(const Requested& entry) {
    if (summary_.sample.has(summary_.worker, entry.peer)) life_.requested.push_back(entry);
  }
  void on(const RequestTaken& entry) {
    if (summary_.sample.has(entry.sender, summary_.worker)) life_.requests_taken.push_back(entry);
  }
  void on(const RequestRead& entry) {
    if (summary_.sample.has(entry.sender, summary_.worker)) life_.requests_read.push_back(entry);
  }
  void on(const Reassigned& entry) { life_.reassigned.push_back(entry); }

  void on_own_outcome(const Told& entry);
  [[nodiscard]] bool has_unsettled() const;
  [[nodiscard]] Word unreported_failures() const;
  void note_wait(Outgoing& channel, Micros since) const;
  void note_knowledge(Word subject, Stamp stamp);

  Life life_;
  LifeSummary& summary_ = life_.summary;
  Findings& findings_ = life_.findings;
  std::map<Word, Outgoing> outgoing_;
  std::map<std::uint16_t, Word> sent_to_column_;
  std::map<Word, std::vector<ReadRun>> incoming_;
  std::set<Rejecting> rejected_;
  std::unordered_map<Word, Stamp> known_;
  Word reported_failures_ = 0;  // By a `flush` that failed for them.
  std::vector<std::pair<Outgoing*, std::size_t>> just_failed_;  // Runs, since the last `Alive`.
  std::map<std::pair<Word, Word>, TakenInTime> closest_calls_;
  Word own_purged_through_ = 0;
  Word failures_in_call_ = 0;   // Of the last `outcomes`.
  bool owes_failures_ = false;  // A channel with expiry has refused a send until they are read.
  bool in_long_call_ = false;
  Micros now_ = 0;  // The last `Alive`.
};

// The lives in every journal and digest under `paths`. Journals are digested with `sample`.
std::vector<Life> load_lives(const std::vector<std::filesystem::path>& paths, ChannelSample sample);

}  // namespace hearsay::chaos
