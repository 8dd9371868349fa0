#include "agent/tls.hpp"

#include <openssl/x509.h>

#include <cstring>

#include "checks.hpp"

namespace hearsay::test {
namespace {

using agent::Freeing;
using agent::TlsContext;
using agent::TlsStream;

const Key kOld{1};
const Key kNew{2};

struct Side {
  Side(const std::vector<Key>& keys, TlsStream::Role role)
      : context(must(TlsContext::make(keys))), stream(TlsStream::make(context, role, output)) {}

  Result<std::string> take(Bytes input) {
    std::vector<std::byte> plain(input.size() + 2 * agent::kTlsRecordBytes);
    return stream->receive(input, plain).map([](Bytes got) { return std::string(as_text(got)); });
  }
  bool seal(std::string_view text) {
    stream->write(as_bytes(text));
    return stream->finish();
  }
  Result<std::string> take_from(Side& other) { return take(std::exchange(other.output, {})); }

  TlsContext context;
  std::vector<std::byte> output;
  std::unique_ptr<TlsStream> stream;
};

struct Pair {
  Pair(const std::vector<Key>& dialling, const std::vector<Key>& accepted)
      : dialler(dialling, TlsStream::Role::dialler),
        acceptor(accepted, TlsStream::Role::acceptor) {}

  bool shake_hands() {
    return dialler.take({}) && acceptor.take_from(dialler) && dialler.take_from(acceptor) &&
           acceptor.take_from(dialler) && dialler.stream->established() &&
           acceptor.stream->established();
  }

