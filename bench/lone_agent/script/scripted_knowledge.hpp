// What the scripted workers know: their rows, the bases that their machines cut from those, and the
// length of the fleet's intervals of events.
#pragma once

#include "bench/lone_agent/script/epidemic.hpp"
#include "bench/lone_agent/script/neighbours.hpp"
#include "knowledge/base_cutter.hpp"
#include "protocol/bases/resolution.hpp"

namespace hearsay::lone {

class ScriptedKnowledge {
 public:
  ScriptedKnowledge(Cast& cast, Neighbours& neighbours);

  void update();
  void tick();

  // An event off the schedule: a start, or a real worker's.
  void spread(WorkerId worker, Stamp stamp);
  void note_end(WorkerId worker);
  // It runs, and all have heard of its start. Only such a worker sends.
  [[nodiscard]] bool is_busy(std::size_t worker) const {
    return (busy_[worker / kBlockCells] & bit_of(worker)) != 0;
  }

  // The row that a message brings which arrives now.
  // Pass the same one each time.
  void draw_arriving_row(TrackedRow& row);
  // What every worker knows. Its version rises when it changes.
  [[nodiscard]] const Row& common() const { return common_; }
  [[nodiscard]] std::uint64_t common_version() const { return common_version_; }
  [[nodiscard]] Time spreading_time() const { return epidemic_.length(); }
  [[nodiscard]] Resolution& resolution() { return resolution_; }

 private:
  struct Wave {
    Time began = 0;
    std::size_t block = 0;
    std::uint64_t workers = 0;  // Each has had one more event.
  };
  struct Rumour {
    Time began = 0;
    Cell cell;
  };
  void add_news(Row& row, Time as_of);
  void settle();
  void begin_wave(std::size_t block, std::uint64_t workers);
  void draw_ticks();

  Cast& cast_;
  Neighbours& neighbours_;
  Epidemic epidemic_;
  Resolution resolution_{cast_.context};
  BaseCutter cutter_{cast_.context.bases};
  Row common_{cast_.context.highs};
  Row arriving_{cast_.context.highs};
  BlockSet unsettled_ = BlockSet::all();  // Where that may be unlike the common row.
  std::uint64_t common_version_ = 0;
  std::vector<std::uint64_t> busy_;
  std::vector<std::uint64_t> quiet_ = busy_;
  Time next_tick_ = 0;
  std::deque<Wave> waves_;  // These two are still spreading.
  std::deque<Rumour> rumours_;
  Time updated_at_ = cast_.context.fleet_time();
  Time next_base_ = 0;
  std::vector<Row> sampled_;
};

}  // namespace hearsay::lone
