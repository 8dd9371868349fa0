#include "protocol/state/dropping.hpp"

namespace hearsay {

// A worker's own machine answers for it, and may have versions that are yet to be saved.
bool Dropping::is_of_use(const RecordedWorker& worker) const {
  const bool is_home =
      worker.machine == context_.self || placement_.home_of(worker.id) == context_.self;
  const bool is_retired = record_.current().machines.find(context_.self)->retired;
  return (is_home && (!is_retired || saving_.has_unsaved(worker.id))) ||
         intake_.is_under_way(worker.id) || saving_.is_left_behind(worker.id);
}

bool Dropping::may_unread_blocks_matter() const {
  const FleetRecord& record = record_.current();
  return std::ranges::any_of(record.workers, [&](const RecordedWorker& worker) {
    return !worker.retired && store_.marks().of(worker.id).is_whole == 0 &&
           (record.includes(worker.set, context_.self) ||
            store_.marks().is_promised_beyond(worker.id, worker.set.term));
  });
}

void Dropping::tick() {
  const StateTuning& tuning = context_.tuning.state;
  if (context_.now < review_at_ || !store_.is_open()) return;
  review_at_ = context_.now + tuning.set_review_gap;
  const std::map<WorkerId, Time> before = std::exchange(needless_since_, {});
  if (!record_.is_named() || record_.has_regressed() || record_.has_past()) return;
  if (store_.is_blind() && !may_unread_blocks_matter()) store_.give_up_unread();
  std::set<WorkerId> to_set_aside;
  for (auto next = store_.versions().begin(); next != store_.versions().end();) {
    const Time stored_at = next->second.stored_at;
    const Store::Key key = (next++)->first;
    const CopyVerdict verdict = store_.verdict_on(key);
    if (verdict == CopyVerdict::retired) store_.drop(key, Store::Grounds::retired);
    if (verdict == CopyVerdict::foreign) store_.drop(key, Store::Grounds::foreign);
    if (verdict == CopyVerdict::aside) to_set_aside.insert(key.first);
    if (verdict != CopyVerdict::spare || is_of_use(*record_.current().workers.find(key.first)))
      continue;
    const auto earlier = before.find(key.first);
    const Time since = earlier != before.end() ? earlier->second : context_.now;
    needless_since_[key.first] = since;
    // The hold-down spares what a rehearsal has just brought, or a fetch is about to ask for.
    if (context_.now - std::max(since, stored_at) >= tuning.drop_hold_down)
      store_.drop(key, Store::Grounds::not_a_member);
  }
  for (const WorkerId subject : to_set_aside) store_.follow_owner(subject);
}

}  // namespace hearsay
