// The calls that take something from a worker, which gives it only once.
#pragma once

#include <string>

#include "python.hpp"

namespace hearsay::python {

// The capsule of a worker, which these calls keep their leftovers with. It takes over the worker.
PyObject* worker_capsule(hearsay_worker* worker);

// The words of the last flush of that capsule's worker that failed with `undelivered`.
std::string& flush_failure_of(PyObject* handle);

// Adds `try_receive`, `receive_now`, `take_reply` and `outcomes`. Returns false with an exception
// set.
bool add_handovers(PyObject* module);

}  // namespace hearsay::python
