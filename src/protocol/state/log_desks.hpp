// Answers the asks on the desks of the log room: for a head by a lookup, and for pages by a pull.
#pragma once

#include "protocol/state/log_areas.hpp"
#include "protocol/state/logs.hpp"
#include "protocol/state/lookups.hpp"

namespace hearsay {

class LogDesks final : public LookupUser {
 public:
  LogDesks(Context& context, const Placement& placement, Lookups& lookups, Logs& logs,
           LogAreas& areas)
      : context_(context), placement_(placement), lookups_(lookups), logs_(logs), areas_(areas) {}

  // Frees what the last agent left. Its clients find their pages spoilt, and ask again.
  void open();
  // Call when a client has called.
  void take_asks();
  // Call each turn, and `tick` each tick.
  void pull();
  void tick();

  void on_bytes(std::uint64_t number, Bytes bytes) override;
  [[nodiscard]] bool needs_pages() const override { return true; }
  void on_found(std::uint64_t number, const Found& found) override;

 private:
  static constexpr std::size_t kSlots = kLogDesks * kLogDeskPlaces;

  // What was last taken from one place of one desk.
  struct Taken {
    LogAnswer answer;
    std::uint64_t number = 0;  // 0 unless it is under way. Its slot is this modulo `kSlots`.
    std::uint32_t pages = 0;   // That are in the area.
    bool is_pulling = false;
  };
  // A desk holds too little to fill a fast link, so pages are pulled before they are asked for.
  struct Ahead {
    SharedStretch stretch;
    std::optional<MachineId> source = {};  // Once its pull has ended, well or not.
  };
  using Aheads = std::deque<std::shared_ptr<Ahead>>;

  [[nodiscard]] LogDesk::Place& place(std::size_t slot) const {
    return areas_.room.header().desks[slot / kLogDeskPlaces].places[slot % kLogDeskPlaces];
  }
  [[nodiscard]] std::span<std::byte> area(std::size_t slot) const {
    return areas_.room.place_area(slot / kLogDeskPlaces, slot % kLogDeskPlaces);
  }
  // Null if it has been answered or replaced.
  Taken* find(std::uint64_t number);
  void take(std::size_t slot, const LogAsk& ask);
  [[nodiscard]] RunKey run_of(const LogAsk& ask) const {
    return {placement_.owner_of(ask.subject), ask.run};
  }
  // The one that has, or is to have, the next page for that slot.
  Aheads::iterator find_ahead(std::size_t slot);
  void pull(std::size_t slot);
  void pull_ahead(std::size_t slot);
  void fill(std::size_t slot, const Stretch& stretch, MachineId source);
  void answer(std::size_t slot, LogTrouble trouble);

  Context& context_;
  const Placement& placement_;
  Lookups& lookups_;
  Logs& logs_;
  LogAreas& areas_;
  std::vector<Taken> taken_;
  std::array<std::optional<Time>, kLogDesks> used_at_;  // Of the desks that have their areas.
  std::array<Aheads, kLogDesks> ahead_;
  std::uint64_t asks_ = 0;
  std::uint64_t refusals_seen_ = 0;
};

}  // namespace hearsay
