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

void FeederShares::divide(const View& view, const Port& queue, WorkerId column, Ends& next) {
  std::uint64_t unread = queue.inbox.unread_from(column);
  if (unread == 0) return;
  const Contact contact = queue.mailbox.contact(column);
  const Accepted last = contact.accepted.live();
  const ColumnOwner owner = view.owner(column);
  const std::uint16_t reuses = owner.reuses_at(last.mark.incarnation);
  const Incarnation passed = std::max(contact.read.load().mark, contact.drops.last()).incarnation;
  bool is_rest_its_own = reuses == 0 || (passed != 0 && owner.reuses_at(passed) == reuses);
  for (const auto& [key, end] :
       std::ranges::subrange(ends_.lower_bound({queue.track(), column, 0}),
                             ends_.lower_bound({queue.track(), column, reuses}))) {
    const std::uint64_t later = last.letters - end;
    is_rest_its_own = true;
    if (later >= unread) continue;
    credit(public_id(column, std::get<2>(key)), unread - later);
    unread = later;
    next[key] = end;
  }
  if (reuses == ColumnOwner::kForgotten) return;
  // An agent that did not see the owner change can vouch only for the last incarnation's messages.
  if (!is_rest_its_own && unread > last.mark.number)
    return credit(public_id(column, reuses), last.mark.number);
  credit(public_id(column, reuses), unread);
  if (view.is_retired(column) || reuses < owner.reuses)
    next[{queue.track(), column, reuses}] = last.letters;
}

void FeederShares::count(const View& view, const Resident& reader, BacklogRecord& backlog) {
  Ends next;
  for (WorkerId column = 0, end = view.column_count(); column < end; ++column) {
    shares_.clear();
    for (const Port* queue : reader.queues()) divide(view, *queue, column, next);
    for (const Feeder& share : shares_) rank_feeder(share, backlog);
  }
  ends_ = std::move(next);
}

}  // namespace hearsay
