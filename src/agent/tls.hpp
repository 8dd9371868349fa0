// TLS 1.3 with the fleet's key as an external pre-shared key, and X25519 for forward secrecy.
// OpenSSL does the handshake, and then hands its secrets to the record layer of records.hpp.
// It touches no socket: bytes go in and out through buffers.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <optional>

#include "agent/records.hpp"
#include "fleet/keys.hpp"

namespace hearsay::agent {

// Names a key on the wire without revealing it.
using Fingerprint = std::array<std::uint8_t, 16>;

// It must outlive its streams, and not move while they exist.
class TlsContext {
 public:
  // The first key dials, and all are accepted.
  static Result<TlsContext> make(std::span<const Key> keys);

  void set_keys(std::span<const Key> keys);
  [[nodiscard]] bool accepts(const Fingerprint& key) const { return find(key) != nullptr; }

 private:
  friend class TlsStream;

  struct NamedKey {
    Fingerprint fingerprint;
    Key key;
  };

  TlsContext() = default;
  [[nodiscard]] const NamedKey* find(std::span<const std::uint8_t> identity) const;

  std::unique_ptr<SSL_CTX, Freeing<SSL_CTX_free>> context_;
  std::unique_ptr<BIO_METHOD, Freeing<BIO_meth_free>> buffers_;
  std::vector<NamedKey> keys_;
};

class TlsStream {
 public:
  enum class Role : std::uint8_t { dialler, acceptor };

  // All that is to be sent is appended to `output`. Null if OpenSSL has no memory.
  static std::unique_ptr<TlsStream> make(const TlsContext& context, Role role,
                                         std::vector<std::byte>& output);

  // Before the handshake: makes this end's first flight longer by so much, up to a jumbo frame.
  void pad_handshake(std::size_t bytes) { padding_ = bytes; }
  // Takes all of `input`, goes on with the handshake, and returns the part of `plain` that it
  // filled. That needs room for `input` and two records. After a failure the stream is useless,
  // but `output` may have an alert for the peer.
  Result<Bytes> receive(Bytes input, std::span<std::byte> plain);
  // Once established. The last of what was written stays plain in `output` until `finish`, which
  // is false if the stream is broken.
  void write(Bytes plain) { writer_->write(plain); }
  [[nodiscard]] bool finish() { return writer_->finish(); }
  // The bytes at the end of `output` that must not be sent yet.
  [[nodiscard]] std::size_t unfinished() const { return writer_ ? writer_->unfinished() : 0; }

  [[nodiscard]] bool established() const { return reader_.has_value(); }
  // The key that was offered or chosen, once there is one.
  [[nodiscard]] const std::optional<Fingerprint>& key() const { return key_; }
  // Once established: frees what an idle stream does not need.
  void trim() { reader_->trim(); }

 private:
  friend class TlsContext;

  TlsStream(const TlsContext& context, std::vector<std::byte>& output)
      : context_(context), output_(output) {}

  // Both take what they use off `input`.
  Result<> gather_hello(Bytes& input);
  Result<> shake_hands(Bytes& input);
  SSL_SESSION* session_for(const TlsContext::NamedKey& key);

  static int offer_key(SSL* ssl, const EVP_MD* digest, const unsigned char** identity,
                       std::size_t* length, SSL_SESSION** session);
  static int find_key(SSL* ssl, const unsigned char* identity, std::size_t length,
                      SSL_SESSION** session);
  static void take_secret(const SSL* ssl, const char* line);
  static int add_padding(SSL* ssl, unsigned type, unsigned message, const unsigned char** bytes,
                         std::size_t* length, X509*, std::size_t, int*, void*);
  static int take_input(BIO* bio, char* into, std::size_t room, std::size_t* taken);
  static int put_output(BIO* bio, const char* bytes, std::size_t count, std::size_t* put);

  const TlsContext& context_;
  std::vector<std::byte>& output_;
  std::optional<RecordWriter> writer_;
  std::optional<RecordReader> reader_;
  std::optional<Fingerprint> key_;

  // Of the handshake.
  std::unique_ptr<SSL, Freeing<SSL_free>> ssl_;
  Bytes input_;
  std::vector<std::byte> hello_;  // A caller's, until it is whole.
  std::size_t padding_ = 0;
  std::optional<TrafficSecret> diallers_secret_;
  std::optional<TrafficSecret> acceptors_secret_;
};

}  // namespace hearsay::agent
