#include "c/answer.hpp"
#include "c/boundary.hpp"
#include "c/convert.hpp"
#include "client/resuming.hpp"

using namespace hearsay;
using namespace hearsay::c;

namespace {

const hearsay_state* release(State state) {
  Answer memory;
  const bool has_bytes = !state.bytes.empty();
  return memory.release(hearsay_state{
      .worker = state.worker,
      .stamp = to_c(state.stamp),
      .bytes = has_bytes
                   ? memory.list_in_place(std::move(state.bytes), [](std::byte one) { return one; })
                   : nullptr,
      .size = state.size,
      .source = state.source,
      .copies = state.copies,
      .newer = to_c(state.newer),
      .out_of_reach = state.out_of_reach,
      .kept_on = memory.list(state.kept_on, [](MachineId one) { return one; }),
      .kept_on_count = state.kept_on.size(),
      .incarnations = memory.list(state.incarnations, [](Incarnation one) { return one; }),
      .incarnation_count = state.incarnations.size(),
      .obstacle = static_cast<hearsay_state_obstacle>(state.obstacle),
      .awaited = memory.list(state.awaited, [](MachineId one) { return one; }),
      .awaited_count = state.awaited.size()});
}

}  // namespace

hearsay_code hearsay_worker_hold(hearsay_worker* worker, hearsay_worker_id q, hearsay_stamp stamp) {
  return guard([&] { return object(worker)->hold(q, {stamp.incarnation, stamp.event}); });
}

hearsay_code hearsay_worker_resume(hearsay_worker* worker, int64_t timeout_ns,
                                   const hearsay_state** state) {
  return guard([&] {
    return object(worker)->resume(deadline(timeout_ns)).map([&](State&& found) {
      *state = release(std::move(found));
    });
  });
}

hearsay_code hearsay_worker_begin_resume(hearsay_worker* worker, hearsay_snapshot** snapshot) {
  return guard([&] { return hand_over(begin_resume(*object(worker)), snapshot); });
}

hearsay_code hearsay_worker_publish(hearsay_worker* worker, const void* state, size_t size,
                                    hearsay_stamp* stamp) {
  return guard([&] {
    return store(object(worker)->publish({static_cast<const std::byte*>(state), size}), stamp);
  });
}

hearsay_code hearsay_worker_wait_for_copies(hearsay_worker* worker, hearsay_stamp version,
                                            int64_t timeout_ns) {
  return guard([&] {
    return object(worker)->wait_for_copies({version.incarnation, version.event},
                                           deadline(timeout_ns));
  });
}

hearsay_code hearsay_query_fetch(hearsay_queries* queries, hearsay_worker_id q,
                                 uint64_t incarnation, int64_t timeout_ns,
                                 const hearsay_state** state) {
  return guard([&] {
    return object(queries)->fetch(q, deadline(timeout_ns), {incarnation}).map([&](State&& found) {
      *state = release(std::move(found));
    });
  });
}

hearsay_code hearsay_snapshot_open(hearsay_queries* queries, const hearsay_worker_id* workers,
                                   size_t count, uint64_t incarnation,
                                   hearsay_snapshot** snapshot) {
  return guard([&] {
    return hand_over(object(queries)->snapshot(kNever, {{workers, count}, incarnation}), snapshot);
  });
}

hearsay_code hearsay_snapshot_open_without_bytes(hearsay_queries* queries,
                                                 const hearsay_worker_id* workers, size_t count,
                                                 uint64_t incarnation,
                                                 hearsay_snapshot** snapshot) {
  return guard([&] {
    const SnapshotOptions options{{workers, count}, incarnation, false};
    return hand_over(object(queries)->snapshot(kNever, options), snapshot);
  });
}

hearsay_code hearsay_snapshot_next(hearsay_snapshot* snapshot, int64_t timeout_ns,
                                   const hearsay_state** state) {
  return guard([&]() -> Result<> {
    Result<std::optional<State>> next = object(snapshot)->next(deadline(timeout_ns));
    if (!next) return fail(std::move(next.error()));
    if (!*next) return fail(Errc::empty, "each worker has had its turn");
    *state = release(std::move(**next));
    return {};
  });
}

void hearsay_snapshot_destroy(hearsay_snapshot* snapshot) { delete object(snapshot); }
