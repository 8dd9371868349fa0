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

void FeederShares::divide(const Context& context, const Port& queue, WorkerId column, Ends& next) {
  std::uint64_t unread = queue.inbox.unread_from(column);
  if (unread == 0) return;
  const Contact contact = queue.mailbox.contact(column);
  const Accepted last = contact.accepted.live();
  const ColumnOwner owner = context.view.owner(column);
  const std::uint16_t reuses = owner.reuses_at(last.mark.incarnation);
  const auto end = ends_.lower_bound({queue.track(), column, reuses});
  for (auto one = ends_.lower_bound({queue.track(), column, 0}); one != end; ++one) {
    const std::uint64_t later = last.letters - one->second;
    if (later >= unread) continue;
    credit(public_id(column, std::get<int>(one->first)), unread - later);
    unread = later;
    next.insert(*one);
  }
  if (reuses == ColumnOwner::kForgotten) return;
  credit(public_id(column, reuses), std::min<std::uint64_t>(unread, last.of_owner));
  // One that is silent may have been replaced already, behind a cut.
  const WorkerEntry* entry = context.fleet.worker(column);
  const bool may_be_replaced =
      entry != nullptr && entry->joined &&
      (entry->retired || context.now - context.view.alive_at(column) > kHeardWithin);
  if (may_be_replaced || reuses < owner.reuses)
    next[{queue.track(), column, reuses}] = last.letters;
}

std::size_t FeederShares::count(const Context& context, const Resident& reader) {
  std::vector<WorkerId> columns;
  for (Port* queue : reader.queues()) queue->inbox.list_senders(columns);
  Ends next;
  counted_ = {};
  for (const WorkerId column : columns) {
    shares_.clear();
    for (const Port* queue : reader.queues()) divide(context, *queue, column, next);
    for (const Feeder& share : shares_) rank_feeder(share, counted_);
  }
  ends_ = std::move(next);
  return columns.size();
}

}  // namespace hearsay
