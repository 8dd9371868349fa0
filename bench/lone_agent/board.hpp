// The memory that the instrument's processes share.
#pragma once

#include <sys/mman.h>

#include <atomic>
#include <memory>

#include "bench/lone_agent/options.hpp"
#include "fleet/fleet.hpp"
#include "ipc/latch.hpp"

namespace hearsay::lone {

// One process writes it. A copy is a reading.
class Counter {
 public:
  Counter() = default;
  Counter(const Counter& other) : value_(other.get()) {}
  Counter& operator=(const Counter&) = delete;

  void operator+=(std::uint64_t count) { value_.store(get() + count, std::memory_order_relaxed); }
  [[nodiscard]] std::uint64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

// What the real agent's bytes are for.
enum class Use : std::uint8_t {
  payloads,
  channels,
  differences,
  sessions,
  relayed,
  life,
  claims,
  rows,
  bases,
  routing,
  epochs,
  record,
  other
};
inline constexpr std::array kUseNames{"payloads", "channels", "differences", "sessions", "relayed",
                                      "life",     "claims",   "rows",        "bases",    "routing",
                                      "epochs",   "record",   "other"};

struct MessageCounts {
  Counter sent;
  Counter received;
  Counter wrong;      // Of those: damaged, or without their sender's knowledge.
  Counter misplaced;  // Of those: repeated, out of order, or after a gap.
  Counter refused;
  Counter failed;  // With an outcome other than delivered.
  Counter delivered;
  Counter waited_us;  // By those received, from their intended times.
};

struct ScriptCounts {
  void count(Use use, std::size_t size) { bytes_for[static_cast<std::size_t>(use)] += size; }

  MessageCounts messages;
  Counter difference_bytes;  // In the messages that it sent.
  Counter exact_received;
  Counter resent;
  // Their senders had moved, and the agent said so. A real sender would report them as failed.
  Counter overtaken;
  Counter segments_sent;
  Counter segments_received;
  Counter relays_sent;
  Counter relays_received;
  Counter starts;
  Counter entries;  // Of the fleet record.
  // From the real agent. What has no use is the links' own: greetings and the heads of frames.
  Counter bytes;
  Counter bytes_leaving_zone;
  std::array<Counter, kUseNames.size()> bytes_for;
};

// What the real agent should come to know of a scripted worker.
struct Truth {
  Incarnation incarnation = 0;
  // These two are set as the load ends, if it was sending.
  std::uint64_t last_event = 0;
  std::uint64_t last_reader = 0;
};

struct Board {
  static constexpr std::size_t kMostRealWorkers = 256;
  struct alignas(64) RealWorker {
    std::atomic<Incarnation> binding = 0;         // 0 until it is open.
    std::atomic<std::uint64_t> bytes_before = 0;  // Resident before it opened.
    MessageCounts messages;
  };

  std::atomic<bool> is_script_ready = false;
  std::atomic<bool> is_loaded = false;  // Workers send, and scripted ones restart.
  std::atomic<std::size_t> record_bytes = 0;
  // To how many neighbours the real machine passes the mean bulletin. Over a whole grid it is 1.
  std::atomic<double> fan_out = 0;
  alignas(64) ScriptCounts script;
  std::array<RealWorker, kMostRealWorkers> workers;
  std::array<Latch<Truth>, kMaxWorkers> truths;
};

// A `T` that later forks share with this process.
template <class T>
auto make_shared_with_forks() {
  void* memory =
      mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) bench::throw_errno("cannot map shared memory");
  auto unmap = [](T* value) { munmap(value, sizeof(T)); };
  return std::unique_ptr<T, decltype(unmap)>(new (memory) T(), unmap);
}

}  // namespace hearsay::lone
