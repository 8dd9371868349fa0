// What a worker may resume from.
#pragma once

#include <hearsay/state.hpp>

namespace hearsay {

// Whether no saved version is later. One that is known as `newer` may be the saved one.
inline bool is_sure(const State& state) { return !state.out_of_reach && !state.newer.known(); }

}  // namespace hearsay
