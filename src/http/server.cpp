// Each thread takes one connection at a time, and reads one request of bounded size from it.
#include "http/server.hpp"

#include <poll.h>

#include <array>

#include "net/socket.hpp"
#include "os/threads.hpp"

namespace hearsay::http {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxRequestBytes = 16 << 10;
constexpr auto kConnectionTime = 2s;

// One accepted, non-blocking socket. Reads and writes fail once its time is up.
class Connection {
 public:
  explicit Connection(os::Descriptor socket) : socket_(std::move(socket)) {}

  // Up to the empty line that ends the headers, or else all that could be had.
  std::string_view read_head() {
    std::size_t filled = 0;
    while (filled < request_.size() && wait_for(POLLIN)) {
      const ssize_t count = recv(socket_.get(), &request_[filled], request_.size() - filled, 0);
      if (count <= 0) break;
      filled += static_cast<std::size_t>(count);
      const std::string_view text(request_.data(), filled);
      if (const auto end = text.find("\r\n\r\n"); end != std::string_view::npos) {
        return text.substr(0, end + 4);
      }
    }
    return {request_.data(), filled};
  }

  // The time that this server took to make the reply is not the client's.
  void restart_clock() { deadline_ = Clock::now() + kConnectionTime; }

  void write(std::string_view text) const {
    while (!text.empty() && wait_for(POLLOUT)) {
      const ssize_t sent = send(socket_.get(), text.data(), text.size(), MSG_NOSIGNAL);
      if (sent < 0 && errno != EAGAIN) return;
      text.remove_prefix(static_cast<std::size_t>(std::max<ssize_t>(sent, 0)));
    }
  }

 private:
  [[nodiscard]] bool wait_for(short event) const {
    for (;;) {
      const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline_ - Clock::now());
      if (left <= 0ms) return false;
      pollfd entry{.fd = socket_.get(), .events = event};
      const int ready = poll(&entry, 1, static_cast<int>(left.count()));
      if (ready >= 0 || errno != EINTR) return ready > 0;
    }
  }

  os::Descriptor socket_;
  Deadline deadline_ = Clock::now() + kConnectionTime;
  std::array<char, kMaxRequestBytes> request_;
};

Reply reply_to(const std::optional<RequestHead>& head, const Server::Handler& handler) {
  if (!head) return {400, "the request is malformed, or too long\n"};
  if (head->method != "GET" && head->method != "HEAD") {
    return {405, "this server is read-only: use GET\n"};
  }
  try {
    return handler(head->request);
  } catch (const std::exception& error) {
    return {500, std::string(error.what()) + '\n'};
  }
}

void answer(os::Descriptor socket, const Server::Handler& handler) {
  Connection connection(std::move(socket));
  const std::string_view text = connection.read_head();
  if (text.empty()) return;
  const std::optional<RequestHead> head = parse_head(text);
  const Reply reply = reply_to(head, handler);
  connection.restart_clock();
  connection.write(format_head(reply));
  if (!head || head->method != "HEAD") connection.write(reply.body);
}

// As in the fleet file, but port 0 is allowed.
Result<Address> parse_listen_address(std::string_view text) {
  if (!text.ends_with(":0")) return parse_address(text);
  auto address = parse_address(std::string(text.substr(0, text.size() - 1)) + "1");
  if (address) address->port = 0;
  return address;
}

}  // namespace

Server::~Server() {
  // This ends every wait for a connection, and makes accepting fail with EINVAL.
  for (const os::Descriptor& listener : listeners_) shutdown(listener.get(), SHUT_RDWR);
  for (std::thread& thread : threads_) thread.join();
}

void Server::serve() const {
  std::vector<pollfd> waits;
  waits.reserve(listeners_.size());
  for (const os::Descriptor& listener : listeners_) waits.push_back({listener.get(), POLLIN});
  for (;;) {
    poll(waits.data(), waits.size(), -1);
    for (const os::Descriptor& listener : listeners_) {
      SocketAddress peer;
      if (os::Descriptor socket = accept_from(listener, peer)) {
        answer(std::move(socket), handler_);
      } else if (errno == EINVAL) {
        return;
      } else if (errno != EAGAIN) {
        std::this_thread::sleep_for(10ms);  // Out of descriptors, most likely: do not spin.
      }
    }
  }
}

Result<std::unique_ptr<Server>> Server::start(std::string_view address, unsigned threads,
                                              Handler handler) {
  const auto wanted = parse_listen_address(address);
  if (!wanted) return fail(wanted.error());
  auto listeners = resolve(*wanted).and_then([&](SocketAddresses found) {
    if (wanted->port == 0) found.resize(1);  // Each would get a different port.
    return listen_on(found);
  });
  if (!listeners) return fail(Errc::io, "cannot serve HTTP: " + listeners.error().detail);

  std::unique_ptr<Server> server(new Server);
  server->handler_ = std::move(handler);
  server->listeners_ = std::move(*listeners);
  server->address_ = *wanted;
  server->address_.port = local_port(server->listeners_.front());
  for (unsigned i = 0; i < threads; ++i) {
    server->threads_.push_back(
        os::start_thread("hearsay-http", [self = server.get()] { self->serve(); }));
  }
  return server;
}

}  // namespace hearsay::http
