// Whether a machine can go now.
#pragma once

#include "cli/view.hpp"

namespace hearsay::cli {

// Both hold whole sentences.
struct StopAdvice {
  std::vector<std::string> obstacles;  // Empty if stopping is safe.
  std::vector<std::string> notes;
};

StopAdvice advise_on_stopping(const Names& names, const Status& status);

// A machine counts as heard for a second after it has stopped. So a yes waits until each one that
// counts has been heard again, or until that second is over, and then for the witnesses to confirm
// the record.
StopAdvice advise_on_stopping_now(Names names, Queries& agent);

}  // namespace hearsay::cli
