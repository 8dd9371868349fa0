#include "protocol/bases/base_turns.hpp"

#include <xxhash.h>

namespace hearsay {
namespace {

// In shorter intervals rows never settle.
constexpr Time kShortestSettlingInterval = 25 * kMillisecond;
constexpr std::size_t kMostSampled = 4;
// A base that is cut in one tick has come everywhere within so many.
constexpr unsigned kTicksToArrive = 3;
constexpr Time kLagsOutlasted = 4;

}  // namespace

void size_streams(Context& context) {
  const std::size_t blocks = context.fleet.machines.size() * blocks_for(context.columns);
  context.bases.let_streams_keep_rows(blocks <= context.tuning.bases.most_stream_blocks);
}

void BaseTurns::follow_fleet() {
  size_streams(context_);
  machines_ = place_ = 0;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (machine.id == context_.self) place_ = machines_;
    if (!machine.retired || machine.id == context_.self) ++machines_;
  }
}

// A run's base must outlast its wait, at a receiver that keeps only so many. That wait may still be
// growing. But a block must be taken in well before its next turn.
Time BaseTurns::least_gap() const {
  const auto kept =
      static_cast<Time>(std::min(context_.plan.comforts.bases, context_.tuning.bases.kept));
  return std::min(kLagsOutlasted * lag_ / kept, resolution_.interval() / 8);
}

// Only senders count. What a worker knows that never sends is in no other row.
bool BaseTurns::wants_cut() {
  rows_.clear();
  for (const auto& resident : residents_) {
    if (std::exchange(resident->row.was_sent, false) && rows_.size() < kMostSampled)
      rows_.push_back(&resident->row.row());
  }
  const Base* highest = context_.bases.highest().get();
  return cutter_.wants_cut(rows_, context_.fleet_time(), kTick, resolution_.interval()) &&
         context_.now >= flood_.busy_until() &&
         (highest == nullptr ||
          std::abs(context_.fleet_time() - highest->cut_at) + kTick / 2 >= least_gap());
}

// A machine that is cut off never shares turns, so that its bases rank below the fleet's
// afterwards.
bool BaseTurns::has_turn() const {
  const Time tick = context_.fleet_time() / kTick;
  const bool shares = waited_ > kTicksToArrive && context_.view.header->pulse.live().hears_most;
  const std::size_t sharers =
      shares ? std::size_t{1} << std::min(waited_ - kTicksToArrive, 16U) : 1;
  return (XXH3_64bits(&tick, sizeof tick) % machines_ + place_) % machines_ < sharers;
}

void BaseTurns::tick(Time longest_lag) {
  lag_ = std::max(longest_lag, lag_ - lag_ / 32);
  Bases& bases = context_.bases;
  bases.set_in_use(resolution_.interval() >= kShortestSettlingInterval);
  if (resolution_.interval() < kShortestSettlingInterval) return;
  const Base* highest = bases.highest().get();
  const BaseRank rank = highest != nullptr ? highest->rank : BaseRank{};
  const bool wanted = wants_cut();
  waited_ = std::exchange(highest_, rank) == rank && wanted ? waited_ + 1 : 0;
  if (!has_turn()) return;

  const Coarseness present = highest != nullptr ? highest->coarseness : Coarseness{};
  const Coarseness proposed = resolution_.propose(present);
  std::shared_ptr<Base> base = wanted ? cutter_.cut(context_.random()) : nullptr;
  if (!base && proposed == present) return;
  if (!base) base = bases.successor(context_.random());
  base->coarseness = proposed;
  ++context_.metrics.bases_cut;
  flood_.hand_round(base);
}

}  // namespace hearsay
