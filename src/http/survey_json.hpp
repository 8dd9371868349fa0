// A survey of waits as JSON, for `hearsay slow` and the dashboard alike.
#pragma once

#include <hearsay/status.hpp>

#include "http/json.hpp"
#include "ipc/slow_causes.hpp"

namespace hearsay::http {

inline double rounded_ms(double seconds) { return std::round(seconds * 1e6) / 1e3; }
inline double rounded_percent(double share) { return std::round(share * 1e5) / 1e3; }

inline Json stages_json(const ByStage<double>& stages) {
  Json json;
  for (std::size_t stage = 0; stage < kWaitStages; ++stage)
    json[kStageNames[stage].name] = rounded_ms(stages[stage]);
  return json;
}

// `worker` and `machine` give the name of an id.
template <class Worker, class Machine>
Json cause_json(const SlowCause& cause, const Worker& worker, const Machine& machine) {
  constexpr std::array kKinds{"worker", "machine", "link", "way"};
  const auto [first, second, kind] = cause.place;
  Json json{{"kind", kKinds.at(static_cast<std::size_t>(kind))}};
  if (kind == WaitPlace::Kind::worker) {
    json["worker"] = worker(first);
    json["worker_id"] = first;
  } else {
    json["machines"].push_back(machine(static_cast<MachineId>(first)));
    if (kind != WaitPlace::Kind::machine) json["machines"].push_back(machine(second));
  }
  json["stage"] = kStageNames.at(static_cast<std::size_t>(cause.stage)).name;
  json["percent"] = rounded_percent(cause.share);
  json["delay_ms"] = rounded_ms(static_cast<double>(cause.delay) / kSecond);
  return json;
}

template <class Worker, class Machine>
Json survey_json(const FleetWaits& survey, Time over, const Status& status, const Worker& worker,
                 const Machine& machine) {
  const SlowCauses found(survey, over);
  const WaitTable& table = survey.table;
  const auto quantile = [&](double share) {
    return table.messages() > 0 ? Json(rounded_ms(table.quantile(share))) : Json();
  };
  Json lacking = Json::array();
  for (const MachineStatus& one : status.machines) {
    if (survey.answer_of(one.machine) == 0) lacking.push_back(machine(one.machine));
  }
  return {{"seconds", kSurveyedSeconds},
          {"messages", std::llround(table.messages())},
          {"p50_ms", quantile(0.5)},
          {"p99_ms", quantile(0.99)},
          {"over_ms", found.over / kMillisecond},
          {"percent_over", rounded_percent(found.slow_share)},
          {"typical_ms", stages_json(table.typical())},
          {"slowest_ms", stages_json(table.slowest())},
          {"causes", array_of(found.causes,
                              [&](const auto& one) { return cause_json(one, worker, machine); })},
          {"causes_cut", found.is_cut},
          {"machines", status.machines.size()},
          {"lacking", std::move(lacking)}};
}

}  // namespace hearsay::http
