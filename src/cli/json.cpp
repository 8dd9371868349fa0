#include "cli/json.hpp"

#include <fmt/format.h>

namespace hearsay::cli {

void print_json(const Json& value) {
  // Paths need not be UTF-8.
  fmt::print("{}\n", value.dump(-1, ' ', false, Json::error_handler_t::replace));
}

Json milliseconds(Duration duration) {
  if (duration == kUnknownAge) return {};
  return static_cast<double>(std::chrono::round<std::chrono::microseconds>(duration).count()) / 1e3;
}

Json coverage_json(const Coverage& coverage) {
  return object_of({{"machines_heard", coverage.machines_heard},
                    {"machines", coverage.machines},
                    {"agent_age_ms", milliseconds(coverage.agent_age)},
                    {"reliable", coverage.reliable},
                    {"reliable_in_view", coverage.reliable_in_view},
                    {"doubt", name(coverage.doubt)}});
}

Json presence_json(const Names& names, const Presence& presence) {
  return object_of({{"worker", names.worker(presence.worker)},
                    {"machine", names.home_of(presence.worker)},
                    {"incarnation", incarnation_json(presence.incarnation)},
                    {"cause", name(presence.cause)},
                    {"silent_for_ms", milliseconds(presence.silent_for)},
                    {"unheard_for_ms", milliseconds(presence.unheard_for)},
                    {"report_age_ms", milliseconds(presence.report_age)},
                    {"moved_since", names.has_moved_since(presence)},
                    {"restarts", presence.restarts},
                    {"unread", presence.unread},
                    {"optional", presence.optional}});
}

Json freshest_json(const Names& names, const Freshest& answer) {
  const auto holder_json = [&](const Holder& holder) {
    return object_of({{"worker", names.worker(holder.worker)},
                      {"machine", names.home_of(holder.worker)},
                      {"incarnation", incarnation_json(holder.incarnation)},
                      {"stamp", stamp_json(holder.stamp)},
                      {"send_count", holder.send_count},
                      {"age_ms", milliseconds(holder.age)},
                      {"feed_age_ms", milliseconds(holder.feed_age)},
                      {"behind", holder.behind}});
  };
  return object_of(
      {{"holders", array_of(answer.holders, holder_json)},
       {"readers", array_of(answer.readers, holder_json)},
       {"keepers", array_of(answer.keepers, holder_json)},
       {"lost_reader",
        answer.lost_reader.incarnation != 0 ? holder_json(answer.lost_reader) : Json()},
       {"earlier", incarnation_json(answer.earlier)},
       {"machines_behind", answer.machines_behind},
       {"reliable", answer.coverage.reliable},
       {"reliable_in_view", answer.coverage.reliable_in_view}});
}

Json state_json(const Names& names, const std::string& worker, const State& state) {
  return {{"worker", worker},
          {"stamp", stamp_json(state.stamp)},
          {"bytes", state.bytes.size()},
          {"source", state.stamp.known() ? Json(names.machine(state.source)) : Json()},
          {"copies", state.copies},
          {"newer", stamp_json(state.newer)},
          {"out_of_reach", state.out_of_reach},
          {"obstacle", name(state.obstacle)},
          {"awaited", names.machines(state.awaited)},
          {"incarnations", array_of(state.incarnations, incarnation_json)},
          {"hex", fmt::format("{:02x}", fmt::join(state.bytes, ""))}};
}

Json queue_json(const Names& names, const QueueStatus& queue) {
  return {{"worker", names.worker(queue.worker)},
          {"unread", queue.unread},
          {"oldest_unread_ms", milliseconds(queue.oldest_unread)},
          {"disk_wait_ms", milliseconds(queue.disk_wait)},
          {"spilled_bytes", queue.spilled_bytes},
          {"send_buffer_bytes", queue.send_buffer_bytes},
          {"refusals", queue.refusals},
          {"stuck_channels", queue.stuck_channels}};
}

Json stuck_json(const Names& names, const StuckChannel& channel) {
  return {{"sender", names.worker(channel.sender)},
          {"receiver", names.worker(channel.receiver)},
          {"obstacle", name(channel.obstacle)},
          {"stuck_for_ms", milliseconds(channel.stuck_for)},
          {"waiting", channel.waiting}};
}

}  // namespace hearsay::cli
