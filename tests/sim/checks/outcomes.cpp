// What senders are told.
#include <ranges>

#include "sim/checks/messages.hpp"
#include "sim/planted/planted.hpp"

namespace hearsay::sim {
namespace {

// A longer one has waited for something other than the way.
constexpr Time kLongestRoundTrip = 400 * kMillisecond;

// What the limits that the seed has drawn let a channel have in flight.
std::size_t bytes_per_round_trip(const Lifetime& sender, const Lifetime& reader) {
  const std::size_t lane =
      PLANTED("scarce") ? kScarceLaneBytes : sender.computer->tuning.transport.lane_bytes;
  return std::min<std::size_t>(lane, reader.geometry.inbox_bytes / 2);
}

bool is_settled_through(const std::deque<SentMessage>& sent, std::size_t count) {
  while (count != 0 && !sent[count - 1].has_outcome_due()) --count;
  return count == 0 || sent[count - 1].outcome;
}

}  // namespace

// Whether the reader was there for the message, and nothing has happened to either's machine that
// could excuse a failure. Other workers' troubles, broken links, and cuts that leave a way round
// are no excuse.
bool Messages::has_calm_way(const SentMessage& message, const Lifetime& reader) {
  const Lifetime& sender = *message.sender;
  const Time calm_since = message.sent_at - kRecovery;
  // A successor's first messages can still be bound to the queue of the incarnation before it.
  const Time ready_at =
      message.sent_at - (lives_.of(reader.worker).front() == &reader ? 0 : kSecond);
  return reader.opened_at <= ready_at &&
         health_.joined(*sender.computer, *reader.computer, message.sent_at) &&
         health_.placement(sender.worker).since() <= calm_since &&
         health_.placement(reader.worker).since() <= calm_since &&
         health_.spills(*reader.computer).since() <= first_reader(reader).permitted_at;
}

const Lifetime& Messages::first_reader(const Lifetime& reader) const {
  const Lifetime* first = lives_.find(reader.worker, reader.queue);
  return first != nullptr ? *first : reader;
}

// The receiver that must get the message.
const Lifetime* Messages::due_reader(const SentMessage& message) {
  const Lifetime* reader = lives_.current(message.id.receiver);
  const bool due = reader != nullptr && reader->stopped_receiving_at == kEndOfTime &&
                   has_calm_way(message, *reader);
  return due ? reader : nullptr;
}

// The incarnation that must have the message in its queue, or have left it there for a successor:
// each since the one that it was sent to has come within the grace of the one before.
const Lifetime* Messages::due_heir(const SentMessage& message) {
  constexpr int kMostTakeovers = 4;
  Time next_start = timeline_.now();
  const Lifetime* heir = nullptr;
  for (const Lifetime* life :
       lives_.of(message.id.receiver) | std::views::reverse | std::views::take(kMostTakeovers)) {
    if (heir == nullptr) heir = life;
    const bool has_waited =
        life->stopped_reading_at != kEndOfTime &&
        next_start - life->stopped_reading_at >= life->queue_grace - life->queue_grace / 100;
    if (has_waited || life->mailbox_file != heir->mailbox_file || life->queue_grace == 0) break;
    if (has_calm_way(message, *life)) return heir;
    if (life->wanted_fresh_queue) break;
    next_start = life->permitted_at;
  }
  return nullptr;
}

void Messages::settle(const Lifetime& told, SentMessage& message, Fate fate) {
  const bool again = message.outcome.has_value();
  if (again && (message.told_to == nullptr || message.told_to == &told || message.outcome != fate))
    violate("outcome", "{} has a second outcome", label(message.id));
  if (fate != Fate::delivered) {
    message.told_to = &told;
    senders_[&told].failures_in_hand.push_back(&message);
  }
  if (again) return;
  message.outcome = fate;
  if (fate == Fate::delivered) {
    if (message.confirmed) return;
    violate("outcome", "{} ended as delivered, but was never {}", label(message.id),
            message.reader == nullptr ? "received" : "confirmed");
  }
  senders_[message.sender].failed |= message.has_outcome_due();
  check_failure(message, fate);
}

void Messages::check_failure(const SentMessage& message, Fate fate) {
  if (fate == Fate::not_delivered && message.reader != nullptr) {
    violate("outcome", "{} ended as not_delivered, but was received", label(message.id));
  }
  // Closing gives up on whatever is under way.
  if ((fate == Fate::unknown && (message.abandoned || message.rejected)) ||
      was_dropped(message, fate))
    return;
  if (const Lifetime* reader = due_reader(message)) {
    violate("needless failure", "{}, sent at {:.3f}, ended as {} though {} was there for it",
            label(message.id), seconds(message.sent_at), name(fate), reader->label());
  }
  if (const Lifetime* heir = message.reader == nullptr ? due_heir(message) : nullptr) {
    violate("lost backlog", "{}, sent at {:.3f}, ended as {} though its queue was kept for {}",
            label(message.id), seconds(message.sent_at), name(fate), heir->label());
  }
}

void Messages::reported(const Lifetime& life, const std::vector<Outcome>& outcomes) {
  std::map<Ends, std::size_t> runs;
  for (const auto& [first, last, fate] : outcomes) {
    if (++runs[ends_of(first)] == kOutcomeRuns) full_record_read_at_ = timeline_.now();
    timeline_.trace("{} is told: {} to {} {}", life.label(), label(first), label(last), name(fate));
    channel(first).told_at = timeline_.now();
    const bool own = last.incarnation == life.incarnation;
    const bool sound = own ? first.incarnation == life.incarnation && find(first) != nullptr &&
                                 find(last) != nullptr
                           : fate != Fate::delivered && last.incarnation < life.incarnation;
    if (!sound || first > last || first.sender != life.worker || ends_of(first) != ends_of(last) ||
        first.track == Track::reply) {
      violate("outcome", "{} to {} makes no sense as {}", label(first), label(last), name(fate));
    }
    if (own && !is_settled_through(channel(first).sent[life.incarnation], first.number - 1))
      violate("no outcome", "the message before {} was skipped", label(first));
    for (auto& [incarnation, list] : channel(first).sent) {
      if (incarnation < first.incarnation || incarnation > last.incarnation) continue;
      const std::uint64_t from = incarnation == first.incarnation ? first.number : 1;
      for (auto number = std::max<std::uint64_t>(from, 1); number <= list.size(); ++number) {
        SentMessage& message = list[number - 1];
        if (message.id > last) break;
        if (own && message.label.is_request)
          violate("outcome", "{} is a request", label(message.id));
        // A successor cannot tell which were requests, nor whether their results were taken.
        if (message.label.is_request && message.outcome == fate && message.told_to == nullptr)
          continue;
        settle(life, message, fate);
        tally_.inherited_failures += own ? 0 : 1;
      }
    }
  }
}

void Messages::dismissed(const Lifetime& life, bool only_its_own) {
  for (SentMessage* message : std::exchange(senders_[&life].failures_in_hand, {})) {
    if (!only_its_own || message->sender == &life) message->told_to = nullptr;
  }
}

void Messages::closed(const Lifetime& life) {
  for (auto& [ends, way] : channels_) {
    if (ends.sender != life.worker) continue;
    for (auto& [incarnation, list] : way.sent) {
      for (SentMessage& message : list) message.abandoned |= !message.outcome;
    }
  }
}

void Messages::flushed(const Lifetime& life) {
  ++tally_.flushes;
  if (senders_[&life].failed) violate("outcome", "{} flushed past a failure", life.label());
}

void Messages::require_all_reported(const Lifetime& life) {
  for (const auto& [ends, way] : channels_) {
    if (ends.sender != life.worker) continue;
    const auto list = way.sent.find(life.incarnation);
    if (list != way.sent.end() && !is_settled_through(list->second, list->second.size())) {
      violate("no outcome", "closing did not report {}", label(list->second.back().id));
    }
  }
}

// A dead sender's successor hears only of failures, or else that the records are gone.
bool Messages::is_owed(const SentMessage& message, const Fleet& fleet) const {
  const Lifetime& sender = *message.sender;
  if (!message.has_outcome_due() || (message.outcome && message.told_to == nullptr)) return false;
  if (sender.ended_at == kEndOfTime) return true;
  if (message.confirmed || fleet.worker(sender.worker)->retired) return false;
  const auto& lives = lives_.of(sender.worker);
  // A copy of a machine that was thrown away leaves nobody to tell.
  const auto is_heir = [&](const Lifetime* life) {
    return life->endpoint != nullptr && life->mailbox_file == sender.mailbox_file;
  };
  if (std::ranges::none_of(lives, is_heir) &&
      health_.records(sender.computer->machine()).since() >= sender.permitted_at) {
    return false;
  }
  return std::ranges::none_of(lives, [&](const Lifetime* life) {
    return life->told_of_lost_outcomes &&
           (life->permitted_at > sender.permitted_at || life->computer != sender.computer);
  });
}

// By receiving machine: what the messages that have arrived since then would have taken at half the
// speed that those limits allow. Time in which nothing is on its way earns nothing.
std::map<MachineId, Time> Messages::backlog_times(Time since) {
  std::map<MachineId, Time> times;
  for (const auto& [ends, way] : channels_) {
    const Lifetime* reader = lives_.current(ends.receiver);
    for (const auto& [incarnation, list] : way.sent) {
      for (const SentMessage& message : list) {
        const std::optional<Flight> flight = lives_.flight_of(message.id);
        if (reader == nullptr || !flight || flight->ended_at < since) continue;
        const Time trip =
            std::clamp<Time>(flight->ended_at - flight->began_at, 0, kLongestRoundTrip);
        const auto most = static_cast<Time>(bytes_per_round_trip(*message.sender, *reader));
        times[reader->computer->machine()] +=
            2 * trip * std::min(std::ssize(message.payload), most) / most;
      }
    }
  }
  return times;
}

Time Messages::full_record_read_at() const {
  for (const auto& [ends, way] : channels_) {
    for (const auto& [incarnation, list] : way.sent) {
      if (list.empty() || list.back().outcome || way.moves(timeline_.now())) continue;
      if (list.back().sender->ended_at == kEndOfTime) return kLongAgo;
    }
  }
  return full_record_read_at_;
}

Complaint Messages::unsettled(const Fleet& fleet) { return first_owed(fleet, {}); }

Complaint Messages::overdue(const Fleet& fleet, Time quiet_at, Time late) {
  std::set<MachineId> excused;
  for (const auto& [machine, time] : backlog_times(quiet_at)) {
    if (late < std::min(time, kLongestDrain)) excused.insert(machine);
  }
  return first_owed(fleet, excused);
}

Complaint Messages::first_owed(const Fleet& fleet, const std::set<MachineId>& excused) {
  for (const auto& [ends, way] : channels_) {
    if (const WorkerEntry* receiver = fleet.worker(ends.receiver);
        receiver != nullptr && excused.contains(receiver->machine) && way.moves(timeline_.now())) {
      continue;
    }
    for (const auto& [incarnation, list] : way.sent) {
      for (const SentMessage& message : list) {
        if (!is_owed(message, fleet)) continue;
        return fmt::format("{}, sent at {:.3f} and {}received, has no outcome", label(message.id),
                           seconds(message.sent_at), message.reader == nullptr ? "not " : "");
      }
    }
  }
  return std::nullopt;
}

}  // namespace hearsay::sim
