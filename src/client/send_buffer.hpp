// The worker's side of the send blocks: allocating, filling and taking them back.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "client/free_blocks.hpp"
#include "client/room_claims.hpp"
#include "ipc/mailbox.hpp"

namespace hearsay {

// The system's side of the send blocks. Those that the agent has not reserved take memory only from
// a burst that needs them until the buffer is next idle. Without these calls they are not used.
struct SpareMemory {
  std::function<bool(std::span<std::byte>)> allocate;
  std::function<void(std::span<std::byte>)> release;
  // Takes a part out of this process's resident memory, and keeps its contents.
  std::function<void(std::span<std::byte>)> unmap = nullptr;
  // For the ledger: copies from a part of the mailbox that the worker does not map.
  std::function<void(const std::byte* from, std::span<std::byte> into)> read = nullptr;
};

enum class Spare : std::uint8_t { take, leave };

// 0 for a receiver that has been able to take messages since the oldest that waits for it was sent.
// For any other, the share of the fleet that can.
using ShareOfLiving = std::function<double(WorkerId receiver, Time oldest_sent_at)>;

class SendBuffer {
 public:
  // Takes over the messages that earlier incarnations left with the agent.
  SendBuffer(const Mailbox& mailbox, std::size_t columns, SpareMemory spare, ShareOfLiving living);

  // False if the channel has used its share. `columns` counts the channels that there may be.
  bool make_room(WorkerId receiver, std::size_t payload_bytes, std::size_t columns, Spare spare);
  // The same for a copy of the last message, whose blocks count against this channel's share too.
  bool make_room_for_copy(WorkerId receiver, std::size_t payload_bytes, std::size_t columns);
  // Until then, or until such a message is submitted, smaller ones leave the channel's room to it.
  void claim_room(WorkerId receiver, std::size_t payload_bytes, Time until) {
    claims_.claim(receiver, send_blocks_for(payload_bytes), until);
  }
  // There must be room for these two. Fill in the envelope where it will lie, and then hand the
  // message to the agent. An `envelope.copy` over 1 makes it a copy.
  Envelope& next_envelope() { return *reinterpret_cast<Envelope*>(mailbox_.block(free_.lowest())); }
  void submit(Bytes label, Bytes payload);
  // Call after the last copy. Until then the shared blocks stay, even if no message needs them.
  void end_copies();
  // Gives blocks back if the agent has lowered the limit, or spare ones after a second without
  // need.
  void tend(Time now);
  [[nodiscard]] std::size_t most_payload_bytes() const {
    return mailbox_.geometry.max_message_bytes;
  }
  [[nodiscard]] std::size_t capacity() const { return agents_limit() * kSendBlockBytes; }
  [[nodiscard]] std::size_t allocated_blocks() const { return limit_; }
  // The agent's count of releases, as of the last look for freed blocks.
  [[nodiscard]] std::uint64_t releases_seen() const { return releases_seen_; }
  std::size_t bytes_in_use();
  // The mark of the newest message held for this receiver, if any.
  [[nodiscard]] Mark newest(WorkerId receiver) const;

 private:
  static constexpr std::uint32_t kNone = 0xffffffff;

  // A channel's messages, oldest first, linked by their first blocks.
  struct Queue {
    std::uint32_t head = kNone;
    std::uint32_t tail = kNone;
    std::uint32_t blocks = 0;
  };
  // For a message's first block. For the first of the blocks that copies share, `next` counts them.
  struct Held {
    std::uint32_t next = kNone;
    std::uint32_t blocks = 0;
    bool shares = false;
  };

  [[nodiscard]] std::uint32_t agents_limit() const {
    return std::min(mailbox_.port->send_limit.load(), ring_);
  }
  [[nodiscard]] std::uint32_t reserved() const { return mailbox_.port->send_reserved.load(); }
  [[nodiscard]] std::uint32_t wanted_limit() const {
    return std::min(agents_limit(), std::max(reserved(), with_spare_));
  }
  void inherit(std::uint32_t first, std::map<std::uint32_t, std::size_t>& shared);
  [[nodiscard]] std::size_t reserve_for(std::size_t columns, std::size_t busy,
                                        bool with_last_sixteenth) const;
  [[nodiscard]] bool admits(WorkerId receiver, std::size_t blocks, std::size_t columns,
                            std::size_t counted_free);
  [[nodiscard]] double share_of_living(WorkerId receiver) const;
  std::size_t kept_for_living(WorkerId receiver, std::size_t half);
  [[nodiscard]] std::size_t room_once_drained(WorkerId receiver, std::size_t columns) const;
  [[nodiscard]] std::size_t held_by(WorkerId receiver) const {
    return receiver < queues_.size() ? queues_[receiver].blocks : 0;
  }
  bool must_drain(WorkerId receiver, std::size_t columns);
  bool find_room(WorkerId receiver, std::size_t blocks, std::size_t shared, std::size_t columns,
                 Spare spare);
  bool take_spare();
  Held& held(std::uint32_t block);
  void hold(WorkerId receiver, std::uint32_t first, std::size_t blocks, bool shares);
  void free_chain(std::uint32_t first, std::size_t blocks);
  void end_freeing();
  void reclaim();
  [[nodiscard]] std::size_t idle_blocks() const;
  [[nodiscard]] std::uint32_t allocation_for(std::uint32_t extent) const;
  void spare_idle_channels();
  void refit();
  [[nodiscard]] bool allocate(std::uint32_t first, std::uint32_t end) const;
  bool extend(std::size_t blocks);
  [[nodiscard]] std::size_t free_blocks() const {
    return free_.size() + limit_ - std::min(limit_, extent_);
  }

  Mailbox mailbox_;
  SpareMemory spare_;
  ShareOfLiving living_;
  FreeBlocks free_{mailbox_.geometry.send_blocks};
  // For `refit`, which any call may need, and so must not allocate.
  std::vector<bool> used_ = std::vector<bool>(mailbox_.geometry.send_blocks);
  std::vector<Held> held_;
  std::vector<Queue> queues_;
  std::vector<StoredWorker> busy_;  // The channels that hold blocks.
  std::vector<StoredWorker> dead_;  // Those of them that were to the dead,
  std::uint64_t dead_as_of_ = 0;    // at this count of submissions.
  std::uint32_t limit_ = 0;         // Of the blocks that may be used.
  std::uint32_t target_ = 0;        // The same, once stuck messages no longer keep it higher.
  std::uint32_t allocated_;         // The blocks below this are allocated, and stay so.
  std::size_t columns_;
  std::uint32_t with_spare_ = 0;  // The blocks allocated, if that is more than were reserved.
  std::uint32_t extent_ = 0;      // The blocks from here on are neither held nor in `free_`.
  std::size_t stragglers_ = 0;    // Blocks past the limit that still hold messages.
  bool can_shrink_ = false;
  std::size_t most_kept_ = 0;  // For idle channels. The rest has room for the largest message.
  std::uint64_t submitted_;
  std::uint64_t releases_seen_;
  std::uint32_t ring_;
  std::uint32_t next_submission_;  // `submitted_`, as a place in the ring.
  Held shared_;                    // The blocks that the next copy would share.
  std::uint64_t submitted_seen_ = 0;
  Time sent_at_ = 0;  // When that count was last seen to have risen, with the buffer in heavy use.
  bool has_lacked_room_ = false;  // Since the last `tend`. That counts as heavy use too.
  RoomClaims claims_;
};

}  // namespace hearsay
