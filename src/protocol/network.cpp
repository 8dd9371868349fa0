#include "protocol/network.hpp"

#include "protocol/routing/fleet_clock.hpp"

namespace hearsay {
namespace {

constexpr Time kQuietRelay = 30 * kMillisecond;
// A machine may be the only way between two others, and its workers may never stop sending.
constexpr Time kLongestWithdrawal = 250 * kMillisecond;

Time median(const Links& links, Time (*time_of)(const Link&)) {
  std::array<Time, kMaxNeighbours> times{};
  const std::size_t count = std::min(links.neighbours().size(), times.size());
  for (std::size_t place = 0; place < count; ++place)
    times[place] = time_of(*links.neighbours()[place]);
  std::nth_element(times.begin(), times.begin() + count / 2, times.begin() + count);
  return times[count / 2];
}

}  // namespace

Network::Network(Context& context, NetworkUser& user, Floors floors, consensus::StoredRecord stored)
    : arrivals(context, user),
      controller(context.tuning.network.cpu),
      pacer(context, controller),
      links(context, *this),
      link_states(context, links),
      routes(context, links, link_states),
      relay(context, links, routes, pacer),
      bases(context, links),
      dialler(context, links, routes),
      extra_links(context, links, routes, dialler),
      reshaping(context, links, routes, dialler),
      listening(context, links, routes, relay, dialler),
      reservation(
          context, links, std::move(floors),
          [this](MachineId machine, std::uint64_t copy) { return hears_rival(machine, copy); }),
      record_carrier(context, links, routes, reservation, std::move(stored)),
      context_(context),
      user_(user) {
  reservation.identity_of = [this](MachineId machine) { return link_states.identity(machine); };
}

bool Network::hears_rival(MachineId machine, std::uint64_t copy) const {
  const Time heard_at = user_.heard_at(machine);
  return context_.ready() && heard_at != 0 && context_.now - heard_at < 400 * kMillisecond &&
         link_states.identity(machine).copy != copy;
}

void Network::on_open(Link& link) {
  if (link.to_listener) return;
  const std::uint64_t newest =
      std::max(link_states.identity(link.peer).epoch, reservation.floors().last_run(link.peer));
  if (!link.errand && !context_.ready()) {
    if (link.identity.epoch < newest) links.close(link);
    return;
  }
  if (!link.errand && link.identity.epoch < newest) {
    // An older copy of a machine is told so, and is good for nothing else.
    link.errand = true;
    put_record(link.control, Record::superseded, [&] { link.control.varint(newest); });
  }
  // First, so that a machine that boots has heard of the record by the time it has the floors.
  record_carrier.on_open(link);
  reservation.on_open(link);
}

void Network::on_close(Link& link) {
  // Even a listener's link has carried the record, if it was estranged.
  record_carrier.on_close(link);
  if (link.to_listener) return;
  relay.recall(link);
  if (link.bit != 0) user_.on_way_lost(link.peer);
  dialler.on_close(link);
  reservation.on_close(link);
}

void Network::give_way(const std::string& witness) {
  context_.view.header->superseded.store(1);
  context_.failure = Error{
      Errc::superseded,
      "another copy of this machine has started since this one did: " + witness + " has heard it"};
}

void Network::give_way_to(std::uint64_t epoch, const Link& link) {
  if (epoch > context_.identity.epoch && context_.ready())
    give_way(context_.machine_name(link.peer));
}

void Network::on_link_state(Link& link, Reader& in) {
  const std::optional<MachineId> restarted = link_states.on_link_state(link, in);
  if (!restarted) return;
  if (*restarted == context_.self) return give_way(context_.machine_name(link.peer));
  reservation.remember(*restarted, link_states.identity(*restarted));
  user_.on_restart(*restarted);
}

void Network::on_segment(Link& link, Reader& in) {
  Bytes whole = in.rest();
  if (!relay.on_segment(link, in)) return pacer.note_demand(1);
  const auto header = Reader(whole).fixed<SegmentHeader>();
  if ((header.flags & SegmentHeader::kDated) != 0) {
    const SegmentEnd end = SegmentEnd::take(whole, header, link, context_);
    if (end.date.epoch != 0) user_.on_clock(header.source, end.date);
    if (end.has_waybill) user_.on_waybill(header.source, end.waybill);
  }
  if ((header.flags & SegmentHeader::kForListener) != 0) return listening.on_segment(Reader(whole));
  pacer.note_arrival();
  // A few wait so that relayed ones can leave first.
  const std::size_t lane = header.is_express                            ? kExpressLane
                           : (header.flags & SegmentHeader::kBulk) != 0 ? kBulkLane
                                                                        : kSmallLane;
  if (pacer.batching() && arrivals.add_to_batch(lane, whole)) return;
  if (!arrivals.pass(lane, whole) && !arrivals.add_to_batch(lane, whole) &&
      !arrivals.add_to_backlog(header.source, lane, whole))
    ++context_.metrics.segments_dropped;
}

// A listener may only ask.
void Network::on_listeners_record(Link& link, Record type, Reader& in) {
  if (type == Record::subscription || type == Record::roll_asks) user_.on_gossip(link, type, in);
  if (type == Record::state_asks) link_states.on_asks(link, in);
  if (type == Record::listener_word) listening.on_question(link, in);
}

// A listener takes no subscription and no segment, so it passes nothing on.
void Network::on_hosts_record(Link& link, Record type, Reader& in) {
  if (type == Record::bulletin || type == Record::beats || type == Record::roll_offers)
    user_.on_gossip(link, type, in);
  if (type == Record::base) bases.on_base(link, in);
  if (type == Record::link_state) link_states.on_link_state(link, in);
  if (type == Record::state_offers) link_states.on_offers(link, in);
  if (type == Record::listener_word) listening.on_answer(in);
  if (link.stage == Link::Stage::estranged) record_carrier.on_tidings(link, in);
}

// It dials again with its era, and acts on the link states that it has only been keeping.
void Network::stop_listening() {
  dialler.start_afresh();
  // Its routes have left it a state with no era, which must never be sent.
  if (link_states.size() != 0) link_states.advertise(0, LinkStates::kCatchingUp);
  for (std::size_t index = 0; index < link_states.size(); ++index) {
    const auto machine = static_cast<MachineId>(index);
    if (machine == context_.self || link_states.identity(machine).epoch == 0) continue;
    reservation.remember(machine, link_states.identity(machine));
    user_.on_restart(machine);
  }
}

void Network::on_record(Link& link, Record type, Reader& in) {
  if (link.to_listener) return on_listeners_record(link, type, in);
  if (!link.errand && !context_.ready()) return on_hosts_record(link, type, in);
  switch (type) {
    case Record::listed_moves:
    case Record::moves:
    case Record::versions_lead:
    case Record::write_offs:
    case Record::floors:
    case Record::reserve:
    case Record::verdict:
      reservation.on_record(link, type, in);
      // After a power loss, only disks remember a later copy that has gone.
      return give_way_to(reservation.floors().last_run(context_.self), link);
    case Record::record_tidings:
      return record_carrier.on_tidings(link, in);
    case Record::superseded:
      return give_way_to(in.varint(), link);
    default:
      if (link.errand) return;
  }
  switch (type) {
    case Record::segment:
      return on_segment(link, in);
    case Record::bulletin:
    case Record::subscription:
    case Record::beats:
    case Record::roll_offers:
    case Record::roll_asks:
      return user_.on_gossip(link, type, in);
    case Record::machine_row:
      return relay.on_machine_row(link, in);
    case Record::base:
      return bases.on_base(link, in);
    case Record::awaiting:
      return user_.on_awaiting(link);
    case Record::link_state:
      return on_link_state(link, in);
    case Record::state_offers:
      return link_states.on_offers(link, in);
    case Record::state_asks:
      return link_states.on_asks(link, in);
    default:  // A later version's.
      return;
  }
}

void Network::on_frame(Link& link) {
  if (!context_.ready()) return;
  link_states.put_owed(link);
  if (!link.to_listener) reservation.put_owed(link);
  user_.on_frame(link);
  bases.put_owed(link);
  relay.put_machine_row(link);
}

void Network::update() {
  if (std::exchange(is_listener_, !context_.ready()) && context_.ready()) stop_listening();
  record_carrier.update();
  if (record_carrier.is_replaced()) give_way("the fleet record");
  const std::uint64_t version = links.neighbours_version();
  links.reap();
  pacer.begin_turn(std::popcount(routes.grades().direct));
  // Between slots nothing is sent, so routes can wait unless their links have changed places.
  const bool may_wait = context_.ready() ? pacer.is_between_slots() : links.neighbours().empty();
  if (may_wait && links.neighbours_version() == version) return;
  if (routes.update() && context_.ready()) user_.on_ways_changed();
  relay.update();
}

bool Network::withdraw() {
  if (!context_.ready()) return true;
  if (withdrawn_at_ == 0) {
    withdrawn_at_ = context_.now;
    routes.withdraw();
  }
  // Word of the withdrawal is only owed, and not queued, until the link's next frame is made.
  const bool sending = std::ranges::any_of(links.neighbours(), [&](const Link* link) {
    return link->answers() && (link->queued() != 0 || link->states.owed.has(context_.self));
  });
  const bool relaying = context_.now - relay.relayed_at() < kQuietRelay + 2 * context_.policy.cycle;
  return (!sending && !relaying) || context_.now - withdrawn_at_ > kLongestWithdrawal;
}

void Network::tick() {
  controller.publish(context_.policy, context_.now);
  links.tick();
  link_states.tick();
  reservation.tick();
  record_carrier.tick();
  reshaping.tick();
  if (!context_.ready()) return listening.tick();
  dialler.tick();
  extra_links.tick();
  controller.note_round_trip(
      median(links, [](const Link& link) { return link.clock.least_round_trip(); }),
      median(links, [](const Link& link) { return link.health.added_delay(); }));
  follow_fleet_clock(context_, links, routes);
}

Time Network::flush() {
  Time next = kEndOfTime;
  if (pacer.is_between_slots()) return next;
  for (Link* link : links.neighbours()) {
    if (link->due == kEndOfTime) continue;
    if (pacer.send_time(*link) <= context_.now) {
      if (const std::size_t size = links.send_frame(*link)) pacer.note_frame(size);
    }
    if (!link->kernel_full) next = std::min(next, pacer.send_time(*link));
  }
  pacer.end_turn();
  return next;
}

}  // namespace hearsay
