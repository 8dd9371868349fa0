// File descriptors, and what a fork does to them.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <utility>

#include "base/error.hpp"

namespace hearsay::os {

// An `io` error that reads "cannot <action> <subject>: <what errno says>".
tl::unexpected<Error> refused(std::string_view action, std::string_view subject);

// Tells, with no system call, whether the process has forked since this was made and is the child.
class Origin {
 public:
  Origin();
  [[nodiscard]] bool forked() const { return forks_.load(std::memory_order_relaxed) != made_at_; }

 private:
  static inline std::atomic<unsigned> forks_ = 0;
  unsigned made_at_;
};

// Owns a descriptor. A forked child closes its copy at once, so it never keeps its parent's locks,
// ports or connections alive. It never has the number of a standard stream.
class Descriptor {
 public:
  Descriptor() = default;
  // Takes what `open` returns, with no fork in between. If that is -1, `errno` says why.
  explicit Descriptor(const std::function<int()>& open);
  Descriptor(Descriptor&& other) noexcept
      : fd_(std::exchange(other.fd_, -1)), origin_(other.origin_) {}
  Descriptor& operator=(Descriptor&& other) noexcept;
  ~Descriptor() { close(); }

  [[nodiscard]] int get() const { return fd_; }
  explicit operator bool() const { return fd_ >= 0; }
  // Leaves `errno` alone.
  void close();

 private:
  int fd_ = -1;
  Origin origin_;
};

// Follows no link at the end of the path. A new file is private. On failure `errno` is kept.
Result<Descriptor> open_file(const std::filesystem::path& file, int flags);

// Whether the file has lost its last name.
bool is_unlinked(const Descriptor& file);

// Raises this process's limit on open descriptors as far as it may.
void allow_many_descriptors();

}  // namespace hearsay::os
