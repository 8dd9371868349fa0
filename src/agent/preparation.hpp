// The part of an agent's start that needs no lock.
#pragma once

#include "agent/file_watcher.hpp"
#include "agent/joining.hpp"
#include "agent/machine_folders.hpp"
#include "agent/tls.hpp"
#include "agent/warm_files.hpp"
#include "net/socket.hpp"
#include "protocol/node.hpp"

namespace hearsay::agent {

struct Preparation {
  Papers papers;
  MachineEntry machine;
  WatchedFile key_file;
  TlsContext tls;
  SocketAddresses addresses;  // To listen on.
  // These two are for a standby. While it has the lock, no other agent can stand by.
  WarmFiles warm = {};
  std::optional<os::LockFile> standby_lock = {};

  // It blocks, and fails as `Agent::start` does.
  static Result<Preparation> make(const AgentOptions& options);

  // Whether the fleet file or the key file has changed since.
  [[nodiscard]] bool is_stale() const;
};

// The options that depend on neither the fleet nor the disk.
Result<NodeOptions> describe_host(const MachinePaths& paths);

}  // namespace hearsay::agent
