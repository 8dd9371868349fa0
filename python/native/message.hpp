// hearsay.Message.
#pragma once

#include "python.hpp"

namespace hearsay::python {

// Copies the payload. A message that the program keeps does not keep its worker's incarnation.
PyObject* new_message(const hearsay_message& message, std::weak_ptr<hearsay_worker> worker);

// Null if the object is no message.
const hearsay_message_id* id_of_message(PyObject* object);

// Adds the class to the module. Returns false with an exception set.
bool add_message_class(PyObject* module);

}  // namespace hearsay::python
