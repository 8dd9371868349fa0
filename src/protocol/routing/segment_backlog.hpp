// The segments of one kind of lane that wait for an agent which is behind, and the credit that
// keeps them few.
//
// Sources take turns by bytes: so their shares do not depend on their windows, and one that sends
// little never waits for another's queue. Each source's segments stay in order.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "fleet/fleet.hpp"

namespace hearsay {

class SegmentBacklog {
 public:
  struct Held {
    Time arrived_at = 0;
    std::vector<std::byte> bytes;
  };

  // What the heap takes for a segment.
  static std::size_t bytes_for(Bytes segment) { return segment.size() + kHeldOverhead; }
  [[nodiscard]] bool empty() const { return sources_.empty(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::size_t bytes_of(MachineId source) const;

  void add(MachineId source, Bytes segment, Time now);
  // The one whose turn it is. There must be one.
  Held take();

  // The bytes of payloads that each source may have on their way here, or 0 for no limit. Those
  // that have a queue share three turns' work, and the rest of it waits with them.
  [[nodiscard]] std::size_t credit() const { return credit_; }
  // The agent has taken in so many, whether or not they had waited here.
  void note_intake(std::size_t bytes) { intake_ += bytes; }
  void end_turn(std::size_t most_bytes, Time now);

 private:
  // Beside its bytes, if it is its source's only one.
  static constexpr std::size_t kHeldOverhead = 192;

  struct Source {
    std::list<Held> held;
    std::size_t bytes = 0;
    std::int64_t left = 0;  // Of its turn, in bytes.
  };

  std::map<MachineId, Source> sources_;  // Only those that have any.
  std::size_t bytes_ = 0;
  std::size_t peak_ = 0;  // Of those, in this turn.
  MachineId next_ = 0;    // Whose turn it is, or else the next one's.

  std::size_t intake_ = 0;        // In this turn,
  std::size_t usual_intake_ = 0;  // and in the last few.
  bool was_behind_ = false;
  std::size_t credit_ = 0;
  std::size_t sharers_ = 0;
  Time grown_at_ = 0;
  std::size_t used_ = 0;  // The intake since then.
};

}  // namespace hearsay
