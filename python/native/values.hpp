// The Python form of each value of the C API. The classes are in hearsay/_values.py.
#pragma once

#include <concepts>

#include "python.hpp"

namespace hearsay::python {

PyObject* to_python(const hearsay_stamp& stamp);
PyObject* to_python(const hearsay_message_id& id);
PyObject* to_python(hearsay_fate fate);
PyObject* to_python(const hearsay_news& news);
PyObject* to_python(const hearsay_reply& reply);
PyObject* to_seconds(std::int64_t nanoseconds);
PyObject* to_python(const hearsay_outcomes& outcomes);
PyObject* to_python(const hearsay_stats& stats);
PyObject* to_python(const hearsay_members& members);
PyObject* to_python(const hearsay_owners& owners);
PyObject* to_python(const hearsay_coverage& coverage);
PyObject* to_python(const hearsay_claim& claim);
PyObject* to_python(const hearsay_freshest& freshest);
PyObject* to_python(const hearsay_exact_freshest& exact);
PyObject* to_python(const hearsay_freshest_all& all);
PyObject* to_python(const hearsay_presence& presence);
PyObject* to_python(const hearsay_silent& silent);
PyObject* to_python(const hearsay_known_by& known);
PyObject* to_python(const hearsay_change& change);
PyObject* to_python(const hearsay_health& health);
PyObject* to_python(const hearsay_status& status);
PyObject* to_python(const hearsay_state& state);

template <std::integral Number>
PyObject* to_python(Number number) {
  if constexpr (std::same_as<Number, bool>) {
    return PyBool_FromLong(number);
  } else if constexpr (std::signed_integral<Number>) {
    return PyLong_FromLongLong(number);
  } else {
    return PyLong_FromUnsignedLongLong(number);
  }
}

// An allocated answer, which this frees.
template <class Answer>
PyObject* to_python(const Answer* answer) {
  const std::unique_ptr<const Answer, decltype(&hearsay_free)> owned(answer, hearsay_free);
  return to_python(*owned);
}

// Finds the package's classes, which cannot be imported once the interpreter is exiting. Returns
// false with an exception set.
bool import_classes();

}  // namespace hearsay::python
