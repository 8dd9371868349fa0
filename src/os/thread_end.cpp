#include "os/thread_end.hpp"

#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>
#include <unwind.h>

#include <cstddef>
#include <cstdint>

namespace hearsay::os {
namespace {

// How glibc describes a field of its record of a thread to debuggers.
struct ThreadField {
  std::uint32_t bits;
  std::uint32_t count;
  std::uint32_t offset;
};

const link_map* object_at(std::uintptr_t address) {
  dl_find_object found{};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return _dl_find_object(reinterpret_cast<void*>(address), &found) == 0 ? found.dlfo_link_map
                                                                        : nullptr;
}

// The C library's own, and not a program's stub for it.
std::uintptr_t c_function(const char* name) {
  static void* const library = dlopen("libc.so.6", RTLD_LAZY | RTLD_NOLOAD);
  return library == nullptr ? 0 : reinterpret_cast<std::uintptr_t>(dlsym(library, name));
}

struct StackWalk {
  bool has_signal = false;
  bool is_exiting = false;
  // Of the frames that led to the exit.
  int librarys_frames = 0;
  int programs_frames = 0;
  bool has_program_called = false;
};

_Unwind_Reason_Code note_frame(_Unwind_Context* frame, void* argument) {
  static const std::uintptr_t exit = c_function("exit");
  static const std::uintptr_t quick_exit = c_function("quick_exit");
  StackWalk& walk = *static_cast<StackWalk*>(argument);
  int is_interrupted = 0;
  const std::uintptr_t address = _Unwind_GetIPInfo(frame, &is_interrupted);
  if (address == 0) return _URC_END_OF_STACK;
  walk.has_signal |= is_interrupted != 0;
  if (walk.is_exiting) {
    ++(object_at(address - 1) == object_at(exit) ? walk.librarys_frames : walk.programs_frames);
    walk.has_program_called |= walk.librarys_frames == 0;
  }
  const std::uintptr_t function = _Unwind_GetRegionStart(frame);
  walk.is_exiting |= function != 0 && (function == exit || function == quick_exit);
  return _URC_NO_REASON;
}

}  // namespace

// A forced unwind is no C++ exception, and no call tells of it. But glibc marks the thread before
// it unwinds, and does not when the thread's function returns.
bool is_unwinding_by_force() {
  constexpr int kExiting = 0x10;
  static const auto* const field =
      static_cast<const ThreadField*>(dlsym(RTLD_DEFAULT, "_thread_db_pthread_cancelhandling"));
  if (field == nullptr || field->bits != 32 || field->count != 1) return true;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): a `pthread_t` is the record's address.
  const auto* const record = reinterpret_cast<const std::byte*>(pthread_self());
  const auto* const marks = reinterpret_cast<const int*>(record + field->offset);
  return (__atomic_load_n(marks, __ATOMIC_RELAXED) & kExiting) != 0;
}

bool is_run_by_signal_or_exit() {
  StackWalk walk;
  _Unwind_Backtrace(note_frame, &walk);
  // Once `main` has returned, the C library calls `exit`, with only the entry point below it.
  const bool has_main_returned =
      gettid() == getpid() && !walk.has_program_called && walk.programs_frames <= 1;
  return walk.has_signal || (walk.is_exiting && !has_main_returned);
}

}  // namespace hearsay::os
