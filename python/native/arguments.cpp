#include "arguments.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "message.hpp"

namespace hearsay::python {
namespace {

bool refuse(PyObject* from, const char* expected) {
  PyErr_Format(PyExc_TypeError, "expected %s, not %R", expected, Py_TYPE(from));
  return false;
}

template <class... Fields>
bool read_tuple(PyObject* from, const char* expected, Fields&... fields) {
  // As when an id has been through JSON.
  const Owned copy(PyList_Check(from) ? PyList_AsTuple(from) : Py_NewRef(from));
  if (!copy) return false;
  if (!PyTuple_Check(copy.get()) || PyTuple_Size(copy.get()) != sizeof...(fields))
    return refuse(from, expected);
  Py_ssize_t index = 0;
  return (read(PyTuple_GetItem(copy.get(), index++), fields) && ...);
}

}  // namespace

bool read(PyObject* from, bool& to) {
  const int truth = PyObject_IsTrue(from);
  to = truth > 0;
  return truth >= 0;
}

bool read(PyObject* from, std::uint64_t& to) {
  to = PyLong_AsUnsignedLongLong(from);
  return PyErr_Occurred() == nullptr;
}

bool read(PyObject* from, hearsay_worker_id& to) {
  const long id = PyLong_AsLong(from);
  if (id >= 0 && id <= std::numeric_limits<hearsay_worker_id>::max()) {
    to = static_cast<hearsay_worker_id>(id);
    return true;
  }
  if (PyUnicode_Check(from)) {
    PyErr_Clear();
    PyErr_Format(PyExc_TypeError, "expected a worker's id, not its name: use find(%R)", from);
  } else if (PyErr_Occurred() == nullptr) {
    raise(HEARSAY_INVALID_ARGUMENT, "a worker's id is from 0 to 4294967295");
  }
  return false;
}

bool read(PyObject* from, WorkerIds& to) {
  const Owned iterator(PyObject_GetIter(from));
  if (!iterator) return false;
  while (const Owned item{PyIter_Next(iterator.get())}) {
    if (!read(item.get(), to.emplace_back())) return false;
  }
  return PyErr_Occurred() == nullptr;
}

bool read(PyObject* from, Time& to) {
  if (from == Py_None) {
    to.ns = HEARSAY_FOREVER;
    return true;
  }
  const double seconds = PyFloat_AsDouble(from);
  if (PyErr_Occurred() != nullptr) return false;
  if (std::isnan(seconds)) {
    raise(HEARSAY_INVALID_ARGUMENT, "a time is NaN");
    return false;
  }
  constexpr double kCenturySeconds = 100 * 365 * 86400.0;
  to.ns = static_cast<std::int64_t>(std::clamp(seconds, 0.0, kCenturySeconds) * HEARSAY_SECOND);
  return true;
}

bool read(PyObject* from, const char*& to) {
  char* text = nullptr;
  // Given nowhere to put the length, this refuses text with a NUL in it.
  if (PyBytes_AsStringAndSize(from, &text, nullptr) != 0) return false;
  to = text;
  return true;
}

bool read(PyObject* from, Payload& to) {
  return PyObject_GetBuffer(from, &to.view, PyBUF_SIMPLE) == 0;
}

bool read(PyObject* from, hearsay_message_id& to) {
  if (const hearsay_message_id* id = id_of_message(from)) {
    to = *id;
    return true;
  }
  return read_tuple(from, "a message or its id", to.sender, to.receiver, to.incarnation, to.number,
                    to.track);
}

bool read(PyObject* from, hearsay_track& to) {
  for (const hearsay_track track : {HEARSAY_TRACK_ORDINARY, HEARSAY_TRACK_URGENT}) {
    to = track;
    if (PyUnicode_Check(from) &&
        PyUnicode_CompareWithASCIIString(from, hearsay_track_name(track)) == 0)
      return true;
  }
  return refuse(from, "a Track");
}

bool read(PyObject* from, hearsay_from& to) {
  to = HEARSAY_FROM_ANY;
  if (from == Py_None) return true;
  hearsay_track track{};
  if (!read(from, track)) return false;
  to = track == HEARSAY_TRACK_URGENT ? HEARSAY_FROM_URGENT : HEARSAY_FROM_ORDINARY;
  return true;
}

bool read(PyObject* from, hearsay_outcome& to) {
  PyObject* name = nullptr;
  if (!read_tuple(from, "one Outcome", to.first, to.last, name)) return false;
  for (const hearsay_fate fate : {HEARSAY_DELIVERED, HEARSAY_NOT_DELIVERED, HEARSAY_UNKNOWN}) {
    to.fate = fate;
    if (PyUnicode_Check(name) &&
        PyUnicode_CompareWithASCIIString(name, hearsay_fate_name(fate)) == 0)
      return true;
  }
  return refuse(name, "a Fate");
}

bool read(PyObject* from, hearsay_queries*& to) {
  if (hearsay_observer* observer = nullptr; PyCapsule_IsValid(from, kKind<hearsay_observer>)) {
    if (!read(from, observer)) return false;
    to = hearsay_observer_queries(observer);
    return true;
  }
  hearsay_worker* worker = nullptr;
  if (!read(from, worker)) return false;
  to = hearsay_worker_queries(worker);
  return true;
}

}  // namespace hearsay::python
