#include "sim/churn/annals.hpp"

namespace hearsay::sim {
namespace {

std::string label_of(const MessageId& id) {
  return fmt::format("message {} from {:#x} to {:#x}", id.number, id.sender, id.receiver);
}

}  // namespace

void Annals::opened(const std::string& name, const Endpoint& endpoint) {
  const WorkerId id = endpoint.public_id();
  const auto [named, is_new] = names_.emplace(id, name);
  if (named->second != name) violate("ids", "{} has the id of {}", name, named->second);
  tally.workers_joined += is_new ? 1 : 0;
  tally.ids_reused += is_new && reuses_of(id) != 0 ? 1 : 0;
  Stay& stay = stays_[{column_of(id), endpoint.incarnation() >> kMovesShift}];
  if (stay.last != 0 && (stay.worker != id || stay.last >= endpoint.incarnation()))
    violate("incarnation", "{} has numbers that were used before", name);
  stay = {id, endpoint.incarnation()};
}

void Annals::received(const Message& message, WorkerId reader) {
  auto id = Reader(message.payload).fixed<MessageId>();
  id.number = message.id.number;
  if (id.receiver != reader) violate("stranger", "{:#x} got {}", reader, label_of(id));
  if (message.id != id && reuses_of(message.sender) != ColumnOwner::kForgotten)
    violate("sender", "{} came as {}", label_of(id), label_of(message.id));
  Sent& sent = messages_.at(id);
  if (std::exchange(sent.is_received, true)) violate("duplicate", "{} came twice", label_of(id));
  if (sent.is_denied) violate("outcome", "{} came after it was denied", label_of(id));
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
  const auto stay = stays_.find({column_of(subject), stamp.incarnation >> kMovesShift});
  if (stamp.known() && stay != stays_.end() && stay->second.worker != subject)
    violate("overstated", "a stamp of {:#x} counts for {:#x}", stay->second.worker, subject);
}

void Annals::saved(WorkerId worker, Stamp version) {
  saved_[worker] = std::max(saved_of(worker), version);
}

Stamp Annals::saved_of(WorkerId worker) const {
  const auto found = saved_.find(worker);
  return found != saved_.end() ? found->second : Stamp{};
}

void Annals::fetched(WorkerId subject, const State& state, Stamp least) {
  if (state.stamp.known() && Reader(state.bytes).fixed<WorkerId>() != subject)
    violate("stranger", "a fetch of {:#x} gave another worker's state", subject);
  if (!state.out_of_reach && state.stamp < least)
    violate("lost state", "a sure fetch of {:#x} lacks its saved version", subject);
  tally.joiners_fetched += least.known() && !state.out_of_reach ? 1 : 0;
}

}  // namespace hearsay::sim
