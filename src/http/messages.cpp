#include "http/messages.hpp"

#include <fmt/format.h>

#define ZLIB_CONST
#include <zlib.h>

#include <boost/beast/http/rfc7230.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "fleet/text.hpp"

namespace hearsay::http {
namespace {

namespace beast = boost::beast::http;

constexpr std::size_t kCompressedFrom = 16 << 10;
constexpr std::size_t kStreamedFrom = 128 << 10;
constexpr std::size_t kStreamBytes = 384 << 10;  // A part, and a compressor.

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

class Gzip {
 public:
  Gzip() {
    constexpr int kWithGzipHeader = 16;
    constexpr int kDefaultMemoryLevel = 8;
    if (deflateInit2(&stream_, Z_BEST_SPEED, Z_DEFLATED, MAX_WBITS + kWithGzipHeader,
                     kDefaultMemoryLevel, Z_DEFAULT_STRATEGY) != Z_OK) {
      throw std::bad_alloc();
    }
  }
  Gzip(const Gzip&) = delete;
  ~Gzip() { deflateEnd(&stream_); }

  // Never empty, unless `text` is and more will follow.
  std::string pack(std::string_view text, bool is_last) {
    stream_.next_in = reinterpret_cast<const Bytef*>(text.data());
    stream_.avail_in = static_cast<uInt>(text.size());
    std::string packed;
    do {
      std::array<char, 16 << 10> piece{};
      stream_.next_out = reinterpret_cast<Bytef*>(piece.data());
      stream_.avail_out = piece.size();
      deflate(&stream_, is_last ? Z_FINISH : Z_SYNC_FLUSH);
      packed.append(piece.data(), piece.size() - stream_.avail_out);
    } while (stream_.avail_out == 0);
    return packed;
  }

 private:
  z_stream stream_{};
};

using Header = beast::response_header<>;

Header header_of(const Reply& reply) {
  Header header;
  header.result(reply.status);
  header.set(beast::field::allow, "GET, HEAD");
  header.set(beast::field::cache_control, "no-store");
  header.set(beast::field::content_type, reply.content_type);
  header.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
  header.set("X-Content-Type-Options", "nosniff");
  header.set(beast::field::connection, "close");
  return header;
}

std::string text_of(const Header& header) { return (std::ostringstream() << header).str(); }

// With chunks, a client can tell a body that was cut short. HTTP/1.0 has none.
Reply::Parts stream_of(Reply reply, std::shared_ptr<Gzip> gzip, bool has_chunks) {
  return [reply = std::move(reply), gzip = std::move(gzip), has_chunks]() mutable {
    if (!reply.more) return std::string();
    std::string part = reply.body.empty() ? reply.more() : std::exchange(reply.body, {});
    const bool is_last = part.empty();
    if (is_last) reply.more = nullptr;
    if (gzip) part = gzip->pack(part, is_last);
    if (!has_chunks) return part;
    return (part.empty() ? "" : fmt::format("{:x}\r\n{}\r\n", part.size(), part)) +
           (is_last ? "0\r\n\r\n" : "");
  };
}

Response response_to(const RequestMessage& request, Reply reply) {
  while (reply.more && reply.body.size() < kStreamedFrom) {
    const std::string part = reply.more();
    if (part.empty()) reply.more = nullptr;
    reply.body += part;
  }
  Header header = header_of(reply);
  std::shared_ptr<Gzip> gzip;
  if (reply.body.size() >= kCompressedFrom && accepts_gzip(request)) {
    gzip = std::make_shared<Gzip>();
    header.set(beast::field::content_encoding, "gzip");
  }
  const bool has_body = request.method() != beast::verb::head;
  if (!reply.more) {
    if (gzip) reply.body = gzip->pack(reply.body, true);
    header.set(beast::field::content_length, std::to_string(reply.body.size()));
    if (!has_body) return {text_of(header)};
    return {text_of(header) + reply.body, reply.body.size()};
  }
  const bool has_chunks = request.version() >= 11;
  if (has_chunks) header.set(beast::field::transfer_encoding, "chunked");
  if (!has_body) return {text_of(header)};
  Reply::Parts parts = stream_of(std::move(reply), std::move(gzip), has_chunks);
  return {text_of(header) + parts(), kStreamBytes, std::move(parts)};
}

}  // namespace

Response respond(const RequestMessage& request, const Server::Handler& handler) {
  if (request.method() != beast::verb::get && request.method() != beast::verb::head)
    return response_to(request, {405, "this server is read-only: use GET\n"});
  try {
    return response_to(request, handler(take_apart(request)));
  } catch (const std::exception& error) {
    return response_to(request, {500, std::string(error.what()) + '\n'});
  }
}

Response refuse_malformed() {
  return response_to({}, {400, "the request is malformed, or too long\n"});
}

}  // namespace hearsay::http
