#pragma once

namespace hearsay::bench {

// Does what the command line asks, and returns the exit code. When it fails, it prints why.
int run_command(int argc, char** argv);

}  // namespace hearsay::bench
