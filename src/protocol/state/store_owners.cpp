// Which worker each copy belongs to. A recovery can give an id to another name, and a name another
// id, while a disk that has its copies is away. So a copy goes by its owner, and is in the index
// only under the id that this owner has now. One whose owner has no id is kept, unclaimed.
#include "ipc/incarnation.hpp"
#include "protocol/state/owners.hpp"
#include "protocol/state/store.hpp"

namespace hearsay {

Owner Store::owner_of_id(WorkerId subject) const {
  return owner_of_column(record_.current(), context_.fleet, subject);
}

bool Store::knows_owner(WorkerId subject, EntryNumber term) const {
  const EntryNumber entry = record_.current().entry;
  return owner_of_id(subject) != kAnyOwner && (term <= entry || !record_.has_regressed()) &&
         (term == 0 || term / kLineageSpan == entry / kLineageSpan) && !withholds(subject);
}

CopyVerdict Store::judge(const CopyLabel& label, bool was_scanned) const {
  const FleetRecord& record = record_.current();
  const RecordedWorker* worker = record.workers.find(label.subject);
  // Only this life draws from these, so no clocks are compared.
  const Tenure tenure = context_.view.header->tenure.live();
  const std::uint64_t serial = serial_of(label.stamp.incarnation);
  // A seal of a later term leaves a mark too, but only a promise makes one whole.
  const SetMark mark = marks_.of(label.subject);
  const bool is_beyond =
      worker != nullptr && marks_.is_promised_beyond(label.subject, worker->set.term);
  return judge_copy(
      record, context_.self, label.subject,
      {.incarnation = label.stamp.incarnation,
       .could_bury = could_bury(label),
       .is_unproven =
           was_scanned && label.is_of_later_stay() && record_.provenance() != Provenance::word,
       .is_of_this_life = tenure.identity.epoch <= serial && serial < tenure.range.end,
       .is_promised = is_beyond && (mark.is_promised != 0 || mark.is_whole != 0),
       .knows_of_later_set = is_beyond});
}

CopyVerdict Store::verdict_on(Key key) const {
  const Version& version = versions_.at(key);
  CopyLabel label = version.written;
  label.subject = key.first;
  return judge(label, version.stored_at == kLongAgo);
}

bool Store::withholds(WorkerId subject) const {
  return std::ranges::any_of(versions_of(subject), [&](const auto& one) {
    return one.second.stored_at == kLongAgo && is_withheld(verdict_on(one.first));
  });
}

bool Store::belongs_to(Owner owner, WorkerId subject) const {
  if (owner != kAnyOwner) return owner == owner_of_id(subject);
  // Copies have had owners for as long as workers have been able to join.
  const WorkerEntry* entry = record_.current().workers.find(subject);
  if (entry == nullptr) entry = context_.fleet.worker(subject);
  return entry == nullptr || entry->may_be_upgraded();
}

// Within one history a column is reused only after its owner has retired. A recovery can give it to
// another while the owner lives, so after one this takes a copy that was claimed in this lineage.
bool Store::has_column_outlived(const CopyLabel& label, bool was_claimed) const {
  const FleetRecord& record = record_.current();
  const RecordedWorker* heir = record.workers.find(label.subject);
  return (record.entry < kLineageSpan || (was_claimed && lineage_ == record.lineage)) &&
         label.owner != kAnyOwner && heir != nullptr &&
         label.stamp.incarnation < first_incarnation_of(heir->first_moves);
}

std::vector<WorkerId> Store::ownerless_columns() const {
  std::set<WorkerId> columns;
  for (const auto& [key, version] : versions_) {
    if (!version.blocks.empty() && version.written.owner == kAnyOwner) columns.insert(key.first);
  }
  for (auto [one, end] = unclaimed_.equal_range(kAnyOwner); one != end; ++one)
    columns.insert(one->second.label.subject);
  return {columns.begin(), columns.end()};
}

void Store::set_aside(Copy copy) {
  if (copy.blocks.empty()) return;
  mark(copy.blocks, true);
  unclaimed_.emplace(copy.label.owner, std::move(copy));
}

// Those that name no owner wait in the index, where a file's worker finds them at any moment.
std::vector<Store::Key> Store::unclaimed_keys() const {
  std::vector<Key> keys;
  for (const WorkerId id : record_.current().ownerless_ids) {
    if (owner_of_id(id) == kAnyOwner) std::ranges::copy(keys_of(id), std::back_inserter(keys));
  }
  return keys;
}

void Store::drop_unclaimed() {
  for (const Key& key : unclaimed_keys()) drop(key, Grounds::discarded);
  for (const auto& [owner, copy] : std::exchange(unclaimed_, {})) {
    mark(copy.blocks, false);
    is_blanking_due_ = true;
  }
}

void Store::claim(Copy copy) {
  const CopyLabel& label = copy.label;
  if (judge(label, true) == CopyVerdict::aside) return set_aside(std::move(copy));
  const Version* held = find(label.subject, label.stamp.incarnation);
  if (held != nullptr && held->written.stamp >= label.stamp) {
    is_blanking_due_ |= held->written.history != label.history;
    return;
  }
  if (label.length <= context_.plan.geometry.state.max_state_bytes) {
    mark(copy.blocks, true);
    return adopt(std::move(copy));
  }
  const WorkerEntry* entry = record_.current().workers.find(label.subject);
  const WorkerEntry* listed = context_.fleet.worker(label.subject);
  if (entry == nullptr || (listed != nullptr && listed->name == entry->name)) entry = listed;
  if (entry == nullptr) return set_aside(std::move(copy));
  if (entry->retired) return;
  if (const Version* newest = find(label.subject, 0);
      newest == nullptr || newest->written.stamp < label.stamp) {
    context_.failure = {Errc::bad_config, "this disk keeps a state of " + entry->name +
                                              ", for which max_state_bytes must be at least " +
                                              std::to_string(label.length)};
  } else {
    context_.warn("dropping the state of " + entry->name + "'s earlier incarnation " +
                  std::to_string(label.stamp.incarnation) + ", which is over max_state_bytes");
  }
}

void Store::follow_owner(WorkerId subject) {
  for (const Key& key : keys_of(subject)) {
    const Version& version = versions_.at(key);
    const bool is_own = belongs_to(version.owner, subject);
    // A pending version is about to replace the copy, in this history.
    if (is_own && (version.is_pending() || verdict_on(key) != CopyVerdict::aside)) continue;
    Copy copy{version.written, version.blocks, version.written_head};
    if (!is_own && has_column_outlived(copy.label, true)) {
      drop(key, Grounds::retired);
      continue;
    }
    marks_.doubt(subject);
    // Only what is synced can be set aside, and this may be the only copy. Meanwhile nobody can
    // take it for another's, since no question about an id without a worker is answered.
    if (version.is_pending() && version.source == Source::mailbox &&
        owner_of_id(subject) == kAnyOwner) {
      lingering_.insert(subject);
      continue;
    }
    unlist(key);
    set_aside(std::move(copy));
  }
  if (unclaimed_.empty()) return;
  std::vector<Copy> copies;
  for (const Owner owner : {owner_of_id(subject), kAnyOwner}) {
    if (!belongs_to(owner, subject)) continue;
    for (auto [next, end] = unclaimed_.equal_range(owner); next != end;) {
      const auto one = next++;
      if (owner == kAnyOwner && one->second.label.subject != subject) continue;
      copies.push_back(std::move(unclaimed_.extract(one).mapped()));
    }
  }
  std::ranges::sort(copies, std::greater(), [](const Copy& one) { return one.label.stamp; });
  for (Copy& copy : copies) {
    copy.label.subject = subject;
    mark(copy.blocks, false);
    if (!context_.failure) claim(std::move(copy));
  }
}

void Store::follow_lingering() {
  for (const WorkerId subject : std::exchange(lingering_, {})) follow_owner(subject);
}

void Store::follow_owners(const RecordNews& news) {
  follow_lingering();
  follow_history(news);
  for (const WorkerId subject : news.workers) follow_owner(subject);
  if (!news.is_all_new) return;
  for (auto next = versions_.cbegin(); next != versions_.end();) {
    const WorkerId subject = next->first.first;
    follow_owner(subject);
    next = versions_of(subject).end();
  }
  for (auto& [key, version] : versions_) version.is_live &= lineage_ == record_.current().lineage;
  lineage_ = record_.current().lineage;
  if (unclaimed_.empty()) return;
  for (const RecordedWorker& worker : record_.current().workers) follow_owner(worker.id);
}

}  // namespace hearsay
