#include "protocol/gossip/subscriptions.hpp"

namespace hearsay {

void Subscriptions::on_subscription(Link& link, Reader& in) {
  std::vector<std::uint64_t>& wants = link.peer_wants;
  wants.clear();
  while (!in.empty() && wants.size() * 64 < kMaxMachines)
    wants.push_back(in.fixed<std::uint64_t>());
  neighbours_version_.reset();
}

void Subscriptions::collate() {
  std::ranges::fill(subscribers_, 0);
  for (std::size_t place = 0; place < links_.neighbours().size(); ++place) {
    for_each_column(links_.neighbours()[place]->peer_wants, [&](std::size_t machine) {
      entry_for(subscribers_, static_cast<MachineId>(machine)) |= bit_of(place);
    });
  }
  neighbours_version_ = links_.neighbours_version();
}

// The neighbours to ask for this machine, as places in `Links::neighbours`.
std::uint64_t Subscriptions::sources_of(MachineId machine) const {
  const std::size_t count = links_.neighbours().size();
  if (machine == context_.self || count == 0) return 0;
  const std::optional<std::size_t> place = routes_.last_hop(machine);
  // Across a one-way cut, a neighbour may hear a machine to which there is no route. Machines that
  // reach each other must agree on who is alive, or they would not trust each other's canvasses.
  return place ? bit_of(*place) : ~std::uint64_t{0} >> (64 - count);
}

void Subscriptions::subscribe() {
  has_lacked_room_ = false;
  routes_version_ = routes_.version();
  subscribed_at_ = context_.now;
  const std::vector<Link*>& neighbours = links_.neighbours();
  const std::size_t words = (routes_.machine_limit() + 63) / 64;
  wanted_.assign(neighbours.size() * words, 0);
  for (std::size_t machine = 0; machine < routes_.machine_limit(); ++machine) {
    for_each_bit(sources_of(static_cast<MachineId>(machine)), [&](std::size_t place) {
      wanted_[place * words + machine / 64] |= bit_of(machine);
    });
  }
  for (std::size_t place = 0; place < neighbours.size(); ++place) {
    Link& link = *neighbours[place];
    auto wanted = std::span(wanted_).subspan(place * words, words);
    while (!wanted.empty() && wanted.back() == 0) wanted = wanted.first(wanted.size() - 1);
    if (std::ranges::equal(wanted, link.wanted)) continue;
    has_lacked_room_ |= !has_room(link);
    if (!has_room(link)) continue;
    link.wanted.assign(wanted.begin(), wanted.end());
    put_subscription(link.control, wanted);
    link.send_by(context_.now);
  }
}

void Subscriptions::update() {
  if (routes_version_ != routes_.version() &&
      context_.now - subscribed_at_ >= context_.policy.claims.period(10 * kMillisecond))
    subscribe();
}

void Subscriptions::tick() {
  if (has_lacked_room_ || context_.now - subscribed_at_ >= kSecond) subscribe();
}

}  // namespace hearsay
