#include "protocol/residents/inbox.hpp"

#include <xxhash.h>

namespace hearsay {
namespace {

// So that draining a deep queue does not delay the machine's other workers. An agent that is
// behind has long turns, and with no more in each, a busy queue that once spilled could never
// drain.
constexpr std::size_t refill_after(Time gap) {
  constexpr Time kBytesPerMicrosecond = 64;
  return std::max<Time>(128 << 10, gap / kMicrosecond * kBytesPerMicrosecond);
}

std::uint64_t hash_of(Bytes payload) { return XXH3_64bits(payload.data(), payload.size()); }

// Its fields were stored one by one just now, and a wider load would wait for those stores.
void put_letterhead(const Letterhead& letter, std::byte* place) {
  const auto put = [&](const auto&... fields) {
    const auto offset = [&](const void* field) {
      return static_cast<const std::byte*>(field) - reinterpret_cast<const std::byte*>(&letter);
    };
    (copy_words<sizeof fields>(&fields, place + offset(&fields)), ...);
  };
  put(letter.length, letter.sender, letter.news_count, letter.way, letter.flags, letter.counted,
      letter.mark, letter.event, letter.arrived_at, letter.ordinal, letter.lifetime);
  constexpr std::size_t kBitFields = offsetof(Letterhead, event) + sizeof letter.event;
  copy_words<8>(reinterpret_cast<const std::byte*>(&letter) + kBitFields, place + kBitFields);
}

}  // namespace

Inbox::Inbox(Context& context, const Mailbox& mailbox, const Permit& permit)
    : context_(context),
      tuning_(context.tuning.residents),
      mailbox_(mailbox),
      worker_(permit.worker),
      state_(mailbox.port->inbox.load()),
      start_(mailbox.port->start.load()),
      head_(start_.position % (std::uint64_t{1} << 62) / 8 * 8),
      // The last agent may have begun a write that it never recorded.
      has_files_(state_.overflow_tail != 0) {
  const std::uint64_t held = state_.overflow_tail - std::max(state_.written, state_.refilled);
  const bool spills_without_overflow =
      mailbox.geometry.overflow_bytes == 0 &&
      ((state_.overflow_tail | state_.written | state_.refilled) != 0 ||
       state_.staged != Staged::none);
  if (state_.tail % 8 != 0 || state_.tail < head_ || held > mailbox.geometry.overflow_bytes ||
      std::max(state_.tail, state_.overflow_tail) >> 62 != 0 || spills_without_overflow) {
    ++context_.metrics.malformed_input;
    state_ = {
        .tail = head_, .letters = start_.letters_before, .binding = permit.binding, .last = {}};
    state_.damaged = 1;
  }
  if (state_.last.binding != 0 && state_.last_sender < context.columns &&
      mailbox.slot(state_.last_sender) != 0) {
    mailbox_.contact(state_.last_sender).accepted.store(state_.last);
  }
  if (state_.binding != permit.binding) restart(permit.binding);
}

void Inbox::forget_spill() {
  confirmed_after_ = published_;
  state_.damaged = 0;
  state_.staged = Staged::none;
  state_.refilled = state_.overflow_tail;
  state_.spilled_letters = 0;
}

void Inbox::give_up() {
  state_.letters -= std::min(state_.letters, state_.spilled_letters);
  forget_spill();
  mailbox_.port->inbox.store(state_);
  has_discarded_ = true;
}

void Inbox::restart(Binding binding) {
  state_.binding = binding;
  forget_spill();
  state_.letters = std::max(start_.letters_before,
                            std::min(state_.letters, mailbox_.port->letters_taken.load()));
  mailbox_.port->inbox.store(state_);
}

std::uint64_t Inbox::head() {
  const std::uint64_t shown = mailbox_.port->inbox_head.load(std::memory_order_acquire);
  return head_ = std::clamp(shown / 8 * 8, head_, state_.tail);
}

std::uint64_t Inbox::letters_left() const {
  return state_.letters - std::min(state_.letters, mailbox_.port->letters_taken.load());
}

std::uint64_t Inbox::unread() const {
  const std::uint64_t left = letters_left();
  return left - std::min(left, mailbox_.port->drops.void_letters.load(std::memory_order_relaxed));
}

bool Inbox::is_spent() {
  return damaged() && (context_.now >= give_up_at_ || undecided() == state_.tail);
}

bool Inbox::ring_has_room(std::size_t size) {
  const std::size_t capacity = mailbox_.geometry.inbox_bytes;
  if (state_.tail + 2 * size - head_ <= capacity) return true;
  return mailbox_.geometry.inbox_has_room(head(), state_.tail, size);
}

// Moves the tail past the place.
std::byte* Inbox::ring_place(std::size_t size) {
  const std::size_t capacity = mailbox_.geometry.inbox_bytes;
  std::size_t offset = state_.tail % capacity;
  if (size > capacity - offset) {
    std::memcpy(mailbox_.inbox + offset + offsetof(Letterhead, length), &Letterhead::kWrap, 4);
    state_.tail += capacity - std::exchange(offset, 0);
  }
  state_.tail += size;
  return mailbox_.inbox + offset;
}

std::size_t Inbox::overflow_room() const {
  const std::uint64_t oldest =
      writing_ != 0 ? state_.written : std::max(state_.written, state_.refilled);
  const std::uint64_t end = std::min(oldest + mailbox_.geometry.overflow_bytes,
                                     state_.refilled + context_.fleet.settings.spill_quota);
  return end - std::min(end, state_.overflow_tail);
}

bool Inbox::has_room(std::size_t payload_bytes) {
  const std::size_t size = letter_bytes(payload_bytes);
  if (damaged()) return false;
  return (spilled_bytes() == 0 && ring_has_room(size)) || size <= overflow_room();
}

QueueLevel Inbox::level() {
  const std::size_t ring = mailbox_.geometry.inbox_bytes;
  const std::uint64_t in_ring = state_.tail - head();
  QueueLevel level{.read = head_, .queued = in_ring + spilled_bytes(), .ring = ring};
  if (damaged()) return level;
  level.room = level.largest = overflow_room();
  const std::size_t free = ring - std::min<std::uint64_t>(in_ring, ring);
  if (spilled_bytes() != 0) {
    level.freed = free;
    return level;
  }
  const std::size_t to_end = std::min(free, ring - state_.tail % ring);
  level.room += free;
  level.largest = std::max({level.largest, to_end, free - to_end});
  return level;
}

void Inbox::copy_in(std::uint64_t position, Bytes bytes) {
  if (bytes.empty()) return;
  const std::size_t capacity = mailbox_.geometry.overflow_bytes;
  const std::size_t offset = position % capacity;
  const std::size_t first = std::min(bytes.size(), capacity - offset);
  std::memcpy(mailbox_.overflow + offset, bytes.data(), first);
  std::memcpy(mailbox_.overflow, bytes.data() + first, bytes.size() - first);
}

// The position and binding are in the sum, so stale or misplaced bytes fail it too.
std::uint32_t Inbox::checksum(const Letterhead& letter, std::uint64_t payload_hash,
                              std::uint64_t position) const {
  const Bytes head = std::as_bytes(std::span(&letter, 1)).subspan(sizeof letter.checksum);
  const std::uint64_t seed = payload_hash ^ position ^ state_.binding;
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(head.data(), head.size(), seed));
}

