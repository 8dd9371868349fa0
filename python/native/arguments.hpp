// Reads Python arguments into the parameters of a plain C++ function.
#pragma once

#include <tuple>
#include <vector>

#include "python.hpp"

namespace hearsay::python {

// A handle is a capsule, named by its kind. The caller's reference keeps it alive during a call,
// so no thread can destroy one that another is using. None stands for one that was closed.
template <class Handle>
inline constexpr const char* kKind = nullptr;
template <>
inline constexpr const char* kKind<hearsay_worker> = "hearsay.worker";
template <>
inline constexpr const char* kKind<hearsay_observer> = "hearsay.observer";
template <>
inline constexpr const char* kKind<hearsay_watch> = "hearsay.watch";
template <>
inline constexpr const char* kKind<hearsay_snapshot> = "hearsay.snapshot";
template <>
inline constexpr const char* kKind<hearsay_state_log> = "hearsay.log";
template <>
inline constexpr const char* kKind<hearsay_agent> = "hearsay.agent";

// From seconds, or None for "for ever". Negative seconds count as 0.
struct Time {
  std::int64_t ns = 0;
};

// From any object with the buffer protocol. `call` releases it, rather than a destructor, which
// would also run without the GIL when the interpreter's exit ends a daemon thread.
struct Payload {
  Py_buffer view{};
};

inline void release(Payload& payload) { PyBuffer_Release(&payload.view); }
void release(const auto& /*argument*/) {}

using WorkerIds = std::vector<hearsay_worker_id>;

// Each returns false with an exception set.
bool read(PyObject* from, bool& to);
bool read(PyObject* from, std::uint64_t& to);
bool read(PyObject* from, hearsay_worker_id& to);
bool read(PyObject* from, WorkerIds& to);
bool read(PyObject* from, Time& to);
bool read(PyObject* from, const char*& to);  // From bytes.
bool read(PyObject* from, Payload& to);
bool read(PyObject* from, hearsay_message_id& to);  // From a message too.
bool read(PyObject* from, hearsay_outcome& to);
bool read(PyObject* from, hearsay_track& to);
bool read(PyObject* from, hearsay_from& to);  // From a track, or None for any.
inline bool read(PyObject* from, PyObject*& to) { return (to = from) != nullptr; }
bool read(PyObject* from, hearsay_queries*& to);  // From a worker or an observer.

template <class Handle>
bool read(PyObject* from, Handle*& to) {
  if (from == Py_None) {
    raise(HEARSAY_CLOSED, "it has been closed, or is not open yet");
    return false;
  }
  to = static_cast<Handle*>(PyCapsule_GetPointer(from, kKind<Handle>));
  return to != nullptr;
}

template <class... Parameters>
PyObject* call(PyObject* (*function)(Parameters...), PyObject* const* arguments, Py_ssize_t count) {
  if (count != sizeof...(Parameters)) {
    return PyErr_Format(PyExc_TypeError, "expected %zu arguments", sizeof...(Parameters));
  }
  std::tuple<std::remove_cvref_t<Parameters>...> values;
  const auto read_all = [&](auto&... value) { return (read(*arguments++, value) && ...); };
  PyObject* result = std::apply(read_all, values) ? std::apply(function, values) : nullptr;
  std::apply([](auto&... value) { (release(value), ...); }, values);
  return result;
}

template <auto Function>
PyMethodDef exported(const char* name) {
  const auto entry = +[](PyObject* /*module*/, PyObject* const* arguments, Py_ssize_t count) {
    try {
      return call(Function, arguments, count);
    } catch (const std::bad_alloc&) {
      return PyErr_NoMemory();
    }
  };
  return {name, reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(entry)), METH_FASTCALL};
}

}  // namespace hearsay::python
