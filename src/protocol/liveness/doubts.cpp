#include "protocol/liveness/doubts.hpp"

namespace hearsay {

void Doubts::grow() {
  for (auto* set : {&doubted_, &disputed_}) set->resize(blocks_for(context_.columns));
  disputes_.reserve(context_.plan.max_columns);
  disputes_.resize(context_.columns);
}

void Doubts::note_objection(WorkerId worker) {
  disputed_[worker / 64] |= bit_of(worker);
  disputes_[worker] = {context_.now + context_.tuning.answers.objection_lasts,
                       context_.now + context_.tuning.answers.objection_gap};
}

void Doubts::set(WorkerId worker, bool doubted) {
  if (covers(worker) == doubted) return;
  doubted_[worker / 64] ^= bit_of(worker);
  if (!roster_.shows_life(worker)) return;
  ++version_;
  if (!doubted && roster_.machine_of(worker) == context_.self) ++cleared_here_;
}

// Many machines may have the same objection. About eight speak at first, then twice as many.
bool Doubts::is_my_turn() {
  if (context_.random() % context_.fleet.machines.size() < (8U << hesitations_)) return true;
  ++hesitations_;
  return false;
}

void Doubts::review() {
  const Time now = context_.now;
  const Time threshold = context_.fleet.settings.silence_threshold.count();
  // A machine that is short of CPU hears everybody late.
  const Time overdue = roster_.as_of() - context_.policy.claims.period(
                                             std::max(kDoubtNotice, threshold - kDoubtNotice));
  objections_.clear();
  for (std::size_t index = 0; index < context_.columns; ++index) {
    const auto worker = static_cast<WorkerId>(index);
    const bool lives = roster_.shows_life(worker);
    std::uint64_t& disputed = disputed_[worker / 64];
    if (!context_.view.is_member(worker)) {
      // Once it is added here, this lasts until the machines that lack it have objected.
      disputed |= bit_of(worker);
      disputes_[worker].until = now + context_.tuning.answers.objection_lasts;
      if (lives && now >= disputes_[worker].next_objection) objections_.push_back(worker);
    } else if ((disputed & bit_of(worker)) != 0 && now >= disputes_[worker].until) {
      disputed &= ~bit_of(worker);
    }
    set(worker, (disputed & bit_of(worker)) != 0 || (lives && roster_.alive_at(worker) <= overdue));
  }
  if (objections_.empty()) {
    hesitations_ = 0;
  } else if (!is_my_turn()) {
    objections_.clear();
  }
  std::ranges::sort(objections_, {}, [&](WorkerId worker) {
    return std::pair(disputes_[worker].next_objection, worker);
  });
}

}  // namespace hearsay
