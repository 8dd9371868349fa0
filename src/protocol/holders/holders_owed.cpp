// The part of `Holders` that makes the claims for which waiting until a table stands still would
// not do: its subject stays busy, or this machine is about to forget what it could claim.
#include "protocol/holders/holders.hpp"

namespace hearsay {

bool Holders::is_overdue(HolderClaim claim) const {
  const Audit& last = audits_[claim.subject];
  if (static_cast<std::uint32_t>(claim.subject_incarnation) != last.life) return false;
  claim.holding.event = std::min(claim.holding.event, last.event);
  claim.holding.send_count = std::min(claim.holding.send_count, last.send_count);
  return tables_.rank(claim) != Rank::none;
}

// Where winners take turns they fill the tables, and this finds nothing. But one receiver may win
// every time, and an asker who leaves that one out must be given the next best.
void Holders::audit(WorkerId subject) {
  if (context_.now < audits_[subject].due_at || is_waking()) return;
  tables_.settle(subject);
  claim_lost_readings(subject, true);
  gather(subject, true, {});
  const Incarnation newest = std::max(tables_.best(subject).incarnation,
                                      candidates_.empty() ? 0 : candidates_[0].subject_incarnation);
  const Time patience = std::max(claim_patience(context_.columns), 5 * announcement_gap(context_));
  Audit next{.life = static_cast<std::uint32_t>(newest),
             .recall_hesitations = audits_[subject].recall_hesitations,
             .due_at = context_.now + patience};
  bool has_turn = false;
  for (const HolderClaim& candidate : candidates_) {
    if (candidate.subject_incarnation < newest) {
      if (tables_.rank(candidate) != Rank::none) earlier_.add(subject);
      continue;
    }
    next.event = std::max(next.event, candidate.holding.event);
    next.send_count = std::max(next.send_count, candidate.holding.send_count);
    if (!is_overdue(candidate)) continue;
    has_turn = has_turn || context_.takes_turn(audits_[subject].hesitations);
    if (!has_turn || !may_volunteer()) return;
    volunteer(candidate);
  }
  audits_[subject] = next;
}

void Holders::remember(const HolderClaim& claim) {
  if (forgotten_.size() >= context_.columns || tables_.rank(claim) == Rank::none) return;
  const Holding& held = claim.holding;
  forgotten_.push_back({{claim.subject_incarnation, held.event},
                        held.incarnation,
                        static_cast<WorkerId>(held.worker),
                        claim.subject});
}

void Holders::note_superseded(const Row& row, WorkerId subject, Stamp stamp) {
  const auto owner =
      std::ranges::find_if(residents_, [&](const auto& one) { return &one->row.row() == &row; });
  // An agent that starts takes in its workers' queries before it has any tables.
  if (owner == residents_.end() || subject >= audits_.size()) return;
  remember(
      {subject, stamp.incarnation, {(*owner)->permit().incarnation, stamp.event, 0, (*owner)->id}});
}

// Tables outlive an agent, so a reading is safe once it is in them. One that has no place might get
// one later, when nobody could claim it.
bool Holders::has_claimed_readings(WorkerId reader, WorkerId subject) {
  if (subject >= audits_.size() || !roster_.shows_life(reader)) return false;
  tables_.settle(subject);
  gather(subject, true, {});
  bool is_any_left_out = false;
  for (HolderClaim claim : candidates_) {
    if (claim.holding.worker != reader || claim.holding.send_count == 0) continue;
    if (tables_.rank(claim) != Rank::none) {
      note_reading(subject);
      return false;
    }
    claim.holding.event = 0;
    is_any_left_out |= !tables_.has_place(claim);
  }
  if (is_any_left_out && !context_.view.column(subject).lasting.peek().has_lost_readings) {
    if (!may_volunteer()) return false;
    note_forgotten(subject);
    list_forgotten(subject, outgoing_);
    pay_to_volunteer();
  }
  return true;
}

void Holders::claim_forgotten() {
  for (std::size_t left = forgotten_.size(); left != 0 && may_volunteer(); --left) {
    Forgotten one = forgotten_.front();
    forgotten_.pop_front();
    tables_.settle(one.subject);
    const HolderClaim claim =
        make_claim(one.subject, one.stamp, {one.incarnation, 0, 0, one.worker});
    if (tables_.rank(claim) == Rank::none) continue;
    context_.takes_turn(one.hesitations) ? volunteer(claim) : forgotten_.push_back(one);
  }
}

// An incarnation may be found to have lasted only after a worker here has dropped its reading for
// later ones. A floor that no holder can reach tells every machine that its readers are incomplete.
void Holders::admit_dropped_readings() {
  for (const WorkerId subject : tables_.take_displaced()) {
    const Generation& kept = tables_.of(subject).back();
    const auto may_have_dropped = [&](const auto& resident) {
      const Contact contact = resident->mailbox.contact(subject);
      const Reading oldest = contact.read_earlier.before_last.load();
      return roster_.is_alive(resident->id, oldest.reader) &&
             oldest.mark.incarnation != kept.incarnation &&
             contact.read_earlier.last.load().mark.incarnation > kept.incarnation;
    };
    if (kept.best_event == 0 || std::ranges::none_of(residents_, may_have_dropped)) continue;
    Holding holding{kept.incarnation, kept.best_event, UINT64_MAX, subject};
    holding.set_since(kLongAgo);
    volunteer({subject, kept.incarnation, holding});
  }
}

// A worker may end before anything has been claimed for it. Returns whether such a claim waits.
bool Holders::claim_lost_readings(WorkerId subject, bool is_busy) {
  for (const auto& resident : residents_) {
    const Permit& permit = resident->permit();
    const Reading read = resident->mailbox.contact(subject).read.load();
    const Stamp stamp{read.mark.incarnation, read.event};
    const bool has_ended = read.reader < permit.incarnation ||
                           (read.reader == permit.incarnation && permit.phase != Phase::running);
    if (read.reader == 0 || !has_ended || resident->id == subject || !stamp.known() ||
        stamp > resident->row.row().get(subject)) {
      continue;
    }
    const HolderClaim claim =
        make_claim(subject, stamp, {read.reader, 0, read.send_count, resident->id});
    if (!tables_.is_last_reading(claim)) continue;
    const bool may_be_overtaken = is_busy && stamp.incarnation >= tables_.best(subject).incarnation;
    if (may_be_overtaken || is_waking() || !may_volunteer()) return true;
    volunteer(claim);
  }
  return false;
}

}  // namespace hearsay
