// The calls that take something from a worker, which gives it only once.
#pragma once

#include "python.hpp"

namespace hearsay::python {

// The capsule of a worker, which these calls keep their leftovers with. It takes over the worker.
PyObject* worker_capsule(hearsay_worker* worker);

// Lets the capsule's end answer for the failures that were taken after closing.
PyObject* end_in_order(PyObject* handle);

// Makes a call on behalf of a thread, greenlet or task.
template <class Call>
auto call_as(std::uint64_t reader, Call call) {
  hearsay_call_as(reader);
  const auto result = call();
  hearsay_call_as(0);
  return result;
}

// Adds `try_receive`, `receive_now` and `outcomes`. Returns false with an exception set.
bool add_handovers(PyObject* module);

// Takes a list and a dictionary. When the result is dropped, it adds to the list the class of the
// exception on its way, or else to the dictionary where each running frame stands.
PyObject* witness(PyObject* records);

}  // namespace hearsay::python
