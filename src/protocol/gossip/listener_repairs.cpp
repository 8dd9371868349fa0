#include "protocol/gossip/listener_repairs.hpp"

namespace hearsay {
namespace {

bool take_wishes_tag(Reader& in) {
  return !in.empty() && Reader(in.rest()).byte() == Wish::kListenersTag && !in.take(1).empty();
}

}  // namespace

ListenerRepairs::ListenerRepairs(Context& context, Listening& listening, Requests& requests,
                                 Repairs& repairs, Holders& holders)
    : context_(context),
      listening_(listening),
      requests_(requests),
      repairs_(repairs),
      holders_(holders),
      no_bases_(context.highs),
      asks_(context.self, context.tuning.transport, no_bases_) {
  listening.serve(*this);
}

void ListenerRepairs::send_asks(MachineId origin) {
  asks_.peer = origin;
  Buffer& out = asks_.small().out;
  for (bool any_left = true; any_left; out.clear()) {
    any_left = requests_.fill(asks_) && !out.empty();
    for (Bytes rest = out.bytes(); !rest.empty(); rest = rest.subspan(record_size(rest))) {
      if (static_cast<Record>(rest[0]) == Record::repair_asks)
        listening_.ask(origin, rest.first(record_size(rest)).subspan(kRecordHeaderBytes));
    }
  }
  for (; holders_.put_question(origin, out); out.clear()) listening_.ask(origin, out.bytes());
}

void ListenerRepairs::answer(Reader& question, Buffer& out) {
  if (take_wishes_tag(question)) {
    out.byte(Wish::kListenersTag);
    return holders_.answer(question, out);
  }
  Session session(context_.self, context_.tuning.transport, no_bases_);
  repairs_.answer_at_once(session, question);
  if (const Bytes record = session.small().out.bytes(); !record.empty())
    out.append(record.subspan(kRecordHeaderBytes));
}

void ListenerRepairs::take_answer(MachineId origin, Reader& in) {
  if (take_wishes_tag(in)) return holders_.take_answer(origin, in);
  Session session(origin, context_.tuning.transport, no_bases_);
  repairs_.on_repair(session, session.small(), in);
  // For the next page.
  send_asks(origin);
}

}  // namespace hearsay
