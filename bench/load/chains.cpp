#include "bench/load/chains.hpp"

namespace hearsay::bench {
namespace {

constexpr std::uint64_t kTimesStream = 1U << 23;
constexpr std::uint64_t kCalleesStream = 1U << 24;
constexpr std::uint32_t kUsualPayload = 128;
// Nothing is passed on after the run's end, so the last chains start this long before it.
constexpr std::chrono::milliseconds kTimeToFinish{500};

}  // namespace

Chains::Chains(const Stage& stage, WorkerId self)
    : stage_(stage),
      self_(self),
      times_(stage.plan.seed, kTimesStream + self),
      callees_(stage.plan.seed, kCalleesStream + self) {
  const auto takes_part = [&](WorkerId worker) {
    return !stage.faulted(worker) && !stage.roster.is_quiet(worker);
  };
  if (!stage.plan.chains.empty() && takes_part(self)) {
    std::ranges::copy_if(all_workers(stage.plan), std::back_inserter(members_), takes_part);
  }
  if (members_.size() < kLeastInChain) {
    next_time_ = RunTime::max();
  } else {
    draw_gap();
  }
}

Send Chains::start() {
  const auto kind = static_cast<std::uint16_t>(times_.below(stage_.plan.chains.size()));
  const Chain chain{next_time_, self_, kind, stage_.plan.chains[kind]};
  stage_.board.chain_started(chain);
  draw_gap();
  return next_message(chain, chain.began);
}

std::optional<Send> Chains::pass_on(Chain chain, RunTime now) {
  if (chain.hops_left > 0) return next_message(chain, now);
  stage_.board.chain_finished(chain, now);
  return std::nullopt;
}

Send Chains::next_message(Chain chain, RunTime intended) {
  WorkerId peer = chain.origin;
  if (--chain.hops_left > 0) {
    while (peer == chain.origin || peer == self_) peer = members_[callees_.below(members_.size())];
  }
  return {.intended = intended,
          .peer = peer,
          .size = stage_.plan.payload.value_or(kUsualPayload),
          .chain = chain};
}

void Chains::draw_gap() {
  const Plan& plan = stage_.plan;
  next_time_ += poisson_gap(times_, plan.chain_rate * static_cast<double>(plan.chains.size()));
  if (next_time_ >= stage_.board.end() - kTimeToFinish) next_time_ = RunTime::max();
}

}  // namespace hearsay::bench
