// What a handler of HTTP requests is given, and gives back.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

namespace hearsay::http {

struct Request {
  std::string path;
  std::string host;  // The Host header.
  std::multimap<std::string, std::string> parameters;
  // The host that the server was told to listen on, if that is only loopback addresses.
  std::optional<std::string> loopback_name;
};

struct Reply {
  using Parts = std::function<std::string()>;

  int status = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
  // Gives what follows `body`, a part at a time as the client reads, and then an empty string.
  Parts more = {};
};

}  // namespace hearsay::http
