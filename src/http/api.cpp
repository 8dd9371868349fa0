#include "http/api.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "fleet/text.hpp"
#include "http/api_objects.hpp"
#include "http/excused_machines.hpp"
#include "http/explanation.hpp"
#include "http/survey_json.hpp"

namespace hearsay::http {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kMaxSamples = 256;
constexpr std::size_t kMaxThresholdMs = 86'400'000;
constexpr std::size_t kMaxPosition = 65'536;
constexpr std::size_t kIncidentsByDefault = 100;
constexpr std::size_t kIncidentsOfAWorker = 10;
constexpr std::size_t kUnheardMs = 5000;

// Thrown at a request that cannot be answered.
struct Refusal {
  int status;
  std::string reason;
};

const std::string* parameter(const Request& request, const std::string& name) {
  const auto found = request.parameters.find(name);
  return found == request.parameters.end() ? nullptr : &found->second;
}

std::size_t number(const Request& request, const std::string& name, std::size_t fallback,
                   std::size_t least, std::size_t most) {
  const std::string* text = parameter(request, name);
  if (text == nullptr) return fallback;
  const auto value = parse_number<std::size_t>(*text);
  if (!value || *value < least || *value > most) {
    throw Refusal{400, fmt::format("{} must be a whole number from {} to {}", name, least, most)};
  }
  return *value;
}

std::string_view quality_of(const Status& status, std::size_t excused) {
  const Coverage& coverage = status.coverage;
  if (coverage.reliable_in_view && !coverage.reliable) return "in_view";
  if (status.state != AgentState::running || coverage.agent_age >= std::chrono::seconds(1)) {
    return "stale";
  }
  if (!coverage.reliable) return "unreliable";
  return coverage.machines_heard + excused < coverage.machines ? "partial" : "whole";
}

Json view_json(const Status& status, std::size_t excused, const FleetNames& names) {
  // One that joins is counted a moment before it is listed, or heard.
  const Coverage& coverage = status.coverage;
  const std::size_t known = std::max(status.machines.size(), coverage.machines_heard + excused);
  if (!status.machines.empty() && coverage.machines > known) excused += coverage.machines - known;
  return {{"quality", quality_of(status, excused)},
          {"reliable", status.coverage.reliable},
          {"reliable_in_view", status.coverage.reliable_in_view},
          {"machine", status.machine},
          {"machine_name", names.machine(status.machine)},
          {"agent", name(status.state)},
          {"waiting_for", array_of(status.waiting_for, names.machine)},
          {"level", status.metric("fleet_level")},
          {"newest_level", status.metric("newest_level")},
          {"agent_age_ms", in_ms(status.coverage.agent_age)},
          {"machines", status.coverage.machines},
          {"machines_heard", status.coverage.machines_heard},
          {"machines_excused", excused}};
}

// The order of the matrix, in which a lost machine is one band.
std::vector<Member> members_by_machine(Queries& queries) {
  std::vector<Member> members = queries.members();
  std::ranges::stable_sort(members, {}, &Member::machine);
  return members;
}

std::string version_of(const std::vector<Member>& members, const Status& status,
                       const FleetNames& names) {
  std::string all;
  for (const MachineStatus& machine : status.machines)
    fmt::format_to(std::back_inserter(all), "{} {}\n", machine.machine,
                   names.machine(machine.machine));
  for (const Member& member : members) {
    fmt::format_to(std::back_inserter(all), "{} {} {} {}\n", member.id, member.name, member.machine,
                   member.machine_name);
  }
  return fmt::format("{:x}", std::hash<std::string>()(all));
}

Json members_answer(Queries& queries, const Status& status, const FleetNames& names) {
  const auto members = members_by_machine(queries);
  const auto member_json = [](const Member& member) -> Json {
    return {{"id", member.id},
            {"name", member.name},
            {"machine", member.machine},
            {"machine_name", member.machine_name}};
  };
  const auto machine_json = [&](const MachineStatus& machine) -> Json {
    return {{"id", machine.machine}, {"name", names.machine(machine.machine)}};
  };
  return {{"version", version_of(members, status, names)},
          {"workers", array_of(members, member_json)},
          {"machines", array_of(status.machines, machine_json)}};
}

Json fleet_answer(const Request& request, Queries& queries, const Status& status,
                  const Published& published, const Agents& agents, const FleetNames& names) {
  const milliseconds silent(number(request, "silent_ms", 1000, 1, kMaxThresholdMs));
  const milliseconds unheard(number(request, "unheard_ms", kUnheardMs, 1, kMaxThresholdMs));
  Json machines = Json::array();
  for (const MachineStatus& machine : lost_machines(queries, status)) {
    machines.push_back({{"id", machine.machine},
                        {"name", names.machine(machine.machine)},
                        {"unheard_for_ms", in_ms(machine.unheard_for)}});
  }
  const auto members = members_by_machine(queries);
  const auto entry_json = [&](const Presence& entry) { return presence_json(entry, names); };
  // The thresholds only choose what to list. A worker's state does not depend on them.
  Json flagged = Json::array();
  Json excused = Json::array();
  for (const Member& member : members) {
    const Presence presence = queries.presence(member.id);
    if (presence.is_silent()) {
      flagged.push_back(entry_json(presence));
      if (const State* state = published.version_of(member.id))
        flagged.back()["copies"] = state->copies;
    }
    if (presence.is_excused()) excused.push_back(member.id);
  }
  const Silent silent_life = queries.silent(silent, Silence::life);
  const Silent unheard_state = queries.silent(unheard, Silence::state);
  const Silent flagged_state = queries.silent(milliseconds(kUnheardMs), Silence::state);
  const Health health = queries.health();
  std::uint64_t stuck_channels = 0;
  for (const StuckTotal& total : status.stuck_totals) stuck_channels += total.channels;
  const std::size_t incidents =
      number(request, "history", kIncidentsByDefault, 0, Health::kMostIncidents);
  return {{"members_version", version_of(members, status, names)},
          {"flagged", std::move(flagged)},
          {"flagged_unheard", array_of(flagged_state.workers, std::mem_fn(&Presence::worker))},
          {"excused", std::move(excused)},
          {"silent", array_of(silent_life.workers, entry_json)},
          {"silent_reliable", silent_life.coverage.reliable},
          {"silent_reliable_in_view", silent_life.coverage.reliable_in_view},
          {"unheard", array_of(unheard_state.workers, entry_json)},
          {"unheard_reliable", unheard_state.coverage.reliable && flagged_state.coverage.reliable},
          {"unheard_reliable_in_view",
           unheard_state.coverage.reliable_in_view && flagged_state.coverage.reliable_in_view},
          {"unheard_machines", std::move(machines)},
          {"excused_machines", excused_machines(queries, status)},
          {"stopping", agents.stopping},
          {"backlogs",
           array_of(health.backlogs, [&](auto& each) { return backlog_json(each, names); })},
          {"stuck", stuck_json(status.stuck, names)},
          {"stuck_channels", stuck_channels},
          {"slow", slow_json(health.slow, names)},
          {"saving", saving_json(health.saving, names)},
          {"crash_loops", array_of(health.crash_loops, crash_loop_json)},
          {"history", history_json(health.history, incidents, status.machine, agents, names)},
          {"history_is_cut",
           health.history.size() > incidents || health.history.size() == Health::kMostIncidents}};
}

Json worker_answer(const Request& request, Queries& queries, const Status& status,
                   const Published& published, const Agents& agents, const FleetNames& names) {
  const std::string* name = parameter(request, "name");
  if (name == nullptr) throw Refusal{400, "name is required"};
  const Result<WorkerId> id = queries.find(*name);
  if (!id) throw Refusal{404, id.error().message()};
  const Explanation found = explain(queries, *id, {&status, 1});
  const Health& health = found.health;
  const auto feeding_json = [](const Feeding& feeding) -> Json {
    return {{"id", feeding.backlog.worker},
            {"messages", feeding.messages},
            {"oldest_unread_ms", in_ms(feeding.backlog.oldest_unread)}};
  };
  return {
      {"name", *name},
      {"presence", presence_json(found.presence, names)},
      {"newest", stamp_json(queries.knows(*id))},
      {"published", published_json(published, *id, names.machine)},
      {"freshest", freshest_json(found.current, names)},
      {"previous", freshest_json(found.previous, names)},
      {"busy_for_ms", health.busy.empty() ? Json() : Json(in_ms(health.busy[0].remaining))},
      {"queue", found.queue ? queue_json(*found.queue) : Json()},
      {"stuck", stuck_json(found.stuck, names)},
      {"slow", slow_json(health.slow, names)},
      {"saving", saving_json(health.saving, names)},
      {"feeds", array_of(found.feeds, feeding_json)},
      {"history", history_json(health.history, kIncidentsOfAWorker, status.machine, agents, names)},
      {"history_is_cut", health.history.size() > kIncidentsOfAWorker}};
}

Json versions_json(const FleetWaits& survey, const Status& status) {
  Json all = Json::array();
  for (const auto& letters : survey.versions.span()) {
    all.push_back({{"version", std::string(letters.span().begin(), letters.span().end())},
                   {"machines", Json::array()}});
  }
  for (const MachineStatus& one : status.machines) {
    if (const unsigned place = survey.answer_of(one.machine); place != 0 && place <= all.size())
      all[place - 1]["machines"].push_back(one.machine);
  }
  return all;
}

Json waits_answer(const Request& request, const Status& status, const Agents& agents,
                  const FleetNames& names) {
  const auto over_ms = static_cast<Time>(number(request, "over_ms", kUsuallySlowOver / kMillisecond,
                                                1, kLongestSlowOver / kMillisecond));
  Json answer{{"error", agents.trouble}};
  if (const auto& survey = agents.survey) {
    answer = survey_json(*survey, over_ms * kMillisecond, status, names.worker, names.machine);
    answer["versions"] = versions_json(*survey, status);
    answer["started_lately"] = Json::array();
    for (const MachineStatus& one : status.machines) {
      if (survey->has_started_lately(one.machine)) answer["started_lately"].push_back(one.machine);
    }
  }
  answer["history"] = array_of(agents.history, [now = Clock::now()](const Agents::Waits& one) {
    return object_of({{"age_ms", in_ms(now - one.at)},
                      {"p50_ms", rounded_ms(one.p50)},
                      {"p99_ms", rounded_ms(one.p99)}});
  });
  return answer;
}

// The workers that stand for one side of a viewport: the middle one of each equal slice.
std::vector<WorkerId> sample_axis(const Request& request, const std::string& axis,
                                  const std::vector<Member>& members) {
  const std::size_t first = std::min(number(request, axis, 0, 0, kMaxPosition), members.size());
  const std::size_t count =
      std::min(number(request, axis + "s", kMaxPosition, 1, kMaxPosition), members.size() - first);
  const std::size_t samples = std::min(number(request, "samples", 64, 1, kMaxSamples), count);
  std::vector<WorkerId> ids;
  ids.reserve(samples);
  for (std::size_t i = 0; i < samples; ++i) {
    ids.push_back(members[first + (2 * i + 1) * count / (2 * samples)].id);
  }
  return ids;
}

Json matrix_answer(const Request& request, Queries& queries, const StampHistory& history) {
  const auto members = members_by_machine(queries);
  const auto rows = sample_axis(request, "row", members);
  const auto columns = sample_axis(request, "column", members);

  // The history is read before the cells, so that a late read cannot make a cell look behind.
  const Clock::time_point now = Clock::now();
  std::vector<StampHistory::Column> past;
  past.reserve(columns.size());
  for (const WorkerId q : columns) past.push_back(history.column(q, now));

  const auto row_json = [&](WorkerId p) {
    Json::array_t cells(columns.size());
    for (std::size_t i = 0; i < columns.size(); ++i) {
      const Stamp held = queries.knows(p, columns[i]).stamp;
      if (held.known()) cells[i] = in_ms(past[i].behind(held));
    }
    return cells;
  };
  return {{"rows", rows},
          {"columns", columns},
          {"history_ms", in_ms(history.reach(now))},
          {"behind_ms", array_of(rows, row_json)}};
}

Json route(const Request& request, Queries& queries, const StampHistory& history,
           const Published& published, const Agents& agents, const Status& status,
           const FleetNames& names) {
  if (request.path == "/api/members") return members_answer(queries, status, names);
  if (request.path == "/api/fleet")
    return fleet_answer(request, queries, status, published, agents, names);
  if (request.path == "/api/waits") return waits_answer(request, status, agents, names);
  if (request.path == "/api/worker")
    return worker_answer(request, queries, status, published, agents, names);
  if (request.path == "/api/matrix") return matrix_answer(request, queries, history);
  throw Refusal{404,
                "the API has /api/members, /api/fleet, /api/waits, /api/worker and /api/matrix"};
}

Reply json_reply(int status, const Json& body) {
  // An error may quote the request, which need not be UTF-8.
  return {status, body.dump(-1, ' ', false, Json::error_handler_t::replace), "application/json"};
}

}  // namespace

Reply answer_api(const Request& request, Queries& queries, const StampHistory& history,
                 const Published& published, const Agents& agents, const FleetNames& names) {
  try {
    const Status status = queries.status();
    Json answer = route(request, queries, history, published, agents, status, names);
    answer["view"] = view_json(status, excused_machines(queries, status).size(), names);
    return json_reply(200, answer);
  } catch (const Refusal& refusal) {
    return json_reply(refusal.status, {{"error", refusal.reason}});
  }
}

}  // namespace hearsay::http
