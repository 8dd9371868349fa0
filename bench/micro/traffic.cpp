#include "traffic.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <cmath>

namespace hearsay::micro {
namespace {

constexpr double kLeastDelayMs = 3;
constexpr double kMeanExtraDelayMs = 3;
constexpr double kWarmUpMs = 1000;
// As in an agent.
constexpr double kShortestCutIntervalMs = 25;
constexpr double kCutPhase = 0.75;

// Message i of the fleet arrives at a time proportional to i, and a hash of i gives the rest. So a
// row is found by walking back through the messages, and no other worker's row is ever needed.
Heard heard_by(std::size_t listener, double now_ms, const std::vector<WorkerId>& busy,
               const Traffic& traffic) {
  const double arrivals_per_ms = traffic.worker_rate / 1000 * static_cast<double>(busy.size());
  std::vector<float> latest(busy.size());
  latest[listener] = static_cast<float>(now_ms);
  float oldest = 0;
  for (auto message = static_cast<std::uint64_t>(now_ms * arrivals_per_ms); message != 0;
       --message) {
    const double arrival_ms = static_cast<double>(message) / arrivals_per_ms;
    if (message % 4096 == 0) oldest = std::ranges::min(latest);
    if (arrival_ms - kLeastDelayMs < oldest) break;

    constexpr unsigned kFieldBits = 21;
    const std::uint64_t hash = XXH3_64bits(&message, sizeof message);
    const auto field = [&](unsigned index) {
      return (hash >> (index * kFieldBits)) % (1U << kFieldBits);
    };
    float& sender = latest[field(0) * busy.size() >> kFieldBits];
    const float receiver = latest[field(1) * busy.size() >> kFieldBits];
    if (receiver < arrival_ms || sender > arrival_ms - kLeastDelayMs) continue;
    const double uniform = static_cast<double>(field(2) + 1) / (1U << kFieldBits);
    const double sent_ms = arrival_ms - kLeastDelayMs + kMeanExtraDelayMs * std::log(uniform);
    sender = std::max(sender, static_cast<float>(sent_ms));
  }
  Heard heard(kWorkers);
  for (std::size_t i = 0; i < busy.size(); ++i) heard[busy[i]] = latest[i];
  return heard;
}

}  // namespace

std::vector<Session> simulate(const Traffic& traffic) {
  std::mt19937_64 random(1);
  std::vector<WorkerId> busy;
  for (WorkerId worker = 0; worker < kWorkers; ++worker) {
    if (!std::bernoulli_distribution(traffic.quiet_share)(random)) busy.push_back(worker);
  }
  std::exponential_distribution<double> gap_ms(traffic.session_rate / 1000);
  std::vector<Session> sessions(traffic.sessions);
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    const std::size_t first_sender = random() % (busy.size() - traffic.session_senders);
    // Evenly spread starts keep short sessions from favouring one part of the interval.
    double now_ms =
        kWarmUpMs + 100 * static_cast<double>(index) / static_cast<double>(sessions.size());
    const double interval_ms = std::max(traffic.resolution_ms, 1.0);
    double cut_ms = (std::floor(kWarmUpMs / interval_ms) + kCutPhase) * interval_ms;
    while (sessions[index].size() < traffic.rows_per_session) {
      now_ms += gap_ms(random);
      const std::size_t sender = first_sender + random() % traffic.session_senders;
      Message& message =
          sessions[index].emplace_back(Message{{}, heard_by(sender, now_ms, busy, traffic)});
      while (traffic.resolution_ms >= kShortestCutIntervalMs && cut_ms < now_ms) {
        Heard& known = message.cuts.emplace_back(kWorkers);
        for (std::size_t i = 0; i < traffic.session_senders; ++i) {
          std::ranges::transform(known, heard_by(first_sender + i, cut_ms, busy, traffic),
                                 known.begin(), std::ranges::max);
        }
        cut_ms += traffic.resolution_ms;
      }
    }
  }
  return sessions;
}

Clocks::Clocks(double resolution_ms, double agreement_ms)
    : resolution_ms_(resolution_ms), events_by_ms_(kWorkers, {0}) {
  // The machines started within a minute of each other, and each numbered its workers' starts.
  constexpr std::uint64_t kFirstEpoch = 180'000'000'000;
  constexpr std::uint64_t kEpochsPerMinute = 6000;
  constexpr unsigned kStartBits = 16;
  while (first_.size() < kWorkers) {
    machine_offsets_ms_.push_back(std::uniform_real_distribution<>(0, agreement_ms)(random_));
    const std::uint64_t epoch = kFirstEpoch + random_() % kEpochsPerMinute;
    for (std::size_t start = 1; start <= kWorkersPerMachine; ++start) {
      const std::uint64_t past_events = random_() % (resolution_ms == 0 ? 1'000'000 : 600);
      first_.push_back({epoch << kStartBits | start, 1 + past_events});
    }
  }
}

std::uint64_t Clocks::event(std::size_t worker, double time_ms) {
  if (resolution_ms_ != 0) {
    const double wall_ms = time_ms + machine_offsets_ms_[worker / kWorkersPerMachine];
    return static_cast<std::uint64_t>(wall_ms / resolution_ms_);
  }
  // Counts at the rate of the sends and receives, though not of the very ones that were simulated.
  std::vector<std::uint32_t>& counts = events_by_ms_[worker];
  std::poisson_distribution<std::uint32_t> more(2 * Traffic().worker_rate / 1000);
  const auto whole_ms = static_cast<std::size_t>(time_ms);
  while (counts.size() <= whole_ms) counts.push_back(counts.back() + more(random_));
  return counts[whole_ms];
}

Row Clocks::row(const Heard& heard, HighsPool& pool) {
  Row row(pool);
  row.grow(blocks_for(kWorkers));
  for (std::size_t block = 0; block < row.blocks(); ++block) {
    Highs highs;
    for (std::size_t cell = 0; cell < kBlockCells; ++cell) {
      const std::size_t worker = block * kBlockCells + cell;
      if (worker >= kWorkers) break;
      Stamp stamp = first_[worker];
      stamp.event += event(worker, heard[worker]);
      highs.cells[cell] = high_half(stamp);
      row.lows(block).cells[cell] = static_cast<std::uint16_t>(stamp.event);
    }
    row.set_highs(block, highs);
  }
  return row;
}

}  // namespace hearsay::micro
