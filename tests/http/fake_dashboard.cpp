// Usage: fake_dashboard [MACHINES]
// The real dashboard over a fake fleet of 4,000 workers, or of that many machines with long names.
// It prints its address, then obeys lines of standard input: "cut <first lost machine>", "scale-in
// <first machine>", "retire <workers>", "crash <worker>", "excuse <worker>", "incidents <old
// ones>", "never-start <workers>", "agent <0, 1 or 2 for waiting>", "unmet <first machine>",
// "dawdle <slow reader>", "unsaved <workers>", "level <level>", and "slow", "stuck", "pause",
// "doubt", "twins", "move", "gap", "listen", "starve", "namesake" or "migrate" with 0 or 1.
#include <iostream>

#include "fake_fleet.hpp"
#include "http/dashboard.hpp"

namespace {

// Every tenth machine is ahead of the others in an upgrade.
hearsay::FleetWaits survey_of(hearsay::MachineId machines, bool is_starved,
                              hearsay::WorkerId slow_reader) {
  using namespace hearsay;
  FleetWaits survey{.began_at = 1};
  for (const char last : {'0', '1'}) survey.versions.push({5, {'1', '.', '0', '.', last}});
  for (MachineId id = 0; id < machines; ++id) survey.note_answer(id, id % 10 == 9 ? 2 : 1, id == 9);
  survey.table.note({kMillisecond, 0, 0, 5 * kMillisecond, 2 * kMillisecond}, 9000);
  if (slow_reader != 0) {
    ByStage<Time> waits{kMillisecond, 0, 0, 2 * kMillisecond, 2 * kMillisecond};
    waits[static_cast<std::size_t>(WaitStage::queue)] = 230 * kMillisecond;
    survey.table.note(waits, 1000);
    Suspect reader{{slow_reader, 0, WaitPlace::Kind::worker},
                   WaitStage::queue,
                   static_cast<std::uint8_t>(band_of(230 * kMillisecond))};
    reader.messages[reader.lasting_band] = 1000;
    survey.suspects.push(reader);
  }
  if (!is_starved) return survey;
  survey.table.note({230 * kMillisecond, 0, 0, 3 * kMillisecond, 2 * kMillisecond}, 1000);
  Suspect starved{{9}, WaitStage::buffer, static_cast<std::uint8_t>(band_of(230 * kMillisecond))};
  starved.messages[starved.lasting_band] = 1000;
  survey.suspects.push(starved);
  return survey;
}

}  // namespace

int main(int argc, char** argv) {
  using namespace hearsay;
  http::FakeFleet::long_names = argc > 1;
  http::FakeFleet fleet(argc > 1 ? std::stoi(argv[1]) : 500);
  std::atomic<bool> is_starved = false;
  std::atomic<WorkerId> slow_reader = 0;
  const auto survey = [&] { return survey_of(fleet.machines, is_starved, slow_reader); };
  const auto dashboard =
      http::Dashboard::start(fleet, "127.0.0.1:0", fleet.names(), survey).value();
  std::cout << dashboard->url() << std::endl;
  std::string order;
  unsigned value = 0;
  while (std::cin >> order >> value) {
    if (order == "scale-in") fleet.scaled_in = true;
    if (order == "cut" || order == "scale-in") fleet.cut(value);
    if (order == "slow") fleet.is_slow = value != 0;
    if (order == "starve") is_starved = value != 0;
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
    if (order == "unmet") fleet.first_unmet = value;
    if (order == "dawdle") slow_reader = value;
    if (order == "namesake") fleet.has_namesake = value != 0;
    if (order == "migrate") fleet.has_migrated = value != 0;
    if (order == "unsaved") fleet.unsaved = value;
    if (order == "level") fleet.level = value;
    if (order == "agent")
      fleet.state =
          std::array{AgentState::stopped, AgentState::running, AgentState::waiting}[value];
  }
}
