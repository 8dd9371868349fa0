// Host names, looked up off the event loop.
#pragma once

#include <map>

#include "agent/tasks.hpp"
#include "net/socket.hpp"

namespace hearsay::agent {

// getaddrinfo cannot be cancelled, so each lookup has a detached thread of its own: one that hangs
// holds up neither other names nor the agent's end. For the loop's thread.
class Resolver {
 public:
  using Answer = Result<SocketAddresses>;
  using Lookup = std::function<Answer(const Address&)>;
  using Asker = std::function<void(const Answer&)>;

  explicit Resolver(std::shared_ptr<LoopQueue> loop, Lookup lookup = resolve)
      : loop_(std::move(loop)), lookup_(std::move(lookup)) {}

  // Calls `asker` on the loop, or at once if the address is numeric or no lookup can start.
  void ask(const std::string& address, Asker asker);

 private:
  void answer(const std::string& address, const Answer& answer);

  std::shared_ptr<LoopQueue> loop_;
  Lookup lookup_;
  std::map<std::string, std::vector<Asker>> waiting_;  // One lookup for each address.
};

}  // namespace hearsay::agent
