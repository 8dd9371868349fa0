// A stream that several threads send through one handle.
#pragma once

#include "bench/load/endpoint.hpp"
#include "bench/load/stage.hpp"

namespace hearsay::bench {

// Returns at the run's end, with how many messages were accepted in each of its seconds.
std::vector<std::uint64_t> pour_from_threads(const Stage& stage, Endpoint& endpoint, WorkerId self,
                                             WorkerId peer);

}  // namespace hearsay::bench
