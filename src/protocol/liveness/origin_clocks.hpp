// Places other machines' instants on this machine's clock, never later than they really were.
//
// A roll or a dated segment says when it left twice: on its origin's clock, and restated hop by hop
// on this one. Their difference serves for all else that the origin says, by whatever way it comes.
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
    Clock& clock = entry_for(clocks_, machine);
    if (std::tie(epoch, there) >= std::tie(clock.epoch, clock.there))
      clock = {epoch, there, here - there - kMillisecond};
  }
  // `kLongAgo` until either has come from that boot of the machine.
  [[nodiscard]] Time here(MachineId machine, std::uint64_t epoch, Time there) const {
    if (machine >= clocks_.size() || clocks_[machine].epoch != epoch) return kLongAgo;
    // Linux lets a time server bend a clock's rate by 500 ppm, so two may differ by a thousandth.
    return there + clocks_[machine].offset -
           std::max<Time>(there - clocks_[machine].there, 0) / 1000;
  }

 private:
  struct Clock {
    std::uint64_t epoch = 0;
    Time there = 0;
    Time offset = 0;
  };

  std::vector<Clock> clocks_;
};

}  // namespace hearsay
