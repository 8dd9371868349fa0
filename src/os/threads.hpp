// Starting threads, and where they run.
#pragma once

#include <functional>
#include <thread>

namespace hearsay::os {

// A thread that takes none of the program's signals. `name` has at most 15 characters. Throws
// std::system_error, as std::thread does.
std::thread start_thread(const char* name, std::function<void()> body);

// The same for a short job that nobody waits for. Its stack is small, since there may be many.
// Returns 0, or why it could not start, as an errno.
[[nodiscard]] int start_detached(const char* name, std::function<void()> body);

// Raises the calling thread above ordinary ones, but not the threads that it starts. Only a
// privileged process may, and one that was given another priority on purpose is left so. It then
// weighs at least as much as `workers` ordinary threads together, as far as the system allows.
void outrank_workers(std::size_t workers = 0);

// Those that this thread may run on.
unsigned core_count();

}  // namespace hearsay::os
