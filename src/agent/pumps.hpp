// Threads that take a heavy connection's system calls off the event loop, one for each direction.
// The kernel's part of a byte costs as much as all the rest: see journal/large-payloads.md.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "agent/tls.hpp"
#include "os/poller.hpp"

namespace hearsay::agent {

// What the two directions share. Each has its own entry in the poller, under the connection's
// token, which is readable while it has news for the loop. The socket must outlive it.
class Pump {
 public:
  Pump(const Pump&) = delete;
  virtual ~Pump() { poller_.remove(news_.get()); }

  // False if the system has no thread or descriptor to give, and then the pump is of no use.
  [[nodiscard]] bool start(const char* name, std::uint64_t token);

 protected:
  Pump(const os::Descriptor& socket, const os::Poller& poller);
  virtual void run() = 0;

  // For the loop. The first must be called before the members that `run` uses are destroyed.
  void join();
  void nudge() const;
  void clear_news() const;
  // For the thread. The first waits for a nudge, or for these events of the socket.
  void wait(short events) const;
  void post_news() const;

  const os::Descriptor& socket_;
  std::mutex mutex_;
  std::atomic<bool> ending_ = false;

 private:
  const os::Poller& poller_;
  os::Descriptor news_;
  os::Descriptor nudges_;
  std::thread thread_;
};

// If a send fails it shuts the socket down, so that the reading side reports the end.
class SendPump final : public Pump {
 public:
  SendPump(const os::Descriptor& socket, const os::Poller& poller) : Pump(socket, poller) {}
  ~SendPump() override { join(); }

  // Swaps `bytes` for an empty buffer. If another still waits its turn it returns false instead,
  // and there will be news when that has changed.
  bool offer(std::vector<std::byte>& bytes);
  // The kernel has taken everything.
  [[nodiscard]] bool idle();

 private:
  void run() override;
  bool take_next(std::vector<std::byte>& bytes);

  // Under the mutex.
  std::vector<std::byte> next_;
  bool refused_ = false;
  bool has_news_ = false;
  bool idle_ = true;
};

// It also decrypts, so nothing else may use the receiving half of `tls` while it lives.
class ReceivePump final : public Pump {
 public:
  ReceivePump(const os::Descriptor& socket, const os::Poller& poller, TlsStream& tls)
      : Pump(socket, poller), tls_(tls) {}
  ~ReceivePump() override { join(); }

  // As `Connection::read`. The bytes stay valid until the next call.
  Result<Bytes> take();
  // Stops reading. From then on it always has news.
  void finish();
  // It was stopped, and all that it read has been taken.
  [[nodiscard]] bool is_spent() const { return ending_ && taken_ == filled_; }

 private:
  static constexpr std::size_t kReadBytes = 256 << 10;
  struct Slot {
    std::array<std::byte, kReadBytes + 2 * kTlsRecordBytes> memory;
    Result<Bytes> plain;
  };

  void run() override;
  Slot* free_slot();

  TlsStream& tls_;
  std::array<std::byte, kReadBytes> sealed_;
  std::array<Slot, 4> slots_;
  // Under the mutex. The loop may still be using the slot that it took last.
  std::uint64_t filled_ = 0;
  std::uint64_t taken_ = 0;
};

}  // namespace hearsay::agent
