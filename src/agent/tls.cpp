#include "agent/tls.hpp"

#include <openssl/err.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <cstring>

#include "base/error.hpp"

namespace hearsay::agent {
namespace {

constexpr const char* kCipherSuites = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> kAes128Gcm = {0x13, 0x01};
// From the range for private use. Its contents are ignored.
constexpr unsigned kPaddingExtension = 0xff48;
constexpr std::array<unsigned char, 9000> kPadding{};
// The padding, and a few hundred bytes more.
constexpr std::size_t kMostHelloBytes = kPadding.size() + 1024;
// A record's type, version and length, and then its first message's type and length.
constexpr std::size_t kRecordHeaderBytes = 5;
constexpr std::size_t kHelloHeadersBytes = kRecordHeaderBytes + 4;

tl::unexpected<Error> tls_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return fail(Errc::io, std::string("TLS: ") + (reason != nullptr ? reason : "the stream ended"));
}

Fingerprint fingerprint_of(const Key& key) {
  static constexpr unsigned char kLabel[] = "hearsay key fingerprint";
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> digest{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), kLabel, sizeof kLabel - 1,
       digest.data(), nullptr);
  Fingerprint fingerprint;
  std::copy_n(digest.begin(), fingerprint.size(), fingerprint.begin());
  return fingerprint;
}

std::size_t big_endian(Bytes bytes) {
  std::size_t value = 0;
  for (const std::byte one : bytes) value = value << 8 | std::to_integer<std::size_t>(one);
  return value;
}

// With its header. Nothing unless the record is one small, whole handshake message.
std::optional<std::size_t> hello_record_bytes(Bytes headers) {
  const std::size_t record = kRecordHeaderBytes + big_endian(headers.subspan(3, 2));
  const bool is_hello = headers[0] == std::byte{SSL3_RT_HANDSHAKE} && record <= kMostHelloBytes &&
                        record == kHelloHeadersBytes + big_endian(headers.subspan(6, 3));
  return is_hello ? std::optional(record) : std::nullopt;
}

long control_buffers(BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1 : 0; }

// The host's settings apply to every context, and may forbid anything that a link needs.
Result<> try_handshake(const TlsContext& context) {
  std::array<std::vector<std::byte>, 2> sent;
  const std::array ends{TlsStream::make(context, TlsStream::Role::dialler, sent[0]),
                        TlsStream::make(context, TlsStream::Role::acceptor, sent[1])};
  if (!ends[0] || !ends[1]) return fail(Errc::io, "TLS: out of memory");
  for (const std::size_t turn : {0, 1, 0, 1}) {
    const Result<Bytes> taken = ends.at(turn)->receive(std::exchange(sent.at(1 - turn), {}), {});
    if (taken) continue;
    return fail(Errc::bad_config,
                taken.error().detail +
                    ": this host's OpenSSL settings must allow TLS 1.3 with a pre-shared key, "
                    "X25519 and AES-128-GCM; OPENSSL_CONF can name other settings for the agent");
  }
  return {};
}

}  // namespace

Result<TlsContext> TlsContext::make(std::span<const Key> keys) {
  TlsContext made;
  made.context_.reset(SSL_CTX_new(TLS_method()));
  made.buffers_.reset(BIO_meth_new(BIO_TYPE_SOURCE_SINK, "hearsay buffers"));
  SSL_CTX* const context = made.context_.get();
  if (context == nullptr || !made.buffers_ ||
      SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, kCipherSuites) != 1 ||
      SSL_CTX_set1_groups_list(context, "X25519") != 1 ||
      SSL_CTX_add_custom_ext(context, kPaddingExtension,
                             SSL_EXT_CLIENT_HELLO | SSL_EXT_TLS1_3_ENCRYPTED_EXTENSIONS,
                             TlsStream::add_padding, nullptr, nullptr, nullptr, nullptr) != 1) {
    return tls_error();
  }
  // The key is the proof. No agent has a certificate, even if the host asks for one.
  SSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);
  SSL_CTX_set_max_cert_list(context, kMostHelloBytes);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_ALLOW_NO_DHE_KEX);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_keylog_callback(context, TlsStream::take_secret);
  SSL_CTX_set_psk_use_session_callback(context, TlsStream::offer_key);
  SSL_CTX_set_psk_find_session_callback(context, TlsStream::find_key);
  BIO_meth_set_read_ex(made.buffers_.get(), TlsStream::take_input);
  BIO_meth_set_write_ex(made.buffers_.get(), TlsStream::put_output);
  BIO_meth_set_ctrl(made.buffers_.get(), control_buffers);
  made.set_keys(keys);
  return try_handshake(made).map([&] { return std::move(made); });
}

