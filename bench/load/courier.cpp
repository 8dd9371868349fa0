#include "bench/load/courier.hpp"

#include <fmt/format.h>

#include "bench/load/footprint.hpp"
#include "bench/load/published.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kChoreInterval = 100ms;
constexpr std::uint64_t kChoresInSecond = 10;
constexpr std::uint64_t kCopiesTimedOneIn = 8;  // Of the workers.

// Odd, so that no count of messages short of 2^64 adds up to nothing.
std::uint64_t book_value(const MessageId& id) {
  return scramble((std::uint64_t{id.sender} << 16) + id.receiver) | 1;
}

std::string describe(const MessageId& id) {
  return fmt::format("message {} from worker {} to worker {}", id.number, id.sender, id.receiver);
}

}  // namespace

Courier::Courier(Stage& stage, Endpoint& endpoint, WorkerId self)
    : stage_(stage),
      endpoint_(endpoint),
      self_(self),
      incarnation_(endpoint.knows(self).incarnation),
      slot_(stage.board.slot(self)),
      recorder_(stage, self),
      knowledge_(stage, endpoint, self),
      diary_(stage, endpoint, self),
      channels_(stage.plan.workers()),
      buffer_(stage.pool.largest_payload()),
      now_(stage.board.now()),
      // Each worker has its own phase, or all would do their chores at the same moment.
      next_chores_(now_ + Duration(scramble(self) >> 1) % kChoreInterval),
      chores_done_(self) {}

void Courier::tick() {
  endpoint_.tick();
  knowledge_.count_event();
}

Bytes Courier::compose(const Send& send, bool timed) {
  if (stage_.plan.tick) tick();
  Header header{.intended_units = send.intended / Header::kUnit,
                .lateness = Lateness::code_of(now_ - send.intended),
                .timed = timed,
                .wants_reply = send.wants_reply,
                .chained = send.chain.has_value(),
                .number = static_cast<std::uint32_t>(channels_[send.peer].sent + 1),
                .sender = self_};
  const auto payload = std::span(buffer_).first(send.size);
  if (send.chain) {
    write_stamp(payload, 0, std::bit_cast<Stamp>(*send.chain));
    header.stamp_count = 1;
  } else if (stage_.plan.receivers == 1) {  // Evidence is for one receiver.
    knowledge_.add_evidence(header, payload, send.peer);
  }
  stage_.pool.fill(payload, header, send.peer);
  return payload;
}

void Courier::count_sent(WorkerId peer, RunTime intended) {
  ++channels_[peer].sent;
  ++sent_;
  knowledge_.count_event();
  recorder_.sent(peer, intended);
  if (!recorder_.faulted(peer)) diary_.sent(now_);
}

bool Courier::send(const Send& send, bool timed, Deadline deadline) {
  if (!endpoint_.send(send.peer, compose(send, timed), deadline)) return false;
  count_sent(send.peer, send.intended);
  return true;
}

void Courier::send_to_all(std::span<const WorkerId> peers, const Send& send, bool timed) {
  constexpr std::chrono::seconds kPatience{30};
  if (!endpoint_.send_to_all(peers, compose(send, timed),
                             stage_.board.deadline(now_ + kPatience))) {
    throw Failure(fmt::format("a receiver had no room for {} s", kPatience.count()));
  }
  for (const WorkerId peer : peers) count_sent(peer, send.intended);
}

void Courier::sent_by_threads(WorkerId peer, RunTime intended, std::uint64_t count) {
  channels_[peer].sent += count;
  sent_ += count;
  recorder_.sent_in_bulk(peer, intended, count);
}

std::optional<Arrival> Courier::receive(RunTime until) {
  const auto message = endpoint_.receive(stage_.board.deadline(std::min(until, next_chores_)));
  if (!message) {
    read_clock();
    return std::nullopt;
  }
  const Arrival arrival = take(*message);
  endpoint_.confirm(message->id);
  return arrival;
}

Arrival Courier::take(const Message& message) {
  const MessageId& id = message.id;
  Arrival arrival{id.sender, static_cast<std::uint32_t>(message.payload.size())};
  // A payload with no room for a header counts in the second that it arrives.
  const Header header =
      read_header(message.payload)
          .value_or(Header{.intended_units = now_ / Header::kUnit, .timed = false});
  if (header.timed) read_clock();
  ++received_;
  knowledge_.count_event();

  if (id.receiver != self_ || id.sender != message.sender || id.sender >= channels_.size() ||
      !stage_.pool.intact(message.payload, id)) {
    stage_.board.violation(Violation::payload, describe(id) + " is not what was sent");
    return arrival;
  }
  if (!in_order(id)) return arrival;
  if (header.thread != 0) check_thread_order(header, id);
  if (header.evidence != Evidence::none) knowledge_.check(header, message);

  const RunTime intended = header.intended();
  recorder_.received(id.sender, intended);
  if (header.timed) {
    recorder_.waited(id.sender, intended, now_ - intended);
    recorder_.split(id.sender, now_, now_ - intended, Lateness::of(header.lateness));
  }
  if (recorder_.faulted(id.sender)) {
    diary_.read(message, intended, now_);
  } else {
    slot_.books.received += book_value(id);
  }
  arrival.wants_reply = header.wants_reply;
  if (header.chained) arrival.chain = std::bit_cast<Chain>(read_stamp(message.payload, 0));
  return arrival;
}

