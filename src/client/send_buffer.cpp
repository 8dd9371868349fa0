#include "client/send_buffer.hpp"

#include <algorithm>
#include <iterator>

#include "base/bytes.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kSmallFleet = 96;

// All that an ample buffer can spare. A smaller one still serves a small fleet, as long as the
// largest message fits beside those blocks and the last sixteenth.
std::size_t blocks_to_keep(const Geometry& geometry, std::size_t total) {
  const auto beyond = [&](std::size_t needed) { return total - std::min(total, needed); };
  const std::size_t largest = send_blocks_for(geometry.longest_content());
  return std::max({beyond(ample_send_blocks(geometry.max_message_bytes)), total / 16,
                   std::min(kSmallFleet, beyond(largest + largest / 15 + 1))});
}

}  // namespace

SendBuffer::SendBuffer(const Mailbox& mailbox, std::size_t columns, SpareMemory spare,
                       ShareOfLiving living)
    : mailbox_(mailbox),
      spare_(std::move(spare)),
      living_(std::move(living)),
      allocated_(mailbox.send_extent()),
      columns_(columns),
      submitted_(mailbox.port->submitted.load()),
      releases_seen_(mailbox.port->releases.load()),
      ring_(mailbox.send_ring()),
      next_submission_(submitted_ % ring_) {
  const std::uint32_t total = mailbox.geometry.send_blocks;
  mailbox.port->send_growth.store(0);
  queues_.reserve(columns);
  busy_.reserve(columns);
  dead_.reserve(columns);
  held_.reserve(total);
  std::vector<std::pair<std::uint64_t, std::uint32_t>> inherited;
  for (std::uint32_t block = 0; block < allocated_; ++block) {
    const std::uint64_t ticket = mailbox.tickets[block].load();
    if (ticket > submitted_) {
      mailbox.tickets[block].store(0);
    } else if (ticket != 0) {
      inherited.emplace_back(ticket, block);
    }
  }
  std::ranges::sort(inherited);

  std::map<std::uint32_t, std::size_t> shared;
  for (const auto& [ticket, first] : inherited) inherit(first, shared);
  refit();
}

// A predecessor may have scribbled here. So this counts only blocks that are really this message's,
// or that it shares with a copy of the same size.
void SendBuffer::inherit(std::uint32_t first, std::map<std::uint32_t, std::size_t>& shared) {
  if (used_[first]) return;
  Envelope envelope;
  std::memcpy(&envelope, mailbox_.block(first), sizeof envelope);
  const std::size_t wanted = send_blocks_for(envelope.length);
  const std::uint32_t rest = mailbox_.chain[first];
  const bool shares = envelope.copy != 0 && wanted > 1;
  used_[first] = true;
  if (const auto known = shared.find(rest);
      shares && known != shared.end() && known->second == wanted) {
    ++held_[rest].next;
    return hold(envelope.receiver, first, wanted, true);
  }
  std::size_t blocks = 1;
  for (std::uint32_t block = rest; blocks < wanted && block < used_.size() && !used_[block];
       block = mailbox_.chain[block]) {
    used_[block] = true;
    ++blocks;
  }
  if (shares && blocks > 1) {
    shared.emplace(rest, blocks);
    held(rest).next = 1;
  }
  hold(envelope.receiver, first, blocks, shares && blocks > 1);
}

std::size_t SendBuffer::idle_blocks() const {
  return std::min(std::max(columns_, kSmallFleet), most_kept_);
}

// The blocks for idle channels are allocated too, so that a lower limit cannot take them away.
std::uint32_t SendBuffer::allocation_for(std::uint32_t extent) const {
  const std::size_t with_idle = extent == 0 ? 0 : extent + idle_blocks();
  return std::max(extent, static_cast<std::uint32_t>(std::min<std::size_t>(limit_, with_idle)));
}

// Stuck messages may fill all that is below a lower limit. It then applies only as far as it leaves
// each idle channel its block, and falls further as they end.
void SendBuffer::spare_idle_channels() {
  const std::size_t needed = idle_blocks() - std::min(idle_blocks(), busy_.size());
  auto free = static_cast<std::size_t>(std::count(used_.begin(), used_.begin() + limit_, false));
  for (; free < needed && limit_ < allocated_; ++limit_) free += used_[limit_] ? 0 : 1;
  if (limit_ > target_) extent_ = std::max(extent_, limit_);
}

