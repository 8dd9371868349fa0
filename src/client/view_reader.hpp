// Answers the queries from a mapped view. No I/O.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>

#include "ipc/incarnation.hpp"
#include "ipc/view.hpp"

namespace hearsay {

// A worker that asks. Whatever an answer shows it becomes its own knowledge.
class Asker {
 public:
  virtual ~Asker() = default;
  [[nodiscard]] virtual WorkerId id() const = 0;
  [[nodiscard]] virtual Incarnation incarnation() const = 0;
  [[nodiscard]] virtual Stamp knows(WorkerId q) const = 0;
  virtual void learn(WorkerId q, Stamp stamp) = 0;
  // A fetch has returned this version, which shows that `q` reached the event.
  virtual void note_fetched(WorkerId q, Stamp version, Stamp event) = 0;
};

// The newest incarnation of `q`, given those that the roster and the table of holders name. A stamp
// can overtake the bulletin that announces its incarnation, or outlive it, and is proof enough.
inline Incarnation current_incarnation(Incarnation reported, Incarnation held, const Asker* asker,
                                       WorkerId q) {
  return std::max({reported, held, asker != nullptr ? asker->knows(q).incarnation : 0});
}

// For a doubt about the answer itself, which also touches the machines that are heard.
// The first such doubt is the one that is told.
inline void rely_only_if(Coverage& coverage, bool is_sure, Doubt doubt) {
  if (is_sure || !coverage.reliable_in_view) return;
  coverage.reliable = coverage.reliable_in_view = false;
  coverage.doubt = doubt;
}

// Told what the agent must keep fresh for such a question.
using NoteAsk = std::function<void(AskId)>;

// As safe across threads as its asker is. The calls mean what they do in `Queries`.
class ViewReader {
 public:
  // `asker` is null for an observer.
  ViewReader(View view, Asker* asker) : view_(view), asker_(asker) {}

  [[nodiscard]] Stamp knows(WorkerId q) const;
  [[nodiscard]] Claim knows(WorkerId p, WorkerId q, Time now) const;
  [[nodiscard]] Freshest freshest(WorkerId q, const FreshestOptions& options, Time now,
                                  const NoteAsk& note_ask = {}) const;
  [[nodiscard]] std::vector<Freshest> freshest_all(const FreshestOptions& options, Time now,
                                                   const NoteAsk& note_ask = {}) const;
  // Nothing until a canvass that began after `asked_at` has ended, or has begun if the answer
  // `is_due`.
  [[nodiscard]] std::optional<ExactFreshest> freshest_exact(WorkerId q,
                                                            const FreshestOptions& options,
                                                            Time asked_at, bool is_due,
                                                            Time now) const;
  [[nodiscard]] Silent silent(Duration threshold, Silence kind, Time now) const;
  [[nodiscard]] Presence presence(WorkerId q, Time now) const;
  [[nodiscard]] KnownBy known_by(std::span<const WorkerId> group, WorkerId q, Time now) const;
  // This, `known_by` and `next_change` go by public ids.
  [[nodiscard]] Claim knows_publicly(WorkerId p, WorkerId q, Time now) const;
  [[nodiscard]] const View& view() const { return view_; }
  [[nodiscard]] bool reuses_ids() const { return view_.header->reuses_ids.load() != 0; }
  [[nodiscard]] Coverage coverage(Time now) const;
  [[nodiscard]] Health health(Time now) const;
  [[nodiscard]] Status status(Time now) const;
  // The listed machine, unless `q` has started after a later move than the listed ones.
  [[nodiscard]] MachineId home_of(WorkerId q, MachineId listed, Moves moves) const {
    if (q >= view_.column_count() || view_.vitals(q).machine.load() == listed) return listed;
    const Life life = view_.life(q);
    return life.stay > moves ? life.machine : listed;
  }

  void note_fetched(WorkerId q, Stamp version, Stamp event) const {
    if (asker_ != nullptr && q < view_.column_count()) asker_->note_fetched(q, version, event);
  }

  // A watch is a cursor, which starts here.
  [[nodiscard]] std::uint64_t changes_end() const;
  [[nodiscard]] std::optional<Change> next_change(std::uint64_t& cursor, Time now) const;

 private:
  [[nodiscard]] bool lists_all_elsewhere(std::span<const Presence> listed, Time now) const;

  View view_;
  Asker* asker_;
};

}  // namespace hearsay
