// The benchmark. `hearsay bench` runs this program.
#include "bench/commands.hpp"

int main(int argc, char** argv) { return hearsay::bench::run_command(argc, argv); }
