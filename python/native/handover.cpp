// CPython runs signal handlers as soon as a native call returns, and one that raises drops the
// result. It runs none after a subscript, so these calls are written as subscripts. They run no
// Python code either, and what they cannot find the memory for is kept for the next call.
#include "handover.hpp"

#include <array>
#include <optional>

#include "arguments.hpp"
#include "message.hpp"
#include "values.hpp"

namespace hearsay::python {
namespace {

using OwnedOutcomes = std::unique_ptr<const hearsay_outcomes, decltype(&hearsay_free)>;

constexpr const char* kLastIsUnsettled =
    "the last message is not settled: put its work under `with message:`, or call "
    "worker.confirm(message.id) after the work and worker.reject(message.id) if that failed. To "
    "have several at once, as in threads or tasks, open with confirm=Confirm.INDIVIDUAL";
constexpr const char* kAnothersAreUnsettled =
    "another thread or task has unsettled messages, which this one's confirm would cover under "
    "Confirm.MANUAL: settle those first, or open with confirm=Confirm.INDIVIDUAL";

// What a worker's capsule owns. The GIL guards it.
struct Belongings {
  std::shared_ptr<hearsay_worker> worker;  // Its messages have only weak references.
  // By track.
  std::array<Owned, 2> receivers;  // Who last asked for a message, if that matters.
  std::array<std::optional<hearsay_message>, 2>
      messages;  // A payload lasts until the next native receive.
  OwnedOutcomes outcomes{nullptr, hearsay_free};
  std::string flush_failure;
};

Belongings& belongings_of(PyObject* handle) {
  return *static_cast<Belongings*>(PyCapsule_GetContext(handle));
}

// The GIL is held from the look at the receiver until the payload is copied, so no other thread's
// receive can come in between.
template <class Receive>
PyObject* take_message(PyObject* arguments, hearsay_code not_yet, Receive receive) {
  if (!PyTuple_Check(arguments) || PyTuple_Size(arguments) != 3)
    return PyErr_Format(PyExc_TypeError, "expected 3 arguments");
  PyObject* const handle = PyTuple_GetItem(arguments, 0);
  PyObject* const receiver = PyTuple_GetItem(arguments, 1);
  hearsay_worker* worker = nullptr;
  hearsay_from from{};
  if (!read(handle, worker) || !read(PyTuple_GetItem(arguments, 2), from)) return nullptr;
  Belongings& own = belongings_of(handle);
  std::optional<hearsay_message>* taken = nullptr;
  for (const auto& [track, alone] : {std::pair(HEARSAY_TRACK_ORDINARY, HEARSAY_FROM_ORDINARY),
                                     std::pair(HEARSAY_TRACK_URGENT, HEARSAY_FROM_URGENT)}) {
    if (from != HEARSAY_FROM_ANY && from != alone) continue;
    if (own.messages[track]) taken = &own.messages[track];
    if (receiver == Py_None || receiver == own.receivers[track].get()) continue;
    if (hearsay_worker_has_unsettled_from(worker, alone))
      return raise(HEARSAY_UNSETTLED, kAnothersAreUnsettled);
    own.receivers[track].reset(Py_NewRef(receiver));
  }
  if (taken == nullptr) {
    hearsay_message fields;
    const hearsay_code code = receive(worker, from, &fields);
    if (code == HEARSAY_UNSETTLED) return raise(code, kLastIsUnsettled);
    if (code != HEARSAY_OK) return code == not_yet ? none() : raise(code);
    taken = &(own.messages[fields.id.track] = fields);
  }
  PyObject* const message = new_message(**taken, own.worker);
  if (message != nullptr) taken->reset();
  return message;
}

PyObject* try_receive(PyObject* arguments) {
  return take_message(arguments, HEARSAY_EMPTY, hearsay_worker_try_receive_from);
}

// The same, but raises Empty once `stop_receiving` has been called and the queue is drained.
PyObject* receive_now(PyObject* arguments) {
  return take_message(arguments, HEARSAY_TIMED_OUT,
                      [](hearsay_worker* worker, hearsay_from from, hearsay_message* message) {
                        return hearsay_worker_receive_from(worker, from, 0, message);
                      });
}

PyObject* take_reply(PyObject* arguments) {
  if (!PyTuple_Check(arguments) || PyTuple_Size(arguments) != 2)
    return PyErr_Format(PyExc_TypeError, "expected 2 arguments");
  hearsay_worker* worker = nullptr;
  hearsay_message_id request{};
  if (!read(PyTuple_GetItem(arguments, 0), worker) || !read(PyTuple_GetItem(arguments, 1), request))
    return nullptr;
  const hearsay_reply* reply = nullptr;
  const hearsay_code code = hearsay_worker_try_take_reply(worker, request, &reply);
  if (code != HEARSAY_OK) return code == HEARSAY_EMPTY ? none() : raise(code);
  return to_python(reply);
}

// None at the end. The log's owner is passed to keep it alive.
PyObject* next_record(PyObject* arguments) {
  if (!PyTuple_Check(arguments) || PyTuple_Size(arguments) != 2)
    return PyErr_Format(PyExc_TypeError, "expected 2 arguments");
  hearsay_queries* owner = nullptr;
  hearsay_state_log* log = nullptr;
  PyObject* const handle = PyTuple_GetItem(arguments, 1);
  if (!read(PyTuple_GetItem(arguments, 0), owner) || !read(handle, log)) return nullptr;
  // A record lasts only until the log's next call, so one that found no memory cannot be kept.
  if (PyCapsule_GetContext(handle) != nullptr)
    return raise(HEARSAY_IO, "a record was dropped for lack of memory: read the log afresh");
  const void* record = nullptr;
  std::size_t size = 0;
  const hearsay_code code = hearsay_log_next(log, 0, &record, &size);
  if (code != HEARSAY_OK) return code == HEARSAY_EMPTY ? none() : raise(code);
  PyObject* const copy =
      PyBytes_FromStringAndSize(static_cast<const char*>(record), static_cast<Py_ssize_t>(size));
  if (copy == nullptr) PyCapsule_SetContext(handle, log);
  return copy;
}

PyObject* outcomes(PyObject* handle) {
  hearsay_worker* worker = nullptr;
  if (!read(handle, worker)) return nullptr;
  OwnedOutcomes taken = std::move(belongings_of(handle).outcomes);
  if (!taken) {
    const hearsay_outcomes* answer = nullptr;
    if (const auto code = hearsay_worker_outcomes(worker, &answer); code != HEARSAY_OK)
      return raise(code);
    taken.reset(answer);
  }
  // A collection could run a finalizer, and so another such call.
  const bool collects = PyGC_Disable() != 0;
  PyObject* const ranges = to_python(*taken);
  if (collects) PyGC_Enable();
  if (ranges == nullptr) belongings_of(handle).outcomes = std::move(taken);
  return ranges;
}

struct Handover {
  PyObject header;
  PyObject* (*function)(PyObject*);
};

PyObject* hand_over(PyObject* self, PyObject* arguments) {
  return reinterpret_cast<Handover*>(self)->function(arguments);
}

}  // namespace

PyObject* worker_capsule(hearsay_worker* worker) {
  std::shared_ptr<hearsay_worker> owned(worker, hearsay_worker_destroy);
  auto belongings = std::make_unique<Belongings>();
  belongings->worker = std::move(owned);
  PyObject* made = PyCapsule_New(worker, kKind<hearsay_worker>,
                                 [](PyObject* self) { delete &belongings_of(self); });
  if (made != nullptr) PyCapsule_SetContext(made, belongings.release());
  return made;
}

std::string& flush_failure_of(PyObject* handle) { return belongings_of(handle).flush_failure; }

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
         add("take_reply", take_reply) && add("next_record", next_record) &&
         add("outcomes", outcomes);
}

}  // namespace hearsay::python
