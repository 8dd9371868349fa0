#include "cli/failure.hpp"

#include <unistd.h>

#include <cstdio>
#include <system_error>

namespace hearsay::cli {
namespace {

Exit exit_for(Errc code) {
  switch (code) {
    case Errc::empty:
    case Errc::undelivered:
      return Exit::no;
    case Errc::too_large:
    case Errc::unknown_worker:
    case Errc::invalid_argument:
      return Exit::usage;
    case Errc::bad_config:
    case Errc::incompatible:
      return Exit::bad_config;
    case Errc::no_agent:
      return Exit::no_view;
    case Errc::timed_out:
      return Exit::timed_out;
    case Errc::name_in_use:
      return Exit::in_use;
    case Errc::evicted:
    case Errc::superseded:
      return Exit::replaced;
    default:
      return Exit::system;
  }
}

}  // namespace

Failure::Failure(const Error& error) : Failure(exit_for(error.code), error.message()) {}

void warn(std::string_view message) {
  std::fflush(stdout);
  std::fputs(("hearsay: " + std::string(message) + '\n').c_str(), stderr);
}

void throw_errno(std::string_view action) {
  const std::string cause = std::generic_category().message(errno);
  throw Failure(Exit::system, "cannot " + std::string(action) + ": " + cause);
}

void flush_output() {
  if (std::fflush(stdout) != 0) throw_errno("write to standard output");
  // A write that failed earlier, as at the end of a line on a terminal, has left nothing to flush.
  if (std::ferror(stdout) != 0) throw Failure(Exit::system, "cannot write to standard output");
}

void finish_output() {
  flush_output();
  const int copy = dup(STDOUT_FILENO);
  if (copy >= 0 && close(copy) != 0 && errno != EINTR) throw_errno("write to standard output");
}

}  // namespace hearsay::cli
