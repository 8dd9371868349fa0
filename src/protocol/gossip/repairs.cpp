#include "protocol/gossip/repairs.hpp"

namespace hearsay {
namespace {

// In the key of a request that is an answer, beside its topic.
constexpr std::uint64_t kIsAnswer = 256;
// From all machines together. Later asks time out, and are made again.
constexpr std::size_t kMostAnswers = 4096;
// Lists of rows are short, and may be wanted from every machine at once.
constexpr std::size_t kListsForAnAsk = 16;

Request::Key key_of(const Ask& ask, std::uint64_t flags = 0) {
  return {static_cast<std::uint64_t>(ask.topic) | flags, ask.key};
}

void put_ask(Buffer& out, const Ask& ask) {
  out.byte(static_cast<unsigned>(ask.topic));
  out.varint(ask.key);
  out.varint(ask.held);
}

}  // namespace

Ask take_ask(Reader& in) { return {static_cast<Topic>(in.byte()), take_worker(in), in.varint()}; }

void put_repair_head(const MachineContext& context, const Ask& ask, Buffer& out) {
  put_ask(out, ask);
  Edition::of(context.identity, 0).put(out);
  put_clock(out, context.now);
}

Repairs::Repairs(Context& context, Requests& requests, const OriginClocks& clocks)
    : context_(context), requests_(requests), clocks_(clocks) {
  for (Requests::Kind& kind : asks_) kind = requests.enrol(*this);
  answers_ = requests.enrol(*this);
}

std::size_t Repairs::room(Topic topic) const {
  const auto stretch = static_cast<std::size_t>(context_.policy.claims.factor);
  const std::size_t usual =
      context_.tuning.answers.most_open_asks * (topic == Topic::row_list ? kListsForAnAsk : 1);
  const std::size_t most = std::max<std::size_t>(usual / stretch, 1);
  return most - std::min(most, requests_.count(asks_[index_of(topic)]));
}

Time Repairs::deadline() const {
  return context_.now + context_.policy.messages.period(context_.tuning.answers.ask_timeout);
}

// What can wait rides with messages, or else leaves when every machine's does, and shares frames.
Time Repairs::write_by(const Ask& ask) const {
  const Time patience = context_.tuning.answers.row_list_patience;
  return owners_[index_of(ask.topic)]->can_wait(ask) ? context_.next_aligned(patience, patience / 2)
                                                     : 0;
}

void Repairs::ask(MachineId origin, const Ask& ask) {
  if (room(ask.topic) != 0)
    requests_.open(asks_[index_of(ask.topic)], {origin, key_of(ask), ask.held}, deadline(),
                   write_by(ask));
}

void Repairs::on_asks(Session& session, Reader& in) {
  while (!in.empty()) {
    const Ask ask = take_ask(in);
    if (in.ok() && serves(ask.topic) && requests_.count(answers_) < kMostAnswers)
      requests_.open(answers_, {session.peer, key_of(ask, kIsAnswer), ask.held}, deadline(),
                     write_by(ask));
  }
}

void Repairs::answer_at_once(Session& session, Reader& in) {
  const Ask ask = take_ask(in);
  if (in.ok() && serves(ask.topic))
    write({session.peer, key_of(ask, kIsAnswer), ask.held}, session);
}

Requester::Written Repairs::write(const Request& request, Session& session) {
  Lane& lane = session.small();
  if (!session.has_room(lane)) return Written::no_room;
  const Ask ask{static_cast<Topic>(request.key.first % kIsAnswer),
                static_cast<WorkerId>(request.key.second), request.argument};
  if (request.key.first < kIsAnswer) {
    context_.count_knowledge(&Metrics::bulletin_bytes, put_record(lane.out, Record::repair_asks,
                                                                  [&] { put_ask(lane.out, ask); }));
    return Written::awaits_answer;
  }
  const std::size_t size = put_record(lane.out, Record::repair, [&] {
    put_repair_head(context_, ask, lane.out);
    owners_[index_of(ask.topic)]->put_repair(ask, session, lane);
  });
  context_.count_knowledge(
      is_of_rows(ask.topic) ? &Metrics::other_row_bytes : &Metrics::bulletin_bytes,
      size * session.hops);
  return Written::finished;
}

void Repairs::on_repair(Session& session, Lane& lane, Reader& in) {
  const Ask ask = take_ask(in);
  Source source{session.peer, Edition::take(in)};
  source.edition.sequence = 0;
  source.written_at =
      std::min(clocks_.here(session.peer, source.edition.epoch, take_clock(in)), context_.now);
  if (!in.ok() || !serves(ask.topic)) return;
  requests_.close(asks_[index_of(ask.topic)], session.peer, key_of(ask));
  owners_[index_of(ask.topic)]->take_repair(source, ask, lane, in);
}

}  // namespace hearsay
