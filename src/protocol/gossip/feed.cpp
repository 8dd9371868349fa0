#include "protocol/gossip/feed.hpp"

#include "base/prefetch.hpp"

namespace hearsay {
namespace {

constexpr std::uint64_t kVersionLimit = std::uint64_t{1} << 55;
// Past this, a tail starts again, and one more repair is needed.
constexpr std::size_t kMostTailBytes = 2 << 10;
// Every machine keeps the roll that has it.
constexpr std::size_t kMostRecapBytes = 1 << 10;
// Well within a record that needs no grant.
constexpr std::size_t kMostPageBytes = 32 << 10;

}  // namespace

Feed::Feed(Context& context, const Roster& roster, Repairs& repairs, Traits traits)
    : context_(context), roster_(roster), repairs_(repairs), traits_(traits) {
  repairs.serve(traits.topic, *this);
}

void Feed::put_piece(const Piece& piece, Time now, Buffer& out) {
  out.varint(piece.from);
  out.varint(piece.to - piece.from);
  put_age(out, now - piece.told_until);
  out.append(piece.entries);
}

void Feed::put_page(std::uint64_t version, const Piece& piece, Time now, Buffer& out) {
  out.varint(version);
  put_piece(piece, now, out);
}

Feed::Piece Feed::take_piece(Time written_at, Reader& in) {
  const auto from = in.below<std::uint64_t>(kVersionLimit);
  return {from, from + in.below<std::uint64_t>(kVersionLimit), written_at - take_age(in),
          in.take(in.rest().size())};
}

// ---- This machine's own feed.

bool Feed::put(bool is_roll, Buffer& out) {
  const std::uint64_t from = log_.version();
  entries_.clear();
  put_news(is_roll, entries_);
  Piece piece{from, log_.version(), told_until(), entries_.bytes()};
  while (!lately_told_.empty() && context_.now - lately_told_.front().at > kFeedBehind)
    lately_told_.pop_front();
  if (is_roll && !lately_told_.empty()) recap(piece);
  if (traits_.has_recaps && piece.to != from) lately_told_.push_back({context_.now, from});
  // In a roll, no section stands for a feed that is empty as of now.
  if (!entries_.empty() || (is_roll && (piece.to != 0 || piece.told_until < context_.now)))
    put_piece(piece, context_.now, out);
  put_ = {piece.to, context_.now - piece.told_until <= kUsualLag ? kEndOfTime : piece.told_until};
  return !entries_.empty() || put_ != rolled_;
}

// Leaves the piece as it is if the recap would exceed this machine's share.
void Feed::recap(Piece& piece) {
  const std::size_t most = context_.tuning.answers.recap_bytes / context_.fleet.machines.size();
  const std::uint64_t from = lately_told_.front().from;
  recap_.clear();
  const std::uint64_t to = log_.visit_since(
      from, [&](FeedKey key) { return put_standing(key, recap_); },
      [&] { return recap_.size() > std::min(most, kMostRecapBytes); });
  if (to != piece.to) return;
  piece.from = from;
  piece.entries = recap_.bytes();
}

// A key that changes goes to the log's end. So a page has more keys than have changed since the one
// before it, or a busy log would never run out.
void Feed::put_repair(const Ask& ask, const Session& session, Lane& lane) {
  const std::uint64_t from = std::min(ask.held, log_.version());
  Origin::Page& last = entry_for(origins_, session.peer).served;
  const std::uint64_t changes = from != 0 && from == last.to ? log_.version() - last.as_of : 0;
  entries_.clear();
  const std::size_t enough = entries_.size() + context_.tuning.answers.repair_page_bytes;
  std::uint64_t keys = 0;
  const std::uint64_t to = log_.visit_since(
      from, [&](FeedKey key) { return put_standing(key, entries_); },
      [&] {
        return (++keys > changes && entries_.size() >= enough) || entries_.size() >= kMostPageBytes;
      });
  last = {to != log_.version() ? to : 0, log_.version()};
  put_page(log_.version(), {from, to, told_until(), entries_.bytes()}, context_.now, lane.out);
}

// ---- Other machines' feeds.

// The tables outlive an agent, and may have the entries of a later copy of that machine.
bool Feed::is_superseded(const Source& source) const {
  return source.edition.epoch < roster_.latest_epoch(source.machine);
}

// Null if the source is an earlier agent than the one now followed.
Feed::Origin* Feed::follow(const Source& source) {
  if (is_superseded(source)) return nullptr;
  Origin& origin = entry_for(origins_, source.machine);
  const std::pair agent{source.edition.epoch, source.edition.run};
  if (agent < std::pair{origin.epoch, origin.run}) return nullptr;
  if (agent > std::pair{origin.epoch, origin.run}) {
    origin = {.epoch = agent.first, .run = agent.second, .is_paging = origin.is_paging};
    // An empty feed is followed only once it is asked for, and its roll may never come again.
    if (!empty_[source.machine]) keeping_up_[source.machine] = false;
  }
  return &origin;
}

bool Feed::apply(const Source& source, const Piece& piece) {
  Reader in(piece.entries);
  if (!in.empty()) take_entries(source, in);
  return in.ok();
}

void Feed::skip_to(Origin& origin, std::uint64_t version) {
  origin.tail = origin.head = version;
  origin.tail_pieces = {};
  origin.lacks_no_change = false;
}

void Feed::extend_tail(Origin& origin, const Source& source, const Piece& piece) const {
  if (piece.from > origin.head || origin.tail_pieces.size() > kMostTailBytes) {
    skip_to(origin, piece.from);
  }
  const bool is_repeat = piece.from >= origin.tail && piece.to == origin.head;
  if (piece.entries.empty() || is_repeat) return;
  origin.tail_pieces.varint(piece.to);
  origin.tail_pieces.fixed(source.written_at);
  origin.tail_pieces.sized(piece.entries);
}

void Feed::apply_tail(const Origin& origin, Source source, std::uint64_t after) {
  for (Reader in(origin.tail_pieces.bytes()); !in.empty();) {
    const std::uint64_t to = in.varint();
    source.written_at = in.fixed<Time>();
    const Bytes entries = in.sized();
    if (to > after) apply(source, {.entries = entries});
  }
}

void Feed::join_tail(Origin& origin, const Source& source) {
  apply_tail(origin, source, origin.whole);
  origin.whole = origin.head;
  skip_to(origin, origin.head);
}

// A log can grow as fast as its pages come, and then none is ever the last.
void Feed::catch_up_with_tail(Origin& origin, const Source& source) {
  if (!origin.is_paging || origin.paged_as_of == 0 || origin.whole < origin.tail ||
      origin.head < origin.paged_as_of) {
    return;
  }
  origin.is_paging = false;
  join_tail(origin, source);
}

void Feed::show(MachineId machine, Time told_until) const {
  if (traits_.shown == nullptr) return;
  std::atomic<Time>& shown = context_.view.header->feeds[machine].*traits_.shown;
  // A reader that sees the time must see the entries that it vouches for.
  if (told_until > shown.load(std::memory_order_relaxed))
    shown.store(told_until, std::memory_order_release);
}

bool Feed::is_shown_past(const Source& source) const {
  return traits_.shown != nullptr &&
         (context_.view.header->feeds[source.machine].*traits_.shown).load() > source.written_at;
}

// The answer to an earlier ask can be older than changes that the view already vouches for. Only a
// tail that reaches back to it could put those back.
bool Feed::would_undo_shown(const Origin& origin, MachineId machine, std::uint64_t version,
                            const Piece& page) const {
  if (traits_.shown == nullptr || version >= origin.head) return false;
  // Each bulletin then renews the time that is shown.
  if (origin.lacks_no_change) return version < origin.tail;
  return page.told_until < (context_.view.header->feeds[machine].*traits_.shown).load();
}

void Feed::review(MachineId machine) {
  Origin& origin = origins_[machine];
  lacks_any_[machine] = origin.whole < origin.head || origin.is_paging;
  // A retake may wait long for its next page.
  if (origin.lacks_no_change && origin.head >= origin.overtaken_to)
    show(machine, origin.told_until);
  if (lacks_any_[machine]) return;
  show(machine, origin.told_until);
  retaking_[machine] = false;
  if (origin.retaken_to) retake_since(machine, *origin.retaken_to);
}

void Feed::expect(MachineId machine) const {
  if (machine < origins_.size()) prefetch(&origins_[machine]);
  prefetch_to_write(&context_.view.header->feeds[machine], 1);
}

void Feed::renew(MachineId machine, Dating beat) {
  if (traits_.shown == nullptr || !keeping_up_[machine]) return;
  if (empty_[machine]) return show(machine, beat.at - kUsualLag);
  origins_[machine].told_until = std::max(origins_[machine].told_until, beat.at - kUsualLag);
  review(machine);
}

void Feed::take(const Source& source, Reader& in) {
  if (source.is_roll) keeping_up_[source.machine] = false;
  if (in.empty()) {
    if (is_superseded(source)) return;
    keeping_up_[source.machine] = empty_[source.machine] = true;
    show(source.machine, source.written_at);
    return renew(source.machine, source.beat);
  }
  Piece piece = take_piece(source.written_at, in);
  Origin* origin = in.ok() ? follow(source) : nullptr;
  if (origin == nullptr) return;
  if (source.is_roll && source.written_at - piece.told_until <= kUsualLag) {
    keeping_up_[source.machine] = true;
    empty_[source.machine] = false;
    piece.told_until = std::max(piece.told_until, source.beat.at - kUsualLag);
  }
  // The tables outlive an agent, and the next one is given old rolls. Their entries would put back
  // claims which had ended by the time shown, so they count as missed.
  if (origin->head == 0 && is_shown_past(source))
    piece = {piece.to, piece.to, piece.told_until, {}};
  // What was missed comes first, or the feed would age until its whole log had been taken again.
  // So it would if the tail overflowed. A new tail does not reach back to a page that is on its
  // way, so once it is asked for, one must come first.
  const bool needs_new_tail =
      origin->asked_at == 0 ||
      (origin->paged_as_of != 0 && origin->tail_pieces.size() > kMostTailBytes);
  if (origin->lacks_no_change && (piece.from > origin->head || needs_new_tail)) {
    origin->retaken_to = std::exchange(origin->whole, origin->head);
    origin->is_paging = false;
    skip_to(*origin, origin->head);
  }
  // A repair may have overtaken it: the one under way, or one that ended before a retake. So may
  // later news, if it is a roll that had to be asked for.
  const bool is_news = piece.to > origin->whole && piece.to >= origin->head;
  if (is_news && !apply(source, piece)) return in.fail();
  if (piece.from <= origin->whole && !origin->is_paging) {
    if (is_news) origin->whole = std::max(origin->whole, piece.to);
  } else if (piece.to >= origin->head) {
    extend_tail(*origin, source, piece);
  }
  origin->head = std::max(origin->head, piece.to);
  origin->told_until = std::max(origin->told_until, piece.told_until);
  catch_up_with_tail(*origin, source);
  review(source.machine);
}

void Feed::take_repair(const Source& source, const Ask& /*ask*/, Lane& /*lane*/, Reader& in) {
  const auto version = in.below<std::uint64_t>(kVersionLimit);
  const Piece piece = take_piece(source.written_at, in);
  if (piece.to > version) in.fail();
  // Without a bulletin from that boot, its ages cannot be placed.
  Origin* origin = in.ok() && !is_unknown(source.written_at) ? follow(source) : nullptr;
  if (origin == nullptr || piece.from > origin->whole || piece.to < origin->whole) return;
  if (would_undo_shown(*origin, source.machine, version, piece)) return;
  if (!apply(source, piece)) return in.fail();
  origin->is_paging = piece.to < version;
  origin->whole = piece.to;
  if (origin->is_paging) {
    origin->paged_as_of = version;
    if (piece.to > origin->head) origin->overtaken_to = version;
    if (origin->lacks_no_change) apply_tail(*origin, source, version);
    catch_up_with_tail(*origin, source);
    if (origin->is_paging) ask(source.machine);
  } else {
    if (version > origin->head) skip_to(*origin, version);
    origin->told_until = std::max(origin->told_until, piece.told_until);
    show(source.machine, piece.told_until);
    if (origin->whole >= origin->tail) join_tail(*origin, source);
  }
  review(source.machine);
}

void Feed::retake(MachineId machine) {
  if (machine != context_.self) retake_since(machine, 0);
}

void Feed::retake_since(MachineId machine, std::uint64_t version) {
  Origin& origin = entry_for(origins_, machine);
  retaking_[machine] = true;
  // What was missed comes first here too.
  if (lacks_any_[machine] && !origin.lacks_no_change) {
    origin.retaken_to = version;
    return;
  }
  origin.whole = version;
  origin.retaken_to.reset();
  origin.is_paging = true;
  origin.paged_as_of = 0;
  origin.asked_at = 0;
  if (!origin.lacks_no_change) skip_to(origin, origin.head);
  origin.lacks_no_change = true;
  lacks_any_[machine] = true;
}

bool Feed::is_retaking() const {
  for (std::size_t machine = 0; machine < origins_.size(); ++machine) {
    if (retaking_[machine] && roster_.is_heard(static_cast<MachineId>(machine))) return true;
  }
  return false;
}

void Feed::ask(MachineId machine) {
  origins_[machine].asked_at = context_.now;
  repairs_.ask(machine, {traits_.topic, 0, origins_[machine].whole});
}

// Entries about workers that have no room here are dropped, though their versions count as had. The
// view says so, to askers and to the next agent, until all have been taken again.
void Feed::follow_room() {
  std::atomic<std::uint8_t>& cut_short = context_.view.header->feeds_cut_short;
  const auto bit = static_cast<std::uint8_t>(1U << index_of(traits_.topic));
  if (context_.is_outgrown()) {
    cut_short.fetch_or(bit);
    has_retaken_for_room_ = false;
  } else if ((cut_short.load() & bit) == 0) {
    return;
  } else if (!std::exchange(has_retaken_for_room_, true)) {
    for (const MachineEntry& machine : context_.fleet.machines) {
      if (!machine.retired) retake(machine.id);
    }
  } else if (roster_.as_of() == context_.now && !is_retaking()) {
    cut_short.fetch_and(static_cast<std::uint8_t>(~bit));
  }
}

void Feed::repair() {
  if (traits_.shown != nullptr) follow_room();
  show(context_.self, placed_until());
  if (lacks_any_.none()) return;
  // A starved fleet misses bulletins all the time, and repairs would starve it further.
  const Time asked_before = context_.now - (context_.policy.rows.period(kTick) - kTick);
  const std::size_t first = next_to_ask_;
  for (std::size_t step = 0; step < origins_.size() && repairs_.room(traits_.topic) != 0; ++step) {
    const auto machine = static_cast<MachineId>((first + step) % origins_.size());
    if (!lacks_any_[machine] || !roster_.is_heard(machine) ||
        origins_[machine].asked_at > asked_before) {
      continue;
    }
    ask(machine);
    next_to_ask_ = machine + std::size_t{1};
  }
}

}  // namespace hearsay
