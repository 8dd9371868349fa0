// Tells the operator when machines stop being heard, and when they are heard again.
#pragma once

#include "protocol/answers/roster.hpp"

namespace hearsay {

class UnheardLog {
 public:
  UnheardLog(const Context& context, const Roster& roster) : context_(context), roster_(roster) {}

  // Writes at most two lines a second, however many machines change.
  void tick();

 private:
  const Context& context_;
  const Roster& roster_;
  std::vector<std::uint8_t> reported_;  // By machine: whether the log last called it unheard.
  Time next_look_ = 0;
};

}  // namespace hearsay
