// A read-only HTTP server whose threads, memory and time for each request are all bounded.
#pragma once

#include <functional>
#include <hearsay/types.hpp>
#include <memory>
#include <thread>
#include <vector>

#include "fleet/address.hpp"
#include "http/request.hpp"
#include "os/descriptor.hpp"

namespace hearsay::http {

class Server {
 public:
  // Answers GET and HEAD. Called on several of the server's threads at once.
  using Handler = std::function<Reply(const Request&)>;

  // `address` is host:port or [v6]:port; port 0 takes a free one. Fails with `bad_config`
  // or `io`.
  [[nodiscard]] static Result<std::unique_ptr<Server>> start(std::string_view address,
                                                             unsigned threads, Handler handler);
  // Waits for the requests under way, each of which has two seconds to arrive and two for its
  // reply to leave.
  ~Server();

  [[nodiscard]] const Address& address() const { return address_; }
  [[nodiscard]] std::uint16_t port() const { return address_.port; }

 private:
  Server() = default;
  void serve() const;

  Handler handler_;
  std::vector<os::Descriptor> listeners_;
  Address address_;
  std::vector<std::thread> threads_;
};

}  // namespace hearsay::http
