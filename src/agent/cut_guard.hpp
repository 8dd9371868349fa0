// Keeps the agent alive when somebody shortens a file that it has mapped.
#pragma once

#include <memory>

#include "os/mapping.hpp"

namespace hearsay::agent {

// Whoever may write a file may shorten it, and only a file with no name can be sealed against that.
// A touch past its end raises SIGBUS. While a guard lasts, a handler then lengthens the file, so
// the agent sees no more than a scribble of zeros. Any other SIGBUS goes where it went before.
class CutGuard {
 public:
  // The mapping may be moved, but must outlast this.
  explicit CutGuard(const os::Mapping& mapping);

  struct Place;

 private:
  struct Vacate {
    void operator()(Place* place) const;
  };
  std::unique_ptr<Place, Vacate> place_;
};

}  // namespace hearsay::agent