// Takes up the agent's limit, and lowers the extent to what the messages under way need.
[[gnu::noinline]] void SendBuffer::refit() {
  const std::uint32_t total = mailbox_.geometry.send_blocks;
  limit_ = target_ = wanted_limit();
  with_spare_ = std::min(with_spare_, limit_);
  most_kept_ = blocks_to_keep(mailbox_.geometry, limit_);
  std::fill(used_.begin(), used_.end(), false);
  extent_ = 0;
  const auto note_used = [&](std::uint32_t block, std::size_t count) {
    for (; count != 0 && block < total; --count, block = mailbox_.chain[block]) {
      used_[block] = true;
      extent_ = std::max(extent_, block + 1);
    }
  };
  note_used(shared_.next, shared_.blocks);
  for (const WorkerId receiver : busy_) {
    for (std::uint32_t first = queues_[receiver].head; first != kNone; first = held_[first].next) {
      note_used(first, held_[first].blocks);
    }
  }
  spare_idle_channels();
  stragglers_ = static_cast<std::size_t>(std::count(used_.begin() + limit_, used_.end(), true));
  // Only `extend` may raise the allocation, since it checks the agent's limit afterwards.
  allocated_ = std::min(allocated_, allocation_for(extent_));
  mailbox_.port->send_extent.store(allocated_);
  if (const std::uint32_t kept = std::max({extent_, limit_, reserved()});
      kept < total && spare_.release) {
    std::ranges::for_each(mailbox_.send_memory(kept, total), spare_.release);
  }
  // The plan has given the memory of the blocks past the agent's limit to something else. Only the
  // agent reads the messages that are still there, and it counts them.
  if (extent_ > agents_limit() && spare_.unmap)
    std::ranges::for_each(mailbox_.send_memory(0, extent_), spare_.unmap);
  free_.clear();
  for (std::uint32_t block = std::min(extent_, limit_); block-- > 0;) {
    if (!used_[block]) free_.add(block);
  }
}

bool SendBuffer::allocate(std::uint32_t first, std::uint32_t end) const {
  return first >= end || !spare_.allocate ||
         std::ranges::all_of(mailbox_.send_memory(first, end), spare_.allocate);
}

// Brings the free list up to `blocks`. False if the limit has fallen meanwhile, or the system has
// no memory for them.
//
// Touching a page that is not allocated raises SIGBUS in a full file system. Either side may have
// released any block past the extent since it was last allocated, so each is allocated again as the
// extent passes it. The order of the first store and the load pairs with `SendLimits::apply`.
bool SendBuffer::extend(std::size_t blocks) {
  constexpr std::size_t kStep = 64;
  const auto wanted = static_cast<std::uint32_t>(
      std::min<std::size_t>(limit_, extent_ + std::max(kStep, blocks - free_.size())));
  const std::uint32_t allocation = allocation_for(wanted);
  PortHeader& header = *mailbox_.port;
  header.send_growth.store(allocation);
  const bool is_allowed = header.send_limit.load() >= allocation;
  const bool is_allocated = is_allowed && allocate(allocated_, allocation);
  if (is_allocated) header.send_extent.store(allocated_ = allocation);
  header.send_growth.store(0);
  if (!is_allowed) refit();
  if (!is_allocated) return false;
  for (std::uint32_t block = wanted; block-- > extent_;) free_.add(block);
  extent_ = wanted;
  return true;
}

std::size_t SendBuffer::reserve_for(std::size_t columns, std::size_t busy,
                                    bool with_last_sixteenth) const {
  const std::size_t kept = std::min(columns, most_kept_);
  return kept - std::min(kept, busy) +
         (with_last_sixteenth ? (limit_ - std::min<std::size_t>(limit_, kept)) / 16 : 0);
}

double SendBuffer::share_of_living(WorkerId receiver) const {
  Envelope oldest{.sent_at = kEndOfTime};
  if (receiver < queues_.size() && queues_[receiver].head != kNone)
    std::memcpy(&oldest, mailbox_.block(queues_[receiver].head), sizeof oldest);
  return living_(receiver, oldest.sent_at);
}

// A lost zone is a thousand stuck channels, none of which has more than its share. So a channel to
// the dead must leave free twice what the others to the dead hold beyond `half`, which keeps a
// third for the living. A machine that hears few others has few to keep room for.
[[gnu::noinline]] std::size_t SendBuffer::kept_for_living(WorkerId receiver, std::size_t half) {
  constexpr std::size_t kLooksForASend = 16;
  const double factor = std::min(2.0, 6 * share_of_living(receiver));
  if (factor == 0) return 0;
  if ((submitted_ - dead_as_of_) * kLooksForASend >= busy_.size() || dead_.empty()) {
    dead_as_of_ = submitted_;
    dead_.clear();
    std::ranges::copy_if(busy_, std::back_inserter(dead_),
                         [&](WorkerId other) { return share_of_living(other) != 0; });
  }
  std::size_t held = 0;
  for (const WorkerId other : dead_) held += other != receiver ? queues_[other].blocks : 0;
  return static_cast<std::size_t>(static_cast<double>(held - std::min(held, half)) * factor);
}

