#include "protocol/state/log_desks.hpp"

namespace hearsay {
namespace {

// The numbers of the other users of `Lookups` never have this bit.
constexpr std::uint64_t kOwnNumbers = std::uint64_t{1} << 62;
constexpr std::size_t kMostAhead = 4;

}  // namespace

void LogDesks::open() {
  taken_.resize(kSlots);
  for (std::size_t desk = 0; desk < kLogDesks; ++desk)
    context_.host.release(areas_.room.desk_area(desk));
}

LogDesks::Taken* LogDesks::find(std::uint64_t number) {
  Taken& taken = taken_[number % kSlots];
  return taken.number == number ? &taken : nullptr;
}

void LogDesks::answer(std::size_t slot, LogTrouble trouble) {
  Taken& taken = taken_[slot];
  taken.number = 0;
  taken.answer.trouble = trouble;
  place(slot).answer.store(taken.answer);
  areas_.has_news = true;
}

void LogDesks::take(std::size_t slot, const LogAsk& ask) {
  Taken& taken = taken_[slot];
  if (taken.number != 0) lookups_.cancel(taken.number);
  const bool knows_hint = placement_.record().machines.find(ask.hint) != nullptr;
  taken = {{.ask = ask, .source = knows_hint ? ask.hint : context_.self}};
  const std::size_t desk = slot / kLogDeskPlaces;
  // The last agent may have answered it.
  if (place(slot).answer.load().ask == ask || ask.serial == 0 ||
      ask.lease != areas_.room.header().desks[desk].lease.load().number)
    return;
  if (ask.subject >= context_.columns || ask.pages > areas_.room.place_pages() ||
      ask.first >= kPageLimit - ask.pages - ask.following)
    return answer(slot, LogTrouble::pages_lost);
  if (!used_at_[desk] && !areas_.take(areas_.room.desk_area(desk)))
    return answer(slot, LogTrouble::no_memory);
  used_at_[desk] = context_.now;
  taken.number = kOwnNumbers + ++asks_ * kSlots + slot;
  // The reader has gone back, or is another.
  if (find_ahead(slot) == ahead_[desk].end()) ahead_[desk].clear();
  if (ask.pages == 0)
    lookups_.begin(*this, taken.number, ask.subject, ask.run,
                   LogHead::bytes_for(LogHead::kMostRuns));
}

// In their readers' order: a stretch that was pulled ahead goes once its last page has been given.
void LogDesks::take_asks() {
  struct Posted {
    std::size_t slot = 0;
    LogAsk ask;
  };
  FixedList<Posted, kSlots> posted{};
  for (std::size_t slot = 0; slot < kSlots; ++slot) {
    if (const LogAsk ask = place(slot).ask.load(); ask != taken_[slot].answer.ask)
      posted.push({slot, ask});
  }
  std::ranges::sort(std::span(posted.items).first(posted.count), {},
                    [](const Posted& one) { return one.ask.serial; });
  for (const auto& [slot, ask] : posted.span()) take(slot, ask);
}

void LogDesks::on_bytes(std::uint64_t number, Bytes bytes) {
  static_assert(LogHead::bytes_for(LogHead::kMostRuns) <= kPageBytes);
  Taken* const taken = find(number);
  if (taken == nullptr) return;
  copy_bytes(bytes, area(number % kSlots).data());
  taken->answer.checksum = publication_checksum(bytes);
}

void LogDesks::on_found(std::uint64_t number, const Found& found) {
  Taken* const taken = find(number);
  if (taken == nullptr) return;
  LogAnswer& head = taken->answer;
  const CopySet set = placement_.set_of(head.ask.subject);
  const bool is_on_all = set.size != 0 && !set.is_scattered() &&
                         std::ranges::all_of(set.members(), [&](MachineId one) {
                           return std::ranges::count(found.copies.span(), one) != 0;
                         });
  head.kind = static_cast<std::uint8_t>(found.kind.bits() | (is_on_all ? LogAnswer::kIsOnAll : 0));
  head.source = found.source;
  head.length = found.length;
  head.stamp = found.stamp;
  head.newer = found.newer;
  head.impasse = found.is_log_damaged ? Impasse{StateObstacle::log_damaged} : found.impasse;
  answer(number % kSlots, LogTrouble::none);
}

LogDesks::Aheads::iterator LogDesks::find_ahead(std::size_t slot) {
  const LogAsk& ask = taken_[slot].answer.ask;
  const PageNumber page = ask.first + taken_[slot].pages;
  return std::ranges::find_if(ahead_[slot / kLogDeskPlaces], [&](const auto& one) {
    const PageRange range = one->stretch->range();
    return one->stretch->run() == run_of(ask) && range.first <= page && page < range.end;
  });
}

void LogDesks::fill(std::size_t slot, const Stretch& stretch, MachineId source) {
  Taken& taken = taken_[slot];
  const LogAsk& ask = taken.answer.ask;
  const PageRange part{ask.first + taken.pages,
                       std::min(ask.first + ask.pages, stretch.range().end)};
  copy_bytes(stretch.bytes(part), &area(slot)[taken.pages * kPageBytes]);
  taken.pages += static_cast<std::uint32_t>(part.size());
  taken.answer.source = source;
  if (taken.pages == ask.pages) answer(slot, LogTrouble::none);
}

void LogDesks::pull(std::size_t slot) {
  Taken& taken = taken_[slot];
  const LogAsk& ask = taken.answer.ask;
  Aheads& ahead = ahead_[slot / kLogDeskPlaces];
  for (auto one = find_ahead(slot); one != ahead.end(); one = find_ahead(slot)) {
    const auto& [stretch, source] = **one;
    if (!source) return;
    // Only a pull of the very pages that were asked for may fail the ask.
    if (!stretch->is_full()) {
      ahead.clear();
      break;
    }
    fill(slot, *stretch, *source);
    if (ask.first + taken.pages == stretch->range().end) ahead.erase(one);
    if (taken.number == 0) return;
  }
  // A disk that hangs may hold all that is for getting, and gives nothing.
  const auto use = logs_.store.is_hung() ? LogStore::Use::giving : LogStore::Use::getting;
  const SharedStretch stretch =
      logs_.store.take_stretch(use, run_of(ask), {ask.first + taken.pages, ask.first + ask.pages});
  if (!stretch) return;
  taken.is_pulling = true;
  const auto on_got = [=, this, number = taken.number](PagePulls::End end, MachineId source) {
    Taken* const one = find(number);
    if (one == nullptr) return;
    one->is_pulling = false;
    if (end == PagePulls::End::out_of_reach) return answer(slot, LogTrouble::out_of_reach);
    if (end != PagePulls::End::got) return answer(slot, LogTrouble::pages_lost);
    fill(slot, *stretch, source);
  };
  logs_.pulls.get(ask.subject, stretch, taken.answer.source, {}, on_got);
}

void LogDesks::pull_ahead(std::size_t slot) {
  const LogAsk& ask = taken_[slot].answer.ask;
  Aheads& ahead = ahead_[slot / kLogDeskPlaces];
  const RunKey run = run_of(ask);
  PageRange rest{ask.first + ask.pages, ask.first + ask.pages + ask.following};
  while (ahead.size() < kMostAhead) {
    if (!ahead.empty()) rest.first = std::max(rest.first, ahead.back()->stretch->range().end);
    if (logs_.store.may_have(run, rest.first)) return;
    const SharedStretch stretch = logs_.store.take_wide_stretch(run, rest);
    if (!stretch) return;
    const auto one = ahead.emplace_back(std::make_shared<Ahead>(Ahead{stretch}));
    logs_.pulls.get(ask.subject, stretch, taken_[slot].answer.source, {},
                    [one](PagePulls::End, MachineId source) { one->source = source; });
  }
}

// The oldest first, since its reader can use no later one before it.
void LogDesks::pull() {
  FixedList<std::uint64_t, kSlots> due{};
  std::array<std::uint64_t, kLogDesks> newest{};
  for (const Taken& taken : taken_) {
    if (taken.number != 0 && taken.answer.ask.pages != 0) due.push(taken.number);
  }
  std::ranges::sort(std::span(due.items).first(due.count));
  for (const std::uint64_t number : due.span()) {
    if (!find(number)->is_pulling) pull(number % kSlots);
    newest[number % kSlots / kLogDeskPlaces] = number;
  }
  for (const std::uint64_t number : newest) {
    if (number != 0) pull_ahead(number % kSlots);
  }
}

// A reader that polls seldom has yet to take its pages. They stay unless the memory is wanted.
void LogDesks::tick() {
  constexpr Time kKeptFor = 2 * kSecond;
  const std::uint64_t refusals = context_.metrics.log_room_refusals;
  const bool is_wanted = std::exchange(refusals_seen_, refusals) != refusals;
  for (std::size_t desk = 0; desk < kLogDesks; ++desk) {
    if (!used_at_[desk]) continue;
    const auto places = std::span(taken_).subspan(desk * kLogDeskPlaces, kLogDeskPlaces);
    if (std::ranges::any_of(places, &Taken::number)) used_at_[desk] = context_.now;
    const Time idle_for = context_.now - *used_at_[desk];
    if (idle_for < kKeptFor) continue;
    ahead_[desk].clear();
    std::atomic<DeskLease>& shared = areas_.room.header().desks[desk].lease;
    DeskLease lease = shared.load();
    if (lease.until_ms != 0) {
      if (!is_wanted && idle_for < context_.tuning.logs.linger) continue;
      // Its reader then asks again, and does not take zeros for its pages.
      if (!shared.compare_exchange_strong(lease, {(lease.number + 1U) & 0xffffffU, 0})) continue;
    }
    used_at_[desk].reset();
    areas_.give_back(areas_.room.desk_area(desk));
  }
}

}  // namespace hearsay
