#include "agent/records.hpp"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "base/error.hpp"

namespace hearsay::agent {
namespace {

// | 23 | 3 | 3 | length, 2 bytes | encrypted: content, its type, any zeros | tag |
constexpr std::size_t kRecordHeader = 5;
constexpr std::size_t kRecordTrailer = 1 + Cipher::kTagBytes;
constexpr std::byte kHandshakeType{22};
constexpr std::byte kDataType{23};
constexpr std::array kBlankHeader{kDataType, std::byte{3}, std::byte{3}, std::byte{}, std::byte{}};
// A KeyUpdate that asks for none in return.
constexpr std::array kKeyUpdate{std::byte{24}, std::byte{}, std::byte{}, std::byte{1}, std::byte{}};

// HKDF-Expand-Label (RFC 8446, 7.1) with an empty context, for at most one block of SHA-256.
bool expand_label(const TrafficSecret& secret, std::string_view label,
                  std::span<unsigned char> out) {
  const std::string name = "tls13 " + std::string(label);
  std::vector<unsigned char> info{0, static_cast<unsigned char>(out.size()),
                                  static_cast<unsigned char>(name.size())};
  std::ranges::copy(name, std::back_inserter(info));
  info.push_back(0);  // The context's length.
  info.push_back(1);  // The block's number.
  TrafficSecret block{};
  const bool done = HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), info.data(),
                         info.size(), block.data(), nullptr) != nullptr;
  std::copy_n(block.begin(), out.size(), out.begin());
  OPENSSL_cleanse(block.data(), block.size());
  return done;
}

// The size of the record that starts with these bytes, or of a header if they do not say yet.
std::size_t announced_size(Bytes start) {
  if (start.size() < kRecordHeader) return kRecordHeader;
  return kRecordHeader + (std::to_integer<std::size_t>(start[3]) << 8) +
         std::to_integer<std::size_t>(start[4]);
}

}  // namespace

TrafficKey::TrafficKey(const TrafficSecret& secret) : secret_(secret) { derive(); }

TrafficKey::~TrafficKey() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void TrafficKey::derive() {
  Cipher::Key key{};
  const bool derived = expand_label(secret_, "key", key) && expand_label(secret_, "iv", iv_);
  cipher_ = derived ? Cipher::make(key) : std::nullopt;
  sequence_ = 0;
  OPENSSL_cleanse(key.data(), key.size());
}

void TrafficKey::update() {
  const bool usable = std::exchange(cipher_, std::nullopt).has_value();
  if (usable && expand_label(secret_, "traffic upd", secret_)) derive();
}

Cipher::Nonce TrafficKey::next_nonce() {
  Cipher::Nonce nonce = iv_;
  const std::uint64_t number = sequence_++;
  for (std::size_t place = 0; place < sizeof number; ++place) {
    nonce[nonce.size() - 1 - place] ^= static_cast<unsigned char>(number >> (8 * place));
  }
  return nonce;
}

bool TrafficKey::seal(std::span<std::byte> record) {
  return cipher_ &&
         cipher_->seal(next_nonce(), record.first(kRecordHeader), record.subspan(kRecordHeader));
}

bool TrafficKey::open(Bytes record, std::byte* plain) {
  return cipher_ && cipher_->open(next_nonce(), record.first(kRecordHeader),
                                  record.subspan(kRecordHeader), plain);
}

void RecordWriter::append(Bytes plain) {
  if (unfinished_ == 0) {
    output_.insert(output_.end(), kBlankHeader.begin(), kBlankHeader.end());
    unfinished_ = kRecordHeader;
  }
  output_.insert(output_.end(), plain.begin(), plain.end());
  unfinished_ += plain.size();
}

void RecordWriter::seal(std::byte type) {
  const std::array<std::byte, kRecordTrailer> trailer{type};
  append(trailer);
  const auto record = std::span(output_).last(std::exchange(unfinished_, 0));
  const std::size_t length = record.size() - kRecordHeader;
  record[3] = static_cast<std::byte>(length >> 8);
  record[4] = static_cast<std::byte>(length);
  if (key_.seal(record)) return;
  output_.resize(output_.size() - record.size());  // It may still be plain.
  broken_ = true;
}

void RecordWriter::write(Bytes plain) {
  while (!plain.empty()) {
    const std::size_t room = kRecordHeader + kTlsRecordBytes - std::max(unfinished_, kRecordHeader);
    const std::size_t count = std::min(room, plain.size());
    append(plain.first(count));
    plain = plain.subspan(count);
    if (count == room) std::ignore = finish();
  }
}

bool RecordWriter::finish() {
  if (unfinished_ != 0) seal(kDataType);
  if (key_.records() >= kRecordsPerKey) {
    append(kKeyUpdate);
    seal(kHandshakeType);
    key_.update();
  }
  return !broken_;
}

// Returns how many bytes of data the record had.
Result<std::size_t> RecordReader::open(Bytes record, std::byte* plain) {
  if (record.size() < kRecordHeader + kRecordTrailer || !key_.open(record, plain)) {
    return fail(Errc::io, "TLS: a record is not authentic");
  }
  std::size_t size = record.size() - kRecordHeader - kRecordTrailer;
  while (size > 0 && plain[size] == std::byte{}) --size;
  if (plain[size] == kDataType) return size;
  if (plain[size] != kHandshakeType || !std::ranges::equal(Bytes(plain, size), kKeyUpdate)) {
    return fail(Errc::io, "TLS: an alert, or an unexpected message");
  }
  key_.update();
  return 0;
}

Result<Bytes> RecordReader::read(Bytes input, std::span<std::byte> plain) {
  std::size_t filled = 0;
  while (!input.empty()) {
    const std::size_t size = announced_size(partial_.empty() ? input : partial_);
    if (size > kRecordHeader + kTlsRecordBytes + kRecordTrailer) {
      return fail(Errc::io, "TLS: a record is too long");
    }
    Bytes record = input.first(std::min(size - partial_.size(), input.size()));
    input = input.subspan(record.size());
    if (!partial_.empty() || record.size() < size) {
      partial_.insert(partial_.end(), record.begin(), record.end());
      if (partial_.size() < announced_size(partial_)) continue;
      record = partial_;
    }
    const auto count = open(record, &plain[filled]);
    if (!count) return fail(count.error());
    filled += *count;
    partial_.clear();
  }
  return plain.first(filled);
}

}  // namespace hearsay::agent
