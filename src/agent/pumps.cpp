#include "agent/pumps.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "os/threads.hpp"

namespace hearsay::agent {
namespace {

int make_event() { return eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK); }

void clear_event(const os::Descriptor& event) {
  eventfd_t count = 0;
  eventfd_read(event.get(), &count);
}

}  // namespace

Pump::Pump(const os::Descriptor& socket, const os::Poller& poller)
    : socket_(socket), poller_(poller), news_(make_event), nudges_(make_event) {}

bool Pump::start(const char* name, std::uint64_t token) {
  if (!news_ || !nudges_ || !poller_.add(news_.get(), EPOLLIN, token)) return false;
  try {
    thread_ = os::start_thread(name, [this] { run(); });
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

void Pump::join() {
  ending_ = true;
  nudge();
  if (thread_.joinable()) thread_.join();
}

void Pump::nudge() const { eventfd_write(nudges_.get(), 1); }
void Pump::post_news() const { eventfd_write(news_.get(), 1); }
void Pump::clear_news() const { clear_event(news_); }

void Pump::wait(short events) const {
  std::array<pollfd, 2> entries{{{nudges_.get(), POLLIN}, {socket_.get(), events}}};
  poll(entries.data(), events == 0 ? 1 : 2, -1);
  if (entries[0].revents != 0) clear_event(nudges_);
}

bool SendPump::offer(std::vector<std::byte>& bytes) {
  std::unique_lock lock(mutex_);
  if (std::exchange(has_news_, false)) clear_news();
  if (bytes.empty()) return true;
  refused_ = !next_.empty();
  if (refused_) return false;
  std::swap(next_, bytes);
  const bool was_idle = std::exchange(idle_, false);
  lock.unlock();
  if (was_idle) nudge();
  return true;
}

bool SendPump::idle() {
  const std::lock_guard lock(mutex_);
  return idle_;
}

bool SendPump::take_next(std::vector<std::byte>& bytes) {
  bytes.clear();
  const std::lock_guard lock(mutex_);
  std::swap(bytes, next_);
  if (std::exchange(refused_, false)) {
    has_news_ = true;
    post_news();
  }
  idle_ = bytes.empty();
  return !idle_;
}

void SendPump::run() {
  std::vector<std::byte> bytes;
  Bytes rest;
  while (!ending_) {
    if (rest.empty()) {
      if (!take_next(bytes)) wait(0);
      rest = bytes;
    } else if (const ssize_t count = send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
               count >= 0) {
      rest = rest.subspan(static_cast<std::size_t>(count));
    } else if (errno == EAGAIN) {
      wait(POLLOUT);
    } else {
      shutdown(socket_.get(), SHUT_RDWR);
      return;
    }
  }
}

Result<Bytes> ReceivePump::take() {
  std::unique_lock lock(mutex_);
  if (taken_ == filled_) return Bytes();
  const bool was_full = filled_ - taken_ == slots_.size() - 1;
  const Slot& slot = slots_[taken_++ % slots_.size()];
  if (taken_ == filled_ && !ending_) clear_news();
  lock.unlock();
  if (was_full) nudge();
  return slot.plain;
}

void ReceivePump::finish() {
  join();
  post_news();
}

ReceivePump::Slot* ReceivePump::free_slot() {
  const std::lock_guard lock(mutex_);
  return filled_ - taken_ < slots_.size() - 1 ? &slots_[filled_ % slots_.size()] : nullptr;
}

void ReceivePump::run() {
  for (bool open = true; open && !ending_;) {
    Slot* const slot = free_slot();
    if (slot == nullptr) {
      wait(0);
      continue;
    }
    const ssize_t count = recv(socket_.get(), sealed_.data(), sealed_.size(), 0);
    if (count < 0 && errno == EAGAIN) {
      wait(POLLIN);
      continue;
    }
    slot->plain = count <= 0 ? fail(Errc::closed)
                             : tls_.receive(Bytes(sealed_).first(static_cast<std::size_t>(count)),
                                            slot->memory);
    open = slot->plain.has_value();
    const std::lock_guard lock(mutex_);
    if (filled_++ == taken_) post_news();
  }
}

}  // namespace hearsay::agent
