// The segments of one kind of lane that wait for an agent which is behind, and the credit that
// keeps them few.
//
// Sources take turns by bytes: so their shares do not depend on their windows, and one that sends
// little never waits for another's queue. Each source's segments stay in order.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "fleet/fleet.hpp"

namespace hearsay {

class SegmentBacklog {
 public:
  // One allocation, in which the segment follows.
  struct Held {
    struct Free {
      void operator()(Held* held) const { ::operator delete(held); }
    };

    [[nodiscard]] Bytes bytes() const {
      return {reinterpret_cast<const std::byte*>(this + 1), size};
    }

    Held* next = nullptr;  // Of its source.
    Time arrived_at = 0;
    std::uint32_t size = 0;
    MachineId source = 0;
  };
  using Taken = std::unique_ptr<Held, Held::Free>;

  SegmentBacklog() = default;
  SegmentBacklog(const SegmentBacklog&) = delete;
  SegmentBacklog& operator=(const SegmentBacklog&) = delete;
  ~SegmentBacklog();

  // What the heap takes for a segment.
  static std::size_t bytes_for(Bytes segment) { return segment.size() + kHeldOverhead; }
  [[nodiscard]] bool empty() const { return bytes_ == 0; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::size_t bytes_of(MachineId source) const;

  void add(MachineId source, Bytes segment, Time now);
  // The one whose turn it is. There must be one. The next few are chosen ahead, and
  // `expect(segment)` is called with each, so that their cache misses overlap.
  template <class Expect>
  Taken take(Expect expect) {
    while (!turns_.empty() && chosen_.size() < kMostExpected && chosen_bytes_ < kBytesOfATurn)
      expect(choose().bytes());
    return take_chosen();
  }

  // The bytes of payloads that each source may have on their way here, or 0 for no limit. Those
  // that have a queue share three turns' work, and the rest of it waits with them.
  [[nodiscard]] std::size_t credit() const { return credit_; }
  // The agent has taken in so many, whether or not they had waited here.
  void note_intake(std::size_t bytes) { intake_ += bytes; }
  void end_turn(std::size_t most_bytes, Time now);

 private:
  // Beside its bytes, with the allocator's own.
  static constexpr std::size_t kHeldOverhead = sizeof(Held) + 24;
  static constexpr std::size_t kBytesOfATurn = 4 << 10;

  struct Source {
    Held* first = nullptr;  // Of those that are not chosen yet.
    Held* last = nullptr;
    std::uint32_t bytes = 0;  // With those that are.
    std::int32_t left = 0;    // Of its turn, in bytes.
  };

  const Held& choose();
  Taken take_chosen();

  std::vector<Source> sources_;  // By machine.
  std::deque<MachineId> turns_;  // Those that have a `first`.
  std::deque<Taken> chosen_;
  std::size_t chosen_bytes_ = 0;
  std::size_t waiting_sources_ = 0;
  std::size_t bytes_ = 0;
  std::size_t peak_ = 0;  // Of those, in this turn.

  std::size_t intake_ = 0;        // In this turn,
  std::size_t usual_intake_ = 0;  // and in the last few.
  bool was_behind_ = false;
  std::size_t credit_ = 0;
  std::size_t sharers_ = 0;
  Time grown_at_ = 0;
  std::size_t used_ = 0;  // The intake since then.
};

}  // namespace hearsay
