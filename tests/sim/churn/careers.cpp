#include "sim/churn/careers.hpp"

namespace hearsay::sim {

void Careers::opened(const Endpoint& endpoint, const Computer& computer) {
  careers_[{endpoint.public_id(), endpoint.incarnation()}] = {&endpoint, computer.index()};
  ++tally_.incarnations;
}

void Careers::ended(const Endpoint& endpoint) {
  of(endpoint).last_event = endpoint.knows(endpoint.id());
  of(endpoint).endpoint = nullptr;
}

const Endpoint* Careers::running(WorkerId worker, Incarnation incarnation) const {
  const auto found = careers_.find({worker, incarnation});
  const Endpoint* endpoint = found != careers_.end() ? found->second.endpoint : nullptr;
  return endpoint != nullptr && !endpoint->evicted() ? endpoint : nullptr;
}

void Careers::follow_row(const Endpoint& endpoint, std::size_t columns) {
  Stamps& row = of(endpoint).row;
  row.resize(columns);
  for (WorkerId column = 0; column < columns; ++column) {
    const Stamp known = endpoint.knows(column);
    if (std::exchange(row[column], known) > known)
      violate("fell", "{:#x} knows less of column {} than it did", endpoint.public_id(), column);
  }
}

void Careers::sent(const Endpoint& sender, const MessageId& id) {
  Career& career = of(sender);
  career.row[sender.id()] = sender.knows(sender.id());
  if (!carried_.emplace(id, career.row).second || !career.untold.insert(id).second)
    violate("numbering", "{} was sent twice", label_of(id));
  ++tally_.messages;
}

void Careers::received(const Endpoint& reader, const MessageId& id) {
  ++tally_.received;
  const Stamps carried = std::move(carried_.extract(id).mapped());
  for (WorkerId column = 0; column < carried.size(); ++column) {
    // Two incarnations of a column run at once only across a cut, and each knows only itself.
    if (reader.knows(column) < carried[column] &&
        (column != reader.id() || carried[column].incarnation <= reader.incarnation()))
      violate("knowledge", "{} lacks what its sender knew of column {}", label_of(id), column);
  }
  const LastRead last = std::exchange(last_reads_[{of(reader).computer, id.receiver, id.sender}],
                                      {id, reader.incarnation()});
  if (last.id > id &&
      (last.reader == reader.incarnation() || last.id.incarnation == id.incarnation))
    violate("order", "{} was received after {}", label_of(id), label_of(last.id));
}

// Those of earlier incarnations are told again until one dismisses them.
void Careers::told(const Endpoint& sender, const Outcome& outcome) {
  if (outcome.first.incarnation != sender.incarnation()) return;
  std::set<MessageId>& untold = of(sender).untold;
  const auto first = untold.find(outcome.first);
  const auto end = untold.upper_bound(outcome.last);
  if (first == untold.end() ||
      std::cmp_not_equal(std::distance(first, end), outcome.last.number - outcome.first.number + 1))
    violate("outcome", "{} has a second outcome, or was not sent", label_of(outcome.first));
  if (first != untold.begin() && std::prev(first)->receiver == first->receiver)
    violate("no outcome", "{} was passed over", label_of(*std::prev(first)));
  untold.erase(first, end);
}

void Careers::require_outcomes(const Endpoint& sender) {
  const std::set<MessageId>& untold = of(sender).untold;
  if (!untold.empty()) violate("no outcome", "{} has none", label_of(*untold.begin()));
  ++tally_.flushes;
}

void Careers::check_claim(WorkerId knower, Incarnation incarnation, WorkerId subject, Stamp stamp) {
  if (!stamp.known()) return;
  ++tally_.claims;
  if (const auto found = careers_.find({subject, stamp.incarnation}); found != careers_.end()) {
    const Endpoint* own = found->second.endpoint;
    if (stamp > (own != nullptr ? own->knows(own->id()) : found->second.last_event))
      violate("overstated", "{:#x} never reached event {}", subject, stamp.event);
  }
  if (const Endpoint* one = running(knower, incarnation);
      one != nullptr && one->knows(column_of(subject)) < stamp)
    violate("overstated", "{:#x} does not know event {} of {:#x}", knower, stamp.event, subject);
}

void Careers::check_presence(const Presence& presence) {
  if (presence.cause != Cause::closed && presence.cause != Cause::crashed &&
      presence.cause != Cause::stalled)
    return;
  ++tally_.causes;
  if (running(presence.worker, presence.incarnation) != nullptr)
    violate("blamed", "{:#x} runs, and is called {}", presence.worker, name(presence.cause));
}

void Careers::check_silent(const Silent& silent, const View& view, Time threshold, Time now) {
  constexpr Time kBetweenSteps = 100 * kMillisecond;
  for (const Presence& one : silent.workers) check_presence(one);
  if (!silent.coverage.reliable) return;
  for (WorkerId column = 0; column < view.column_count(); ++column) {
    const WorkerId worker = view.id_at(column);
    const auto alive = alive_at_.find(worker);
    if (!view.is_member(column) ||
        (alive != alive_at_.end() && now - alive->second < threshold + kBetweenSteps))
      continue;
    ++tally_.flagged;
    if (std::ranges::count(silent.workers, worker, &Presence::worker) == 0)
      violate("missed flag", "{:#x} shows no life, and is not listed", worker);
  }
}

}  // namespace hearsay::sim
