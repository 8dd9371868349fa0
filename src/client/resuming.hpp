// What a worker may resume from.
#pragma once

#include <hearsay/worker.hpp>

namespace hearsay {

// Why a saved version may be later than the one that a lookup has found, or `none` if that is sure.
// A version that is known as `newer` may be the saved one.
inline StateObstacle doubt_about(StateObstacle obstacle, Stamp newer) {
  return obstacle == StateObstacle::none && newer.known() ? StateObstacle::set_out_of_reach
                                                          : obstacle;
}

inline StateObstacle doubt_about(const State& state) {
  if (!state.out_of_reach) return doubt_about(StateObstacle::none, state.newer);
  return state.obstacle != StateObstacle::none ? state.obstacle : StateObstacle::set_out_of_reach;
}

inline bool is_sure(const State& state) { return doubt_about(state) == StateObstacle::none; }

// For a wait that has timed out.
std::string explain_uncertainty(StateObstacle doubt);

// `Worker::resume`, as a stream of that one state. It does not wait.
Result<std::unique_ptr<StateStream>> begin_resume(Worker& worker);

}  // namespace hearsay
