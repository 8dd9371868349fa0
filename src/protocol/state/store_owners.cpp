// Which worker each copy belongs to. A recovery can give an id to another name, and a name another
// id, while a disk that has its copies is away. So a copy goes by its owner, and is in the index
// only under the id that this owner has now.
#include "protocol/state/store.hpp"

namespace hearsay {

Owner Store::owner_of_id(WorkerId subject) const {
  const WorkerEntry* entry = record_.current().workers.find(subject);
  if (entry == nullptr) entry = context_.fleet.worker(subject);
  return entry != nullptr ? owner_of(*entry) : kAnyOwner;
}

bool Store::knows_owner(WorkerId subject, EntryNumber term) const {
  return owner_of_id(subject) != kAnyOwner &&
         (term == 0 || term / kLineageSpan == record_.current().entry / kLineageSpan);
}

void Store::follow_owner(WorkerId subject) {
  const Owner owner = owner_of_id(subject);
  for (const Key& key : keys_of(subject)) {
    const Version& version = versions_.at(key);
    if (version.owner == owner || version.owner == kAnyOwner) continue;
    Copy copy{version.written, version.blocks};
    marks_.doubt(subject);
    erase(key);
    mark(copy.blocks, true);
    if (!copy.blocks.empty()) unclaimed_.emplace(copy.label.owner, std::move(copy));
  }
  while (auto claimed = unclaimed_.extract(owner)) {
    Copy& copy = claimed.mapped();
    copy.label.subject = subject;
    const Version* held = find(subject, copy.label.stamp.incarnation);
    if (held != nullptr && held->written.stamp >= copy.label.stamp) {
      mark(copy.blocks, false);
    } else {
      adopt(std::move(copy));
    }
  }
}

void Store::follow_owners(const RecordNews& news) {
  for (const WorkerId subject : news.workers) follow_owner(subject);
  if (!news.is_all_new) return;
  for (auto next = versions_.cbegin(); next != versions_.end();) {
    const WorkerId subject = next->first.first;
    follow_owner(subject);
    next = versions_of(subject).end();
  }
  if (unclaimed_.empty()) return;
  for (const RecordedWorker& worker : record_.current().workers) follow_owner(worker.id);
}

void Store::drop_unclaimed() {
  for (const auto& [owner, copy] : std::exchange(unclaimed_, {})) {
    mark(copy.blocks, false);
    is_blanking_due_ = true;
  }
}

}  // namespace hearsay
