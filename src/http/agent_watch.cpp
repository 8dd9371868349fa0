#include "http/agent_watch.hpp"

namespace hearsay::http {

using namespace std::chrono_literals;

bool Agents::is_a_stop(const Incident& incident) const {
  if (incident.kind != Incident::Kind::machine_lost || incident.age == kUnknownAge) return false;
  const Clock::time_point now = Clock::now();
  return std::ranges::count_if(stops, [&](const auto& stop) {
           const Duration age = now - stop.second;
           return stop.first == incident.subject && age > incident.age - 2s &&
                  age - 2s < incident.first_age;
         }) >= incident.times;
}

// A machine that stops is heard for most of a second after it has said so.
AgentWatch::AgentWatch(Queries& queries, Surveyor surveyor)
    : stops_(repeat(200ms, [this, &queries] { note(queries.status()); })) {
  if (surveyor) surveys_ = repeat(2s, [this, take = std::move(surveyor)] { note(take()); });
}

std::jthread AgentWatch::repeat(Duration gap, std::function<void()> look) {
  return std::jthread([this, gap, look = std::move(look)](const std::stop_token& stop) {
    std::condition_variable_any stopped;
    while (!stop.stop_requested()) {
      look();
      std::unique_lock lock(mutex_);
      stopped.wait_for(lock, stop, gap, [] { return false; });
    }
  });
}

void AgentWatch::note(const Status& status) {
  const std::lock_guard lock(mutex_);
  std::set<MachineId> stopping;
  for (const MachineStatus& one : status.machines) {
    if (one.heard ? one.stopping : agents_.stopping.contains(one.machine))
      stopping.insert(one.machine);
    if (!one.stopping) continue;
    const auto last = std::ranges::find(agents_.stops.rbegin(), agents_.stops.rend(), one.machine,
                                        [](const auto& stop) { return stop.first; });
    if (agents_.stopping.contains(one.machine) && last != agents_.stops.rend()) {
      last->second = Clock::now();
    } else {
      agents_.stops.emplace_back(one.machine, Clock::now());
    }
  }
  while (agents_.stops.size() > Health::kMostIncidents) agents_.stops.pop_front();
  agents_.stopping = std::move(stopping);
}

void AgentWatch::note(const Result<FleetWaits>& survey) {
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  agents_.survey = survey ? std::make_shared<const FleetWaits>(*survey) : nullptr;
  if (!survey) {
    agents_.trouble = survey.error().message();
  } else if (survey->table.messages() > 0) {
    agents_.history.push_back({now, survey->table.quantile(0.5), survey->table.quantile(0.99)});
  }
  std::erase_if(agents_.history, [&](const Agents::Waits& one) { return now - one.at > kHistory; });
}

}  // namespace hearsay::http
