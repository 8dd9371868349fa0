// Boost.Beast reads and writes HTTP on non-blocking sockets, and one `poll` waits for them all.
// Asio's own waiting would open descriptors that a forked child keeps.
#include "http/server.hpp"

#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/buffers_prefix.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <list>

#include "http/messages.hpp"
#include "net/socket.hpp"
#include "os/threads.hpp"

namespace hearsay::http {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast::http;
using boost::system::error_code;
using namespace std::chrono_literals;

constexpr auto kRequestTimeout = 5s;
// Since a reply last moved. However slow the link, one that moves is never cut off.
constexpr auto kReplyTimeout = 30s;

// Beast's SyncStream. A call that would have to wait fails with `would_block`.
struct Stream {
  template <class Buffers>
  std::size_t read_some(const Buffers& buffers, error_code& error) {
    const asio::mutable_buffer first = boost::beast::buffers_front(buffers);
    return outcome(recv(socket.get(), first.data(), first.size(), 0), error);
  }
  template <class Buffers>
  std::size_t write_some(const Buffers& buffers, error_code& error) {
    std::vector<iovec> parts;
    for (const asio::const_buffer part : boost::beast::buffers_range_ref(buffers))
      parts.push_back({const_cast<void*>(part.data()), part.size()});
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    return outcome(sendmsg(socket.get(), &message, MSG_NOSIGNAL), error);
  }
  // Beast requires the forms that throw, and never calls them.
  template <class Buffers>
  std::size_t read_some(const Buffers&);
  template <class Buffers>
  std::size_t write_some(const Buffers&);

  static std::size_t outcome(ssize_t count, error_code& error) {
    error = count > 0    ? error_code()
            : count == 0 ? asio::error::eof
                         : error_code(errno, boost::system::system_category());
    return static_cast<std::size_t>(std::max<ssize_t>(count, 0));
  }

  os::Descriptor socket;
};

struct Connection {
  explicit Connection(os::Descriptor socket) : stream{std::move(socket)} {
    parser.header_limit(Server::kMostRequestBytes);
  }

  Stream stream;
  Deadline deadline = Clock::now() + kRequestTimeout;
  boost::beast::flat_buffer buffer{Server::kMostRequestBytes};
  beast::request_parser<beast::empty_body> parser;
  ResponseMessage response;
  beast::response_serializer<beast::string_body> serializer{response};
};
using Queue = std::list<Connection>;  // In order of deadline.

bool listens_on_loopback(const os::Descriptor& listener) {
  asio::ip::tcp::endpoint endpoint;
  auto length = static_cast<socklen_t>(endpoint.capacity());
  getsockname(listener.get(), endpoint.data(), &length);
  const asio::ip::address ip = endpoint.address();
  if (ip.is_v4() || !ip.to_v6().is_v4_mapped()) return ip.is_loopback();
  return make_address_v4(asio::ip::v4_mapped, ip.to_v6()).is_loopback();
}

// As in the fleet file, but port 0 is allowed.
Result<Address> parse_listen_address(std::string_view text) {
  if (!text.ends_with(":0")) return parse_address(text);
  auto address = parse_address(std::string(text.substr(0, text.size() - 1)) + "1");
  if (address) address->port = 0;
  return address;
}

}  // namespace

// Clients that have yet to ask are bounded apart from those that are being answered, so that no
// number of idle ones can displace a slow scrape.
class Server::Loop {
 public:
  Loop(std::vector<os::Descriptor> listeners, Handler handler)
      : listeners_(std::move(listeners)), handler_(std::move(handler)) {}

  void run() {
    while (accept()) {
      wait();
      serve_ready(answered_, &Loop::write);
      serve_ready(asking_, &Loop::read);
    }
  }
  // This ends the wait, and makes accepting fail with EINVAL.
  void stop() const {
    for (const os::Descriptor& listener : listeners_) shutdown(listener.get(), SHUT_RDWR);
  }

