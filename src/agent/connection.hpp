// One socket with TLS on it.
#pragma once

#include "agent/pumps.hpp"
#include "agent/tls.hpp"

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
  void write(Bytes bytes);
  // False if the connection is broken.
  [[nodiscard]] bool flush();
  [[nodiscard]] bool on_writable();
  [[nodiscard]] std::size_t unsent() const { return blocked_ ? sendable() : 0; }

  // Call about once a second. Buffers are kept while the connection is busy, and only then.
  void trim();
  // Call about five times a second, once established. A direction that carries much gets a pump
  // if `spare_threads` is above 0, and takes its threads from that. It loses the pump when it no
  // longer carries much, or if `spare_threads` is below 0. False if the connection is broken.
  [[nodiscard]] bool review_pumps(int& spare_threads);
  [[nodiscard]] int threads() const {
    return (send_pump_ ? send_pump_->threads() : 0) +
           (receive_pump_ ? receive_pump_->threads() : 0);
  }

 private:
  Connection(os::Descriptor socket, const os::Poller& poller, std::uint64_t token, bool blocked);

  void pad_handshake();
  [[nodiscard]] std::size_t sendable() const { return sealed_.size() - tls_->unfinished() - sent_; }
  Result<Bytes> receive(Scratch& scratch);
  bool send();
  bool send_without_pump();
  void drop_sent();
  [[nodiscard]] std::uint32_t wanted_events() const;
  void update_events();

  os::Descriptor socket_;
  const os::Poller& poller_;
  std::uint64_t token_;
  std::vector<std::byte> sealed_;  // But plain while there is a send pump.
  std::size_t sent_ = 0;           // Of `sealed_`.
  std::unique_ptr<TlsStream> tls_;
  std::unique_ptr<SendPump> send_pump_;
  std::unique_ptr<ReceivePump> receive_pump_;
  bool blocked_;               // Waiting for the socket, or its pump, to take more.
  std::uint32_t events_;       // Those that the poller has.
  std::size_t bytes_out_ = 0;  // These two are since the last `review_pumps`.
  std::size_t bytes_in_ = 0;
  std::size_t recent_uses_ = 0;  // These two are since the last `trim`.
  std::size_t recent_peak_ = 0;
};

}  // namespace hearsay::agent
