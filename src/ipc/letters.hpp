// A message as it lies in a mailbox: in its sender's blocks, and then in its receiver's queue.
#pragma once

#include "ipc/contact.hpp"
#include "ipc/labels.hpp"

namespace hearsay {

// ---- Sending. The worker fills a chain of blocks, and the agent reads them until the receiver
// has the message. Blocks are freed in any order, so a stuck channel holds up no other.

inline constexpr std::size_t kSendBlockBytes = 256;

// At the start of a message's first block; the payload follows.
struct Envelope {
  static constexpr unsigned kMostCopies = (1 << 14) - 1;

  std::uint32_t length : 24 = 0;
  std::uint32_t reuses : 8 = 0;  // The low bits of those in the receiver's public id.
  StoredWorker receiver = 0;
  // 0, or its place from 1 among consecutive messages that share all but their first blocks.
  std::uint16_t copy : 14 = 0;
  std::uint16_t label : Label::kBits = 0;
  Mark mark;
  std::uint64_t event = 0;
  std::uint64_t send_count = 0;
  Time sent_at = 0;
  Time expires_at = kEndOfTime;
};
static_assert(sizeof(Envelope) == 56);

constexpr std::size_t send_blocks_for(std::size_t payload_bytes) {
  return (sizeof(Envelope) + payload_bytes + kSendBlockBytes - 1) / kSendBlockBytes;
}

// With so many send blocks to share, one stuck channel leaves room for the largest message.
constexpr std::size_t ample_send_blocks(std::size_t max_message_bytes) {
  return send_blocks_for(max_message_bytes) * 9 / 4 + 128;
}

// ---- Receiving.

// Precedes each payload in the inbox, the overflow and spill files. Records are padded to 8 bytes.
struct Letterhead {
  static constexpr std::uint32_t kWrap = 0xffffffff;  // As `length`: go on at the inbox's start.

  std::uint32_t checksum = 0;  // Of the rest of the record; set only on the way to the overflow.
  std::uint32_t length = 0;
  StoredWorker sender = 0;
  std::uint16_t news_count = 0;
  ShortSpan way = {};  // From its send until `arrived_at`.
  struct Flags {
    News::Verdict verdict : 2 = News::Verdict::cannot_tell;
    bool exact : 1 = false;
    bool has_entries : 1 = false;  // They follow the payload, and count in `length`.
    std::uint8_t label : 4 = 0;
  } flags = {};
  std::uint8_t counted = 0;  // Either side, in the inbox: see `is_first_to_count`.
  Mark mark;
  std::uint64_t event = 0;
  std::uint64_t send_count : 48 = 0;
  // Those in its sender's public id. The column may have had any number of owners since.
  std::uint64_t reuses : 16 = 0;
  Time arrived_at = 0;
  std::uint32_t ordinal = 0;   // As in `Place`.
  std::uint32_t lifetime = 0;  // One more than its milliseconds from `arrived_at`; 0 for ever.

  [[nodiscard]] WorkerId public_sender() const { return public_id(sender, reuses); }
  [[nodiscard]] Time expires_at() const {
    return lifetime == 0 ? kEndOfTime : arrived_at + (lifetime - 1) * kMillisecond;
  }
};
static_assert(sizeof(Letterhead) == 64);

// Both sides may drop the same letter of the inbox for a purge, and only one must count it.
inline bool is_first_to_count(std::byte* letter) {
  auto& counted = *reinterpret_cast<std::uint8_t*>(letter + offsetof(Letterhead, counted));
  return std::atomic_ref(counted).exchange(1, std::memory_order_relaxed) == 0;
}

// Where the next letter lies, if it was written ahead of the merge whose rises it names.
enum class Staged : std::uint16_t { none, inbox, overflow, torn };

constexpr std::size_t letter_bytes(std::size_t payload_bytes) {
  return (sizeof(Letterhead) + payload_bytes + 7) / 8 * 8;
}

// Where a reader begins.
struct QueueStart {
  std::uint64_t position = 0;
  std::uint64_t letters_before = 0;
};

// Positions count bytes and never wrap. Letters pass through the overflow, and from there perhaps
// through a file, only while the inbox is full or earlier ones are still on that path.
struct InboxState {
  std::uint64_t tail = 0;
  std::uint64_t overflow_tail = 0;
  std::uint64_t written = 0;   // Overflow bytes up to here are in files or no longer needed.
  std::uint64_t refilled = 0;  // Overflow bytes up to here have moved on to the inbox.
  std::uint64_t letters = 0;
  std::uint64_t spilled_letters = 0;  // Those of them that have not reached the inbox.
  Binding binding = 0;  // Whose letters these are. If the permit names another, they are void.
  // The newest acceptance is published by the same store as its letter. A new agent copies it to
  // the channel's entry, in case the old one died in between.
  Accepted last;
  std::uint32_t last_sender = 0;
  std::uint16_t damaged = 0;  // Letters were lost, so all that is queued must be voided.
  Staged staged = Staged::none;
};

}  // namespace hearsay
