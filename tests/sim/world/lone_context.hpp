// A context for testing one part of the protocol by itself. The test moves its clock.
#pragma once

#include "protocol/common/context.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim {

class LoneContext {
 public:
  Context& operator*() { return context_; }
  Context* operator->() { return &context_; }

 private:
  static Context make(Rig& rig) {
    if (!rig.boot()) throw std::runtime_error("the machine did not start");
    const Computer& computer = rig.computers[0];
    return {*computer.agent(), computer.fleet, 0, {}, computer.view().value(), 1, kSecond};
  }

  Rig rig_{make_fleet(1, 1)};
  Context context_ = make(rig_);
};

}  // namespace hearsay::sim
