// From a send to its receipt.
#include "sim/checks/messages.hpp"

#include <ranges>

#include "protocol/epochs/numbers.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim {
namespace {

constexpr std::size_t kSmallMessage = 200;

std::uint64_t side_letters(const Mailbox& mailbox) {
  if (mailbox.tracks_in_use() == 1) return 0;
  return mailbox.on(Track::urgent).port->inbox.load().letters +
         mailbox.on(Track::reply).port->inbox.load().letters;
}

}  // namespace

SentMessage* Messages::find(const MessageId& id) {
  auto& sent = channel(id).sent;
  const auto found = sent.find(id.incarnation);
  if (found == sent.end() || id.number - 1 >= found->second.size()) return nullptr;
  return &found->second[id.number - 1];
}

void Messages::sent(Lifetime& sender, const MessageId& id, WorkerId peer, Bytes payload,
                    std::uint64_t events_ago) {
  timeline_.trace("send {}, {} bytes", label(id), payload.size());
  Channel& way = channels_[{sender.worker, peer, id.track}];
  auto& list = way.sent[sender.incarnation];
  if (id != MessageId{sender.worker, peer, sender.incarnation, list.size() + 1, id.track}) {
    violate("numbering", "{} follows {} messages", label(id), list.size());
  }
  lives_.refresh(sender);
  Sender& state = senders_[&sender];
  // The sender's own cell is kept apart, so that a burst shares one row.
  if (state.row) (*state.row)[sender.worker] = sender.stamp();
  if (!state.row || *state.row != sender.row) state.row = std::make_shared<PlainRow>(sender.row);
  list.push_back({.id = id,
                  .sender = &sender,
                  .payload = payload,
                  .event = sender.stamp().event - events_ago,
                  .send_count = ++state.send_count,
                  .sent_at = timeline_.now(),
                  .row = state.row});
  ++tally_.messages;
}

// Promise 6: however stuck a sender's other channels are, an idle one takes a small message.
void Messages::refused(const Lifetime& sender, WorkerId peer, std::size_t bytes, Errc reason,
                       Track track) {
  ++tally_.refusals;
  if (reason == Errc::unknown_worker) {
    if (health_.placement(peer).since() >= 0) return;
  } else if (bytes > kSmallMessage || !channels_[{sender.worker, peer, track}].idle() ||
             !health_.joined(*sender.computer, *sender.computer, timeline_.now())) {
    return;
  }
  violate("needless refusal", "{} was refused {} bytes for w{}: {}", sender.label(), bytes, peer,
          name(reason));
}

void Messages::notice_arrivals(const Computer& computer) {
  // Every row is refreshed first, since a sender on this computer may have learnt in this step too.
  std::vector<std::tuple<const Lifetime*, PlainRow, std::uint64_t>> arrivals;
  AgentRecord& agent = agents_[{computer.index(), computer.agent_started_at}];
  // An agent that dies between a merge and its letter takes no further step.
  if (agent.taught) violate("taught", "{}", *agent.taught);
  const std::uint64_t rows = computer.agent()->metrics().rows_without_message;
  // Each teaches one worker.
  std::uint64_t rows_taken = rows - std::exchange(agent.rows_without_message, rows);
  const bool took_row = rows_taken != 0;
  for (Lifetime* life : lives_.residents(computer)) {
    const bool may_have_row = took_row && may_be_owed_row(life->worker);
    const InboxState state = life->mailbox().port->inbox.load();
    if (std::max(state.overflow_tail - state.refilled, computer.disk.spill_bytes(life->worker)) >
        computer.fleet.settings.spill_quota) {
      violate("memory", "the queue of {} is over its quota", life->label());
    }
    // Letters that are dropped from the spill leave the count, so it may then hide some arrivals.
    const bool drops = life->mailbox().port->drops.any.load() != 0;
    std::uint64_t before = std::exchange(life->letters, state.letters);
    const std::pair last(state.last_sender, state.last.mark);
    if (std::exchange(life->last_letter, last) != last && drops)
      before = std::min(before, state.letters - std::min<std::uint64_t>(state.letters, 2));
    const std::uint64_t beside = side_letters(life->mailbox());
    const bool has_side_letter = std::exchange(life->side_letters, beside) != beside;
    const bool newest = lives_.of(life->worker).back() == life;
    if (state.letters > before && newest && life->permitted_at != timeline_.now()) {
      arrivals.emplace_back(life, life->row,
                            state.letters - before + (may_have_row || has_side_letter ? 1 : 0));
    }
    // A queue that is ended forgets the letters of the same step.
    const bool is_open = life->stopped_receiving_at == kEndOfTime && life->endpoint != nullptr &&
                         !life->endpoint->evicted() && state.binding == life->queue;
    const bool may_learn = state.letters > before || has_side_letter || !is_open;
    const PlainRow known = may_learn ? PlainRow{} : life->row;
    lives_.refresh(*life);
    if (may_learn || known == life->row) continue;
    if (may_have_row && rows_taken != 0) {
      --rows_taken;
    } else {
      agent.taught = fmt::format("{} learnt something at {:.6f} with no message or query",
                                 life->label(), seconds(timeline_.now()));
    }
  }
  for (const auto& [life, before, count] : arrivals) {
    judge_last_arrival(*life, before, count == 1);
  }
}

