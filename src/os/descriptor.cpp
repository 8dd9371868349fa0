#include "os/descriptor.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>
#include <thread>
#include <vector>

#include "os/cancellation.hpp"

namespace hearsay::os {
namespace {

// A fork waits until no descriptor is being opened or closed. Those calls may wait for a disk, so
// they run outside the mutex.
struct Registry {
  // A question may open a file, and must not allocate. This is the default of `fs.nr_open`, and
  // only what is used gets touched.
  Registry() { owned.reserve(1 << 20); }

  std::mutex mutex;  // Held across a fork.
  unsigned changing = 0;
  std::vector<bool> owned;
};

// Never destroyed, since handles in static storage may close after it would be.
Registry& registry() {
  static auto* const instance = new Registry;
  return *instance;
}

void lock_for_fork() {
  for (registry().mutex.lock(); registry().changing != 0; registry().mutex.lock()) {
    registry().mutex.unlock();
    std::this_thread::sleep_for(std::chrono::microseconds(50));
  }
}

void close_all_in_child() {
  std::vector<bool>& owned = registry().owned;
  for (std::size_t fd = 0; fd < owned.size(); ++fd) {
    if (owned[fd]) ::close(static_cast<int>(fd));
    owned[fd] = false;
  }
}

// A program that has closed a standard stream may still print to its number, or read from it.
int above_standard_streams(int fd) {
  if (fd < 0 || fd > STDERR_FILENO) return fd;
  const int moved = fcntl(fd, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  const int cause = errno;
  ::close(fd);
  errno = cause;
  return moved;
}

}  // namespace

tl::unexpected<Error> refused(std::string_view action, std::string_view subject) {
  const int cause = errno;
  auto error = fail(Errc::io, fmt::format("cannot {} {}: {}", action, subject,
                                          std::generic_category().message(cause)));
  errno = cause;
  return error;
}

Origin::Origin() {
  [[maybe_unused]] static const int registered = pthread_atfork(
      lock_for_fork, [] { registry().mutex.unlock(); },
      [] {
        forks_.fetch_add(1, std::memory_order_relaxed);
        close_all_in_child();
        registry().mutex.unlock();
      });
  made_at_ = forks_.load(std::memory_order_relaxed);
}

Descriptor::Descriptor(const std::function<int()>& open) {
  const Uncancelled uncancelled;
  std::unique_lock lock(registry().mutex);
  ++registry().changing;
  lock.unlock();
  fd_ = above_standard_streams(open());
  lock.lock();
  --registry().changing;
  if (fd_ < 0) return;
  std::vector<bool>& owned = registry().owned;
  owned.resize(std::max<std::size_t>(owned.size(), fd_ + 1));
  owned[fd_] = true;
}

Descriptor& Descriptor::operator=(Descriptor&& other) noexcept {
  close();
  fd_ = std::exchange(other.fd_, -1);
  origin_ = other.origin_;
  return *this;
}

void Descriptor::close() {
  const int fd = std::exchange(fd_, -1);
  if (fd < 0 || origin_.forked()) return;
  const Uncancelled uncancelled;
  const int cause = errno;
  std::unique_lock lock(registry().mutex);
  registry().owned[fd] = false;
  ++registry().changing;
  lock.unlock();
  ::close(fd);
  lock.lock();
  --registry().changing;
  errno = cause;
}

Result<Descriptor> open_file(const std::filesystem::path& file, int flags) {
  Descriptor opened([&] { return ::open(file.c_str(), flags | O_CLOEXEC | O_NOFOLLOW, 0600); });
  if (!opened) return refused("open", file.native());
  return opened;
}

bool is_unlinked(const Descriptor& file) {
  struct stat status {};
  return fstat(file.get(), &status) == 0 && status.st_nlink == 0;
}

void allow_many_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace hearsay::os
