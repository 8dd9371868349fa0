// The same load through Hearsay and its peers, on this host. See
// docs/internals/benchmark-method.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "bench/commands.hpp"
#include "bench/compare/peers.hpp"
#include "bench/compare/serf.hpp"
#include "bench/results/summary.hpp"
#include "bench/run/generator_cost.hpp"

namespace hearsay::bench {
namespace {

constexpr double kUsualRate = 2000;
constexpr double kWaitLimitMs = 10;
constexpr std::size_t kVectorEntries = 4000;

std::map<std::string, MakePeer> systems() {
  const auto zeromq = [](Wire wire, std::size_t entries = 0) {
    return [=](const Plan& plan, const std::vector<Address>& hosts) {
      return make_zeromq(plan, hosts, wire, entries);
    };
  };
  const auto nats = [](Wire wire) {
    return [=](const Plan&, const std::vector<Address>& hosts) { return make_nats(hosts, wire); };
  };
  return {{"hearsay", nullptr},
          {"zeromq", zeromq(Wire::plain)},
          {"zeromq-curve", zeromq(Wire::encrypted)},
          {"zeromq-vector", zeromq(Wire::plain, kVectorEntries)},
          {"nats", nats(Wire::plain)},
          {"nats-tls", nats(Wire::encrypted)}};
}

struct Options {
  std::uint32_t workers = 128;
  std::uint32_t machines = 16;
  std::uint32_t seconds = 2;
  std::uint32_t refinements = 2;
  std::uint64_t seed = 1;
  std::vector<std::string> systems{"hearsay", "zeromq", "zeromq-vector", "nats"};
  std::vector<std::string> parts{"load", "rate", "stream", "pingpong", "flag"};

