#include "protocol/state/vetting.hpp"

#include "protocol/common/state_plan.hpp"

namespace hearsay {

// Events and versions take the numbers in turn, so each vouches for all below it.
bool Vetting::is_reached(WorkerId subject, Stamp stamp) const {
  const auto covers = [&](Stamp seen) {
    return seen.incarnation == stamp.incarnation && seen.event >= stamp.event;
  };
  const auto lists_it = [&](const Keeping& one) {
    return one.is_reached != 0 && covers(one.stamp);
  };
  const auto has_learnt_it = [&] {
    Standings standings;
    const Generation* found = context_.view.read_standings(subject, standings)
                                  ? standings.find(stamp.incarnation)
                                  : nullptr;
    return found != nullptr && found->best_event >= stamp.event;
  };
  const auto has_found_it = [&](const Result& one) {
    return one.subject == subject && covers(one.seen);
  };
  const Store::Version* version = store_.find(subject, stamp.incarnation);
  return covers(lookups_.last_seen(subject)) || (version != nullptr && covers(version->stamp)) ||
         std::ranges::any_of(context_.view.keepers(subject).peek().ranked, lists_it) ||
         covers(context_.view.lead(subject).peek().best) || has_learnt_it() ||
         std::ranges::any_of(taken_, has_found_it);
}

bool Vetting::ask(WorkerId subject, const Keeping& kept) {
  const Incarnation incarnation = kept.stamp.incarnation;
  const auto is_the_same = [&](const auto& entry) {
    return entry.second.subject == subject && entry.second.incarnation == incarnation;
  };
  if (asked_.size() == kMostVettings || std::ranges::any_of(asked_, is_the_same)) return false;
  asked_[next_number_] = {subject, incarnation, context_.now, {}, {}, kept};
  lookups_.begin(*this, next_number_++, subject, incarnation, 0);
  return true;
}

void Vetting::on_found(std::uint64_t number, const Found& found) {
  Result& result = results_.emplace_back(asked_.extract(number).mapped());
  result.seen = std::max({found.stamp, found.newer, found.last});
  result.last = found.last;
  // An event that no version covers is known only to its holders.
  const Stamp kept = result.kept.stamp;
  if (result.seen < kept && !found.last.known() && !is_reached(result.subject, kept))
    context_.recall(result.subject);
}

}  // namespace hearsay
