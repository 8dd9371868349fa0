// `Agent`: a `Loop` on a thread of its own.
#include <future>

#include "agent/loop.hpp"
#include "agent/openssl_user.hpp"
#include "agent/standby.hpp"
#include "os/cancellation.hpp"
#include "os/procfs.hpp"
#include "os/threads.hpp"

namespace hearsay {
namespace {

// Turns an exception, as when no thread or memory can be had, into an error.
template <class Act>
std::invoke_result_t<Act> without_exceptions(Act act) {
  try {
    return act();
  } catch (const std::exception& error) {
    return fail(Errc::io,
                std::string("the agent cannot go on: ") + error.what() + os::address_limit_hint());
  }
}

using Prepare = std::function<Result<agent::Preparation>(const AgentOptions&)>;

class ThreadedAgent final : public Agent {
 public:
  explicit ThreadedAgent(std::shared_ptr<agent::LoopQueue> queue) : queue_(std::move(queue)) {}

  ~ThreadedAgent() override {
    const os::Uncancelled uncancelled;
    if (origin_.forked()) {
      // The thread is the parent's: it can be neither joined nor detached here.
      std::construct_at(&thread_);
    } else {
      end();
    }
  }

  Result<> launch(AgentOptions options, const Prepare& prepare) {
    if (!options.log) options.log = agent::Log::standard_error(options.machine);
    auto started = started_.get_future();
    thread_ =
        os::start_thread("hearsay-agent", [=, this] { ending_.set_value(live(options, prepare)); });
    return started.get();
  }

  void stop() override {
    if (origin_.forked()) return;
    stopping_.store(true);
    queue_->wake();
  }

  Result<> wait(Deadline deadline) override {
    if (origin_.forked()) return fail(Errc::forked);
    const std::shared_future<Result<>> ended = ended_;
    if (ended.wait_until(deadline) != std::future_status::ready) return fail(Errc::timed_out);
    return ended.get();
  }

 private:
  // It joins, since a thread calls OpenSSL once more as it ends.
  void end() {
    stop();
    const std::lock_guard lock(joining_);
    // The log's callback may be what has called `exit`.
    if (thread_.joinable() && thread_.get_id() != std::this_thread::get_id()) thread_.join();
  }

  // The loop is gone when this returns, so whoever has waited can start another agent.
  Result<> live(const AgentOptions& options, const Prepare& prepare) {
    // Every message of the machine, and of its neighbours, waits for this thread and its start.
    os::outrank_workers();
    const auto loop = without_exceptions([&] {
      return prepare(options).and_then([&](agent::Preparation&& prepared) {
        return agent::Loop::start(options, std::move(prepared), queue_);
      });
    });
    started_.set_value(loop ? Result<>() : fail(loop.error()));
    if (!loop) return fail(loop.error());
    return without_exceptions([&] { return (*loop)->run(stopping_); });
  }

  os::Origin origin_;
  const std::shared_ptr<agent::LoopQueue> queue_;
  std::atomic<bool> stopping_ = false;
  std::promise<Result<>> started_;
  std::promise<Result<>> ending_;
  const std::shared_future<Result<>> ended_ = ending_.get_future();
  std::thread thread_;
  std::mutex joining_;
  agent::OpensslUser openssl_user_{[this] { end(); }};
};

Result<std::unique_ptr<Agent>> start_by(const AgentOptions& options, const Prepare& prepare) {
  auto queue = agent::LoopQueue::make();
  if (!queue) return fail(queue.error());
  auto handle = std::make_unique<ThreadedAgent>(std::move(*queue));
  const auto launched = without_exceptions([&] { return handle->launch(options, prepare); });
  if (!launched) return fail(launched.error());
  return handle;
}

}  // namespace

Result<std::unique_ptr<Agent>> Agent::start(const AgentOptions& options) {
  return start_by(options, agent::Preparation::make);
}

Result<std::unique_ptr<Agent>> agent::start_as_standby(const AgentOptions& options,
                                                       const Standby& standby) {
  return start_by(options, [standby](const AgentOptions& own) { return stand_by(own, standby); });
}

}  // namespace hearsay
