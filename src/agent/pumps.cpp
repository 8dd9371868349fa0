#include "agent/pumps.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "os/threads.hpp"

namespace hearsay::agent {
namespace {

// With two, the loop is the slower part.
constexpr int kThreadsInPump = 2;

int make_event() { return eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK); }

}  // namespace

Pump::Pump(const os::Descriptor& socket, const os::Poller& poller)
    : socket_(socket), poller_(poller), news_(make_event), end_(make_event) {}

bool Pump::start(const char* name, int most_threads, std::uint64_t token) {
  if (!news_ || !end_ || !poller_.add(news_.get(), EPOLLIN, token)) return false;
  try {
    while (threads() < std::min(most_threads, kThreadsInPump)) {
      threads_.push_back(os::start_thread(name, [this] { run(); }));
    }
  } catch (const std::system_error&) {
    return threads() != 0;
  }
  return true;
}

void Pump::join() {
  {
    const std::lock_guard lock(mutex_);
    ending_ = true;
  }
  changed_.notify_all();
  eventfd_write(end_.get(), 1);
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

bool Pump::await_socket(short events) const {
  std::array<pollfd, 2> entries{{{end_.get(), POLLIN}, {socket_.get(), events}}};
  poll(entries.data(), entries.size(), -1);
  return entries[0].revents == 0;
}

void Pump::set_news(bool has_news) {
  if (std::exchange(has_news_, has_news) == has_news) return;
  eventfd_t count = 0;
  has_news ? eventfd_write(news_.get(), 1) : eventfd_read(news_.get(), &count);
}

void SendPump::begin_with(std::vector<std::byte>& sealed) {
  const std::lock_guard lock(mutex_);
  std::swap(next_, sealed);
  next_is_sealed_ = !next_.empty();
  changed_.notify_all();
}

bool SendPump::offer(std::vector<std::byte>& plain) {
  {
    const std::lock_guard lock(mutex_);
    set_news(false);
    if (plain.empty()) return true;
    refused_ = !next_.empty();
    if (refused_) return false;
    std::swap(next_, plain);
  }
  changed_.notify_all();
  return true;
}

bool SendPump::idle() {
  const std::lock_guard lock(mutex_);
  return next_.empty() && sent_ == begun_;
}

bool SendPump::send_all(Bytes bytes) {
  while (!bytes.empty()) {
    const ssize_t count = send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && (errno != EAGAIN || !await_socket(POLLOUT))) return false;
    bytes = bytes.subspan(static_cast<std::size_t>(std::max<ssize_t>(count, 0)));
  }
  return true;
}

void SendPump::run() {
  std::vector<std::byte> plain;
  std::vector<std::byte> sealed;
  RecordWriter writer(sealed);
  for (std::unique_lock lock(mutex_); await(lock, [&] { return !next_.empty(); });) {
    std::swap(next_, std::exchange(next_is_sealed_, false) ? sealed : plain);
    writer.take_over(writer_, plain.size());
    const std::uint64_t number = begun_++;
    if (std::exchange(refused_, false)) set_news(true);
    lock.unlock();
    writer.write(plain);
    const bool encrypted = writer.finish();

    lock.lock();
    if (!await(lock, [&] { return sent_ == number; })) return;
    lock.unlock();
    if (!encrypted || !send_all(sealed)) {
      shutdown(socket_.get(), SHUT_RDWR);
      return;
    }
    plain.clear();
    sealed.clear();
    lock.lock();
    if (++sent_ != begun_) changed_.notify_all();
  }
}

Result<Bytes> ReceivePump::take() {
  std::unique_lock lock(mutex_);
  if (!slot(taken_).plain) return Bytes();
  const bool was_full = begun_ - taken_ == slots_.size() - 1;
  Result<Bytes> plain = *std::exchange(slot(taken_++).plain, std::nullopt);
  set_news(ending_ || slot(taken_).plain);
  lock.unlock();
  if (was_full) changed_.notify_all();
  return plain;
}

void ReceivePump::finish() {
  join();
  const std::lock_guard lock(mutex_);
  set_news(true);
}

// Whatever a thread has read, it puts in a slot before it ends.
void ReceivePump::run() {
  std::vector<std::byte> sealed(kReadBytes);
  RecordReader reader;
  for (;;) {
    std::unique_lock turn(turn_);
    std::unique_lock lock(mutex_);
    if (closed_ || !await(lock, [&] { return begun_ - taken_ < slots_.size() - 1; })) return;
    lock.unlock();
    ssize_t count = 0;
    while ((count = recv(socket_.get(), sealed.data(), sealed.size(), 0)) < 0 && errno == EAGAIN) {
      if (!await_socket(POLLIN)) return;
    }
    closed_ = count <= 0;
    const Bytes input = Bytes(sealed).first(closed_ ? 0 : static_cast<std::size_t>(count));
    reader.take_over(reader_, input);
    lock.lock();
    Slot& mine = slot(begun_++);
    lock.unlock();
    turn.unlock();

    Result<Bytes> plain = input.empty() ? fail(Errc::closed) : reader.read(input, mine.memory);
    lock.lock();
    mine.plain = std::move(plain);
    set_news(slot(taken_).plain.has_value());
  }
}

}  // namespace hearsay::agent
