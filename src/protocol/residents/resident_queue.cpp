// The part of `Resident` that keeps a queue from one reader to the next.
//
// A kept queue keeps its binding, so to its senders nothing changes. It never says `stopping`,
// since a sender takes that as final. Once the grace is over, the roster tells them to send no
// more, and each letter that is left fails when it has waited for as long.
#include "protocol/residents/resident.hpp"

namespace hearsay {
namespace {

// A worker that fails as it starts must not keep its senders waiting for ever. So after this many
// idle readers, the queue gets no new grace once it has had one since the first.
constexpr std::uint8_t kMostIdleReaders = 5;

}  // namespace

std::uint64_t Resident::unread() const {
  // None rests with a letter unread, and the next one stirs it.
  if (resting_in != nullptr) return 0;
  std::uint64_t count = 0;
  for (const Port* each : queues()) count += each->inbox.unread();
  return has_queue() ? count : 0;
}

std::uint64_t Resident::unread_from(WorkerId sender) const {
  std::uint64_t count = 0;
  for (const Port* each : queues()) count += each->inbox.unread_from(sender);
  return count;
}

Time Resident::oldest_age() const {
  if (!has_queue() || resting_in != nullptr) return 0;
  Time age = 0;
  for (Port* each : queues()) age = std::max(age, each->inbox.oldest_age());
  return age;
}

// The caller saves the permit.
void Resident::leave_queue() {
  QueueRecord& queue = permit_.queue;
  if (!permit_.hosted) queue.phase = QueuePhase::ended;
  if (queue.phase != QueuePhase::read) return;
  const MailboxHeader& header = *mailbox.header;
  const bool took_none =
      std::ranges::all_of(queues(), [](Port* each) { return each->inbox.is_at_start(); });
  const bool was_idle = queue.had_letters && took_none;
  queue.idle_readers = was_idle ? std::min<int>(queue.idle_readers + 1, kMostIdleReaders) : 0;
  if (!was_idle) queue.idle_since = context_.now;
  const Settings& settings = context_.fleet.settings;
  const Time own = header.queue_grace.load();
  // One that ends before it has read or set anything must not shorten its predecessor's wait.
  const Time usual = settings.queue_grace.value_or(settings.delivery_timeout).count();
  queue.grace = own > 0 ? std::min(own - 1, Worker::kLongestQueueGrace.count())
                        : std::max(usual, took_none ? queue.grace : 0);
  const bool is_hopeless =
      queue.idle_readers == kMostIdleReaders && queue.idle_since <= grace_over_for();
  queue.left_at = is_hopeless ? queue.idle_since : context_.now;
  const bool is_kept =
      queue.grace > 0 && !stopping_ && header.stopping.load() != permit_.incarnation;
  queue.phase = is_kept ? QueuePhase::kept : QueuePhase::ended;
}

// The permit comes first: a new agent voids a queue that does not match it.
void Resident::save_queue() {
  save_permit();
  for (Port* each : ports()) {
    if (!has_queue() || each->inbox.state().binding != permit_.binding)
      each->inbox.restart(permit_.binding);
  }
  // The next reader may start before the next tick.
  fail_overdue_letters();
}

void Resident::end_queue() {
  permit_.queue.phase = QueuePhase::ended;
  save_queue();
}

// For the incarnation that the permit now names. One that only sends leaves a kept queue as it is.
void Resident::take_queue(Role role) {
  QueueRecord& queue = permit_.queue;
  mailbox.header->admitted_at.store(context_.now);
  stopping_ = role == Role::only_sends && !has_queue();
  if (stopping_) {
    mailbox.header->urgent_stopping.store(permit_.incarnation);
    mailbox.header->stopping.store(permit_.incarnation);
    mailbox.header->stop_seen.store(permit_.incarnation);
  }
  bool has_letters = false;
  for (Port* each : ports())
    has_letters |= each->inbox.place_reader(has_queue()) != 0 && each->track() != Track::reply;
  if (!has_queue()) {
    permit_.binding = permit_.incarnation;
    queue = {.phase = QueuePhase::read};
  }
  if (role != Role::only_sends) queue.phase = QueuePhase::read;
  queue.had_letters = has_letters;
}

// No successor can start while the agent is away, so that time does not count.
Time Resident::grace_over_for() const {
  return context_.served().ago(permit_.queue.grace, context_.now);
}

void Resident::fail_overdue_letters() {
  if (permit_.queue.phase != QueuePhase::kept || awaits_successor()) return;
  const Time cutoff = grace_over_for();
  const auto is_over = [&](const Port* each) {
    return each->inbox.unread() == 0 || each->inbox.last_arrival() <= cutoff;
  };
  // Replies come under the same binding.
  const bool may_await_replies = permit_.phase == Phase::running && ports_in_use().size() > 1 &&
                                 mailbox.header->only_sends.load() != 0;
  if (!may_await_replies && std::ranges::all_of(queues(), is_over)) return end_queue();
  for (const Port* each : queues()) {
    Drops& drops = each->mailbox.port->drops;
    if (each->inbox.unread() != 0 && drops.purges.load() == Purges::Orders{})
      drops.purge(Purges::order(Purges::kAnySender, cutoff));
  }
}

}  // namespace hearsay
