#include "fleet/ports.hpp"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <fstream>

#include "base/error.hpp"
#include "fleet/keys.hpp"

namespace hearsay {
namespace {

constexpr unsigned kLowestPort = 10000;

// Some hosts widen the ephemeral range to nearly every port. Any port may then clash with an
// outgoing connection, so the usual range is assumed.
unsigned ports_below_ephemeral_range() {
  constexpr unsigned kUsualStart = 32768;
  constexpr unsigned kUsefulCount = 2 * 4096;
  unsigned start = kUsualStart;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> start;
  return (start >= kLowestPort + kUsefulCount ? start : kUsualStart) - kLowestPort;
}

os::Descriptor open_socket() {
  return os::Descriptor([] { return socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0); });
}

sockaddr_in loopback(std::uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

}  // namespace

Result<ReservedPort> ReservedPort::reserve() {
  static const unsigned count = ports_below_ephemeral_range();
  const auto first = random_number();
  if (!first) return fail(first.error());
  ReservedPort port;
  port.socket_ = open_socket();
  if (!port.socket_) return os::refused("open", "a socket");

  for (unsigned step = 0; step < count; ++step) {
    port.number_ = static_cast<std::uint16_t>(kLowestPort + (*first + step) % count);
    const sockaddr_in address = loopback(port.number_);
    if (bind(port.socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) ==
        0) {
      // Set after binding: two sockets share a port only if both have it when the second binds.
      const int on = 1;
      if (setsockopt(port.socket_.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0) break;
      return port;
    }
    if (errno != EADDRINUSE) break;
  }
  return os::refused("find", "a free port on 127.0.0.1");
}

// The end of a connection that closes first stays in TIME_WAIT for a minute. That holds its port
// against a bind without SO_REUSEADDR, as this socket did.
void ReservedPort::linger() && {
  const sockaddr_in address = loopback(number_);
  const os::Descriptor listener = std::move(socket_);
  const os::Descriptor caller = open_socket();
  if (listen(listener.get(), 1) == 0 &&
      connect(caller.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
    os::Descriptor([&] { return accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC); }).close();
  }
}

}  // namespace hearsay
