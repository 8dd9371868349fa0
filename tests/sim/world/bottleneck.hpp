// A narrow link that many connections share, and how TCP behaves on it.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.hpp"

namespace hearsay::sim {

// A router's queue that drops what does not fit.
class Bottleneck {
 public:
  static constexpr std::size_t kPacketBytes = 1448;

  Bottleneck(std::int64_t bytes_per_second, Time longest_wait)
      : bytes_per_second_(bytes_per_second), longest_wait_(longest_wait) {}

  // How long a packet with this payload takes to get through, or nothing if it is dropped.
  std::optional<Time> enter(std::size_t bytes, Time now) {
    constexpr std::size_t kHeaderBytes = 74;
    if (wait(now) > longest_wait_) return std::nullopt;
    free_at_ = std::max(free_at_, now) +
               static_cast<Time>(bytes + kHeaderBytes) * kSecond / bytes_per_second_;
    return wait(now);
  }
  [[nodiscard]] Time wait(Time now) const { return std::max<Time>(0, free_at_ - now); }

 private:
  std::int64_t bytes_per_second_;
  Time longest_wait_;
  Time free_at_ = 0;
};

// One connection's congestion control, after Reno (RFC 5681).
class TcpFlow {
 public:
  [[nodiscard]] bool may_send(std::size_t in_flight, Time now) const {
    return now >= stalled_until_ && in_flight < window_;
  }
  void on_acknowledged(std::size_t bytes) {
    window_ += std::max<std::size_t>(1, bytes * Bottleneck::kPacketBytes / window_);
    timeouts_ = 0;
  }
  // Returns when the connection sends again. With too few packets in flight to show the loss, that
  // takes a retransmission timeout, which doubles each time.
  Time on_drop(std::size_t in_flight, Time round_trip, Time now) {
    constexpr Time kLeastTimeout = 200 * kMillisecond;
    window_ = std::max(Bottleneck::kPacketBytes, std::min(window_, in_flight) / 2);
    const Time stall = in_flight >= 2 * Bottleneck::kPacketBytes
                           ? round_trip
                           : (round_trip + kLeastTimeout) << std::min(timeouts_++, 4U);
    return stalled_until_ = now + stall;
  }

 private:
  std::size_t window_ = 10 * Bottleneck::kPacketBytes;
  Time stalled_until_ = 0;
  unsigned timeouts_ = 0;
};

}  // namespace hearsay::sim