// A channel may hold about as much as it leaves free, so each stuck channel takes at most half of
// what the ones before it left. The last sixteenth is for small messages on idle channels. Beyond
// all that, one block stays free for each idle channel, which it gave back when it became idle.
bool SendBuffer::admits(WorkerId receiver, std::size_t blocks, std::size_t columns,
                        std::size_t counted_free) {
  constexpr std::size_t kSmallBlocks = 16;
  const std::size_t held = held_by(receiver);
  // Once the fleet has grown, fewer blocks may be free than should be kept.
  if (held == 0 && blocks == 1) return free_blocks() != 0;
  const bool is_ordinary = held != 0 || blocks > kSmallBlocks;
  const std::size_t reserve = reserve_for(columns, busy_.size() + (held == 0 ? 1 : 0), is_ordinary);
  const std::size_t needed = held + blocks + reserve;
  const std::size_t free = free_blocks() + counted_free;
  if (needed > free || (counted_free != 0 && reserve >= free_blocks())) return false;
  const std::size_t half = (limit_ - std::min<std::size_t>({limit_, columns, most_kept_})) / 2;
  if (free + held + half >= limit_) return true;
  return needed + 2 * (limit_ - free - held - half) <= free ||
         needed + kept_for_living(receiver, half) <= free;
}

// The most that is sure to be admitted once the channel's own messages have gone.
std::size_t SendBuffer::room_once_drained(WorkerId receiver, std::size_t columns) const {
  const std::size_t free = free_blocks() + held_by(receiver);
  return free - std::min(free, reserve_for(columns, busy_.size(), true));
}

SendBuffer::Held& SendBuffer::held(std::uint32_t block) {
  if (block >= held_.size()) held_.resize(block + std::size_t{1});
  return held_[block];
}

void SendBuffer::hold(WorkerId receiver, std::uint32_t first, std::size_t blocks, bool shares) {
  if (receiver >= queues_.size()) queues_.resize(receiver + std::size_t{1});
  Queue& queue = queues_[receiver];
  held(first) = {kNone, static_cast<std::uint32_t>(blocks), shares};
  if (queue.head == kNone) {
    queue.head = first;
    busy_.push_back(receiver);
  } else {
    held_[queue.tail].next = first;
  }
  queue.tail = first;
  queue.blocks += blocks;
}

void SendBuffer::free_chain(std::uint32_t first, std::size_t blocks) {
  for (std::uint32_t block = first;; block = mailbox_.chain[block]) {
    if (block < limit_) {
      free_.add(block);
      can_shrink_ |= limit_ > target_;
    } else {
      can_shrink_ |= --stragglers_ == 0;
    }
    if (--blocks == 0) return;
  }
}

void SendBuffer::end_freeing() {
  if (std::exchange(can_shrink_, false)) refit();
}

[[gnu::flatten]] void SendBuffer::reclaim() {
  if (wanted_limit() != target_) refit();
  const std::uint64_t releases = mailbox_.port->releases.load(std::memory_order_acquire);
  if (releases == releases_seen_) return;
  releases_seen_ = releases;
  std::erase_if(busy_, [&](WorkerId receiver) {
    Queue& queue = queues_[receiver];
    while (queue.head != kNone &&
           mailbox_.tickets[queue.head].load(std::memory_order_acquire) == 0) {
      const Held message = held_[queue.head];
      prefetch(mailbox_.tickets + queue.head + 32);
      const bool others_remain = message.shares && --held_[mailbox_.chain[queue.head]].next != 0;
      free_chain(queue.head, others_remain ? 1 : message.blocks);
      queue.blocks -= message.blocks;
      queue.head = message.next;
    }
    return queue.head == kNone;
  });
  end_freeing();
}

void SendBuffer::tend(Time now) {
  claims_.expire(now);
  const bool has_spare = std::max(with_spare_, extent_) > reserved();
  // A sender that carries on at a pace which the reserved part can bear has ended its burst too.
  if (std::exchange(submitted_seen_, submitted_) != submitted_ &&
      (!has_spare || bytes_in_use() > reserved() / 2 * kSendBlockBytes)) {
    sent_at_ = now;
  }
  // Otherwise each try of a sender that is refused would give the spare back, and take it again.
  if (std::exchange(has_lacked_room_, false)) sent_at_ = now;
  const bool is_idle = has_spare && now - sent_at_ >= kSecond;
  if (is_idle) with_spare_ = 0;
  if (is_idle || extent_ > agents_limit()) reclaim();
}

// Doubles the buffer, as far as the agent's limit and the system allow.
bool SendBuffer::take_spare() {
  const std::uint32_t wanted = std::min(agents_limit(), 2 * limit_);
  if (wanted <= limit_ || !spare_.allocate || !allocate(limit_, wanted)) return false;
  with_spare_ = wanted;
  if (stragglers_ != 0) {
    refit();
  } else {
    limit_ = target_ = wanted;
    most_kept_ = blocks_to_keep(mailbox_.geometry, limit_);
  }
  return true;
}

