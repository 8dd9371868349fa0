#include "bench/lone_agent/script/neighbours.hpp"

#include "bench/lone_agent/script/uses.hpp"
#include "protocol/bases/base_flood.hpp"
#include "protocol/epochs/numbers.hpp"
#include "protocol/epochs/reservation.hpp"
#include "protocol/gossip/beats.hpp"
#include "protocol/gossip/subscriptions.hpp"

namespace hearsay::lone {
namespace {

Floors floors_of(const Cast& cast) {
  Floors floors;
  for (const MachineEntry& machine : cast.context.fleet.machines) {
    if (machine.id == kReal) continue;
    const Identity& identity = cast.machines[machine.id].identity;
    floors.raise(machine.id, {era_of(identity.epoch), identity.copy});
    floors.note_run(machine.id, identity.epoch);
  }
  return floors;
}

}  // namespace

// Every call needs the cast to speak as this machine.
class Neighbours::Neighbour final : agent::LinkEvents, LinkListener {
  Neighbours& all_;
  Cast& cast_ = all_.cast_;
  Context& context_ = cast_.context;
  MachineId id_;
  os::Poller poller_ = must(os::Poller::make());
  agent::Connections connections_;

 public:
  Neighbour(Neighbours& all, const MachineEntry& machine, std::span<const Key> keys)
      : all_(all),
        id_(machine.id),
        connections_(poller_, must(agent::TlsContext::make(keys)), all.resolver_, all.log_, *this) {
    must(connections_.listen(must(parse_address(machine.listen).and_then(resolve))));
    all.host_.connections[id_] = &connections_;
  }

  void read() {
    std::array<epoll_event, 8> events{};
    const std::span<epoll_event> ready = must(poller_.wait(events, 0));
    for (const epoll_event& event : ready) connections_.handle(event);
    connections_.tend(context_.now);
    links.reap();
    if (Link* link = links.neighbour(kReal);
        link != nullptr && !std::exchange(link->has_own_state, true))
      brief(*link);
  }

  // A frame answers each of the real agent's, so the neighbours keep whatever pace it does.
  void write() {
    Link* link = links.neighbour(kReal);
    if (link == nullptr) return;
    const Time idle = context_.now - link->sent_at;
    const bool has_news = link->due != kEndOfTime || link->queued() != 0;
    if (std::exchange(was_spoken_to_, false)
            ? has_news || idle > 2 * kTick
            : link->due < context_.now - kTick || idle > 5 * kTick) {
      links.send_frame(*link);
    }
  }

  Links links{context_, *this};
  // These two stay empty. The parts below only need them to exist.
  LinkStates states{context_, links};
  Routes routes{context_, links, states};
  Relay relay{context_, links, routes, all_.pacer_};
  Subscriptions subscriptions{context_, links, routes};
  Offers state_offers{context_, links, kStateOffers};
  Offers rolls{context_, links, kRollOffers};
  Beats beats{context_, links, rolls};
  BaseFlood bases{context_, links};
  Reservation reservation{context_, links, floors_of(cast_),
                          [](MachineId, std::uint64_t) { return false; }};

 private:
  void brief(Link& link) {
    std::vector<std::uint64_t> wanted(blocks_for(cast_.machines.size()));
    for (const MachineEntry& machine : context_.fleet.machines) {
      const Grid::Place& place = cast_.grid[machine.id];
      if (std::ranges::count(place.subscribers, id_) != 0)
        wanted[machine.id / kBlockCells] |= bit_of(machine.id);
      if (machine.id == kReal) continue;
      state_offers.note_edition(machine.id, tag_of(cast_.machines[machine.id].identity, 1));
    }
    put_subscription(link.control, wanted);
    link.send_by(context_.now);
  }

