// Prints how the transport fares under overload in the simulator, phase by phase.
#include <map>
#include <ranges>

#include "sim/world/load.hpp"

namespace hearsay::sim {
namespace {

Tuning tuning;

void phase(Load& load, std::string_view name, const std::vector<Load::Flow>& flows, Time duration,
           Time stride = kMillisecond) {
  static constexpr std::array kFigures{&Metrics::bytes_sent,       &Metrics::segments_resent,
                                       &Metrics::messages_resent,  &Metrics::links_opened,
                                       &Metrics::segments_relayed, &Metrics::spill_bytes_written};
  std::array<std::uint64_t, kFigures.size()> rise{};
  for (std::size_t index = 0; index < rise.size(); ++index)
    rise[index] -= load.total(kFigures[index]);
  const Load::Result result = load.run(flows, duration, stride);
  for (std::size_t index = 0; index < rise.size(); ++index)
    rise[index] += load.total(kFigures[index]);
  const auto [first, end] = flows[0].senders;
  const auto [least, most] =
      std::ranges::minmax(std::span(result.received_from).subspan(first, end - first));
  fmt::print(
      "{:6} sent {} got {} ({}-{} each) failed {}; ms: p50 {} p99 {} silence {}; KB {}; "
      "resent: segments {} messages {}; dials {} relayed {} spilled {}\n",
      name, result.sent, result.received, least, most, result.failed,
      result.wait_at(50) / kMillisecond, result.wait_at(99) / kMillisecond,
      result.longest_silence / kMillisecond, rise[0] / 1000, rise[1], rise[2], rise[3], rise[4],
      rise[5]);
}

// Calm, then `heavy` for 12 s, then calm again.
void surge(Rig& rig, Load::Flow calm, Load::Flow heavy) {
  Load load(rig);
  phase(load, "calm", {calm}, 4 * kSecond);
  for (int count = 0; count < 3; ++count) phase(load, "heavy", {heavy}, 4 * kSecond);
  for (int count = 0; count < 8; ++count) phase(load, "calm", {calm}, 4 * kSecond);
}

std::unique_ptr<Rig> start(std::size_t machines, std::size_t workers, const Settings& settings) {
  Fleet fleet = make_fleet(machines, workers);
  fleet.settings = settings;
  auto rig = std::make_unique<Rig>(fleet);
  for (Computer& computer : rig->computers) {
    computer.cores = 2;
    computer.tuning = tuning;
  }
  if (!rig->boot()) throw std::runtime_error("the fleet did not start");
  rig->run_for(2 * kSecond);
  return rig;
}

void shared_link(std::int64_t bytes_per_second, std::size_t message_bytes) {
  const auto rig = start(26, 26, {});
  rig->network.divide([](const Station& station) { return station.index < 13; },
                      Bottleneck(bytes_per_second, 50 * kMillisecond));
  const auto full = bytes_per_second / 13 / static_cast<std::int64_t>(message_bytes);
  surge(*rig, {{0, 13}, {13, 26}, 1000, bytes_per_second / 65'000},
        {{0, 13}, {13, 26}, message_bytes, 2 * full + 1});
}

void far_apart() {
  const auto rig = start(2, 2, {});
  rig->network.path(rig->computers[0].station, rig->computers[1].station).delay = kSecond / 40;
  rig->network.path(rig->computers[1].station, rig->computers[0].station).delay = kSecond / 40;
  Load load(*rig);
  for (const std::int64_t rate : {100, 2000, 2000, 0, 0})
    phase(load, "far", {{{0, 1}, {1, 2}, 1000, rate}}, 2 * kSecond);
}

void short_of_cpu() {
  const auto rig = start(80, 160, small_settings());
  for (Computer& computer : rig->computers) computer.processor.thousandths = 15;
  surge(*rig, {{0, 160}, {0, 160}, 200, 20}, {{0, 160}, {0, 160}, 200, 600});
}

void fan_in() {
  Settings settings = small_settings();
  settings.max_message_bytes = 4096;
  const auto rig = start(8, 240, settings);
  Load load(*rig);
  for (int count = 0; count < 3; ++count)
    phase(load, "fan-in", {{{1, 240}, {0, 1}, 100, 800}}, kSecond, 200 * kMicrosecond);
}

void large_messages() {
  const auto rig = start(9, 9, {.max_message_bytes = 8 << 20, .worker_memory = 64 << 20});
  Load load(*rig);
  for (int count = 0; count < 3; ++count)
    phase(load, "large", {{{1, 9}, {0, 1}, 8 << 20, 0}}, kSecond);
}

// Each session carries as many messages as one of 500 machines' does at the reference load.
void calm() {
  const auto rig = start(125, 125, small_settings());
  Load load(*rig);
  for (int count = 0; count < 2; ++count)
    phase(load, "calm", {{{0, 125}, {0, 125}, 200, 4000}}, kSecond);
}

}  // namespace
}  // namespace hearsay::sim

int main(int argc, char** argv) {
  using namespace hearsay::sim;
  const std::map<std::string_view, std::function<void()>> cases{
      {"link", [] { shared_link(2'500'000, 1000); }},
      {"thin", [] { shared_link(600'000, 1000); }},
      {"bulk", [] { shared_link(2'500'000, 200'000); }},
      {"far", far_apart},
      {"cpu", short_of_cpu},
      {"fan-in", fan_in},
      {"large", large_messages},
      {"calm", calm}};
  // Each leaves one mechanism out, to show what it gains.
  const std::map<std::string_view, std::function<void()>> variants{
      {"no-lane-window", [] { tuning.transport.least_window = 256 << 10; }},
      {"no-link-window", [] { tuning.network.links.least_window = 8 << 20; }},
      {"no-stall-timeout", [] { tuning.network.links.longest_stall = 0; }}};
  if (argc < 2 || argc > 3 || !cases.contains(argv[1]) ||
      (argc == 3 && !variants.contains(argv[2]))) {
    fmt::print(stderr, "Usage: overloads {} [{}]\n", fmt::join(std::views::keys(cases), "|"),
               fmt::join(std::views::keys(variants), "|"));
    return 2;
  }
  if (argc == 3) variants.at(argv[2])();
  cases.at(argv[1])();
}
