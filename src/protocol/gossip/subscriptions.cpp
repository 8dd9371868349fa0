#include "protocol/gossip/subscriptions.hpp"

namespace hearsay {

void Subscriptions::note_interest(Audience audience) {
  Time& until = interest_until_[static_cast<std::size_t>(audience)];
  if (context_.now >= until) {
    have_audiences_changed_ = true;
    if (audience == Audience::holders) asked_since_ = context_.now;
  }
  until = context_.now + context_.tuning.answers.interest_lasts;
}

// Previews must first be subscribed to, hop by hop, and then a busy subject's next event must come.
void Subscriptions::show_interest() const {
  ViewHeader& view = *context_.view.header;
  const Time from = asked_since_ + 4 * kTick + std::max(view.event_resolution.load(), 2 * kTick);
  view.lacks_previews.store(
      has_previews(context_) && !(is_asked(Audience::holders) && context_.now >= from),
      std::memory_order_relaxed);
}

void Subscriptions::on_subscription(Link& link, Reader& in) {
  const std::size_t audience = in.byte();
  if (audience >= kAudiences) return;
  std::vector<std::uint64_t>& wants = link.peer_wants[audience];
  wants.clear();
  while (!in.empty() && wants.size() * 64 < kMaxMachines)
    wants.push_back(in.fixed<std::uint64_t>());
  neighbours_version_.reset();
  have_audiences_changed_ |= audience != 0;
}

void Subscriptions::collate() {
  for (Origin& origin : origins_) origin.subscribers = {};
  for (std::size_t place = 0; place < links_.neighbours().size(); ++place) {
    for (std::size_t audience = 0; audience < kAudiences; ++audience) {
      for_each_column(links_.neighbours()[place]->peer_wants[audience], [&](std::size_t machine) {
        entry_for(origins_, static_cast<MachineId>(machine)).subscribers[audience] |= bit_of(place);
      });
    }
  }
  neighbours_version_ = links_.neighbours_version();
}

// The neighbours to ask for this machine, as places in `Links::neighbours`.
std::uint64_t Subscriptions::sources_of(MachineId machine) const {
  const std::size_t count = links_.neighbours().size();
  if (machine == context_.self || count == 0) return 0;
  const std::optional<std::size_t> place = routes_.last_hop(machine);
  // Across a one-way cut, a neighbour may hear a machine to which there is no route. Machines that
  // reach each other must agree on who is alive, since they fill the same tables of holders.
  return place ? bit_of(*place) : ~std::uint64_t{0} >> (64 - count);
}

// What is for an audience may be lost, so it is only ever asked for along the route. That also
// keeps a ring of relays from asking one another for what nobody wants any more.
std::uint64_t Subscriptions::sources_of(MachineId machine, std::size_t audience) {
  if (audience == 0) return sources_of(machine);
  const bool is_wanted_here = is_asked(static_cast<Audience>(audience));
  const std::uint64_t onward = entry_for(origins_, machine).subscribers[audience];
  if (machine == context_.self || (!is_wanted_here && onward == 0)) return 0;
  const std::optional<std::size_t> place = routes_.last_hop(machine);
  return place && (is_wanted_here || onward != bit_of(*place)) ? bit_of(*place) : 0;
}

void Subscriptions::subscribe(std::size_t audience) {
  const std::vector<Link*>& neighbours = links_.neighbours();
  const std::size_t words = (routes_.machine_limit() + 63) / 64;
  wanted_.assign(neighbours.size() * words, 0);
  for (std::size_t machine = 0; machine < routes_.machine_limit(); ++machine) {
    for_each_bit(sources_of(static_cast<MachineId>(machine), audience), [&](std::size_t place) {
      wanted_[place * words + machine / 64] |= bit_of(machine);
    });
  }
  for (std::size_t place = 0; place < neighbours.size(); ++place) {
    Link& link = *neighbours[place];
    auto wanted = std::span(wanted_).subspan(place * words, words);
    while (!wanted.empty() && wanted.back() == 0) wanted = wanted.first(wanted.size() - 1);
    if (std::ranges::equal(wanted, link.wanted[audience])) continue;
    has_lacked_room_ |= !has_room(link);
    if (!has_room(link)) continue;
    link.wanted[audience].assign(wanted.begin(), wanted.end());
    put_subscription(link.control, static_cast<Audience>(audience), wanted);
    link.send_by(context_.now);
  }
}

void Subscriptions::subscribe() {
  has_lacked_room_ = false;
  if (neighbours_version_ != links_.neighbours_version()) collate();
  const std::size_t audiences = has_previews(context_) ? kAudiences : 1;
  for (std::size_t audience = 0; audience < audiences; ++audience) subscribe(audience);
  routes_version_ = routes_.version();
  subscribed_at_ = context_.now;
  have_audiences_changed_ = false;
}

void Subscriptions::update() {
  if ((routes_version_ != routes_.version() || have_audiences_changed_) &&
      context_.now - subscribed_at_ >= context_.policy.claims.period(10 * kMillisecond))
    subscribe();
}

void Subscriptions::tick() {
  // Interest ends by itself.
  if (has_lacked_room_ || context_.now - subscribed_at_ >= kSecond) subscribe();
  show_interest();
}

}  // namespace hearsay
