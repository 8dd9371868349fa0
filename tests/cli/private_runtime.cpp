// A plug-in with its own copy of the C++ runtime, whose exceptions no other code can see.
#include <stdexcept>

#include "os/thread_end.hpp"

extern "C" [[gnu::visibility("default")]] void call_in_private_catch(void (*function)()) {
  try {
    throw std::runtime_error("the job was not done");
  } catch (const std::exception&) {
    function();
  }
}

// What a `close` would go by, if the client library were in here.
extern "C" [[gnu::visibility("default")]] bool is_in_doubt_in_private() {
  return hearsay::os::stack_leaves_doubt();
}
