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

// Gives `take` some of the records that have come. False at the end. An error after the first
// record is left to the next call, which meets it again.
inline PyObject* read_records(hearsay_queries* /*owner*/, hearsay_state_log* log, PyObject* take) {
  constexpr std::size_t kMostBytes = 64 << 10;
  constexpr std::size_t kBytesOfAnObject = 40;
  for (std::size_t bytes = 0; bytes < kMostBytes;) {
    const void* record = nullptr;
    std::size_t size = 0;
    const auto code = hearsay_log_next(log, 0, &record, &size);
    if (code != HEARSAY_OK && bytes != 0) break;
    if (code != HEARSAY_OK) return code == HEARSAY_EMPTY ? to_python(false) : raise(code);
    const Owned copy(
        PyBytes_FromStringAndSize(static_cast<const char*>(record), static_cast<Py_ssize_t>(size)));
    if (!copy || !Owned(PyObject_CallFunctionObjArgs(take, copy.get(), nullptr))) return nullptr;
    bytes += size + kBytesOfAnObject;
  }
  return to_python(true);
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
