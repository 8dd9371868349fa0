#include "c/answer.hpp"
#include "c/boundary.hpp"
#include "c/convert.hpp"

using namespace hearsay;
using namespace hearsay::c;

namespace {

FreshestOptions from_c(const hearsay_freshest_options* options) {
  if (options == nullptr) return {};
  return {{options->exclude, options->exclude_count},
          options->previous_incarnation,
          options->incarnation};
}

}  // namespace

hearsay_code hearsay_observer_open(const char* fleet, const char* machine, int64_t timeout_ns,
                                   hearsay_observer** observer) {
  return guard([&]() -> Result<> {
    if (fleet == nullptr) return fail(Errc::invalid_argument, "the fleet file's path is null");
    return hand_over(Observer::open({.fleet = fleet,
                                     .machine = machine == nullptr ? "" : machine,
                                     .timeout = timeout(timeout_ns)}),
                     observer);
  });
}

void hearsay_observer_destroy(hearsay_observer* observer) { delete object(observer); }

hearsay_queries* hearsay_observer_queries(hearsay_observer* observer) {
  return handle<hearsay_queries>(object(observer));
}

hearsay_stamp hearsay_query_knows(hearsay_queries* queries, hearsay_worker_id q) {
  return to_c(object(queries)->knows(q));
}

hearsay_claim hearsay_query_knows_that(hearsay_queries* queries, hearsay_worker_id p,
                                       hearsay_worker_id q) {
  return to_c(object(queries)->knows(p, q));
}

hearsay_code hearsay_query_freshest(hearsay_queries* queries, hearsay_worker_id q,
                                    const hearsay_freshest_options* options,
                                    hearsay_freshest* answer) {
  return guard([&] { *answer = to_c(object(queries)->freshest(q, from_c(options))); });
}

hearsay_code hearsay_query_freshest_all(hearsay_queries* queries,
                                        const hearsay_freshest_options* options,
                                        const hearsay_freshest_all** answer) {
  return guard([&] {
    Answer memory;
    auto all = object(queries)->freshest_all(from_c(options));
    const std::size_t count = all.size();
    *answer =
        memory.release(hearsay_freshest_all{memory.list_in_place(std::move(all), kToC), count});
  });
}

hearsay_code hearsay_query_freshest_exact(hearsay_queries* queries, hearsay_worker_id q,
                                          const hearsay_freshest_options* options,
                                          int64_t timeout_ns,
                                          const hearsay_exact_freshest** answer) {
  return guard([&] {
    return object(queries)
        ->freshest_exact(q, deadline(timeout_ns), from_c(options))
        .map([&](const ExactFreshest& exact) {
          Answer memory;
          *answer = memory.release(hearsay_exact_freshest{
              to_c(exact.answer), memory.list(exact.unanswered, kToC), exact.unanswered.size()});
        });
  });
}

hearsay_code hearsay_query_silent(hearsay_queries* queries, int64_t threshold_ns,
                                  hearsay_silence kind, const hearsay_silent** answer) {
  return guard([&] {
    Answer memory;
    const Silent silent =
        object(queries)->silent(timeout(threshold_ns), static_cast<Silence>(kind));
    *answer = memory.release(hearsay_silent{memory.list(silent.workers, kToC),
                                            silent.workers.size(), to_c(silent.coverage)});
  });
}

hearsay_presence hearsay_query_presence(hearsay_queries* queries, hearsay_worker_id q) {
  return to_c(object(queries)->presence(q));
}

hearsay_code hearsay_query_known_by(hearsay_queries* queries, const hearsay_worker_id* group,
                                    size_t group_count, hearsay_worker_id q,
                                    const hearsay_known_by** answer) {
  return guard([&] {
    Answer memory;
    const KnownBy known = object(queries)->known_by({group, group_count}, q);
    *answer = memory.release(hearsay_known_by{.least = to_c(known.least),
                                              .most = to_c(known.most),
                                              .lagging = memory.list(known.lagging, kToC),
                                              .lagging_count = known.lagging.size(),
                                              .coverage = to_c(known.coverage),
                                              .age_ns = known.age.count()});
  });
}

hearsay_code hearsay_query_find(hearsay_queries* queries, const char* name, hearsay_worker_id* id) {
  return guard([&]() -> Result<WorkerId> {
    if (name == nullptr) return fail(Errc::invalid_argument, "the worker's name is null");
    return store(object(queries)->find(name), id);
  });
}

hearsay_coverage hearsay_query_coverage(hearsay_queries* queries) {
  return to_c(object(queries)->coverage());
}

hearsay_code hearsay_query_status(hearsay_queries* queries, const hearsay_status** answer) {
  return guard([&] {
    Answer memory;
    const Status status = object(queries)->status();
    const auto* metrics = memory.list(status.metrics, [&](const Metric& metric) {
      return hearsay_metric{memory.text(metric.name), memory.text(metric.help), metric.is_counter,
                            metric.value};
    });
    *answer = memory.release(
        hearsay_status{.machine = status.machine,
                       .state = static_cast<hearsay_agent_state>(status.state),
                       .pid = status.pid,
                       .coverage = to_c(status.coverage),
                       .event_resolution_ns = status.event_resolution.count(),
                       .waiting_for = memory.list(status.waiting_for, kToC),
                       .waiting_for_count = status.waiting_for.size(),
                       .links = memory.list(status.links, kToC),
                       .link_count = status.links.size(),
                       .machines = memory.list(status.machines, kToC),
                       .machine_count = status.machines.size(),
                       .queues = memory.list(status.queues, kToC),
                       .queue_count = status.queues.size(),
                       .stuck = memory.list(status.stuck, kToC),
                       .stuck_count = status.stuck.size(),
                       .metrics = metrics,
                       .metric_count = status.metrics.size(),
                       .version = memory.text(status.version),
                       .state_obstacle = static_cast<hearsay_state_obstacle>(status.state_obstacle),
                       .state_awaited = memory.list(status.state_awaited, kToC),
                       .state_awaited_count = status.state_awaited.size()});
  });
}

hearsay_code hearsay_watch_open(hearsay_queries* queries, hearsay_watch** watch) {
  return guard([&] { return hand_over(object(queries)->watch(), watch); });
}

void hearsay_watch_destroy(hearsay_watch* watch) { delete object(watch); }

hearsay_code hearsay_watch_try_next(hearsay_watch* watch, hearsay_change* change) {
  return guard([&]() -> Result<> {
    const auto next = object(watch)->try_next();
    if (!next) return fail(Errc::empty);
    *change = to_c(*next);
    return {};
  });
}

hearsay_code hearsay_watch_next(hearsay_watch* watch, int64_t timeout_ns, hearsay_change* change) {
  return guard([&] { return store(object(watch)->next(deadline(timeout_ns)), change); });
}

int hearsay_watch_fd(const hearsay_watch* watch) { return object(watch)->fd(); }
