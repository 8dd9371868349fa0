#include "protocol/messages/channels/owed_rows.hpp"

#include "protocol/messages/channels/inbound.hpp"

namespace hearsay {
namespace {

constexpr Time kDebtsLookGap = 250 * kMillisecond;
// These bound an agent's memory. A row that is not taken is offered again.
constexpr std::size_t kMostRowsOffered = 256;
constexpr Time kRowOfferedFor = kSecond;

}  // namespace

void OwedRows::tick() {
  if (context_.now < look_at_) return;
  look_at_ = context_.now + kDebtsLookGap;
  residents_.for_each_port([&](Port& sender) {
    for (Outbox::Debt& debt : sender.outbox.debts()) offer(sender, debt);
  });
}

// A message that waits gets the first try, since it can also name what it teaches.
void OwedRows::offer(Port& sender, Outbox::Debt& debt) {
  const bool can_send = destinations_.can_be_sent_to(debt.receiver);
  const bool has_waited = std::exchange(debt.has_waited, can_send);
  if (!can_send || (sender.outbox.channel(debt.receiver).head != kNoMessage && !has_waited)) return;
  const MachineId machine = destinations_.life(debt.receiver).machine;
  if (!requests_.has_room(kind_, machine, kMostRowsOffered)) return;
  requests_.open(kind_, {machine, key_of(sender, debt.receiver)}, context_.now + kRowOfferedFor);
  debt.has_waited = false;
}

Requester::Written OwedRows::write(const Request& request, Session& session) {
  const ChannelName name = channel_of(request);
  Port* sender = residents_.sender_of(name);
  if (sender == nullptr || sender->outbox.state_of(name.receiver).owes_row == 0)
    return Written::finished;
  if (!session.has_room(session.small())) return Written::no_room;
  departures_.send_row(session, *sender, name.receiver, destinations_.life(name.receiver).binding);
  return Written::awaits_answer;
}

// The receiving end. With no answer, the sender offers it again.
void Inbound::on_owed_row(Session& session, Lane& lane, Reader& in) {
  const RunHeader run = RunHeader::take(in);
  const CodedRow* row = nullptr;
  if (!in.ok() || !read_knowledge(run, lane, in, row)) return;
  const Time left_at = take_time(in);
  if (!in.ok() || !can_hold(run, row)) return;
  Port* receiver = residents_.receiver_of(run.name);
  if (receiver == nullptr || receiver->reception(run.binding) > Reception::stopping) return;
  ++context_.metrics.rows_without_message;
  events_.absorb(receiver->resident);
  const Stamp before = receiver->row.row().get(run.name.sender);
  merge_unnamed(*receiver, run, row);
  const bool is_news = receiver->row.row().get(run.name.sender) > before;
  if (is_news) events_.note_learnt(receiver->resident, run.name.sender);
  if (!session.has_room(lane)) return;
  put_record(lane.out, Record::row_taken, [&] {
    run.name.put(lane.out);
    lane.out.fixed(run.first);
    lane.out.fixed(is_news ? left_at : Time{0});
    lane.out.fixed(receiver->mailbox.contact(run.name.sender).accepted.load().mark);
  });
  sessions_.wake(session.peer, context_.now);
}

void OwedRows::on_taken(MachineId machine, Reader& in) {
  const ChannelName name = ChannelName::take(in);
  const auto through = in.fixed<Mark>();
  const Time news_left_at = take_time(in);
  const auto accepted = in.fixed<Mark>();
  Port* sender = residents_.sender_of(name);
  if (!in.ok() || sender == nullptr || name.receiver >= context_.columns) return;
  requests_.close(kind_, machine, key_of(name));
  if (news_left_at != 0) sender->outbox.testimony.note_heard(news_left_at);
  sender->outbox.note_late_acceptance(name.receiver, accepted);
  sender->outbox.note_row_taken(name.receiver, through);
}

}  // namespace hearsay
