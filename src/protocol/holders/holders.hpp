// Decides which claims this machine makes, so that the tables are alike on every machine.
//
// Only a worker's own agent vouches for it, by a claim in its bulletin. If all claimed whatever
// they learnt, the claims would outnumber the messages. So a sender's agent nominates one receiver
// of each new event, and the others speak up only once the table has stood still without them,
// or has moved on for a while without what they knew.
#pragma once

#include <bitset>
#include <deque>

#include "protocol/holders/tables.hpp"
#include "protocol/residents/residents.hpp"

namespace hearsay {

// The least time between one worker's nominations.
inline Time announcement_gap(const Context& context) {
  return context.policy.claims.period(context.fleet.machines.size() <= 64 ? kTick : 2 * kTick);
}

// What a claim about no incarnation says, as its event.
enum class Remark : std::uint8_t {
  objection,  // The origin's fleet file leaves the holder out.
  doubts,     // The origin has had doubts for a while.
  recall,     // The origin may have dropped claims about the subject that now have a place.
  forgotten,  // A worker has forgotten a reading of the retired subject that had no place.
};

class Holders {
 public:
  Holders(Context& context, const Roster& roster, const Residents& residents)
      : context_(context),
        roster_(roster),
        residents_(residents),
        doubts_(context, roster),
        tables_(context, roster, doubts_) {
    context.on_superseded = std::bind_front(&Holders::note_superseded, this);
    context.may_forget = std::bind_front(&Holders::has_claimed_readings, this);
  }
  void grow();

  // What this machine's workers know of these subjects has changed.
  void touch(std::size_t subject) {
    touched_.add(subject);
    risen_.add(subject);
  }
  void touch(const Raised& raised) {
    if (raised.count == 0) return;
    touched_.add(raised.masks);
    if (takes_previews_) risen_.add(raised.masks);
  }
  // Takes in the worker's events and what its queries taught it. Those are dated now, since a
  // starved machine may review them seconds later.
  void absorb(Resident& resident) {
    resident.absorb([&](WorkerId subject) {
      touch(subject);
      date(resident, subject);
    });
  }
  // What it knows of the subject was learnt now, unless that is no news here. Call this as a
  // subject's own message arrives too, since a receiver that is silent makes no claim until later.
  void date(const Resident& resident, WorkerId subject) {
    if (subject == resident.id) return;
    if (const Stamp known = resident.row.row().get(subject); known > notices_[subject].stamp)
      notices_[subject] = {known, context_.now};
  }
  // One of them has read from this subject.
  void note_reading(std::size_t subject) {
    touch(subject);
    read_at_[subject] = static_cast<std::uint32_t>(context_.now / kMillisecond);
    read_.add(subject);
    maybe_last_.add(subject);
    if (straggling_.has(subject)) earlier_.add(subject);
  }
  void nominate(WorkerId subject, Cue cue);
  void preview(const HolderClaim& claim) const { tables_.preview(claim); }
  // Another machine's claim. It is in its table after the next `update`.
  void offer(const HolderClaim& claim);
  // Puts those that wait into the tables, as each turn does.
  void place_offers();
  // Whether, since the last call, a claim of that machine's named a holder not known to run.
  bool take_unknown_holder(MachineId origin) {
    const bool had_one = has_unknown_holder_[origin];
    has_unknown_holder_[origin] = false;
    return had_one;
  }
  // Another machine's claim about no incarnation.
  void take_remark(const HolderClaim& claim);
  // Appends the remark that this machine has doubts, if they have lasted.
  void list_doubts(std::vector<HolderClaim>& claims) const;

  // The agent has not run for a while, or not since `from` if it is new. What its workers know may
  // have been learnt that long ago.
  void note_gap(Time from);
  // All that its workers had learnt by this moment has been considered for a claim.
  [[nodiscard]] Time claimed_until() const;
  [[nodiscard]] Time last_loss_at() const { return tables_.last_loss_at(); }
  bool take_lack_of_claims() { return tables_.take_lack_of_claims(); }
  // Appends this machine's claims that are in the subject's tables. Returns whether those name any
  // of its workers, living or not, or would if they had kept every incarnation.
  bool list_standing(WorkerId subject, std::vector<HolderClaim>& claims);
  // Appends the subject's lost readers, if they or it are or were of this machine.
  void list_lost_readers(WorkerId subject, std::vector<HolderClaim>& claims) const;
  // Appends one of no event for each of its `LastingLives` that is over, with its length as the
  // send count. The subject's own machine forgets those when it boots. Also appends one for each
  // earlier incarnation in the standings, with its `lost_floor` as the send count.
  void list_past_lives(WorkerId subject, std::vector<HolderClaim>& claims) const;
  // Appends the remark that readings of the subject are forgotten, and says whether they are.
  bool list_forgotten(WorkerId subject, std::vector<HolderClaim>& claims) const;
  // Appends one for each of its workers, which says only when another last learnt a new event of
  // it.
  void list_own_ages(std::vector<HolderClaim>& claims) const;

