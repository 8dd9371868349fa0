#include "protocol/liveness/doubts.hpp"

namespace hearsay {

void Doubts::grow() {
  for (WorkerSet* set : {&doubted_, &disputed_, &steady_}) set->grow(context_.columns);
  context_.grow_table(disputes_);
}

void Doubts::note_objection(WorkerId worker, Time made_at) {
  const AnswerTuning& tuning = context_.tuning.answers;
  disputed_.add(worker);
  disputes_[worker] = {std::max(disputes_[worker].until, made_at + tuning.objection_lasts),
                       context_.now + tuning.objection_gap};
}

void Doubts::show() const {
  context_.view.header->doubts_until.store(context_.now + kDoubtFade, std::memory_order_release);
}

void Doubts::set(WorkerId worker, bool doubted) {
  if (covers(worker) == doubted) return;
  doubted ? doubted_.add(worker) : doubted_.remove(worker);
  if (!roster_.shows_life(worker)) return;
  ++version_;
  if (!doubted && roster_.machine_of(worker) == context_.self) ++cleared_here_;
}

void Doubts::review() {
  const Time now = context_.now;
  const Time threshold = context_.fleet.settings.silence_threshold.count();
  // A machine that is short of CPU hears everybody late.
  const Time overdue = roster_.as_of() - context_.policy.claims.period(
                                             std::max(kDoubtNotice, threshold - kDoubtNotice));
  objections_.clear();
  bool is_any_living = false;
  bool is_any_steady = false;
  for (std::size_t index = 0; index < context_.columns; ++index) {
    const auto worker = static_cast<WorkerId>(index);
    const bool lives = roster_.shows_life(worker);
    if (!context_.view.is_member(worker)) {
      // Once it is added here, this lasts until the machines that lack it have objected.
      disputed_.add(worker);
      disputes_[worker].until = now + context_.tuning.answers.objection_lasts;
      if (lives && now >= disputes_[worker].next_objection) objections_.push_back(worker);
    } else if (disputed_.has(worker) && now >= disputes_[worker].until) {
      disputed_.remove(worker);
    }
    const Time transit = roster_.transit(roster_.machine_of(worker));
    set(worker, disputed_.has(worker) || (lives && roster_.alive_at(worker) + transit <= overdue));
    is_any_living |= lives && covers(worker);
    if (!lives || !covers(worker)) steady_.remove(worker);
    is_any_steady |= steady_.has(worker);
  }
  if (std::exchange(has_any_, is_any_living) && !is_any_living) ++version_;
  if (has_any_ && !is_any_steady) {
    since_ = now;
    for (std::size_t worker = 0; worker < context_.columns; ++worker) {
      if (covers(worker) && roster_.shows_life(worker)) steady_.add(worker);
    }
  }
  if (have_lasted()) show();
  if (objections_.empty()) {
    hesitations_ = 0;
  } else if (!context_.takes_turn(hesitations_)) {
    objections_.clear();
  }
  std::ranges::sort(objections_, {}, [&](WorkerId worker) {
    return std::pair(disputes_[worker].next_objection, worker);
  });
}

}  // namespace hearsay
