#include "client/log.hpp"

#include "c/boundary.hpp"
#include "c/convert.hpp"

template <>
struct hearsay::c::Behind<hearsay_state_log> : std::type_identity<OpenLog> {};

using namespace hearsay;
using namespace hearsay::c;

static_assert(HEARSAY_MOST_RECORD_BYTES == StateLog::kMostRecordBytes);

hearsay_code hearsay_worker_open_log(hearsay_worker* worker, const hearsay_stamp* replaces,
                                     hearsay_state_log** log) {
  const Stamp stamp = replaces != nullptr ? Stamp{replaces->incarnation, replaces->event} : Stamp();
  return guard([&] { return hand_over(OpenLog::to_write(*object(worker), stamp), log); });
}

hearsay_code hearsay_query_read_log(hearsay_queries* queries, hearsay_worker_id q,
                                    uint64_t incarnation, hearsay_state_log** log) {
  return guard(
      [&] { return hand_over(OpenLog::to_read(*object(queries), q, {incarnation}), log); });
}

void hearsay_log_destroy(hearsay_state_log* log) { delete object(log); }

hearsay_code hearsay_log_stamp(hearsay_state_log* log, int64_t timeout_ns, hearsay_stamp* stamp) {
  return guard([&] {
    const Result<> found = object(log)->find_commit(deadline(timeout_ns));
    return store(found.map([&] { return object(log)->stamp(); }), stamp);
  });
}

hearsay_code hearsay_log_next(hearsay_state_log* log, int64_t timeout_ns, const void** record,
                              size_t* size) {
  return guard([&]() -> Result<> {
    Result<std::optional<Bytes>> next = object(log)->next(deadline(timeout_ns));
    if (!next) return fail(std::move(next.error()));
    if (!*next) return fail(Errc::empty, "the log has no more records");
    *record = (*next)->data();
    *size = (*next)->size();
    return {};
  });
}

hearsay_code hearsay_log_append(hearsay_state_log* log, const void* record, size_t size,
                                int64_t timeout_ns) {
  return guard([&] {
    return object(log)->append({static_cast<const std::byte*>(record), size}, deadline(timeout_ns));
  });
}

hearsay_code hearsay_log_commit(hearsay_state_log* log, hearsay_stamp* stamp) {
  return guard([&] { return store(object(log)->commit(), stamp); });
}

bool hearsay_log_wants_rewrite(const hearsay_state_log* log) {
  return object(log)->wants_rewrite();
}

hearsay_code hearsay_log_begin_rewrite(hearsay_state_log* log) {
  return guard([&] { return object(log)->begin_rewrite(); });
}

hearsay_code hearsay_log_end_rewrite(hearsay_state_log* log) {
  return guard([&] { return object(log)->end_rewrite(); });
}
