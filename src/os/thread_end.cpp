#include "os/thread_end.hpp"

#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>
#include <unwind.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

// The compiler's runtime exports these, but no header declares them. The names keep them apart from
// the compiler's own declarations.
extern "C" {
const char* hearsay_find_unwind_entry(void* address, void* bases) __asm__("_Unwind_Find_FDE");
void hearsay_cxx_personality() __asm__("__gxx_personality_v0");
void hearsay_c_personality() __asm__("__gcc_personality_v0");
}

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

template <class Number>
std::uintptr_t number_at(const void* place) {
  Number number;
  std::memcpy(&number, place, sizeof number);
  return static_cast<std::uintptr_t>(number);
}

// The routine that handles exceptions for the code at that address, or 0 if its unwind table is not
// of a usual form. The Linux Standard Base gives the layout, under "Exception Frames".
std::uintptr_t personality_at(std::uintptr_t address) {
  std::array<void*, 3> bases{};
  // NOLINTBEGIN(performance-no-int-to-ptr)
  const auto* const entry =
      hearsay_find_unwind_entry(reinterpret_cast<void*>(address), bases.data());
  if (entry == nullptr) return 0;
  const char* next = entry + 4 - number_at<std::uint32_t>(entry + 4) + 9;  // Its CIE's letters.
  if (std::strncmp(next, "zP", 2) != 0) return 0;
  next += std::strlen(next) + 1;
  for (int numbers = 4; numbers > 0; ++next) numbers -= (*next & 0x80) == 0 ? 1 : 0;
  const auto encoding = static_cast<std::uint8_t>(*next++);
  switch (encoding) {
    case 0x00:
      return number_at<std::uintptr_t>(next);
    case 0x03:
      return number_at<std::uint32_t>(next);
    case 0x9b:  // These two give the distance to a pointer.
      return number_at<std::uintptr_t>(next +
                                       static_cast<std::ptrdiff_t>(number_at<std::int32_t>(next)));
    case 0x9c:
      return number_at<std::uintptr_t>(next +
                                       static_cast<std::ptrdiff_t>(number_at<std::int64_t>(next)));
    default:
      return 0;
  }
  // NOLINTEND(performance-no-int-to-ptr)
}

// Whether this library would know of an exception that the code there has caught. It would not if
// that is another language's, or another copy of the C++ runtime's. C catches none.
bool shares_exceptions(std::uintptr_t address) {
  const std::uintptr_t routine = personality_at(address);
  return routine == reinterpret_cast<std::uintptr_t>(&hearsay_cxx_personality) ||
         routine == reinterpret_cast<std::uintptr_t>(&hearsay_c_personality);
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
  const bool is_librarys = object_at(address - 1) == object_at(exit);
  // A function that catches or cleans up has a table for that.
  walk.may_hide_exception |= !is_librarys && _Unwind_GetLanguageSpecificData(frame) != nullptr &&
                             !shares_exceptions(address - 1);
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