[[gnu::flatten]] void Inbox::append(const Letterhead& letter, Bytes payload) {
  const std::size_t size = letter_bytes(payload.size());
  ++state_.letters;
  if (spilled_bytes() == 0 && ring_has_room(size)) {
    std::byte* place = ring_place(size);
    prefetch_to_write(place + 2048, size);
    copy_bytes(payload, place + sizeof letter);
    put_letterhead(letter, place);
    return;
  }
  if (spilled_bytes() == 0) mailbox_.port->spilled_since.store(letter.arrived_at);
  Letterhead summed = letter;
  summed.checksum = checksum(letter, hash_of(payload), state_.overflow_tail);
  copy_in(state_.overflow_tail, std::as_bytes(std::span(&summed, 1)));
  copy_in(state_.overflow_tail + sizeof letter, payload);
  state_.overflow_tail += size;
  ++state_.spilled_letters;
}

// The letter itself is later written over this one, and differs only in its verdict.
void Inbox::stage(const Letterhead& letter, Bytes body) {
  if (state_.staged != Staged::none) {
    state_.staged = Staged::torn;
    mailbox_.port->inbox.store(state_);
  }
  const InboxState before = state_;
  append(letter, body);
  const Staged where = state_.tail != before.tail ? Staged::inbox : Staged::overflow;
  state_ = before;
  state_.staged = where;
  mailbox_.port->inbox.store(state_);
}

void Inbox::publish(WorkerId sender, Mark last, std::uint64_t count) {
  const Accepted before = mailbox_.contact(sender).accepted.live();
  const auto counted_on = [&](bool goes_on, std::uint32_t from) {
    return static_cast<std::uint32_t>(
        std::min<std::uint64_t>((goes_on ? from : 0) + count, UINT32_MAX));
  };
  const bool has_same_owner =
      last.incarnation == before.mark.incarnation ||
      context_.view.is_of(context_.view.id_at(sender, last.incarnation), before.mark.incarnation);
  state_.last = {state_.binding, last, before.letters + count,
                 counted_on(before.binding == state_.binding, before.of_binding),
                 counted_on(has_same_owner, before.of_owner)};
  state_.last_sender = sender;
  published_ += count;
  last_arrival_ = context_.now;
  state_.staged = Staged::none;
  mailbox_.port->inbox.store(state_);
  mailbox_.contact(sender).accepted.store(state_.last);
  set_outranked(sender, false);
}