 private:
  // One from each listener, so that a request is read before later ones can displace it.
  bool accept() {
    for (const os::Descriptor& listener : listeners_) {
      SocketAddress peer;
      if (os::Descriptor socket = accept_from(listener, peer)) {
        if (asking_.size() == kMostConnections) asking_.pop_front();
        asking_.emplace_back(std::move(socket));
      } else if (errno == EINVAL) {
        return false;
      } else if (errno != EAGAIN) {
        std::this_thread::sleep_for(10ms);  // Out of descriptors, most likely: do not spin.
      }
    }
    return true;
  }

  void wait() {
    waits_.clear();
    for (const os::Descriptor& listener : listeners_) waits_.push_back({listener.get(), POLLIN});
    for (const Connection& one : asking_) waits_.push_back({one.stream.socket.get(), POLLIN});
    for (const Connection& one : answered_) waits_.push_back({one.stream.socket.get(), POLLOUT});
    // Timeouts need be no more exact than this.
    poll(waits_.data(), waits_.size(), asking_.empty() && answered_.empty() ? -1 : 1000);
    std::erase_if(waits_, [](const pollfd& entry) { return entry.revents == 0; });
  }

  void serve_ready(Queue& queue, void (Loop::*serve)(Queue::iterator)) {
    const Deadline now = Clock::now();
    auto next = queue.begin();
    for (std::size_t left = queue.size(); left != 0; --left) {
      const auto connection = next++;
      if (std::ranges::count(waits_, connection->stream.socket.get(), &pollfd::fd) != 0) {
        (this->*serve)(connection);
      } else if (connection->deadline <= now) {
        queue.erase(connection);
      }
    }
  }

  void read(Queue::iterator connection) {
    error_code error;
    beast::read_header(connection->stream, connection->buffer, connection->parser, error);
    RequestMessage& request = connection->parser.get();
    if (std::cmp_greater(std::distance(request.begin(), request.end()), kMostFields))
      error = beast::error::header_limit;
    if (error == asio::error::would_block && Clock::now() < connection->deadline) return;
    if (error && !connection->parser.got_some()) {
      asking_.erase(connection);
      return;
    }
    connection->response = error ? refuse_malformed() : respond(request, handler_);
    request.clear();
    answered_.splice(answered_.end(), asking_, connection);
    while (answered_.size() > kMostConnections ||
           (answered_.size() > 1 && reply_bytes() > kMostReplyBytes))
      answered_.pop_front();
    write(connection);
  }

  void write(Queue::iterator connection) {
    error_code error;
    beast::write(connection->stream, connection->serializer, error);
    if (error == asio::error::would_block) {
      connection->deadline = Clock::now() + kReplyTimeout;
      answered_.splice(answered_.end(), answered_, connection);
    } else {
      answered_.erase(connection);
    }
  }

  [[nodiscard]] std::size_t reply_bytes() const {
    std::size_t bytes = 0;
    for (const Connection& connection : answered_) bytes += connection.response.body().size();
    return bytes;
  }

  std::vector<os::Descriptor> listeners_;
  Handler handler_;
  Queue asking_;
  Queue answered_;
  std::vector<pollfd> waits_;  // After `wait`, only those that are ready.
};

Server::Server() = default;

Server::~Server() {
  if (!thread_.joinable()) return;
  loop_->stop();
  thread_.join();
}

Result<std::unique_ptr<Server>> Server::start(std::string_view address, Handler handler) {
  const auto wanted = parse_listen_address(address);
  if (!wanted) return fail(wanted.error());
  auto listeners = resolve(*wanted).and_then([&](SocketAddresses found) {
    if (wanted->port == 0) found.resize(1);  // Each would get a different port.
    return listen_on(found);
  });
  if (!listeners) return fail(Errc::io, "cannot serve HTTP: " + listeners.error().detail);

  std::unique_ptr<Server> server(new Server);
  server->address_ = *wanted;
  server->address_.port = local_port(listeners->front());
  server->on_loopback_ = std::ranges::all_of(*listeners, listens_on_loopback);
  if (server->on_loopback_) {
    handler = [name = wanted->host, inner = std::move(handler)](Request request) {
      request.loopback_name = name;
      return inner(std::move(request));
    };
  }
  server->loop_ = std::make_unique<Loop>(std::move(*listeners), std::move(handler));
  server->thread_ = os::start_thread("hearsay-http", [&loop = *server->loop_] { loop.run(); });
  return server;
}

}  // namespace hearsay::http
