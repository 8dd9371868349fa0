// The part of `Endpoint` that takes a queue over, drains it, and leaves it to a successor.
#include "base/error.hpp"
#include "client/endpoint.hpp"

namespace hearsay {
namespace {

// A drain waits no longer for an agent that shows no life.
constexpr Time kAgentGone = 2 * kSecond;

}  // namespace

void Endpoint::list_left_unsettled() {
  // Nothing was ever read from a new mailbox, and looking would only make its pages resident.
  if (head_ == 0) return;
  Incarnation last_reader = 0;
  for (std::size_t column = 0; column < view_.column_count(); ++column) {
    const auto sender = static_cast<WorkerId>(column);
    const Contact contact = mailbox_.contact(sender);
    const Reading read = contact.read.live();
    if (read.reader < last_reader) continue;
    if (std::exchange(last_reader, read.reader) != read.reader) left_unsettled_.clear();
    const Mark settled = contact.confirmed.live();
    if (settled >= read.mark) continue;
    const Mark first = {settled.incarnation, settled.number + 1};
    const WorkerId from = view_.id_at(sender, read.mark.incarnation);
    left_unsettled_.push_back({{from, public_id_, first.incarnation, first.number},
                               {from, public_id_, read.mark.incarnation, read.mark.number},
                               Fate::unknown});
  }
}

Result<> Endpoint::set_queue_grace(Duration grace) {
  if (grace < Duration() || grace > Worker::kLongestQueueGrace)
    return fail(Errc::invalid_argument, "a queue's grace can be 0 to 24 hours");
  mailbox_.header->queue_grace.store(grace.count() + 1);
  return {};
}

void Endpoint::stop_receiving(Drain drain) {
  if (permit_.queue.phase != QueuePhase::read || mailbox_.header->stopping.load() == incarnation())
    return;
  if (drain == Drain::for_successor) {
    stopped_at_ = std::min(stopped_at_, exact(life_ + kMillisecond));
    letters_to_pass_ =
        std::min(letters_to_pass_, mailbox_.header->inbox.load().letters - permit_.letters_start);
    return;
  }
  letters_to_pass_ = UINT64_MAX;
  mailbox_.header->stopping.store(incarnation());
  ring_reasons_ |= kRingForSends;
}

// There must be a next letter.
bool Endpoint::is_next_for_successor() {
  Letterhead letter;
  std::memcpy(&letter, mailbox_.inbox + head_offset_, sizeof letter);
  if (letter.length == Letterhead::kWrap) std::memcpy(&letter, mailbox_.inbox, sizeof letter);
  if (letter.arrived_at > stopped_at_) letters_to_pass_ = letters_passed_;
  return letters_passed_ >= letters_to_pass_;
}

// The agent queues nothing after it has seen the stop, so this order makes the count final. A new
// agent sees it before it queues anything. Without an agent, nothing comes back from the disk.
bool Endpoint::drained() const {
  const MailboxHeader& header = *mailbox_.header;
  const bool is_for_successor = letters_to_pass_ != UINT64_MAX;
  if (!is_for_successor && header.stopping.load(std::memory_order_relaxed) != incarnation())
    return false;
  const bool is_final = is_for_successor || header.stop_seen.load() == incarnation();
  const Pulse pulse = view_.header->pulse.load();
  const bool has_agent = pulse.state != AgentState::stopped && life_ - pulse.beat < kAgentGone;
  const InboxState inbox = header.inbox.load();
  return letters_passed_ >= letters_to_pass_ || (!has_agent && head_ >= inbox.tail) ||
         (is_final && inbox.letters <= permit_.letters_start + letters_passed_);
}

}  // namespace hearsay
