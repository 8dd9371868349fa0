#include "bench/run/generator_cost.hpp"

#include <ctime>

#include "bench/load/failure.hpp"
#include "bench/results/stretch.hpp"
#include "bench/run/host.hpp"

namespace hearsay::bench {
namespace {

class NoEndpoint : public Endpoint {
 public:
  bool send(WorkerId /*peer*/, Bytes /*payload*/, Deadline /*deadline*/) override { return true; }

  std::optional<Message> receive(Deadline deadline) override {
    if (deadline > Clock::now()) {
      const auto [seconds, nanoseconds] =
          std::div(deadline.time_since_epoch().count(), 1'000'000'000L);
      const timespec until{seconds, nanoseconds};
      clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr);
    }
    return std::nullopt;
  }
};

class NoSystem : public System {
 public:
  [[nodiscard]] Duration drain_time() const override { return {}; }
  std::unique_ptr<Endpoint> open(WorkerId /*worker*/) override {
    return std::make_unique<NoEndpoint>();
  }
};

}  // namespace

double measure_generator(Plan plan, std::span<const MachineId> machines, std::uint32_t seconds) {
  plan.warmup = 0;
  plan.seconds = seconds;
  plan.windows = 1;
  plan.queries = false;
  plan.publish = 0;
  plan.alternate_publish = false;
  plan.churn = plan.replace = 0;
  plan.upgrade_batch = 0;
  plan.outages.clear();
  plan.chains.clear();
  NoSystem system;
  SoloLink link(std::chrono::minutes(1));
  const Report report = run_host(plan, machines, system, link);
  if (report.hosts.front().crashes != 0)
    throw Failure("a process failed in the generator's dry run");
  Summary figures;
  add_stretch(figures, report, 0, 1);
  return figures["cpu_us_per_message"];
}

}  // namespace hearsay::bench
