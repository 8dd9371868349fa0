#include "http/messages.hpp"

#define ZLIB_CONST
#include <zlib.h>

#include <boost/beast/http/rfc7230.hpp>

#include "fleet/text.hpp"

namespace hearsay::http {
namespace {

namespace beast = boost::beast::http;

constexpr std::size_t kCompressedFrom = 16 << 10;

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

Request take_apart(const RequestMessage& message) {
  std::string_view target(message.target().data(), message.target().size());
  Request request{.path = unescape(take_until(target, '?'), '+'),
                  .host = std::string(message[beast::field::host])};
  while (!target.empty()) {
    std::string_view pair = take_until(target, '&');
    const std::string_view name = take_until(pair, '=');
    if (!name.empty()) request.parameters.emplace(unescape(name, ' '), unescape(pair, ' '));
  }
  return request;
}

bool accepts_gzip(const RequestMessage& request) {
  beast::ext_list codings(request[beast::field::accept_encoding]);
  const auto gzip = codings.find("gzip");
  if (gzip == codings.end()) return false;
  for (const auto& [name, weight] : gzip->second) {
    if (boost::beast::iequals(name, "q")) return weight.find_first_not_of("0.") != weight.npos;
  }
  return true;
}

std::string gzip(std::string_view text) {
  constexpr int kWithGzipHeader = 16;
  constexpr int kDefaultMemoryLevel = 8;
  z_stream stream{};
  if (deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, MAX_WBITS + kWithGzipHeader,
                   kDefaultMemoryLevel, Z_DEFAULT_STRATEGY) != Z_OK) {
    throw std::bad_alloc();
  }
  const std::unique_ptr<z_stream, int (*)(z_stream*)> ending(&stream, deflateEnd);
  std::vector<Bytef> packed(deflateBound(&stream, text.size()));
  stream.next_in = reinterpret_cast<const Bytef*>(text.data());
  stream.avail_in = static_cast<uInt>(text.size());
  stream.next_out = packed.data();
  stream.avail_out = static_cast<uInt>(packed.size());
  deflate(&stream, Z_FINISH);  // One call is enough with `deflateBound` bytes of room.
  return {packed.data(), stream.next_out};
}

ResponseMessage message_of(Reply reply) {
  ResponseMessage response;
  response.result(reply.status);
  response.set(beast::field::allow, "GET, HEAD");
  response.set(beast::field::cache_control, "no-store");
  response.set(beast::field::content_type, reply.content_type);
  response.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
  response.set("X-Content-Type-Options", "nosniff");
  response.keep_alive(false);
  response.content_length(reply.body.size());
  response.body() = std::move(reply.body);
  return response;
}

ResponseMessage get(const RequestMessage& request, const Server::Handler& handler) {
  try {
    Reply reply = handler(take_apart(request));
    const bool compressed = reply.body.size() >= kCompressedFrom && accepts_gzip(request);
    if (compressed) reply.body = gzip(reply.body);
    ResponseMessage response = message_of(std::move(reply));
    if (compressed) response.set(beast::field::content_encoding, "gzip");
    return response;
  } catch (const std::exception& error) {
    return message_of({500, std::string(error.what()) + '\n'});
  }
}

}  // namespace

ResponseMessage respond(const RequestMessage& request, const Server::Handler& handler) {
  if (request.method() != beast::verb::get && request.method() != beast::verb::head)
    return message_of({405, "this server is read-only: use GET\n"});
  ResponseMessage response = get(request, handler);
  if (request.method() == beast::verb::head) std::string().swap(response.body());
  return response;
}

ResponseMessage refuse_malformed() {
  return message_of({400, "the request is malformed, or too long\n"});
}

}  // namespace hearsay::http
