// Standard input as lines of text, however they end.
#pragma once

#include <functional>
#include <string>

namespace hearsay::cli {

// False at the end of input. While it waits it calls `meanwhile`, so that a worker can show life.
// Throws if a stop is requested.
bool read_more_input(std::string& pending, const std::function<void()>& meanwhile);

struct LineInput {
  std::function<void(std::string_view line)> take;
  // Is told how long the unfinished line is, and must throw once that is too long.
  std::function<void(std::size_t bytes)> check_size;
  std::function<void()> meanwhile;
  std::string_view other_cure;  // Follows the advice about input that is no plain text.
};
void read_input_lines(const LineInput& input);

}  // namespace hearsay::cli