  void tick();
  // Call each turn.
  void update();
  [[nodiscard]] Time next_due() const { return words_due_ != 0 ? review_at_ : kEndOfTime; }

  [[nodiscard]] bool awaits_announcement() const { return has_news_ || !nominated_.empty(); }
  void answer_nominations();
  // The claims for the next bulletin. One about no incarnation is a `Remark`.
  [[nodiscard]] std::span<const HolderClaim> outgoing() const { return outgoing_; }
  // Whether any of them is a new winner, which should not wait.
  [[nodiscard]] bool has_news() const { return has_news_; }
  // When the winners that wait for a regular bulletin should wait no longer.
  [[nodiscard]] Time deferred_until() const { return deferred_until_; }
  void note_announced() {
    outgoing_.clear();
    has_news_ = false;
    deferred_until_ = kEndOfTime;
  }
  // Those for the machines where someone is asking. The caller empties it.
  [[nodiscard]] std::vector<HolderClaim>& previews() { return previews_; }

 private:
  // How often this machine has left a table's next change to others.
  struct Hesitation {
    Time since = 0;
    std::uint8_t count = 0;
  };

  // When this machine first saw that a worker of its own knew a stamp above the table's.
  struct Notice {
    Stamp stamp;
    Time at = 0;
    Time incarnation_at = 0;  // When any stamp of that incarnation was first seen.
  };

  // The most that this machine's workers knew and had read of a subject at its last audit. Whatever
  // has a place in the tables even so is claimed at the next, however busy the subject is.
  struct Audit {
    std::uint32_t life = 0;  // The low half of the subject's incarnation.
    std::uint8_t hesitations = 0;
    std::uint8_t recall_hesitations = 0;
    std::uint64_t event = 0;
    std::uint64_t send_count = 0;
    Time due_at = 0;
  };

  // What a worker here could claim, until it learnt of a later incarnation.
  struct Forgotten {
    Stamp stamp;
    Incarnation incarnation = 0;
    WorkerId worker = 0;
    WorkerId subject = 0;
    std::uint8_t hesitations = 0;
  };

  Time first_learnt(WorkerId subject, Stamp stamp);
  Time notice(WorkerId subject, Stamp stamp);
  void place_turned_away();
  void gather(WorkerId subject, bool with_readings, Stamp bar);
  bool is_my_turn(WorkerId subject);
  [[nodiscard]] bool has_stopped(WorkerId subject) const;
  void preview_own(const HolderClaim& claim);
  void stand_in_for_previews();
  void answer_nomination(WorkerId subject, Cue cue);
  void announce_nominated(HolderClaim claim, Cue cue);
  // After a gap this machine can only guess when its workers learnt, so it hears the others first.
  [[nodiscard]] bool is_waking() const {
    return context_.now - context_.awake_since < earlier_hold_off_;
  }
  [[nodiscard]] bool is_ripe(const HolderClaim& claim, Rank rank) const;
  [[nodiscard]] bool have_all_read_current(WorkerId subject) const;
  HolderClaim make_claim(WorkerId subject, Stamp stamp, Holding holding);
  [[nodiscard]] bool is_overdue(HolderClaim claim) const;
  void audit(WorkerId subject);
  void note_superseded(const Row& row, WorkerId subject, Stamp stamp);
  bool has_claimed_readings(WorkerId reader, WorkerId subject);
  void remember(const HolderClaim& claim);
  void claim_forgotten();
  void admit_dropped_readings();
  [[nodiscard]] bool has_reader_of_dropped(WorkerId subject) const;
  bool claim_lost_readings(WorkerId subject, bool is_busy);
  void volunteer(const HolderClaim& claim);
  bool consider(WorkerId subject);
  void inspect(WorkerId subject);
  void review(std::size_t word);
  void review_last_readings();
  [[nodiscard]] std::size_t words_per_tick() const;
  void review_doubts();
  void follow_roster();
  void restate_later(WorkerId subject);
  [[nodiscard]] bool lists_lost_reader(WorkerId subject, const Holding& lost) const;
  void restate_new_lost_readers(WorkerId subject);
  void restate_those_due();
  [[nodiscard]] HolderClaim make_remark(Remark remark, WorkerId about) const;
  void make_recalls();
  void note_forgotten(WorkerId subject);
  void review_pace();
  [[nodiscard]] Time hold_off(WorkerId subject) const {
    return tables_.progress(subject).is_previewed ? previewed_hold_off_ : hold_off_;
  }
  [[nodiscard]] Time runner_up_hold_off(WorkerId subject) const;
  [[nodiscard]] bool has_room() const {
    return outgoing_.size() < context_.tuning.answers.claims_per_bulletin;
  }
  [[nodiscard]] bool may_volunteer() {
    return has_room() && context_.budgets.claims.allows(context_.now);
  }
  void pay_to_volunteer();

