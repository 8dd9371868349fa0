// What a call of the C API gives Python.
#pragma once

#include "arguments.hpp"
#include "values.hpp"

namespace hearsay::python {

template <class Value>
PyObject* result(hearsay_code code, const Value& value) {
  return code == HEARSAY_OK ? to_python(value) : raise(code);
}

inline PyObject* result(hearsay_code code) { return code == HEARSAY_OK ? none() : raise(code); }

// An exception costs several times a whole send, so the usual "not yet" is None instead.
template <class Value>
PyObject* result_unless(hearsay_code not_yet, hearsay_code code, const Value& value) {
  return code == not_yet ? none() : result(code, value);
}

template <auto Destroy, class Handle>
PyObject* capsule(hearsay_code code, Handle* handle) {
  if (code != HEARSAY_OK) return raise(code);
  PyObject* made = PyCapsule_New(handle, kKind<Handle>, [](PyObject* self) {
    Destroy(static_cast<Handle*>(PyCapsule_GetPointer(self, kKind<Handle>)));
  });
  if (made == nullptr) Destroy(handle);
  return made;
}

}  // namespace hearsay::python
