// Every life of a run, and what the checker is told about the run.
#pragma once

#include <map>
#include <set>
#include <span>

#include "check/clocks.hpp"

namespace hearsay::chaos {

struct Circumstances {
  // The most by which two machines' clocks differ, beyond what was measured.
  Micros skew = 0;
  // For this long before the load ended there was no fault, and the fleet had recovered.
  Micros calm = 0;
  // For this long before the load ended only workers were hurt, and the rest had recovered.
  Micros sound = 0;
  // The fleet's `delivery_timeout`. With 0, a message may fail at any time.
  Micros delivery_timeout = 0;
  // The memory bounds have no room for every worker's row, so by promise 5 rows may lag.
  bool rows_overflow = false;
  // The `spill_quota` is so low that a paused reader's queue fills.
  bool queues_fill = false;
  // Machines whose early journals are gone.
  std::set<Word> lost_machines;
  // Workers that were added, moved or retired, or that a test drives by hand. The rules on calm,
  // progress and silence do not apply to them.
  std::set<Word> exempt_workers;
  // When each retirement of a worker, which deletes its state, was written to the fleet file.
  std::map<Word, Micros> retired_at = {};
  // Those of the exempt workers that show life by calls that are not on record.
  std::set<Word> driven_workers;
  // When a clone stood in for each machine. To the others that is a reboot, though its workers run
  // on.
  std::multimap<Word, Span> replaced = {};
};

class History {
 public:
  // Throws `std::runtime_error` if the lives are of different samples, or a life is there twice.
  History(std::span<const Life> lives, Circumstances circumstances);

  // Each worker's lives that opened, in the order in which they started.
  [[nodiscard]] const std::map<Word, std::vector<const Life*>>& workers() const { return opened_; }
  [[nodiscard]] std::span<const Life* const> lives_of(Word worker) const;
  // Tries to open that did not return an incarnation.
  [[nodiscard]] std::span<const Life* const> attempts_of(Word worker) const;
  [[nodiscard]] const Life* find(Word worker, Incarnation incarnation) const;

  // Whether some of the worker's journals are gone; and whether this incarnation's may be.
  [[nodiscard]] bool lost(Word worker) const;
  [[nodiscard]] bool lost(Word worker, Incarnation incarnation) const;
  // Whether the worker was killed inside `open`, and so may have had an incarnation not on record.
  [[nodiscard]] bool killed_opening(Word worker) const;

  // Whether `time` is in the calm end of the run, for a matter between these two workers.
  [[nodiscard]] bool calm(Micros time, Word one, Word other) const;
  // The same for the end in which only workers were hurt.
  [[nodiscard]] bool sound(Micros time, Word one, Word other) const;
  // Whether `time` is so late in a run that ends calm that every change of the fleet has been made.
  [[nodiscard]] bool settled(Micros time) const;
  [[nodiscard]] bool was_replaced(const Life& life, Micros time) const;
  [[nodiscard]] Micros sound_from() const { return load_ended_at_ - circumstances_.sound; }

  [[nodiscard]] std::span<const DiskLost> disks_lost() const { return disks_lost_; }
  [[nodiscard]] const Circumstances& circumstances() const { return circumstances_; }
  [[nodiscard]] const Clocks& clocks() const { return clocks_; }
  [[nodiscard]] const ChannelSample& sample() const { return sample_; }

 private:
  void note_reassignments(std::span<const Life> lives);
  [[nodiscard]] bool in_last(Micros length, Micros time, Word one, Word other) const;

  Circumstances circumstances_;
  Clocks clocks_;
  ChannelSample sample_;
  Micros load_ended_at_ = 0;
  std::vector<DiskLost> disks_lost_;
  std::map<Word, std::vector<const Life*>> opened_;
  std::map<Word, std::vector<const Life*>> attempts_;
};

// Each adds to `findings` the rules that compare one life with others.
void check_delivery(const History& history, Findings& findings);
void check_expiry(const History& history, Findings& findings);
void check_freshness(const History& history, Findings& findings);
void check_isolation(const History& history, Findings& findings);
void check_knowledge(const History& history, Findings& findings);
void check_liveness(const History& history, Findings& findings);
void check_requests(const History& history, Findings& findings);
void check_saved_state(const History& history, Findings& findings);
void check_state(const History& history, Findings& findings);

// Whether a purge of the receiver's queue may explain the failure of the run's last message.
bool may_be_purged(const History& history, const Life& sender, Word receiver, const ToldRun& run);
// Whether the receiver's queue may have ended while that message waited: it was given up, or had no
// reader for the grace, or five in a row that read nothing.
bool may_have_lost_queue(const History& history, const Life& sender, Word receiver,
                         const ToldRun& run);
// The life that rejected the last message of a range that is `unknown`. Else null.
const Life* rejecter_of_last(const History& history, Word sender, const Told& told);
// Of a range within one incarnation. 0 if all were rejected.
Word first_unrejected(const History& history, Word sender, const Told& told);

}  // namespace hearsay::chaos
