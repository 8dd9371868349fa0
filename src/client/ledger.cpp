#include "client/ledger.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace hearsay {
namespace {

// With delivered runs before, between and after them, this many failures still fit the ring.
constexpr unsigned kMaxUnreadFailures = 3;

std::string describe(const MessageId& first, const MessageId& last) {
  return "messages " + std::to_string(first.number) + " to " + std::to_string(last.number) +
         " for worker " + std::to_string(last.receiver);
}

}  // namespace

Ledger::Ledger(const Mailbox& mailbox, const SendBuffer& inherited, const Grant& grant,
               std::size_t columns)
    : mailbox_(mailbox),
      self_(grant.worker),
      incarnation_(grant.incarnation),
      first_recorded_(grant.first_binding),
      channels_(columns) {
  unreported_.reserve(columns);
  // Nothing was ever sent from a new mailbox, and looking would only make its pages resident.
  if (mailbox.header->submitted.load() == 0) return;
  for (std::size_t index = 0; index < columns; ++index) {
    const auto peer = static_cast<WorkerId>(index);
    const SendState state = mailbox.contact(peer).send.load();
    channels_[peer].inherited = std::max({inherited.newest(peer), state.left, state.accepted});
    update(peer, nullptr);
  }
}

// Turns a span of marks into outcomes: an inherited failure, then this incarnation's part.
template <class Visit>
void Ledger::split(WorkerId peer, Mark after, Mark last, Fate fate, Visit visit) const {
  const auto emit = [&](Mark from, Mark to) {
    if (to <= from) return;
    visit(Outcome{{self_, peer, from.incarnation, from.number + 1},
                  {self_, peer, to.incarnation, to.number},
                  fate});
  };
  // What was sent before this mailbox's records begin may have had any fate.
  after = std::max(after, Mark{first_recorded_, 0});
  if (fate != Fate::delivered) emit(after, std::min(last, channels_[peer].inherited));
  emit(std::max(after, Mark{incarnation_, 0}), last);
}

// Reads the channel's runs after the `reported` mark. The agent reuses a run's place only once all
// of that run is reported, so these hold still.
void Ledger::update(WorkerId peer, std::vector<Outcome>* report) {
  if (peer >= channels_.size()) channels_.resize(peer + std::size_t{1});
  Channel& channel = channels_[peer];
  Contact& contact = mailbox_.contact(peer);
  const SendState state = contact.send.load();
  const Mark reported = contact.reported.load();
  if (state.settled <= reported) return;

  const auto run = [&](std::uint32_t index) { return contact.runs[index % kOutcomeRuns]; };
  std::uint32_t index = state.runs - 1;
  while (state.runs - index < kOutcomeRuns && run(index).after > reported) --index;
  bool any = false;
  channel.unread_failures = 0;
  for (; index != state.runs; ++index) {
    const Mark last = index + 1 == state.runs ? state.settled : run(index + 1).after;
    split(peer, std::max(reported, run(index).after), last, run(index).fate,
          [&](const Outcome& outcome) {
            any = true;
            if (report != nullptr) report->push_back(outcome);
            if (outcome.fate == Fate::delivered) return;
            if (report == nullptr) ++channel.unread_failures;
            const bool fresh = last.incarnation == incarnation_ && last.number > channel.settled;
            if (fresh && outcome.last.incarnation == incarnation_ && !failure_) failure_ = outcome;
          });
  }
  if (state.settled.incarnation == incarnation_) channel.settled = state.settled.number;
  if (report != nullptr || !any) {
    contact.reported.store(state.settled);
  } else if (!std::exchange(channel.listed, true)) {
    unreported_.push_back(peer);
  }
}

void Ledger::collect() {
  mailbox_.header->settled.drain(
      [&](std::size_t peer) { update(static_cast<WorkerId>(peer), nullptr); });
}

std::uint64_t Ledger::next_number(WorkerId peer) {
  collect();
  if (peer >= channels_.size()) channels_.resize(peer + std::size_t{1});
  const Channel& channel = channels_[peer];
  return channel.unread_failures >= kMaxUnreadFailures ? 0 : channel.sent + 1;
}

void Ledger::note_sent(WorkerId peer) { ++channels_[peer].sent; }

bool Ledger::has_outcomes() {
  collect();
  return !unreported_.empty();
}

std::vector<Outcome> Ledger::outcomes() {
  collect();
  std::vector<Outcome> out;
  for (const WorkerId peer : unreported_) {
    update(peer, &out);
    channels_[peer].listed = false;
  }
  unreported_.clear();
  mailbox_.header->refused.clear();
  return out;
}

std::vector<Outcome> Ledger::final_outcomes() {
  std::vector<Outcome> out = outcomes();
  for (std::size_t index = 0; index < channels_.size(); ++index) {
    const auto peer = static_cast<WorkerId>(index);
    const Channel& channel = channels_[peer];
    if (channel.settled == channel.sent) continue;
    Latch<Mark>& reported = mailbox_.contact(peer).reported;
    update(peer, &out);
    const Mark last{incarnation_, channel.sent};
    split(peer, reported.load(), last, Fate::unknown,
          [&](const Outcome& outcome) { out.push_back(outcome); });
    reported.store(last);
  }
  return out;
}

Ledger::Target Ledger::flush_target() {
  collect();
  Target target;
  for (std::size_t peer = 0; peer < channels_.size(); ++peer) {
    const Channel& channel = channels_[peer];
    if (channel.settled < channel.sent) {
      target.push_back({self_, static_cast<WorkerId>(peer), incarnation_, channel.sent});
    }
  }
  return target;
}

bool Ledger::reached(Target& target) {
  collect();
  std::erase_if(target,
                [&](const MessageId& id) { return channels_[id.receiver].settled >= id.number; });
  return target.empty();
}

Result<> Ledger::verdict(const Target& target) {
  if (!target.empty()) {
    MessageId first = target.front();
    first.number = channels_[first.receiver].settled + 1;
    std::string detail =
        "the deadline passed with no outcome for " + describe(first, target.front());
    if (target.size() > 1)
      detail += ", and on " + std::to_string(target.size() - 1) + " more channels";
    return fail(Errc::timed_out, std::move(detail));
  }
  if (const auto failure = std::exchange(failure_, std::nullopt)) {
    return fail(Errc::undelivered, describe(failure->first, failure->last) + " ended as " +
                                       std::string(name(failure->fate)));
  }
  return {};
}

}  // namespace hearsay
