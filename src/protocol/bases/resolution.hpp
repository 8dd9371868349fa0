// The length of the intervals within which a worker's sends and receives share an event.
//
// Longer waits make larger differences, which take CPU, which makes waits longer. So unless the
// fleet file fixes the length, it doubles while differences exceed their budget, and goes to the
// longest at once when they are far over it. Rows are cheap only while all workers keep to one
// schedule, so the length in force is the one that the highest base carries.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

class Resolution {
 public:
  explicit Resolution(Context& context) : context_(context) {}

  void follow_fleet();
  // Messages left for another machine, and their knowledge took these bytes.
  void note_sent(std::size_t messages, std::size_t bytes) {
    counted_.messages += messages;
    counted_.bytes += bytes;
  }
  // Shows the workers the length in force.
  void tick();

  [[nodiscard]] Time interval() const { return interval_; }
  // What a base that this machine cuts now should carry, in place of the highest base's.
  [[nodiscard]] Coarseness propose(Coarseness present) const;

 private:
  struct Count {
    std::size_t messages = 0;
    std::size_t bytes = 0;
  };

  void publish();
  [[nodiscard]] double load_of_count(Time span, double times) const;

  Context& context_;
  std::optional<Time> fixed_;
  Time interval_ = 0;
  // Some blocks may be far busier than others, so bytes are counted over whole intervals.
  Count counted_;
  Time counting_until_ = 0;
  bool counts_ = false;  // The length has not changed since the count began.
  // The last count's bytes over their budget. Empty if the length has changed since it began.
  std::optional<double> load_;
};

}  // namespace hearsay
