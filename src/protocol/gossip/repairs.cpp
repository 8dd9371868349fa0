#include "protocol/gossip/repairs.hpp"

namespace hearsay {
namespace {

bool is_same_part(const Ask& one, const Ask& other) {
  return one.topic == other.topic && one.key == other.key;
}

void put_ask(Buffer& out, const Ask& ask) {
  out.byte(static_cast<unsigned>(ask.topic));
  out.varint(ask.key);
  out.varint(ask.held);
}

Ask take_ask(Reader& in) {
  return {static_cast<Topic>(in.below(kTopics)), take_worker(in), in.varint()};
}

}  // namespace

std::size_t Repairs::room(Topic topic) const {
  const auto stretch = static_cast<std::size_t>(context_.policy.claims.factor);
  const std::size_t most =
      std::max<std::size_t>(context_.tuning.answers.most_open_asks / stretch, 1);
  return most - std::min(most, open_[index_of(topic)].size());
}

void Repairs::ask(MachineId origin, const Ask& ask) {
  std::vector<Open>& open = open_[index_of(ask.topic)];
  const auto is_it = [&](const Open& one) {
    return one.origin == origin && is_same_part(one.ask, ask);
  };
  if (room(ask.topic) == 0 || std::ranges::any_of(open, is_it)) return;
  open.push_back({origin, ask, context_.now});
  is_owed_[origin] = true;
  sessions_.wake(origin, context_.now);
}

void Repairs::tick() {
  const Time expired =
      context_.now - context_.policy.messages.period(context_.tuning.answers.ask_timeout);
  for (std::vector<Open>& open : open_)
    std::erase_if(open, [&](const Open& one) { return one.since < expired; });
}

// An ask is often what finds out that the other end has dropped an idle session.
void Repairs::on_reset(MachineId machine) {
  entry_for(to_answer_, machine).clear();
  is_owed_[machine] = false;
  for (std::vector<Open>& open : open_) {
    for (Open& one : open) {
      if (one.origin != machine) continue;
      one.is_sent = false;
      is_owed_[machine] = true;
    }
  }
  if (is_owed_[machine]) sessions_.wake(machine, context_.now);
}

void Repairs::on_asks(Session& session, Reader& in) {
  std::vector<Ask>& asks = entry_for(to_answer_, session.peer);
  is_owed_[session.peer] = true;
  while (!in.empty()) {
    const Ask ask = take_ask(in);
    std::erase_if(asks, [&](const Ask& old) { return is_same_part(old, ask); });
    if (in.ok() && asks.size() < kTopics * context_.tuning.answers.most_open_asks)
      asks.push_back(ask);
  }
  sessions_.wake(session.peer, context_.now);
}

void Repairs::put_asks(MachineId origin, Buffer& out) {
  const auto is_unsent = [&](const Open& one) { return one.origin == origin && !one.is_sent; };
  if (std::ranges::none_of(open_,
                           [&](const auto& open) { return std::ranges::any_of(open, is_unsent); }))
    return;
  const std::size_t size = put_record(out, Record::repair_asks, [&] {
    for (std::vector<Open>& open : open_) {
      for (Open& one : open) {
        if (!is_unsent(one)) continue;
        one.is_sent = true;
        put_ask(out, one.ask);
      }
    }
  });
  context_.count_knowledge(&Metrics::bulletin_bytes, size);
}

bool Repairs::fill(Session& session) {
  if (!is_owed_[session.peer]) return false;
  Lane& lane = session.small();
  if (!session.has_room(lane)) return true;
  put_asks(session.peer, lane.out);
  std::vector<Ask>& asks = entry_for(to_answer_, session.peer);
  for (; !asks.empty(); asks.erase(asks.begin())) {
    if (!session.has_room(lane)) return true;
    const Ask ask = asks.front();
    const std::size_t size = put_record(lane.out, Record::repair, [&] {
      put_ask(lane.out, ask);
      Edition::of(context_.identity, 0).put(lane.out);
      put_clock(lane.out, context_.now);
      owners_[index_of(ask.topic)]->put_repair(ask, session, lane);
    });
    context_.count_knowledge(
        ask.topic == Topic::row ? &Metrics::other_row_bytes : &Metrics::bulletin_bytes,
        size * session.hops);
  }
  is_owed_[session.peer] = false;
  return false;
}

void Repairs::on_repair(Session& session, Lane& lane, Reader& in) {
  Repair repair{.origin = session.peer, .ask = take_ask(in), .edition = Edition::take(in)};
  repair.written_at =
      std::min(clocks_.here(session.peer, repair.edition.epoch, take_clock(in)), context_.now);
  if (!in.ok()) return;
  std::erase_if(open_[index_of(repair.ask.topic)], [&](const Open& one) {
    return one.origin == session.peer && is_same_part(one.ask, repair.ask);
  });
  owners_[index_of(repair.ask.topic)]->take_repair(repair, lane, in);
}

}  // namespace hearsay
