#include "protocol/gossip/listener_repairs.hpp"

namespace hearsay {

ListenerRepairs::ListenerRepairs(Context& context, Listening& listening, Requests& requests,
                                 Repairs& repairs)
    : context_(context),
      listening_(listening),
      requests_(requests),
      repairs_(repairs),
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
}

void ListenerRepairs::answer(Reader& question, Buffer& out) {
  Session session(context_.self, context_.tuning.transport, no_bases_);
  repairs_.answer_at_once(session, question);
  if (const Bytes record = session.small().out.bytes(); !record.empty())
    out.append(record.subspan(kRecordHeaderBytes));
}

void ListenerRepairs::take_answer(MachineId origin, Reader& in) {
  Session session(origin, context_.tuning.transport, no_bases_);
  repairs_.on_repair(session, session.small(), in);
  // For the next page.
  send_asks(origin);
}

}  // namespace hearsay
