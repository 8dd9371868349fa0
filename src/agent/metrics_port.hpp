// The agent's metrics server, if its machine's entry asks for one.
#pragma once

#include "agent/tasks.hpp"
#include "client/observer.hpp"
#include "http/metrics_server.hpp"

namespace hearsay::agent {

// It reads shared memory as any observer does, so it answers while the loop is stuck. It shares all
// that its threads use, since a resolver or a mount that hangs can make it outlive the loop.
class MetricsPort {
 public:
  MetricsPort(Site site, std::shared_ptr<LoopQueue> loop)
      : site_(std::move(site)), loop_(std::move(loop)) {}

  // Moves the server, or stops it if `address` is empty. The view must be ready. It may wait for
  // a resolver, or for a request to end. If it fails, the server stays where it was, unless it
  // `must_leave`.
  Result<> serve_on(const std::string& address, bool must_leave = false);
  // The same on another thread. Calls `done` on the loop. From then on, call only this.
  void move(const std::string& address, bool must_leave, std::function<void(Result<>)> done);
  // From now on, /ready fails.
  void note_stopping() { is_stopping_ = true; }

 private:
  Result<> start(const std::string& address);

  Site site_;
  std::shared_ptr<LoopQueue> loop_;
  std::atomic<bool> is_stopping_ = false;
  std::unique_ptr<ViewObserver> observer_;
  std::unique_ptr<http::MetricsServer> server_;
  std::string address_;  // Of `server_`.
  std::optional<TaskThread> mover_;
};

}  // namespace hearsay::agent
