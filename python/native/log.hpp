// The calls of hearsay/_log.py. None waits, so the GIL keeps each log to one thread at a time.
//
// A log uses the handle that opened it. So that is passed too, which keeps it alive during the
// call, or finds it closed.
#pragma once

#include "arguments.hpp"
#include "results.hpp"

namespace hearsay::python {

inline PyObject* open_log(hearsay_worker* worker, std::uint64_t incarnation, std::uint64_t event) {
  const hearsay_stamp replaces{incarnation, event};
  hearsay_state_log* log = nullptr;
  const auto code = hearsay_worker_open_log(worker, &replaces, &log);
  return capsule<hearsay_log_destroy>(code, log);
}

inline PyObject* read_log(hearsay_queries* queries, hearsay_worker_id q,
                          std::uint64_t incarnation) {
  hearsay_state_log* log = nullptr;
  const auto code = hearsay_query_read_log(queries, q, incarnation, &log);
  return capsule<hearsay_log_destroy>(code, log);
}

inline PyObject* log_stamp(hearsay_queries* /*owner*/, hearsay_state_log* log) {
  hearsay_stamp stamp{};
  return result(hearsay_log_stamp(log, 0, &stamp), stamp);
}

inline PyObject* append_record(hearsay_worker* /*owner*/, hearsay_state_log* log,
                               const Payload& record) {
  return result(hearsay_log_append(log, record.view.buf, record.view.len, 0));
}

inline PyObject* commit_log(hearsay_worker* /*owner*/, hearsay_state_log* log) {
  hearsay_stamp stamp{};
  return result(hearsay_log_commit(log, &stamp), stamp);
}

template <auto Step>
PyObject* rewrite(hearsay_worker* /*owner*/, hearsay_state_log* log) {
  return result(Step(log));
}

}  // namespace hearsay::python
