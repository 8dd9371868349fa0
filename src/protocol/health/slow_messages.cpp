#include "protocol/health/slow_messages.hpp"

namespace hearsay {
namespace {

constexpr unsigned kLeastSamples = 3;
constexpr Time kLeastSpan = 2 * kSecond;
constexpr Time kOverAfter = 10 * kSecond;
constexpr double kLeastShare = 0.01;
// With each report, so the sums are of about the last ten seconds.
constexpr double kDecay = 0.9;

constexpr Holdup holdup_in(WaitStage stage) {
  using enum WaitStage;
  if (stage == reader || stage == queue) return Holdup::reader;
  if (stage == room) return Holdup::room;
  if (stage == window) return Holdup::window;
  return stage == buffer || stage == slot || stage == arrivals ? Holdup::starved_machine
                                                               : Holdup::route;
}

}  // namespace

Holdup longest_holdup(const ByStage<Time>& stages) {
  std::array<Time, kHoldups> parts{};
  for (std::size_t stage = 0; stage < kWaitStages; ++stage)
    parts[static_cast<std::size_t>(holdup_in(static_cast<WaitStage>(stage)))] += stages[stage];
  return static_cast<Holdup>(std::ranges::max_element(parts) - parts.begin());
}

void SlowMessages::note(const WaitSample& sample, Time wait) {
  const auto weight = static_cast<double>(sample.weight);
  residents_.find(sample.name.receiver)->lately_read += weight;
  if (Duration(wait) <= Slowness::kLeastWait) return;
  const Holdup holdup = longest_holdup(sample.stages);
  auto run = std::ranges::find_if(runs_, [&](const Run& one) {
    return one.example.holdup == holdup &&
           (!is_receivers(holdup) || one.receiver == sample.name.receiver);
  });
  if (run == runs_.end()) run = runs_.insert(run, {.first_at = context_.now});
  const bool is_starved_here =
      holdup == Holdup::starved_machine &&
      sample.stages[WaitStage::arrivals] >
          sample.stages[WaitStage::buffer] + sample.stages[WaitStage::slot];
  const MachineId machine = is_receivers(holdup) || is_starved_here ? context_.self : sample.peer;
  // Boyer and Moore's vote: a machine that has most of the weight is the one named.
  run->votes += machine == run->example.machine ? weight : -weight;
  if (run->samples++ == 0 || run->votes < 0) {
    run->votes = std::abs(run->votes);
    run->example = {.sender = sample.sender, .machine = machine, .holdup = holdup};
    run->receiver = sample.name.receiver;
  }
  run->messages += weight;
  run->waits += weight * static_cast<double>(wait);
  run->last_at = context_.now;
}

void SlowMessages::report(const Run& run) {
  Resident* receiver = residents_.find(run.receiver);
  if (receiver == nullptr || run.samples < kLeastSamples || run.last_at - run.first_at < kLeastSpan)
    return;
  double all = 0;
  for (const auto& one : residents_) {
    if (one.get() == receiver || !is_receivers(run.example.holdup)) all += one->lately_read;
  }
  const double share = run.messages / std::max(all, run.messages);
  const auto percent = static_cast<std::uint8_t>(std::lround(100 * share));
  if (share < kLeastShare || percent <= receiver->slowness.percent) return;
  receiver->slowness = run.example;
  receiver->slowness.percent = percent;
  receiver->slowness.wait_ms =
      static_cast<std::uint32_t>(std::min(run.waits / run.messages / kMillisecond, 4e9));
}

void SlowMessages::tick() {
  if (context_.now - reported_at_ < kHealthReportEvery) return;
  reported_at_ = context_.now;
  std::erase_if(runs_, [&](const Run& run) { return context_.now - run.last_at > kOverAfter; });
  for (const auto& resident : residents_) resident->slowness = {};
  for (Run& run : runs_) {
    report(run);
    for (double* sum : {&run.votes, &run.messages, &run.waits}) *sum *= kDecay;
  }
  for (const auto& resident : residents_) resident->lately_read *= kDecay;
}

}  // namespace hearsay
