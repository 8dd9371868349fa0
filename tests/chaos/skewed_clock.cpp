// A clock_gettime to preload. With SKEWED_CLOCK="OFFSET DRIFT SINCE", the wall clock is OFFSET
// microseconds ahead, and gains DRIFT more in each second after SINCE. Unlike with libfaketime, the
// processes of one pretended host agree, however late they start.
#include <dlfcn.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr std::int64_t kBillion = 1'000'000'000;

std::array<std::int64_t, 3> read_setting() {
  std::array<std::int64_t, 3> numbers{};
  char* text = std::getenv("SKEWED_CLOCK");
  for (std::int64_t& number : numbers) number = text != nullptr ? std::strtoll(text, &text, 10) : 0;
  return numbers;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real =
      reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));
  static const auto setting = read_setting();
  const int result = real(clock, time);
  if (result != 0 || clock != CLOCK_REALTIME) return result;
  const auto [offset, drift, since] = setting;
  std::int64_t nanoseconds = time->tv_sec * kBillion + time->tv_nsec;
  nanoseconds += offset * 1000 + (nanoseconds - since * kBillion) * drift / 1'000'000;
  *time = {nanoseconds / kBillion, nanoseconds % kBillion};
  return 0;
}