// The sender's row was read between the send and now, and the receiver's just before the merge is
// at least what it was before this step.
void Messages::judge_last_arrival(const Lifetime& life, const PlainRow& before, bool alone) {
  const InboxState state = life.mailbox().port->inbox.load();
  const auto from = static_cast<WorkerId>(state.last_sender);
  SentMessage* message =
      find({from, life.worker, state.last.mark.incarnation, state.last.mark.number});
  if (message == nullptr || !message->row) return;
  timeline_.trace("queued {}", label(message->id));

  const PlainRow& most = lives_.best_row(from);
  NewsBounds bounds{.alone = alone};
  for (const WorkerId q : lives_.ids()) {
    if (q == from || q == life.worker) continue;
    bounds.least += alone && (*message->row)[q] > before[q] ? 1 : 0;
    bounds.most += most[q] > before[q] ? 1 : 0;
    // An agent that has died may have merged the next message too, and not queued it.
    bounds.learnt_beyond |=
        !life.computer->is_agent_dying && life.row[q] > std::max(before[q], most[q]);
  }
  message->news = bounds;
}

void Messages::received(Lifetime& reader, const Message& message) {
  const MessageId& id = message.id;
  timeline_.trace("{} receives {}", reader.label(), label(id));
  SentMessage* sent = id.receiver == reader.worker ? find(id) : nullptr;
  if (sent == nullptr) violate("invented", "{} was received but never sent", label(id));
  if (sent->reader != nullptr) violate("duplicate", "{} was received twice", label(id));
  if (sent->outcome == Fate::not_delivered) {
    violate("outcome", "{} was received after it ended as not_delivered", label(id));
  }
  if (message.sender != id.sender || message.stamp != Stamp{id.incarnation, sent->event} ||
      message.send_count != sent->send_count || message.tag != sent->label.tag ||
      message.is_request != sent->label.is_request ||
      !std::ranges::equal(as_text(message.payload), as_text(sent->payload))) {
    violate("garbled", "{} is not as it was sent", label(id));
  }
  sent->reader = &reader;
  check_not_dropped(*sent);
  Channel& way = channel(id);
  check_order(way, *sent);
  way.reads.push_back(sent);
  way.unconfirmed.push_back(sent);
  if (id.track != Track::reply)
    reader.read[sent->sender] = std::max(reader.read[sent->sender], sent->send_count);
  tally_.urgent += id.track == Track::urgent ? 1 : 0;

  check_knowledge(reader, *sent);
  check_news(*sent, message.news);
  check_waited(*sent, message.waited);
  sent->row.reset();
  ++tally_.received;
  const Time last_read_at = std::exchange(way.read_at, timeline_.now());
  if (due_reader(*sent) != nullptr) check_wait(*sent, last_read_at);
}

void Messages::check_knowledge(Lifetime& reader, const SentMessage& message) {
  const MessageId& id = message.id;
  lives_.refresh(reader);
  for (const WorkerId q : lives_.ids()) {
    const Stamp known = q == id.sender ? Stamp{id.incarnation, message.event} : (*message.row)[q];
    // Two incarnations of a worker run at once only across a cut, and each knows only itself.
    if (reader.row[q] >= known || (q == reader.worker && known.incarnation > reader.incarnation)) {
      continue;
    }
    violate("knowledge", "{} came with w{} at {}, but its sender knew {}", label(id), q,
            reader.row[q], known);
  }
}

