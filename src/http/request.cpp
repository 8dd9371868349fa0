#include "http/request.hpp"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "fleet/text.hpp"

namespace hearsay::http {
namespace {

namespace beast = boost::beast::http;

// A percent sign that starts no escape stands for itself, as in browsers.
std::string unescape(std::string_view text, char plus) {
  std::string plain;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const auto byte = text[at] == '%' && at + 2 < text.size()
                          ? parse_number<std::uint8_t>(text.substr(at + 1, 2), 16)
                          : std::nullopt;
    plain += byte ? static_cast<char>(*byte) : text[at] == '+' ? plus : text[at];
    if (byte) at += 2;
  }
  return plain;
}

}  // namespace

std::optional<RequestHead> parse_head(std::string_view text) {
  beast::request_parser<beast::empty_body> parser;
  parser.header_limit(static_cast<std::uint32_t>(text.size()));
  boost::system::error_code error;
#ifndef __clang_analyzer__  // It takes the parser's failures for successes, inside Boost.
  parser.put(boost::asio::buffer(text.data(), text.size()), error);
#endif
  if (error || !parser.is_header_done()) return std::nullopt;

  const auto& message = parser.get();
  std::string_view target(message.target().data(), message.target().size());
  Request request{.path = unescape(take_until(target, '?'), '+'),
                  .host = std::string(message[beast::field::host])};
  while (!target.empty()) {
    std::string_view pair = take_until(target, '&');
    const std::string_view name = take_until(pair, '=');
    if (!name.empty()) request.parameters.emplace(unescape(name, ' '), unescape(pair, ' '));
  }
  return RequestHead{std::string(message.method_string()), std::move(request)};
}

std::string format_head(const Reply& reply) {
  beast::response_header<> head;
  head.result(reply.status);
  head.set(beast::field::allow, "GET, HEAD");
  head.set(beast::field::cache_control, "no-store");
  head.set(beast::field::connection, "close");
  head.set(beast::field::content_length, std::to_string(reply.body.size()));
  head.set(beast::field::content_type, reply.content_type);
  head.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
  head.set("X-Content-Type-Options", "nosniff");
  std::ostringstream text;
  text << head;
  return std::move(text).str();
}

}  // namespace hearsay::http