void TlsContext::set_keys(std::span<const Key> keys) {
  keys_.clear();
  for (const Key& key : keys) keys_.push_back({fingerprint_of(key), key});
}

const TlsContext::NamedKey* TlsContext::find(std::span<const std::uint8_t> identity) const {
  const auto found = std::ranges::find_if(
      keys_, [&](const NamedKey& key) { return std::ranges::equal(key.fingerprint, identity); });
  return found != keys_.end() ? &*found : nullptr;
}

std::unique_ptr<TlsStream> TlsStream::make(const TlsContext& context, Role role,
                                           std::vector<std::byte>& output) {
  std::unique_ptr<TlsStream> stream(new TlsStream(context, output));
  stream->ssl_.reset(SSL_new(context.context_.get()));
  SSL* const ssl = stream->ssl_.get();
  BIO* const bio = ssl != nullptr ? BIO_new(context.buffers_.get()) : nullptr;
  if (bio == nullptr) {
    ERR_clear_error();
    return nullptr;
  }
  BIO_set_data(bio, stream.get());
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl, bio, bio);
  if (role == Role::dialler) {
    // Nothing is trusted, so a peer that shows a certificate instead of the key is refused.
    SSL_set_verify(ssl, SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl);
  } else {
    SSL_set_accept_state(ssl);
  }
  return stream;
}

// OpenSSL takes 40 KiB at a caller's first byte, and up to 170 more for a hello that says that it
// is long. So it is shown nothing before a whole hello, and nothing after one that named no key.
Result<> TlsStream::gather_hello(Bytes& input) {
  const auto fill_to = [&](std::size_t size) {
    const std::size_t count = std::min(input.size(), size - std::min(size, hello_.size()));
    hello_.reserve(size);
    hello_.insert(hello_.end(), input.begin(), input.begin() + static_cast<std::ptrdiff_t>(count));
    input = input.subspan(count);
    return hello_.size() >= size;
  };
  if (!fill_to(kHelloHeadersBytes)) return {};
  const std::optional<std::size_t> size = hello_record_bytes(hello_);
  if (!size) return fail(Errc::io, "TLS: this is not an agent's hello");
  if (!fill_to(*size)) return {};
  const std::vector<std::byte> hello = std::exchange(hello_, {});
  Bytes whole = hello;
  if (Result<> shaken = shake_hands(whole); !shaken || key_) return shaken;
  return fail(Errc::io, "TLS: no key was named");
}

Result<> TlsStream::shake_hands(Bytes& input) {
  SSL* const ssl = ssl_.get();
  input_ = input;
  const int result = SSL_do_handshake(ssl);
  input = std::exchange(input_, {});
  if (result != 1) {
    if (SSL_get_error(ssl, result) == SSL_ERROR_WANT_READ) return {};
    return tls_error();
  }
  if (SSL_session_reused(ssl) != 1 || !key_) return fail(Errc::io, "TLS: no key was used");
  if (!diallers_secret_ || !acceptors_secret_) return fail(Errc::io, "TLS: no traffic secrets");
  // OpenSSL has used neither secret: it sends no tickets here, and does not read ahead.
  const bool accepted = SSL_is_server(ssl) == 1;
  writer_.emplace(accepted ? *acceptors_secret_ : *diallers_secret_, output_);
  reader_.emplace(accepted ? *diallers_secret_ : *acceptors_secret_);
  for (TrafficSecret* secret : {&*diallers_secret_, &*acceptors_secret_}) {
    OPENSSL_cleanse(secret->data(), secret->size());
  }
  ssl_.reset();
  return {};
}

