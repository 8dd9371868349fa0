// The agent's listening sockets.
#pragma once

#include "net/socket.hpp"
#include "os/poller.hpp"

namespace hearsay::agent {

class Listener {
 public:
  Listener(const os::Poller& poller, std::uint64_t token) : poller_(poller), token_(token) {}
  Listener(const Listener&) = delete;
  ~Listener() { close(); }

  // Moves to these addresses, or fails and stays where it was.
  Result<> listen(const SocketAddresses& addresses);
  void close();
  // None if nobody is waiting, or on failure: `errno` says which.
  os::Descriptor accept(SocketAddress& peer);
  // While paused, callers wait in the kernel's backlog and wake nobody.
  void set_paused(bool paused);

 private:
  Result<> replace(const SocketAddresses& addresses);

  const os::Poller& poller_;
  std::uint64_t token_;
  SocketAddresses addresses_;
  std::vector<os::Descriptor> sockets_;
  std::size_t next_ = 0;
  bool paused_ = false;
};

}  // namespace hearsay::agent