// A gap is allowed here, since a failed message leaves one. The books find those that are not.
bool Courier::in_order(const MessageId& id) {
  Channel& channel = channels_[id.sender];
  if (std::tie(id.incarnation, id.number) <= std::tie(channel.incarnation, channel.received)) {
    stage_.board.violation(Violation::order,
                           fmt::format("{} came after message {}", describe(id), channel.received));
    return false;
  }
  channel.incarnation = id.incarnation;
  channel.received = id.number;
  return true;
}

void Courier::check_thread_order(const Header& header, const MessageId& id) {
  if (std::exchange(last_of_thread_[header.thread], header.number) < header.number) return;
  stage_.board.violation(Violation::order, describe(id) + " is out of its thread's order");
}

void Courier::settle(const Outcome& outcome) {
  if (outcome.last.incarnation < incarnation_) return;  // Inherited from a killed predecessor.
  const WorkerId peer = outcome.first.receiver;
  if (peer >= channels_.size() || outcome.first.number != channels_[peer].settled + 1 ||
      outcome.last.number < outcome.first.number || outcome.last.number > channels_[peer].sent) {
    stage_.board.violation(Violation::outcome,
                           fmt::format("the outcomes from {} up to message {} are out of turn",
                                       describe(outcome.first), outcome.last.number));
    return;
  }
  const std::uint64_t count = outcome.last.number - channels_[peer].settled;
  channels_[peer].settled += count;
  settled_ += count;
  if (outcome.fate != Fate::delivered) recorder_.failed(peer, now_, count);
  if (recorder_.faulted(peer)) return;
  if (outcome.fate == Fate::delivered) slot_.books.delivered += count * book_value(outcome.first);
  if (outcome.fate == Fate::unknown) slot_.books.unknown += count;
  if (outcome.fate == Fate::delivered) return;
  const FailureCause cause = stage_.board.now() >= stage_.last_deadline()
                                 ? FailureCause::last_deadline
                             : outcome.fate == Fate::unknown ? FailureCause::unknown
                                                             : FailureCause::not_delivered;
  slot_.books.failed[static_cast<std::size_t>(cause)] += count;
}

void Courier::chores() {
  next_chores_ = now_ + kChoreInterval;
  for (const Outcome& outcome : endpoint_.outcomes()) settle(outcome);
  diary_.record_row();
  if (++chores_done_ % kChoresInSecond == 0) publish();
  if (chores_done_ % kChoresInSecond == kChoresInSecond / 2) publish_state();
  slot_.sent = sent_;
  slot_.received = received_;
  slot_.settled = done_sending_ && (!stage_.tracks || settled_ == sent_);
}

void Courier::publish_state() {
  const Plan& plan = stage_.plan;
  if (plan.publish == 0 || done_sending_) return;
  const auto window = plan.window_of(static_cast<std::uint32_t>(std::max<RunTime>(now_, 0s) / 1s));
  if (window && !plan.asks_in(*window)) return;
  state_.resize(plan.publish);
  fill_state(state_, self_, static_cast<std::uint64_t>(now_.count()));
  const Stamp version = endpoint_.publish(state_);
  knowledge_.count_event();
  if (window && !uncopied_ && !stage_.faulted(self_) && scramble(self_) % kCopiesTimedOneIn == 0)
    uncopied_ = {version, now_};
}

// The worker has sends to make meanwhile, so it looks between them instead of waiting.
void Courier::look_for_copies() {
  if (!endpoint_.has_copies(uncopied_->version)) return;
  stage_.board.write({.kind = Note::Kind::copies_time,
                      .who = self_,
                      .time = uncopied_->published,
                      .value = static_cast<std::uint64_t>((now_ - uncopied_->published).count())});
  uncopied_.reset();
}

// Flushing also takes the board's records out of the resident size.
void Courier::publish() {
  recorder_.flush();
  slot_.library_peak_bytes = std::max(slot_.library_peak_bytes, library_bytes());
}

void Courier::done_sending() {
  done_sending_ = true;
  chores();
}

void Courier::close() {
  if (uncopied_) look_for_copies();
  if (uncopied_) stage_.board.write({.kind = Note::Kind::copies_missing, .who = self_});
  endpoint_.close();
  chores();
  publish();
  if (stage_.tracks && settled_ != sent_) {
    stage_.board.violation(Violation::outcome,
                           fmt::format("worker {} closed with no outcome for {} of its messages",
                                       self_, sent_ - settled_));
  }
}

}  // namespace hearsay::bench
