// hearsay.Message. Most handlers read only the payload and the sender, so the other fields become
// Python objects when they are asked for.
#include "arguments.hpp"
#include "values.hpp"

namespace hearsay::python {
namespace {

struct Message {
  PyObject header;
  hearsay_message fields;  // Its payload pointer is stale.
  PyObject* payload;
  PyObject* entries;  // The bytes that its news points at, if it has any.
};

PyTypeObject* message_class = nullptr;

Message& message_of(PyObject* self) { return *reinterpret_cast<Message*>(self); }

void destroy(PyObject* self) {
  Py_XDECREF(message_of(self).payload);
  Py_XDECREF(message_of(self).entries);
  PyObject_Free(self);
  Py_DECREF(reinterpret_cast<PyObject*>(message_class));
}

PyObject* describe(PyObject* self) {
  const hearsay_message& fields = message_of(self).fields;
  return PyUnicode_FromFormat("<hearsay.Message %llu from worker %d, %zu bytes>",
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

}  // namespace

PyObject* to_python(const hearsay_message& message) {
  Owned self(PyType_GenericAlloc(message_class, 0));
  if (!self) return nullptr;
  Message& made = message_of(self.get());
  made.fields = message;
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

bool read(PyObject* from, hearsay_message_id& to) {
  if (Py_TYPE(from) != message_class) {
    PyErr_SetString(PyExc_TypeError, "expected a hearsay.Message");
    return false;
  }
  to = message_of(from).fields.id;
  return true;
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
      {}};
  PyType_Slot slots[] = {{Py_tp_dealloc, reinterpret_cast<void*>(destroy)},
                         {Py_tp_repr, reinterpret_cast<void*>(describe)},
                         {Py_tp_getset, attributes},
                         {}};
  PyType_Spec spec{.name = "hearsay.Message",
                   .basicsize = sizeof(Message),
                   .flags = Py_TPFLAGS_DISALLOW_INSTANTIATION | Py_TPFLAGS_IMMUTABLETYPE,
                   .slots = slots};
  message_class = reinterpret_cast<PyTypeObject*>(PyType_FromSpec(&spec));
  return message_class != nullptr && PyModule_AddType(module, message_class) == 0;
}

}  // namespace hearsay::python
