#include "protocol/routing/search.hpp"

namespace hearsay {
namespace {

// Without these limits, a big cut would turn the grid back into a mesh.
constexpr std::size_t kMostReaching = 4;
constexpr Time kSearchDialGap = kSecond;
constexpr std::size_t kRoundDials = 24;  // For a whole group.
constexpr Time kRoundGap = 250 * kMillisecond;

}  // namespace

void Search::dial(MachineId machine) {
  dialler_.try_dial(machine);
  if (std::ranges::count(dialled_, machine) == 0) dialled_.push_back(machine);
}

// When a machine's own network has stalled, dozens of its dials get through together. Each new link
// costs it a base, a machine row and the fleet's link states, just as it has a backlog to work off.
void Search::give_up_needless() {
  std::erase_if(dialled_, [&](MachineId machine) {
    const bool is_needless = routes_.hops(machine) != 0 && !context_.topology.is_neighbour(machine);
    return !dialler_.is_dialling(machine) || (is_needless && dialler_.give_up(machine, 0));
  });
}

void Search::tick() {
  give_up_needless();
  if (std::exchange(routes_version_, routes_.version()) != routes_.version()) survey();
  if (context_.now >= next_round_at_) dial_round();
  if (context_.now < next_dial_at_) return;
  if (next_dial_at_ != 0) {
    survey();
    dial_one();
  }
  next_dial_at_ = context_.now + context_.jitter(kSearchDialGap);
}

void Search::survey() {
  const std::size_t group_before = std::exchange(group_, 1);
  std::size_t others = 0;
  rank_ = 0;
  lost_.clear();
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (machine.retired || machine.id == context_.self) continue;
    if (routes_.hops(machine.id) != 0) {
      ++group_;
      if (machine.id < context_.self) ++rank_;
      continue;
    }
    ++others;
    if (!context_.topology.is_neighbour(machine.id)) lost_.push_back(machine.id);
  }
  // An agent that has just started has lost nothing, and a starved one loses links by itself.
  if (group_ > others || context_.policy.starved) {
    in_majority_ = group_ > others;
    pass_.clear();
    return;
  }
  // The members' links go down one by one, and the dials are shared out anew as the group shrinks.
  if (!std::exchange(in_majority_, false) && (pass_.empty() || group_ >= group_before)) return;
  pass_.clear();
  for (std::size_t index = rank_; index < lost_.size(); index += group_)
    pass_.push_back(lost_[index]);
  for (std::size_t left = pass_.size(); left > 1; --left)
    std::swap(pass_[left - 1], pass_[context_.random() % left]);
  next_round_at_ = std::min(next_round_at_, context_.now);
}

void Search::dial_round() {
  if (pass_.empty()) return round_.clear();
  // Dials that have had their time make way.
  const Time gap = kRoundGap + 4 * dialler_.longest_round_trip();
  std::erase_if(round_, [&](MachineId machine) { return dialler_.give_up(machine, gap); });
  if (missed_ && std::ranges::count(lost_, *missed_) != 0 && round_.size() < kRoundDials) {
    round_.push_back(*std::exchange(missed_, std::nullopt));
    dial(round_.back());
  }
  const std::size_t most = round_.size() + (kRoundDials + group_ - 1) / group_;
  while (!pass_.empty() && round_.size() < std::min(most, kRoundDials + 1)) {
    const MachineId machine = pass_.back();
    pass_.pop_back();
    if (routes_.hops(machine) != 0) continue;
    dial(machine);
    round_.push_back(machine);
  }
  next_round_at_ = context_.now + gap;
}

void Search::dial_one() {
  std::size_t reaching = 0;
  for (const MachineEntry& machine : context_.fleet.machines) {
    const Link* link = dialler_.link_to(machine.id);
    if (link == nullptr || context_.topology.is_neighbour(machine.id)) continue;
    if (link->offered || routes_.hops(machine.id) == 0) ++reaching;
  }
  const std::optional<MachineId> missed = std::exchange(missed_, std::nullopt);
  std::erase_if(lost_, [&](MachineId machine) { return dialler_.is_dialling(machine); });
  if (lost_.empty() || reaching >= kMostReaching) return;
  // Few dial when few are missing, or a machine that returns would be mobbed.
  if (context_.random() % context_.fleet.machines.size() >= 8 * lost_.size()) return;
  const bool for_messages = missed && context_.random() % 2 == 0 && routes_.hops(*missed) == 0;
  dial(for_messages ? *missed : lost_[context_.random() % lost_.size()]);
}

}  // namespace hearsay
