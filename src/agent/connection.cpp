#include "agent/connection.hpp"

#include <sys/socket.h>

#include "net/socket.hpp"

namespace hearsay::agent {
namespace {

constexpr std::size_t kBusyUses = 16;
// Between two reviews: about 150 MB a second gets a pump, and a quarter of that keeps it.
constexpr std::size_t kHeavyBytes = 32 << 20;

template <class Kind, class... Arguments>
std::unique_ptr<Kind> start_pump(int& spare_threads, const char* name, std::uint64_t token,
                                 Arguments&... arguments) {
  auto pump = std::make_unique<Kind>(arguments...);
  if (!pump->start(name, spare_threads, token)) return nullptr;
  spare_threads -= pump->threads();
  return pump;
}

}  // namespace

Connection::Connection(os::Descriptor socket, const os::Poller& poller, std::uint64_t token,
                       bool blocked)
    : socket_(std::move(socket)),
      poller_(poller),
      token_(token),
      blocked_(blocked),
      events_(wanted_events()) {}

Result<std::unique_ptr<Connection>> Connection::make(os::Descriptor socket, TlsStream::Role role,
                                                     const TlsContext& context,
                                                     const os::Poller& poller,
                                                     std::uint64_t token) {
  const bool dialling = role == TlsStream::Role::dialler;
  std::unique_ptr<Connection> made(new Connection(std::move(socket), poller, token, dialling));
  const auto added = poller.add(made->socket_.get(), made->events_, token);
  if (!added) return fail(added.error());
  made->tls_ = TlsStream::make(context, role, made->sealed_);
  if (!made->tls_) return fail(Errc::io, "TLS: out of memory");
  if (!dialling) made->pad_handshake();
  return made;
}

// Each end's first flight fills a packet. So no link opens over a path that drops large packets,
// where it would look alive and carry no messages.
void Connection::pad_handshake() { tls_->pad_handshake(segment_bytes(socket_)); }

Result<Bytes> Connection::receive(Scratch& scratch) {
  const ssize_t count = recv(socket_.get(), scratch.sealed.data(), scratch.sealed.size(), 0);
  if (count < 0 && errno == EAGAIN) return Bytes();
  if (count <= 0) return fail(Errc::closed);
  return tls_->receive(Bytes(scratch.sealed).first(static_cast<std::size_t>(count)), scratch.plain);
}

Result<Bytes> Connection::read(Scratch& scratch) {
  ++recent_uses_;
  // The loop takes all that a pump has read before it reads for itself.
  if (receive_pump_ && receive_pump_->is_spent()) {
    receive_pump_.reset();
    update_events();
  }
  auto plain = receive_pump_ ? receive_pump_->take() : receive(scratch);
  if (plain) bytes_in_ += plain->size();
  // TLS may have an answer of its own: part of the handshake, or an alert. Or the event was the
  // send pump's news.
  if ((!blocked_ || send_pump_) && !send() && plain && plain->empty()) return fail(Errc::closed);
  return plain;
}

void Connection::write(Bytes bytes) {
  bytes_out_ += bytes.size();
  if (send_pump_) {
    sealed_.insert(sealed_.end(), bytes.begin(), bytes.end());
  } else {
    tls_->write(bytes);
  }
}

bool Connection::flush() {
  ++recent_uses_;
  return send_pump_ ? send() : tls_->finish() && (blocked_ || send());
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
  if (!send_pump_) return send_without_pump();
  blocked_ = !send_pump_->offer(sealed_);
  return true;
}

bool Connection::send_without_pump() {
  if (sendable() != 0) {
    const ssize_t count = ::send(socket_.get(), &sealed_[sent_], sendable(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) return false;
    sent_ += static_cast<std::size_t>(std::max<ssize_t>(count, 0));
  }
  // Moving the rest only once it is the smaller part keeps the copying linear.
  if (2 * sent_ >= sealed_.size()) drop_sent();
  blocked_ = sendable() != 0;
  update_events();
  return true;
}

void Connection::drop_sent() {
  const auto count = static_cast<std::ptrdiff_t>(std::exchange(sent_, 0));
  sealed_.erase(sealed_.begin(), sealed_.begin() + count);
}

std::uint32_t Connection::wanted_events() const {
  return (receive_pump_ ? 0U : EPOLLIN) | (blocked_ && !send_pump_ ? EPOLLOUT : 0U);
}

void Connection::update_events() {
  if (std::exchange(events_, wanted_events()) != wanted_events())
    poller_.change(socket_.get(), events_, token_);
}

bool Connection::review_pumps(int& spare_threads) {
  const auto gets_one = [&](std::size_t bytes) {
    return spare_threads > 0 && bytes >= kHeavyBytes;
  };
  const auto keeps_one = [&](std::size_t bytes) {
    return spare_threads >= 0 && bytes >= kHeavyBytes / 4;
  };
  if (const std::size_t bytes = std::exchange(bytes_out_, 0); send_pump_) {
    if (!keeps_one(bytes) && sealed_.empty() && send_pump_->idle()) send_pump_.reset();
  } else if (gets_one(bytes)) {
    if (!tls_->finish()) return false;
    drop_sent();
    send_pump_ = start_pump<SendPump>(spare_threads, "hearsay-send", token_, socket_, poller_,
                                      tls_->writer());
    if (send_pump_) send_pump_->begin_with(sealed_);
  }
  if (const std::size_t bytes = std::exchange(bytes_in_, 0); receive_pump_) {
    if (!keeps_one(bytes)) receive_pump_->finish();
  } else if (gets_one(bytes)) {
    receive_pump_ = start_pump<ReceivePump>(spare_threads, "hearsay-receive", token_, socket_,
                                            poller_, tls_->reader());
  }
  update_events();
  return !send_pump_ || send();
}

void Connection::trim() {
  const bool busy = std::exchange(recent_uses_, 0) >= kBusyUses;
  const std::size_t peak = std::exchange(recent_peak_, 0);
  if (!busy && !receive_pump_) tls_->trim();
  // A busy link keeps room for the odd large message.
  const std::size_t worth_keeping = busy ? std::max<std::size_t>(4 * peak, 512 << 10) : 0;
  if (!blocked_ && sealed_.capacity() > worth_keeping) sealed_.shrink_to_fit();
}

}  // namespace hearsay::agent