void Inbox::follow_reader() {
  const std::uint64_t open = state_.letters - mailbox_.port->letters_settled.load();
  // After that load, so that it covers any letter there that was skipped or rejected.
  const bool has_gaps = mailbox_.port->drops.any.load() != 0;
  if (!has_gaps && open <= published_) confirmed_ = published_ - open;
}

// False if some of the bytes are only in the files.
bool Inbox::copy_out(std::uint64_t position, std::span<std::byte> into) const {
  if (position < state_.written) {
    const std::size_t count = std::min<std::uint64_t>(into.size(), state_.written - position);
    if (reading_ || position < window_start_ ||
        position + count > window_start_ + window_.bytes.size()) {
      return false;
    }
    std::memcpy(into.data(), window_.bytes.data() + (position - window_start_), count);
    into = into.subspan(count);
    position += count;
  }
  const std::size_t capacity = mailbox_.geometry.overflow_bytes;
  while (!into.empty()) {
    const std::size_t count = std::min(into.size(), capacity - position % capacity);
    std::memcpy(into.data(), mailbox_.overflow + position % capacity, count);
    into = into.subspan(count);
    position += count;
  }
  return true;
}

void Inbox::note_damage() {
  state_.damaged = 1;
  // Stored before any letter is voided, so that a new agent voids the rest.
  mailbox_.port->inbox.store(state_);
  give_up_at_ = context_.now + tuning_.damaged_queue_grace;
  ++context_.metrics.spills_damaged;
  context_.warn("the spilled queue of worker " + std::to_string(worker_) +
                " cannot be read back: its messages fail back to their senders");
}

bool Inbox::refill_one() {
  // Otherwise two stalled queues would read their first letters for ever, in turn.
  if (next_size_ != 0 && context_.plan.shares_read_window && !ring_has_room(next_size_))
    return false;
  next_size_ = 0;
  Letterhead letter;
  if (!copy_out(state_.refilled, std::as_writable_bytes(std::span(&letter, 1)))) {
    start_read(state_.refilled, User::refill);
    return false;
  }
  const std::size_t size = letter_bytes(letter.length);
  if (letter.length > mailbox_.geometry.largest_body() || size > spilled_bytes()) {
    note_damage();
    return false;
  }
  mailbox_.port->spilled_since.store(letter.arrived_at, std::memory_order_relaxed);
  if (!ring_has_room(size)) {
    next_size_ = size;
    return false;
  }
  const std::uint64_t tail = state_.tail;
  std::byte* place = ring_place(size);
  const std::span payload(place + sizeof letter, letter.length);
  const bool present = copy_out(state_.refilled + sizeof letter, payload);
  if (!present || letter.checksum != checksum(letter, hash_of(payload), state_.refilled)) {
    state_.tail = tail;
    present ? note_damage() : start_read(state_.refilled, User::refill);
    return false;
  }
  std::memcpy(place, &letter, sizeof letter);
  state_.refilled += size;
  --state_.spilled_letters;
  return true;
}

void Inbox::start_read(std::uint64_t position, User user) {
  if (window_user_ != User::none && window_user_ != user) return;
  // A refill keeps its turn while a check is under way, or a sweep could take every one.
  if (user == User::refill) window_user_ = user;
  if (checking_to_ != 0 || std::exchange(reading_, true)) return;
  read_at_ = context_.now;
  window_user_ = user;
  window_start_ = position;
  read_when_due();
}

// A queue that nobody reads would otherwise not miss its files until somebody did.
void Inbox::start_check() {
  if (reading_ || checking_to_ != 0 || context_.now < check_at_) return;
  check_at_ = context_.now + tuning_.spill_check_gap;
  const std::uint64_t from = window_start_ > state_.refilled
                                 ? state_.refilled
                                 : std::max(state_.refilled, window_start_ + window_.bytes.size());
  if (from >= state_.written) return;
  checking_to_ = state_.written;
  read_at_ = context_.now;
  context_.host.spill_check(worker_, from, checking_to_ - from);
}

void Inbox::on_read(SpillEnd end) {
  if (const std::uint64_t checked_to = std::exchange(checking_to_, 0)) {
    if (end == SpillEnd::failed && checked_to > state_.refilled && !damaged()) note_damage();
    return;
  }
  reading_ = end == SpillEnd::put_off;
  if (reading_) read_again_at_ = context_.now + kReadAgainAfter;
  if (end != SpillEnd::failed) return;
  window_.give_up();
  if (window_start_ >= state_.refilled && !damaged()) note_damage();
}

