#pragma once

#include <map>

#include "bench/runs.hpp"

namespace hearsay::bench {

// Does what the command line asks, and returns the exit code. When it fails, it prints why.
// `peers` are the other systems that --system may name.
int run_command(int argc, char** argv, const std::map<std::string, MakePeer>& peers = {});

}  // namespace hearsay::bench
