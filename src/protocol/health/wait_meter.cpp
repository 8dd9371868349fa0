#include "protocol/health/wait_meter.hpp"

#include <numeric>

namespace hearsay {
namespace {

constexpr std::size_t kLookedAtEachTurn = 4;
constexpr Time kGivenUpAfter = 600 * kSecond;
constexpr std::uint64_t kWeightEnd = std::uint64_t{1} << 40;

Time take_microseconds(Reader& in) {
  return in.below<Time>(-kLongAgo / kMicrosecond / 8) * kMicrosecond;
}

}  // namespace

void WaitMeter::on_trace(MachineId machine, Reader& in) {
  WaitSample sample{.name = ChannelName::take(in),
                    .peer = machine,
                    .starved = machine,
                    .mark = {in.fixed<Incarnation>(), in.varint()},
                    .weight = in.below(kWeightEnd),
                    .looked_at = context_.now};
  Time left_at = in.below<Time>(-kLongAgo / kMicrosecond) * kMicrosecond;
  const bool is_sender_starved = in.byte() != 0;
  for (Time& part : sample.parts) part = take_microseconds(in);
  if (machine != context_.self)
    left_at = clocks_.here(machine, routes_.identity(machine).epoch, left_at);
  const Port* receiver = residents_.receiver_of(sample.name);
  if (!in.ok() || sample.weight == 0 || sample.name.sender >= context_.columns ||
      receiver == nullptr || is_unknown(left_at))
    return;
  sample.sender = context_.view.id_at(sample.name.sender, sample.mark.incarnation);
  if (reuses_of(sample.sender) == ColumnOwner::kForgotten) return;
  sample.reader = receiver->permit().incarnation;
  add_way(sample, left_at, is_sender_starved);
  unread_.add(sample);
}

void WaitMeter::add_way(WaitSample& sample, Time left_at, bool is_sender_starved) {
  stalls_.note_running(context_.now);
  const auto part = [&](Holdup holdup) -> Time& {
    return sample.parts[static_cast<std::size_t>(holdup)];
  };
  const Time sent_at = left_at - std::reduce(sample.parts.begin(), sample.parts.end());
  const bool is_starved = context_.policy.starved;
  sample.add(is_sender_starved && !is_starved ? Holdup::starved_machine : Holdup::route,
             context_.now - left_at);
  // A sender cannot tell a receiving agent that does not run from a closed window or a lost route.
  Time own = 0;
  const Time stalled = is_starved ? kEndOfTime : stalls_.since(sent_at);
  for (const Holdup holdup : {Holdup::route, Holdup::window}) {
    const Time moved = std::min(part(holdup), stalled - own);
    part(holdup) -= moved;
    own += moved;
  }
  if (own > part(Holdup::starved_machine)) sample.starved = context_.self;
  sample.add(Holdup::starved_machine, own);
}

bool WaitMeter::follow(WaitSample& sample) {
  Port* receiver = residents_.receiver_of(sample.name);
  if (receiver == nullptr || !receiver->is_reading() ||
      receiver->permit().incarnation != sample.reader)
    return true;
  const Contact contact = receiver->mailbox.contact(sample.name.sender);
  if (contact.drops.last() >= sample.mark) return true;
  const Time since = std::exchange(sample.looked_at, context_.now);
  if (contact.accepted.load().mark < sample.mark) {  // It was turned away, and may come again.
    sample.add(Holdup::room, context_.now - since);
    return sample.parts[static_cast<std::size_t>(Holdup::room)] > kGivenUpAfter;
  }
  if (contact.read.load().mark < sample.mark) {
    sample.add(Holdup::reader, context_.now - since);
    return false;
  }
  // The worker read it no later than its last call. If this agent has not been looking, that may be
  // all that is known.
  const Time last_call = std::clamp(receiver->mailbox.header->life.load(), since, context_.now);
  sample.add(Holdup::reader, last_call - since - stalls_.since(since));
  count(sample);
  return true;
}

void WaitMeter::count(const WaitSample& sample) {
  const Time wait = std::reduce(sample.parts.begin(), sample.parts.end());
  Metrics& metrics = context_.metrics;
  metrics.waits += sample.weight;
  metrics.wait_microseconds += sample.weight * static_cast<std::uint64_t>(wait / kMicrosecond);
  for (const auto& [bound_ms, counter] : kWaitBuckets) {
    if (wait <= bound_ms * kMillisecond) metrics.*counter += sample.weight;
  }
  if (Duration(wait) > Slowness::kLeastWait)
    metrics.*kSlowCounters[static_cast<std::size_t>(sample.longest_part())] += sample.weight;
  slow_.note(sample, wait);
}

void WaitMeter::poll(bool is_tick) {
  stalls_.note_running(context_.now);
  std::vector<WaitSample>& samples = unread_.items;
  const std::size_t first =
      is_tick ? 0 : samples.size() - std::min(samples.size(), kLookedAtEachTurn);
  std::size_t kept = first;
  for (WaitSample& sample : std::span(samples).subspan(first)) {
    if (!follow(sample)) samples[kept++] = sample;
  }
  samples.resize(kept);
  if (is_tick) slow_.tick();
}

}  // namespace hearsay
