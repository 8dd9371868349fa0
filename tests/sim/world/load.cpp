#include "sim/world/load.hpp"

#include "sim/world/agent_process.hpp"

namespace hearsay::sim {

void Load::send(const Flow& flow, Time stride, Result& result) {
  Random& random = rig_.timeline.random;
  const Time now = rig_.timeline.now();
  payload_.resize(std::max(flow.bytes, sizeof now));
  std::memcpy(payload_.data(), &now, sizeof now);
  for (WorkerId sender = flow.senders.first; sender < flow.senders.second; ++sender) {
    const auto send_one = [&] {
      const auto receiver = random.between(flow.receivers.first, flow.receivers.second - 1);
      const bool taken = rig_.send(sender, static_cast<WorkerId>(receiver), payload_).has_value();
      ++(taken ? result.sent : result.refused);
      return taken;
    };
    if (flow.per_second == 0) {
      while (send_one()) {
      }
    }
    for (auto count = (flow.per_second * stride + random.between(0, kSecond - 1)) / kSecond;
         count > 0; --count) {
      send_one();
    }
  }
}

void Load::receive(WorkerId worker, Result& result) {
  while (const auto message = rig_.receive(worker)) {
    ++result.received;
    ++result.received_from[message->sender];
    result.waits.push_back(rig_.timeline.now() - Reader(message->payload).fixed<Time>());
  }
  for (const Outcome& outcome : rig_.endpoint(worker).ledger().outcomes()) {
    if (outcome.fate != Fate::delivered)
      result.failed += outcome.last.number - outcome.first.number + 1;
  }
}

// One asker at a time, so that the cost does not grow with the square of the fleet.
void Load::listen(Result& result) const {
  const auto asker = static_cast<WorkerId>(rig_.timeline.random.below(rig_.workers.size()));
  for (std::size_t other = 0; other < rig_.workers.size(); ++other) {
    const Presence seen =
        rig_.workers[asker]->queries().presence(other, rig_.computer_of(asker).now());
    result.longest_silence = std::max(result.longest_silence, seen.silent_for.count());
  }
}

Load::Result Load::run(const std::vector<Flow>& flows, Time duration, Time stride) {
  Result result{.received_from = std::vector<std::uint64_t>(rig_.workers.size())};
  const auto step = [&] {
    for (const Flow& flow : flows) send(flow, stride, result);
    for (std::size_t worker = 0; worker < rig_.workers.size(); ++worker) receive(worker, result);
    listen(result);
    return false;
  };
  rig_.run_until(step, duration, stride);
  std::ranges::sort(result.waits);
  return result;
}

std::uint64_t Load::total(std::uint64_t Metrics::*figure) const {
  std::uint64_t sum = 0;
  for (const Computer& computer : rig_.computers) {
    if (computer.agent() != nullptr) sum += computer.agent()->metrics().*figure;
  }
  return sum;
}

}  // namespace hearsay::sim