// Busy channels take each block that comes free. Once they have passed a send on an idle channel by
// a whole buffer, they drain. If it has no room even then, stuck ones have that, and they go on.
bool SendBuffer::must_drain(WorkerId receiver, std::size_t columns) {
  const auto is_owed = [&](WorkerId other) {
    return held_by(other) == 0 && share_of_living(other) == 0;
  };
  if (!claims_.has_passed_over(limit_, is_owed)) return false;
  if (held_by(receiver) != 0) return true;
  claims_.forgive(limit_, [&](WorkerId other, std::size_t blocks) {
    return other == receiver || admits(other, blocks, columns, 0);
  });
  return false;
}

// Of the message's blocks, `shared` are there already.
[[gnu::noinline]] bool SendBuffer::find_room(WorkerId receiver, std::size_t blocks,
                                             std::size_t shared, std::size_t columns, Spare spare) {
  columns_ = columns;
  reclaim();
  if (claims_.must_give_way(receiver, blocks, room_once_drained(receiver, columns)) ||
      must_drain(receiver, columns))
    return false;
  do {
    while (admits(receiver, blocks, columns, shared)) {
      const std::uint32_t target = target_;
      if (blocks - shared <= free_.size() || extend(blocks - shared)) return true;
      if (target_ == target) return false;
    }
    has_lacked_room_ |= spare == Spare::take;
  } while (spare == Spare::take && take_spare());
  return false;
}

[[gnu::flatten]] bool SendBuffer::make_room(WorkerId receiver, std::size_t payload_bytes,
                                            std::size_t columns, Spare spare) {
  const std::size_t blocks = send_blocks_for(payload_bytes);
  return (submitted_ % 128 != 0 && blocks <= free_.size() && claims_.empty() &&
          admits(receiver, blocks, columns, 0)) ||
         find_room(receiver, blocks, 0, columns, spare);
}

bool SendBuffer::make_room_for_copy(WorkerId receiver, std::size_t payload_bytes,
                                    std::size_t columns) {
  return find_room(receiver, send_blocks_for(payload_bytes), shared_.blocks, columns, Spare::take);
}

[[gnu::flatten]] void SendBuffer::submit(Bytes label, Bytes payload) {
  mailbox_.note_use();
  const std::size_t blocks = send_blocks_for(label.size() + payload.size());
  const Envelope& envelope = next_envelope();
  if (!claims_.empty()) claims_.settle(envelope.receiver, blocks);
  const std::uint32_t first = free_.take();
  if (envelope.copy > 1) {
    mailbox_.chain[first] = shared_.next;
    payload = payload.first(kSendBlockBytes - sizeof envelope - label.size());
  } else {
    for (std::uint32_t last = first, count = 1; count < blocks; ++count) {
      last = mailbox_.chain[last] = free_.take();
    }
  }
  if (envelope.copy == 1) {
    shared_ = {mailbox_.chain[first], static_cast<std::uint32_t>(blocks - 1)};
    held(shared_.next).next = 1;
  }
  if (envelope.copy != 0) ++held_[shared_.next].next;
  mailbox_.for_each_piece(first, label.size() + payload.size(),
                          [&](std::byte* piece, std::size_t count) {
                            if (!label.empty()) {
                              piece = std::ranges::copy(label, piece).out;
                              count -= std::exchange(label, {}).size();
                            }
                            copy_bytes(payload.first(count), piece);
                            payload = payload.subspan(count);
                          });
  hold(envelope.receiver, first, blocks, envelope.copy != 0);

  mailbox_.submissions[next_submission_] = first;
  if (++next_submission_ == ring_) next_submission_ = 0;
  mailbox_.tickets[first].store(++submitted_, std::memory_order_relaxed);
  // The message exists from this store on, whoever dies.
  mailbox_.port->submitted.store(submitted_, std::memory_order_release);
  // Each call ends in a fence, which waits for every line that it has written. The agent's core
  // read these last.
  constexpr std::uint32_t kAhead = 12;
  if (const std::uint32_t later = first + kAhead; blocks <= 2 && free_.contains(later)) {
    prefetch_to_write(mailbox_.block(later), sizeof envelope + envelope.length);
    prefetch_to_write(reinterpret_cast<const std::byte*>(&mailbox_.tickets[later]) + kCacheLine, 1);
  }
  prefetch_to_write(
      reinterpret_cast<const std::byte*>(mailbox_.submissions + next_submission_) + 2 * kCacheLine,
      1);
}

void SendBuffer::end_copies() {
  const Held shared = std::exchange(shared_, {});
  if (shared.blocks == 0 || --held_[shared.next].next != 0) return;
  free_chain(shared.next, shared.blocks);
  end_freeing();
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
