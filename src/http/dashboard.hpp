// The live page and its API, served from threads of this process.
#pragma once

#include <hearsay/observer.hpp>

#include "http/api.hpp"
#include "http/published_watch.hpp"
#include "http/server.hpp"
#include "http/stamp_history.hpp"

namespace hearsay::http {

class Dashboard {
 public:
  // `queries` must outlive the dashboard. `address` is host:port or [v6]:port; port 0 takes a free
  // one. Fails with `bad_config` or `io`.
  [[nodiscard]] static Result<std::unique_ptr<Dashboard>> start(Queries& queries,
                                                                std::string_view address,
                                                                FleetNames names,
                                                                AgentWatch::Surveyor surveyor = {});

  [[nodiscard]] std::uint16_t port() const { return server_->port(); }
  [[nodiscard]] std::string url() const;
  [[nodiscard]] bool on_loopback() const { return server_->on_loopback(); }

 private:
  Dashboard(Queries& queries, FleetNames names, AgentWatch::Surveyor surveyor)
      : queries_(queries), names_(std::move(names)), agents_(queries, std::move(surveyor)) {}
  [[nodiscard]] Reply answer(const Request& request) const;
  void keep_history(const std::stop_token& stop);

  Queries& queries_;
  FleetNames names_;
  StampHistory history_;
  // Last, so that their threads end first.
  PublishedWatch published_{queries_};
  AgentWatch agents_;
  std::jthread historian_;
  std::unique_ptr<Server> server_;
};

}  // namespace hearsay::http
