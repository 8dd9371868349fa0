// Keeps `pthread_cancel` from acting inside the library.
#pragma once

#include <pthread.h>

namespace hearsay::os {

// Many system calls act on a pending cancellation, by unwinding. The library makes them in
// destructors and between steps that belong together, so the request waits for the program's own
// next such call.
class Uncancelled {
 public:
  Uncancelled() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  Uncancelled(const Uncancelled&) = delete;
  ~Uncancelled() { pthread_setcancelstate(before_, nullptr); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace hearsay::os
