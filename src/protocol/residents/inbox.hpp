// One worker's queue of unread messages: a ring that the worker reads, and behind it an overflow
// ring and files, for as long as the first is full.
#pragma once

#include "protocol/common/context.hpp"
#include "protocol/common/worker_set.hpp"
#include "protocol/residents/room_grants.hpp"
#include "protocol/residents/spill_end.hpp"

namespace hearsay {

class Inbox {
 public:
  // Carries on from the state that the mailbox holds.
  Inbox(Context& context, const Mailbox& mailbox, const Permit& permit);

  [[nodiscard]] bool has_room(std::size_t payload_bytes);
  [[nodiscard]] QueueLevel level();
  // A note about a sender, which lasts until its next letter is published. See `OwnClaims`.
  [[nodiscard]] bool is_outranked(WorkerId sender) const {
    return sender / kBlockCells < outranked_.blocks() && outranked_.has(sender);
  }
  void set_outranked(WorkerId sender, bool is_so) {
    if (is_so) outranked_.grow(context_.columns);
    if (is_so != is_outranked(sender)) is_so ? outranked_.add(sender) : outranked_.remove(sender);
  }
  // Starts loading what `append` and `publish` will change.
  void expect_letter() const {
    prefetch_to_write(mailbox_.inbox + state_.tail % mailbox_.geometry.inbox_bytes,
                      kSendBlockBytes);
    prefetch_to_write(&mailbox_.port->inbox, sizeof mailbox_.port->inbox);
    prefetch_line(&mailbox_.port->inbox_head);
    prefetch_line(&mailbox_.port->agent_redo);
  }
  // There must be room. Nobody sees the letter until `publish`.
  void append(const Letterhead& letter, Bytes payload);
  // Writes the next letter without showing it, for the next agent to find if this one dies first.
  void stage(const Letterhead& letter, Bytes body);
  // Reads the letter that the last agent staged. False if there is none, or it is not whole.
  bool read_staged(Letterhead& letter, std::vector<std::byte>& body) const;
  // Shows the letters, and records their acceptance, with one store.
  void publish(WorkerId sender, Mark last, std::uint64_t count);

  // The number of the last letter published. Unlike `InboxState::letters`, it never goes back.
  [[nodiscard]] std::uint32_t serial() const { return static_cast<std::uint32_t>(published_); }
  // Takes in how far the worker has confirmed every letter.
  void follow_reader();
  // Whether that covers so many letters up to this one. If not, only their contact can tell.
  [[nodiscard]] bool has_confirmed(std::uint32_t serial, std::uint32_t count) const {
    const std::uint64_t last = published_ - (this->serial() - serial);
    return last <= confirmed_ && last >= confirmed_after_ + count;
  }

  // Moves letters to and from the disk. Returns whether any reached the worker's ring. While
  // the worker `keeps_up`, nothing is written, since it will soon have read it.
  bool advance(bool keeps_up);
  // Whether `advance` has more to do at once.
  [[nodiscard]] bool can_advance() const { return can_advance_; }
  void on_written(SpillEnd end);
  void on_read(SpillEnd end);

  // Forgets what has not reached the worker's ring, and starts that queue.
  void restart(Binding binding);
  // Letters were lost. The queue takes no more until it is given up.
  [[nodiscard]] bool damaged() const { return state_.damaged != 0; }
  // It is damaged, and the worker has read its ring or taken too long over that.
  [[nodiscard]] bool is_spent();
  // Forgets what has not reached the ring, and takes letters again. All must be void.
  void give_up();
  [[nodiscard]] bool is_reading() const { return reading_ || checking_to_ != 0; }
  [[nodiscard]] bool uses_disk() const { return writing_ != 0 || is_reading(); }

  // For how long the disk has left a read or write unanswered.
  [[nodiscard]] Time disk_wait() const;
  [[nodiscard]] bool disk_is_hung() const { return disk_is_hung_; }

