// The standings in the view. Facts only add up, so they may come from anywhere and in any order.
#pragma once

#include "protocol/holders/extract.hpp"
#include "protocol/liveness/roster.hpp"
#include "protocol/sessions/sessions.hpp"

namespace hearsay {

// The values of a generation's living workers, by event or by send, best first.
struct Ladder {
  boost::container::static_vector<std::uint64_t, Generation::kPlaces> rungs;

  // 0 if there are not so many.
  [[nodiscard]] std::uint64_t at(std::size_t rank) const {
    return rank < rungs.size() ? rungs[rank] : 0;
  }
};

class Tables {
 public:
  // As the worker of a change to anything but one holding of the newest generation.
  static constexpr WorkerId kAnyChange = kMaxWorkers;

  Tables(Context& context, const Roster& roster, const Sessions& sessions)
      : context_(context), roster_(roster), sessions_(sessions) {}

  // The copy lasts until the next call.
  Standings& load(WorkerId subject);
  void store(WorkerId subject);
  // Adds the extract's facts to the copy, and stores that.
  void merge(const Extract& extract);
  // Starts an extract that has all of the copy's facts.
  void extract_all(WorkerId subject, Extract& into);
  // The generation of the copy, which is made if there is a place for it.
  Generation* place(WorkerId subject, Incarnation incarnation, bool is_known = false);

  [[nodiscard]] Stamp best(WorkerId subject) const {
    return context_.view.lead(subject).peek().best;
  }
  [[nodiscard]] Ladder ladder(const Generation& generation, std::uint64_t Holding::*value) const;
  // Whether it has living holders on two machines besides the subject's.
  [[nodiscard]] bool is_wide(WorkerId subject, const Generation& generation) const;

  // With the worker whose holding has changed, and whether the best stamp rose.
  std::function<void(WorkerId subject, WorkerId worker, bool leads)> on_change;

 private:
  // In the order in which they give up their places.
  enum class Seen : std::uint8_t {
    ended,
    away,     // No canvass would find it.
    overdue,  // Silent here, but its machine may still vouch for it.
    living,
  };
  using Lineup = boost::container::static_vector<Holding, Generation::kPlaces + 1>;

  [[nodiscard]] Seen seen(const Holding& holding) const;
  // A bit for the best holder on each of two machines besides the subject's.
  [[nodiscard]] unsigned outsiders(WorkerId subject, std::span<const Holding> holdings) const;
  bool note_lost(Generation& generation, const Holding& lost) const;
  bool enter(WorkerId subject, Generation& generation, Holding fresh);
  WorkerId evict(WorkerId subject, Generation& generation, Lineup& lineup) const;
  void omit(Incarnation incarnation, bool is_known);
  std::uint32_t take_earlier_place(WorkerId subject);

  Context& context_;
  const Roster& roster_;
  const Sessions& sessions_;
  Standings copy_;
  std::size_t next_place_ = 0;
};

}  // namespace hearsay
