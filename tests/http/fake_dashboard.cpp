// The real dashboard over a fake fleet of 4,000 workers. It prints its address, then obeys lines of
// standard input: "cut <first lost machine>", "retire <workers>", "crash <worker>", "excuse
// <worker>" and "agent <0 or 1>".
#include <iostream>

#include "fake_fleet.hpp"
#include "http/dashboard.hpp"

int main() {
  using namespace hearsay;
  http::FakeFleet fleet(500);
  const auto dashboard =
      http::Dashboard::start(fleet, "127.0.0.1:0", http::FakeFleet::machine_name).value();
  std::cout << dashboard->url() << std::endl;
  std::string order;
  unsigned value = 0;
  while (std::cin >> order >> value) {
    if (order == "cut") fleet.cut(value);
    if (order == "crash") fleet.also_crashed = value;
    if (order == "excuse") fleet.excused = value;
    if (order == "retire") fleet.retired = value;
    if (order == "agent") fleet.state = value != 0 ? AgentState::running : AgentState::stopped;
  }
}
