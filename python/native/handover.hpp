// The calls that take something from a worker, which gives it only once.
#pragma once

#include "python.hpp"

namespace hearsay::python {

// The capsule of a worker, which these calls keep their leftovers with. It takes over the worker.
PyObject* worker_capsule(hearsay_worker* worker);

// Adds `try_receive`, `receive_now` and `outcomes`. Returns false with an exception set.
bool add_handovers(PyObject* module);

}  // namespace hearsay::python
