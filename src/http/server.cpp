// Boost.Beast reads HTTP from non-blocking sockets, and one `poll` waits for them all.
// Asio's own waiting would open descriptors that a forked child keeps.
#include "http/server.hpp"

#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/buffers_prefix.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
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

// Beast's SyncReadStream. A call that would have to wait fails with `would_block`.
struct Stream {
  template <class Buffers>
  std::size_t read_some(const Buffers& buffers, error_code& error) {
    const asio::mutable_buffer first = boost::beast::buffers_front(buffers);
    return outcome(recv(socket.get(), first.data(), first.size(), 0), error);
  }
  // Beast requires the form that throws, and never calls it.
  template <class Buffers>
  std::size_t read_some(const Buffers&);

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
  Response response;
  std::size_t written = 0;  // Of `response.bytes`.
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

  // At most one part in a turn, so that a fast reader of a long reply holds up nobody.
  void write(Queue::iterator connection) {
    std::string& bytes = connection->response.bytes;
    std::size_t& written = connection->written;
    const ssize_t count = send(connection->stream.socket.get(), &bytes[written],
                               bytes.size() - written, MSG_NOSIGNAL);
    const bool is_broken = count < 0 && errno != EAGAIN;
    written += std::max<ssize_t>(count, 0);
    if (written == bytes.size()) {
      // An assignment could keep the old part's memory.
      next_part(connection->response.more).swap(bytes);
      written = 0;
    }
    if (is_broken || bytes.empty()) {
      answered_.erase(connection);
    } else {
      connection->deadline = Clock::now() + kReplyTimeout;
      answered_.splice(answered_.end(), answered_, connection);
    }
  }

  static std::string next_part(const Reply::Parts& more) try {
    return more ? more() : std::string();
  } catch (const std::exception&) {
    return {};
  }

  [[nodiscard]] std::size_t reply_bytes() const {
    std::size_t bytes = 0;
    for (const Connection& connection : answered_) bytes += connection.response.memory;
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
