// Most handlers read only the payload and the sender, so the other fields become Python objects
// when they are asked for.
#include "message.hpp"

#include "values.hpp"

namespace hearsay::python {
namespace {

struct Message {
  PyObject header;
  hearsay_message fields;  // Its payload pointer is stale.
  PyObject* payload;
  PyObject* entries;  // The bytes that its news points at, if it has any.
  std::weak_ptr<hearsay_worker> worker;
};

PyTypeObject* message_class = nullptr;

Message& message_of(PyObject* self) { return *reinterpret_cast<Message*>(self); }

void destroy(PyObject* self) {
  Py_XDECREF(message_of(self).payload);
  Py_XDECREF(message_of(self).entries);
  std::destroy_at(&message_of(self).worker);
  PyObject_Free(self);
  Py_DECREF(reinterpret_cast<PyObject*>(message_class));
}

PyObject* describe(PyObject* self) {
  const hearsay_message& fields = message_of(self).fields;
  return PyUnicode_FromFormat("<hearsay.Message %llu from worker %u, %zu bytes>",
                              static_cast<unsigned long long>(fields.id.number), fields.sender,
                              fields.size);
}

template <auto Field>
PyObject* get(PyObject* self, void* /*closure*/) {
  return to_python(message_of(self).fields.*Field);
}

PyObject* get_payload(PyObject* self, void* /*closure*/) {
  return Py_NewRef(message_of(self).payload);
}

PyObject* get_waited(PyObject* self, void* /*closure*/) {
  return to_seconds(message_of(self).fields.waited_ns);
}

PyObject* enter(PyObject* self, PyObject* /*unused*/) { return Py_NewRef(self); }

// Native, so that no signal handler can raise between the block's end and the settlement.
PyObject* leave(PyObject* self, PyObject* const* arguments, Py_ssize_t count) {
  if (count != 3) return PyErr_Format(PyExc_TypeError, "expected 3 arguments");
  const hearsay_message_id id = message_of(self).fields.id;
  const std::shared_ptr<hearsay_worker> worker = message_of(self).worker.lock();
  if (arguments[0] != Py_None) {
    // The worker's end gives `unknown` too, and must not hide the block's own exception.
    if (worker) hearsay_worker_reject(worker.get(), id);
    return none();
  }
  const hearsay_code code = worker ? hearsay_worker_confirm(worker.get(), id) : HEARSAY_CLOSED;
  if (code != HEARSAY_CLOSED) return code == HEARSAY_OK ? none() : raise(code);
  if (worker && !hearsay_worker_has_unsettled(worker.get())) return none();
  return raise(code, "the worker ended before this message could be confirmed");
}

}  // namespace

PyObject* new_message(const hearsay_message& message, std::weak_ptr<hearsay_worker> worker) {
  Owned self(PyType_GenericAlloc(message_class, 0));
  if (!self) return nullptr;
  Message& made = message_of(self.get());
  made.fields = message;
  std::construct_at(&made.worker, std::move(worker));
  if (const hearsay_news& news = message.news; news.entry_count != 0) {
    made.entries =
        PyBytes_FromStringAndSize(reinterpret_cast<const char*>(news.entries),
                                  static_cast<Py_ssize_t>(news.entry_count * sizeof *news.entries));
    if (made.entries == nullptr) return nullptr;
    made.fields.news.entries =
        reinterpret_cast<const hearsay_news_entry*>(PyBytes_AsString(made.entries));
  }
  made.payload = PyBytes_FromStringAndSize(static_cast<const char*>(message.payload),
                                           static_cast<Py_ssize_t>(message.size));
  return made.payload == nullptr ? nullptr : self.release();
}

const hearsay_message_id* id_of_message(PyObject* object) {
  return Py_TYPE(object) == message_class ? &message_of(object).fields.id : nullptr;
}

bool add_message_class(PyObject* module) {
  static PyGetSetDef attributes[] = {
      {"payload", get_payload, nullptr, "A copy of the bytes that were sent."},
      {"sender", get<&hearsay_message::sender>, nullptr, "The sending worker's id."},
      {"id", get<&hearsay_message::id>, nullptr, "The id that the sender was given."},
      {"stamp", get<&hearsay_message::stamp>, nullptr, "The sender's event for this send."},
      {"send_count", get<&hearsay_message::send_count>, nullptr,
       "From 1, over all channels of the sender's incarnation."},
      {"news", get<&hearsay_message::news>, nullptr,
       "Whether the sender knew anything newer about third parties."},
      {"may_have_expired", get<&hearsay_message::may_have_expired>, nullptr,
       "This machine cannot rule out a pause of its clocks, in which it has expired."},
      {"is_request", get<&hearsay_message::is_request>, nullptr, "Its sender waits for a reply."},
      {"tag", get<&hearsay_message::tag>, nullptr, "The number that its sender gave it, or 0."},
      {"waited", get_waited, nullptr, "The seconds from its send until it was received."},
      {}};
  static PyMethodDef methods[] = {
      {"__enter__", enter, METH_NOARGS},
      {"__exit__", reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(leave)),
       METH_FASTCALL, "Confirms the message, or rejects it if an exception leaves the block."},
      {}};
  PyType_Slot slots[] = {{Py_tp_dealloc, reinterpret_cast<void*>(destroy)},
                         {Py_tp_repr, reinterpret_cast<void*>(describe)},
                         {Py_tp_getset, attributes},
                         {Py_tp_methods, methods},
                         {}};
  PyType_Spec spec{.name = "hearsay.Message",
                   .basicsize = sizeof(Message),
                   .flags = Py_TPFLAGS_DISALLOW_INSTANTIATION | Py_TPFLAGS_IMMUTABLETYPE,
                   .slots = slots};
  message_class = reinterpret_cast<PyTypeObject*>(PyType_FromSpec(&spec));
  return message_class != nullptr && PyModule_AddType(module, message_class) == 0;
}

}  // namespace hearsay::python
