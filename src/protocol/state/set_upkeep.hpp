// Decides when the sets that this machine has a part in must change, and to what. Nothing here
// bears on safety: a wrong or a needless change only costs time.
//
// A set's leader is its worker's machine, or else the first member that is heard. It mends a set at
// once, and moves a sound one to better machines after a hold-down. Another member acts at once on
// what only it can know, and on anything else once the leader has had its time. The machine that a
// worker has left makes one change of its own, if it may have a version that the set lacks.
#pragma once

#include "protocol/state/intake.hpp"
#include "protocol/state/saving.hpp"
#include "protocol/state/set_changes.hpp"

namespace hearsay {

class SetUpkeep {
 public:
  SetUpkeep(Context& context, RecordService& record, Residents& residents, const Store& store,
            Placement& placement, StateQuestions& questions, Saving& saving, const Intake& intake,
            const LogGate& gate);

  void follow_record(const RecordNews& news);
  // Has the worker's set looked at in this turn or the next.
  void look_at(WorkerId subject) { due_.insert(subject); }
  // Call each turn, and `tick` each tick.
  void serve();
  void tick();
  // Among many sets, not every tick counts them. Call in a tick, before the counts are shown.
  void report_now();
  // The agent is about to stop, so it leaves its sets. Says whether it has done what it can.
  bool leave();
  // Whether a version that a moved worker has left here can be expected to reach its set soon.
  [[nodiscard]] bool is_handing_over(WorkerId subject) const;

 private:
  enum class Need : std::uint8_t { none, improvement, repair };
  // Of one term of one set.
  struct Care {
    EntryNumber term = 0;
    Need need = Need::none;
    Time need_since = 0;
    Time hold_down = 0;
    Time retry_at = 0;
    std::uint8_t failures = 0;
    std::uint8_t timeouts = 0;
    Impasse hindrance = {};  // What ended the last change.
    Impasse impasse = {};

    [[nodiscard]] Impasse in_the_way() const {
      if (need != Need::repair) return {};
      return impasse ? impasse : hindrance;
    }
  };

  [[nodiscard]] Placement::Machines guardians(const RecordedWorker& worker) const;
  [[nodiscard]] bool has_part_in(const RecordedWorker& worker) const;
  [[nodiscard]] bool leads(const RecordedWorker& worker) const;
  [[nodiscard]] bool is_usable(const RecordedWorker& worker, MachineId machine,
                               bool even_if_slow) const;
  [[nodiscard]] Placement::Machines choose(const RecordedWorker& worker) const;
  [[nodiscard]] Placement::Machines keep_usable_members(const RecordedWorker& worker,
                                                        const Placement::Machines& best) const;
  [[nodiscard]] bool has_lost_some(const RecordedWorker& worker) const;
  [[nodiscard]] bool has_surplus(const RecordedWorker& worker) const;
  [[nodiscard]] const Store::Version* unsaved_version(const RecordedWorker& worker) const;
  [[nodiscard]] std::uint16_t published_after(const RecordedWorker& worker) const;
  [[nodiscard]] bool needs_writer(const RecordedWorker& worker) const;
  [[nodiscard]] bool needs_carrying(const RecordedWorker& worker) const;
  [[nodiscard]] bool is_term_spent(const RecordedWorker& worker) const;
  [[nodiscard]] Need need_of(const RecordedWorker& worker, const Placement::Machines& best) const;
  [[nodiscard]] bool is_turn(const RecordedWorker& worker, const Care& care) const;
  [[nodiscard]] Impasse impasse_of(const RecordedWorker& worker,
                                   const Placement::Machines& best) const;
  [[nodiscard]] bool is_sound(const RecordedWorker& worker) const;
  [[nodiscard]] bool has_only_in_mailbox(const Resident& resident) const;
  [[nodiscard]] bool has_duties_left(const RecordedMachine& retired) const;
  void review(WorkerId subject);
  void try_others(const RecordedWorker& worker);
  void on_end(WorkerId subject, SetChanges::End how, const SetReading& reading);
  [[nodiscard]] Impasse lack_of_witnesses() const;
  [[nodiscard]] bool may_record_be_stuck() const;
  [[nodiscard]] Impasse why_unsaved(const Resident& resident) const;
  void tell_operator(Impasse impasse);
  void report();

  Context& context_;
  const StateTuning& tuning_;
  RecordService& record_;
  Residents& residents_;
  const Store& store_;
  Placement& placement_;
  Saving& saving_;
  const Intake& intake_;
  const LogGate& gate_;
  SetChanges changes_;
  std::map<WorkerId, Care> cares_;
  std::set<WorkerId> scattered_;  // Those of the whole fleet, if this machine may keep strays.
  std::set<WorkerId> due_;
  Time review_at_ = 0;
  Time reported_at_ = kLongAgo;
  Time count_at_ = 0;
  Time trial_at_ = 0;
  Time trial_rest_ = 0;  // It grows while trials show nothing.
  bool has_trial_failed_ = false;
  Time warn_at_ = 0;
};

}  // namespace hearsay
