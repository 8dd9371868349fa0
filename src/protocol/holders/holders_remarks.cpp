// The part of `Holders` that tells other machines where this one's tables may differ from theirs.
#include "protocol/holders/holders.hpp"

namespace hearsay {

HolderClaim Holders::make_remark(Remark remark, WorkerId about) const {
  const Time now_ms = context_.now / kMillisecond;
  return {
      about, 0, {context_.identity.epoch, static_cast<std::uint64_t>(remark), 0, about, now_ms}};
}

void Holders::take_remark(const HolderClaim& claim) {
  const auto is = [&](Remark remark) {
    return claim.holding.event == static_cast<std::uint64_t>(remark);
  };
  if (is(Remark::objection)) doubts_.note_objection(claim.holding.worker, claim.holding.since());
  if (is(Remark::doubts)) doubts_.show();
  if (is(Remark::forgotten)) note_forgotten(claim.subject);
  if (is(Remark::recall)) {
    to_recall_.remove(claim.subject);
    restate_later(claim.subject);
  }
}

void Holders::list_doubts(std::vector<HolderClaim>& claims) const {
  if (doubts_.have_lasted()) claims.push_back(make_remark(Remark::doubts, 0));
}

void Holders::note_forgotten(WorkerId subject) {
  context_.view.column(subject).lasting.edit(
      [](LastingLives& lives) { lives.has_lost_readings = true; });
}

bool Holders::list_forgotten(WorkerId subject, std::vector<HolderClaim>& claims) const {
  if (!context_.view.column(subject).lasting.peek().has_lost_readings) return false;
  claims.push_back(make_remark(Remark::forgotten, subject));
  return true;
}

void Holders::review_doubts() {
  doubts_.review();
  if (!context_.ready()) return;
  for (const WorkerId worker : doubts_.objections()) {
    if (!may_volunteer() || !context_.budgets.claims.has_plenty(context_.now)) return;
    outgoing_.push_back(make_remark(Remark::objection, worker));
    pay_to_volunteer();
    doubts_.note_objection(worker, context_.now);
  }
}

// A claimant restates by itself only if its own table was shaken. Usually every machine has the
// same need, and one that speaks does so for all.
void Holders::make_recalls() {
  for (std::size_t word = 0; word < to_recall_.blocks(); ++word) {
    to_recall_.drain(word, [&](WorkerId subject) {
      // A listener cannot speak, so it asks each machine for its claims instead.
      if (!context_.ready()) return tables_.note_lack_of_claims();
      std::uint8_t& hesitations = audits_[subject].recall_hesitations;
      if (!may_volunteer() || !context_.budgets.claims.has_plenty(context_.now) ||
          !context_.takes_turn(hesitations)) {
        return to_recall_.add(subject);
      }
      hesitations = 0;
      outgoing_.push_back(make_remark(Remark::recall, subject));
      pay_to_volunteer();
    });
  }
}

}  // namespace hearsay
