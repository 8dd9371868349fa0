#include "protocol/state/strange_copies.hpp"

#include "protocol/epochs/numbers.hpp"
#include "protocol/record/lost_changes.hpp"

namespace hearsay {
namespace {

// No stamp is below those of a first stay in any history. Copies of 0.4 are read by `Settle`.
bool is_of_later_stay(const CopyLabel& label) {
  return label.owner != kAnyOwner && least_moves_of(label.stamp.incarnation) != 0;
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

bool StrangeCopies::vet(Store::Key key) {
  const auto [subject, incarnation] = key;
  const RecordedWorker* worker = record_.current().workers.find(subject);
  if (worker == nullptr) return !record_.is_named();
  if (worker->retired) return false;
  const bool is_beyond = incarnation >= first_incarnation_of(worker->next_moves());
  // Where the worker may have saved in this history, the disk counts as lost.
  if (record_.provenance() == Provenance::none && (worker->has_had_set || worker->set.size != 0) &&
      (is_beyond || consensus::could_outrank(least_moves_of(incarnation), *worker))) {
    store_.drop(key, Store::Grounds::strange);
    return false;
  }
  // Only a record that has admitted this life is known not to be an old one.
  if (!record_.is_named()) return true;
  // Otherwise it may be the latest, so every later start must be above it.
  if (is_beyond) raise_moves(*worker, incarnation);
  return is_beyond;
}

void StrangeCopies::review() {
  if (record_.provenance() == Provenance::record || !store_.is_open()) return;
  std::vector<Store::Key> scanned;
  for (const auto& [key, version] : store_.versions() | std::views::reverse) {
    if (version.stored_at == kLongAgo && is_of_later_stay(version.written)) scanned.push_back(key);
  }
  bool is_any_left = store_.is_blind();
  for (const Store::Key& key : scanned) is_any_left |= vet(key);
  if (!record_.is_named()) {
    is_any_left |= store_.has_unclaimed(is_of_later_stay);
  } else if (record_.provenance() == Provenance::none &&
             !record_.current().machines.find(context_.self)->may_keep_strays) {
    // Their workers could join this history afresh.
    store_.drop_unclaimed(is_of_later_stay);
  }
  if (!is_any_left && !store_.is_blanking()) record_.note_copies_vetted();
}

}  // namespace hearsay
