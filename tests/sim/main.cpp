// hearsay-sim: runs seeds in parallel, each in a process of its own, so that one that crashes or
// hangs is reported like any other failure.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstring>
#include <map>
#include <ranges>
#include <thread>

#include "sim/run/simulation.hpp"

namespace hearsay::sim {
namespace {

// Only ends a hang. Sanitizers make a seed over ten times as slow.
#ifdef HEARSAY_SANITIZED
constexpr rlim_t kMostCpuSeconds = 1500;
#else
constexpr rlim_t kMostCpuSeconds = 300;
#endif
constexpr std::uint64_t kReplayEvery = 50;

volatile std::sig_atomic_t told_to_stop = 0;

struct Options {
  std::uint64_t first = 1;
  std::uint64_t count = 1;
  unsigned jobs = std::thread::hardware_concurrency();
  bool trace = false;
  bool summary = false;
  bool churn = false;
  bool failover = false;
  Choices choices;
  std::vector<std::string> expect;
};

// Where a child leaves its report.
struct Slot {
  std::uint64_t seed = 0;
  std::array<char, 32> check{};
  std::array<char, 480> detail{};
  Tally tally;
};

[[noreturn]] void run_child(Slot& slot, const Options& options) {
  std::signal(SIGTERM, SIG_DFL);
  // The lower limit's signal names the cause, where the higher one's says only "Killed".
  const rlimit limit{kMostCpuSeconds, kMostCpuSeconds + 1};
  setrlimit(RLIMIT_CPU, &limit);
  // So that a crash loses none of the trace.
  if (options.trace) setvbuf(stdout, nullptr, _IOLBF, 0);
  const auto run = [&](bool tracing) {
    if (options.failover) return simulate_failover(slot.seed, options.choices.late_stays, tracing);
    return options.churn ? simulate_churn(slot.seed, options.choices.late_stays, tracing)
                         : simulate(slot.seed, options.choices, tracing);
  };
  Report report = run(options.trace);
  if (slot.seed % kReplayEvery == 0 && run(false).digest != report.digest) {
    report = {.check = "determinism", .detail = "a second run went differently"};
  }
  report.check.copy(slot.check.data(), slot.check.size() - 1);
  report.detail.copy(slot.detail.data(), slot.detail.size() - 1);
  slot.tally = report.tally;
  std::fflush(stdout);
  _exit(0);
}

class Runner {
 public:
  explicit Runner(Options options) : options_(std::move(options)) {}

  int run() {
    std::signal(SIGTERM, [](int) { told_to_stop = 1; });
    const std::uint64_t end = options_.first + options_.count;
    for (std::uint64_t seed = options_.first; seed != end && !caught_ && told_to_stop == 0;
         ++seed) {
      if (children_.size() >= options_.jobs) reap();
      spawn(seed);
    }
    while (!children_.empty()) reap();
    if (options_.summary) print_summary();
    fmt::print("{} seeds run, {} failed\n", finished_, failed_);
    if (options_.expect.empty()) return failed_ == 0 && finished_ == options_.count ? 0 : 1;
    return caught_ ? 0 : 1;
  }

 private:
  void spawn(std::uint64_t seed) {
    void* memory =
        mmap(nullptr, sizeof(Slot), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
    Slot* slot = new (memory) Slot{.seed = seed};
    std::fflush(stdout);
    const pid_t child = fork();
    if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
    if (child == 0) run_child(*slot, options_);
    children_[child] = slot;
  }

  void reap() {
    int status = 0;
    Slot* slot = children_.extract(wait(&status)).mapped();
    const std::string check = status != 0 ? "crash" : slot->check.data();
    const std::string detail =
        WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : slot->detail.data();
    ++finished_;
    if (!check.empty()) {
      ++failed_;
      caught_ |= std::ranges::count(options_.expect, check) != 0;
      fmt::print("seed {}: {}: {}\n", slot->seed, check, detail);
    }
    total_.add(slot->tally);
    munmap(slot, sizeof(Slot));
  }

  void print_summary() const {
#define HEARSAY_PRINT(name) fmt::print("{:>14} {}\n", total_.name, #name);
    HEARSAY_TALLIES(HEARSAY_PRINT)
#undef HEARSAY_PRINT
#define HEARSAY_PRINT(name, is_counter, help) \
  if (is_counter) fmt::print("{:>14} agents.{}\n", total_.agents.name, #name);
    HEARSAY_METRICS(HEARSAY_PRINT)
#undef HEARSAY_PRINT
  }

  Options options_;
  std::map<pid_t, Slot*> children_;
  Tally total_;
  std::uint64_t finished_ = 0;
  std::uint64_t failed_ = 0;
  bool caught_ = false;
};

}  // namespace
}  // namespace hearsay::sim

int main(int argc, char** argv) {
  hearsay::sim::Options options;
  CLI::App app("Runs Hearsay's protocol on a simulated network, clocks and disks, under faults");
  app.add_option("--seed", options.first, "The first seed")->capture_default_str();
  auto* count = app.add_option("--count", options.count, "How many seeds to run")
                    ->check(CLI::PositiveNumber)
                    ->capture_default_str();
  app.add_option("--jobs", options.jobs, "How many to run at once")->check(CLI::PositiveNumber);
  app.add_flag("--trace", options.trace, "Print all that happens in one seed")->excludes(count);
  app.add_flag("--summary", options.summary, "Print how often each check applied");
  const auto faults = hearsay::sim::faults_by_name();
  app.add_option("--faults", options.choices.faults, "Use just these kinds of fault")
      ->transform(CLI::CheckedTransformer(faults).description(""))
      ->type_name(fmt::format("{{{}}}", fmt::join(std::views::keys(faults), ",")));
  app.add_option("--machines", options.choices.machines, "Use a fleet of this size")
      ->check(CLI::Range(1, 500));
  app.add_flag("--churn", options.churn, "Have machines and workers join and leave by themselves")
      ->excludes("--faults", "--machines");
  app.add_flag("--failover", options.failover, "Take workers over while their old machines run")
      ->excludes("--faults", "--machines", "--churn");
  app.add_flag("--late-stays", options.choices.late_stays,
               "Begin with workers that have made 1,022 moves");
  app.add_option("--expect", options.expect, "Succeed only if one of these checks fails");
  CLI11_PARSE(app, argc, argv);
  return hearsay::sim::Runner(options).run();
}
