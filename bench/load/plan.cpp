#include "bench/load/plan.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "bench/load/failure.hpp"
#include "bench/load/payload.hpp"

namespace hearsay::bench {
namespace {

constexpr std::uint64_t kMostSeconds = 86'400;
// Time for a fault, and for the answers about it to settle.
constexpr std::uint32_t kLeastQuerySeconds = 5;

void require(bool holds, const std::string& otherwise) {
  if (!holds) throw BadUsage(otherwise);
}

template <class Id>
std::vector<Id> ids_below(std::size_t count) {
  std::vector<Id> ids(count);
  std::iota(ids.begin(), ids.end(), Id{0});
  return ids;
}

void validate_outages(const Plan& plan) {
  using std::chrono::seconds;
  if (plan.outages.empty()) return;
  require(!plan.failing.empty(), "--outage needs --failing, to say which machines");
  require(plan.test == Workload::load, "--outage goes only with --test load");
  require(plan.outages.size() <= Outage::kMost,
          fmt::format("--outage may be given {} times at most", Outage::kMost));
  RunTime earliest = seconds(plan.warmup + 1);
  for (const Outage& outage : plan.outages) {
    require(outage.began >= earliest && outage.ended >= outage.began,
            "--outage: each must begin at least 1 s after the warm-up, and after the one before");
    earliest = outage.ended + seconds(1);
  }
  const std::uint32_t last = std::min(plan.total_seconds(), kSecondsInTenths);
  require(earliest <= seconds(last),
          fmt::format("--outage: each must be over {} s after the start of the warm-up", last - 1));
}

void validate_shapes(const Plan& plan) {
  require(plan.test == Workload::load ||
              (plan.fan_in == 0 && plan.clock_share == 0 && plan.chains.empty()),
          "--fan-in, --clock-share and --chains go only with --test load");
  require(plan.collectors == 0 || plan.fan_in > 0, "--collectors needs --fan-in");
  require(plan.test == Workload::load || (plan.tick_rate == 0 && plan.peak == 1),
          "--tick-rate and --peak go only with --test load");
  require(plan.clock_ms > 0, "--clock-ms must be at least 1");
  if (plan.chains.empty()) return;
  require(std::ranges::min(plan.chains) >= 2, "--chains: a chain has at least 2 hops");
  require(plan.workers() >= kLeastInChain,
          fmt::format("--chains needs at least {} workers", kLeastInChain));
  require(plan.payload.value_or(kLeastChainPayload) >= kLeastChainPayload,
          fmt::format("--chains needs a --payload of at least {}", kLeastChainPayload));
}

void validate_stream(const Plan& plan) {
  const std::array counts{plan.senders, plan.receivers, plan.threads};
  if (std::ranges::count(counts, 1) == std::ssize(counts)) return;
  require(plan.test == Workload::stream && std::ranges::count(counts, 1) == 2 &&
              std::ranges::min(counts) == 1 && plan.threads <= kMostThreads,
          "--senders, --receivers and --threads go only with --test stream, and one at a time");
  require(plan.workers() >= std::size_t{plan.senders} + plan.receivers,
          "--workers must be at least the stream's senders and receivers together");
  require(plan.payload.value_or(0) >= kHeaderBytes,
          fmt::format("--senders, --receivers and --threads need a --payload of at least {}",
                      kHeaderBytes));
}

}  // namespace

std::vector<WorkerId> all_workers(const Plan& plan) { return ids_below<WorkerId>(plan.workers()); }

std::vector<MachineId> all_machines(const Plan& plan) {
  return ids_below<MachineId>(plan.machines);
}

void place_workers(Plan& plan, std::uint32_t workers, std::uint32_t machines) {
  plan.machines = machines;
  plan.machine_of.clear();
  for (std::uint32_t worker = 0; worker < workers; ++worker) {
    plan.machine_of.push_back(static_cast<MachineId>(worker % machines));
  }
}

void plan_churn(Plan& plan) {
  if (std::exchange(plan.whole_churn, false)) {
    if (plan.churn == 0) plan.churn = 0.3;
    if (plan.replace == 0) plan.replace = 10;
    if (plan.upgrade_batch == 0) plan.upgrade_batch = (plan.machines + 9) / 10;
  }
  plan.newcomers = 0;
  const auto count =
      std::clamp<std::int64_t>(plan.restarts() / kRestartsInRound, 0, std::ssize(plan.machine_of));
  plan.newcomers = static_cast<std::uint32_t>(count);
  // The roster says where each starts.
  plan.machine_of.resize(plan.workers() + plan.newcomers);
}

void validate(const Plan& plan) {
  require(plan.workers() >= 2, "a run needs at least 2 workers");
  require(plan.seconds > 0 && plan.windows > 0, "--seconds and --windows must be at least 1");
  require(plan.warmup + std::uint64_t{plan.windows} * plan.seconds <= kMostSeconds,
          "a run may last one day at most");
  require(std::ranges::max(plan.machine_of) < plan.machines, "a worker is on no machine");
  for (const MachineId machine : plan.failing) {
    require(machine < plan.machines, fmt::format("--failing: there is no machine {}", machine));
  }
  require(!plan.open_loop() || plan.payload.value_or(kHeaderBytes) >= kHeaderBytes,
          fmt::format("--payload must be at least {} here, to hold the intended send time; "
                      "--test stream and --test pingpong take any size",
                      kHeaderBytes));
  require(plan.test == Workload::load || !plan.queries, "--queries goes only with --test load");
  require(plan.test == Workload::load || plan.quiet_share == 0,
          "--quiet-share goes only with --test load");
  require(plan.quiet_rate == 0 || plan.quiet_share > 0, "--quiet-rate needs --quiet-share");
  require(plan.quiet_rate * plan.quiet_share <= plan.rate * (1 - plan.quiet_share),
          "--quiet-rate: the quiet workers cannot get more than the busy ones send");
  require(plan.test == Workload::load ||
              (plan.churn == 0 && plan.upgrade_batch == 0 && plan.replace == 0),
          "--churn, --replace and --upgrade-batch go only with --test load");
  require(plan.churn >= 0 && plan.churn * plan.windows * plan.seconds <= 50,
          "--churn may restart from none to half of the workers within the run");
  require(plan.replace >= 0 && plan.replace <= 30, "--replace takes 0 to 30 percent");
  validate_outages(plan);
  validate_shapes(plan);
  validate_stream(plan);
  require(plan.publish == 0 || (plan.publish >= 8 && plan.open_loop() && plan.warmup >= 2),
          "--publish needs at least 8 bytes, a --warmup of 2, and --test load or backlog");
  require(!plan.alternate_publish || (plan.publish != 0 && plan.windows >= 2 && !plan.queries),
          "--alternate-publish needs --publish and at least 2 --windows, and no --queries");
  if (plan.alternate_queries) {
    require(plan.queries && plan.windows >= 2,
            "--alternate-queries needs --queries and at least 2 --windows");
    require(plan.failing.empty(), "--alternate-queries does not go with --failing");
  }
  if (plan.test == Workload::backlog) {
    require(plan.workers() >= 3, "--test backlog needs at least 3 workers");
    require(plan.windows == 1, "--test backlog has one window");
  }
  if (plan.queries) {
    require(plan.workers() >= 4, "--queries needs at least 4 workers");
    require(plan.windows * plan.seconds >= kLeastQuerySeconds,
            fmt::format("--queries needs at least {} seconds", kLeastQuerySeconds));
  }
}

}  // namespace hearsay::bench
