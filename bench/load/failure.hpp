// The benchmark is a program, not a library: what stops a run is thrown, and printed at the top.
#pragma once

#include <cerrno>
#include <hearsay/types.hpp>
#include <stdexcept>
#include <system_error>

#include "spawn/exit.hpp"

namespace hearsay::bench {

class Failure : public std::runtime_error {
 public:
  explicit Failure(const std::string& message, Exit code = Exit::system)
      : std::runtime_error(message), code_(code) {}

  [[nodiscard]] Exit code() const { return code_; }

 private:
  Exit code_;
};

// The options or the fleet file are at fault.
class BadUsage : public Failure {
 public:
  explicit BadUsage(const std::string& message) : Failure(message, Exit::usage) {}
};

template <class T>
T must(Result<T> result) {
  if (!result) {
    const bool bad_config = result.error().code == Errc::bad_config;
    throw Failure(result.error().message(), bad_config ? Exit::bad_config : Exit::system);
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

[[noreturn]] inline void throw_errno(const std::string& action) {
  throw Failure(action + ": " + std::generic_category().message(errno));
}

}  // namespace hearsay::bench