// It keeps the time of its first try, so one that is refused or kept waiting for long shows as a
// hung disk.
void Inbox::read_when_due() {
  read_again_at_ = kEndOfTime;
  reading_ = window_start_ >= state_.refilled;
  if (!reading_) return window_.give_up();
  if (!window_.take(context_.plan.shares_read_window)) {
    read_again_at_ = context_.now;
    return;
  }
  std::size_t most = mailbox_.geometry.read_window_bytes();
  window_.bytes.reserve(most);
  // What the ring cannot take now would be lost with the window, and read again.
  if (context_.plan.shares_read_window && window_user_ == User::refill) {
    const std::size_t room = mailbox_.geometry.inbox_bytes - (state_.tail - head());
    most = std::min(most, room + sizeof(Letterhead));
  }
  window_.bytes.resize(std::min<std::uint64_t>(most, state_.written - window_start_));
  context_.host.spill_read(worker_, window_start_, window_.bytes);
}

void Inbox::discard_read() {
  if (std::exchange(discarded_, state_.refilled) == state_.refilled || !has_files_) return;
  context_.host.spill_discard(worker_, discarded_, false);
}

// A short burst never touches the disk.
void Inbox::start_write() {
  if (writing_ != 0 || context_.now < write_again_at_) return;
  const std::size_t capacity = mailbox_.geometry.overflow_bytes;
  const std::uint64_t start = std::max(state_.written, state_.refilled);
  if (state_.overflow_tail - start < capacity / 6) return;
  const std::uint64_t quota = context_.fleet.settings.spill_quota;
  // The files keep bytes that were read for a while, but never at the cost of the quota.
  if (state_.overflow_tail - discarded_ > quota) discard_read();
  state_.written = start;
  writing_ = std::min<std::uint64_t>(state_.overflow_tail - start, capacity - start % capacity);
  has_files_ = true;
  written_at_ = context_.now;
  context_.host.spill_write(worker_, start, {mailbox_.overflow + start % capacity, writing_});
}

void Inbox::on_written(SpillEnd end) {
  const std::size_t count = std::exchange(writing_, 0);
  if (end != SpillEnd::done) {
    ++context_.metrics.spill_failures;
    check_at_ = 0;
    write_again_at_ = context_.now + 500 * kMillisecond;
    return;
  }
  context_.metrics.spill_bytes_written += count;
  state_.written += count;
  mailbox_.port->inbox.store(state_);
}

Time Inbox::disk_wait() const {
  const Time since =
      std::min(writing_ != 0 ? written_at_ : context_.now, is_reading() ? read_at_ : context_.now);
  return context_.awake.time_since(since, context_.now);
}

void Inbox::watch_disk() {
  const bool is_hung = disk_wait() >= tuning_.hung_disk_after;
  if (std::exchange(disk_is_hung_, is_hung) || !is_hung) return;
  ++context_.metrics.spill_stalls;
  context_.warn("the disk of the state folder does not answer: the spilled queue of worker " +
                std::to_string(worker_) + " waits for it");
}

bool Inbox::advance(bool keeps_up) {
  if (has_files_) watch_disk();
  if (context_.now >= read_again_at_) read_when_due();
  const bool has_discarded = std::exchange(has_discarded_, false);
  if (has_discarded) mailbox_.port->inbox.store(state_);
  const bool has_refilled = refill(keeps_up);
  if (window_user_ == User::refill && !is_reading() && !can_advance_) window_user_ = User::none;
  if (context_.plan.shares_read_window && window_user_ == User::none && !reading_ &&
      window_.is_wanted())
    window_.give_up();
  // A worker that has stopped receiving waits to hear that nothing is left.
  return has_refilled || has_discarded;
}

bool Inbox::refill(bool keeps_up) {
  can_advance_ = false;
  if (damaged()) return false;
  if (spilled_bytes() == 0) {
    if (has_files_ && !uses_disk()) {
      context_.host.spill_discard(worker_, state_.refilled, true);
      has_files_ = false;
      window_.give_up();
    }
    return false;
  }
  const std::uint64_t before = state_.refilled;
  const std::size_t most = refill_after(context_.now - std::exchange(refilled_at_, context_.now));
  while (!damaged() && spilled_bytes() != 0 && !can_advance_ && refill_one()) {
    can_advance_ = state_.refilled - before >= most;
  }
  if (state_.refilled != before) mailbox_.port->inbox.store(state_);
  if (state_.refilled - discarded_ >= tuning_.spill_discard_step) discard_read();
  start_check();
  if (!keeps_up || has_files_) start_write();
  return state_.refilled != before;
}

}  // namespace hearsay
