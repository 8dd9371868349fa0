// How a command ends.
#pragma once

#include <hearsay/types.hpp>
#include <stdexcept>

#include "spawn/exit.hpp"

namespace hearsay::cli {

// Ends the program with a message on standard error.
class Failure : public std::runtime_error {
 public:
  Failure(Exit code, const std::string& message) : std::runtime_error(message), code_(code) {}
  explicit Failure(const Error& error);

  [[nodiscard]] Exit code() const { return code_; }

 private:
  Exit code_;
};

template <class T>
T must(Result<T> result) {
  if (!result) throw Failure(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// For a check of something typed on the command line, which the library would blame on a file.
template <class T>
T must_as_usage(Result<T> result) {
  if (!result) throw Failure(Exit::usage, result.error().message());
  return must(std::move(result));
}

// Prints "hearsay: MESSAGE" on standard error, after what was printed before. Ignores failure.
void warn(std::string_view message);

// Throws a `Failure` that adds errno's meaning to `action`.
[[noreturn]] void throw_errno(std::string_view action);

// Throws if anything that was printed so far could not be written.
void flush_output();
// The same, also for a file system that reports failed writes only when a file is closed.
void finish_output();

}  // namespace hearsay::cli
