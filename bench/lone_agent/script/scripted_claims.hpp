// The scripted machines' feeds of claims to hold fresh knowledge.
#pragma once

#include "bench/lone_agent/script/scripted_knowledge.hpp"
#include "bench/lone_agent/script/scripted_sessions.hpp"
#include "protocol/holders/holder_feed.hpp"

namespace hearsay::lone {

class ScriptedClaims {
 public:
  ScriptedClaims(Cast& cast, ScriptedSessions& sessions, const ScriptedKnowledge& knowledge)
      : cast_(cast),
        sessions_(sessions),
        knowledge_(knowledge),
        feeds_(cast.machines.size()),
        standing_(cast.workers.size()),
        nominated_at_(cast.workers.size()),
        readings_(cast.machines.size() * cast.options.workers_each) {}

  // For each busy worker whose claim is due. `Cue::last` says that they have stopped sending.
  void nominate(Cue cue);
  void tick();
  // A scripted worker has read a real one's message.
  void note_reading(WorkerId real, WorkerId reader, Stamp stamp, std::uint64_t send_count);
  void on_nominations(MachineId machine, Reader& in);

  [[nodiscard]] bool has_news(MachineId machine) const { return !feeds_[machine].news.empty(); }
  // These two are for the machine that the cast speaks as.
  void put_news(Buffer& out);
  void put_repair(const Ask& ask, Buffer& out) const;

 private:
  struct OwnFeed {
    std::uint64_t version = 0;
    std::vector<HolderClaim> news;
  };
  struct Nomination {
    Time due = 0;
    WorkerId subject = 0;
  };
  [[nodiscard]] HolderClaim claim_of(WorkerId subject, WorkerId holder, Stamp stamp,
                                     std::uint64_t send_count) const;
  void announce(HolderClaim claim, Cue cue);
  HolderClaim& reading(MachineId machine, WorkerId real) {
    return readings_[machine * cast_.options.workers_each + cast_.options.place_of(real)];
  }

  Cast& cast_;
  ScriptedSessions& sessions_;
  const ScriptedKnowledge& knowledge_;
  std::vector<OwnFeed> feeds_;
  std::vector<HolderClaim> standing_;  // These two are by subject.
  std::vector<Time> nominated_at_;
  std::vector<HolderClaim> readings_;
  std::deque<Nomination> for_real_;
};

}  // namespace hearsay::lone
