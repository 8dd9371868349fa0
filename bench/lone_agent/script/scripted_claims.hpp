// The scripted machines as holders of fresh knowledge, and as clerks of their own workers.
#pragma once

#include "bench/lone_agent/script/scripted_knowledge.hpp"
#include "bench/lone_agent/script/scripted_sessions.hpp"
#include "protocol/holders/clerk.hpp"

namespace hearsay::lone {

class ScriptedClaims {
 public:
  ScriptedClaims(Cast& cast, ScriptedSessions& sessions, const ScriptedKnowledge& knowledge)
      : cast_(cast),
        sessions_(sessions),
        knowledge_(knowledge),
        subjects_(cast.workers.size()),
        readings_(cast.machines.size() * cast.options.workers_each) {}

  // The workers have stopped sending.
  void name_last_readers();
  void tick();
  // A scripted worker has read a real one's message.
  void note_reading(WorkerId real, WorkerId reader, Stamp stamp, std::uint64_t send_count);
  void on_nomination(MachineId machine, Reader& in);
  void on_wishes(MachineId machine, Reader& in);
  void on_canvass(MachineId machine, Reader& in);

 private:
  struct Held {
    Incarnation about = 0;
    Holding holding;
  };
  struct Subject {
    Held best;
    Time watched_until = 0;  // By the real machine.
    bool has_news = false;
  };

  [[nodiscard]] Held claim_of(WorkerId holder, Stamp stamp, std::uint64_t send_count) const;
  void draw_holder(WorkerId subject);
  void nominate_real(WorkerId subject);
  void send_standings(MachineId machine, bool is_all_due);
  void subscribe();
  Held& reading(MachineId machine, WorkerId real) {
    return readings_[machine * cast_.options.workers_each + cast_.options.place_of(real)];
  }
  template <class Write>
  void say(MachineId machine, Record type, Write write) {
    Buffer& out = sessions_.lane_from(machine).out;
    cast_.speak_as(machine);
    put_record(out, type, [&] { write(out); });
  }

  Cast& cast_;
  const Context& context_ = cast_.context;
  ScriptedSessions& sessions_;
  const ScriptedKnowledge& knowledge_;
  std::vector<Subject> subjects_;
  std::vector<Held> readings_;
  Time ticked_at_ = 0;
  Extract extract_;
};

}  // namespace hearsay::lone
