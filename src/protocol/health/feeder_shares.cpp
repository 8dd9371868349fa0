#include "protocol/health/feeder_shares.hpp"

namespace hearsay {
namespace {

void rank_feeder(Feeder feeder, BacklogRecord& backlog) {
  auto count = static_cast<std::uint32_t>(std::min<std::uint64_t>(feeder.unread, UINT32_MAX));
  backlog.senders += backlog.senders < kMaxWorkers ? 1 : 0;
  for (std::size_t rank = 0; rank < Backlog::kMostFeeders; ++rank) {
    if (count <= backlog.counts[rank]) continue;
    std::swap(count, backlog.counts[rank]);
    std::swap(feeder.sender, backlog.feeders[rank]);
  }
}

}  // namespace

void FeederShares::credit(WorkerId sender, std::uint64_t unread) {
  if (unread == 0) return;
  const auto share = std::ranges::find(shares_, sender, &Feeder::sender);
  (share != shares_.end() ? *share : shares_.emplace_back(Feeder{sender})).unread += unread;
}

// Whether the column's owner may have changed unseen, while the last one's messages waited.
bool FeederShares::may_have_missed_a_change(const Context& context, WorkerId column,
                                            Time oldest_at) const {
  if (context.now - looked_at_ < 4 * kHealthReportEvery) return false;
  return std::ranges::none_of(context.view.column(column).homes, [&](const std::atomic<Home>& one) {
    const Home home = one.load();
    return home.since_ms != 0 && home.since() <= oldest_at;
  });
}

void FeederShares::divide(const Context& context, const Port& queue, WorkerId column,
                          Time oldest_at, Ends& next) {
  std::uint64_t unread = queue.inbox.unread_from(column);
  if (unread == 0) return;
  const Contact contact = queue.mailbox.contact(column);
  const Accepted last = contact.accepted.live();
  const ColumnOwner owner = context.view.owner(column);
  const std::uint16_t reuses = owner.reuses_at(last.mark.incarnation);
  const auto earlier_ends = [&] {
    return std::pair(ends_.lower_bound({queue.track(), column, kUnnamed}),
                     ends_.lower_bound({queue.track(), column, reuses}));
  };
  const Incarnation passed = std::max(contact.read.load().mark, contact.drops.last()).incarnation;
  const bool is_all_its_own = reuses == 0 || unread <= last.mark.number ||
                              (passed != 0 && owner.reuses_at(passed) == reuses);
  if (const auto [first, end] = earlier_ends();
      !is_all_its_own && first == end && may_have_missed_a_change(context, column, oldest_at))
    ends_[{queue.track(), column, kUnnamed}] = last.letters - last.mark.number;
  for (auto [one, end] = earlier_ends(); one != end; ++one) {
    const std::uint64_t later = last.letters - one->second;
    if (later >= unread) continue;
    if (const int earlier = std::get<int>(one->first); earlier != kUnnamed)
      credit(public_id(column, earlier), unread - later);
    unread = later;
    next.insert(*one);
  }
  if (reuses == ColumnOwner::kForgotten) return;
  credit(public_id(column, reuses), unread);
  // One that is silent may have been replaced already, behind a cut.
  const WorkerEntry* entry = context.fleet.worker(column);
  const bool may_be_replaced =
      entry != nullptr && entry->joined &&
      (entry->retired || context.now - context.view.alive_at(column) > kHeardWithin);
  if (may_be_replaced || reuses < owner.reuses)
    next[{queue.track(), column, reuses}] = last.letters;
}

void FeederShares::count(const Context& context, const Resident& reader, BacklogRecord& backlog) {
  Ends next;
  for (WorkerId column = 0; column < context.columns; ++column) {
    shares_.clear();
    for (const Port* queue : reader.queues())
      divide(context, *queue, column, backlog.oldest_at, next);
    for (const Feeder& share : shares_) rank_feeder(share, backlog);
  }
  ends_ = std::move(next);
  looked_at_ = context.now;
}

}  // namespace hearsay