  [[nodiscard]] const InboxState& state() const { return state_; }
  // The letters that the worker has yet to reach, and how many of them are not void.
  [[nodiscard]] std::uint64_t letters_left() const;
  [[nodiscard]] std::uint64_t unread() const;
  [[nodiscard]] std::uint64_t unread_from(WorkerId sender) const;
  // Adds every sender for which that may not be 0, and leaves the list in order, without repeats.
  void list_senders(std::vector<WorkerId>& senders);
  // Where the first letter starts that it has neither handed over nor skipped. It may have taken
  // it.
  [[nodiscard]] std::uint64_t undecided();
  // Says where the next reader begins: after the last one if it `takes_over`, and else at the end.
  // Returns how many letters it finds.
  std::uint64_t place_reader(bool takes_over);
  [[nodiscard]] bool is_at_start() { return undecided() == start_.position; }
  // No letter was queued later.
  [[nodiscard]] Time last_arrival() const { return last_arrival_; }
  // The last message from the sender that the worker has taken, or is taking this moment.
  [[nodiscard]] Mark handed_over(WorkerId sender) const;
  // Reads and checks the head of a spilled letter. False if it is damaged, or has yet to be read
  // from the files: then try again in a later turn. Call `end_look` after the last.
  bool look_in_spill(std::uint64_t position, Letterhead& letter);
  void end_look();
  // Forgets the oldest spilled letter, which must be void. `advance` publishes that.
  void discard_first_spilled(const Letterhead& letter);
  // Reads the head of the ring's letter at `position`, and returns where the next starts.
  std::uint64_t look_in_ring(std::uint64_t position, Letterhead& letter) const;
  [[nodiscard]] std::uint64_t spilled_bytes() const {
    return state_.overflow_tail - state_.refilled;
  }
  // The letter that `look_in_ring` has just read, given where the next starts.
  [[nodiscard]] std::byte* ring_letter(std::uint64_t next, const Letterhead& letter) const;
  // It can be too long while the oldest letter is on disk, but never too short.
  [[nodiscard]] Time oldest_age();

 private:
  [[nodiscard]] QueueStart first_unread();
  std::uint64_t head();
  // Where the worker's next letter starts.
  [[nodiscard]] std::uint64_t taken();
  [[nodiscard]] bool ring_has_room(std::size_t size);
  [[nodiscard]] std::size_t overflow_room() const;
  std::byte* ring_place(std::size_t size);
  void copy_in(std::uint64_t position, Bytes bytes);
  bool copy_out(std::uint64_t position, std::span<std::byte> into) const;
  [[nodiscard]] std::uint32_t checksum(const Letterhead& letter, std::uint64_t payload_hash,
                                       std::uint64_t position) const;
  bool refill(bool keeps_up);
  bool refill_one();
  // Lets the disk have back what has been read.
  void discard_read();
  void start_write();
  enum class User : std::uint8_t { none, refill, sweep };
  void start_read(std::uint64_t position, User user);
  [[nodiscard]] std::optional<std::uint64_t> hash_spilled(std::uint64_t position,
                                                          std::size_t count) const;
  void read_when_due();
  void start_check();
  void watch_disk();
  void note_damage();
  void forget_spill();

  Context& context_;
  const ResidentTuning& tuning_;
  Mailbox mailbox_;
  WorkerId worker_;
  InboxState state_;
  QueueStart start_;
  WorkerSet outranked_;
  std::uint64_t head_;
  // In serial numbers. The letters after the second and up to the third were confirmed.
  std::uint64_t published_ = 0;
  std::uint64_t confirmed_after_ = 0;
  std::uint64_t confirmed_ = 0;
  Time last_arrival_ = context_.now;
  Time give_up_at_ = 0;
  std::uint64_t void_until_ = 0;  // The ring's letters before this are void or taken.
  bool can_advance_ = false;
  Time refilled_at_ = 0;

  std::size_t writing_ = 0;
  Time written_at_ = 0;  // When the last write began,
  Time read_at_ = 0;     // and the last read or check.
  bool disk_is_hung_ = false;
  Time write_again_at_ = 0;
  std::uint64_t discarded_ = 0;
  bool has_files_;
  Time check_at_ = 0;
  std::uint64_t checking_to_ = 0;  // 0 unless a check is under way.
  // A window of the files, which starts at a letter.
  bool reading_ = false;
  Time read_again_at_ = kEndOfTime;  // A read that was put off counts as under way until then.
  ReadWindows::Claim window_{context_.read_windows};
  std::size_t next_size_ = 0;  // Of the first spilled letter, if the ring had no room for that.
  std::uint64_t window_start_ = 0;
  // Refilling and sweeping take turns at the window, each until it has used up what it read.
  User window_user_ = User::none;
  bool has_discarded_ = false;
};

}  // namespace hearsay
