#include "net/socket.hpp"

#include <fmt/core.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace hearsay {
namespace {

// What waits in the kernel can be neither rerouted nor overtaken, so keep that short.
constexpr int kUnsentLimit = 128 << 10;
constexpr rlim_t kSpareDescriptors = 32;

void set_option(const os::Descriptor& socket, int level, int option, int value) {
  setsockopt(socket.get(), level, option, &value, sizeof value);
}

// Accepted sockets inherit these options from their listener.
os::Descriptor make_socket(const SocketAddress& address) {
  os::Descriptor made(
      [&] { return socket(address.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
  if (!made) return made;
  set_option(made, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(made, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(made, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kUnsentLimit);
  return made;
}

// Zeros if the kernel does not say.
tcp_info tcp_info_of(const os::Descriptor& socket) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return info;
}

// The kernel hands out the lowest free number, so a high one means that few are left.
os::Descriptor unless_scarce(os::Descriptor socket) {
  rlimit limit{};
  if (socket && getrlimit(RLIMIT_NOFILE, &limit) == 0 &&
      static_cast<rlim_t>(socket.get()) + kSpareDescriptors >= limit.rlim_cur) {
    socket.close();
    errno = EMFILE;
  }
  return socket;
}

}  // namespace

std::string SocketAddress::to_string() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(&any, length, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return any.sa_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                   : fmt::format("{}:{}", host.data(), port.data());
}

bool operator==(const SocketAddress& a, const SocketAddress& b) {
  return a.length == b.length && std::memcmp(&a.v6, &b.v6, a.length) == 0;
}

Result<SocketAddresses> resolve(const Address& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (address.numeric ? AI_NUMERICHOST : 0),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int error =
      getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list);
  if (error == EAI_SYSTEM) return os::refused("resolve", address.host);
  if (error != 0) {
    return fail(Errc::io, fmt::format("cannot resolve {}: {}", address.host, gai_strerror(error)));
  }
  SocketAddresses found;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    SocketAddress next;
    next.length = std::min(entry->ai_addrlen, next.length);
    std::memcpy(&next.v6, entry->ai_addr, next.length);
    if (std::ranges::find(found, next) == found.end()) found.push_back(next);
  }
  freeaddrinfo(list);
  return found;
}

bool is_unknown_name(const Error& error) {
  return error.detail.ends_with(gai_strerror(EAI_NONAME));
}

Result<std::vector<os::Descriptor>> listen_on(const SocketAddresses& addresses,
                                              std::string_view advice) {
  std::vector<os::Descriptor> listeners;
  Error failure{Errc::io};
  for (SocketAddress address : addresses) {
    const std::string text = address.to_string();
    os::Descriptor socket = make_socket(address);
    if (!socket && errno == EAFNOSUPPORT && text.starts_with("[::]")) {
      const auto all_of_ipv4 = resolve({"0.0.0.0", ntohs(address.v6.sin6_port), true});
      if (!all_of_ipv4) return fail(all_of_ipv4.error());
      socket = make_socket(address = all_of_ipv4->front());
    }
    if (socket && address.any.sa_family == AF_INET6)
      set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    if (socket && bind(socket.get(), &address.any, address.length) == 0 &&
        listen(socket.get(), SOMAXCONN) == 0) {
      listeners.push_back(std::move(socket));
      continue;
    }
    failure = os::refused("listen on", text).value();
    if (errno == EADDRINUSE) return fail(Errc::name_in_use, failure.detail);
    if (errno != EADDRNOTAVAIL && errno != EAFNOSUPPORT) return fail(failure);
    failure.detail += advice;
  }
  if (listeners.empty()) return fail(failure);
  return listeners;
}

SocketAddress local_address(const os::Descriptor& socket) {
  SocketAddress address;
  getsockname(socket.get(), &address.any, &address.length);
  return address;
}

std::uint16_t local_port(const os::Descriptor& socket) {
  // An IPv4 address has its port in the same place.
  return ntohs(local_address(socket).v6.sin6_port);
}

os::Descriptor start_connecting(const SocketAddress& address) {
  os::Descriptor socket = unless_scarce(make_socket(address));
  if (socket && connect(socket.get(), &address.any, address.length) != 0 && errno != EINPROGRESS) {
    socket.close();
  }
  return socket;
}

os::Descriptor accept_from(const os::Descriptor& listener, SocketAddress& peer) {
  return unless_scarce(os::Descriptor([&] {
    return accept4(listener.get(), &peer.any, &peer.length, SOCK_NONBLOCK | SOCK_CLOEXEC);
  }));
}

std::size_t segment_bytes(const os::Descriptor& socket) { return tcp_info_of(socket).tcpi_snd_mss; }

std::size_t untransmitted_bytes(const os::Descriptor& socket) {
  int count = 0;
  return ioctl(socket.get(), SIOCOUTQNSD, &count) == 0 ? static_cast<std::size_t>(count) : 0;
}

bool has_unacknowledged(const os::Descriptor& socket) {
  return tcp_info_of(socket).tcpi_unacked != 0;
}

// Until something is sent, the kernel counts this from when the connection was made.
Duration time_in_backlog(const os::Descriptor& socket) {
  return std::chrono::milliseconds(tcp_info_of(socket).tcpi_last_data_sent);
}

int connect_error(const os::Descriptor& socket) {
  int error = 0;
  socklen_t length = sizeof error;
  return getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &length) == 0 ? error : errno;
}

}  // namespace hearsay
