// One computer's disk: the incarnation record, the copies of state and the spilled queues.
#pragma once

#include <map>

#include "base/bytes.hpp"
#include "sim/world/copy_file.hpp"

namespace hearsay::sim {

class Disk {
 public:
  using Record = std::vector<std::byte>;

  explicit Disk(Random& random) : copies(random), random_(random) {}

  [[nodiscard]] Time next_latency() const { return random_.spread(latency / 8, latency); }

  // What a starting agent reads, which a power loss may still take back.
  [[nodiscard]] const Record& record() const { return visible_; }
  // Every record that was ever synced, oldest first. The first is empty.
  [[nodiscard]] const std::vector<Record>& backups() const { return synced_; }
  bool store(const Record& record);
  void store_without_sync(const Record& record) { visible_ = record; }
  void restore(Record record);
  void lose_power();

  CopyJobEnd perform(const CopyJob& job) { return copies.perform(job, full != 0, failing != 0); }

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
  Time hung_until = 0;  // No job on the copies ends before this true time.
  Time latency = 2 * kMillisecond;
  int full = 0;     // While not 0, every write fails.
  int failing = 0;  // While not 0, syncs fail.

 private:
  struct Spill {
    std::uint64_t start = 0;
    Buffer bytes;
  };

  Random& random_;
  Record visible_;
  std::vector<Record> synced_{Record{}};
  std::map<WorkerId, Spill> spills_;
};

}  // namespace hearsay::sim
