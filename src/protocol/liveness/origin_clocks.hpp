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
  // For a roll, whose `here` can be too early by up to `slack`. That may be seconds, after a pause
  // or what looks like one on its way. An earlier dating then stands, unless this one refutes it.
  void note_roll(MachineId machine, std::uint64_t epoch, Time there, Time here, Time slack,
                 Time transit) {
    Clock& clock = entry_for(clocks_, machine);
    if (std::tie(epoch, there) < std::tie(clock.epoch, clock.there)) return;
    const bool is_vague = slack > kMostSlack + 2 * transit;
    const Time placed = this->here(machine, epoch, there);
    if (!is_vague || placed <= here + kMostSlack || placed > here + slack) {
      const bool was_known =
          placed <= here + slack && !is_unknown(placed) && clock.grade != Grade::vague;
      note(machine, epoch, there, here);
      if (is_vague && !was_known) clock.grade = Grade::vague;
    } else if (clock.grade == Grade::close) {
      // The origin may have made up for a pause, which errs on the long side.
      clock.offset -= std::min(transit + 10 * kMillisecond, placed - here);
      clock.longest_pause = slack;
      clock.grade = Grade::kept;
    }
  }
  // Whether the machine's instants may be placed far too early.
  [[nodiscard]] bool is_vague(MachineId machine) const {
    return machine < clocks_.size() && clocks_[machine].grade == Grade::vague;
  }
  // `kLongAgo` until either has come from that boot of the machine.
  [[nodiscard]] Time here(MachineId machine, std::uint64_t epoch, Time there) const {
    if (machine >= clocks_.size() || clocks_[machine].epoch != epoch) return kLongAgo;
    const Clock& clock = clocks_[machine];
    const Time since = std::max<Time>(there - clock.there, 0);
    // Linux lets a time server bend a clock's rate by 500 ppm, so two may differ by a thousandth.
    // A pause that the origin has made up for is part of the time since.
    return there + clock.offset - since / 1000 - std::min(since, clock.longest_pause) / 500;
  }

 private:
  static constexpr Time kMostSlack = 100 * kMillisecond;

  enum class Grade : std::uint8_t { close, kept, vague };
  struct Clock {
    std::uint64_t epoch = 0;
    Time there = 0;
    Time offset = 0;
    Time longest_pause = 0;  // That the origin can have made up for, while the dating is `kept`.
    Grade grade = Grade::close;
  };

  std::vector<Clock> clocks_;
};

}  // namespace hearsay
