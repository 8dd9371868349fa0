// The store's part in logs: a head is a copy only while every page that it names counts.
#include "protocol/state/store.hpp"

namespace hearsay {

// A head that is only in memory is forgotten, as it would be by a restart. One on the disk is still
// told of, and keeps its other pages, since they may be the last.
void Store::review_pages(Key key) {
  const Version& version = versions_.at(key);
  const bool lacks_pages =
      version.written_head && !pages_.has_all(version.written.owner, *version.written_head);
  const bool loses_cached =
      version.cached && version.head && !pages_.has_all(version.owner, *version.head);
  if (!loses_cached && lacks_pages == version.lacks_pages) return;
  // The mailbox may still have it.
  losses_ += loses_cached && version.stamp != version.written.stamp ? 1 : 0;
  if (loses_cached && version.blocks.empty()) return unlist(key);
  change(key, [&](Version& one) {
    one.lacks_pages = lacks_pages;
    if (!loses_cached) return;
    one.cached.reset();
    one.take_label(one.written, one.written_head);
  });
  changed_.push_back(key);
}

bool Store::has_rewritten(Key key) const {
  const SharedHead& head = versions_.at(key).head;
  if (!head || !head->outlives_earlier) return false;
  const auto is_of_no_log = [&](const auto& one) { return one.first > key && !one.second.head; };
  if (std::ranges::any_of(versions_of(key.first), is_of_no_log)) return true;
  // What goes on from a rewrite begins with its run, or has only its own if that was empty.
  const std::vector<NamedPages>& newest = find(key.first, 0)->head->runs;
  return head->runs.empty() ? newest.size() <= 1
                            : !newest.empty() && newest.front().run == head->runs.front().run;
}

void Store::follow_lost_pages() {
  for (auto next = versions_.begin(); next != versions_.end();) review_pages((next++)->first);
}

void Store::follow_gained_pages() {
  for (auto next = lacking_pages_.begin(); next != lacking_pages_.end();) review_pages(*next++);
}

std::optional<Stamp> Store::newest_whole_of(Owner owner) const {
  std::optional<Stamp> newest;
  for (const auto& [key, version] : versions_) {
    if (version.written.owner != owner) continue;
    if (version.is_spoilt()) return std::nullopt;
    newest = version.written.stamp;
  }
  return newest;
}

std::size_t Store::unclaimed_head_bytes() const {
  std::size_t bytes = 0;
  for (const auto& [owner, copy] : unclaimed_) bytes += copy.head ? copy.label.length : 0;
  return bytes;
}

void Store::for_each_head(const HeadVisitor& visit) const {
  const auto visit_any = [&](Owner owner, const SharedHead& head) {
    if (head) visit(owner, *head);
  };
  for (const auto& [key, version] : versions_) {
    visit_any(version.owner, version.head);
    visit_any(version.written.owner, version.written_head);
  }
  for (const Copy& copy : group_) visit_any(copy.label.owner, copy.head);
  for (const auto& [owner, copy] : unclaimed_) visit_any(owner, copy.head);
}

std::size_t Store::lendable_bytes() const {
  const std::size_t half = context_.plan.store_bytes / 2;
  const std::size_t taken = index_bytes() + loans_[static_cast<std::size_t>(Loan::index)];
  return std::max(context_.plan.stretch_bytes, half - std::min(half, taken));
}

void Store::lend(Loan loan, std::size_t bytes) {
  if (loan == Loan::pages) bytes -= std::min(bytes, context_.plan.stretch_bytes);
  if (std::exchange(loans_[static_cast<std::size_t>(loan)], bytes) < bytes) trim_cache(0);
}

}  // namespace hearsay
