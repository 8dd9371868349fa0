#include "protocol/routing/link_states.hpp"

namespace hearsay {
namespace {

// In a storm of changes, this lets many share one frame.
constexpr Time kSpreadWithin = 10 * kMillisecond;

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

void LinkStates::brief_new_links() {
  for (Link* link : links_.neighbours()) {
    if (std::exchange(link->briefed, true)) continue;
    for (std::size_t origin = 0; origin < states_.size(); ++origin) {
      link->states_owed[origin] = states_[origin].sequence != 0;
    }
  }
}

void LinkStates::spread(MachineId origin, const Link* from) {
  for (Link* link : links_.neighbours()) {
    link->states_owed[origin] = link != from;
    if (link != from) link->send_by(context_.now + kSpreadWithin);
  }
}

std::optional<MachineId> LinkStates::on_link_state(Link& link, Reader& in) {
  const MachineId origin = take_machine(in);
  const Identity identity = take_identity(in);
  const std::uint64_t sequence = in.varint();
  if (identity.epoch == 0 || sequence == 0) in.fail();
  if (!in.ok()) return std::nullopt;
  if (origin == context_.self) {
    return identity.epoch > context_.identity.epoch ? std::optional(origin) : std::nullopt;
  }
  State& state = entry_for(states_, origin);
  const auto order = std::tie(identity, sequence) <=> std::tie(state.identity, state.sequence);
  if (order <= 0) {
    link.states_owed[origin] = order < 0;
    return std::nullopt;
  }
  std::vector<Edge> edges(in.below(kMaxNeighbours + 1));
  for (Edge& edge : edges) {
    edge = {take_machine(in), in.byte()};
    if (edge.cost == 0) in.fail();
  }
  const auto handicap = in.below<std::uint8_t>(kWithdrawn + 1);
  if (!in.ok()) return std::nullopt;
  std::ranges::sort(edges, {}, &Edge::to);

  const bool restarted = identity != state.identity;
  state = {identity, sequence, std::move(edges), handicap};
  changed_ = true;
  spread(origin, &link);
  return restarted ? std::optional(origin) : std::nullopt;
}

void LinkStates::recall(MachineId machine, std::uint64_t epoch) {
  if (epoch <= identity(machine).epoch) return;
  entry_for(states_, machine) = {{.epoch = epoch}, 1, {}};
  changed_ = true;
  spread(machine, nullptr);
}

void LinkStates::put_owed(Link& link) {
  if (link.states_owed.none()) return;
  for (std::size_t origin = 0; origin < states_.size(); ++origin) {
    if (link.states_owed[origin]) states_[origin].put(link.control, static_cast<MachineId>(origin));
  }
  link.states_owed.reset();
}

void LinkStates::advertise(std::uint64_t usable, unsigned handicap) {
  std::vector<Edge> edges;
  for_each_bit(usable, [&](std::size_t place) {
    edges.push_back({links_.neighbours()[place]->peer, links_.neighbours()[place]->cost});
  });
  std::ranges::sort(edges, {}, &Edge::to);
  State& own = entry_for(states_, context_.self);
  if (own.identity == context_.identity && own.edges == edges && own.handicap == handicap) return;
  own = {context_.identity, own.sequence + 1, std::move(edges),
         static_cast<std::uint8_t>(handicap)};
  spread(context_.self, nullptr);
}

}  // namespace hearsay
