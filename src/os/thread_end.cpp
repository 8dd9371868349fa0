#include "os/thread_end.hpp"

#include <dlfcn.h>
#include <link.h>
#include <pthread.h>
#include <unistd.h>
#include <unwind.h>

#include <cstddef>
#include <cstdint>
#include <cstring>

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

bool needs_libstdcxx(const link_map& object) {
  std::uintptr_t names = 0;
  for (const auto* entry = object.l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_STRTAB) names = entry->d_un.d_ptr;
  }
  if (names < object.l_addr) names += object.l_addr;  // Where the loader has not done so.
  for (const auto* entry = object.l_ld; entry->d_tag != DT_NULL; ++entry) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const auto* const name = reinterpret_cast<const char*>(names + entry->d_un.d_val);
    if (entry->d_tag == DT_NEEDED && std::strcmp(name, "libstdc++.so.6") == 0) return true;
  }
  return false;
}

// Whether this library would know of that object's exceptions. It does not if they are another
// language's, or are kept by a private copy of the C++ runtime.
bool shares_exceptions(const link_map* object) {
  static const link_map* const own = object_at(reinterpret_cast<std::uintptr_t>(&object_at));
  static const link_map* const runtime =
      object_at(reinterpret_cast<std::uintptr_t>(dlsym(RTLD_DEFAULT, "__cxa_get_globals")));
  return object != nullptr && (object == own || object == runtime || needs_libstdcxx(*object));
}

struct StackWalk {
  bool may_hide_exception = false;
  bool has_signal = false;
  bool is_exiting = false;
  // Of the frames that led to the exit.
  int librarys_frames = 0;
  int programs_frames = 0;
  bool has_program_called = false;
  bool has_ended = false;   // And not just run out of unwind tables.
  unsigned in_library = 0;  // A bit for each frame, the outermost lowest.

  // Two functions of the C library start a thread, or `main` after the entry point. A stack that
  // the program has made, as for a fibre, has at most one.
  [[nodiscard]] bool is_whole() const {
    return has_ended && ((in_library & 0b11) == 0b11 || (in_library & 0b110) == 0b110);
  }
};

_Unwind_Reason_Code note_frame(_Unwind_Context* frame, void* argument) {
  static const std::uintptr_t exit = c_function("exit");
  static const std::uintptr_t quick_exit = c_function("quick_exit");
  StackWalk& walk = *static_cast<StackWalk*>(argument);
  int is_interrupted = 0;
  const std::uintptr_t address = _Unwind_GetIPInfo(frame, &is_interrupted);
  walk.has_ended = address == 0;
  if (walk.has_ended) return _URC_END_OF_STACK;
  const link_map* const object = object_at(address - 1);
  const bool is_librarys = object == object_at(exit);
  // A function that catches or cleans up has a table for that.
  walk.may_hide_exception |= !is_librarys && _Unwind_GetLanguageSpecificData(frame) != nullptr &&
                             !shares_exceptions(object);
  walk.in_library = walk.in_library << 1 | (is_librarys ? 1 : 0);
  walk.has_signal |= is_interrupted != 0;
  if (walk.is_exiting) {
    ++(is_librarys ? walk.librarys_frames : walk.programs_frames);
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

bool stack_leaves_doubt() {
  StackWalk walk;
  _Unwind_Backtrace(note_frame, &walk);
  // Once `main` has returned, the C library calls `exit`, with only the entry point below it.
  const bool has_main_returned =
      gettid() == getpid() && !walk.has_program_called && walk.programs_frames <= 1;
  return !walk.is_whole() || walk.may_hide_exception || walk.has_signal ||
         (walk.is_exiting && !has_main_returned);
}

}  // namespace hearsay::os
