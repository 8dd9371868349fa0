#include "client/send_buffer.hpp"

#include <algorithm>

#include "base/bytes.hpp"

namespace hearsay {
namespace {

// All that an ample buffer can spare. A smaller one still serves a small fleet, as long as the
// largest message fits beside those blocks and the last sixteenth.
std::size_t blocks_to_keep(const Geometry& geometry, std::size_t total) {
  constexpr std::size_t kSmallFleet = 96;
  const auto beyond = [&](std::size_t needed) { return total - std::min(total, needed); };
  const std::size_t largest = send_blocks_for(geometry.max_message_bytes);
  return std::max({beyond(ample_send_blocks(geometry.max_message_bytes)), total / 16,
                   std::min(kSmallFleet, beyond(largest + largest / 15 + 1))});
}

}  // namespace

SendBuffer::SendBuffer(const Mailbox& mailbox, std::size_t columns)
    : mailbox_(mailbox),
      queues_(columns),
      submitted_(mailbox.header->submitted.load()),
      releases_seen_(mailbox.header->releases.load()) {
  const std::uint32_t total = mailbox.geometry.send_blocks;
  busy_.reserve(columns);
  held_.reserve(total);
  free_.reserve(total);
  std::vector<std::pair<std::uint64_t, std::uint32_t>> inherited;
  for (std::uint32_t block = 0; block < total; ++block) {
    const std::uint64_t ticket = mailbox.tickets[block].load();
    if (ticket > submitted_) {
      mailbox.tickets[block].store(0);
    } else if (ticket != 0) {
      inherited.emplace_back(ticket, block);
    }
  }
  std::ranges::sort(inherited);

  std::vector<bool> used(total);
  for (const auto& [ticket, first] : inherited) {
    Envelope envelope;
    std::memcpy(&envelope, mailbox.block(first), sizeof envelope);
    // A predecessor may have scribbled here. Count only blocks that are really this message's.
    std::size_t blocks = 0;
    for (std::uint32_t block = first;
         blocks < send_blocks_for(envelope.length) && block < total && !used[block];
         block = mailbox.chain[block]) {
      used[block] = true;
      ++blocks;
    }
    if (blocks != 0) hold(envelope.receiver, first, blocks);
  }
  refit();
}

// Takes up the agent's limit, and lowers the extent to what the messages under way need.
void SendBuffer::refit() {
  const std::uint32_t total = mailbox_.geometry.send_blocks;
  limit_ = std::min(mailbox_.header->send_limit.load(), total);
  most_kept_ = blocks_to_keep(mailbox_.geometry, limit_);
  std::vector<bool> used(total);
  extent_ = 0;
  stragglers_ = 0;
  for (const WorkerId receiver : busy_) {
    for (std::uint32_t first = queues_[receiver].head; first != kNone; first = held_[first].next) {
      for (std::uint32_t block = first, count = 0; count < held_[first].blocks && block < total;
           ++count, block = mailbox_.chain[block]) {
        used[block] = true;
        extent_ = std::max(extent_, block + 1);
        stragglers_ += block >= limit_ ? 1 : 0;
      }
    }
  }
  mailbox_.header->send_extent.store(extent_);
  free_.clear();
  for (std::uint32_t block = std::min(extent_, limit_); block-- > 0;) {
    if (!used[block]) free_.push_back(block);
  }
}

// Brings the free list up to `blocks`. False if the limit has fallen meanwhile. The order of the
// store and the load pairs with `SendLimits::apply`.
bool SendBuffer::extend(std::size_t blocks) {
  constexpr std::size_t kStep = 64;
  const auto wanted = static_cast<std::uint32_t>(
      std::min<std::size_t>(limit_, extent_ + std::max(kStep, blocks - free_.size())));
  mailbox_.header->send_extent.store(wanted);
  if (mailbox_.header->send_limit.load() < wanted) {
    refit();
    return false;
  }
  for (std::uint32_t block = wanted; block-- > extent_;) free_.push_back(block);
  extent_ = wanted;
  return true;
}

// A channel may hold about as much as it leaves free, so each stuck channel takes at most half of
// what the ones before it left. The last sixteenth is for small messages on idle channels. Beyond
// all that, one block stays free for each idle channel, which it gave back when it became idle.
bool SendBuffer::admits(WorkerId receiver, std::size_t blocks, std::size_t columns) const {
  constexpr std::size_t kSmallBlocks = 16;
  const std::size_t held = receiver < queues_.size() ? queues_[receiver].blocks : 0;
  // Once the fleet has grown, fewer blocks may be free than should be kept.
  if (held == 0 && blocks == 1) return free_blocks() != 0;
  const std::size_t kept = std::min(columns, most_kept_);
  const std::size_t busy = busy_.size() + (held == 0 ? 1 : 0);
  std::size_t reserve = kept - std::min(kept, busy);
  if (held != 0 || blocks > kSmallBlocks)
    reserve += (limit_ - std::min<std::size_t>(limit_, kept)) / 16;
  return held + blocks + reserve <= free_blocks();
}

void SendBuffer::hold(WorkerId receiver, std::uint32_t first, std::size_t blocks) {
  if (receiver >= queues_.size()) queues_.resize(receiver + std::size_t{1});
  Queue& queue = queues_[receiver];
  if (first >= held_.size()) held_.resize(first + std::size_t{1});
  held_[first] = {kNone, static_cast<std::uint32_t>(blocks)};
  if (queue.head == kNone) {
    queue.head = first;
    busy_.push_back(receiver);
  } else {
    held_[queue.tail].next = first;
  }
  queue.tail = first;
  queue.blocks += blocks;
}

void SendBuffer::reclaim() {
  if (std::min(mailbox_.header->send_limit.load(), mailbox_.geometry.send_blocks) != limit_)
    refit();
  const std::uint64_t releases = mailbox_.header->releases.load(std::memory_order_acquire);
  if (releases == releases_seen_) return;
  releases_seen_ = releases;
  const std::size_t free_before = free_.size();
  std::erase_if(busy_, [&](WorkerId receiver) {
    Queue& queue = queues_[receiver];
    while (queue.head != kNone &&
           mailbox_.tickets[queue.head].load(std::memory_order_acquire) == 0) {
      const Held message = held_[queue.head];
      std::uint32_t block = queue.head;
      free_.push_back(block);
      for (std::uint32_t count = 1; count < message.blocks; ++count) {
        block = mailbox_.chain[block];
        free_.push_back(block);
      }
      // So that they are taken in the same order again, and adjacent ones stay one piece.
      std::reverse(free_.end() - message.blocks, free_.end());
      queue.blocks -= message.blocks;
      queue.head = message.next;
    }
    return queue.head == kNone;
  });
  if (stragglers_ == 0) return;
  const auto gone =
      std::remove_if(free_.begin() + static_cast<std::ptrdiff_t>(free_before), free_.end(),
                     [&](std::uint32_t block) { return block >= limit_; });
  stragglers_ -= std::min<std::size_t>(stragglers_, free_.end() - gone);
  free_.erase(gone, free_.end());
  if (stragglers_ == 0) refit();
}

bool SendBuffer::make_room(WorkerId receiver, std::size_t payload_bytes, std::size_t columns) {
  const std::size_t blocks = send_blocks_for(payload_bytes);
  if (submitted_ % 128 != 0 && blocks <= free_.size() && admits(receiver, blocks, columns)) {
    return true;
  }
  reclaim();
  while (admits(receiver, blocks, columns)) {
    if (blocks <= free_.size() || extend(blocks)) return true;
  }
  return false;
}

void SendBuffer::submit(const Envelope& envelope, Bytes payload) {
  const std::size_t blocks = send_blocks_for(payload.size());
  const std::uint32_t first = free_.back();
  free_.pop_back();
  for (std::uint32_t last = first, count = 1; count < blocks; ++count) {
    last = mailbox_.chain[last] = free_.back();
    free_.pop_back();
  }
  std::memcpy(mailbox_.block(first), &envelope, sizeof envelope);
  mailbox_.for_each_piece(first, payload.size(), [&](std::byte* piece, std::size_t count) {
    copy_bytes(payload.first(count), piece);
    payload = payload.subspan(count);
  });
  hold(envelope.receiver, first, blocks);

  mailbox_.submissions[submitted_ % mailbox_.geometry.send_blocks] = first;
  mailbox_.tickets[first].store(++submitted_, std::memory_order_relaxed);
  // The message exists from this store on, whoever dies.
  mailbox_.header->submitted.store(submitted_, std::memory_order_release);
  if (free_.size() >= 4) {
    const std::uint32_t later = free_[free_.size() - 4];
    prefetch_to_write(mailbox_.block(later),
                      std::min(sizeof envelope + envelope.length, kSendBlockBytes));
  }
}

Mark SendBuffer::newest(WorkerId receiver) const {
  if (receiver >= queues_.size() || queues_[receiver].head == kNone) return {};
  Envelope envelope;
  std::memcpy(&envelope, mailbox_.block(queues_[receiver].tail), sizeof envelope);
  return envelope.mark;
}

std::size_t SendBuffer::bytes_in_use() {
  reclaim();
  return (limit_ + stragglers_ - std::min<std::size_t>(limit_, free_blocks())) * kSendBlockBytes;
}

}  // namespace hearsay