  void on_connected(LinkId link) override { links.on_connected(ScriptHost::link_of(id_, link)); }
  void on_closed(LinkId link) override { links.on_closed(ScriptHost::link_of(id_, link)); }
  void on_refused() override {}
  void on_bytes(LinkId link, Bytes bytes) override {
    context_.now = os::now();
    was_spoken_to_ = true;
    cast_.counts.bytes += bytes.size();
    if (context_.fleet.machine(id_)->zone != context_.fleet.machine(kReal)->zone)
      cast_.counts.bytes_leaving_zone += bytes.size();
    links.on_bytes(ScriptHost::link_of(id_, link), bytes);
  }

  void on_open(Link& link) override {
    all_.backstage_.on_open(link);
    reservation.on_open(link);
  }
  void on_close(Link& link) override {
    reservation.on_close(link);
    all_.backstage_.on_close(link);
  }
  void on_frame(Link& link) override {
    state_offers.answer(link, [&](MachineId one) {
      LinkStates::State{cast_.machines[one].identity, 1, cast_.grid[one].edges}.put(link.control,
                                                                                    one);
    });
    state_offers.put_offers(link);
    reservation.put_owed(link);
    rolls.answer(link, [&](MachineId machine) { all_.backstage_.put_roll(link, machine); });
    bases.put_owed(link);
    relay.put_machine_row(link);
  }
  void on_record(Link& link, Record type, Reader& in) override {
    if (type == Record::segment) {
      link.answer(context_.now, context_.tuning.network.routes.answer_within);
      all_.on_segment(in);
      return cast_.speak_as(id_);
    }
    count_record(cast_.counts, type, in.rest());
    switch (type) {
      case Record::floors:
      case Record::reserve:
        return reservation.on_record(link, type, in);
      case Record::record_tidings:
        return all_.backstage_.on_tidings(link, in);
      case Record::machine_row:
        return relay.on_machine_row(link, in);
      case Record::base:
        return bases.on_base(link, in);
      case Record::subscription:
        return subscriptions.on_subscription(link, in);
      case Record::state_asks:
        return state_offers.on_asks(link, in);
      case Record::roll_asks:
        return rolls.on_asks(link, in);
      default:
        return;
    }
  }

