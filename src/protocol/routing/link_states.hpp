// Who has a link to whom, as every machine tells every other.
//
// A state is sent on only along lower dimensions than it came by, which in a whole grid brings it
// to each machine once. Every other link offers it, for those behind holes and cuts.
#pragma once

#include <bit>

#include "protocol/links/offers.hpp"

namespace hearsay {

inline constexpr Offers::Kind kStateOffers{&Link::states, Record::state_offers, Record::state_asks};

class LinkStates {
 public:
  // The handicap of an agent with the fleet's backlog to work off. It is far above any that comes
  // of lateness, since most machines of a busy fleet are somewhat late.
  static constexpr unsigned kCatchingUp = 2 * kMostHandicap;
  // That of one that is about to stop, and relays nothing.
  static constexpr unsigned kWithdrawn = kCatchingUp + 1;

  // Some machine of a large fleet is always becoming a little slower or quicker, and that was
  // judged over a second. So it is less pressing than a link that comes or goes.
  enum class Change : std::uint8_t { none, lateness, links };

  struct Edge {
    MachineId to = 0;
    std::uint8_t cost = 1;

    friend bool operator==(Edge, Edge) = default;
  };

  struct State {
    Identity identity;
    std::uint64_t sequence = 0;
    std::vector<Edge> edges;  // In order of id.
    std::uint8_t handicap = 0;
    // The places of the edges that their other ends have given up since it came. Not on the wire.
    std::uint64_t denied = 0;
    Time denials_end_at = 0;  // For those that are listed again, if any are.

    [[nodiscard]] bool is_outdated() const { return std::popcount(denied) >= 2; }
    // Of `denied`, or 0 if there is no such edge.
    [[nodiscard]] std::uint64_t bit_for(MachineId to) const {
      const auto edge = std::ranges::lower_bound(edges, to, {}, &Edge::to);
      return edge != edges.end() && edge->to == to
                 ? bit_of(static_cast<std::size_t>(edge - edges.begin()))
                 : 0;
    }
    void put(Buffer& out, MachineId origin) const;
    [[nodiscard]] Change change_from(const State& before) const {
      return identity == before.identity && edges == before.edges && handicap <= kMostHandicap &&
                     before.denied == 0
                 ? Change::lateness
                 : Change::links;
    }
  };

  LinkStates(MachineContext& context, const Links& links) : context_(context), links_(links) {}

  // Returns the machine whose identity changed, if any.
  std::optional<MachineId> on_link_state(Link& link, Reader& in);
  // The roster outlives this agent, and may remember a newer copy of a machine than any link state
  // does. Spreading that stops the older copy, whose workers would otherwise be ignored for good.
  void recall(MachineId machine, std::uint64_t epoch);
  // Tells the fleet which of this machine's links work, as places in `Links::neighbours`, if that
  // is news.
  void advertise(std::uint64_t usable, unsigned handicap);
  void on_offers(Link& link, Reader& in) {
    if (offers_.on_offers(link, in)) ask();
  }
  void on_asks(Link& link, Reader& in) const { offers_.on_asks(link, in); }
  void tick();
  void put_owed(Link& link);
  // The greatest in any other machine's state since the last call.
  Change take_change() { return std::exchange(change_, Change::none); }

  [[nodiscard]] Identity identity(MachineId machine) const {
    return machine < states_.size() ? states_[machine].identity : Identity{};
  }
  [[nodiscard]] std::span<const Edge> edges_of(MachineId machine) const {
    return machine < states_.size() ? states_[machine].edges : std::span<const Edge>{};
  }
  [[nodiscard]] std::uint64_t own_sequence() const {
    return context_.self < states_.size() ? states_[context_.self].sequence : 0;
  }
  [[nodiscard]] unsigned handicap(MachineId machine) const {
    return machine < states_.size() ? states_[machine].handicap : 0;
  }
  // A dead machine's last state stands for ever, and one neighbour that is slow to notice would
  // lead ways through it to all the other dead. One that runs answers a denial with a new state.
  [[nodiscard]] bool is_outdated(MachineId machine) const {
    return machine < states_.size() && states_[machine].is_outdated();
  }
  // Whether it lists the other, which has not lately denied that.
  [[nodiscard]] bool confirms(MachineId machine, MachineId other) const {
    return machine < states_.size() &&
           (states_[machine].bit_for(other) & ~states_[machine].denied) != 0;
  }
  // Whether the machine itself says that it has a link to the other.
  [[nodiscard]] bool lists(MachineId machine, MachineId other) const {
    return std::ranges::binary_search(edges_of(machine), other, {}, &Edge::to);
  }
  // One more than the highest machine id that has a state.
  [[nodiscard]] std::size_t size() const { return states_.size(); }

 private:
  void ask() {
    offers_.ask([](MachineId) { return true; });
  }
  void note_denials(MachineId origin, const State& before, const State& after);
  void replace(MachineId origin, State state, Link* from);

  MachineContext& context_;
  const Links& links_;
  Offers offers_{context_, links_, kStateOffers};
  std::vector<State> states_;
  Time last_denial_ends_at_ = 0;
  Change change_ = Change::none;
};

}  // namespace hearsay
