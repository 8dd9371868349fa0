// Which history each copy belongs to. Stamps rank by moves, which another founding counts afresh
// and a recovery can lose. So from level 8 a moved worker's copy names its history. One that names
// another is set aside if it could bury a save, and is otherwise written again as this one's.
// See journal/rules/a-copy-names-its-history.md.
#include "protocol/record/lost_changes.hpp"
#include "protocol/state/store.hpp"

namespace hearsay {
namespace {

CopyHistory history_of(const FleetRecord& record) {
  return CopyHistory::of(record.origin.lineage, short_count_of_recoveries(record.entry));
}

// Whether the worker may have saved since the record left that history.
bool has_left_behind(const FleetRecord& record, const RecordedWorker& worker, CopyHistory history) {
  if (history.founding == history_of(record).founding)
    return worker.written_after > history.recoveries;
  const auto is_that = [&](Origin one) {
    return CopyHistory::of(one.lineage, history.recoveries) == history;
  };
  if (worker.is_restored && std::ranges::any_of(record.overruled, is_that))
    return worker.written_after != 0;
  return worker.has_had_set || worker.set.size != 0;
}

}  // namespace

CopyHistory Store::history_for(const CopyLabel& label) const {
  const FleetRecord& record = record_.current();
  return label.is_of_later_stay() && record.entry != 0 && context_.level >= kLevel8
             ? history_of(record)
             : CopyHistory();
}

// One that names more recoveries only waits for the record to catch up.
bool Store::is_misnamed(const CopyLabel& label) const {
  if (!label.history.is_named()) return history_for(label).is_named();
  const CopyHistory present = history_of(record_.current());
  return label.history.founding != present.founding ||
         label.history.recoveries < present.recoveries;
}

bool Store::could_bury(const CopyLabel& label) const {
  const FleetRecord& record = record_.current();
  if (!label.history.is_named() || record.entry == 0) return label.history.is_named();
  const RecordedWorker* worker = record.workers.find(label.subject);
  return worker != nullptr && !worker->retired && has_left_behind(record, *worker, label.history) &&
         consensus::could_outrank_a_save(label.stamp.incarnation, *worker);
}

void Store::follow_history(const RecordNews& news) {
  if (std::exchange(level_, context_.level) != context_.level || news.is_all_new) {
    misnamed_.clear();
    to_take_over_.clear();
    read_to_take_over_.clear();
    for (const auto& [key, version] : versions_) {
      if (is_misnamed(version.written)) misnamed_.insert(key);
    }
  }
  if (misnamed_.empty()) return;
  for (const WorkerId subject : news.sets) follow_owner(subject);
}

// One that cannot be read is no copy, and is got again.
bool Store::is_taking_over(WorkerId subject) const {
  const auto is_awaited = [&](const Version& one) {
    return !one.is_unreadable && names_another(one.written);
  };
  const auto is_written = [&](const Copy& one) {
    return one.label.subject == subject && names_another(one.label);
  };
  return std::ranges::any_of(versions_of(subject) | std::views::values, is_awaited) ||
         std::ranges::any_of(group_, is_written);
}

// A disk that fails joins no set, so no reading need wait for it.
bool Store::is_taking_over() const {
  const auto is_another = [&](const Copy& one) { return names_another(one.label); };
  const auto is_awaited = [&](const Key& key) { return is_taking_over(key.first); };
  if (record_.current().entry == 0)
    return std::ranges::any_of(unclaimed_ | std::views::values, is_another);
  return !is_failing() &&
         (std::ranges::any_of(misnamed_, is_awaited) || std::ranges::any_of(group_, is_another));
}

// Many share one sync.
bool Store::has_read_enough_to_take_over() const {
  std::size_t bytes = 0;
  for (const auto& [label, state] : read_to_take_over_)
    bytes += copy_blocks_for(label.length) * kCopyBlockBytes;
  return bytes != 0 && (to_take_over_.empty() || bytes >= context_.plan.store_bytes / 32);
}

void Store::read_to_take_over() {
  if (has_read_enough_to_take_over()) return begin_write();
  const auto is_read = [&](const Key& key) {
    return std::ranges::any_of(read_to_take_over_,
                               [&](const auto& one) { return key_of(one.first) == key; });
  };
  for (; !to_take_over_.empty(); to_take_over_.erase(to_take_over_.begin())) {
    const Key key = *to_take_over_.begin();
    if (!misnamed_.contains(key) || versions_.at(key).is_unreadable || is_read(key)) continue;
    reading_ = versions_.at(key).written;
    job_blocks_ = versions_.at(key).blocks;
    return begin(Job::read);
  }
  if (!read_to_take_over_.empty()) begin_write();
}

// They come first in their group, so that a later version in it replaces them.
void Store::write_taken_over() {
  for (const auto& [label, state] : std::exchange(read_to_take_over_, {})) {
    const Version* version = find(label.subject, label.stamp.incarnation);
    if (version != nullptr && version->written == label)
      add_to_group(label, version->written_head, state);
  }
}

}  // namespace hearsay
