// An agent's /metrics and /ready.
#pragma once

#include <hearsay/status.hpp>

#include "http/server.hpp"
#include "http/worker_figures.hpp"
#include "ipc/wait_table.hpp"

namespace hearsay::http {

class MetricsServer {
 public:
  // These are called on the server's thread until it is destroyed. None
  // should wait for the agent's thread: /ready must still answer when that is stuck.
  using StatusSource = std::function<Status()>;
  using WorkerNames = std::function<std::string(WorkerId)>;
  using WorkerSource = std::function<FigurePages(const Status&)>;
  using MachineSource = std::function<MachineFigures(const Status&)>;
  using IsStopping = std::function<bool()>;
  using WaitSource = std::function<WaitTable()>;

  // `address` is host:port or [v6]:port. Without `names`, queues are labelled by id alone.
  // Fails with `bad_config` or `io`.
  [[nodiscard]] static Result<std::unique_ptr<MetricsServer>> start(
      std::string_view address, StatusSource status, WorkerNames names = {},
      WorkerSource workers = {}, MachineSource machines = {}, IsStopping is_stopping = {},
      WaitSource waits = {});

  [[nodiscard]] std::uint16_t port() const { return server_->port(); }

 private:
  MetricsServer() = default;
  Reply answer(const Request& request);
  // Empty if the agent is ready.
  [[nodiscard]] std::string why_not_ready(const Status& status) const;

  StatusSource status_;
  WorkerNames names_;
  WorkerSource workers_;
  MachineSource machines_;
  IsStopping is_stopping_;
  WaitSource waits_;
  std::unique_ptr<Server> server_;  // Last, so that its thread ends first.
};

}  // namespace hearsay::http
