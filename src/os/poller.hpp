// Waiting for several descriptors, and a descriptor that waits for an instant.
#pragma once

#include <sys/epoll.h>

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace hearsay::os {

// An epoll set, level-triggered unless `events` says otherwise.
class Poller {
 public:
  static Result<Poller> make();

  [[nodiscard]] int fd() const { return epoll_.get(); }
  Result<> add(int fd, std::uint32_t events, std::uint64_t token) const;
  void change(int fd, std::uint32_t events, std::uint64_t token) const;
  // Call it before closing `fd`: epoll keeps reporting a closed descriptor while a child that has
  // yet to exec holds a duplicate.
  void remove(int fd) const;
  // Fills the start of `events`, and returns that part. A signal may end the wait early. A
  // timeout of `kEndOfTime` sets no timer.
  Result<std::span<epoll_event>> wait(std::span<epoll_event> events, Time timeout) const;

 private:
  explicit Poller(Descriptor epoll) : epoll_(std::move(epoll)) {}

  Descriptor epoll_;
};

class Alarm {
 public:
  static Result<Alarm> make();

  [[nodiscard]] int fd() const { return timer_.get(); }
  // The descriptor is readable from `instant` on, and not before.
  void set(Time instant) const;

 private:
  explicit Alarm(Descriptor timer) : timer_(std::move(timer)) {}

  Descriptor timer_;
};

}  // namespace hearsay::os
