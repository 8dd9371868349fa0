// The descriptor that Python waits on. It is a copy of the handle's, and outlives that: a handle
// may end during a wait, and gevent aborts the process if a descriptor that it watches is closed.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include "arguments.hpp"

namespace hearsay::python {

class Descriptor {
 public:
  Descriptor() = default;
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() {
    if (copy_ >= 0) ::close(copy_);
  }

  // `original` is the same each time, or -1 in a forked child.
  PyObject* copy_of(int original) {
    if (original < 0) return PyLong_FromLong(original);
    if (copy_ < 0) copy_ = fcntl(original, F_DUPFD_CLOEXEC, 0);
    return copy_ < 0 ? PyErr_SetFromErrno(PyExc_OSError) : PyLong_FromLong(copy_);
  }

 private:
  int copy_ = -1;
};

template <>
inline constexpr const char* kKind<Descriptor> = "hearsay.descriptor";

}  // namespace hearsay::python
