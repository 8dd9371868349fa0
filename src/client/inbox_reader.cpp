#include "client/inbox_reader.hpp"

#include "base/error.hpp"
#include "client/confirmed_ahead.hpp"
#include "client/public_ids.hpp"
#include "client/skipping.hpp"

namespace hearsay {
namespace {

Result<> not_received() {
  return fail(Errc::invalid_argument, "this incarnation has not received that message");
}

// Nothing for all workers, present and to come.
std::optional<std::vector<WorkerId>> named_subjects(const View& view, const NewsSubjects& columns) {
  if (std::ranges::all_of(columns, [](std::uint64_t word) { return ~word == 0; }))
    return std::nullopt;
  std::vector<WorkerId> ids;
  for (std::size_t block = 0; block < columns.size(); ++block) {
    for_each_bit(columns[block],
                 [&](std::size_t cell) { ids.push_back(view.id_at(block * kBlockCells + cell)); });
  }
  std::ranges::sort(ids);
  return ids;
}

}  // namespace

InboxReader::InboxReader(Tenancy& tenancy, const Mailbox& mailbox, const SpareMemory& spare)
    : tenancy_(tenancy), mailbox_(mailbox), retired_(mailbox, spare) {
  mailbox_.port->letters_taken.store(start_.letters_before);
  mailbox_.port->inbox_head.store(head_);
  mailbox_.port->inbox_taken.store(head_);
  mailbox_.port->inbox_read.store(head_);
  if (tenancy.permit.queue.phase != QueuePhase::read && mailbox.track != Track::reply)
    letters_to_pass_ = 0;
  if (mailbox.track == Track::ordinary)
    subjects_ = named_subjects(view_, mailbox.header->news_subjects);
}

bool InboxReader::has_message(Time now) {
  if (head_ >= tail_) {
    tail_ = mailbox_.port->inbox.read([](const InboxState& state) { return state.tail; });
    if (head_ < tail_) expect_contacts();
  }
  return head_ < tail_ && (letters_to_pass_ == UINT64_MAX || !is_next_for_successor()) &&
         !is_gap_log_full(mailbox_) &&
         (next_letterhead().lifetime == 0 || !awaits_clock_check(now));
}

// There must be a next letter.
inline Letterhead InboxReader::next_letterhead() const {
  Letterhead letter;
  std::memcpy(&letter.length, mailbox_.inbox + head_offset_ + offsetof(Letterhead, length),
              sizeof letter.length);
  std::memcpy(&letter, mailbox_.inbox + (letter.length == Letterhead::kWrap ? 0 : head_offset_),
              sizeof letter);
  return letter;
}

// The next letter's life may have ended in a pause that nothing has shown yet, so it waits for a
// neighbour's word. Not for long: it holds up the whole queue, and most likely no pause has been.
[[gnu::noinline]] bool InboxReader::awaits_clock_check(Time now) const {
  constexpr Time kLongestAwaited = 1500 * kMillisecond;
  const Time unchecked = view_.unchecked_for(now);
  if (unchecked == 0 || unchecked >= kLongestAwaited) return false;
  const Letterhead letter = next_letterhead();
  return now < letter.expires_at() && is_from_afar(letter);
}

[[gnu::noinline]] bool InboxReader::may_have_expired(const Letterhead& letter, Time now) const {
  if (view_.unchecked_for(now) != 0 && is_from_afar(letter)) return true;
  return view_.is_unsure(letter.arrived_at) &&
         letter.expires_at() - view_.header->unsure_time.load() <= now;
}

// A sender on this machine was paused too, and so was its deadline.
bool InboxReader::is_from_afar(const Letterhead& letter) const {
  if (letter.sender >= view_.column_count()) return true;
  const Home home = view_.within(tenancy_.page_budget).column(letter.sender).homes[0].load();
  return home.machine != view_.header->machine || home.since() > letter.arrived_at;
}

void InboxReader::end_last_payload() {
  if (!in_hand_from_) return;
  free_inbox();
  note_heard(*in_hand_from_);
  in_hand_from_.reset();
}

void InboxReader::free_inbox() {
  mailbox_.port->inbox_head.store(head_, std::memory_order_release);
  tenancy_.ring_reasons |= kRingForRest;
  if (head_ < tail_ && head_ - freed_when_rung_ < mailbox_.geometry.inbox_bytes / 4) return;
  freed_when_rung_ = head_;
  tenancy_.ring_reasons |= kRingForRoom;
}

// Among thousands of senders, the next one's contact is seldom in the cache.
void InboxReader::prefetch_next_contact() const {
  StoredWorker sender = 0;
  std::memcpy(&sender, mailbox_.inbox + head_offset_ + offsetof(Letterhead, sender), sizeof sender);
  if (sender < view_.column_count()) prefetch(&mailbox_.arrivals[mailbox_.slot(sender)]);
}

// A worker that wakes finds a few letters. Each contact is at the end of two misses, which are
// made to overlap.
void InboxReader::expect_contacts() {
  prefetch_letters();
  std::array<StoredWorker, kMostExpected> senders{};
  std::size_t count = 0;
  const std::size_t end =
      std::min<std::uint64_t>(head_offset_ + (tail_ - head_), mailbox_.geometry.inbox_bytes);
  for (std::size_t at = head_offset_; at + sizeof(Letterhead) <= end && count < senders.size();) {
    Letterhead letter;
    std::memcpy(&letter, mailbox_.inbox + at, sizeof letter);
    if (letter.length == Letterhead::kWrap || letter.sender == last_sender_ ||
        letter.sender >= view_.column_count())
      break;
    senders[count++] = letter.sender;
    prefetch_line(&mailbox_.peers(letter.sender).slots[letter.sender % kBlockCells]);
    at += letter_bytes(letter.length);
  }
  for (const StoredWorker sender : std::span(senders).first(count))
    prefetch(&mailbox_.arrivals[mailbox_.slot(sender)]);
}

// The agent's core wrote them last. What lies past the tail is left with it.
void InboxReader::prefetch_letters() {
  const std::uint64_t end = std::min(head_ + 2 * kMostPrefetchBytes, tail_);
  const std::uint64_t lap = head_ - head_offset_;
  for (prefetched_ = std::max(prefetched_, head_); prefetched_ < end; prefetched_ += kCacheLine)
    prefetch_line(mailbox_.inbox + (prefetched_ - lap));
}

// The one place where a letter is handed over. Null if there is none.
const std::byte* InboxReader::take_letter(Time now) {
  const std::size_t capacity = mailbox_.geometry.inbox_bytes;
  const auto length_at = [&](std::size_t offset) {
    std::uint32_t length = 0;
    std::memcpy(&length, mailbox_.inbox + offset + offsetof(Letterhead, length), sizeof length);
    return length;
  };
  if (!has_message(now)) return nullptr;
  std::size_t offset = head_offset_;
  // The agent publishes a wrap together with the letter after it.
  if (length_at(offset) == Letterhead::kWrap) head_ += capacity - std::exchange(offset, 0);
  const std::size_t size = letter_bytes(length_at(offset));
  head_ += size;
  head_offset_ = offset + size < capacity ? offset + size : 0;
  // The agent voids a channel before it looks here, and the worker looks for that afterwards.
  mailbox_.port->inbox_taken.store(head_);
  return mailbox_.inbox + offset;
}

// Moves what is in hand from the contact's last sender out of the contact. A retired sender may
// still run behind a cut, so `confirmed` passes those messages only as a gap.
[[gnu::noinline]] void InboxReader::set_aside(WorkerId column) {
  const Contact contact = mailbox_.contact_at(mailbox_.slot(column));
  const Reading read = contact.read.live();
  const Mark confirmed = contact.confirmed.live();
  if (read.reader != incarnation() || confirmed >= read.mark) return;
  const WorkerId sender = hearsay::public_id(column, read.reuses);
  retired_.add({incarnation(), confirmed, read.mark, sender});
  note_rejected(sender, confirmed, read.mark);
  contact.confirmed.store(read.mark);
}

void InboxReader::set_aside_retired() {
  for (WorkerId column = 0; has_unsettled() && column < view_.column_count(); ++column) {
    if (view_.is_retired(column) && mailbox_.slot(column) != 0 &&
        mailbox_.contact(column).read.live().reuses <= view_.owner(column).reuses)
      set_aside(column);
  }
}

void InboxReader::note_reading(const Letterhead& letter) {
  const Contact contact = mailbox_.contact(letter.sender);
  const Reading before = contact.read.live();
  if (mailbox_.track != Track::reply && before.reader != 0 &&
      before.mark.incarnation != letter.mark.incarnation) {
    static const Column kUnmapped{};
    const Column& sender = letter.sender < view_.column_count()
                               ? view_.within(tenancy_.page_budget).column(letter.sender)
                               : kUnmapped;
    contact.read_earlier.store(mailbox_.track, before, sender.lasting.copy());
  }
  if (before.reuses != letter.reuses) set_aside(letter.sender);
  // With nothing unsettled, `confirmed` moves up to this letter, so that a successor can tell which
  // were in hand. All that it passes must have been logged as gaps.
  const Mark confirmed = contact.confirmed.live();
  if (const Mark previous{letter.mark.incarnation, letter.mark.number - 1};
      previous > confirmed && (before.reader != incarnation() || confirmed == before.mark)) {
    if (before.reader >= tenancy_.permit.binding)
      log_left_unsettled(mailbox_, letter.sender, confirmed, before.mark);
    contact.confirmed.store(previous);
  }
  unconfirmed_.add(letter.public_sender(), before.reader == incarnation() ? before.mark : Mark{},
                   letter.mark);
  const bool goes_on =
      before.reader == incarnation() && before.mark.incarnation == letter.mark.incarnation;
  contact.read.store({incarnation(), letter.mark, letter.event, letter.send_count, letter.ordinal,
                      reuses_of(letter.public_sender()),
                      goes_on ? before.began_after : letter.mark.number - 1});
  pass_letter();
}

void InboxReader::pass_letter() {
  mailbox_.port->letters_taken.store(start_.letters_before + ++letters_passed_,
                                     std::memory_order_release);
  mailbox_.port->inbox_read.store(head_, std::memory_order_release);
}

// Skips the letters that are dropped. Null if none is left.
const std::byte* InboxReader::take_live_letter(Letterhead& letter, Time& now) {
  while (const std::byte* const place = take_letter(now)) {
    std::memcpy(&letter, place, sizeof letter);
    if (!may_be_dropped(mailbox_, letter)) return place;
    now = tenancy_.exact(now);
    if (!skip_if_dropped(mailbox_, letter, place, now)) {
      if (is_gap_log_full(mailbox_)) tenancy_.ring_reasons |= kRingForSends;
      return place;
    }
    // A long run of them must not look like a stall.
    mailbox_.header->life.store(now, std::memory_order_relaxed);
    pass_letter();
    free_inbox();
    mailbox_.port->heard.mark(letter.sender);
  }
  return nullptr;
}

// Takes the entries off the last payload.
News InboxReader::news_of(const Letterhead& letter) {
  News news{letter.flags.verdict, letter.news_count, letter.flags.exact};
  if (letter.flags.has_entries) {
    last_payload_ =
        take_news_entries(last_payload_, letter.mark.incarnation, news_entries_, news.entries_cut);
    if (view_.header->reuses_ids.load() != 0) make_public(view_, news_entries_);
    std::erase_if(news_entries_, [&](const News::Entry& entry) {
      return subjects_ && !std::ranges::binary_search(*subjects_, entry.worker);
    });
    news.entries = news_entries_;
  }
  if (mailbox_.track != Track::ordinary ||
      (tenancy_.permit.binding != incarnation() &&
       letter.arrived_at <= mailbox_.header->subjects_changed_at)) {
    news.entries = {};
    news.entries_cut =
        news.verdict != News::Verdict::nothing_newer && mailbox_.header->wants_names.load() != 0;
  }
  news.entries_cut |= take_entries_dropped(mailbox_);
  return news;
}

[[gnu::flatten]] Result<Message> InboxReader::try_receive(Time now) {
  Letterhead letter;
  const std::byte* const place = take_live_letter(letter, now);
  if (place == nullptr) return fail(Errc::empty);
  prefetch_letters();
  if (std::exchange(last_sender_, letter.sender) != letter.sender && head_ < tail_)
    prefetch_next_contact();
  note_reading(letter);
  note_heard(letter.sender);
  tenancy_.note_received(letter.sender, mailbox_.track);

  in_hand_from_ = letter.sender;
  last_payload_ = {place + sizeof letter, letter.length};
  const News news = news_of(letter);
  const Label label = Label::take(last_payload_, letter.flags.label, mailbox_.track);
  last_answered_ = label.answers;
  const WorkerId from = letter.public_sender();
  const MessageId id{from, public_id(), letter.mark.incarnation, letter.mark.number,
                     mailbox_.track};
  if (label.is_request && id.track == Track::urgent) deadlines_.note(id, letter.expires_at());
  return Message{.id = id,
                 .sender = from,
                 .stamp = {letter.mark.incarnation, letter.event},
                 .send_count = letter.send_count,
                 .news = news,
                 .payload = last_payload_,
                 .may_have_expired = letter.lifetime != 0 && may_have_expired(letter, now),
                 .is_request = label.is_request,
                 .tag = label.tag,
                 .waited = letter.way.plus(std::max<Time>(now - letter.arrived_at, 0))};
}

bool InboxReader::may_have_received(const MessageId& message) const {
  const WorkerId sender = column_of(message.sender);
  if (message.receiver != public_id() || message.track != mailbox_.track ||
      sender >= view_.header->columns.load())
    return false;
  // Its contact may have been taken back.
  if (view_.is_retired(sender) || view_.is_bygone(sender, message.incarnation)) return true;
  const Reading read = mailbox_.contact(sender).read.live();
  return read.reader == incarnation() && message.number != 0 &&
         Mark{message.incarnation, message.number} <= read.mark;
}

Result<> InboxReader::confirm(const MessageId& message) {
  if (!may_have_received(message)) return not_received();
  const WorkerId sender = message.sender;
  const Mark mark{message.incarnation, message.number};
  if (tenancy_.confirm == Confirm::manual) {
    unconfirmed_.remove_through(sender, mark);
  } else if (unconfirmed_.remove(sender, mark) && !unconfirmed_.empty() &&
             unconfirmed_.before_oldest(sender).value_or(mark) < mark) {
    note_confirmed_ahead(mailbox_, column_of(sender), mark);
  }
  release_settled(sender);
  return {};
}

Result<> InboxReader::reject(const MessageId& message) {
  if (!may_have_received(message)) return not_received();
  const WorkerId sender = message.sender;
  const Mark mark{message.incarnation, message.number};
  if (!unconfirmed_.remove(sender, mark)) return {};
  note_rejected(sender, {mark.incarnation, mark.number - 1}, mark);
  release_settled(sender);
  return {};
}

void InboxReader::reject_oldest_run() {
  const std::optional<Unconfirmed::Run> run = unconfirmed_.take_oldest_run();
  if (!run) return;
  note_rejected(run->sender, run->after, run->last);
  release_settled(run->sender);
}

void InboxReader::note_rejected(WorkerId sender, Mark after, Mark through) {
  log_rejection(mailbox_, column_of(sender), after, through);
  if (is_gap_log_full(mailbox_)) tenancy_.ring_reasons |= kRingForSends;
}

bool InboxReader::has_room_to_reject() const { return free_gap_places(mailbox_) != 0; }

// Raises the channel's `confirmed` mark to just before its oldest unsettled message. A rejection
// must be noted first, or a crash in between would give `delivered`.
void InboxReader::release_settled(WorkerId sender) {
  if (tenancy_.confirm == Confirm::individual) {
    if (const auto run = unconfirmed_.take_spoiled_sum())
      note_rejected(run->sender, run->after, run->last);
  }
  const std::optional<Mark> through = unconfirmed_.before_oldest(sender);
  if (!retired_.empty()) retired_.settle(sender, through);
  const Contact contact = mailbox_.contact_at(mailbox_.slot(column_of(sender)));
  const Reading read = contact.read.live();
  // What an earlier reader had in hand, or another owner of the column has sent, is not settled.
  if (read.reader != incarnation() || read.reuses != reuses_of(sender)) return;
  const Mark mark = through.value_or(read.mark);
  if (mark > contact.confirmed.live()) contact.confirmed.store(mark);
  if (unconfirmed_.empty())
    mailbox_.port->letters_settled.store(start_.letters_before + letters_passed_,
                                         std::memory_order_release);
  note_heard(column_of(sender));
  tenancy_.ring_reasons |= kRingForRest;
}

std::optional<Bytes> InboxReader::payload_in_hand() const {
  return in_hand_from_ ? std::optional(last_payload_) : std::nullopt;
}

// A large payload that the program still holds can leave no room for the next letter. Only another
// receive ends its life, so a program that waits to be told of that letter must be asked for one.
bool InboxReader::blocks_inbox() const {
  const Geometry& geometry = mailbox_.geometry;
  return in_hand_from_ &&
         !geometry.inbox_has_room(mailbox_.port->inbox_head.load(std::memory_order_relaxed), head_,
                                  letter_bytes(geometry.largest_body()));
}

void InboxReader::list_left_unsettled(std::vector<Outcome>& ranges,
                                      Incarnation& last_reader) const {
  // Nothing was ever read from a new mailbox, and looking would only make its pages resident.
  if (head_ == 0) return;
  const auto list = [&](const UnsettledRange& range, bool may_be_listed) {
    if (range.reader < last_reader) return;
    if (std::exchange(last_reader, range.reader) != range.reader) ranges.clear();
    if (range.after >= range.last) return;
    const MessageId first{range.sender, public_id(), range.after.incarnation,
                          range.after.number + 1, mailbox_.track};
    const MessageId last{range.sender, public_id(), range.last.incarnation, range.last.number,
                         mailbox_.track};
    for (Outcome& listed : may_be_listed ? std::span(ranges) : std::span<Outcome>()) {
      if (listed.last.sender != last.sender || listed.last.track != last.track) continue;
      listed.first = first;
      return;
    }
    ranges.push_back({first, last, Fate::unknown});
  };
  for (WorkerId column = 0; column < view_.column_count(); ++column) {
    const Contact contact = mailbox_.contact(column);
    const Reading read = contact.read.live();
    list(
        {read.reader, contact.confirmed.live(), read.mark, hearsay::public_id(column, read.reuses)},
        false);
  }
  // A sender's later messages may be in its contact again.
  for (const UnsettledRange& range : retired_.inherited()) list(range, true);
}

bool InboxReader::is_next_for_successor() {
  if (next_letterhead().arrived_at > stopped_at_) letters_to_pass_ = letters_passed_;
  return letters_passed_ >= letters_to_pass_;
}

void InboxReader::stop_at(Time time) {
  stopped_at_ = time;
  letters_to_pass_ =
      time == kEndOfTime ? UINT64_MAX : mailbox_.port->inbox.load().letters - start_.letters_before;
}

// Without an agent, nothing comes back from the disk, and the log of gaps stays full.
bool InboxReader::drained(bool is_final, bool awaits_agent) const {
  const InboxState inbox = mailbox_.port->inbox.load();
  return letters_passed_ >= letters_to_pass_ ||
         (!awaits_agent && (head_ >= inbox.tail || is_gap_log_full(mailbox_))) ||
         (is_final && inbox.letters <= start_.letters_before + letters_passed_);
}

std::uint64_t InboxReader::unread() const {
  const std::uint64_t taken =
      start_.letters_before + letters_passed_ + mailbox_.port->drops.void_letters.load();
  return std::max(mailbox_.port->inbox.load().letters, taken) - taken;
}

}  // namespace hearsay
