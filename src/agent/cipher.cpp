#include "agent/cipher.hpp"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#ifdef HEARSAY_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace hearsay::agent {
namespace {

unsigned char* octets(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
const unsigned char* octets(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

class OpensslCipher final : public Cipher {
 public:
  OpensslCipher() = default;
  OpensslCipher(const OpensslCipher&) = delete;
  ~OpensslCipher() override { EVP_CIPHER_CTX_free(context_); }

  bool set_key(const Key& key) {
    return context_ != nullptr &&
           EVP_EncryptInit_ex(context_, EVP_aes_128_gcm(), nullptr, key.data(), nullptr) == 1;
  }

  bool seal(const Nonce& nonce, Bytes associated, std::span<std::byte> text) override {
    const std::size_t size = text.size() - kTagBytes;
    return run(true, nonce, associated, text.first(size), text.data()) && finish() &&
           EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_GET_TAG, kTagBytes, &text[size]) == 1;
  }

  bool open(const Nonce& nonce, Bytes associated, Bytes sealed, std::byte* plain) override {
    const std::size_t size = sealed.size() - kTagBytes;
    auto* const tag = const_cast<std::byte*>(&sealed[size]);  // It is only read.
    return run(false, nonce, associated, sealed.first(size), plain) &&
           EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 && finish();
  }

 private:
  bool run(bool encrypt, const Nonce& nonce, Bytes associated, Bytes in, std::byte* out) {
    const auto update = [&](std::byte* to, Bytes from) {
      int count = 0;
      return EVP_CipherUpdate(context_, octets(to), &count, octets(from.data()),
                              static_cast<int>(from.size())) == 1;
    };
    return EVP_CipherInit_ex(context_, nullptr, nullptr, nullptr, nonce.data(), encrypt) == 1 &&
           update(nullptr, associated) && update(out, in);
  }

  bool finish() {
    unsigned char nothing = 0;  // GCM has no last block to write.
    int count = 0;
    return EVP_CipherFinal_ex(context_, &nothing, &count) == 1;
  }

  EVP_CIPHER_CTX* context_ = EVP_CIPHER_CTX_new();
};

#ifdef HEARSAY_HAS_IPSEC_MB
// The library's table of functions for this processor, or null if that has no AES instructions.
// The calls used here keep no state in it, so all threads share it until the process ends.
const IMB_MGR* ipsec_mb() {
  static const IMB_MGR* const kManager = []() -> IMB_MGR* {
    if ((imb_get_feature_flags() & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) return nullptr;
    IMB_MGR* const manager = alloc_mb_mgr(0);
    if (manager != nullptr) init_mb_mgr_auto(manager, nullptr);
    return manager;
  }();
  return kManager;
}

class IpsecMbCipher final : public Cipher {
 public:
  IpsecMbCipher(const IMB_MGR* manager, const Key& key) : manager_(manager) {
    IMB_AES128_GCM_PRE(manager_, key.data(), &key_);
  }
  IpsecMbCipher(const IpsecMbCipher&) = delete;
  ~IpsecMbCipher() override { OPENSSL_cleanse(&key_, sizeof key_); }

  bool seal(const Nonce& nonce, Bytes associated, std::span<std::byte> text) override {
    const std::size_t size = text.size() - kTagBytes;
    gcm_context_data scratch;
    IMB_AES128_GCM_ENC(manager_, &key_, &scratch, octets(text.data()), octets(text.data()), size,
                       nonce.data(), octets(associated.data()), associated.size(),
                       octets(&text[size]), kTagBytes);
    return true;
  }

  bool open(const Nonce& nonce, Bytes associated, Bytes sealed, std::byte* plain) override {
    const std::size_t size = sealed.size() - kTagBytes;
    gcm_context_data scratch;
    std::array<unsigned char, kTagBytes> tag{};
    IMB_AES128_GCM_DEC(manager_, &key_, &scratch, octets(plain), octets(sealed.data()), size,
                       nonce.data(), octets(associated.data()), associated.size(), tag.data(),
                       kTagBytes);
    return CRYPTO_memcmp(tag.data(), &sealed[size], kTagBytes) == 0;
  }

 private:
  alignas(64) gcm_key_data key_{};
  const IMB_MGR* manager_;
};
#endif

}  // namespace

std::unique_ptr<Cipher> Cipher::fastest(const Key& key) {
#ifdef HEARSAY_HAS_IPSEC_MB
  if (const IMB_MGR* manager = ipsec_mb()) return std::make_unique<IpsecMbCipher>(manager, key);
#endif
  return portable(key);
}

std::unique_ptr<Cipher> Cipher::portable(const Key& key) {
  auto cipher = std::make_unique<OpensslCipher>();
  return cipher->set_key(key) ? std::move(cipher) : nullptr;
}

}  // namespace hearsay::agent
