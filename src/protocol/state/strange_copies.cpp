#include "protocol/state/strange_copies.hpp"

#include <fmt/format.h>

#include "protocol/epochs/numbers.hpp"
#include "protocol/record/lost_changes.hpp"

namespace hearsay {
namespace {

bool names_no_history(const CopyLabel& label) {
  return label.is_of_later_stay() && !label.history.is_named();
}

bool has_saved_in_lineage(const FleetRecord& record, const RecordedWorker& worker) {
  return worker.has_had_set && worker.written_after >= short_count_of_recoveries(record.entry);
}

// Whether a lineage that a recovery has ended may have branched after that entry.
bool may_have_branched(const FleetRecord& record, EntryNumber after) {
  return std::ranges::any_of(record.seams, [&](const Seam& seam) {
    return seam.entry > after && seam.entry / kLineageSpan < record.entry / kLineageSpan;
  });
}

}  // namespace

StrangeCopies::StrangeCopies(Context& context, RecordService& record, Store& store)
    : context_(context), record_(record), store_(store) {
  for (const RecordedWorker& worker : record.current().workers) {
    if (worker.moves != 0)
      ends_before_scan_[worker.owner] = first_incarnation_of(worker.next_moves());
  }
}

bool StrangeCopies::lacked_stay(const CopyLabel& label, const RecordedWorker& worker) const {
  if (record_.provenance() == Provenance::none) return true;
  if (!before_scan_) return consensus::is_beyond(label.stamp.incarnation, worker);
  const auto end = ends_before_scan_.find(worker.owner);
  return end == ends_before_scan_.end() || label.stamp.incarnation >= end->second;
}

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

void StrangeCopies::ask_operator(std::string_view whose, bool is_about_branch) {
  if (!record_.doubt_copies() || context_.failure) return;
  const std::string_view advice =
      is_about_branch
          ? "If most witnesses were restored from backups, and that worker has saved since, move "
            "this machine's state folder aside. Otherwise this may be its only copy: make an empty "
            "file `keep-copies` in that folder"
          : "If its copies are from before the fleet was founded again, recovered or restored, "
            "move this machine's state folder aside. If only records were lost, make an empty file "
            "`keep-copies` in that folder";
  context_.failure = {Errc::superseded,
                      fmt::format("this disk has state of {} that no record accounts for, and that "
                                  "could pass for newer than what has been saved since. {}",
                                  whose, advice)};
}

// A copy that this agent took came with a record that has its stay, or soon will.
void StrangeCopies::look_at(const auto& versions) {
  const FleetRecord& record = record_.current();
  Doubt doubt = before_scan_.value_or(Doubt{record.lineage, record.origin, record.entry});
  if (record_.provenance() == Provenance::none) doubt.entry = 0;
  const bool doubts_all = record_.provenance() == Provenance::none ||
                          (doubt.lineage != 0 && doubt.origin != record.origin);
  for (const auto& [key, version] : versions) {
    if (version.stored_at != kLongAgo || !version.written.is_of_later_stay()) continue;
    const RecordedWorker* worker = record.workers.find(key.first);
    doubt.lacks_stay = worker != nullptr && lacked_stay(version.written, *worker);
    // This record may have a twin of that stay.
    const bool may_be_twin = doubt.lacks_stay && worker->set.is_scattered() &&
                             worker->revision > doubt.entry &&
                             may_have_branched(record, doubt.entry);
    if ((doubts_all && names_no_history(version.written)) || may_be_twin ||
        (worker != nullptr && consensus::is_beyond(key.second, *worker)))
      doubts_.try_emplace(key, doubt);
  }
}

// For a copy that names no history, and could outrank one of that worker's.
bool StrangeCopies::may_bury(const Doubt& doubt, const RecordedWorker& worker) const {
  const FleetRecord& record = record_.current();
  const bool had_record = doubt.lineage != 0;
  const bool is_of_rival = had_record && doubt.origin != record.origin && !worker.is_restored;
  if (record_.provenance() == Provenance::none || is_of_rival)
    return worker.has_had_set || worker.set.size != 0;
  return had_record && doubt.lineage != record.lineage && has_saved_in_lineage(record, worker);
}

bool StrangeCopies::vet(Store::Key key, Doubt& doubt) {
  const auto [subject, incarnation] = key;
  const FleetRecord& record = record_.current();
  const RecordedWorker* worker = record.workers.find(subject);
  const Store::Version* version = store_.find(subject, incarnation);
  if (version == nullptr) return false;
  // Such a disk has no record to go by until one has admitted this life.
  const bool awaits_record = record_.provenance() == Provenance::none && !record_.is_named();
  if (worker == nullptr || worker->retired) return awaits_record;
  const bool is_unknown =
      names_no_history(version->written) && record_.provenance() != Provenance::word;
  const bool is_stray = is_unknown && consensus::could_outrank_a_save(incarnation, *worker) &&
                        may_bury(doubt, *worker);
  const bool may_be_of_branch = doubt.lacks_stay && record_.provenance() != Provenance::word &&
                                worker->has_had_set && may_have_branched(record, doubt.entry);
  if (is_stray || may_be_of_branch) {
    ask_operator(worker->name, !is_stray);
    return true;
  }
  if (!consensus::is_beyond(incarnation, *worker)) return awaits_record;
  // The move may yet come, from the witnesses or from this disk's past.
  if (!record_.is_named() || record_.has_superseded()) return true;
  const RecordService::Question asked = record_.ask_if_latest(context_.now + kSecond);
  if (doubt.asked == 0) doubt.asked = asked;
  if (!record_.is_confirmed(doubt.asked)) return true;
  // Nothing shows whether its saves in this lineage came before that stay or after.
  if (record_.provenance() != Provenance::word && has_saved_in_lineage(record, *worker)) {
    ask_operator(worker->name);
  } else {
    // It may be the latest, so every later start must be above it.
    raise_moves(*worker, incarnation);
  }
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
  ends_before_scan_.clear();
  for (auto next = doubts_.begin(); next != doubts_.end();)
    next = vet(next->first, next->second) ? std::next(next) : doubts_.erase(next);
  bool is_any_left = !doubts_.empty() || store_.is_taking_over();
  // Their workers could join this history afresh.
  if (record_.provenance() == Provenance::none &&
      std::ranges::any_of(store_.unclaimed() | std::views::values, names_no_history,
                          &CopyScan::Copy::label) &&
      !(record_.is_named() && record_.current().machines.find(context_.self)->may_keep_strays)) {
    is_any_left = true;
    if (record_.is_named()) ask_operator("a worker that the fleet lacks");
  }
  // The next agent must vet what is still on the disk.
  if (record_.provenance() == Provenance::none) is_any_left |= store_.is_blind();
  record_.note_copies_vetted(!is_any_left);
}

void StrangeCopies::tick() {
  store_.follow_history({});
  review();
  if (!record_.is_named() || record_.has_regressed()) return;
  for (const Store::Key& key : store_.misnamed()) {
    if (!doubts_.contains(key)) store_.take_over(key);
  }
}

}  // namespace hearsay