  Context& context_;
  const Roster& roster_;
  const Residents& residents_;
  Doubts doubts_;
  Tables tables_;
  // Sets of subjects to review: all, those whose readings count, and those to inspect first.
  WorkerSet touched_;
  WorkerSet read_;
  WorkerSet uninspected_;
  WorkerSet maybe_last_;  // Read from since `review_last_readings` last found them stopped.
  WorkerSet to_restate_;  // Those in `restatements_`.
  WorkerSet to_recall_;   // Those for which no machine has recalled since the need arose.
  // The subjects of which its workers have learnt more. It is kept up only while previews come.
  WorkerSet risen_;
  bool takes_previews_ = false;
  // Restarted subjects: those whose earlier incarnation's messages may yet be read here, and those
  // to review for that incarnation's sake, however busy the current one is.
  WorkerSet straggling_;
  WorkerSet earlier_;
  std::vector<std::uint32_t> lives_seen_;           // The low half of each subject's incarnation.
  std::vector<std::uint64_t> lost_readers_listed_;  // By subject, a checksum of the last restated.
  std::vector<Hesitation> hesitations_;
  std::vector<Audit> audits_;
  std::deque<Forgotten> forgotten_;
  std::vector<Notice> notices_;
  std::vector<std::uint32_t> read_at_;  // When a reading was last noticed, in ms that wrap.
  std::vector<std::pair<WorkerId, Cue>> nominated_;
  std::vector<HolderClaim> previews_;
  Time deferred_until_ = kEndOfTime;
  // How long a table must have stood still before anyone speaks up: usually, while previews are
  // being made, and for an incarnation that nominates nobody any more.
  Time hold_off_ = 0;
  Time previewed_hold_off_ = 0;
  Time earlier_hold_off_ = 0;
  Time typically_heard_at_ = 0;  // The median over the machines that are heard.
  std::vector<Time> heard_at_;
  std::vector<HolderClaim> offers_;
  // The latest that found no place. Their machines may have seen a loss that this one has yet to.
  std::deque<HolderClaim> turned_away_;
  WorkerSet shaken_;  // The subjects for which those are to be tried again.
  bool is_any_shaken_ = false;
  std::vector<HolderClaim> candidates_;
  std::vector<HolderClaim> outgoing_;
  std::bitset<kMaxMachines> has_unknown_holder_;
  bool has_news_ = false;
  // Machines see the loss of a holder at different times. One that had not yet seen it may have
  // found no place for a claim, so after a loss this machine's claims are made once more.
  std::deque<std::pair<Time, WorkerId>> restatements_;

  std::size_t next_word_ = 0;
  std::size_t next_read_word_ = 0;
  std::size_t words_due_ = 0;
  std::size_t effort_ = 0;  // Of this turn's review, in likely cache misses.
  Time review_at_ = 0;
  Time updated_at_ = kLongAgo;
  Time behind_until_ = 0;  // What was learnt in a gap has yet to be claimed.
  Time gap_began_ = 0;
  // When the present pass over all subjects began, and the one before.
  std::array<Time, 2> passes_began_{};
  std::uint64_t roster_version_ = 0;
  std::uint64_t revivals_ = 0;
  Time all_touched_at_ = 0;
  Time ticks_ = 0;
};

}  // namespace hearsay
