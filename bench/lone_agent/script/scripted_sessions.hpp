// Each scripted machine's end of its session with the real one, on the product's own lanes.
#pragma once

#include "bench/lone_agent/script/neighbours.hpp"
#include "protocol/sessions/sessions.hpp"

namespace hearsay::lone {

class ScriptedSessions {
 public:
  struct User {
    virtual ~User() = default;
    virtual void on_record(MachineId machine, Lane& lane, Record type, Reader& in) = 0;
    virtual void on_reset(MachineId machine) = 0;
  };

  ScriptedSessions(Cast& cast, Neighbours& neighbours, User& user)
      : cast_(cast), neighbours_(neighbours), user_(user), ends_(cast.machines.size()) {}

  // What is appended to it leaves that machine at the next `serve`.
  Lane& lane_from(MachineId machine) { return open(machine).small(); }
  void on_segment(SegmentHeader header, Reader& in);
  void tick() {
    timing_.follow_fleet(cast_.machines.size());
    timing_.tick(false);
  }
  void serve();

 private:
  struct End {
    std::unique_ptr<Session> session;
    std::uint64_t generation = 0;
    Time due = kEndOfTime;
  };
  Session& open(MachineId machine);
  void transmit(MachineId machine, std::size_t lane_index);

  Cast& cast_;
  Neighbours& neighbours_;
  User& user_;
  SharedTiming timing_{cast_.context.tuning.transport};
  std::vector<End> ends_;
  Buffer head_;
  Buffer ranges_;
};

}  // namespace hearsay::lone
