#include "protocol/state/strange_copies.hpp"

#include "protocol/epochs/numbers.hpp"
#include "protocol/record/lost_changes.hpp"

namespace hearsay {
namespace {

// No stamp is below those of a first stay in any history. Copies of 0.4 are read by `Settle`.
bool is_of_later_stay(const CopyLabel& label) {
  return label.owner != kAnyOwner && least_moves_of(label.stamp.incarnation) != 0;
}

bool is_beyond(Incarnation incarnation, const RecordedWorker& worker) {
  return incarnation >= first_incarnation_of(worker.next_moves());
}

}  // namespace

void StrangeCopies::raise_moves(const RecordedWorker& worker, Incarnation above) {
  if (context_.now < raise_at_ || !raising_.insert(worker.id).second) return;
  EditWorker edit{worker.revision, worker.as_listed()};
  edit.worker.moves = moves_after(least_moves_of(above), era_of(above));
  record_.propose(std::move(edit), kEndOfTime,
                  [this, id = worker.id](const ChangeOutcome& outcome) {
                    raising_.erase(id);
                    if (outcome.kind != ChangeOutcome::Kind::made)
                      raise_at_ = context_.now + kSecond / 4;
                  });
}

// A copy that this agent took came with a record that has its stay, or soon will.
void StrangeCopies::look_at(const auto& versions) {
  const FleetRecord& record = record_.current();
  const Doubt doubt = before_scan_.value_or(Doubt{record.lineage, record.origin});
  const bool doubts_all = record_.provenance() == Provenance::none ||
                          (doubt.lineage != 0 && doubt.origin != record.origin);
  for (const auto& [key, version] : versions) {
    if (version.stored_at != kLongAgo || !is_of_later_stay(version.written)) continue;
    const RecordedWorker* worker = record.workers.find(key.first);
    if (doubts_all || (worker != nullptr && is_beyond(key.second, *worker)))
      doubts_.try_emplace(key, doubt);
  }
}

bool StrangeCopies::vet(Store::Key key, Doubt& doubt) {
  const auto [subject, incarnation] = key;
  const FleetRecord& record = record_.current();
  const RecordedWorker* worker = record.workers.find(subject);
  // Such a disk has no record to go by until one has admitted this life.
  const bool is_unvouched = record_.provenance() == Provenance::none;
  if (!store_.versions().contains(key)) return false;
  if (worker == nullptr || worker->retired) return is_unvouched && !record_.is_named();
  const auto drop = [&] {
    store_.drop(key, Store::Grounds::strange);
    return false;
  };
  const bool has_saved = worker->has_had_set || worker->set.size != 0;
  const bool has_saved_in_lineage =
      worker->has_had_set && worker->written_after >= short_count_of_recoveries(record.entry);
  const bool is_above = is_beyond(incarnation, *worker);
  if (is_above || consensus::could_outrank(least_moves_of(incarnation), *worker)) {
    // Where it may bury a save of this history, the disk counts as lost.
    const bool had_record = doubt.lineage != 0;
    const bool is_of_rival = had_record && doubt.origin != record.origin && !worker->is_restored;
    if (has_saved && (is_unvouched || is_of_rival)) return drop();
    if (has_saved_in_lineage && had_record && doubt.lineage != record.lineage) return drop();
  }
  if (!is_above) return is_unvouched && !record_.is_named();
  // The move may yet come, from the witnesses or from this disk's past.
  if (!record_.is_named() || record_.has_superseded()) return true;
  const RecordService::Question asked = record_.ask_if_latest(context_.now + kSecond);
  if (doubt.asked == 0) doubt.asked = asked;
  if (!record_.is_confirmed(doubt.asked)) return true;
  // Without a recovery, the witnesses may all have lost the move, and those saves be from before
  // it.
  if (has_saved_in_lineage && short_count_of_recoveries(record.entry) != 0) return drop();
  // It may be the latest, so every later start must be above it.
  raise_moves(*worker, incarnation);
  return true;
}

void StrangeCopies::follow_record(const RecordNews& news) {
  has_seen_all_ &= !news.is_all_new;
  for (const WorkerId subject : news.workers) look_at(store_.versions_of(subject));
  review();
}

void StrangeCopies::review() {
  if (!store_.is_open()) return;
  if (!std::exchange(has_seen_all_, !store_.is_blind())) look_at(store_.versions());
  before_scan_.reset();
  for (auto next = doubts_.begin(); next != doubts_.end();)
    next = vet(next->first, next->second) ? std::next(next) : doubts_.erase(next);
  bool is_any_left = !doubts_.empty();
  if (record_.provenance() == Provenance::none && !record_.is_named()) {
    is_any_left |= store_.has_unclaimed(is_of_later_stay);
  } else if (record_.provenance() == Provenance::none &&
             !record_.current().machines.find(context_.self)->may_keep_strays) {
    // Their workers could join this history afresh.
    store_.drop_unclaimed(is_of_later_stay);
  }
  // The next agent must vet what is still on the disk.
  if (record_.provenance() != Provenance::record)
    is_any_left |= store_.is_blind() || store_.is_blanking();
  record_.note_copies_vetted(!is_any_left);
}

}  // namespace hearsay
