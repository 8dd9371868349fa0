// Goes with a segment that holds a timed message, and notes where that is held up. Each time is
// taken on one machine's clock, and a wire's is its share of its link's round trip plus what the
// frame took beyond the link's quickest. Only level 8 has them.
#pragma once

#include "ipc/wait_table.hpp"
#include "protocol/links/link.hpp"

namespace hearsay {

struct Waybill {
  // At a relay, or for a `wire` or a `repair` on the link from one machine to another.
  struct Delay {
    std::uint32_t microseconds = 0;
    MachineId machine = 0;
    MachineId to = 0;
  };

  // The segment is about to be queued on that link.
  void note_departure(const MachineContext& context, const Link& link, std::size_t bytes);
  // It has just come on that link.
  void note_arrival(const MachineContext& context, const Link& link, MachineId source,
                    MachineId destination);
  [[nodiscard]] Time time_in(WaitStage stage) const {
    return Time{microseconds[index_of(stage)]} * kMicrosecond;
  }
  [[nodiscard]] bool is_valid() const;

  static constexpr std::array kStages{WaitStage::slot,        WaitStage::wire,
                                      WaitStage::relay_input, WaitStage::relay_slot,
                                      WaitStage::repair,      WaitStage::arrivals};
  static constexpr std::uint8_t kBulkLane = 1;  // Or the express lane.
  static constexpr std::uint8_t kResent = 2;

  // ---- Of the piece, as its session sent it.
  Time left_at = 0;          // On its source's clock.
  std::uint32_t offset = 0;  // The low bits.
  std::uint32_t length = 0;
  std::uint32_t timestamp = 0;
  std::uint8_t piece_flags = 0;

  // ---- Of its latest hop.
  std::uint8_t hop_flags = 0;
  MachineId next = 0;  // The machine that it was queued for.
  Time queued_at = 0;  // On the clock of the machine that has it.

  // ---- Of its way so far.
  std::array<std::uint32_t, kStages.size()> microseconds{};
  Delay longest;  // Between the machines at its ends.
  WaitStage longest_stage = WaitStage::wire;
  std::array<std::uint8_t, 7> spare{};

 private:
  static constexpr std::uint8_t kLinkWasFull = 1;
  static constexpr std::uint8_t kWasStarved = 2;

  static constexpr std::size_t index_of(WaitStage stage) {
    return static_cast<std::size_t>(stage) - static_cast<std::size_t>(kStages[0]);
  }
  void add(WaitStage stage, Time time, MachineId machine, MachineId to = 0);
};
static_assert(sizeof(Waybill) == 72 && std::has_unique_object_representations_v<Waybill>);

}  // namespace hearsay
