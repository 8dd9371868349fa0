// Threads that take one direction of a heavy connection off the event loop: its cipher and its
// system calls, which cost more than all the rest. See journal/large-payloads.md.
//
// A pump's threads take whole pieces of the stream in turn, so a piece stays in one core's cache
// from the cipher to the kernel.
#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "agent/records.hpp"
#include "os/poller.hpp"

namespace hearsay::agent {

// What the two directions share. Each has its own entry in the poller, under the connection's
// token, which is readable while it has news for the loop. The socket must outlive it.
class Pump {
 public:
  Pump(const Pump&) = delete;
  virtual ~Pump() { poller_.remove(news_.get()); }

  // False if the system has no thread or descriptor to give, and then the pump has done nothing.
  [[nodiscard]] bool start(const char* name, int most_threads, std::uint64_t token);
  [[nodiscard]] int threads() const { return static_cast<int>(threads_.size()); }

 protected:
  Pump(const os::Descriptor& socket, const os::Poller& poller);
  virtual void run() = 0;

  // For the loop. It must be called before the members that `run` uses are destroyed.
  void join();
  // For a thread. These return false if the pump is ending.
  [[nodiscard]] bool await_socket(short events) const;
  template <class Condition>
  [[nodiscard]] bool await(std::unique_lock<std::mutex>& lock, Condition holds) {
    changed_.wait(lock, [&] { return ending_ || holds(); });
    return !ending_;
  }
  // Under the mutex.
  void set_news(bool has_news);

  const os::Descriptor& socket_;
  std::mutex mutex_;
  std::condition_variable changed_;
  bool ending_ = false;  // Set by the loop, under the mutex.

 private:
  const os::Poller& poller_;
  os::Descriptor news_;
  os::Descriptor end_;
  bool has_news_ = false;
  std::vector<std::thread> threads_;
};

// If a send fails it shuts the socket down, so that the reading side reports the end. Nothing else
// may write records with `writer` while it lives.
class SendPump final : public Pump {
 public:
  SendPump(const os::Descriptor& socket, const os::Poller& poller, RecordWriter& writer)
      : Pump(socket, poller), writer_(writer) {}
  ~SendPump() override { join(); }

  // Before any offer: takes the records that the loop had made and not sent.
  void begin_with(std::vector<std::byte>& sealed);
  // Swaps `plain` for an empty buffer. If another still waits its turn it returns false instead,
  // and there will be news when that has changed.
  bool offer(std::vector<std::byte>& plain);
  // The kernel has taken everything.
  [[nodiscard]] bool idle();

 private:
  void run() override;
  bool send_all(Bytes bytes);

  // Under the mutex.
  RecordWriter& writer_;
  std::vector<std::byte> next_;
  bool next_is_sealed_ = false;
  bool refused_ = false;
  std::uint64_t begun_ = 0;  // Pieces that threads have taken, and that they have sent.
  std::uint64_t sent_ = 0;
};

// Nothing else may use `reader` while it lives.
class ReceivePump final : public Pump {
 public:
  ReceivePump(const os::Descriptor& socket, const os::Poller& poller, RecordReader& reader)
      : Pump(socket, poller), reader_(reader) {}
  ~ReceivePump() override { join(); }

  // As `Connection::read`. The bytes stay valid until the next call.
  Result<Bytes> take();
  // Stops reading. From then on it always has news.
  void finish();
  // It was stopped, and all that it read has been taken.
  [[nodiscard]] bool is_spent() const { return ending_ && taken_ == begun_; }

 private:
  static constexpr std::size_t kReadBytes = 256 << 10;
  struct Slot {
    std::array<std::byte, kReadBytes + 2 * kTlsRecordBytes> memory;
    std::optional<Result<Bytes>> plain;  // From when it is filled until it is taken.
  };

  void run() override;
  Slot& slot(std::uint64_t number) { return slots_[number % slots_.size()]; }

  // Held by the thread whose turn it is at the socket, and taken before the other mutex.
  std::mutex turn_;
  RecordReader& reader_;
  bool closed_ = false;

  // Under the mutex. The loop may still be using the slot that it took last.
  std::array<Slot, 5> slots_;
  std::uint64_t begun_ = 0;
  std::uint64_t taken_ = 0;
};

}  // namespace hearsay::agent
