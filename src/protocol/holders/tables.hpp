// The standings in the view. Facts only add up, so they may come from anywhere and in any order.
#pragma once

#include <map>

#include "protocol/holders/covers.hpp"
#include "protocol/holders/extract.hpp"
#include "protocol/holders/findings.hpp"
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

  Tables(Context& context, const Roster& roster, const Sessions& sessions, const Covers& covers)
      : context_(context), roster_(roster), sessions_(sessions), covers_(covers) {}

  // The copy lasts until the next call.
  Standings& load(WorkerId subject);
  void store(WorkerId subject);
  // Adds the extract's facts to the copy, and stores that.
  void merge(const Extract& extract);
  // Starts an extract that has all of the copy's facts.
  void extract_all(WorkerId subject, Extract& into);
  // The generation of the copy, which is made if there is a place for it.
  Generation* place(WorkerId subject, Incarnation incarnation, bool is_known = false);

  // From the first call until the end, whatever raises the subject's floors raises that canvass's
  // too.
  Findings& findings(WorkerId subject, std::uint64_t canvass) {
    return findings_[{subject, canvass}];
  }
  void end_findings(WorkerId subject, std::uint64_t canvass) {
    findings_.erase({subject, canvass});
  }
  template <class Visit>
  void for_each_findings(WorkerId subject, Visit visit) {
    for (auto next = findings_.lower_bound({subject, 0});
         next != findings_.end() && next->first.first == subject; ++next)
      visit(next->second);
  }

  [[nodiscard]] Stamp best(WorkerId subject) const {
    return context_.view.lead(subject).peek().best;
  }
  [[nodiscard]] Ladder ladder(const Generation& generation, Measure value) const;
  // Of its `lost_reader`, or 0 if that has come back.
  [[nodiscard]] std::uint64_t lost_send_count(const Generation& generation) const;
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
  void raise_floors(WorkerId subject, Generation& generation, const Holding& lost);
  void raise_away_floors(WorkerId subject, Generation& generation, const Holding& away);
  // A bit for the best holder on each of two machines besides the subject's.
  [[nodiscard]] unsigned outsiders(WorkerId subject, std::span<const Holding> holdings,
                                   unsigned left_out = 0) const;
  bool note_lost(WorkerId subject, Generation& generation, const Holding& lost);
  bool enter(WorkerId subject, Generation& generation, Holding fresh);
  WorkerId evict(WorkerId subject, Generation& generation, Lineup& lineup);
  void omit(WorkerId subject, Incarnation incarnation, bool is_known);
  void unseat(WorkerId subject, std::size_t rank);
  // `other` is the one that it has already, or 0.
  std::uint32_t take_seat(WorkerId subject, std::uint32_t other);

  Context& context_;
  const Roster& roster_;
  const Sessions& sessions_;
  const Covers& covers_;
  Standings copy_;
  std::map<std::pair<WorkerId, std::uint64_t>, Findings> findings_;
  std::size_t next_seat_ = 0;
};

}  // namespace hearsay
