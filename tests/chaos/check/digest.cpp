#include "check/digest.hpp"

#include <algorithm>
#include <atomic>
#include <future>
#include <hearsay/worker.hpp>
#include <thread>

#include "record/journal.hpp"

namespace hearsay::chaos {
namespace {

namespace fs = std::filesystem;

// A longer gap between two `Alive` entries ends a span.
constexpr Micros kLongestGap = 200 * kMillisecond;

// A worker keeps at least this many failures of channels with expiry, in the smallest mailbox.
constexpr Word kLeastFailuresKept = 16;

// An idle channel must take a message of this size.
constexpr Word kSmallMessageBytes = 200;

void extend(std::vector<Span>& spans, Micros time, bool over_any_gap) {
  if (spans.empty() || (time > spans.back().to + kLongestGap && !over_any_gap)) {
    spans.push_back({time});
  }
  spans.back().to = time;
}

std::string_view name(Role role) { return role == Role::agent ? "agent" : "worker"; }

}  // namespace

void Digester::add(const Entry& entry) {
  std::visit([this](const auto& fact) { on(fact); }, entry);
}

void Digester::on(const Opening& entry) {
  summary_.worker = entry.worker;
  summary_.opening_at = entry.time;
  on(Alive{entry.time});
  on(Calling{Call::open});
}

void Digester::on(const Opened& entry) {
  summary_.incarnation = entry.incarnation;
  summary_.machine = entry.machine;
  summary_.earlier_outcomes_lost = entry.earlier_outcomes_lost;
  summary_.last_event = 1;
  summary_.unfinished = {};
  on(Alive{entry.time});
}

void Digester::on(const Calling& entry) {
  summary_.unfinished = entry;
  // Waiting in the library is life too.
  in_long_call_ |= entry.call == Call::open || entry.call == Call::close;
}

void Digester::on(const Returned& entry) {
  if (summary_.unfinished.call == Call::outcomes) {
    const Word failures = std::exchange(failures_in_call_, 0);
    const bool was_refused = std::exchange(owes_failures_, false);
    if (was_refused || failures != 0) {
      findings_.expect(
          !was_refused || failures >= kLeastFailuresKept, Rule::expiry_keeps_taking_sends,
          "worker {} had a send refused with only {} failures unread", summary_.worker, failures);
    }
  }
  if (summary_.unfinished.call == Call::send && entry.error != 0) {
    ++summary_.refused;
    Outgoing& channel = outgoing_[summary_.unfinished.peer];
    owes_failures_ |= channel.expires && entry.error == static_cast<Word>(Errc::outcomes_unread);
    if (channel.refused_since == 0) channel.refused_since = now_;
    note_wait(channel, channel.refused_since);
  }
  summary_.unfinished = {};
}

// Waits that overlap stay apart, since a channel whose every message is merely slow is not stuck.
// One that began within the last is kept only if it also ends well after it.
void Digester::note_wait(Outgoing& channel, Micros since) const {
  if (since + kLongestHold > now_) return;
  if (!channel.held.empty() && since == channel.held.back().from) {
    channel.held.back().to = now_;
  } else if (channel.held.empty() || now_ > channel.held.back().to + kLongestGap) {
    channel.held.push_back({since, now_});
  }
}

Digester::Outgoing& Digester::channel_to(Word peer) {
  Outgoing& channel = outgoing_[peer];
  if (channel.sent == 0)
    channel.sent = channel.before = sent_to_column_[static_cast<std::uint16_t>(peer)];
  return channel;
}

void Digester::on(const Sent& entry) {
  Outgoing& channel = channel_to(entry.peer);
  findings_.expect(entry.number == channel.sent + 1, Rule::ids_count_from_one,
                   "{}->{}: id {} follows {}", summary_.worker, entry.peer, entry.number,
                   channel.sent);
  channel.sent = sent_to_column_[static_cast<std::uint16_t>(entry.peer)] = entry.number;
  channel.refused_since = 0;
  channel.expires |= entry.expiring != 0;
  channel.awaited.push_back(entry);
  ++summary_.sent;
}

void Digester::on(const Received& entry) {
  ++summary_.received;
  summary_.exact += entry.exact;
  findings_.expect(entry.intact != 0, Rule::payload_intact, "{}->{}: {} is not what was sent",
                   entry.sender, summary_.worker, entry.position);
  findings_.expect(entry.news_adds_up != 0, Rule::answers_are_well_formed,
                   "{}->{}: the news of {} is malformed", entry.sender, summary_.worker,
                   entry.position);
  if (own_purged_through_ != 0 && entry.sender == summary_.worker) {
    findings_.expect(entry.position > Position{summary_.incarnation, own_purged_through_},
                     Rule::purged_is_not_received, "worker {} received {} after purging it",
                     summary_.worker, entry.position);
  }
  std::vector<ReadRun>& runs = incoming_[entry.sender];
  const Position last =
      runs.empty() ? Position{} : Position{runs.back().incarnation, runs.back().last};
  findings_.expect(entry.position > last, Rule::once_and_in_order, "{}->{}: {} came after {}",
                   entry.sender, summary_.worker, entry.position, last);
  if (runs.empty() || entry.position != Position{last.incarnation, last.number + 1}) {
    runs.push_back({entry.sender, entry.position.incarnation, entry.position.number});
  }
  runs.back().last = entry.position.number;
  runs.back().send_count = entry.send_count;
  runs.back().read_after = now_;
}

void Digester::on(const Carried& entry) {
  findings_.expect(entry.receiver_knows >= entry.sender_knew, Rule::knowledge_arrives,
                   "{}->{}: the sender knew {} of {}, and the receiver ({}) knows {}", entry.sender,
                   summary_.worker, entry.sender_knew, entry.subject, summary_.incarnation,
                   entry.receiver_knows);
  note_knowledge(entry.subject, entry.receiver_knows);
}

void Digester::on(const Reached& entry) {
  findings_.expect(entry.stamp.incarnation == summary_.incarnation &&
                       entry.stamp.event >= summary_.last_event + entry.new_events,
                   Rule::events_rise, "worker {}: event {} follows {}:{}", summary_.worker,
                   entry.stamp, summary_.incarnation, summary_.last_event);
  summary_.last_event = std::max(summary_.last_event, entry.stamp.event);
  findings_.expect(entry.new_events == 0 || entry.stamp > life_.last_version(), Rule::events_rise,
                   "worker {}: new event {} follows version {}", summary_.worker, entry.stamp,
                   life_.last_version());
}

void Digester::on(const Published& entry) {
  findings_.expect(entry.stamp > life_.last_version(), Rule::events_rise,
                   "worker {}: version {} follows version {}", summary_.worker, entry.stamp,
                   life_.last_version());
  life_.published.push_back(entry);
}

void Digester::on(const Knows& entry) {
  note_knowledge(entry.subject, entry.stamp);
  life_.knows.push_back(entry);
}

void Digester::note_knowledge(Word subject, Stamp stamp) {
  Stamp& known = known_[subject];
  findings_.expect(stamp >= known, Rule::knowledge_never_falls,
                   "worker {} ({}): knows({}) fell from {} to {}", summary_.worker,
                   summary_.incarnation, subject, known, stamp);
  known = stamp;
}

void Digester::on(const Claimed& entry) {
  if (entry.query == Query::holder || entry.query == Query::reader) {
    findings_.expect(entry.holder != entry.subject && entry.holder != summary_.worker,
                     Rule::freshest_leaves_out, "worker {}: freshest({}) names {}", summary_.worker,
                     entry.subject, entry.holder);
  }
  life_.claimed.push_back(entry);
}

void Digester::on(const Judged& entry) { life_.judged.push_back(entry); }

void Digester::on(const Named& entry) { life_.named.push_back(entry); }

void Digester::on(const Unheard& entry) { life_.unheard.push_back(entry); }

void Digester::on(const Dated& entry) {
  const bool previous = entry.asked_for_previous != 0;
  findings_.expect(
      previous ? entry.incarnation < entry.current : entry.incarnation <= entry.current,
      Rule::presence_names_the_newest,
      "worker {} at {}: presence({}) named {}, with {} stamp of {}", summary_.worker, now_,
      entry.subject, entry.current, previous ? "a previous" : "a", entry.incarnation);
}

// An agent that has just come back may take 1.5 s to catch up.
void Digester::on(const Polled& entry) {
  findings_.expect(entry.asked - entry.since < 2 * kSecond, Rule::silent_is_usable,
                   "worker {} had no reliable answer from {} to {}, with its own agent well",
                   summary_.worker, entry.since, entry.asked);
}

void Digester::on(const TimedOut& entry) {
  findings_.expect(entry.returned >= entry.deadline, Rule::never_times_out_early,
                   "worker {}: a call timed out at {} ns, with a deadline of {}", summary_.worker,
                   entry.returned, entry.deadline);
}

// Until a message of its own is delivered, the channel may still hold a predecessor's.
void Digester::on(const Refused& entry) {
  if (entry.bytes > kSmallMessageBytes) return;
  const Outgoing& channel = outgoing_[entry.peer];
  const bool idle = channel.awaited.empty() && !channel.told.empty() &&
                    static_cast<Fate>(channel.told.back().told.fate) == Fate::delivered;
  findings_.expect(!idle, Rule::idle_channel_has_room, "{}->{}: {} bytes were refused at {}",
                   summary_.worker, entry.peer, entry.bytes, now_);
}

void Digester::on(const Formed& entry) {
  findings_.expect(entry.well != 0, Rule::answers_are_well_formed,
                   "worker {}: the answer about {} (query {}) is malformed", summary_.worker,
                   entry.subject, static_cast<Word>(entry.query));
}

void Digester::on(const Alive& entry) {
  now_ = entry.time;
  for (const auto& [channel, run] : just_failed_) channel->told[run].told_by = now_;
  just_failed_.clear();
  extend(life_.lively, now_, in_long_call_);
  extend(life_.active, now_, std::exchange(in_long_call_, false));
  if (entry.reading != 0) extend(life_.reading, now_, false);
}

void Digester::on(const LoadEnded& entry) { summary_.load_ended_at = entry.time; }

void Digester::on(const Resident& entry) {
  Word& peak = entry.role == Role::agent ? summary_.agent_peak_bytes : summary_.worker_peak_bytes;
  peak = std::max(peak, entry.peak_bytes);
  findings_.expect(entry.peak_bytes <= entry.bound_bytes, Rule::memory_bound,
                   "{} {} reached {} bytes, over its bound of {}", name(entry.role), entry.id,
                   entry.peak_bytes, entry.bound_bytes);
}

void Digester::on(const Broke& entry) {
  findings_.expect(false, Rule::no_crash, "{} {} ended with wait status {:#x} at {}",
                   name(entry.role), entry.id, entry.wait_status, entry.time);
}

void Digester::on(const TakenInTime& entry) {
  TakenInTime& closest =
      closest_calls_.try_emplace({entry.sender, entry.position.incarnation}, entry).first->second;
  if (entry.asked + closest.expires > closest.asked + entry.expires) closest = entry;
}

// The worker makes no other call before that time, so the span grows no shorter.
void Digester::on(const BusyUntil& entry) {
  extend(life_.lively, entry.time, false);
  extend(life_.lively, entry.until, true);
}

void Digester::on(const Purging& entry) {
  life_.purges.push_back({entry.time, entry.time + kLongestPurged});
}

void Digester::on(const Purged& entry) {
  if (!life_.purges.empty()) life_.purges.back().to = entry.time;
  own_purged_through_ = std::max(own_purged_through_, entry.own_through);
}

void Digester::on(const Offset& entry) { life_.offsets.push_back(entry); }

Life Digester::finish() && {
  if (const Calling& last = summary_.unfinished; last.call == Call::send && last.peer >> 16 != 0)
    channel_to(last.peer);
  for (auto& [peer, channel] : outgoing_) {
    if (!summary_.sample.has(summary_.worker, peer)) continue;
    if (!channel.awaited.empty()) note_wait(channel, channel.awaited.front().time);
    for (const Span& span : channel.held) life_.held.push_back({peer, span});
    life_.sent.push_back({peer, channel.before, channel.sent});
    life_.told.insert(life_.told.end(), channel.told.begin(), channel.told.end());
  }
  for (const auto& [sender, runs] : incoming_) {
    if (!summary_.sample.has(sender, summary_.worker)) continue;
    life_.read.insert(life_.read.end(), runs.begin(), runs.end());
  }
  for (const Rejecting& message : rejected_) {
    if (summary_.sample.has(message.sender, summary_.worker)) life_.rejected.push_back(message);
  }
  for (const auto& [source, taken] : closest_calls_) life_.taken_in_time.push_back(taken);
  std::ranges::stable_sort(life_.knows, {}, &Knows::subject);
  std::ranges::stable_sort(life_.claimed, {}, &Claimed::subject);
  std::ranges::stable_sort(life_.judged, {}, &Judged::subject);
  return std::move(life_);
}

std::vector<Life> load_lives(const std::vector<fs::path>& paths, ChannelSample sample) {
  std::vector<Life> lives;
  std::vector<fs::path> journals;
  const auto take = [&](const fs::path& file) {
    if (file.extension() == kJournalExtension) journals.push_back(file);
    if (file.extension() == kDigestExtension) {
      std::ranges::move(load_digest(file), std::back_inserter(lives));
    }
  };
  for (const fs::path& path : paths) {
    if (fs::is_regular_file(path)) {
      take(path);
    } else {
      for (const fs::path& file : fs::recursive_directory_iterator(path)) take(file);
    }
  }

  const std::size_t first = lives.size();
  lives.resize(first + journals.size());
  std::atomic<std::size_t> next = 0;
  std::vector<std::future<void>> threads(std::clamp(std::thread::hardware_concurrency(), 1U, 8U));
  for (auto& thread : threads) {
    thread = std::async(std::launch::async, [&] {
      for (std::size_t index = next++; index < journals.size(); index = next++) {
        Digester digester(sample);
        read_journal(journals[index], [&](const Entry& entry) { digester.add(entry); });
        lives[first + index] = std::move(digester).finish();
      }
    });
  }
  for (auto& thread : threads) thread.get();
  return lives;
}

}  // namespace hearsay::chaos
