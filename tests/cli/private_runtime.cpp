// A plug-in with its own copy of the C++ runtime, whose exceptions no other code can see.
#include <stdexcept>

extern "C" [[gnu::visibility("default")]] void call_in_private_catch(void (*function)()) {
  try {
    throw std::runtime_error("the job was not done");
  } catch (const std::exception&) {
    function();
  }
}
