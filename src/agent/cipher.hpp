// OpenSSL's AES-128-GCM, with one key.
#pragma once

#include <openssl/evp.h>

#include <array>
#include <hearsay/types.hpp>
#include <memory>
#include <optional>

namespace hearsay::agent {

template <auto Free>
struct Freeing {
  template <class T>
  void operator()(T* object) const {
    Free(object);
  }
};

class Cipher {
 public:
  using Key = std::array<unsigned char, 16>;
  using Nonce = std::array<unsigned char, 12>;
  static constexpr std::size_t kTagBytes = 16;

  // Empty if OpenSSL has no memory.
  static std::optional<Cipher> make(const Key& key);

  // Encrypts in place all of `text` but its last `kTagBytes`, which get the tag.
  [[nodiscard]] bool seal(const Nonce& nonce, Bytes associated, std::span<std::byte> text);
  // `sealed` ends in its tag, and the rest is decrypted to `plain`. False if the tag is wrong, and
  // then what was written must not be used.
  [[nodiscard]] bool open(const Nonce& nonce, Bytes associated, Bytes sealed, std::byte* plain);

 private:
  Cipher() = default;
  bool run(Bytes associated, Bytes in, std::byte* out);

  std::unique_ptr<EVP_CIPHER_CTX, Freeing<EVP_CIPHER_CTX_free>> context_{EVP_CIPHER_CTX_new()};
};

}  // namespace hearsay::agent
