// Gets the versions that this machine must have before it joins a set, from those that have them.
#pragma once

#include "protocol/state/log_gate.hpp"
#include "protocol/state/questions.hpp"
#include "protocol/state/store.hpp"

namespace hearsay {

class Intake {
 public:
  // `on_progress` is called when it is worth calling `pursue` again, as it is after the store's
  // work.
  Intake(Context& context, RecordService& record, const Placement& placement, Store& store,
         LogGate& gate, StateQuestions& questions, std::function<void()> on_progress)
      : context_(context),
        record_(record),
        placement_(placement),
        store_(store),
        gate_(gate),
        questions_(questions),
        on_progress_(std::move(on_progress)) {}

  // Does what it can for a question that hands over, and first came at that time. Gives nothing
  // until that is over. The caller keeps `confirmation` meanwhile, which starts as 0.
  std::optional<Compliance> pursue(const StateQuestion& question, Time came_at,
                                   RecordService::Question& confirmation);
  // Whether versions of it are being got, so that those which have come must stay.
  [[nodiscard]] bool is_under_way(WorkerId subject) const { return pursued_at_.contains(subject); }
  // Whether a change that lost its race, or never ended, may have left a version here which the
  // set's others lack.
  [[nodiscard]] bool has_surplus(WorkerId subject) const;
  void tick();

 private:
  // So few at a time that messages and saves keep most of the links and of the store's memory.
  static constexpr std::size_t kMostPulls = 4;

  std::optional<Compliance> pursue(WorkerId subject, const Sighting& goal, Time came_at);
  void pull(WorkerId subject, const Sighting& goal);
  void on_pulled(WorkerId subject, EntryNumber term, const Sighting& goal,
                 const StateAnswer* answer);
  Store::Verdict put(WorkerId subject, EntryNumber term, const Sighting& pulled, VersionKind kind,
                     Bytes bytes);
  [[nodiscard]] std::vector<Store::Key> unsaved_and_missing(const StateQuestion& question) const;

  using Source = std::pair<Store::Key, MachineId>;
  struct Pull {
    std::uint64_t question = 0;
    // Until then it has a claim to room, and a turn. A slow source must not keep those from others.
    Time due_by = 0;
  };

  // What a member has got from any machine but its writer, nobody else may spread.
  struct Stray {
    EntryNumber term = 0;
    Time got_at = 0;
  };

  void note_stray(WorkerId subject, MachineId source);
  [[nodiscard]] bool may_pull_from(MachineId machine) const;

  Context& context_;
  RecordService& record_;
  const Placement& placement_;
  Store& store_;
  LogGate& gate_;
  StateQuestions& questions_;
  std::function<void()> on_progress_;
  std::map<Source, Pull> pulls_;
  std::map<Source, Time> failed_at_;
  std::map<WorkerId, Time> pursued_at_;  // When some goal was last found to be lacking.
  // The term in which a pull began that ended after this machine had promised, or after that term.
  // Or 0, for a stray whose change has not ended.
  std::map<WorkerId, EntryNumber> late_pulls_;
  std::map<WorkerId, Stray> strays_;
};

}  // namespace hearsay
