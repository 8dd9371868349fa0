// One socket with TLS on it.
#pragma once

#include "agent/tls.hpp"
#include "os/poller.hpp"

namespace hearsay::agent {

// Writes gather until `flush`, which is one send. It keeps its entry in the poller up to date.
class Connection {
 public:
  // Shared by all connections of a thread. Its size bounds what one of them can do in a turn.
  struct Scratch {
    std::array<std::byte, 256 << 10> sealed;
    std::array<std::byte, sizeof sealed + 2 * kTlsRecordBytes> plain;
  };

  // A dialler's socket is still connecting: its handshake begins with `on_writable`.
  static Result<std::unique_ptr<Connection>> make(os::Descriptor socket, TlsStream::Role role,
                                                  const TlsContext& context,
                                                  const os::Poller& poller, std::uint64_t token);
  Connection(const Connection&) = delete;
  ~Connection() { poller_.remove(socket_.get()); }

  [[nodiscard]] const os::Descriptor& socket() const { return socket_; }
  [[nodiscard]] const TlsStream& tls() const { return *tls_; }

  // One recv. Returns the plain bytes, which may be none. Fails with `closed` if the connection
  // ended, and with `io` if the peer broke TLS.
  Result<Bytes> read(Scratch& scratch);
  void write(Bytes bytes) { tls_->write(bytes); }
  // False if the connection is broken.
  [[nodiscard]] bool flush();
  [[nodiscard]] bool on_writable();
  [[nodiscard]] std::size_t unsent() const { return blocked_ ? sendable() : 0; }

  // Call about once a second. Buffers are kept while the connection is busy, and only then.
  void trim();

 private:
  Connection(os::Descriptor socket, const os::Poller& poller, std::uint64_t token, bool blocked)
      : socket_(std::move(socket)), poller_(poller), token_(token), blocked_(blocked) {}

  void pad_handshake();
  [[nodiscard]] std::size_t sendable() const { return sealed_.size() - tls_->unfinished() - sent_; }
  bool send();

  os::Descriptor socket_;
  const os::Poller& poller_;
  std::uint64_t token_;
  std::vector<std::byte> sealed_;
  std::size_t sent_ = 0;  // Of `sealed_`.
  std::unique_ptr<TlsStream> tls_;
  bool blocked_;                 // Waiting for the socket to become writable.
  std::size_t recent_uses_ = 0;  // These two are since the last `trim`.
  std::size_t recent_peak_ = 0;
};

}  // namespace hearsay::agent
