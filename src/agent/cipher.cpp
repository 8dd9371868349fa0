#include "agent/cipher.hpp"

#include <openssl/core_names.h>

namespace hearsay::agent {
namespace {

// `EVP_CIPHER_CTX_ctrl` would only translate its arguments into this list.
std::array<OSSL_PARAM, 2> tag_parameter(const std::byte* tag) {
  return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, const_cast<std::byte*>(tag),
                                   Cipher::kTagBytes),
           OSSL_PARAM_END}};
}

}  // namespace

std::optional<Cipher> Cipher::make(const Key& key) {
  Cipher cipher;
  if (!cipher.context_ || EVP_EncryptInit_ex2(cipher.context_.get(), EVP_aes_128_gcm(), key.data(),
                                              nullptr, nullptr) != 1) {
    return std::nullopt;
  }
  return cipher;
}

// Each record sets only a nonce, which keeps the expanded key.
bool Cipher::seal(const Nonce& nonce, Bytes associated, std::span<std::byte> text) {
  const std::size_t size = text.size() - kTagBytes;
  return EVP_EncryptInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), nullptr) == 1 &&
         run(associated, text.first(size), text.data()) &&
         EVP_CIPHER_CTX_get_params(context_.get(), tag_parameter(&text[size]).data()) == 1;
}

bool Cipher::open(const Nonce& nonce, Bytes associated, Bytes sealed, std::byte* plain) {
  const std::size_t size = sealed.size() - kTagBytes;
  return EVP_DecryptInit_ex2(context_.get(), nullptr, nullptr, nonce.data(),
                             tag_parameter(&sealed[size]).data()) == 1 &&
         run(associated, sealed.first(size), plain);
}

bool Cipher::run(Bytes associated, Bytes in, std::byte* out) {
  int count = 0;
  const auto update = [&](std::byte* to, Bytes from) {
    return EVP_CipherUpdate(context_.get(), reinterpret_cast<unsigned char*>(to), &count,
                            reinterpret_cast<const unsigned char*>(from.data()),
                            static_cast<int>(from.size())) == 1;
  };
  unsigned char nothing = 0;  // GCM has no last block to write.
  return update(nullptr, associated) && update(out, in) &&
         EVP_CipherFinal_ex(context_.get(), &nothing, &count) == 1;
}

}  // namespace hearsay::agent