  bool was_spoken_to_ = false;
};

Neighbours::Neighbours(Cast& cast, ScriptHost& host, Backstage& backstage)
    : cast_(cast),
      host_(host),
      backstage_(backstage),
      resolver_(must(agent::LoopQueue::make())),
      log_([&host](LogLevel level, std::string_view line) { host.log(level, line); }, 10),
      controller_(cast.context.tuning.network.cpu),
      pacer_(cast.context, controller_) {
  Context& context = cast.context;
  host.speaker = &context.self;
  controller_.assume_cores(2);
  controller_.publish(context.policy, context.now);
  const std::vector<Key> keys = must(load_keys(context.fleet.key_file));
  for (const MachineEntry& machine : context.fleet.machines) {
    if (machine.witness || context.topology.is_neighbour(machine.id))
      all_[machine.id] = std::make_unique<Neighbour>(*this, machine, keys);
  }
}

Neighbours::~Neighbours() = default;

void Neighbours::read() {
  for (const LinkId dial : std::exchange(host_.dials, {})) {
    cast_.speak_as(ScriptHost::machine_of(dial));
    all_.at(cast_.context.self)->links.on_closed(dial);
  }
  for (const MachineId machine : std::exchange(host_.stores, {})) {
    cast_.speak_as(machine);
    cast_.context.stores.on_stored({});
  }
  links_.clear();
  for (const auto& [id, neighbour] : all_) {
    cast_.speak_as(id);
    neighbour->read();
    if (Link* link = neighbour->links.neighbour(kReal)) links_.push_back(link);
  }
}

void Neighbours::tick() {
  for (const auto& [id, neighbour] : all_) {
    cast_.speak_as(id);
    neighbour->links.tick();
    neighbour->reservation.tick();
    neighbour->rolls.ask([](MachineId) { return false; });
  }
}

void Neighbours::write() {
  for (const auto& [id, neighbour] : all_) {
    cast_.speak_as(id);
    cast_.context.now = os::now();
    neighbour->write();
  }
}

void Neighbours::note_roll(MachineId machine, EditionTag tag) {
  for (const auto& [id, neighbour] : all_) neighbour->rolls.note_edition(machine, tag);
}

void Neighbours::pass_beats(const MachineBits& machines, Time made_at, unsigned ticks) {
  const unsigned dimensions = cast_.context.topology.dimensions();
  if (ticks >= dimensions) return;
  const unsigned dimension = dimensions - 1 - ticks;
  for (const auto& [id, neighbour] : all_) {
    cast_.speak_as(id);
    if (ticks == 0 && machines.has(id)) neighbour->beats.note(id, {made_at});
    // They share the real machine's topology, in which a link to that machine has no dimension.
    const bool is_its_turn = cast_.context.topology.dimension_of(id) == dimension;
    neighbour->beats.take_turns(1U << dimension | (is_its_turn ? 1U << kMaxDimensions : 0));
    MachineBits arriving = cast_.grid.arriving(id, dimension);
    Beats::Group group{{made_at}, dimension, arriving &= machines};
    neighbour->beats.note(group);
  }
}

Links& Neighbours::links_of(MachineId machine) const { return all_.at(machine)->links; }

Link* Neighbours::find(LinkId link) const {
  return links_of(ScriptHost::machine_of(link)).find(link);
}

std::span<Link* const> Neighbours::subscribed_to(MachineId origin) {
  subscribed_.clear();
  const std::size_t word = origin / kBlockCells;
  for (Link* link : links_) {
    const auto& wants = link->peer_wants;
    if (word < wants.size() && (wants[word] & bit_of(origin)) != 0 &&
        Subscriptions::has_room(*link))
      subscribed_.push_back(link);
  }
  return subscribed_;
}

void Neighbours::send(MachineId via, SegmentHeader header, Bytes head, Bytes data) {
  Neighbour& neighbour = *all_.at(via);
  if (Link* link = neighbour.links.neighbour(kReal))
    neighbour.relay.send(*link, header, head, data);
}

// They share their bases, so only the first finds this one new.
Time Neighbours::hand_round(const BaseRef& base) {
  Time busy_until = 0;
  for (Link* link : links_) {
    BaseFlood& flood = all_.at(ScriptHost::machine_of(link->id))->bases;
    flood.hand_round(base);
    link->is_owed_base = link->base_sent != base;
    flood.put_owed(*link);
    busy_until = std::max(busy_until, flood.busy_until());
  }
  return busy_until;
}

// Where all machines are alike, each relays as much as others relay for it. So for each relay that
// a segment of its own needs, the real agent is given a copy to pass on.
void Neighbours::on_segment(Reader& in) {
  const std::size_t size = kRecordHeaderBytes + in.rest().size();
  const auto header = in.fixed<SegmentHeader>();
  if (header.source != kReal) {
    cast_.counts.count(Use::relayed, size);
    cast_.counts.relays_received += 1;
    return;
  }
  if ((header.flags & SegmentHeader::kDated) != 0)
    in = Reader(in.rest().first(in.rest().size() - sizeof(SegmentDate)));
  cast_.counts.count(Use::sessions, size - in.rest().size());
  for (unsigned hops = cast_.grid[header.destination].hops; hops > 1;) {
    const auto destination = static_cast<MachineId>(cast_.random.below(cast_.machines.size()));
    const std::vector<MachineId>& sources = cast_.grid[destination].relayed_for;
    if (sources.empty()) continue;
    --hops;
    cast_.counts.relays_sent += 1;
    if (cast_.options.fault == Fault::lose_relayed) continue;
    const MachineId source = sources[cast_.random.below(sources.size())];
    const std::uint8_t flags = header.flags & SegmentHeader::kNeedsMachineRow;
    send(source, {.source = source, .destination = destination, .flags = flags}, {}, in.rest());
  }
  backstage_.on_segment(header, in);
}

}  // namespace hearsay::lone
