// One computer's disk: its two records, the copies of state, logs and the spilled queues.
#pragma once

#include <map>

#include "base/bytes.hpp"
#include "sim/world/log_files.hpp"
#include "sim/world/record_files.hpp"

namespace hearsay::sim {

class Disk : public RecordFiles {
 public:
  explicit Disk(Random& random)
      : RecordFiles(random), copies(random), logs(random), random_(random) {}

  [[nodiscard]] Time next_latency() {
    return random_.spread(latency / 8, latency) + std::exchange(next_hang, 0);
  }

  bool store(const StoreJob& job);
  void lose_power();

  CopyJobEnd perform(const CopyJob& job) { return copies.perform(job, full != 0, failing != 0); }
  LogJobEnd perform(const LogJob& job) { return logs.perform(job, full != 0, failing != 0); }

  bool write_spill(WorkerId worker, std::uint64_t offset, Bytes bytes);
  bool read_spill(WorkerId worker, std::uint64_t offset, std::span<std::byte> into) const;
  [[nodiscard]] bool has_spill(WorkerId worker, std::uint64_t offset, std::uint64_t count) const;
  void discard_spill(WorkerId worker, std::uint64_t offset, bool all);
  void remove_spills() { spills_.clear(); }
  // The window that is kept.
  Buffer& spill_of(WorkerId worker) { return spills_[worker].bytes; }
  [[nodiscard]] std::uint64_t spill_bytes(WorkerId worker) const {
    const auto found = spills_.find(worker);
    return found == spills_.end() ? 0 : found->second.bytes.size();
  }
  // Flips a bit in each spill, cuts off its end, or removes it. Says whether there was any.
  bool damage_spills();

  CopyFile copies;
  LogFiles logs;
  Time hung_until = 0;  // No job on the copies or logs ends before this true time.
  Time next_hang = 0;   // The next job takes so much longer, and holds up those behind it.
  Time latency = 2 * kMillisecond;
  int full = 0;                        // While not 0, every write fails.
  bool lacks_room_for_record = false;  // The other files need no new block.
  int failing = 0;                     // While not 0, syncs fail.

 private:
  struct Spill {
    std::uint64_t start = 0;
    Buffer bytes;
  };

  Random& random_;
  std::map<WorkerId, Spill> spills_;
};

}  // namespace hearsay::sim
