// From an HTTP request to its response, with no I/O.
#pragma once

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/string_body.hpp>

#include "http/server.hpp"

namespace hearsay::http {

using RequestMessage = boost::beast::http::request<boost::beast::http::empty_body>;
using ResponseMessage = boost::beast::http::response<boost::beast::http::string_body>;

// Both are for a connection that closes afterwards. A large body is compressed if the client
// accepts gzip.
ResponseMessage respond(const RequestMessage& request, const Server::Handler& handler);
ResponseMessage refuse_malformed();

}  // namespace hearsay::http