Result<Bytes> TlsStream::receive(Bytes input, std::span<std::byte> plain) {
  if (!established() && !key_ && SSL_is_server(ssl_.get()) == 1) {
    if (const Result<> gathered = gather_hello(input); !gathered) return fail(gathered.error());
    if (!key_) return Bytes();
  }
  if (!established()) {
    if (const Result<> shaken = shake_hands(input); !shaken) return fail(shaken.error());
  }
  return reader_ ? reader_->read(input, plain) : Bytes();
}

// OpenSSL's one public way to give out a secret: a line with its label, the client's random
// bytes and the secret, the last two in hexadecimal.
void TlsStream::take_secret(const SSL* ssl, const char* line) {
  auto& stream = *static_cast<TlsStream*>(BIO_get_data(SSL_get_rbio(ssl)));
  const std::string_view text = line;
  const bool diallers = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!diallers && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  auto& secret = diallers ? stream.diallers_secret_ : stream.acceptors_secret_;
  secret.emplace();
  std::size_t length = 0;
  const char* digits = line + text.rfind(' ') + 1;
  if (OPENSSL_hexstr2buf_ex(secret->data(), secret->size(), &length, digits, '\0') != 1 ||
      length != secret->size()) {
    secret.reset();
  }
}

SSL_SESSION* TlsStream::session_for(const TlsContext::NamedKey& key) {
  std::unique_ptr<SSL_SESSION, Freeing<SSL_SESSION_free>> session(SSL_SESSION_new());
  const SSL_CIPHER* cipher = SSL_CIPHER_find(ssl_.get(), kAes128Gcm.data());
  if (!session || cipher == nullptr ||
      SSL_SESSION_set1_master_key(session.get(), key.key.data(), key.key.size()) != 1 ||
      SSL_SESSION_set_cipher(session.get(), cipher) != 1 ||
      SSL_SESSION_set_protocol_version(session.get(), TLS1_3_VERSION) != 1) {
    return nullptr;
  }
  key_ = key.fingerprint;
  return session.release();
}

int TlsStream::offer_key(SSL* ssl, const EVP_MD*, const unsigned char** identity,
                         std::size_t* length, SSL_SESSION** session) {
  auto& stream = *static_cast<TlsStream*>(BIO_get_data(SSL_get_rbio(ssl)));
  *session = stream.session_for(stream.context_.keys_.front());
  if (*session == nullptr) return 0;
  *identity = stream.key_->data();
  *length = stream.key_->size();
  return 1;
}

int TlsStream::find_key(SSL* ssl, const unsigned char* identity, std::size_t length,
                        SSL_SESSION** session) {
  auto& stream = *static_cast<TlsStream*>(BIO_get_data(SSL_get_rbio(ssl)));
  const TlsContext::NamedKey* key = stream.context_.find({identity, length});
  *session = key != nullptr ? stream.session_for(*key) : nullptr;
  return 1;
}

int TlsStream::add_padding(SSL* ssl, unsigned, unsigned, const unsigned char** bytes,
                           std::size_t* length, X509*, std::size_t, int*, void*) {
  const auto& stream = *static_cast<TlsStream*>(BIO_get_data(SSL_get_rbio(ssl)));
  *bytes = kPadding.data();
  *length = std::min(stream.padding_, kPadding.size());
  return 1;
}

int TlsStream::take_input(BIO* bio, char* into, std::size_t room, std::size_t* taken) {
  Bytes& input = static_cast<TlsStream*>(BIO_get_data(bio))->input_;
  BIO_clear_retry_flags(bio);
  *taken = std::min(room, input.size());
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return 0;
  }
  std::memcpy(into, input.data(), *taken);
  input = input.subspan(*taken);
  return 1;
}

int TlsStream::put_output(BIO* bio, const char* bytes, std::size_t count, std::size_t* put) {
  std::vector<std::byte>& output = static_cast<TlsStream*>(BIO_get_data(bio))->output_;
  const Bytes sealed = as_bytes({bytes, count});
  output.insert(output.end(), sealed.begin(), sealed.end());
  *put = count;
  return 1;
}

}  // namespace hearsay::agent
