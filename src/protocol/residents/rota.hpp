// Which residents a turn visits.
#pragma once

#include "ipc/rings.hpp"
#include "protocol/residents/resident.hpp"

namespace hearsay {

// A resident that has nothing to do rests, and turns pass it by.
//
// Invariant: one that rests has no message or outcome under way, and its `agent_waits_for` was set
// when it last had no work. So its worker rings for whatever it does next. Whatever else gives it
// work looks up its port or has it woken, and either stirs it.
//
// While few rest, each tick visits them all the same. Among many, a tick only takes their signs of
// life, and visits those that have done something or fallen silent. The others take turns.
class Rota {
 public:
  using All = std::vector<std::unique_ptr<Resident>>;

  Rota(const Context& context, const All& all, const std::vector<Resident*>& by_id)
      : context_(context), all_(all), by_id_(by_id) {}

  // Stirring moves none of these, so a loop over them may stir others.
  [[nodiscard]] std::span<Resident* const> active() const { return active_; }
  [[nodiscard]] bool has_resting() const { return has_resting_; }
  // Whether all that workers had done by now is among the active.
  [[nodiscard]] bool has_seen_all() const { return !has_resting_ || glanced_at_ == context_.now; }

  // For a loop over all that reads their signs of life. Every mailbox has those at the same place
  // in a page, so the cache keeps only a few hundred.
  template <class Visit>
  void glance_at_each(Visit visit) const {
    Lookahead ahead(
        all_.size() > 2 * kMostExpected ? all_.size() : 0,
        [&](std::size_t index) { all_[index]->expect_glance(); },
        [&](std::size_t index) { all_[index]->expect_signs(); });
    for (const auto& resident : all_) {
      ahead.advance();
      visit(*resident);
    }
  }

  // Until the end of the next tick. Also call it after each change of the list.
  void turn_to_all();
  // For at least a second. It must be resting.
  void stir(Resident& resident);
  void hear(const Rings& rings);
  void begin_tick();
  // Call at the end of each turn, after the workers have been woken.
  void end_turn();

 private:
  void activate(Resident& resident);

  const Context& context_;
  const All& all_;
  const std::vector<Resident*>& by_id_;
  std::vector<Resident*> active_;
  bool has_resting_ = false;
  bool is_in_tick_ = false;
  std::size_t ticks_ = 0;
  Time glanced_at_ = kLongAgo;
};

}  // namespace hearsay