  Side dialler;
  Side acceptor;
};

TEST(Tls, DialsWithTheFirstKeyAndAcceptsAny) {
  EXPECT_TRUE(Pair({kOld}, {kNew, kOld}).shake_hands());
  EXPECT_FALSE(Pair({kNew, kOld}, {kOld}).shake_hands());
}

TEST(Tls, HidesTheBytesAndTakesThemInAnyPieces) {
  Pair pair({kOld}, {kOld});
  ASSERT_TRUE(pair.shake_hands());
  const std::string text = "a secret" + noise(100'000);
  for (const std::size_t piece : {1, 5, 16'389, 16'406, 200'000}) {
    ASSERT_TRUE(pair.dialler.seal(text));
    const auto wire = std::exchange(pair.dialler.output, {});
    EXPECT_THAT(std::string(as_text(wire)), testing::Not(HasSubstr("a secret")));
    std::string got;
    std::vector<std::byte> plain(piece + 2 * agent::kTlsRecordBytes);
    for (std::size_t at = 0; at < wire.size(); at += piece) {
      const Bytes input = Bytes(wire).subspan(at, std::min(piece, wire.size() - at));
      got += as_text(must(pair.acceptor.stream->receive(input, plain)));
    }
    EXPECT_TRUE(got == text) << "in pieces of " << piece;
  }
}

TEST(Tls, RefusesAChangedByte) {
  Pair pair({kOld}, {kOld});
  ASSERT_TRUE(pair.shake_hands());
  ASSERT_TRUE(pair.dialler.seal("hello"));
  pair.dialler.output.at(7) ^= std::byte{1};
  EXPECT_EQ(code_of(pair.acceptor.take_from(pair.dialler)), Errc::io);
}

TEST(Tls, RefusesARecordThatIsRepeatedEmptyOrTooLong) {
  using namespace std::string_view_literals;
  for (const auto header : {""sv, "\x17\3\3\0\0"sv, "\x17\3\3\0\1x"sv, "\x17\3\3\x40\x12"sv}) {
    Pair pair({kOld}, {kOld});
    ASSERT_TRUE(pair.shake_hands());
    ASSERT_TRUE(pair.dialler.seal("hello"));
    EXPECT_EQ(must(pair.acceptor.take(pair.dialler.output)), "hello");
    const Bytes next = header.empty() ? Bytes(pair.dialler.output) : as_bytes(header);
    EXPECT_EQ(code_of(pair.acceptor.take(next)), Errc::io);
  }
}

TEST(Tls, TheCipherChecksTheNonceTheHeaderAndTheTag) {
  using agent::Cipher;
  Cipher sealer = Cipher::make({7}).value();
  Cipher opener = Cipher::make({7}).value();
  for (const std::size_t size : {1, 15, 16, 17, 255, 768, 769, 16'385}) {
    const std::string text = noise(size + Cipher::kTagBytes);
    std::vector<std::byte> sealed(as_bytes(text).begin(), as_bytes(text).end());
    std::vector<std::byte> plain(size);
    ASSERT_TRUE(sealer.seal({1}, as_bytes("head"), sealed));
    EXPECT_FALSE(opener.open({2}, as_bytes("head"), sealed, plain.data()));
    EXPECT_FALSE(opener.open({1}, as_bytes("HEAD"), sealed, plain.data()));
    EXPECT_TRUE(opener.open({1}, as_bytes("head"), sealed, plain.data()));
    EXPECT_TRUE(as_text(plain) == text.substr(0, size));
    sealed.back() ^= std::byte{1};
    EXPECT_FALSE(opener.open({1}, as_bytes("head"), sealed, plain.data()));
  }
}

// An acceptor that is OpenSSL's throughout, its record layer included.
class StockServer {
 public:
  StockServer() {
    SSL_set_num_tickets(ssl(), 0);
    SSL_set_block_padding(ssl(), 64);
    SSL_set_psk_server_callback(ssl(), [](SSL*, const char*, unsigned char* key, unsigned) {
      std::memcpy(key, kOld.data(), kOld.size());
      return unsigned{kOld.size()};
    });
    SSL_set_bio(ssl(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_accept_state(ssl());
  }

  [[nodiscard]] SSL* ssl() const { return ssl_.get(); }
  std::string take_from(Side& other) const {
    BIO_write(SSL_get_rbio(ssl()), other.output.data(), int(other.output.size()));
    other.output.clear();
    return drain([&](char* into, int room) { return SSL_read(ssl(), into, room); });
  }
  [[nodiscard]] std::string output() const {
    return drain([&](char* into, int room) { return BIO_read(SSL_get_wbio(ssl()), into, room); });
  }

 private:
  template <class Read>
  static std::string drain(Read read) {
    std::string all;
    std::array<char, 4096> piece{};
    for (int count = 0; (count = read(piece.data(), piece.size())) > 0;)
      all.append(piece.data(), count);
    return all;
  }

  std::unique_ptr<SSL_CTX, Freeing<SSL_CTX_free>> context_{SSL_CTX_new(TLS_method())};
  std::unique_ptr<SSL, Freeing<SSL_free>> ssl_{SSL_new(context_.get())};
};

TEST(Tls, TalksToOpensslsOwnRecordLayerAcrossKeyUpdates) {
  Side dialler({kOld}, TlsStream::Role::dialler);
  const StockServer server;
  must(dialler.take({}));
  server.take_from(dialler);
  must(dialler.take(as_bytes(server.output())));
  ASSERT_TRUE(dialler.stream->established());

  const std::string text = noise(50'000) + std::string(3, '\0');
  for (int generation = 0; generation < 2; ++generation) {
    ASSERT_TRUE(dialler.seal(text));
    EXPECT_TRUE(server.take_from(dialler) == text);
    ASSERT_GT(SSL_write(server.ssl(), text.data(), int(text.size())), 0);
    EXPECT_TRUE(must(dialler.take(as_bytes(server.output()))) == text);
    if (generation == 1) break;

    ASSERT_EQ(SSL_key_update(server.ssl(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
    constexpr std::size_t kBatch = 1024;
    for (std::size_t sent = 0; sent < agent::RecordWriter::kRecordsPerKey; sent += kBatch) {
      for (std::size_t record = 0; record < kBatch; ++record) ASSERT_TRUE(dialler.seal("x"));
      ASSERT_EQ(server.take_from(dialler).size(), kBatch);
    }
  }
}

TEST(Tls, TakesAHelloOfAJumboFrameInAnyPieces) {
  Pair pair({kOld}, {kOld});
  pair.dialler.stream->pad_handshake(1 << 16);
  must(pair.dialler.take({}));
  for (const std::byte& one : std::exchange(pair.dialler.output, {}))
    must(pair.acceptor.take({&one, 1}));
  EXPECT_TRUE(pair.dialler.take_from(pair.acceptor) && pair.acceptor.take_from(pair.dialler));
  EXPECT_TRUE(pair.acceptor.stream->established());
}

// OpenSSL would set memory aside for each, at the word of a caller with no key.
TEST(Tls, RefusesAHelloThatSaysItIsLong) {
  using namespace std::string_view_literals;
  for (const auto start : {"\x16\3\1\0\4\1\1\xff\0"sv, "\x16\3\1\x40\0\1\0\x3f\xfc"sv,
                           "\x16\3\1\0\1\1\x16\3\1\0\3\1\xff\0"sv}) {
    EXPECT_EQ(code_of(Side({kOld}, TlsStream::Role::acceptor).take(as_bytes(start))), Errc::io);
  }
}

TEST(Tls, AsksForNoSecondHelloFromACallerWithNoKey) {
  const std::unique_ptr<SSL_CTX, Freeing<SSL_CTX_free>> context(SSL_CTX_new(TLS_method()));
  const std::unique_ptr<SSL, Freeing<SSL_free>> caller(SSL_new(context.get()));
  // It sends a share for the first alone.
  ASSERT_EQ(SSL_set1_groups_list(caller.get(), "P-256:X25519"), 1);
  SSL_set_bio(caller.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  ASSERT_EQ(SSL_get_error(caller.get(), SSL_connect(caller.get())), SSL_ERROR_WANT_READ);
  char* hello = nullptr;
  const auto length = std::size_t(BIO_get_mem_data(SSL_get_wbio(caller.get()), &hello));
  EXPECT_FALSE(Side({kOld}, TlsStream::Role::acceptor).take(as_bytes({hello, length})));
}

TEST(Tls, RefusesAReplayedConnection) {
  Pair pair({kOld}, {kOld});
  must(pair.dialler.take({}));
  const auto hello = pair.dialler.output;
  must(pair.acceptor.take_from(pair.dialler));
  must(pair.dialler.take_from(pair.acceptor));

  Side second({kOld}, TlsStream::Role::acceptor);
  must(second.take(hello));
  EXPECT_FALSE(second.take_from(pair.dialler));
  EXPECT_FALSE(second.stream->established());
}

TEST(Tls, RefusesAServerThatShowsACertificateInsteadOfTheKey) {
  const std::unique_ptr<EVP_PKEY, Freeing<EVP_PKEY_free>> key(EVP_EC_gen("P-256"));
  const std::unique_ptr<X509, Freeing<X509_free>> certificate(X509_new());
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -60);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 60);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), EVP_sha256());
  const std::unique_ptr<SSL_CTX, Freeing<SSL_CTX_free>> context(SSL_CTX_new(TLS_method()));
  const std::unique_ptr<SSL, Freeing<SSL_free>> server(SSL_new(context.get()));
  ASSERT_EQ(SSL_use_cert_and_key(server.get(), certificate.get(), key.get(), nullptr, 1), 1);
  SSL_set_bio(server.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));

  Side dialler({kOld}, TlsStream::Role::dialler);
  must(dialler.take({}));
  BIO_write(SSL_get_rbio(server.get()), dialler.output.data(), int(dialler.output.size()));
  ASSERT_EQ(SSL_get_error(server.get(), SSL_accept(server.get())), SSL_ERROR_WANT_READ);
  char* reply = nullptr;
  const auto length = std::size_t(BIO_get_mem_data(SSL_get_wbio(server.get()), &reply));
  EXPECT_THAT(message_of(dialler.take(as_bytes({reply, length}))), HasSubstr("certificate"));
  EXPECT_FALSE(dialler.stream->established());
}

TEST(Tls, ChangesItsTrafficKeyBeforeItWearsOut) {
  Pair pair({kOld}, {kOld});
  ASSERT_TRUE(pair.shake_hands());
  // Besides its bytes, a record has a header of 5, a type of 1 and a tag of 16.
  constexpr std::size_t kRecord = 1 + 22;
  std::vector<std::byte> plain(3 * agent::kTlsRecordBytes);
  std::size_t updates = 0;
  for (std::size_t record = 0; record < (1 << 20) + 10; ++record) {
    ASSERT_TRUE(pair.dialler.seal("x"));
    updates += pair.dialler.output.size() > kRecord ? 1 : 0;
    ASSERT_EQ(as_text(must(pair.acceptor.stream->receive(pair.dialler.output, plain))), "x");
    pair.dialler.output.clear();
  }
  EXPECT_EQ(updates, 1U);
}

}  // namespace
}  // namespace hearsay::test
