#include "http/api_objects.hpp"

#include "http/hearers.hpp"

namespace hearsay::http {

Json in_ms(Duration duration) {
  return duration == kUnknownAge
             ? Json()
             : Json(std::chrono::floor<std::chrono::milliseconds>(duration).count());
}

Json presence_json(const Presence& presence, const FleetNames& names) {
  return {{"id", presence.worker},
          {"incarnation", incarnation_json(presence.incarnation)},
          {"cause", name(presence.cause)},
          {"silent_for_ms", in_ms(presence.silent_for)},
          {"unheard_for_ms", in_ms(presence.unheard_for)},
          {"restarts", presence.restarts},
          {"unread", presence.unread},
          {"report_age_ms", in_ms(presence.report_age)},
          {"excused", presence.is_excused()},
          {"moved_since", names.has_moved_since(presence)}};
}

Json freshest_json(const Freshest& freshest, const FleetNames& names) {
  const auto holder_json = [&](const Holder& holder) -> Json {
    return {{"id", holder.worker},
            {"name", names.worker(holder.worker)},
            {"incarnation", incarnation_json(holder.incarnation)},
            {"stamp", stamp_json(holder.stamp)},
            {"age_ms", in_ms(holder.age)},
            {"send_count", holder.send_count},
            {"feed_age_ms", in_ms(holder.feed_age)},
            {"behind", holder.behind}};
  };
  return {{"holders", array_of(freshest.holders, holder_json)},
          {"readers", array_of(freshest.readers, holder_json)},
          {"keepers", array_of(freshest.keepers, holder_json)},
          {"lost_reader",
           freshest.lost_reader.incarnation != 0 ? holder_json(freshest.lost_reader) : Json()},
          {"machines_behind", freshest.machines_behind},
          {"reliable", freshest.coverage.reliable},
          {"doubt", name(freshest.coverage.doubt)},
          {"reliable_in_view", freshest.coverage.reliable_in_view}};
}

Json backlog_json(const Backlog& backlog, const FleetNames& names) {
  const auto feeder_json = [&](const Feeder& feeder) -> Json {
    return {
        {"id", feeder.sender}, {"name", names.worker(feeder.sender)}, {"unread", feeder.unread}};
  };
  return {{"id", backlog.worker},
          {"unread", backlog.unread},
          {"oldest_unread_ms", in_ms(backlog.oldest_unread)},
          {"growth", backlog.has_trend() ? Json(backlog.growth) : Json()},
          {"growth_per_minute", backlog.has_trend() ? Json(backlog.growth_per_minute) : Json()},
          {"report_age_ms", in_ms(backlog.report_age)},
          {"senders", backlog.senders},
          {"feeders", array_of(backlog.feeders, feeder_json)}};
}

Json crash_loop_json(const CrashLoop& loop) {
  return {{"id", loop.worker},
          {"crashes", loop.crashes},
          {"first_age_ms", in_ms(loop.first_age)},
          {"last_age_ms", in_ms(loop.last_age)}};
}

Json saving_json(const std::vector<SavingTrouble>& all, const FleetNames& names) {
  return array_of(all, [&](const SavingTrouble& one) -> Json {
    return {{"id", one.worker},
            {"obstacle", name(one.obstacle)},
            {"reason", explain(one.obstacle)},
            {"awaited",
             array_of(one.awaited, [&](MachineId id) -> Json { return names.machine(id); })}};
  });
}

Json slow_json(const std::vector<Slowness>& all, const FleetNames& names) {
  return array_of(all, [&](const Slowness& slow) -> Json {
    return {{"id", slow.receiver},         {"sender", slow.sender},
            {"holdup", name(slow.holdup)}, {"machine_name", names.machine(slow.machine)},
            {"percent", slow.percent},     {"wait_ms", in_ms(slow.wait)}};
  });
}

Json history_json(std::vector<Incident> history, std::size_t most, MachineId here,
                  const Agents& agents, const FleetNames& names) {
  history.resize(std::min(history.size(), most));
  const Duration since_1970 = std::chrono::system_clock::now().time_since_epoch();
  return array_of(history, [&](const Incident& incident) {
    Json json = {{"kind", name(incident.kind)},
                 {"id", incident.subject},
                 {"times", incident.times},
                 {"gap", marks_gap(incident, here)},
                 {"first_time_ms", in_ms(since_1970 - incident.first_age)},
                 {"time_ms", in_ms(since_1970 - incident.age)}};
    if (incident.is_about_machine()) {
      json["machine_name"] = names.machine(incident.subject);
      json["stopped"] = agents.is_a_stop(incident);
    } else {
      json["name"] = names.worker(incident.subject);
    }
    return json;
  });
}

Json stuck_json(const std::vector<StuckChannel>& all, const FleetNames& names) {
  return array_of(all, [&](const StuckChannel& channel) -> Json {
    return {{"sender", channel.sender},           {"sender_name", names.worker(channel.sender)},
            {"receiver", channel.receiver},       {"receiver_name", names.worker(channel.receiver)},
            {"obstacle", name(channel.obstacle)}, {"stuck_for_ms", in_ms(channel.stuck_for)},
            {"waiting", channel.waiting}};
  });
}

Json queue_json(const QueueStatus& queue) {
  return {{"spilled_bytes", queue.spilled_bytes},
          {"refusals", queue.refusals},
          {"stuck_channels", queue.stuck_channels},
          {"disk_wait_ms", in_ms(queue.disk_wait)}};
}

}  // namespace hearsay::http
