// Finds out when this machine has got back what it may have lost.
//
// After a boot, an agent cannot tell an old disk from a good one, and a worker that moves here has
// its state elsewhere. So each start, arrival and damaged copy begins a round of surveys, while the
// other machines send what is lacking. Until that is over, this machine's "I have none" proves
// nothing, unless the disk holds all of the inventory that the last agent left in shared memory.
#pragma once

#include "protocol/state/leavers.hpp"
#include "protocol/state/notices.hpp"
#include "protocol/state/surveys.hpp"

namespace hearsay {

class Recovery {
 public:
  Recovery(Context& context, const Floors& floors, const Roster& roster,
           const Membership& membership, const Store& store, Surveys& surveys, OwnNotice& notice,
           Leavers& leavers);

  void follow_fleet();
  // Call each turn, before any answer is given.
  void serve();
  void on_survey(const Survey& survey);
  // A fetch may be waiting for this machine to rule out a clone.
  void on_asked();

  [[nodiscard]] bool is_caught_up() const { return is_caught_up_; }
  // When it last did, or took that over from the last agent.
  [[nodiscard]] Time caught_up_at() const { return caught_up_at_; }
  // Whether it has caught up, and has also fetched all that belongs here by the present file.
  [[nodiscard]] bool awaits_nothing() const { return is_caught_up_ && copies_awaited_ == 0; }
  // And it needs nobody to take it for a leaver any more.
  [[nodiscard]] bool is_settled() const {
    return awaits_nothing() && knows_leavers_ && !was_cut_off_;
  }
  // It may have lost the notice of some boot, with a disk that was replaced while it stayed up.
  [[nodiscard]] bool has_forgotten() const { return inventory().has_forgotten; }
  // While this machine heard few others, its workers may have been moved and have saved elsewhere.
  // It then vouches for none of them, until most machines have shown that they were not.
  [[nodiscard]] bool may_be_replaced() const { return may_be_replaced_ || may_have_clone_; }
  // The same for a clone of the machine, which would have its share of all workers' copies too.
  // To one that has just booted, it may have one until most of the others know of that boot.
  [[nodiscard]] bool may_have_clone(MachineId asker) const {
    return may_have_clone_ || newcomers_.has(asker);
  }
  // Whether the subject is a worker of this machine, and the store has all its saved versions.
  [[nodiscard]] bool has_all_of(WorkerId subject) const {
    const auto found = own_.find(subject);
    return found != own_.end() && found->second.is_whole;
  }
  [[nodiscard]] std::vector<Stay> whole() const { return stays(true); }

 private:
  struct Own {
    std::uint32_t moves = 0;
    bool is_whole = false;
  };

  [[nodiscard]] Inventory& inventory() const { return context_.view.header->dealings.inventory; }
  [[nodiscard]] std::uint64_t sum_of_runs() const;
  void follow_record();
  void start_again();
  void await_copies(std::size_t count);
  void inherit();
  void remember() const;
  void follow_disk();
  void follow_boots();
  void check_newcomers();
  void forget_newcomers();
  void explain_wait(const Survey& survey) const;
  [[nodiscard]] bool rules_out_clone(const Survey& survey) const;
  [[nodiscard]] bool has_clone_tried() const {
    return floors_.of(context_.self).copy != context_.identity.copy;
  }
  [[nodiscard]] std::vector<Stay> stays(bool only_whole) const;
  [[nodiscard]] bool is_heard(MachineId machine) const;
  [[nodiscard]] bool hears_enough() const;
  void note_added();
  [[nodiscard]] bool lacks_only_added() const;
  [[nodiscard]] bool is_needed_to_vouch() const;
  [[nodiscard]] bool leans_on_itself() const;
  [[nodiscard]] bool hears_too_few_to_vouch() const;
  [[nodiscard]] bool is_change_done() const;
  [[nodiscard]] bool holds_up_saves() const {
    return context_.fleet.machines_in_service() < kCopies && !membership_.is_shrinking_known();
  }
  [[nodiscard]] bool is_retired() const { return context_.fleet.machine(context_.self)->retired; }

  Context& context_;
  const Floors& floors_;
  const Roster& roster_;
  const Membership& membership_;
  const Store& store_;
  Surveys& surveys_;
  OwnNotice& notice_;
  Leavers& leavers_;
  std::map<WorkerId, Own> own_;
  MachineList added_;  // Came with a file in this agent's life, and have not been heard.
  Time added_at_ = 0;  // When the first of those came.
  std::size_t machine_limit_ = 0;
  // As the last agent left it. This one may clear it for the next before the disk has been read.
  std::uint64_t inherited_whole_sum_ = inventory().whole_sum;
  bool has_inherited_ = false;
  bool is_caught_up_ = false;
  Time caught_up_at_ = kLongAgo;
  bool knows_leavers_ = false;  // Or too few are unaccounted for to need them.
  // Some saved version of a worker that is whole may be only in memory, which the next agent lacks.
  bool is_disk_behind_ = false;
  std::size_t copies_awaited_ = 0;
  bool may_be_replaced_ = true;
  bool may_have_clone_ = true;
  bool is_doubt_from_boot_;  // That doubt began with this machine's own boot.
  MachineBits& newcomers_;
  Time last_boot_at_ = 0;                  // Of one of those; 0 if there is none.
  std::vector<std::uint64_t> boots_seen_;  // Each machine's `Floors::boots`.
  std::uint64_t version_of_boots_ = 0;
  std::uint64_t summed_version_ = 0;  // Of the floors, when their runs were last summed.
  bool was_cut_off_ = false;          // At the last turn.
  bool was_leaning_ = false;
  std::uint64_t losses_ = 0;
  std::uint64_t setbacks_ = 0;
  bool was_boot_known_ = true;
  std::uint64_t reopenings_ = 0;  // How often this machine has ceased to refuse copies.
  std::uint64_t boots_ = 0;
  std::uint64_t awaited_ = 0;  // The number of a survey, or 0.
  Time ask_at_ = 0;
  Time answered_at_ = 0;
  Time gap_ = 0;
  Time awaits_retired_since_ = kEndOfTime;
};

}  // namespace hearsay
