// Non-blocking TCP sockets.
#pragma once

#include <netinet/in.h>

#include <vector>

#include "fleet/address.hpp"
#include "os/descriptor.hpp"

namespace hearsay {

struct SocketAddress {
  union {
    sockaddr_in6 v6{};
    sockaddr any;
  };
  socklen_t length = sizeof v6;

  [[nodiscard]] std::string to_string() const;
  friend bool operator==(const SocketAddress& a, const SocketAddress& b);
};
using SocketAddresses = std::vector<SocketAddress>;

// At least one, the best first. Unless the address is numeric, this may block for a long time.
Result<SocketAddresses> resolve(const Address& address);
// Whether `resolve` failed because there is no such name, and not for want of an answer.
bool is_unknown_name(const Error& error);

// Listens on each of the addresses that this host has, which must be at least one. Fails with
// `name_in_use` if a port is taken. `advice` is added to the error if it has none of them.
// [::] takes both families, or IPv4 alone on a kernel without IPv6.
Result<std::vector<os::Descriptor>> listen_on(const SocketAddresses& addresses,
                                              std::string_view advice = {});
SocketAddress local_address(const os::Descriptor& socket);
std::uint16_t local_port(const os::Descriptor& socket);

// These two leave some descriptors for the disk and the workers: running out there is worse.
// On failure `errno` says why.
os::Descriptor start_connecting(const SocketAddress& address);
os::Descriptor accept_from(const os::Descriptor& listener, SocketAddress& peer);

// 0 if a socket that has become writable is connected, and otherwise an errno.
int connect_error(const os::Descriptor& socket);

// Of a connected socket: the most that one packet carries,
std::size_t segment_bytes(const os::Descriptor& socket);
// the bytes that the kernel has taken and not yet sent,
std::size_t untransmitted_bytes(const os::Descriptor& socket);
// and whether the other end's kernel has yet to acknowledge some that were sent.
bool has_unacknowledged(const os::Descriptor& socket);
// Of one that has just been accepted: how long it waited for that.
Duration time_in_backlog(const os::Descriptor& socket);

}  // namespace hearsay
