#include "agent/listener.hpp"

namespace hearsay::agent {

Result<> Listener::listen(const SocketAddresses& addresses) {
  if (addresses == addresses_ && !sockets_.empty()) return {};
  auto moved = replace(addresses);
  if (moved || moved.error().code != Errc::name_in_use || sockets_.empty()) return moved;
  // The old sockets may hold the port, as in a move from 127.0.0.1:7000 to 0.0.0.0:7000.
  close();
  moved = replace(addresses);
  if (!moved) std::ignore = replace(addresses_);
  return moved;
}

Result<> Listener::replace(const SocketAddresses& addresses) {
  auto sockets = listen_on(
      addresses, "; if other machines reach this one through that address, set `listen` too");
  if (!sockets) return fail(sockets.error());
  for (const os::Descriptor& socket : *sockets) {
    if (auto added = poller_.add(socket.get(), EPOLLIN, token_); !added) return added;
  }
  close();
  sockets_ = std::move(*sockets);
  addresses_ = addresses;
  paused_ = false;
  return {};
}

void Listener::close() {
  for (const os::Descriptor& socket : sockets_) poller_.remove(socket.get());
  sockets_.clear();
}

os::Descriptor Listener::accept(SocketAddress& peer) {
  errno = EAGAIN;
  for (std::size_t tried = 0; tried < sockets_.size() && errno == EAGAIN; ++tried) {
    if (os::Descriptor socket = accept_from(sockets_[next_++ % sockets_.size()], peer)) {
      return socket;
    }
  }
  return {};
}

void Listener::set_paused(bool paused) {
  if (std::exchange(paused_, paused) == paused) return;
  for (const os::Descriptor& socket : sockets_) {
    poller_.change(socket.get(), paused ? 0U : EPOLLIN, token_);
  }
}

}  // namespace hearsay::agent
