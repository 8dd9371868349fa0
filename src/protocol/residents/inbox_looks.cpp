// The part of `Inbox` that looks at letters where they lie, for sweeps and reports.
#include <xxhash.h>

#include <numeric>

#include "protocol/residents/inbox.hpp"

namespace hearsay {

std::uint64_t Inbox::unread_from(WorkerId sender) const {
  const Contact& contact = mailbox_.contact(sender);
  const Accepted accepted = contact.accepted.load();
  if (accepted.binding != state_.binding) return 0;
  const Reading read = contact.read.load();
  const Place passed = std::ranges::max(
      {Place{read.mark, read.ordinal}, contact.drops.skipped.load(), contact.drops.voided.load()},
      {}, &Place::mark);
  return std::min<std::uint64_t>(static_cast<std::uint32_t>(accepted.letters - passed.ordinal),
                                 accepted.of_binding);
}

// By the letters or by the ids, whichever are fewer.
void Inbox::list_senders(std::vector<WorkerId>& senders) {
  const std::size_t most = senders.size() + context_.columns;
  bool is_whole = spilled_bytes() == 0 && letters_left() < context_.columns;
  Letterhead letter;
  for (std::uint64_t at = undecided(); is_whole && at < state_.tail;) {
    at = look_in_ring(at, letter);
    is_whole = letter.sender < context_.columns && senders.size() < most;
    if (is_whole) senders.push_back(letter.sender);
  }
  if (!is_whole) {
    senders.resize(context_.columns);
    return std::iota(senders.begin(), senders.end(), WorkerId{0});
  }
  std::ranges::sort(senders);
  senders.erase(std::unique(senders.begin(), senders.end()), senders.end());
}

std::uint64_t Inbox::taken() {
  return std::clamp(mailbox_.port->inbox_taken.load() / 8 * 8, head(), state_.tail);
}

std::uint64_t Inbox::undecided() {
  const std::uint64_t recorded = mailbox_.port->inbox_read.load() / 8 * 8;
  return std::clamp(recorded, head(), state_.tail);
}

std::uint64_t Inbox::place_reader(bool takes_over) {
  start_ = takes_over ? first_unread() : QueueStart{state_.tail, state_.letters};
  head_ = start_.position;
  confirmed_after_ = published_;
  mailbox_.port->letters_settled.store(0);
  mailbox_.port->start.store(start_);
  return state_.letters - start_.letters_before;
}

// The reader may have died between recording a letter and moving its counts past it.
QueueStart Inbox::first_unread() {
  QueueStart start{undecided(), state_.letters - std::min(state_.letters, state_.spilled_letters)};
  Letterhead letter;
  if (start.position < state_.tail) {
    const std::uint64_t next = look_in_ring(start.position, letter);
    if (letter.sender < context_.columns) {
      const Contact contact = mailbox_.contact(letter.sender);
      if (letter.mark <= std::max(contact.read.load().mark, contact.drops.skipped.load().mark))
        start.position = std::min(next, state_.tail);
    }
  }
  for (std::uint64_t at = start.position; at < state_.tail && start.letters_before != 0;
       at = look_in_ring(at, letter)) {
    --start.letters_before;
  }
  return start;
}

// The worker can change the ring, so this stays inside it whatever it holds.
std::uint64_t Inbox::look_in_ring(std::uint64_t position, Letterhead& letter) const {
  const std::size_t capacity = mailbox_.geometry.inbox_bytes;
  const std::size_t offset = position % capacity;
  std::memcpy(&letter, mailbox_.inbox + offset, sizeof letter);
  if (letter.length == Letterhead::kWrap) {
    position += capacity - offset;
    std::memcpy(&letter, mailbox_.inbox, sizeof letter);
  }
  letter.arrived_at = std::clamp<Time>(letter.arrived_at, 0, context_.now);
  return position + letter_bytes(letter.length);
}

std::byte* Inbox::ring_letter(std::uint64_t next, const Letterhead& letter) const {
  return mailbox_.inbox + (next - letter_bytes(letter.length)) % mailbox_.geometry.inbox_bytes;
}

bool Inbox::read_staged(Letterhead& letter, std::vector<std::byte>& body) const {
  const std::size_t largest = mailbox_.geometry.largest_body();
  if (state_.staged == Staged::inbox) {
    const std::byte* place = ring_letter(look_in_ring(state_.tail, letter), letter) + sizeof letter;
    if (letter.length > largest || place + letter.length > mailbox_.overflow) return false;
    body.assign(place, place + letter.length);
    return true;
  }
  const std::uint64_t position = state_.overflow_tail;
  if (state_.staged != Staged::overflow ||
      !copy_out(position, std::as_writable_bytes(std::span(&letter, 1))) || letter.length > largest)
    return false;
  body.resize(letter.length);
  return copy_out(position + sizeof letter, body);
}

Time Inbox::oldest_age() {
  void_until_ = std::max(void_until_, taken());
  if (unread() == 0) return 0;
  // Only the worker removes void letters from the ring.
  for (Letterhead letter; void_until_ < state_.tail;) {
    const std::uint64_t next = look_in_ring(void_until_, letter);
    if (mailbox_.port->drops.any.load() == 0 || letter.sender >= context_.columns ||
        letter.mark > mailbox_.contact(letter.sender).drops.voided.live().mark) {
      return context_.now - letter.arrived_at;
    }
    void_until_ = std::min(next, state_.tail);
  }
  const Time since = mailbox_.port->spilled_since.load(std::memory_order_relaxed);
  return spilled_bytes() == 0 ? 0 : context_.now - std::clamp<Time>(since, 0, context_.now);
}

// The worker takes a letter, records it, and only then moves `inbox_read`. So at most the letter
// between the two is unrecorded. Whatever it takes after this look sees all that was voided
// before.
Mark Inbox::handed_over(WorkerId sender) const {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const std::uint64_t taken = mailbox_.port->inbox_taken.load();
  const std::uint64_t recorded = mailbox_.port->inbox_read.load() / 8 * 8;
  const Mark read = mailbox_.contact(sender).read.load().mark;
  if (recorded >= taken) return read;
  Letterhead letter;
  look_in_ring(std::max(recorded, head_), letter);
  return letter.sender == sender ? std::max(read, letter.mark) : read;
}

// Nothing if some of the bytes are only in the files.
std::optional<std::uint64_t> Inbox::hash_spilled(std::uint64_t position, std::size_t count) const {
  std::array<std::byte, 4096> piece;
  if (count <= piece.size()) {
    if (!copy_out(position, std::span(piece).first(count))) return std::nullopt;
    return XXH3_64bits(piece.data(), count);
  }
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  if (XXH3_64bits_reset(state.get()) != XXH_OK) return std::nullopt;
  for (std::size_t done = 0; done < count; done += piece.size()) {
    const std::span part = std::span(piece).first(std::min(piece.size(), count - done));
    if (!copy_out(position + done, part)) return std::nullopt;
    XXH3_64bits_update(state.get(), part.data(), part.size());
  }
  return XXH3_64bits_digest(state.get());
}

bool Inbox::look_in_spill(std::uint64_t position, Letterhead& letter) {
  if (copy_out(position, std::as_writable_bytes(std::span(&letter, 1)))) {
    const bool fits = letter.length <= mailbox_.geometry.largest_body() &&
                      letter_bytes(letter.length) <= state_.overflow_tail - position;
    const auto hash = fits ? hash_spilled(position + sizeof letter, letter.length) : std::nullopt;
    if (hash && letter.checksum == checksum(letter, *hash, position)) return true;
    if (hash || !fits) {
      note_damage();
      return false;
    }
  }
  if (window_user_ == User::sweep && !reading_) {
    end_look();
  } else {
    start_read(position, User::sweep);
  }
  return false;
}

void Inbox::end_look() {
  if (window_user_ == User::sweep) window_user_ = User::none;
}

void Inbox::discard_first_spilled(const Letterhead& letter) {
  state_.refilled += letter_bytes(letter.length);
  mailbox_.port->spilled_since.store(letter.arrived_at, std::memory_order_relaxed);
  --state_.letters;
  --state_.spilled_letters;
  has_discarded_ = true;
}

}  // namespace hearsay
