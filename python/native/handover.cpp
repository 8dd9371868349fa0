// CPython runs signal handlers as soon as a native call returns, and one that raises drops the
// result. It runs none after a subscript, so these calls are written as subscripts. They run no
// Python code either, and what they cannot find the memory for is kept for the next call.
#include "handover.hpp"

#include <pthread.h>

#include <algorithm>
#include <optional>
#include <span>

#include "arguments.hpp"
#include "values.hpp"

namespace hearsay::python {
namespace {

using OwnedOutcomes = std::unique_ptr<const hearsay_outcomes, decltype(&hearsay_free)>;

// The GIL guards it.
struct Leftovers {
  std::optional<hearsay_message> message;  // Its payload lasts until the next native receive.
  OwnedOutcomes outcomes{nullptr, hearsay_free};
  bool ends_in_order = false;
};

Leftovers& leftovers_of(PyObject* handle) {
  return *static_cast<Leftovers*>(PyCapsule_GetContext(handle));
}

// Also adds the message to the hand, unless that is None. The GIL is held until the payload is
// copied, so no other thread's receive can end its life.
template <class Receive>
PyObject* take_message(PyObject* handle, PyObject* hand, hearsay_code not_yet, Receive receive) {
  hearsay_worker* worker = nullptr;
  if (!read(handle, worker)) return nullptr;
  std::optional<hearsay_message>& taken = leftovers_of(handle).message;
  if (!taken) {
    hearsay_message fields;
    const hearsay_code code = receive(worker, &fields);
    if (code != HEARSAY_OK) return code == not_yet ? none() : raise(code);
    taken = fields;
  }
  Owned message(to_python(*taken));
  if (!message || (hand != Py_None && PyList_Append(hand, message.get()) != 0)) return nullptr;
  taken.reset();
  return message.release();
}

PyObject* try_receive(PyObject* handle, PyObject* hand) {
  return take_message(handle, hand, HEARSAY_EMPTY, hearsay_worker_try_receive);
}

// The same, but raises Empty once `stop_receiving` has been called and the queue is drained.
PyObject* receive_now(PyObject* handle, PyObject* hand) {
  return take_message(handle, hand, HEARSAY_TIMED_OUT,
                      [](hearsay_worker* worker, hearsay_message* message) {
                        return hearsay_worker_receive(worker, 0, message);
                      });
}

PyObject* outcomes(PyObject* handle, PyObject* name) {
  hearsay_worker* worker = nullptr;
  std::uint64_t reader = 0;
  if (!read(handle, worker) || !read(name, reader)) return nullptr;
  OwnedOutcomes taken = std::move(leftovers_of(handle).outcomes);
  if (!taken) {
    const hearsay_outcomes* answer = nullptr;
    const auto code = call_as(reader, [&] { return hearsay_worker_outcomes(worker, &answer); });
    if (code != HEARSAY_OK) return raise(code);
    taken.reset(answer);
  }
  const bool has_failure =
      std::ranges::any_of(std::span(taken->items, taken->count),
                          [](const hearsay_outcome& one) { return one.fate != HEARSAY_DELIVERED; });
  // A collection could run a finalizer, and so another such call.
  const bool collects = PyGC_Disable() != 0;
  const Owned ranges(to_python(*taken));
  PyObject* result =
      ranges ? PyTuple_Pack(2, ranges.get(), has_failure ? Py_True : Py_False) : nullptr;
  if (collects) PyGC_Enable();
  if (result == nullptr) leftovers_of(handle).outcomes = std::move(taken);
  return result;
}

struct Handover {
  PyObject header;
  PyObject* (*function)(PyObject*, PyObject*);
};

PyObject* hand_over(PyObject* self, PyObject* arguments) {
  if (!PyTuple_Check(arguments) || PyTuple_Size(arguments) != 2)
    return PyErr_Format(PyExc_TypeError, "expected 2 arguments");
  return reinterpret_cast<Handover*>(self)->function(PyTuple_GetItem(arguments, 0),
                                                     PyTuple_GetItem(arguments, 1));
}

// A frame that already has a stand keeps it. One that gets none is only doubted more.
void note_stands(PyObject* stands, bool is_clear) {
  Owned frame(Py_XNewRef(reinterpret_cast<PyObject*>(PyEval_GetFrame())));
  for (; frame && frame.get() != Py_None; is_clear = false) {
    const Owned name(PyLong_FromVoidPtr(frame.get()));
    const Owned offset(name ? PyObject_GetAttrString(frame.get(), "f_lasti") : nullptr);
    const Owned stand(offset ? PyTuple_Pack(2, offset.get(), is_clear ? Py_True : Py_False)
                             : nullptr);
    if (!stand) return;
    if (PyDict_Contains(stands, name.get()) == 0 &&
        PyDict_SetItem(stands, name.get(), stand.get()) != 0)
      return;
    frame.reset(PyObject_GetAttrString(frame.get(), "f_back"));
  }
}

// Dropping a generator raises GeneratorExit in it, whether or not anything is wrong.
void testify(PyObject* self) {
  const bool is_clear = PyErr_Occurred() == nullptr;
  const bool has_raised = !is_clear && PyErr_ExceptionMatches(PyExc_GeneratorExit) == 0;
  PyObject* type = nullptr;
  PyObject* value = nullptr;
  PyObject* traceback = nullptr;
  PyErr_Fetch(&type, &value, &traceback);
  auto* const records = static_cast<PyObject*>(PyCapsule_GetPointer(self, nullptr));
  PyObject* const escapes = PyTuple_GetItem(records, 0);
  if (!has_raised) {
    if (Py_IsInitialized() != 0) note_stands(PyTuple_GetItem(records, 1), is_clear);
  } else if (PySequence_Contains(escapes, type) != 1) {
    PyList_Append(escapes, type);
  }
  Py_DECREF(records);
  PyErr_Restore(type, value, traceback);
}

// Only a thread's destroying answers for anything, and the library then walks that thread's stack.
// A greenlet's is not whole, so a new thread does it.
void destroy_worker(hearsay_worker* worker, bool is_in_order) {
  const auto run = [](void* handle) -> void* {
    hearsay_worker_destroy(static_cast<hearsay_worker*>(handle));
    return nullptr;
  };
  if (pthread_t thread{}; is_in_order && pthread_create(&thread, nullptr, run, worker) == 0) {
    pthread_join(thread, nullptr);
    return;
  }
  hearsay_call_as(1);
  run(worker);
  hearsay_call_as(0);
}

}  // namespace

PyObject* worker_capsule(hearsay_worker* worker) {
  std::unique_ptr<hearsay_worker, decltype(&hearsay_worker_destroy)> owned(worker,
                                                                           hearsay_worker_destroy);
  auto leftovers = std::make_unique<Leftovers>();
  PyObject* made = PyCapsule_New(worker, kKind<hearsay_worker>, [](PyObject* self) {
    const std::unique_ptr<Leftovers> left(&leftovers_of(self));
    destroy_worker(static_cast<hearsay_worker*>(PyCapsule_GetPointer(self, kKind<hearsay_worker>)),
                   left->ends_in_order && !left->outcomes);
  });
  if (made == nullptr) return nullptr;
  std::ignore = owned.release();
  PyCapsule_SetContext(made, leftovers.release());
  return made;
}

PyObject* end_in_order(PyObject* handle) {
  if (hearsay_worker* worker = nullptr; !read(handle, worker)) return nullptr;
  leftovers_of(handle).ends_in_order = true;
  return none();
}

bool add_handovers(PyObject* module) {
  PyType_Slot slots[] = {{Py_mp_subscript, reinterpret_cast<void*>(hand_over)}, {}};
  PyType_Spec spec{.name = "hearsay._native._Handover",
                   .basicsize = sizeof(Handover),
                   .flags = Py_TPFLAGS_DISALLOW_INSTANTIATION | Py_TPFLAGS_IMMUTABLETYPE,
                   .slots = slots};
  const Owned type(PyType_FromSpec(&spec));
  const auto add = [&](const char* name, decltype(Handover::function) function) {
    const Owned made(PyType_GenericAlloc(reinterpret_cast<PyTypeObject*>(type.get()), 0));
    if (made) reinterpret_cast<Handover*>(made.get())->function = function;
    return made && PyModule_AddObjectRef(module, name, made.get()) == 0;
  };
  return type && add("try_receive", try_receive) && add("receive_now", receive_now) &&
         add("outcomes", outcomes);
}

PyObject* witness(PyObject* records) {
  PyObject* made = PyCapsule_New(records, nullptr, testify);
  if (made != nullptr) Py_INCREF(records);
  return made;
}

}  // namespace hearsay::python
