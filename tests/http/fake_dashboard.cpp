// Usage: fake_dashboard [MACHINES]
// The real dashboard over a fake fleet of 4,000 workers, or of that many machines with long names.
// It prints its address, then obeys lines of standard input: "cut <first lost machine>", "scale-in
// <first machine>", "retire <workers>", "crash <worker>", "excuse <worker>", "incidents <old
// ones>", "never-start <workers>", "agent <0, 1 or 2 for waiting>", and "slow", "stuck", "pause",
// "doubt", "twins", "move", "gap" or "listen" with 0 or 1.
#include <iostream>

#include "fake_fleet.hpp"
#include "http/dashboard.hpp"

int main(int argc, char** argv) {
  using namespace hearsay;
  http::FakeFleet::long_names = argc > 1;
  http::FakeFleet fleet(argc > 1 ? std::stoi(argv[1]) : 500);
  const auto dashboard = http::Dashboard::start(fleet, "127.0.0.1:0", fleet.names()).value();
  std::cout << dashboard->url() << std::endl;
  std::string order;
  unsigned value = 0;
  while (std::cin >> order >> value) {
    if (order == "scale-in") fleet.scaled_in = true;
    if (order == "cut" || order == "scale-in") fleet.cut(value);
    if (order == "slow") fleet.is_slow = value != 0;
    if (order == "incidents") fleet.old_incidents = value;
    if (order == "crash") fleet.also_crashed = value;
    if (order == "excuse") fleet.excused = value;
    if (order == "retire") fleet.retired = value;
    if (order == "stuck") fleet.is_stuck = value != 0;
    if (order == "pause") fleet.is_paused = value != 0;
    if (order == "doubt") fleet.is_doubtful = value != 0;
    if (order == "twins") fleet.has_twins = value != 0;
    if (order == "never-start") fleet.never_started = value;
    if (order == "move") fleet.has_moved = value != 0;
    if (order == "gap") fleet.has_gap = value != 0;
    if (order == "listen") fleet.is_listening = value != 0;
    if (order == "agent")
      fleet.state =
          std::array{AgentState::stopped, AgentState::running, AgentState::waiting}[value];
  }
}
