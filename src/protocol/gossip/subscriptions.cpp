#include "protocol/gossip/subscriptions.hpp"

namespace hearsay {

bool Subscriptions::is_overdue(const Origin& origin) const {
  const Time received_at = std::max(origin.received_at, context_.awake_since);
  return context_.now - received_at >
         context_.tuning.answers.bulletin_overdue + context_.policy.claims.period(kTick);
}

void Subscriptions::note_bulletin(MachineId machine, const Link& from) {
  Origin& origin = entry_for(origins_, machine);
  if (is_overdue(origin) && origin.received_at != 0 && !context_.policy.starved) {
    origin.mending_until = context_.now + context_.tuning.answers.mending_time;
    origin.found_through = from.peer;
  }
  origin.received_at = context_.now;
}

const std::vector<std::uint64_t>& Subscriptions::on_subscription(Link& link, Reader& in) {
  added_ = link.peer_wants;
  link.peer_wants.clear();
  while (!in.empty() && link.peer_wants.size() * 64 < kMaxMachines)
    link.peer_wants.push_back(in.fixed<std::uint64_t>());
  neighbours_version_.reset();
  added_.resize(link.peer_wants.size());
  for (std::size_t word = 0; word < added_.size(); ++word)
    added_[word] = link.peer_wants[word] & ~added_[word];
  return added_;
}

void Subscriptions::collate() {
  for (Origin& origin : origins_) origin.subscribers = 0;
  for (std::size_t place = 0; place < links_.neighbours().size(); ++place) {
    for_each_column(links_.neighbours()[place]->peer_wants, [&](std::size_t machine) {
      entry_for(origins_, static_cast<MachineId>(machine)).subscribers |= bit_of(place);
    });
  }
  neighbours_version_ = links_.neighbours_version();
}

std::uint64_t Subscriptions::bit_of_neighbour(MachineId machine) const {
  const std::vector<Link*>& neighbours = links_.neighbours();
  const auto found = std::ranges::find(neighbours, machine, &Link::peer);
  return found == neighbours.end() ? 0 : bit_of(found - neighbours.begin());
}

// The neighbours to ask for this machine, as places in `Links::neighbours`.
std::uint64_t Subscriptions::sources_of(MachineId machine) {
  const std::size_t count = links_.neighbours().size();
  if (machine == context_.self || count == 0) return 0;
  const std::optional<std::size_t> place = routes_.last_hop(machine);
  // Across a one-way cut, a neighbour may hear a machine to which there is no route. Machines that
  // reach each other must agree on who is alive, since they fill the same tables of holders.
  const std::uint64_t all = ~std::uint64_t{0} >> (64 - count);
  if (!place) return all;
  if (const Origin& origin = entry_for(origins_, machine); !is_overdue(origin)) {
    // Going back to a route that is still cut would cost all who hear through here another gap.
    return bit_of(*place) | (is_mending(machine) ? bit_of_neighbour(origin.found_through) : 0);
  }
  // The way here is cut or stuck, and routes may take several rounds to find out. If all who miss
  // the machine ask everybody, it is heard over any way that works. A machine short of CPU misses
  // many for its own reasons, and can afford only one more source.
  if (!context_.policy.starved) return all;
  return bit_of(*place) | bit_of((machine + context_.now / (8 * kTick)) % count);
}

void Subscriptions::subscribe() {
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
    const auto wanted = std::span(wanted_).subspan(place * words, words);
    if (std::ranges::equal(wanted, link.wanted) || !has_room(link)) continue;
    link.wanted.assign(wanted.begin(), wanted.end());
    put_record(link.control, Record::subscription,
               [&] { link.control.append(std::as_bytes(wanted)); });
    link.send_by(context_.now);
  }
  routes_version_ = routes_.version();
  subscribed_at_ = context_.now;
}

void Subscriptions::update() {
  if (routes_version_ != routes_.version() &&
      context_.now - subscribed_at_ >= context_.policy.claims.period(10 * kMillisecond))
    subscribe();
}

void Subscriptions::tick(unsigned phase) {
  if (phase % 2 == 0) subscribe();
}

}  // namespace hearsay