// Clocks run at different rates, and a way is placed between them by its round trip.
void Messages::check_waited(const SentMessage& message, Duration waited) {
  const Time truth = timeline_.now() - message.sent_at;
  const Time drift = truth / 500 + 2 * kMicrosecond;
  const bool is_calm = due_reader(message) != nullptr;
  tally_.waits += is_calm ? 1 : 0;
  if (waited.count() < truth - drift || (is_calm && waited.count() > truth + drift + kMostEarly)) {
    violate("waited", "{} took {:.6f} s, and says {:.6f}", label(message.id), seconds(truth),
            seconds(waited.count()));
  }
}

// Promise 6: only its own receiver's troubles may hold a message up. One that follows others is
// timed from when the last of those was read.
void Messages::check_wait(const SentMessage& message, Time last_read_at) {
  ++tally_.bound_to_arrive;
  const Lifetime& reader = *message.reader;
  if (std::max(reader.lively_since, health_.queue(reader.worker).since()) > message.sent_at) return;
  ++tally_.timed;
  const Time wait = timeline_.now() - std::max(message.sent_at, last_read_at);
  if (wait > kLongestWait) violate("held up", "{} took {:.3f} s", label(message.id), seconds(wait));
}

// Order means nothing between two copies of a sender or of a receiver that ran at once, and
// across a sender's incarnations it is the agent that they shared that keeps it.
void Messages::check_order(const Channel& way, const SentMessage& message) const {
  for (const SentMessage* last : way.reads | std::views::reverse) {
    if (last->reader != message.reader && last->reader->ended_at > message.reader->permitted_at) {
      continue;
    }
    // An original that does not know of its clone still has the queue that it kept.
    if (last->reader->computer != message.reader->computer &&
        last->reader->computer->machine() == message.reader->computer->machine() &&
        last->reader->incarnation > message.reader->incarnation &&
        message.reader->queue < message.reader->incarnation &&
        message.reader->computer->view().value().header->superseded.load() == 0) {
      continue;
    }
    // A machine can keep a moved sender's order only once it knows of the move.
    const Computer& where = *message.reader->computer;
    const WorkerEntry* entry = where.in_force().worker(message.id.sender);
    const bool knows_of_move = entry != nullptr && !where.has_unread_fleet &&
                               where.fleet_read_at < message.reader->permitted_at &&
                               first_incarnation_of(entry->moves) > message.id.incarnation;
    const bool comparable = last->reader == message.reader || knows_of_move ||
                            last->sender->mailbox_file == message.sender->mailbox_file;
    if (comparable && last->id > message.id) {
      violate("order", "{} was received after {}", label(message.id), label(last->id));
    }
    return;
  }
}

void Messages::check_news(const SentMessage& sent, const News& news) {
  const bool newer = news.verdict == News::Verdict::newer;
  if (news.verdict == News::Verdict::cannot_tell) {
    if (news.exact) violate("news", "{} is exact, yet cannot tell", label(sent.id));
    return;
  }
  if (newer != (news.count != 0)) violate("news", "{} contradicts its count", label(sent.id));
  if (!sent.news) return;
  ++tally_.news;
  if (news.count < sent.news->least || news.count > sent.news->most) {
    violate("news", "{} had news of {} workers, where the truth is from {} to {}", label(sent.id),
            news.count, sent.news->least, sent.news->most);
  }
  if (!news.exact || !sent.news->alone) return;
  ++tally_.exact_rows;
  if (sent.news->learnt_beyond) {
    violate("news", "{} is called exact, but taught more than its sender knew", label(sent.id));
  }
}

void Messages::confirmed(const Lifetime& reader, const MessageId& id, Confirm how) {
  std::erase_if(channel(id).unconfirmed, [&](SentMessage* message) {
    message->confirmed = message->reader == &reader &&
                         (how == Confirm::individual ? message->id == id : message->id <= id);
    return message->confirmed || message->reader->ended_at != kEndOfTime;
  });
}

void Messages::rejected(const MessageId& id) {
  timeline_.trace("{} is rejected", label(id));
  find(id)->rejected = true;
  std::erase(channel(id).unconfirmed, find(id));
}

}  // namespace hearsay::sim
