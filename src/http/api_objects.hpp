// The objects of which the dashboard's answers are made. docs/reference/monitoring.md lists their
// fields.
#pragma once

#include "http/api.hpp"
#include "http/json.hpp"

namespace hearsay::http {

Json in_ms(Duration duration);
Json presence_json(const Presence& presence, const FleetNames& names);
Json freshest_json(const Freshest& freshest, const FleetNames& names);
Json backlog_json(const Backlog& backlog, const FleetNames& names);
Json crash_loop_json(const CrashLoop& loop);
Json saving_json(const std::vector<SavingTrouble>& all, const FleetNames& names);
Json slow_json(const std::vector<Slowness>& all, const FleetNames& names);
Json history_json(std::vector<Incident> history, std::size_t most, MachineId here,
                  const Agents& agents, const FleetNames& names);
Json stuck_json(const std::vector<StuckChannel>& all, const FleetNames& names);
Json queue_json(const QueueStatus& queue);

}  // namespace hearsay::http
