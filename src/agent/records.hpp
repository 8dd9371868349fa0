// The record layer of TLS 1.3 (RFC 8446, section 5), for after the handshake, with the suite
// TLS_AES_128_GCM_SHA256. OpenSSL's own copies each byte four times, and keeps 33 KiB for each
// busy link.
#pragma once

#include <vector>

#include "agent/cipher.hpp"

namespace hearsay::agent {

// The most plain bytes in a record.
inline constexpr std::size_t kTlsRecordBytes = 1 << 14;

using TrafficSecret = std::array<unsigned char, 32>;

// What protects one direction's records. If a key could not be made, every call fails.
class TrafficKey {
 public:
  explicit TrafficKey(const TrafficSecret& secret);
  TrafficKey(const TrafficKey&) = delete;
  ~TrafficKey();

  // Both take a whole record, header first, and use up a sequence number.
  [[nodiscard]] bool seal(std::span<std::byte> record);
  [[nodiscard]] bool open(Bytes record, std::byte* plain);
  // Moves on to the next generation of the secret.
  void update();
  [[nodiscard]] std::uint64_t records() const { return sequence_; }

 private:
  void derive();
  Cipher::Nonce next_nonce();

  std::optional<Cipher> cipher_;
  std::uint64_t sequence_ = 0;
  Cipher::Nonce iv_{};
  TrafficSecret secret_;
};

// Builds records at the end of `output`, and encrypts them there.
class RecordWriter {
 public:
  // RFC 8446 (5.5) allows AES-GCM 2^24.5 records a key.
  static constexpr std::uint64_t kRecordsPerKey = 1 << 20;

  RecordWriter(const TrafficSecret& secret, std::vector<std::byte>& output)
      : key_(secret), output_(output) {}

  void write(Bytes plain);
  // Ends the last record. False if anything since the start could not be encrypted.
  [[nodiscard]] bool finish();
  // So many bytes at the end of `output` are still plain, and must not be sent.
  [[nodiscard]] std::size_t unfinished() const { return unfinished_; }

 private:
  void append(Bytes plain);
  void seal(std::byte type);

  TrafficKey key_;
  std::vector<std::byte>& output_;
  std::size_t unfinished_ = 0;
  bool broken_ = false;
};

class RecordReader {
 public:
  explicit RecordReader(const TrafficSecret& secret) : key_(secret) {}

  // Takes all of `input`, and returns the part of `plain` that it filled. That needs room for
  // `input` and two records. Fails with `io`, after which the stream is useless.
  Result<Bytes> read(Bytes input, std::span<std::byte> plain);
  // Frees the room for a record that arrives in pieces.
  void trim() { partial_.shrink_to_fit(); }

 private:
  Result<std::size_t> open(Bytes record, std::byte* plain);

  TrafficKey key_;
  std::vector<std::byte> partial_;  // The start of a record.
};

}  // namespace hearsay::agent
