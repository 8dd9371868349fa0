// The text of HTTP requests and replies, with no I/O.
#pragma once

#include <map>
#include <optional>
#include <string>

namespace hearsay::http {

struct Request {
  std::string path;
  std::string host;  // The Host header.
  std::multimap<std::string, std::string> parameters;
};

struct Reply {
  int status = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

struct RequestHead {
  std::string method;
  Request request;
};

// `text` is the request line and the headers, with the empty line that ends them. Nothing if it is
// malformed.
std::optional<RequestHead> parse_head(std::string_view text);

// All that precedes the body, for a connection that closes after it.
std::string format_head(const Reply& reply);

}  // namespace hearsay::http
