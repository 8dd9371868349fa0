#include "protocol/state/dropping.hpp"

namespace hearsay {

// A worker's own machine answers for it, and may have versions that are yet to be saved.
bool Dropping::is_needless(const RecordedWorker& worker) const {
  return worker.retired ||
         (!record_.current().includes(worker.set, context_.self) &&
          !store_.marks().is_promised_beyond(worker.id, worker.set.term) &&
          worker.machine != context_.self && placement_.home_of(worker.id) != context_.self);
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
  if (!record_.is_named() || record_.has_regressed()) return;
  if (store_.is_blind() && !may_unread_blocks_matter()) store_.give_up_unread();
  if (!record_.current().awaits_lost_changes()) store_.drop_unclaimed();
  for (auto next = store_.versions().begin(); next != store_.versions().end();) {
    const Time stored_at = next->second.stored_at;
    const Store::Key key = (next++)->first;
    const RecordedWorker* worker = record_.current().workers.find(key.first);
    if (worker == nullptr || !is_needless(*worker)) continue;
    const auto earlier = before.find(key.first);
    const Time since = earlier != before.end() ? earlier->second : context_.now;
    needless_since_[key.first] = since;
    // The hold-down spares what a rehearsal has just brought, or a fetch is about to ask for.
    if (!worker->retired && context_.now - std::max(since, stored_at) < tuning.drop_hold_down)
      continue;
    store_.marks().doubt(key.first, worker->set.term);
    store_.drop(key);
  }
}

}  // namespace hearsay
