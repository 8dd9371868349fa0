// From an HTTP request to its response, with no I/O.
#pragma once

#include <boost/beast/http/empty_body.hpp>

#include "http/server.hpp"

namespace hearsay::http {

using RequestMessage = boost::beast::http::request<boost::beast::http::empty_body>;

// As it goes on the wire.
struct Response {
  std::string bytes;
  std::size_t memory = 0;  // The most that its body takes at a time.
  Reply::Parts more = {};  // If it throws, the connection must close.
};

// Both are for a connection that closes afterwards. A large body is compressed if the client
// accepts gzip.
Response respond(const RequestMessage& request, const Server::Handler& handler);
Response refuse_malformed();

}  // namespace hearsay::http
