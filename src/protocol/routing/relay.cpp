#include "protocol/routing/relay.hpp"

#include "protocol/routing/arrivals.hpp"

namespace hearsay {
namespace {

// This machine's own sessions can wait for room, so they leave most of it to relayed segments.
constexpr std::size_t kOwnLimit = 256 << 10;
constexpr std::size_t kRelayedLimit = 2 << 20;
// The hops that a segment may make besides its way. A step aside can lead back to the same machine,
// so there is none after these, or the segment would be dropped as looping though it has a way.
constexpr std::size_t kSpareHops = 12;
constexpr Time kSilenceWorthAFarStep = 300 * kMillisecond;
// The first segments for a new agent outrun word of its links. Their sources have no round trip
// to go by, and would take 100 ms to try again.
constexpr Time kRouteAwaited = 50 * kMillisecond;
constexpr std::size_t kLargestInATrickle = 4 << 10;
// Express segments wait only for each other. One large message of theirs is not yet a queue.
constexpr std::size_t kLongExpressQueue = 64 << 10;

bool is_bulk(SegmentHeader header) { return (header.flags & SegmentHeader::kBulk) != 0; }

// A last link that is late with more than a trickle may have overflowed a queue at its machine's
// own wire. All links to there share that, and a burst in their small queues would stall them too.
// Bulk waits behind others' messages, and needs a way round a link that is merely narrow.
bool may_go_round_last_link(SegmentHeader header, std::size_t bytes) {
  return bytes <= kLargestInATrickle || header.is_express || is_bulk(header);
}

std::size_t nth_place(std::uint64_t places, std::uint64_t number) {
  if (!std::has_single_bit(places)) {
    for (number %= std::popcount(places); number > 0; --number) places &= places - 1;
  }
  return std::countr_zero(places);
}

}  // namespace

SegmentDate SegmentDate::take_from_end(Bytes& segment, const Link& link, Time now) {
  Reader in(segment.last(sizeof(SegmentDate)));
  segment = segment.first(segment.size() - sizeof(SegmentDate));
  const SegmentDate date{in.fixed<std::uint64_t>(), take_time(in),
                         link.clock.restate(take_time(in), now)};
  return in.ok() ? date : SegmentDate{};
}

SegmentEnd SegmentEnd::take(Bytes& segment, SegmentHeader header, const Link& link,
                            const MachineContext& context) {
  SegmentEnd end{.date = SegmentDate::take_from_end(segment, link, context.now)};
  const bool is_announced = (end.date.epoch & SegmentDate::kHasWaybill) != 0;
  end.date.epoch &= ~SegmentDate::kHasWaybill;
  if (!is_announced || segment.size() < sizeof(Waybill)) return end;
  end.waybill = Reader(segment.last(sizeof(Waybill))).fixed<Waybill>();
  segment = segment.first(segment.size() - sizeof(Waybill));
  end.has_waybill = end.waybill.is_valid();
  if (end.has_waybill) end.waybill.note_arrival(context, link, header.source, header.destination);
  return end;
}

Bytes SegmentEnd::bytes_for(const Link& link, std::size_t segment_bytes,
                            const MachineContext& context) {
  static_assert(offsetof(SegmentEnd, date) == sizeof(Waybill));
  const Bytes both = std::as_bytes(std::span(this, 1)).first(sizeof waybill + sizeof date);
  if (!has_waybill) return both.last(sizeof date);
  waybill.note_departure(context, link, segment_bytes);
  date.epoch |= SegmentDate::kHasWaybill;
  return both;
}

void Relay::update() {
  queued_bytes_ = Arrivals::borrowed_bytes(context_.plan) + unrouted_.size();
  for (Link* link : links_.neighbours()) {
    if (link->verdict != link->recalled_in && !link->answers()) recall(*link);
    link->recalled_in = link->verdict;
    queued_bytes_ += link->queued() + link->express.unread().size() + link->small.unread().size();
  }
  if (!unrouted_.empty()) retry_unrouted();
  if (!unread_.empty()) send_recalled(unread_, true);
  if (!unsent_.empty()) send_recalled(unsent_, false);
}

bool Relay::keep_unrouted(SegmentHeader header, Bytes rest, Bytes end, Time until) {
  const std::size_t size = rest.size() + end.size();
  if (context_.now >= until || unrouted_.size() + size > context_.plan.link_bytes / 16 ||
      queued_bytes_ + size > context_.plan.link_bytes / 2)
    return false;
  unrouted_.fixed(until);
  unrouted_.fixed(header);
  unrouted_.varint(size);
  unrouted_.append(rest);
  unrouted_.append(end);
  return true;
}

void Relay::retry_unrouted() {
  if (std::exchange(routes_version_, routes_.version()) == routes_.version() &&
      context_.now < Reader(unrouted_.bytes()).fixed<Time>())
    return;
  const Buffer kept = std::exchange(unrouted_, {});
  queued_bytes_ -= kept.size();
  for (Reader in(kept.bytes()); !in.empty();) {
    const auto until = in.fixed<Time>();
    auto header = in.fixed<SegmentHeader>();
    const Bytes rest = in.sized();
    if (Link* onward = choose(header, rest.size(), 0, 0)) {
      if (pass_on(onward, header, rest)) ++context_.metrics.segments_relayed;
    } else if (!keep_unrouted(header, rest, {}, until)) {
      ++context_.metrics.segments_dropped;
    }
  }
}

// On a starved machine links are late for its own reasons, and copies would add to its load.
void Relay::recall(Link& link) {
  for (SegmentQueue* queue : {&link.express, &link.small}) {
    if (!context_.policy.messages.is_shed()) unread_.append(queue->unread());
    unsent_.append(queue->unsent());
    queue->clear();
  }
  unsent_.append(link.bulk.bytes());
  link.bulk.clear();
  link.health.note_drained();
}

void Relay::send_recalled(Buffer& records, bool are_copies) {
  for (Bytes rest = records.bytes(); !rest.empty(); rest = rest.subspan(record_size(rest))) {
    Reader in(rest.first(record_size(rest)).subspan(kRecordHeaderBytes));
    auto header = in.fixed<SegmentHeader>();
    --header.hops;
    if (are_copies && !affords(header, 1)) continue;
    const unsigned used = header.detours();
    Link* onward = choose(header, in.rest().size(), 0, 0);
    // A copy that steps aside pays only for the step, or none could afford to at its last link.
    if (are_copies && header.detours() == used) header.use_detours(1);
    if (are_copies && (onward == nullptr || !onward->answers())) continue;
    if (pass_on(onward, header, in.rest()) && onward->answers())
      ++context_.metrics.segments_rerouted;
  }
  records = {};
}

// A queue may hold as much as is left of the budget, so a stalled link cannot take all of it.
bool Relay::has_room(const Link& link, SegmentHeader header, std::size_t limit) const {
  const std::size_t held = header.is_express ? link.express.size()
                           : is_bulk(header) ? link.bulk.size()
                                             : link.small.size();
  return link.stage == Link::Stage::open && held < limit &&
         held + queued_bytes_ < context_.plan.link_bytes;
}

bool Relay::affords(SegmentHeader header, unsigned detours) const {
  return header.detours() + detours <=
         std::min(context_.tuning.network.routes.detours, SegmentHeader::kMostDetours);
}

std::uint64_t Relay::bit_of_link_to(MachineId machine) const {
  const Link* link = links_.neighbour(machine);
  return link != nullptr ? link->bit : 0;
}

// Takes the dimension that sends next. Several links along it tie only where the grid has holes.
Link* Relay::pick(std::uint64_t places, MachineId destination) const {
  unsigned dimension = context_.tuning.network.routes.rotate ? pacer_.leading_dimension() : 0;
  while ((places & links_.along(dimension)) == 0)
    dimension = (dimension + 1) % (kMaxDimensions + 1);
  const std::uint64_t along = places & links_.along(dimension);
  return links_.neighbours()[nth_place(along, destination + context_.self)];
}

// Those to a zone that is neither this one nor that machine's.
std::uint64_t Relay::links_astray(MachineId destination) const {
  const MachineEntry* there = context_.fleet.machine(destination);
  std::uint64_t astray = 0;
  for (const Link* link : links_.neighbours()) {
    const MachineEntry* peer = link->leaves_zone ? context_.fleet.machine(link->peer) : nullptr;
    if (peer != nullptr && there != nullptr && peer->zone != there->zone) astray |= link->bit;
  }
  return astray;
}

// Another machine on the same line is as near to the destination as this one, and has other ways.
Link* Relay::side_step(std::uint64_t blocked, std::uint64_t shunned, MachineId destination) const {
  const LinkGrades& grades = routes_.grades();
  std::uint64_t good = grades.usable & ~grades.suspect & ~shunned & ~blocked;
  // A link that is late for a moment is still better than a far step. One that is silent may take
  // seconds to be called down.
  const std::uint64_t far =
      ((blocked & grades.far) == 0 ? grades.far : 0) | links_astray(destination);
  const Link& link = *links_.neighbours()[std::countr_zero(blocked)];
  good = link.health.silent_for(context_.now) > kSilenceWorthAFarStep ? avoiding(good, far)
                                                                      : good & ~far;
  if (good == 0) return nullptr;
  std::uint64_t lines = 0;
  for (unsigned dimension = 0; dimension < kMaxDimensions; ++dimension) {
    if ((blocked & links_.along(dimension)) != 0) lines |= links_.along(dimension);
  }
  good = avoiding(avoiding(good, ~lines), grades.poor);
  return links_.neighbours()[nth_place(good, context_.random())];
}

Link* Relay::choose(SegmentHeader& header, std::size_t bytes, std::uint64_t came_by,
                    std::uint64_t avoided) const {
  const LinkGrades& grades = routes_.grades();
  const Routes::Ways ways = routes_.ways_to(header.destination);
  if (ways.places == 0) return nullptr;
  // A machine that is lately back is a poor relay, but the best way to itself.
  const std::uint64_t unfit = (ways.is_last_hop ? grades.late : grades.suspect) | came_by;
  const unsigned price = ways.is_last_hop ? context_.tuning.network.routes.last_hop_detour : 1;
  if ((ways.places & ~unfit) == 0 && affords(header, price) && header.hops < kSpareHops &&
      (!ways.is_last_hop || may_go_round_last_link(header, bytes)) &&
      !context_.policy.messages.is_shed()) {
    if (Link* beside = side_step(ways.places, came_by, header.destination)) {
      header.use_detours(price);
      return beside;
    }
  }
  std::uint64_t places = ways.places;
  for (const std::uint64_t shunned : {grades.late, came_by, grades.suspect, avoided, grades.poor})
    places = avoiding(places, shunned);
  return pick(places, header.destination);
}

Link* Relay::exit_for(SegmentHeader header, std::size_t bytes, MachineId avoid,
                      bool can_wait) const {
  Link* link = choose(header, bytes, 0, bit_of_link_to(avoid));
  if (link == nullptr) return nullptr;
  // A new agent's links open one by one, so a better one is most likely about to.
  if (context_.now - link->since < kSilenceWorthAFarStep && link->leaves_zone &&
      (links_astray(header.destination) & link->bit) != 0)
    return nullptr;
  return has_room(*link, header, can_wait ? kOwnLimit : kRelayedLimit) ? link : nullptr;
}

void Relay::send(Link& link, SegmentHeader header, Bytes head, Bytes data) {
  Buffer& queue = header.is_express ? link.express.tail()
                  : is_bulk(header) ? link.bulk
                                    : link.small.tail();
  ++header.hops;
  if (link.verdict == LinkVerdict::queueing &&
      (!header.is_express || link.express.size() > kLongExpressQueue))
    header.flags |= SegmentHeader::kMetQueue;
  const bool dates = header.source == context_.self && to_date_[header.destination] &&
                     (header.flags & SegmentHeader::kDated) == 0;
  if (dates) {
    to_date_[header.destination] = false;
    header.flags |= SegmentHeader::kDated;
  }
  queued_bytes_ += put_record(queue, Record::segment, [&] {
    queue.fixed(header);
    queue.append(head);
    queue.append(data);
    if (dates) queue.fixed(SegmentDate{context_.identity.epoch, context_.now, context_.now});
  });
  queue.prefetch_end();
  if ((header.flags & SegmentHeader::kNeedsMachineRow) != 0) link.needs_machine_row = true;
  link.can_send() ? link.send_by(context_.now) : link.health.note_blocked(context_.now);
}

void Relay::send(Link& link, SegmentHeader header, Bytes head, Bytes data, const Waybill& waybill) {
  SegmentEnd end{.waybill = waybill, .has_waybill = true};
  if (to_date_[header.destination])
    end.date = {context_.identity.epoch, context_.now, context_.now};
  to_date_[header.destination] = false;
  header.flags |= SegmentHeader::kDated;
  Buffer body;
  body.append(head);
  body.append(data);
  send(link, header, body.bytes(), end.bytes_for(link, body.size(), context_));
}

bool Relay::pass_on_dated(const Link& from, Link* onward, SegmentHeader header, Bytes rest) {
  SegmentEnd end = SegmentEnd::take(rest, header, from, context_);
  return pass_on(onward, header, rest,
                 onward != nullptr ? end.bytes_for(*onward, rest.size(), context_)
                                   : std::as_bytes(std::span(&end.date, 1)));
}

bool Relay::pass_on(Link* onward, SegmentHeader header, Bytes rest, Bytes end) {
  // While link states spread, a route can loop.
  const bool looping =
      header.hops > std::min<std::size_t>(routes_.machine_limit(), 64) + kSpareHops;
  if (onward == nullptr && keep_unrouted(header, rest, end, context_.now + kRouteAwaited))
    return false;
  if (looping || onward == nullptr || !has_room(*onward, header, kRelayedLimit)) {
    ++context_.metrics.segments_dropped;
    return false;
  }
  send(*onward, header, rest, end);
  return true;
}

bool Relay::on_segment(Link& link, Reader& in) {
  auto header = in.fixed<SegmentHeader>();
  if (std::max(header.source, header.destination) >= kMaxMachines) in.fail();
  const bool is_dated = (header.flags & SegmentHeader::kDated) != 0;
  if (is_dated && in.rest().size() < sizeof(SegmentDate)) in.fail();
  if (!in.ok()) return false;
  link.answer(context_.now, context_.tuning.network.routes.answer_within);
  link.used_at = context_.now;
  if (header.destination == context_.self) return header.source != context_.self;
  Link* onward = choose(header, in.rest().size(), link.bit, 0);
  if (is_dated ? pass_on_dated(link, onward, header, in.rest())
               : pass_on(onward, header, in.rest()))
    ++context_.metrics.segments_relayed;
  relayed_at_ = context_.now;
  return false;
}

void Relay::put_machine_row(Link& link) {
  MachineRow& machine = context_.machine_row;
  if (!std::exchange(link.needs_machine_row, false) || link.machine_row_sent == machine.version) {
    return;
  }
  const std::uint64_t sent = std::exchange(link.machine_row_sent, machine.version);
  const std::size_t size = put_record(link.control, Record::machine_row, [&] {
    const bool follows_last = context_.bases.streams_keep_rows();
    link.control.byte(follows_last ? 1 : 0);
    if (follows_last) return link.row_writer.write_next_row(machine.row, link.control);
    link.row_writer = DifferenceWriter(context_.bases);
    machine.write_since(sent, link.base_sent.get(), context_.bases, link.control);
  });
  context_.count_knowledge(&Metrics::machine_row_bytes, size);
}

void Relay::on_machine_row(Link& link, Reader& in) {
  MachineRow& machine = context_.machine_row;
  if (in.below(2) == 0) {
    link.row_reader = DifferenceReader(context_.bases);
    machine.read_and_merge(in, context_.max_blocks(), link.base_read.get(), context_.bases,
                           context_.scratch_row);
  } else if (const Row* row =
                 link.row_reader.read_row(in, context_.max_blocks(), context_.scratch_row)) {
    machine.merge(*row);
  } else {
    in.fail();
  }
  // Even if no worker here can hold it, the messages that are passed on rely on it.
  if (in.ok()) context_.grow_to_hold(machine.row);
}

}  // namespace hearsay
