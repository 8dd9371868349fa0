#include "client/fetcher.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "client/versions.hpp"

namespace hearsay {
namespace {

// The room given to a state before any has been seen.
constexpr std::size_t kFirstGuessBytes = 4 << 10;
// While replies keep coming, new requests go in groups of this many, to spare the agent wake-ups.
constexpr std::size_t kPostEvery = 16;

std::uint64_t milliseconds_of(Time time) {
  return static_cast<std::uint64_t>(std::max<Time>(0, time) / kMillisecond);
}

std::size_t units_for(std::size_t bytes, const StateGeometry& geometry) {
  return std::clamp<std::size_t>((bytes + geometry.unit_bytes() - 1) / geometry.unit_bytes(), 1,
                                 kDeskPlaces);
}

// A request for no bytes still has a place, and so its unit.
std::uint64_t units_from(std::size_t place, std::size_t units) {
  return ~std::uint64_t{0} >> (kDeskPlaces - std::max<std::size_t>(1, units)) << place;
}

}  // namespace

Fetcher::Fetcher(Desks desks, const SnapshotOptions& options, std::function<void()> unmap_areas)
    : desks_(desks),
      incarnation_(options.incarnation),
      with_bytes_(options.with_bytes),
      left_(options.workers.size()),
      pages_(std::move(unmap_areas)) {
  pages_.set_limit(kResidentAreaBytes);
  for (const WorkerId subject : options.workers) waiting_.push_back({subject});
}

// False if another client has taken the desk.
bool Fetcher::move_lease(Held& held, std::uint64_t until_ms) const {
  std::atomic<DeskLease>& lease = desks_.desk(held.index).lease;
  if (until_ms == held.lease.until_ms) return lease.load().number == held.lease.number;
  DeskLease expected = held.lease;
  held.lease.until_ms = until_ms;
  return lease.compare_exchange_strong(expected, held.lease);
}

// A desk is safe from others until it has given one state, so every client that waits gets on.
// After that it only shows that it is in use, and a client with no desk at all may take it.
void Fetcher::renew_leases(Time now) {
  for (auto held = held_.begin(); held != held_.end();) {
    const std::uint64_t until =
        milliseconds_of(held->has_delivered ? now : now + lease_of(held->index));
    if (held->index < desks_.open_count() &&
        move_lease(*held, std::max<std::uint64_t>(until, held->lease.until_ms))) {
      ++held;
      continue;
    }
    for_each_bit(held->open, [&](std::size_t place) {
      waiting_.push_front({static_cast<WorkerId>(held->requests[place].subject)});
    });
    held = held_.erase(held);
  }
}

void Fetcher::give_back_desks() {
  for (Held& held : held_) move_lease(held, 0);
  held_.clear();
  end_wait();
}

// Clients that seldom poll would void each other's answers for ever under short leases. Under long
// ones they would hold up the rest, if they could have every desk.
std::size_t Fetcher::long_desks() const { return desks_.open_count() / 2; }

Time Fetcher::lease_of(std::size_t desk) const { return desk < long_desks() ? patience_ : kLease; }

// No honest client leases further ahead, and a damaged lease must not stand for ever.
bool Fetcher::has_ended(std::size_t desk, DeskLease lease, Time ended_by, Time now) const {
  const Time longest = 10 * kLease + (desk < long_desks() ? kLongestLease : 0);
  return lease.until_ms <= milliseconds_of(ended_by) ||
         lease.until_ms > milliseconds_of(now + longest);
}

bool Fetcher::is_behind(DeskWait other, Time now) const {
  const std::uint64_t until_ms = std::uint64_t{other.since_ms} + other.for_ms;
  return other.since_ms < served_at_ms_ && until_ms > milliseconds_of(now) &&
         until_ms <= milliseconds_of(now + 10 * kLease + kLongestLease);
}

// Each kind of client waits for its own half of the desks, so a slow one delays no quick one's
// turn.
void Fetcher::show_wait(Time now) {
  constexpr std::uint64_t kLongestMs = (1U << 24) - 1;
  const std::uint64_t until_ms = milliseconds_of(now + patience_);
  served_at_ms_ = std::max(served_at_ms_, until_ms - std::min(until_ms, kLongestMs));
  std::atomic<DeskWait>& longest = desks_.header().longest_waits[patience_ > kLease ? 1 : 0];
  if (DeskWait other = longest.load(); !is_behind(other, now))
    longest.compare_exchange_strong(other, {served_at_ms_, until_ms - served_at_ms_});
}

void Fetcher::end_wait() {
  for (std::atomic<DeskWait>& longest : desks_.header().longest_waits) {
    if (DeskWait own = longest.load(); own.since_ms == served_at_ms_)
      longest.compare_exchange_strong(own, {});
  }
}

// The first free desk of each half is left to whoever has waited longer for it, or clients that ask
// again at once would keep them all.
bool Fetcher::is_left_to_another(std::size_t desk, Time now) const {
  const bool is_long = desk < long_desks();
  if (!is_behind(desks_.header().longest_waits[is_long ? 1 : 0].load(), now)) return false;
  std::size_t first = is_long ? 0 : long_desks();
  while (first < desk && !has_ended(first, desks_.desk(first).lease.load(), now, now)) ++first;
  return first == desk;
}

// Of the desks from `first` to `end`, tries for the one whose lease ended longest ago. False if
// none has ended.
bool Fetcher::take_desk(std::size_t first, std::size_t end, Time ended_by, Time now) {
  std::optional<std::size_t> best;
  DeskLease before;
  for (std::size_t index = first; index < end; ++index) {
    const DeskLease lease = desks_.desk(index).lease.load();
    if (!has_ended(index, lease, ended_by, now) || (best && lease.until_ms >= before.until_ms) ||
        is_left_to_another(index, now))
      continue;
    best = index;
    before = lease;
  }
  if (!best) return false;
  DeskLease lease = before;
  ++lease.number;
  lease.until_ms = milliseconds_of(now + lease_of(*best));
  if (desks_.desk(*best).lease.compare_exchange_strong(before, lease))
    held_.push_back({.index = *best, .lease = lease});
  return true;
}

// Further desks are only taken from clients that are not using them.
void Fetcher::take_desks(Time now) {
  const StateGeometry& geometry = desks_.geometry;
  const std::size_t end = desks_.open_count();
  while (held_.empty()) {
    if (patience_ > kLease && take_desk(0, long_desks(), now, now)) continue;
    if (!take_desk(0, end, now, now)) return show_wait(now);
  }
  end_wait();
  while (held_.size() < std::min<std::size_t>(left_, geometry.snapshot_desks + 1U)) {
    if (!take_desk(geometry.desks - geometry.snapshot_desks, end, now - kLease, now)) return;
  }
}

// The room that would have cost the states so far least, counting a second request for each that
// did not fit. More if there is room to spare.
std::size_t Fetcher::guess_units() const {
  std::size_t states = 0;
  for (const std::uint32_t count : states_by_units_) states += count;
  std::size_t best = units_for(kFirstGuessBytes, desks_.geometry);
  std::size_t least_cost = ~std::size_t{0};
  std::size_t second_requests = 0;
  for (std::size_t units = kDeskPlaces; units > 0 && states != 0; --units) {
    if (const std::size_t cost = units * states + second_requests; cost < least_cost) {
      best = units;
      least_cost = cost;
    }
    second_requests += units * states_by_units_[units];
  }
  return std::clamp(kDeskPlaces * held_.size() / left_, best, kDeskPlaces);
}

// False if the desk has no such room, or has been taken.
bool Fetcher::post(Held& held, WorkerId subject, std::size_t units) {
  const std::size_t last = kDeskPlaces - std::max<std::size_t>(1, units);
  std::size_t place = 0;
  while (place <= last && (held.used & units_from(place, units)) != 0) ++place;
  if (place > last) return false;

  // However long this client is stopped between these steps, it cannot replace a later lease's
  // request: that is either written after the load, or shows in the lease.
  Desk& desk = desks_.desk(held.index);
  DeskRequest before = desk.places[place].request.load();
  if (desk.lease.load().number != held.lease.number) return false;
  DeskRequest request = before;
  ++request.serial;
  request.lease = held.lease.number;
  request.units = units;
  request.subject = subject;
  desk.places[place].incarnation.store(incarnation_);
  if (!desk.places[place].request.compare_exchange_strong(before, request)) return false;

  held.requests[place] = request;
  held.open |= std::uint64_t{1} << place;
  held.used |= units_from(place, units);
  desks_.header().posted.mark(held.index);
  ring_ = true;
  return true;
}

// In order, so that small states cannot keep a large one from ever finding room.
void Fetcher::post_waiting() {
  read_since_post_ = 0;
  const std::size_t guess = with_bytes_ ? guess_units() : 0;
  for (Held& held : held_) {
    while (!waiting_.empty() && post(held, waiting_.front().subject,
                                     std::max<std::size_t>(guess, waiting_.front().units))) {
      waiting_.pop_front();
    }
  }
}

std::optional<State> Fetcher::read(Held& held) {
  const Desk& desk = desks_.desk(held.index);
  for (std::uint64_t rest = held.open; rest != 0; rest &= rest - 1) {
    const auto place = static_cast<std::size_t>(std::countr_zero(rest));
    const DeskRequest request = held.requests[place];
    if (desk.places[place].answered.load(std::memory_order_acquire) != request) continue;
    const DeskReply reply = desk.places[place].reply;
    const Bytes room = desks_.room(held.index, place, request);
    const bool fits = !with_bytes_ || reply.length <= room.size();
    const Bytes bytes = with_bytes_ && fits ? room.first(reply.length) : Bytes{};
    for (std::size_t at = 0; at < bytes.size(); at += PageBudget::kWindowBytes)
      pages_.touch(bytes[at]);
    if (!bytes.empty()) pages_.touch(bytes.back());
    const auto kept_on = std::span(reply.kept_on)
                             .first(std::min<std::size_t>(reply.copies, DeskReply::kMostMachines));
    State state{.worker = static_cast<WorkerId>(request.subject),
                .stamp = reply.stamp,
                .bytes = {bytes.begin(), bytes.end()},
                .source = reply.source,
                .copies = reply.copies,
                .newer = reply.newer,
                .out_of_reach = static_cast<bool>(reply.impasse),
                .size = reply.length,
                .kept_on = {kept_on.begin(), kept_on.end()},
                .incarnations = {reply.incarnations.begin(), reply.incarnations.end()},
                .obstacle = reply.impasse.obstacle,
                .awaited = reply.impasse.machines()};
    // Under a later lease, the agent may have written over what was being copied. A desk that it
    // has closed reads as zeros.
    std::atomic_thread_fence(std::memory_order_acquire);
    if (desk.lease.load().number != held.lease.number || held.index >= desks_.open_count()) break;
    held.open &= ~(std::uint64_t{1} << place);
    held.used &= ~units_from(place, request.units);
    const std::size_t units = units_for(reply.length, desks_.geometry);
    if (fits && reply.asked_for == incarnation_) {
      held.has_delivered = true;
      ++states_by_units_[units];
      reached_ = std::max(event_behind(reply.stamp, reply.is_event != 0 ? 0 : kMostVersionLead),
                          event_behind(reply.newer, kMostVersionLead));
      gave_log_ = reply.is_event == DeskReply::kSureHead;
      return state;
    }
    waiting_.push_front({state.worker, static_cast<std::uint8_t>(with_bytes_ ? units : 0)});
  }
  return std::nullopt;
}

std::optional<State> Fetcher::poll(Time now) {
  if (!polled_at_) served_at_ms_ = milliseconds_of(now);
  // Calls that follow a state at once say nothing of how often it is run.
  const Time gap = now - std::exchange(polled_at_, now).value_or(now);
  patience_ = std::clamp(std::max(2 * gap, patience_ - gap), kLease,
                         long_desks() != 0 ? kLongestLease : kLease);
  renew_leases(now);
  std::optional<State> state;
  for (std::size_t tried = 0; !state && tried < held_.size(); ++tried) {
    state = read(held_[reading_ %= held_.size()]);
    if (!state) ++reading_;
  }
  if (state) {
    --left_;
    served_at_ms_ = milliseconds_of(now);
  }
  if (!waiting_.empty() && (!state || ++read_since_post_ == kPostEvery)) {
    take_desks(now);
    post_waiting();
  }
  if (waiting_.empty()) {
    for (Held& held : held_) {
      if (held.open == 0) move_lease(held, 0);
    }
    std::erase_if(held_, [](const Held& held) { return held.open == 0; });
  }
  return state;
}

std::vector<WorkerId> Fetcher::unanswered() const {
  std::vector<WorkerId> subjects;
  subjects.reserve(left_);
  for (const Wanted& wanted : waiting_) subjects.push_back(wanted.subject);
  for (const Held& held : held_) {
    for_each_bit(held.open, [&](std::size_t place) {
      subjects.push_back(static_cast<WorkerId>(held.requests[place].subject));
    });
  }
  return subjects;
}

Result<State> require_version(State state) {
  if (state.stamp.known()) return state;
  if (state.obstacle == StateObstacle::kept_as_log)
    return fail(Errc::incompatible, "there is no published state");
  if (!state.out_of_reach) return fail(Errc::empty, "no published state is known");
  if (!state.newer.known()) return fail(Errc::out_of_reach, "a saved version may be out of reach");
  return fail(Errc::out_of_reach, fmt::format("version {}:{} exists, but is out of reach",
                                              state.newer.incarnation, state.newer.event));
}

}  // namespace hearsay
