#include "agent/metrics_port.hpp"

#include "ipc/wait_board.hpp"

namespace hearsay::agent {

Result<> MetricsPort::serve_on(const std::string& address, bool must_leave) {
  if (server_ && address == address_) return {};
  if (address.empty() || must_leave) server_.reset();
  if (address.empty()) return {};
  Result<> started = start(address);
  const auto port_of = [](std::string_view text) { return text.substr(text.rfind(':')); };
  if (started || !server_ || port_of(address) != port_of(address_)) return started;
  // The old server may hold the port, as in a move from 127.0.0.1:9400 to 0.0.0.0:9400.
  server_.reset();
  started = start(address);
  if (!started) std::ignore = start(address_);
  return started;
}

void MetricsPort::move(const std::string& address, bool must_leave,
                       std::function<void(Result<>)> done) {
  if (!mover_) mover_.emplace("hearsay-metrics");
  mover_->post([this, address, must_leave, done = std::move(done)] {
    loop_->post([done, served = serve_on(address, must_leave)] { done(served); });
  });
}

Result<> MetricsPort::start(const std::string& address) {
  if (!observer_) {
    const auto agent = LocalAgent::open(site_);
    if (!agent) return fail(agent.error());
    // The pages of this second mapping count again as the agent's resident memory.
    constexpr std::size_t kMostMapped = 512 << 10;
    observer_ = std::make_unique<ViewObserver>(*agent, kMostMapped);
  }
  auto server = http::MetricsServer::start(
      address, [this] { return observer_->status(); },
      [this](WorkerId id) { return observer_->directory().worker_name(id); },
      [this](const Status& status) {
        return http::worker_figures(*observer_, status, [this](WorkerId first, std::size_t most) {
          return observer_->members_from(first, most);
        });
      },
      [this](const Status& status) {
        return http::machine_figures(*observer_, status, [this](MachineId id) {
          return observer_->directory().machine_name(id);
        });
      },
      [this] { return is_stopping_.load(); },
      [this] { return waits_read_here(observer_->mapped().view()); });
  if (!server) return fail(server.error());
  server_ = std::move(*server);
  address_ = address;
  return {};
}

}  // namespace hearsay::agent
