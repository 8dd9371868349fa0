// Network addresses as the fleet file spells them. Nothing here resolves a name.
#pragma once

#include <hearsay/types.hpp>
#include <optional>

namespace hearsay {

inline constexpr std::uint16_t kDefaultPort = 7400;

struct Address {
  // A lower-case host name, or an IPv4 or IPv6 address in its shortest form, without brackets.
  // Ready for getaddrinfo.
  std::string host;
  std::uint16_t port = 0;
  bool numeric = false;  // `host` needs no resolver.

  // "0.0.0.0" or "::": good to listen on, but not to dial.
  [[nodiscard]] bool is_wildcard() const;
  [[nodiscard]] bool is_loopback() const;
  // host:port or [v6]:port.
  [[nodiscard]] std::string to_string() const;

  friend bool operator==(const Address&, const Address&) = default;
};

// Reads "name:port", "1.2.3.4:port" or "[v6]:port". With `default_port` the port may be left
// out, and then so may the brackets. Fails with `bad_config`.
Result<Address> parse_address(std::string_view text,
                              std::optional<std::uint16_t> default_port = std::nullopt);

}  // namespace hearsay