  [[nodiscard]] bool has(const char* part) const { return std::ranges::count(parts, part) > 0; }
};

Plan plan_for(const Options& options, Workload test, double rate = kUsualRate) {
  Plan plan{.test = test,
            .seed = options.seed,
            .warmup = test == Workload::load ? 2U : 1U,
            .seconds = options.seconds,
            .rate = rate,
            .pattern = Pattern::uniform,
            .payload = 128};
  place_workers(plan, plan.open_loop() ? options.workers : 2,
                plan.open_loop() ? options.machines : 2);
  return plan;
}

Summary run(const std::string& name, const Plan& plan) {
  return summarise(run_here(plan, {.machines = plan.machines, .workers = plan.workers()},
                            {.generator_seconds = 0, .peer = systems().at(name)}));
}

// What went wrong in the warm-up is left out: peers may still be connecting then.
bool keeps_up(const Summary& figures) {
  return figures["violations"] == 0 && figures["received"] >= figures["sent"] &&
         figures["p99_ms"] <= kWaitLimitMs;
}

Summary run_load(const std::string& name, const Options& options, double rate) {
  Summary figures = run(name, plan_for(options, Workload::load, rate));
  fmt::print(stderr, "{}: {:.0f} a second from each worker: p99 {} ms\n", name, rate,
             figures["p99_ms"] == kInfiniteMs ? "infinite" : figures["p99_ms"].dump());
  return figures;
}

// Doubles or halves the rate until the limit lies between two of them, then narrows the gap.
double highest_rate(const std::string& name, const Options& options, bool keeps_up_at_usual) {
  constexpr double kLeastRate = 100;
  double good = keeps_up_at_usual ? kUsualRate : 0;
  double bad = keeps_up_at_usual ? 0 : kUsualRate;
  const auto attempt = [&](double rate) {
    (keeps_up(run_load(name, options, rate)) ? good : bad) = rate;
  };
  while (bad == 0) attempt(2 * good);
  while (good == 0 && bad / 2 >= kLeastRate) attempt(bad / 2);
  for (std::uint32_t step = 0; good > 0 && step < options.refinements; ++step) {
    attempt(std::round(std::sqrt(good * bad)));
  }
  return good;
}

Summary measure(const std::string& name, const Options& options, double generator_us) {
  Summary row = Summary::object();
  if (options.has("load") || options.has("rate")) {
    const Summary usual = run_load(name, options, kUsualRate);
    for (const char* field : {"p50_ms", "p99_ms", "lost", "violations", "cpu_us_per_message"}) {
      row[field] = usual[field];
    }
    row["net_cpu_us_per_message"] =
        rounded(usual["cpu_us_per_message"].get<double>() - generator_us);
    if (options.has("rate")) row["highest_rate"] = highest_rate(name, options, keeps_up(usual));
  }
  if (options.has("stream")) {
    const Summary stream = run(name, plan_for(options, Workload::stream));
    row["stream_per_s"] = stream["messages_per_s"];
    row["stream_lost"] = stream["lost"];
  }
  if (options.has("pingpong")) {
    const Summary trips = run(name, plan_for(options, Workload::pingpong));
    for (const char* field : {"rtt_p50_us", "rtt_p99_us"}) row[field] = trips[field];
  }
  return row;
}

Summary measure_flags(const Options& options) {
  Summary delays = Summary::object();
  if (std::ranges::count(options.systems, "hearsay") > 0) {
    Plan plan = plan_for(options, Workload::load);
    plan.queries = true;
    plan.seconds = 5;
    delays["hearsay"] = run("hearsay", plan)["flag_delay_max_ms"];
  }
  for (const std::string profile : {"lan", "local"}) {
    delays["serf-" + profile] = std::round(serf_flag_delay_ms(options.machines, profile));
  }
  return delays;
}

void print_table(const Summary& systems) {
  const auto cell = [](const Summary& value) {
    return value == kInfiniteMs ? "never" : value.dump();
  };
  fmt::print("{:<24}", "");
  for (const auto& system : systems.items()) fmt::print("{:>16}", system.key());
  for (const auto& field : systems.front().items()) {
    fmt::print("\n{:<24}", field.key());
    for (const Summary& row : systems) fmt::print("{:>16}", cell(row[field.key()]));
  }
  fmt::print("\n\n");
}

void compare(const Options& options) {
  Summary out{{"workers", options.workers}, {"machines", options.machines}};
  const Plan usual = plan_for(options, Workload::load);
  const double generator_us = measure_generator(usual, all_machines(usual), options.seconds);
  out["generator_cpu_us_per_message"] = generator_us;
  for (const std::string& name : options.systems) {
    out["systems"][name] = measure(name, options, generator_us);
  }
  if (options.has("flag")) out["flag_delay_ms"] = measure_flags(options);

  print_table(out["systems"]);
  Summary rest = out;
  rest.erase("systems");
  fmt::print("{}\n{}\n", format_summary(rest), out.dump());
}

}  // namespace
}  // namespace hearsay::bench

int main(int argc, char** argv) {
  if (argc > 1 && argv[1] == std::string_view("run")) {
    return hearsay::bench::run_command(argc - 1, argv + 1, hearsay::bench::systems());
  }
  hearsay::bench::Options options;
  CLI::App app("Compare Hearsay with ZeroMQ, NATS and Serf. The last line printed is JSON.");
  app.footer("`hearsay-compare run --system NAME` takes all the options of `hearsay bench`.");
  app.option_defaults()->always_capture_default();
  app.add_option("--workers", options.workers)->check(CLI::Range(4, 512));
  app.add_option("--machines", options.machines)->check(CLI::Range(2, 512));
  app.add_option("--seconds", options.seconds, "Of each run")->check(CLI::Range(1, 3600));
  app.add_option("--refinements", options.refinements, "Extra runs to narrow the highest rate");
  app.add_option("--seed", options.seed);
  for (auto [name, list] :
       {std::pair("--systems", &options.systems), {"--parts", &options.parts}}) {
    app.add_option(name, *list)->delimiter(',')->check(CLI::IsMember(std::vector(*list)));
  }
  CLI11_PARSE(app, argc, argv);
  try {
    hearsay::bench::catch_interrupts();
    hearsay::bench::compare(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "hearsay-compare: {}\n", error.what());
    return 1;
  }
}
