#include "protocol/health/wait_sampler.hpp"

namespace hearsay {
namespace {

// The stride grows by this with each sample and shrinks by it with each tick. So there is one
// sample a tick at any steady rate, and a burst gets few.
constexpr double kStrideStep = 1.25;

}  // namespace

// The gaps are geometric, so no pattern of sends can hide from them.
void WaitSampler::set_stride(double stride) {
  stride_ = std::max(stride, 1.0);
  to_skip_ = stride_ < 2
                 ? 0
                 : std::geometric_distribution<std::uint64_t>(1 / std::floor(stride_))(random_);
}

void WaitSampler::pick(Port& sender, std::uint64_t taken_since) {
  const auto weight = static_cast<std::uint64_t>(stride_);
  set_stride(stride_ * kStrideStep);
  const Envelope* envelope = sender.outbox.taken_before(taken_since);
  if (envelope == nullptr) return;
  WaitSample sample{.name = {sender.id, envelope->receiver, sender.track()},
                    .mark = envelope->mark,
                    .weight = weight,
                    .looked_at = context_.now};
  // A worker's clock may be behind by its lag. Within that, the agent's own looks tell more.
  const Time lag = std::clamp<Time>(sender.mailbox.header->send_lag.load(), 0, kSecond);
  const Time sent_at =
      std::clamp(context_.attention.away_since(), envelope->sent_at - lag, envelope->sent_at);
  sample.add(WaitStage::buffer, context_.now - sent_at);
  held_.add(sample);
}

// A small grant holds a backlog up whether or not it has been used yet. An ample one that is all in
// flight waits for the way there, and not for the queue.
bool WaitSampler::lacks_room(const Outbox& outbox, const Channel& channel) const {
  if (!channel.granted || channel.cursor == kNoMessage || channel.bytes <= channel.room)
    return false;
  return channel.room < ungranted_bytes(context_.tuning.transport, outbox.geometry().inbox_bytes) ||
         (!channel.in_flight() && !departures_.has_room(outbox, channel));
}

WaitStage WaitSampler::stage_of(const Outbox& outbox, const Channel& channel,
                                const LifeRecord& receiver) const {
  if (channel.stuck_since != 0 && channel.obstacle != Obstacle::receiver_full) {
    const bool has_ended = receiver.phase == Phase::closed || receiver.phase == Phase::crashed;
    return channel.obstacle == Obstacle::receiver_unreachable && !has_ended ? WaitStage::repair
                                                                            : WaitStage::reader;
  }
  const MachineId machine = receiver.machine;
  const Time unanswered = sessions_.unanswered_since(machine);
  const bool is_mute =
      unanswered != 0 && Duration(context_.now - unanswered) > Slowness::kLeastWait;
  if (!is_mute && lacks_room(outbox, channel)) return WaitStage::room;
  if (!is_mute && departures_.gathers(outbox, channel)) return WaitStage::reader;
  if (context_.policy.starved) return WaitStage::buffer;
  return machine != context_.self && (is_mute || routes_.hops(machine) == 0) ? WaitStage::repair
                                                                             : WaitStage::window;
}

void WaitSampler::count_time(WaitSample& sample) const {
  const Time stalled = context_.attention.stalled_since(sample.looked_at);
  sample.add(WaitStage::buffer, stalled);
  sample.look(context_.now, stalled);
}

bool WaitSampler::look_at(WaitSample& sample) const {
  Port* sender = residents_.sender_of(sample.name);
  if (sender == nullptr) return true;
  const Channel& channel = sender->outbox.channel(sample.name.receiver);
  if (channel.state.left >= sample.mark || channel.head == kNoMessage) return true;
  count_time(sample);
  sample.stage = stage_of(sender->outbox, channel, roster_.life(sample.name.receiver));
  return false;
}

void WaitSampler::trace(Session& session) {
  std::erase_if(held_.items, [&](WaitSample& sample) {
    // Its receiver may have moved since the last tick.
    const bool is_due_here = roster_.machine_of(sample.name.receiver) == session.peer;
    Port* sender = is_due_here ? residents_.sender_of(sample.name) : nullptr;
    if (sender == nullptr) return false;
    const Channel& channel = sender->outbox.channel(sample.name.receiver);
    if (channel.state.left < sample.mark) return false;
    if (channel.state.accepted >= sample.mark || channel.state.machine != session.peer) return true;
    count_time(sample);
    // In the message's own lane, it comes just when the message does.
    Lane& lane = session.lane(channel.lane);
    Buffer& out = lane.out;
    const std::uint64_t offset = lane.end();
    put_record(out, Record::trace, [&] {
      sample.name.put(out);
      out.fixed(sample.mark.incarnation);
      out.varint(sample.mark.number);
      out.varint(sample.weight);
      out.varint(static_cast<std::uint64_t>(context_.now / kMicrosecond));
      out.byte(context_.policy.starved ? 1 : 0);
      for (const WaitStage stage : kStagesAtSender)
        out.varint(static_cast<std::uint64_t>(sample.stages[stage] / kMicrosecond));
      if (context_.level < kLevel8 || session.peer == context_.self) return;
      out.fixed(static_cast<std::uint32_t>(offset));
      lane.trace(offset);
    });
    return true;
  });
}

void WaitSampler::tick() { set_stride(stride_ / kStrideStep); }

}  // namespace hearsay
