#include "agent/connection.hpp"

#include <sys/socket.h>

#include "net/socket.hpp"

namespace hearsay::agent {
namespace {

constexpr std::size_t kBusyUses = 16;

std::uint32_t events_for(bool blocked) { return blocked ? EPOLLIN | EPOLLOUT : EPOLLIN; }

}  // namespace

Result<std::unique_ptr<Connection>> Connection::make(os::Descriptor socket, TlsStream::Role role,
                                                     const TlsContext& context,
                                                     const os::Poller& poller,
                                                     std::uint64_t token) {
  const bool dialling = role == TlsStream::Role::dialler;
  const auto added = poller.add(socket.get(), events_for(dialling), token);
  if (!added) return fail(added.error());
  std::unique_ptr<Connection> made(new Connection(std::move(socket), poller, token, dialling));
  made->tls_ = TlsStream::make(context, role, made->sealed_);
  if (!made->tls_) return fail(Errc::io, "TLS: out of memory");
  if (!dialling) made->pad_handshake();
  return made;
}

// Each end's first flight fills a packet. So no link opens over a path that drops large packets,
// where it would look alive and carry no messages.
void Connection::pad_handshake() { tls_->pad_handshake(segment_bytes(socket_)); }

Result<Bytes> Connection::read(Scratch& scratch) {
  const ssize_t count = recv(socket_.get(), scratch.sealed.data(), scratch.sealed.size(), 0);
  if (count < 0 && errno == EAGAIN) return Bytes();
  if (count <= 0) return fail(Errc::closed);
  ++recent_uses_;
  auto plain =
      tls_->receive(Bytes(scratch.sealed).first(static_cast<std::size_t>(count)), scratch.plain);
  // TLS may have an answer of its own: part of the handshake, or an alert.
  if (!blocked_ && !send() && plain && plain->empty()) return fail(Errc::closed);
  return plain;
}

bool Connection::flush() {
  ++recent_uses_;
  return tls_->finish() && (blocked_ || send());
}

bool Connection::on_writable() {
  if (!tls_->established()) {
    pad_handshake();
    if (!tls_->receive({}, {})) return false;
  }
  return send();
}

bool Connection::send() {
  recent_peak_ = std::max(recent_peak_, sealed_.size());
  if (sendable() != 0) {
    const ssize_t count = ::send(socket_.get(), &sealed_[sent_], sendable(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return false;
    sent_ += static_cast<std::size_t>(std::max<ssize_t>(count, 0));
  }
  // Moving the rest only once it is the smaller part keeps the copying linear.
  if (2 * sent_ >= sealed_.size()) {
    sealed_.erase(sealed_.begin(), sealed_.begin() + static_cast<std::ptrdiff_t>(sent_));
    sent_ = 0;
  }
  if (std::exchange(blocked_, sendable() != 0) != (sendable() != 0)) {
    poller_.change(socket_.get(), events_for(blocked_), token_);
  }
  return true;
}

void Connection::trim() {
  const bool busy = std::exchange(recent_uses_, 0) >= kBusyUses;
  const std::size_t peak = std::exchange(recent_peak_, 0);
  if (!busy) tls_->trim();
  // A busy link keeps room for the odd large message.
  const std::size_t worth_keeping = busy ? std::max<std::size_t>(4 * peak, 512 << 10) : 0;
  if (!blocked_ && sealed_.capacity() > worth_keeping) sealed_.shrink_to_fit();
}

}  // namespace hearsay::agent
