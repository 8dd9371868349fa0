#include "protocol/routing/link_states.hpp"

namespace hearsay {
namespace {

// In a storm of changes, this lets many share one frame.
constexpr Time kSpreadWithin = 10 * kMillisecond;
// Of a link from the layout before. Its withdrawal says nothing of the machine at its end.
constexpr std::uint8_t kLeftOverCost = kLastResortCost - 1;
// A machine may be listed again for a new agent, whose own state is still on its way.
constexpr Time kSuccessorAwaited = 200 * kMillisecond;

}  // namespace

void LinkStates::State::put(Buffer& out, MachineId origin) const {
  put_record(out, Record::link_state, [&] {
    out.varint(origin);
    put_identity(out, identity);
    out.varint(sequence);
    out.varint(edges.size());
    for (const Edge edge : edges) {
      out.varint(edge.to);
      out.byte(edge.cost);
    }
    out.byte(handicap);
  });
}

// A new agent has yet to link with most of its neighbours, which says nothing of them.
void LinkStates::note_denials(MachineId origin, const State& before, const State& after) {
  for (const Edge edge : before.edges) {
    if (edge.to < states_.size() && before.identity == after.identity &&
        edge.cost != kLeftOverCost && after.bit_for(edge.to) == 0)
      states_[edge.to].denied |= states_[edge.to].bit_for(origin);
  }
  for (const Edge edge : after.edges) {
    if (edge.to >= states_.size()) continue;
    State& other = states_[edge.to];
    if (other.is_outdated() && before.bit_for(edge.to) == 0) other.denied |= other.bit_for(origin);
    if ((other.denied & other.bit_for(origin)) != 0 && other.denials_end_at == 0)
      other.denials_end_at = last_denial_ends_at_ = context_.now + kSuccessorAwaited;
  }
}

void LinkStates::tick() {
  ask();
  for (std::size_t index = 0; last_denial_ends_at_ != 0 && index < states_.size(); ++index) {
    State& state = states_[index];
    if (state.denials_end_at == 0 || state.denials_end_at > context_.now) continue;
    state.denials_end_at = 0;
    for_each_bit(state.denied, [&](std::size_t place) {
      if (lists(state.edges[place].to, static_cast<MachineId>(index)))
        state.denied &= ~bit_of(place);
    });
    change_ = Change::links;
  }
  if (last_denial_ends_at_ <= context_.now) last_denial_ends_at_ = 0;
}

// An offer of mere lateness waits for the link's next frame, or every change anywhere would cost
// each idle machine a frame on each link.
void LinkStates::replace(MachineId origin, State state, Link* from) {
  const Change change = state.change_from(entry_for(states_, origin));
  if (change == Change::links) note_denials(origin, states_[origin], state);
  states_[origin] = std::move(state);
  if (origin != context_.self) change_ = std::max(change_, change);
  offers_.note_edition(origin, tag_of(states_[origin].identity, states_[origin].sequence));
  if (from != nullptr) offers_.note_shared(*from, origin);
  if (!context_.ready()) return;
  for (Link* link : links_.neighbours()) {
    if (link == from) continue;
    const bool gives = from == nullptr || link->dimension < from->dimension;
    if (gives) offers_.give(*link, origin);
    if (gives || change == Change::links) link->send_by(context_.now + kSpreadWithin);
  }
}

std::optional<MachineId> LinkStates::on_link_state(Link& link, Reader& in) {
  const MachineId origin = take_machine(in);
  const Identity identity = take_identity(in);
  const std::uint64_t sequence = in.varint();
  if (identity.epoch == 0 || sequence == 0) in.fail();
  if (!in.ok()) return std::nullopt;
  offers_.note_arrival(link, origin);
  if (origin == context_.self) {
    return identity.epoch > context_.identity.epoch ? std::optional(origin) : std::nullopt;
  }
  const State& state = entry_for(states_, origin);
  const auto order = std::tie(identity, sequence) <=> std::tie(state.identity, state.sequence);
  if (order == 0) offers_.note_shared(link, origin);
  if (order <= 0) return std::nullopt;
  std::vector<Edge> edges(in.below(kMaxNeighbours + 1));
  for (Edge& edge : edges) {
    edge = {take_machine(in), in.byte()};
    if (edge.cost == 0) in.fail();
  }
  const auto handicap = in.below<std::uint8_t>(kWithdrawn + 1);
  if (!in.ok()) return std::nullopt;
  std::ranges::sort(edges, {}, &Edge::to);

  const bool restarted = identity != state.identity;
  replace(origin, {identity, sequence, std::move(edges), handicap}, &link);
  return restarted ? std::optional(origin) : std::nullopt;
}

void LinkStates::recall(MachineId machine, std::uint64_t epoch) {
  if (epoch <= identity(machine).epoch) return;
  replace(machine, {{.epoch = epoch}, 1, {}}, nullptr);
}

void LinkStates::put_owed(Link& link) {
  // The peer can make no use of a new link until it has this one.
  if (!std::exchange(link.has_own_state, true)) offers_.give(link, context_.self);
  offers_.answer(link, [&](MachineId origin) { states_[origin].put(link.control, origin); });
  offers_.put_offers(link);
}

void LinkStates::advertise(std::uint64_t usable, unsigned handicap) {
  std::vector<Edge> edges;
  for_each_bit(usable, [&](std::size_t place) {
    const Link& link = *links_.neighbours()[place];
    edges.push_back({link.peer, link.is_last_resort ? kLeftOverCost : link.cost});
  });
  std::ranges::sort(edges, {}, &Edge::to);
  const State& own = entry_for(states_, context_.self);
  if (own.identity == context_.identity && own.edges == edges && own.handicap == handicap &&
      !own.is_outdated())
    return;
  replace(
      context_.self,
      {context_.identity, own.sequence + 1, std::move(edges), static_cast<std::uint8_t>(handicap)},
      nullptr);
}

}  // namespace hearsay
