#include <hearsay/hearsay.h>

#include <memory>

#include "bench/interfaces/probe.hpp"

namespace hearsay::bench {
namespace {

constexpr std::int64_t kTimeout = Duration(Probe::kPatience).count();

using Handle = std::unique_ptr<hearsay_worker, decltype(&hearsay_worker_destroy)>;

Handle open(const Scene& scene) {
  hearsay_worker* worker = nullptr;
  if (hearsay_worker_open(scene.fleet.c_str(), "w0", HEARSAY_CONFIRM_ONE_AT_A_TIME, kTimeout,
                          &worker) != HEARSAY_OK) {
    throw Failure(hearsay_last_error());
  }
  return {worker, hearsay_worker_destroy};
}

// Makes a call whose answer the caller must free, and judges that answer.
template <class Answer, class Call, class Judge>
bool ask(Call call, Judge judge) {
  const Answer* answer = nullptr;
  const bool right = call(&answer) == HEARSAY_OK && judge(*answer);
  hearsay_free(answer);
  return right;
}

Stamp to_stamp(hearsay_stamp stamp) { return {stamp.incarnation, stamp.event}; }

void time_lists(Probe& probe, hearsay_queries* queries) {
  const Scene& scene = probe.scene;
  probe.time("freshest_all", [&] {
    return ask<hearsay_freshest_all>(
        [&](auto out) { return hearsay_query_freshest_all(queries, nullptr, out); },
        [&](auto& all) {
          return all.count == scene.workers &&
                 all.items[scene.ghost].readers.items[0].worker == scene.reader;
        });
  });
  const auto silent = [&](std::int64_t threshold, std::size_t count) {
    return ask<hearsay_silent>(
        [&](auto out) {
          return hearsay_query_silent(queries, threshold, HEARSAY_SILENCE_LIFE, out);
        },
        [&](auto& list) {
          return list.count == count && (count > 1 || list.workers[0].worker == scene.ghost);
        });
  };
  probe.time("silent", [&] { return silent(HEARSAY_SECOND, 1); });
  probe.time("silent, listing all", [&] { return silent(0, scene.workers); });
  probe.time("known_by", [&] {
    return ask<hearsay_known_by>(
        [&](auto out) {
          return hearsay_query_known_by(queries, &scene.reader, 1, scene.ghost, out);
        },
        [&](auto& known) { return to_stamp(known.least) == probe.ghost_stamp; });
  });
  probe.time("members", [&] {
    return ask<hearsay_members>([&](auto out) { return hearsay_query_members(queries, out); },
                                [&](auto& members) { return members.count == scene.workers; });
  });
  probe.time("health", [&] {
    return ask<hearsay_health>([&](auto out) { return hearsay_query_health(queries, out); },
                               [](auto& health) { return health.backlog_count == 0; });
  });
  probe.time("status", [&] {
    return ask<hearsay_status>(
        [&](auto out) { return hearsay_query_status(queries, out); },
        [&](auto& status) { return status.machine_count == scene.machines; });
  });
}

void time_queries(Probe& probe, hearsay_queries* queries) {
  const Scene& scene = probe.scene;
  probe.time("knows(q)", [&] {
    const WorkerId q = probe.anyone();
    return hearsay_query_knows(queries, q).incarnation != 0 || q != scene.echo;
  });
  probe.time("knows(p, q)", [&] {
    return to_stamp(hearsay_query_knows_that(queries, probe.anyone(), scene.ghost).stamp) <=
           probe.ghost_stamp;
  });
  probe.time("freshest", [&] {
    const WorkerId q = probe.anyone();
    hearsay_freshest answer;
    return hearsay_query_freshest(queries, q, nullptr, &answer) == HEARSAY_OK &&
           answer.subject == q &&
           (q != scene.ghost || answer.readers.items[0].worker == scene.reader);
  });
  probe.time("presence", [&] {
    return hearsay_query_presence(queries, scene.ghost).cause == HEARSAY_CAUSE_CRASHED;
  });
  const std::string last_name = fmt::format("w{}", scene.workers - 1);
  probe.time("find", [&] {
    hearsay_worker_id id = 0;
    return hearsay_query_find(queries, last_name.c_str(), &id) == HEARSAY_OK &&
           id == scene.workers - 1;
  });
  probe.time("coverage",
             [&] { return hearsay_query_coverage(queries).machines == scene.machines; });
  probe.time("watch", [&] {
    hearsay_watch* watch = nullptr;
    hearsay_change change;
    const bool calm = hearsay_watch_open(queries, &watch) == HEARSAY_OK &&
                      hearsay_watch_try_next(watch, &change) == HEARSAY_EMPTY;
    hearsay_watch_destroy(watch);
    return calm;
  });
}

void time_state(Probe& probe, hearsay_worker* worker) {
  const Scene& scene = probe.scene;
  hearsay_queries* queries = hearsay_worker_queries(worker);
  hearsay_stamp version{};
  const auto publish = [&] {
    return hearsay_worker_publish(worker, probe.state().data(), probe.state().size(), &version) ==
           HEARSAY_OK;
  };
  const auto is_whole = [&](const hearsay_state& state) {
    return std::string_view(static_cast<const char*>(state.bytes), state.size) == probe.state();
  };
  probe.time("hold", [&] {
    return hearsay_worker_hold(worker, scene.echo, hearsay_query_knows(queries, scene.echo)) ==
           HEARSAY_OK;
  });
  probe.time("publish", publish);
  probe.time("publish and wait for copies", [&] {
    return publish() && hearsay_worker_wait_for_copies(worker, version, kTimeout) == HEARSAY_OK;
  });
  probe.time("fetch", [&] {
    return ask<hearsay_state>(
        [&](auto out) { return hearsay_query_fetch(queries, scene.echo, 0, kTimeout, out); },
        is_whole);
  });
  probe.time("snapshot", [&] {
    hearsay_snapshot* snapshot = nullptr;
    if (hearsay_snapshot_open(queries, nullptr, 0, 0, &snapshot) != HEARSAY_OK) return false;
    std::size_t whole = 0;
    const auto next = [&](auto out) { return hearsay_snapshot_next(snapshot, kTimeout, out); };
    for (std::size_t turn = 0; turn < scene.workers; ++turn)
      whole += ask<hearsay_state>(next, is_whole) ? 1 : 0;
    hearsay_snapshot_destroy(snapshot);
    return whole == scene.workers - 1;
  });
}

}  // namespace

void time_c_calls(Probe& probe) {
  probe.time("open and close",
             [&] { return hearsay_worker_close(open(probe.scene).get(), kTimeout) == HEARSAY_OK; });

  const Handle handle = open(probe.scene);
  hearsay_worker* worker = handle.get();
  hearsay_message message;
  probe.time_messages(
      [&](WorkerId peer, std::string_view payload) {
        return hearsay_worker_send(worker, peer, payload.data(), payload.size(), kTimeout,
                                   nullptr) == HEARSAY_OK;
      },
      [&](std::string_view expected) {
        return hearsay_worker_receive(worker, kTimeout, &message) == HEARSAY_OK &&
               std::string_view(static_cast<const char*>(message.payload), message.size) ==
                   expected &&
               hearsay_worker_confirm(worker, message.id) == HEARSAY_OK;
      },
      [&] { return hearsay_worker_flush(worker, kTimeout) == HEARSAY_OK; });
  probe.time_copies(
      [&](const auto& peers, std::string_view payload) {
        std::array<hearsay_sent, 3> sent{};
        return hearsay_worker_send_to_all(worker, peers.data(), sent.size(), payload.data(),
                                          payload.size(), kTimeout, HEARSAY_FOREVER,
                                          sent.data()) == HEARSAY_OK;
      },
      [&] { return hearsay_worker_flush(worker, kTimeout) == HEARSAY_OK; });
  probe.time("empty try_receive",
             [&] { return hearsay_worker_try_receive(worker, &message) == HEARSAY_EMPTY; });
  probe.time("outcomes", [&] {
    return ask<hearsay_outcomes>(
        [&](auto out) { return hearsay_worker_outcomes(worker, out); },
        [](auto& all) { return all.count == 0 || all.items[0].fate == HEARSAY_DELIVERED; });
  });
  probe.time("stats", [&] { return hearsay_worker_stats(worker).unread == 0; });
  time_queries(probe, hearsay_worker_queries(worker));
  time_lists(probe, hearsay_worker_queries(worker));
  probe.time("busy_for", [&] { return hearsay_worker_busy_for(worker, 0) == HEARSAY_OK; });
  time_state(probe, worker);
  hearsay_stamp last{};
  probe.time("tick", [&] {
    const Stamp before = to_stamp(last);
    return hearsay_worker_tick(worker, &last) == HEARSAY_OK && before < to_stamp(last);
  });
  if (hearsay_worker_close(worker, kTimeout) != HEARSAY_OK) throw Failure(hearsay_last_error());
}

}  // namespace hearsay::bench
