// Free loopback ports for local fleets.
#pragma once

#include "os/descriptor.hpp"

namespace hearsay {

// A port on 127.0.0.1, outside the range that outgoing connections draw from. While this lives no
// other `reserve` on the host picks it, but a server with SO_REUSEADDR can listen on it.
class ReservedPort {
 public:
  // Fails with `io`.
  static Result<ReservedPort> reserve();

  [[nodiscard]] std::uint16_t number() const { return number_; }
  [[nodiscard]] std::string address() const { return "127.0.0.1:" + std::to_string(number_); }
  // Keeps the port from other calls of `reserve` for a minute, even if this process ends, so that
  // the server has time to start. Where loopback is down, it only lets go.
  void linger() &&;

 private:
  ReservedPort() = default;

  os::Descriptor socket_;
  std::uint16_t number_ = 0;
};

}  // namespace hearsay
