// What every call of the C API does at the boundary: handles, deadlines and errors.
#pragma once

#include <hearsay/hearsay.h>

#include <algorithm>
#include <cstring>
#include <hearsay/hearsay.hpp>

#include "base/error.hpp"

namespace hearsay::c {

// A handle is the address of the C++ object. This says which class each kind of handle stands for.
template <class Handle>
struct Behind;
template <>
struct Behind<hearsay_worker> : std::type_identity<Worker> {};
template <>
struct Behind<hearsay_observer> : std::type_identity<Observer> {};
template <>
struct Behind<hearsay_queries> : std::type_identity<Queries> {};
template <>
struct Behind<hearsay_watch> : std::type_identity<Watch> {};
template <>
struct Behind<hearsay_snapshot> : std::type_identity<StateStream> {};
template <>
struct Behind<hearsay_agent> : std::type_identity<Agent> {};
template <class Handle>
struct Behind<const Handle> : std::type_identity<const typename Behind<Handle>::type> {};

template <class Handle>
auto* object(Handle* handle) {
  return reinterpret_cast<typename Behind<Handle>::type*>(handle);
}

template <class Handle>
Handle* handle(typename Behind<Handle>::type* object) {
  return reinterpret_cast<Handle*>(object);
}

// Passes a new object's ownership to the caller.
template <class Handle>
Result<> hand_over(Result<std::unique_ptr<typename Behind<Handle>::type>> opened, Handle** out) {
  if (!opened) return fail(std::move(opened.error()));
  *out = handle<Handle>(opened->release());
  return {};
}

// The caller's header may be older or newer than this library's.
template <class Options>
Result<Options> read_options(const Options* given, std::size_t least_size = sizeof(Options)) {
  if (given == nullptr || given->size < least_size)
    return fail(Errc::invalid_argument, "the options are null, or their size is not set");
  Options options{};
  const Bytes bytes(reinterpret_cast<const std::byte*>(given), given->size);
  const std::size_t known = std::min(bytes.size(), sizeof options);
  std::memcpy(&options, bytes.data(), known);
  if (std::ranges::any_of(bytes.subspan(known), [](std::byte one) { return one != std::byte{}; }))
    return fail(Errc::invalid_argument, "the options set a field that this version does not know");
  return options;
}

// "For ever" is a century, which can be added to any reading of the clock without overflow.
inline Duration timeout(std::int64_t nanoseconds) {
  constexpr Duration kLongest = std::chrono::years(100);
  return nanoseconds < 0 ? kLongest : std::min(Duration(nanoseconds), kLongest);
}

inline Deadline deadline(std::int64_t timeout_ns) {
  if (timeout_ns == 0) return Deadline{};  // Spares polling callers a reading of the clock.
  return timeout_ns < 0 ? kNever : Clock::now() + timeout(timeout_ns);
}

// Keeps the error for `hearsay_last_error`, and returns its code.
hearsay_code report(Error&& error) noexcept;
hearsay_code report(const std::exception& exception) noexcept;

// Runs a call that returns a `Result` or nothing, and lets no exception reach C.
template <class Call>
hearsay_code guard(Call call) {
  try {
    if constexpr (std::is_void_v<decltype(call())>) {
      call();
    } else if (auto result = call(); !result) {
      return report(std::move(result.error()));
    }
    return HEARSAY_OK;
  } catch (const std::exception& exception) {
    return report(exception);
  }
}

}  // namespace hearsay::c
