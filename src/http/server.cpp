// Boost.Beast reads and writes, and Boost.Asio waits. The sockets stay with `os::Descriptor` and
// are only lent to Asio, so that a forked child keeps neither the port nor a connection.
#include "http/server.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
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

struct LentSocket {
  LentSocket(asio::io_context& io, os::Descriptor descriptor)
      : owner(std::move(descriptor)), socket(io) {
    error_code ignored;  // Each operation then fails.
    socket.assign(asio::ip::tcp::v6(), owner.get(), ignored);
  }
  ~LentSocket() { close(); }

  // Operations under way end with an error.
  void close() {
    error_code ignored;
    socket.release(ignored);
    owner.close();
  }

  os::Descriptor owner;
  asio::ip::tcp::socket socket;
};

struct Connection;
using Handle = std::shared_ptr<Connection>;
using Queue = std::list<Handle>;  // The one that has done nothing for longest is first.

struct Connection : LentSocket {
  Connection(asio::io_context& io, os::Descriptor descriptor)
      : LentSocket(io, std::move(descriptor)), timer(io) {
    parser.header_limit(Server::kMostRequestBytes);
  }

  asio::steady_timer timer;
  boost::beast::flat_buffer buffer{Server::kMostRequestBytes};
  beast::request_parser<beast::empty_body> parser;
  ResponseMessage response;
  beast::response_serializer<beast::string_body> serializer{response};
  Queue* queue = nullptr;  // Null once it is dropped.
  Queue::iterator place;
};

// Keeps the numbers of closed standard streams from the descriptors that Asio opens for itself.
class StandardStreamsTaken {
 public:
  StandardStreamsTaken() {
    do {
      taken_.push_back(::open("/", O_PATH | O_CLOEXEC));
    } while (taken_.back() >= 0 && taken_.back() < STDERR_FILENO);
  }
  ~StandardStreamsTaken() { std::ranges::for_each(taken_, ::close); }

 private:
  std::vector<int> taken_;
};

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
  Loop(std::vector<os::Descriptor> listeners, Handler handler) : handler_(std::move(handler)) {
    for (os::Descriptor& listener : listeners)
      accept(listeners_.emplace_back(io_, std::move(listener)));
  }

  void run() { io_.run(); }
  void stop() { io_.stop(); }

 private:
  void accept(LentSocket& listener) {
    SocketAddress peer;
    const auto again = [this, &listener](error_code) { accept(listener); };
    if (os::Descriptor socket = accept_from(listener.owner, peer)) {
      read(std::make_shared<Connection>(io_, std::move(socket)));
      asio::post(io_, std::bind_front(again, error_code()));
    } else if (errno == EAGAIN) {
      listener.socket.async_wait(asio::socket_base::wait_read, again);
    } else {  // Out of descriptors, most likely: do not spin.
      const auto pause = std::make_shared<asio::steady_timer>(io_, 10ms);
      pause->async_wait([pause, again](error_code error) { again(error); });
    }
  }

  void read(const Handle& connection) {
    if (asking_.size() == kMostConnections) drop(*asking_.front());
    note_progress(connection, asking_, kRequestTimeout);
    beast::async_read_header(connection->socket, connection->buffer, connection->parser,
                             [this, connection](error_code error, std::size_t) {
                               if (connection->queue != nullptr) answer(connection, error);
                             });
  }

  void answer(const Handle& connection, error_code error) {
    if (error && !connection->parser.got_some()) return drop(*connection);
    connection->response = error ? refuse_malformed() : respond(connection->parser.get(), handler_);
    reply_bytes_ += connection->response.body().size();
    while (!answered_.empty() &&
           (answered_.size() == kMostConnections || reply_bytes_ > kMostReplyBytes)) {
      drop(*answered_.front());
    }
    write(connection);
  }

  void write(const Handle& connection) {
    note_progress(connection, answered_, kReplyTimeout);
    beast::async_write_some(connection->socket, connection->serializer,
                            [this, connection](error_code error, std::size_t) {
                              if (error || connection->serializer.is_done()) {
                                drop(*connection);
                              } else if (connection->queue != nullptr) {
                                write(connection);
                              }
                            });
  }

  void note_progress(const Handle& connection, Queue& queue, Duration timeout) {
    if (connection->queue != nullptr) connection->queue->erase(connection->place);
    connection->queue = &queue;
    connection->place = queue.insert(queue.end(), connection);
    connection->timer.expires_after(timeout);
    connection->timer.async_wait([this, connection](error_code error) {
      // The timer may have run out just before it was set again.
      if (!error && connection->timer.expiry() <= asio::steady_timer::clock_type::now())
        drop(*connection);
    });
  }

  void drop(Connection& connection) {
    if (connection.queue == nullptr) return;
    reply_bytes_ -= connection.response.body().size();
    connection.timer.cancel();
    connection.close();
    std::exchange(connection.queue, nullptr)->erase(connection.place);
  }

  Handler handler_;
  asio::io_context io_{1};
  std::list<LentSocket> listeners_;
  Queue asking_;
  Queue answered_;
  std::size_t reply_bytes_ = 0;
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
  try {
    const StandardStreamsTaken meanwhile;
    server->loop_ = std::make_unique<Loop>(std::move(*listeners), std::move(handler));
  } catch (const boost::system::system_error& error) {
    return fail(Errc::io, std::string("cannot serve HTTP: ") + error.what());
  }
  server->thread_ = os::start_thread("hearsay-http", [&loop = *server->loop_] { loop.run(); });
  return server;
}

}  // namespace hearsay::http
