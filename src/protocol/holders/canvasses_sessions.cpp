// The part of `Canvasses` that writes questions and answers into sessions.
#include "protocol/holders/canvasses.hpp"

namespace hearsay {
namespace {

// From all machines together. A canvass whose question finds no room fails, and is made again.
constexpr std::size_t kMostOwedBytes = 128 << 10;
constexpr std::size_t kMostOwed = 1024;
// These cost about as much as another fill would. So every clerk is answered in every turn, however
// many ask.
constexpr std::size_t kLooksWithEachFill = 64;

}  // namespace

void Canvasses::put_answer(const CanvassQuestion& question, Buffer& out) {
  if (question.is_first && tables_.best(question.subject).known()) {
    tables_.load(question.subject);
    tables_.extract_all(question.subject, extract_);
    extract_.put(context_.now, out);
  }
  own_.answer(question, extract_);
  if (question.is_first) {
    extract_.heard_at = context_.view.if_sure(context_.view.heard_after(question.subject));
    extract_.heard_reuses = context_.view.heard_reuses(question.subject).load();
    const Incarnation started = roster_.life(question.subject).incarnation;
    if (question.bars.empty() || started > question.bars[0].incarnation) extract_.newest = started;
  }
  if (!extract_.parts.empty() || extract_.newest != 0 || !is_unknown(extract_.heard_at) ||
      extract_.canvass.omissions != Omissions{})
    extract_.put(context_.now, out);
}

// Returns whether the session had room, and the turn time, for all that is left of `in`.
bool Canvasses::write_answers(Session& session, std::uint64_t number, Reader& in) {
  Buffer& out = session.small().out;
  Turn::Share share = context_.turn.share(Service::holders);
  std::size_t looks = 0;
  const auto is_charged = [&] { return looks >= kLooksWithEachFill; };
  const auto has_time = [&] { return !is_charged() || share.has_time(); };
  do {
    if (!session.has_room(session.small())) return false;
    if (!has_time()) {
      sessions_.wake(session.peer, context_.now);
      return false;
    }
    const std::size_t size = put_record(out, Record::canvass_answer, [&] {
      out.varint(number);
      const std::size_t flag = out.size();
      out.byte(0);
      put_dateline(context_, out);
      do {
        const CanvassQuestion question = CanvassQuestion::take(in);
        if (!in.ok() || question.subject >= context_.columns) continue;
        on_asked(session.peer, question);
        put_answer(question, out);
        if (is_charged()) share.note_looks(own_.looks_for_answer());
        looks += own_.looks_for_answer();
      } while (!in.empty() && out.size() - flag < context_.tuning.answers.repair_page_bytes &&
               has_time());
      out.patch(flag, static_cast<std::uint8_t>(in.empty() && in.ok()));
    });
    context_.count_knowledge(&Metrics::bulletin_bytes, size * session.hops);
  } while (!in.empty());
  return true;
}

void Canvasses::on_question(Session& session, Reader& in) {
  const std::uint64_t number = in.varint();
  if (!in.ok() || owed_bytes_ + in.rest().size() > kMostOwedBytes || owed_.size() == kMostOwed)
    return;
  before_answers();
  const Bytes questions = in.take(in.rest().size());
  owed_.push_back({session.peer, number, context_.now, {questions.begin(), questions.end()}});
  owed_bytes_ += questions.size();
  sessions_.wake(session.peer, context_.now);
}

bool Canvasses::fill(Session& session) {
  for (Round& round : rounds_) {
    if (!round.unwritten.has(session.peer)) continue;
    if (!session.has_room(session.small())) return true;
    round.unwritten.remove(session.peer);
    session.small().out.append(round.record.bytes());
    context_.count_knowledge(&Metrics::bulletin_bytes, round.record.size() * session.hops);
  }
  bool is_any_left = false;
  std::erase_if(owed_, [&](Owed& owed) {
    if (owed.machine != session.peer) return false;
    Reader in(owed.questions);
    const bool is_done = write_answers(session, owed.number, in);
    const std::size_t used = owed.questions.size() - (is_done ? 0 : in.rest().size());
    owed.questions.erase(owed.questions.begin(),
                         owed.questions.begin() + static_cast<std::ptrdiff_t>(used));
    owed_bytes_ -= used;
    is_any_left |= !is_done;
    return is_done;
  });
  return is_any_left;
}

// An answer that is owed could be taken for that to another agent's question of the same number.
void Canvasses::on_reset(MachineId machine) {
  std::erase_if(owed_, [&](const Owed& owed) {
    owed_bytes_ -= owed.machine == machine ? owed.questions.size() : 0;
    return owed.machine == machine;
  });
  for (Round& round : rounds_) {
    if (round.asked.has(machine) && !round.answered.has(machine)) ask(round, machine);
  }
}

}  // namespace hearsay
