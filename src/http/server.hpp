// A read-only HTTP server that serves all its connections at once, on one thread and within fixed
// bounds. No client can hold up another: at a bound, the one that has done nothing for longest
// goes.
#pragma once

#include <functional>
#include <hearsay/types.hpp>
#include <memory>
#include <thread>

#include "fleet/address.hpp"
#include "http/request.hpp"

namespace hearsay::http {

class Server {
 public:
  // Answers GET and HEAD. Called on the server's thread, so it must not wait.
  using Handler = std::function<Reply(Request)>;

  static constexpr std::size_t kMostRequestBytes = 16 << 10;
  // Each takes some 80 bytes, however short it is.
  static constexpr std::size_t kMostFields = 100;
  // Of those that have yet to ask, and again of those that are being answered.
  static constexpr std::size_t kMostConnections = 64;
  // Of all replies under way, unless there is only one.
  static constexpr std::size_t kMostReplyBytes = 4 << 20;

  // `address` is host:port or [v6]:port; port 0 takes a free one. Fails with `bad_config`
  // or `io`.
  [[nodiscard]] static Result<std::unique_ptr<Server>> start(std::string_view address,
                                                             Handler handler);
  // Waits for the handler, and drops the replies under way.
  ~Server();

  [[nodiscard]] const Address& address() const { return address_; }
  [[nodiscard]] std::uint16_t port() const { return address_.port; }
  // Whether every address that it listens on is a loopback address, however it was named.
  [[nodiscard]] bool on_loopback() const { return on_loopback_; }

 private:
  class Loop;
  Server();

  Address address_;
  bool on_loopback_ = false;
  std::unique_ptr<Loop> loop_;
  std::thread thread_;
};

}  // namespace hearsay::http
