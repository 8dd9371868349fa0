// Places other machines' instants on this machine's clock, never later than they really were.
//
// A bulletin says when it was written twice: on its origin's clock, and restated hop by hop on this
// one. Their difference serves for all else that the origin says, by whatever way it comes.
#pragma once

#include "base/prefetch.hpp"
#include "protocol/common/context.hpp"

namespace hearsay {

// Rounded so that each error makes an instant earlier.
inline void put_clock(Buffer& out, Time now) {
  out.varint(static_cast<std::uint64_t>(now / kMillisecond));
}
inline Time take_clock(Reader& in) { return take_age(in); }

class OriginClocks {
 public:
  void expect(MachineId machine) const {
    if (machine < clocks_.size()) prefetch(&clocks_[machine]);
  }
  void note(MachineId machine, std::uint64_t epoch, Time there, Time here) {
    entry_for(clocks_, machine) = {epoch, here - there - kMillisecond};
  }
  // `kLongAgo` until a bulletin has come from that boot of the machine.
  [[nodiscard]] Time here(MachineId machine, std::uint64_t epoch, Time there) const {
    if (machine >= clocks_.size() || clocks_[machine].epoch != epoch) return kLongAgo;
    return there + clocks_[machine].offset;
  }

 private:
  struct Clock {
    std::uint64_t epoch = 0;
    Time offset = 0;
  };

  std::vector<Clock> clocks_;
};

}  // namespace hearsay
