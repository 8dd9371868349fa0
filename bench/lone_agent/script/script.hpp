#pragma once

#include "bench/lone_agent/board.hpp"

namespace hearsay::lone {

// Speaks for every machine but the real one, until it is killed.
[[noreturn]] void run_script(const Options& options, const Fleet& fleet, Board& board);

}  // namespace hearsay::lone
