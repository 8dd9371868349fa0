#include "protocol/routing/reshaping.hpp"

namespace hearsay {

void Reshaping::tick() {
  if (context_.now >= shun_at_) shun_old_links();
  if (context_.now >= withdraw_at_) withdraw_old_links();
  if (context_.topology.coming() != nullptr) return prepare();
  change_at_ = kEndOfTime;
}

void Reshaping::prepare() {
  const Topology& topology = context_.topology;
  change_at_ = std::min(change_at_, context_.now + context_.tuning.network.shape.reshaping);
  std::vector<MachineId> gained = topology.coming()->neighbours();
  std::erase_if(gained, [&](MachineId machine) { return topology.is_neighbour(machine); });
  // An agent that starts knows only the new layout, and one that was away hears of it late.
  const auto ahead =
      std::ranges::count_if(gained, [&](MachineId one) { return routes_.is_listed_by(one); });
  const bool has_ways = context_.ready() && routes_.grades().usable != 0;
  if (!has_ways || 2 * ahead > std::ssize(gained) || context_.now >= change_at_)
    return change_over();
  std::erase_if(gained, [&](MachineId machine) {
    const Link* link = links_.neighbour(machine);
    if (routes_.hops(machine) == 0) dialler_.try_dial(machine);
    return link != nullptr && link->answers();
  });
  dial(gained);
}

// Both ends do this, so the last is made in time to pass its probation.
void Reshaping::dial(const std::vector<MachineId>& gained) {
  if (gained.empty() || context_.now < dial_at_) return;
  dialler_.try_dial(gained[context_.random() % gained.size()]);
  dial_at_ = context_.now + context_.jitter((change_at_ - context_.now) / std::ssize(gained));
}

void Reshaping::change_over() {
  for (Link* link : links_.neighbours()) {
    link->is_left_over = link->offered && !context_.topology.is_coming_neighbour(link->peer) &&
                         (link->is_left_over || context_.topology.is_neighbour(link->peer));
  }
  context_.topology.take_coming();
  links_.follow_topology();
  routes_.note_offers();
  const Time step = context_.tuning.network.shape.reshaping / 20;
  shun_at_ = context_.now + step;
  // If this machine is early, others need its old links until their own time has come.
  withdraw_at_ = std::exchange(change_at_, kEndOfTime) + 2 * step;
}

// This machine's own routes still take them. Otherwise each would pass a segment on to the next,
// whose old link it still counts on, until the link states had spread.
void Reshaping::shun_old_links() {
  shun_at_ = kEndOfTime;
  for (Link* link : links_.neighbours()) link->is_last_resort = link->is_left_over;
  routes_.note_offers();
}

// One that is still needed stays, as any extra link would that is the only way to its machine.
void Reshaping::withdraw_old_links() {
  withdraw_at_ = kEndOfTime;
  std::uint64_t old = 0;
  for (Link* link : links_.neighbours()) {
    if (std::exchange(link->is_left_over, false)) old |= link->bit;
    link->is_last_resort = false;
  }
  for_each_bit(routes_.needless(old),
               [&](std::size_t place) { links_.neighbours()[place]->offered = false; });
  links_.follow_topology();
  routes_.note_offers();
}

}  // namespace hearsay
