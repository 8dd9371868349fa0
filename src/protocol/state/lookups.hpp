// Finds a worker's newest published version.
//
// It asks the members of the worker's set, and the worker's own machine for anything unsaved. If
// every member is named and unsealed, that one round trip is sure. Otherwise enough must answer to
// read the set, and the witnesses must then confirm that no later set has replaced it.
#pragma once

#include "protocol/state/questions.hpp"

namespace hearsay {

struct Found {
  Stamp stamp;      // Unknown if no version was found.
  Stamp newer;      // A later version that is known to exist, and could not be had.
  Stamp last = {};  // The last event or version of the incarnation wanted, if its machine has said.
  MachineId source = 0;
  std::uint32_t length = 0;
  VersionKind kind = {};         // Of `stamp`.
  Placement::Machines copies{};  // The machines in reach that have it synced.
  Impasse impasse = {};          // Why a saved version later than `stamp` may exist out of reach.
  IncarnationList incarnations = {};
  // `newer` is surely the newest, and that is why it cannot be had. It is no `impasse`, since
  // released clients know no such one.
  bool is_log_damaged = false;
};

class LookupUser {
 public:
  virtual ~LookupUser() = default;
  // The best version so far, if it is no longer than was asked for. Valid during the call.
  virtual void on_bytes(std::uint64_t /*number*/, Bytes /*bytes*/) {}
  // Otherwise the witnesses are not asked, and a result with no `impasse` may yet be out of date.
  [[nodiscard]] virtual bool must_be_sure() const { return true; }
  // Then a commit whose pages only one slow machine has must not hide the saved one.
  [[nodiscard]] virtual bool needs_pages() const { return false; }
  virtual void on_found(std::uint64_t number, const Found& found) = 0;
};

class Lookups {
 public:
  Lookups(Context& context, RecordService& record, const Placement& placement,
          StateQuestions& questions)
      : context_(context),
        tuning_(context.tuning.state),
        record_(record),
        placement_(placement),
        questions_(questions) {}

  // Ends in one later call of `on_found`, unless it is cancelled. Numbers must not be used twice.
  void begin(LookupUser& user, std::uint64_t number, WorkerId subject, Incarnation incarnation,
             std::size_t most_bytes);
  void cancel(std::uint64_t number);
  // Call each turn, and `tick` each tick.
  void serve();
  void tick();
  // The most that lookups have shown of the incarnation that the subject's last one found.
  [[nodiscard]] Stamp last_seen(WorkerId subject) const {
    return subject < last_seen_.size() ? last_seen_[subject] : Stamp{};
  }

 private:
  struct Synced {
    MachineId machine = 0;
    Stamp stamp;
  };
  // One reading of one set.
  struct Round {
    std::uint64_t question = 0;  // 0 until it has begun, which it may do from `began_at` on.
    Time began_at = 0;
    Owner owner = kAnyOwner;
    MachineId home = 0;
    Placement::Machines earlier_homes{};
    std::optional<MachineId> giver = {};  // It has been asked for the bytes,
    Stamp expected = {};                  // and had said that it has this.
    SetReading reading = {};
    FixedList<Synced, kSetSize + 1> synced{};
    RecordService::Question confirmation = 0;
    Time confirm_by = 0;
    bool has_looked_here = false;
  };
  struct Lookup {
    LookupUser* user = nullptr;
    std::uint64_t number = 0;
    WorkerId subject = 0;
    Incarnation incarnation = 0;
    std::size_t most_bytes = 0;
    unsigned setbacks = 0;  // Machines that did not give what they had said they have.
    Found found = {};
    Round round = {};
    Stamp lone_commit = {};  // The first that it has met.
    Time lone_since = 0;
    std::optional<MachineId> passed_over = {};
  };

  [[nodiscard]] bool has_earlier_writer(WorkerId subject, const CopySet& set) const;
  void begin_round(Lookup& lookup);
  void start_again(Lookup& lookup, Time delay = 0);
  [[nodiscard]] std::optional<MachineId> first_giver(const Lookup& lookup,
                                                     const CopySet& set) const;
  void on_answer(Lookup& lookup, MachineId machine, const StateAnswer* answer);
  void take_answer(Lookup& lookup, MachineId machine, const StateAnswer& answer);
  void advance(Lookup& lookup);
  // Nothing while it is too soon to say.
  std::optional<Impasse> judge(Lookup& lookup);
  bool awaits_lone_commit(Lookup& lookup);
  void note_seen(WorkerId subject, Stamp stamp);
  void finish(Lookup& lookup, Impasse impasse);

  Context& context_;
  const StateTuning& tuning_;
  RecordService& record_;
  const Placement& placement_;
  StateQuestions& questions_;
  std::map<std::uint64_t, Lookup> lookups_;
  std::set<std::uint64_t> watched_;  // Those to look at in the next turn.
  std::vector<Stamp> last_seen_;     // By subject.
};

}  // namespace hearsay
