// Messages that expire, and purges.
#include <ranges>

#include "sim/checks/messages.hpp"

namespace hearsay::sim {

void Messages::expires(const MessageId& id, Time lifetime) {
  timeline_.trace("{} expires in {:.6f}", label(id), seconds(lifetime));
  // The lifetime is on the sender's clock.
  find(id)->expires_at =
      timeline_.now() + lifetime + lifetime * Clocks::kMostDriftPpm / 999'000 + 1;
  Time& first = first_expiry_.try_emplace(id.receiver, kEndOfTime).first->second;
  first = std::min(first, timeline_.now() + lifetime - lifetime * Clocks::kMostDriftPpm / 999'000);
}

bool Messages::may_be_owed_row(WorkerId receiver) const {
  const auto first = first_expiry_.find(receiver);
  return first != first_expiry_.end() && first->second <= timeline_.now();
}

// Only a reboot or a move, of either end, excuses it. One that timed out first did not expire.
Complaint Messages::untaught(const Fleet& fleet) {
  const auto has_stayed = [&](WorkerId worker) {
    return std::ranges::all_of(lives_.of(worker), [&](const Lifetime* life) {
      return life->mailbox_file == lives_.of(worker).front()->mailbox_file;
    });
  };
  const auto running = [&](WorkerId worker) -> const Lifetime* {
    const WorkerEntry* entry = fleet.worker(worker);
    return entry != nullptr && !entry->retired ? lives_.current(worker) : nullptr;
  };
  for (const auto& [ends, way] : channels_) {
    const auto [from, to, track] = ends;
    const Lifetime* sender = running(from);
    const Lifetime* reader = running(to);
    if (sender == nullptr || reader == nullptr || from == to) continue;
    if (sender->has_column(to) && sender->mailbox().on(track).contact(to).send.load().owes_row != 0)
      return fmt::format("{} still owes {} its row", sender->label(), reader->label());
    if (!has_stayed(from) || !has_stayed(to)) continue;
    for (const SentMessage& message : way.sent | std::views::values | std::views::join) {
      if (message.outcome != Fate::not_delivered ||
          message.expires_at - message.sent_at >= fleet.settings.delivery_timeout.count())
        continue;
      ++tally_.expired_rows;
      for (const WorkerId q : lives_.ids()) {
        const Stamp known =
            q == from ? Stamp{message.id.incarnation, message.event} : (*message.row)[q];
        if (q == to || reader->row[q] >= known) continue;
        return fmt::format("{} expired, and {} has w{} at {} where its sender knew {}",
                           label(message.id), reader->label(), q, reader->row[q], known);
      }
    }
  }
  return std::nullopt;
}

void Messages::purged(const Lifetime& reader, WorkerId sender, Time before) {
  timeline_.trace("{} is purged of w{} up to {:.6f}", reader.label(), sender, seconds(before));
  Time& until = purged_before_[{sender, reader.worker}];
  until = std::max(until, before + kMillisecond);
  for (auto& [ends, way] : channels_) {
    if (ends.receiver != reader.worker || (sender != Purges::kAnySender && sender != ends.sender))
      continue;
    if (before < timeline_.now()) continue;
    // The reader's machine may not have heard of a sender that was just added.
    if (!reader.has_column(ends.sender)) continue;
    const Accepted queued = reader.mailbox().on(ends.track).contact(ends.sender).accepted.load();
    if (queued.binding >= reader.queue) way.purged_through[&reader] = queued.mark;
  }
}

void Messages::check_not_dropped(const SentMessage& message) {
  const Channel& way = channel(message.id);
  if (timeline_.now() > message.expires_at) {
    violate("dropped", "{} was received {:.6f} s after it expired", label(message.id),
            seconds(timeline_.now() - message.expires_at));
  }
  const auto purged = way.purged_through.find(message.reader);
  if (purged != way.purged_through.end() &&
      Mark{message.id.incarnation, message.id.number} <= purged->second) {
    violate("dropped", "{} was received after it was purged", label(message.id));
  }
}

// Whether expiry or a purge explains the failure.
bool Messages::was_dropped(const SentMessage& message, Fate fate) {
  if (fate == Fate::unknown) return false;
  const Time purged_before = std::max(purged_before_[{message.id.sender, message.id.receiver}],
                                      purged_before_[{Purges::kAnySender, message.id.receiver}]);
  const Time early = kMostEarly + (message.expires_at - message.sent_at) / 500;
  const bool dropped =
      timeline_.now() >= message.expires_at - early || message.sent_at < purged_before;
  tally_.dropped += dropped ? 1 : 0;
  return dropped;
}

}  // namespace hearsay::sim
