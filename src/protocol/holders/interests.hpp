// Subscribes to the standings that this machine's clients ask about, or to all in a small fleet.
//
// It chooses each subject's clerk by itself: the subject's machine, or a deputy while that is
// overdue. Machines need not agree, since a clerk needs nothing but what a canvass finds.
#pragma once

#include "protocol/holders/clerk.hpp"

namespace hearsay {

class Interests {
 public:
  Interests(Context& context, const Roster& roster, Sessions& sessions, const OriginClocks& clocks,
            Tables& tables, Covers& covers, Clerk& clerk)
      : context_(context),
        roster_(roster),
        sessions_(sessions),
        clocks_(clocks),
        tables_(tables),
        covers_(covers),
        clerk_(clerk) {}

  // Any but a row's or a canvass.
  void note(AskId ask);
  [[nodiscard]] bool is_idle() const { return subjects_.empty(); }

  void tick();
  // As in `SessionUser`.
  bool fill(Session& session);
  // On a listener: writes its next question to that machine, and says whether there was one.
  bool put_question(MachineId machine, Buffer& out);
  void on_standings(MachineId machine, Reader& in);
  void on_reset(MachineId machine);

  // The subject's clerk may be deaf to this machine, and so lack what the workers here hold.
  std::function<void(WorkerId subject)> on_deaf_clerk;

 private:
  struct Asked {
    Time until = 0;
    Time earlier_until = 0;
  };
  struct Subject {
    Asked asked;
    MachineId clerk = kNoMachine;
    bool wants_all = false;
  };
  struct Peer {
    MachineId deputy = kNoMachine;    // For its workers.
    Time heard_at = 0;                // As a clerk.
    Time told_at = kLongAgo;          // Of all its subjects.
    Time awaited_since = kEndOfTime;  // As a clerk that has sent nothing at all since.
    std::uint64_t unacknowledged_from = 0;
    Time stalled_since = kEndOfTime;  // At that offset, or since it last counted as deaf.
    std::vector<WorkerId> untold;
  };

  [[nodiscard]] bool follows_all() const;
  [[nodiscard]] bool beats_promptly(MachineId machine) const;
  [[nodiscard]] bool is_prompt(MachineId machine) const;
  void end_waits();
  bool choose_deputies();
  [[nodiscard]] MachineId clerk_for(WorkerId subject) const;
  bool seems_deaf(MachineId machine);
  void review();
  void tell(MachineId machine, WorkerId subject);
  Wish take_wish(MachineId machine, WorkerId subject);
  [[nodiscard]] bool may_lack_a_returned_holder(const Canvassed& canvass) const;
  void take_extract(MachineId machine);

  Context& context_;
  const Roster& roster_;
  Sessions& sessions_;
  const OriginClocks& clocks_;
  Tables& tables_;
  Covers& covers_;
  Clerk& clerk_;
  // Both are empty while nothing is asked.
  std::vector<Subject> subjects_;
  std::vector<Peer> peers_;
  Time any_until_ = 0;
  Asked all_;
  Time prompt_after_ = 0;
  Time review_at_ = 0;
  std::uint64_t ticks_ = 0;
  Extract extract_;
};

}  // namespace hearsay
