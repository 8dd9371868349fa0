#pragma once

#include "bench/lone_agent/board.hpp"

namespace hearsay::lone {

// The real machine's worker at that place. It sends to scripted workers while the board says so,
// checks all that it receives, and runs until it is killed.
[[noreturn]] void run_real_worker(const Options& options, const std::filesystem::path& file,
                                  const Fleet& fleet, std::size_t place, Board& board);

}  // namespace hearsay::lone
