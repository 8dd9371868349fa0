// The claims that reach a subject's own machine without a canvass.
//
// That machine knows where each message went, so now and then it nominates a receiver, whose agent
// claims what that worker holds. Only what a query teaches goes unseen, and that is claimed
// unasked.
#pragma once

#include <map>

#include "protocol/common/worker_set.hpp"
#include "protocol/holders/own_claims.hpp"
#include "protocol/holders/tables.hpp"

namespace hearsay {

// While somebody asks, a busy worker's four last nominees are well within `kCeilingLasts`. While
// nobody does, a few are enough to remember a reader that is lost.
inline constexpr Time kWatchedNominationGap = 200 * kMillisecond;
inline constexpr Time kUnwatchedNominationGap = 800 * kMillisecond;

class Nominations {
 public:
  Nominations(Context& context, const Roster& roster, const Residents& residents,
              Sessions& sessions, const OriginClocks& clocks, Tables& tables, OwnClaims& own)
      : context_(context),
        roster_(roster),
        residents_(residents),
        sessions_(sessions),
        clocks_(clocks),
        tables_(tables),
        own_(own) {}
  void grow();

  // A run that ends with `last` has just been written to that lane.
  void note_sent(Port& sender, Session& session, Lane& lane, const Envelope& last);
  void note_reading(const Resident& reader, WorkerId subject) {
    if (awaits_reading_.has(subject)) follow_reading(reader, subject);
  }
  void claim_soon(MachineId clerk, WorkerId subject, WorkerId holder) {
    owe(clerk, {Owed::What::claim, subject, holder}, true);
  }
  // The worker has learnt more of the subject, and no accepted message shows that.
  void note_learnt(const Resident& learner, WorkerId subject);

  void tick();
  // As in `SessionUser`.
  bool fill(Session& session);
  void on_nomination(MachineId machine, Reader& in);
  void on_claims(MachineId machine, Reader& in);
  void on_reset(MachineId machine);

 private:
  struct Nominee {
    std::uint64_t send_count = 0;
    WorkerId worker = 0;
    MachineId asker = 0;
    bool is_urgent = false;
  };
  struct Learning {
    Stamp stamp;
    Incarnation incarnation = 0;
    Time at = 0;
    WorkerId worker = 0;
  };
  struct Owed {
    enum class What : std::uint8_t { nomination, claim, learning };
    What what = What::claim;
    WorkerId subject = 0;
    WorkerId worker = 0;

    friend bool operator==(const Owed&, const Owed&) = default;
  };

  void nominate(Resident& sender, Session& session, Lane& lane);
  void follow_reading(const Resident& reader, WorkerId subject);
  void owe(MachineId machine, Owed owed, bool is_urgent);
  bool write(const Owed& owed, Session& session);
  void take_claim(Resident* subject);
  void send_learnings();

  Context& context_;
  const Roster& roster_;
  const Residents& residents_;
  Sessions& sessions_;
  const OriginClocks& clocks_;
  Tables& tables_;
  OwnClaims& own_;
  std::map<MachineId, std::vector<Owed>> owed_;
  std::size_t owed_count_ = 0;
  // All by subject.
  SparseTable<Nominee> nominees_;
  WorkerSet awaits_reading_;
  SparseTable<Learning> learnings_;
  WorkerSet unsent_;
  WorkerSet lately_sent_;  // These are sent again if their session starts again.
  std::size_t next_block_ = 0;
  Time forget_sent_at_ = kEndOfTime;
  Extract extract_;
};

}  // namespace hearsay
