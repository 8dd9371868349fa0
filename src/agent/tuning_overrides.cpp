#include "agent/tuning_overrides.hpp"

#include <charconv>
#include <map>
#include <variant>

#include "base/error.hpp"
#include "fleet/text.hpp"
#include "fleet/units.hpp"

namespace hearsay::agent {
namespace {

using TuningField = std::variant<Time*, double*, std::size_t*, bool*>;

std::map<std::string_view, TuningField> fields_of(Tuning& all) {
  NetworkTuning& tuning = all.network;
  return {{"resumption_delay", &all.transport.resumption_delay},
          {"resumption_round", &all.transport.resumption_round},
          {"most_contacts", &all.residents.most_contacts},
          {"standing_time", &tuning.links.standing_time},
          {"harmless_stall", &tuning.links.harmless_stall},
          {"frames_per_core", &tuning.cpu.frames_per_core},
          {"most_assured_frames", &tuning.cpu.most_assured_frames},
          {"busy_share", &tuning.cpu.busy_share},
          {"stolen_share", &tuning.cpu.stolen_share},
          {"throttling_stall", &tuning.cpu.throttling_stall},
          {"throttled_busy_share", &tuning.cpu.throttled_busy_share},
          {"handicap_share", &tuning.cpu.handicap_share},
          {"handicap_delay", &tuning.cpu.handicap_delay},
          {"least_idle_cores", &tuning.cpu.least_idle_cores},
          {"idle_cores_for_wake_ups", &tuning.cpu.idle_cores_for_wake_ups},
          {"frames_per_round_trip", &tuning.cpu.frames_per_round_trip},
          {"frame_share", &tuning.cpu.frame_share},
          {"cheapest_frame", &tuning.cpu.cheapest_frame},
          {"shortest_slot", &tuning.pace.shortest_slot},
          {"longest_slot", &tuning.pace.longest_slot},
          {"most_at_once", &tuning.pace.most_at_once},
          {"read_between_from", &tuning.pace.read_between_from},
          {"read_after", &tuning.pace.read_after},
          {"latest_read", &tuning.pace.latest_read},
          {"rounds_from", &tuning.pace.rounds_from},
          {"worker_lead", &tuning.pace.worker_lead},
          {"read_lead", &tuning.pace.read_lead},
          {"finest_grain", &tuning.pace.finest_grain},
          {"coarsest_grain", &tuning.pace.coarsest_grain},
          {"least_wake_slack", &tuning.pace.least_wake_slack},
          {"most_wake_slack", &tuning.pace.most_wake_slack},
          {"longest_round", &tuning.pace.longest_round},
          {"rounds_left_asleep", &tuning.pace.rounds_left_asleep},
          {"largest_mesh", &tuning.shape.largest_mesh},
          {"largest_square", &tuning.shape.largest_square},
          {"largest_cube", &tuning.shape.largest_cube},
          {"rotate", &tuning.routes.rotate},
          {"answer_within", &tuning.routes.answer_within},
          {"kept_bytes", &tuning.routes.kept_bytes},
          {"direct_segments", &tuning.routes.direct_segments}};
}

Result<> assign_tuning(Time* field, std::string_view text) {
  const Result<Duration> value = parse_duration(text);
  if (!value) return fail(value.error());
  if (*value < std::chrono::microseconds(10) || *value > std::chrono::seconds(1))
    return fail(Errc::bad_config, "use 10us to 1s");
  *field = value->count();
  return {};
}

template <class Number>
Result<> assign_tuning(Number* field, std::string_view text) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || !(value >= 0 && value <= 1e9))
    return fail(Errc::bad_config, "use a number from 0 to 1e9");
  *field = static_cast<Number>(value);
  return {};
}

}  // namespace

Result<Tuning> parse_tuning(std::string_view list) {
  Tuning tuning;
  const auto fields = fields_of(tuning);
  while (!list.empty()) {
    const std::string_view item = list.substr(0, list.find(','));
    list.remove_prefix(std::min(item.size() + 1, list.size()));
    const std::size_t equals = item.find('=');
    const auto field = fields.find(trim(item.substr(0, equals)));
    Result<> assigned = fail(Errc::bad_config, "expected a known name, = and a value");
    if (field != fields.end() && equals != std::string_view::npos) {
      const std::string_view value = trim(item.substr(equals + 1));
      assigned = std::visit([&](auto* to) { return assign_tuning(to, value); }, field->second);
    }
    if (!assigned) {
      return fail(Errc::bad_config, std::string(kTuningVariable) + ": " + quote(item) + ": " +
                                        assigned.error().detail);
    }
  }
  return tuning;
}

}  // namespace hearsay::agent
