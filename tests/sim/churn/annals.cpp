#include "sim/churn/annals.hpp"

namespace hearsay::sim {

void Annals::opened(const std::string& name, const Endpoint& endpoint, Moves moves,
                    std::size_t computer) {
  const WorkerId id = endpoint.public_id();
  const auto [named, is_new] = names_.emplace(id, name);
  if (named->second != name) violate("ids", "{} has the id of {}", name, named->second);
  tally.workers_joined += is_new ? 1 : 0;
  tally.ids_reused += is_new && reuses_of(id) != 0 ? 1 : 0;
  Stay& stay = stays_[{column_of(id), first_incarnation_of(moves)}];
  // A stay's later computers are clones. An original that was cut off since need only differ.
  const Cuts cuts = cuts_[computer];
  const auto rules_out = [&](const auto& drawn) {
    const bool may_be_unknown = drawn.second.computer > computer &&
                                (cuts.standing != 0 || cuts.last_opening >= drawn.second.opening);
    return drawn.first == endpoint.incarnation() ||
           (drawn.first > endpoint.incarnation() && !may_be_unknown);
  };
  if (!stay.computers.empty() &&
      (stay.worker != id || std::ranges::any_of(stay.computers, rules_out)))
    violate("incarnation", "{} has numbers that were used before", name);
  stay.worker = id;
  stay.computers[endpoint.incarnation()] = {computer, ++openings_};
  const auto overlap = [](const auto& one, const auto& next) {
    return std::pair(one.first.first, one.second.computers.rbegin()->first) >= next.first;
  };
  if (endpoint.incarnation() < first_incarnation_of(moves) ||
      std::ranges::adjacent_find(stays_, overlap) != stays_.end())
    violate("incarnation", "{} shares its numbers with another stay", name);
}

void Annals::cut(std::size_t computer, int by) {
  Cuts& cuts = cuts_[computer];
  cuts = {cuts.standing + by, openings_};
}

void Annals::received(const Message& message, const Endpoint& endpoint) {
  const WorkerId reader = endpoint.public_id();
  auto id = Reader(message.payload).fixed<MessageId>();
  id.number = message.id.number;
  if (id.receiver != reader) violate("stranger", "{:#x} got {}", reader, label_of(id));
  if (message.id != id && reuses_of(message.sender) != ColumnOwner::kForgotten)
    violate("sender", "{} came as {}", label_of(id), label_of(message.id));
  Sent& sent = messages_.at(id);
  if (std::exchange(sent.is_received, true)) violate("duplicate", "{} came twice", label_of(id));
  if (sent.is_denied) violate("outcome", "{} came after it was denied", label_of(id));
  careers.received(endpoint, id);
  tally.read_after_two_reuses += message.id != id ? 1 : 0;
}

void Annals::told(const Outcome& outcome) {
  const auto first = messages_.lower_bound(outcome.first);
  const auto end = messages_.upper_bound(outcome.last);
  if (first == end && outcome.last.number != 0)
    violate("outcome", "{} has an outcome, and was never sent", label_of(outcome.last));
  for (auto& [id, sent] : std::ranges::subrange(first, end)) {
    if (outcome.fate != Fate::unknown && sent.is_received != (outcome.fate == Fate::delivered))
      violate("outcome", "{} is wrongly {}", label_of(id), name(outcome.fate));
    sent.is_denied |= outcome.fate == Fate::not_delivered;
  }
}

void Annals::known(WorkerId subject, Stamp stamp) const {
  auto stay = stays_.upper_bound({column_of(subject), stamp.incarnation});
  if (!stamp.known() || stay == stays_.begin()) return;
  const auto [column, first] = (--stay)->first;
  // It may be of a later stay, in which no process has finished opening.
  const Moves moves = least_moves_of(stamp.incarnation);
  const bool is_of_stay = is_late(moves)
                              ? stamp.incarnation <= stay->second.computers.rbegin()->first
                              : moves == least_moves_of(first);
  if (column == column_of(subject) && is_of_stay && stay->second.worker != subject)
    violate("overstated", "a stamp of {:#x} counts for {:#x}", stay->second.worker, subject);
}

void Annals::saved(WorkerId worker, Stamp version, Time published_at) {
  saved_[worker] = std::max(saved_[worker], std::pair(version, published_at));
}

Stamp Annals::saved_of(WorkerId worker) const {
  const auto found = saved_.find(worker);
  return found != saved_.end() ? found->second.first : Stamp{};
}

void Annals::fetched(WorkerId subject, const State& state, Stamp least) {
  if (state.stamp.known() && Reader(state.bytes).fixed<WorkerId>() != subject)
    violate("stranger", "a fetch of {:#x} gave another worker's state", subject);
  if (!state.out_of_reach && state.stamp < least)
    violate("lost state", "a sure fetch of {:#x} lacks its saved version", subject);
  tally.joiners_fetched += least.known() && !state.out_of_reach ? 1 : 0;
}

}  // namespace hearsay::sim
