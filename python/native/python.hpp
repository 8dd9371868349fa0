// Python's stable ABI, so that one wheel serves Python 3.11 and every later version.
#pragma once

#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <hearsay/hearsay.h>

#include <memory>

namespace hearsay::python {

// A `PyObject*` that a function returns is a new reference, or null with an exception set.
struct Release {
  // Once the interpreter is exiting, this may be a daemon thread that is being ended in the middle
  // of a call, and so has no GIL.
  void operator()(PyObject* object) const {
    if (Py_IsInitialized() != 0) Py_DECREF(object);
  }
};
using Owned = std::unique_ptr<PyObject, Release>;

inline PyObject* none() { return Py_NewRef(Py_None); }

// Not a scope guard: at the interpreter's exit, taking the GIL back ends a daemon thread by
// unwinding its stack, which would abort the process from inside a destructor.
template <class Call>
hearsay_code without_gil(Call call) {
  PyThreadState* state = PyEval_SaveThread();
  const hearsay_code code = call();
  PyEval_RestoreThread(state);
  return code;
}

// Sets the exception that stands for `code`, and returns null.
PyObject* raise(hearsay_code code, const char* message = hearsay_last_error());

}  // namespace hearsay::python
