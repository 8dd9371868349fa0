// Starting threads, and where they run.
#pragma once

#include <functional>
#include <thread>

namespace hearsay::os {

// A thread that takes none of the program's signals. `name` has at most 15 characters. Throws
// std::system_error, as std::thread does.
std::thread start_thread(const char* name, std::function<void()> body);

// Those that this thread may run on.
unsigned core_count();

}  // namespace hearsay::os
