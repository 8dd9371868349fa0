// The one procedure by which a worker's set changes, whatever the reason.
//
// 1. Seal the set and read it. A sealed member gives no receipt, so nothing more is saved.
// 2. Have the new members get what was read, and sync it.
// 3. Ask the record to replace the set, unless its term or one of their lives has changed.
//
// Any machine may do this, and stop at any step. If two try at once, the record takes one.
#pragma once

#include "protocol/common/state_plan.hpp"
#include "protocol/state/questions.hpp"
#include "protocol/state/saving.hpp"

namespace hearsay {

class SetChanges {
 public:
  struct Plan {
    WorkerId subject = 0;
    Placement::Machines members{};
    // Instead, if the reading shows a log. A new home does not know that before.
    Placement::Machines members_for_log = members;
    // The set still saves, so the copying is first tried without a seal.
    bool rehearses = false;
    // It may save again as it is, so the witnesses must answer first: only they can end a seal.
    bool asks_witnesses = false;
    // Only the rehearsal is wanted, to learn whether these are quicker than the present members.
    bool is_trial = false;
    bool has_writer = false;
    std::uint16_t published_after = 0;  // As in `ReplaceSet`.
    Time patience = 0;                  // For each step, unless saves take as long.
  };
  enum class End : std::uint8_t {
    superseded,   // The term is over, by this change or another, or needs none.
    passed_over,  // One of the new members would not do.
    timed_out,
    outrun,      // By a trial, so the late members are passed over.
    no_quicker,  // A trial timed out.
    unreadable,
    undecided,  // The witnesses are heard, but have not answered or voted in time.
    failed,
  };
  using OnEnd = std::function<void(WorkerId, End, const SetReading&)>;

  SetChanges(Context& context, RecordService& record, Placement& placement,
             StateQuestions& questions, Saving& saving, OnEnd on_end)
      : context_(context),
        record_(record),
        placement_(placement),
        questions_(questions),
        saving_(saving),
        on_end_(std::move(on_end)) {}

  [[nodiscard]] bool has_room_for(const CopySet& set) const {
    return changes_.size() < kMostSetChanges && questions_.has_room_for(set);
  }
  [[nodiscard]] bool is_changing(WorkerId subject) const { return changes_.contains(subject); }
  [[nodiscard]] bool is_idle() const { return changes_.empty(); }
  // Ends in one later call of `on_end`.
  void begin(const Plan& plan);
  // Ends a change that has sealed nothing so far, and is no trial.
  void cancel_rehearsal(WorkerId subject);
  // Call when the record has changed, and each tick.
  void review();
  // Call each turn.
  void serve();

 private:
  enum class Step : std::uint8_t { confirming, reading, copying, proposing };
  struct Change {
    Plan plan;
    Owner owner = kAnyOwner;
    Step step = Step::reading;
    Time step_began_at = 0;
    Time give_up_at = kEndOfTime;  // On this step, whatever the patience.
    std::uint64_t question = 0;
    RecordService::Question confirmation = 0;
    SetReading reading = {};
    Sightings goals = {};
    Sightings of_others = {};  // What named members other than this machine have.
    bool has_other_told = false;
    bool have_goals_risen = false;
    bool has_copied_before = false;
    std::vector<AdmittedMachine> ready = {};
    // Copying a log has been slow, so it reads again, and leaves an unsaved commit to its machine.
    bool is_thrifty = false;
    std::optional<MachineId> passed_over = {};
  };

  void ask(Change& change, Step step, StateQuestion::Purpose purpose);
  void read(Change& change);
  void copy(Change& change);
  void propose(Change& change);
  void on_read(Change& change, MachineId machine, const StateAnswer* answer);
  void judge_reading(Change& change);
  void leave_lone_commit(Change& change);
  [[nodiscard]] bool has_outrun_a_member(const Change& change) const;
  void on_copied(Change& change, MachineId machine, const StateAnswer* answer);
  void end_trial(Change& change);
  [[nodiscard]] Time last_progress(const Change& change) const;
  void time_out(Change& change);
  void end(Change& change, End how);

  Context& context_;
  RecordService& record_;
  Placement& placement_;
  StateQuestions& questions_;
  Saving& saving_;
  OnEnd on_end_;
  std::map<WorkerId, Change> changes_;
};

}  // namespace hearsay
