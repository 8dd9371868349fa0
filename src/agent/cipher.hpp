// AES-128-GCM with one key.
#pragma once

#include <array>
#include <hearsay/types.hpp>
#include <memory>

namespace hearsay::agent {

class Cipher {
 public:
  using Key = std::array<unsigned char, 16>;
  using Nonce = std::array<unsigned char, 12>;
  static constexpr std::size_t kTagBytes = 16;

  // Intel's ipsec-mb where the build and the processor allow, and otherwise `portable`. With
  // AVX-512 it is five times as fast as OpenSSL 3.0, and without, on small records alone: see
  // journal/large-payloads.md. Null without memory.
  static std::unique_ptr<Cipher> fastest(const Key& key);
  // OpenSSL's.
  static std::unique_ptr<Cipher> portable(const Key& key);
  virtual ~Cipher() = default;

  // Encrypts in place all of `text` but its last `kTagBytes`, which get the tag.
  [[nodiscard]] virtual bool seal(const Nonce& nonce, Bytes associated,
                                  std::span<std::byte> text) = 0;
  // `sealed` ends in its tag, and the rest is decrypted to `plain`. False if the tag is wrong, and
  // then what was written must not be used.
  [[nodiscard]] virtual bool open(const Nonce& nonce, Bytes associated, Bytes sealed,
                                  std::byte* plain) = 0;
};

}  // namespace hearsay::agent
