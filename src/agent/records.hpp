// The record layer of TLS 1.3 (RFC 8446, section 5), for after the handshake, with the suite
// TLS_AES_128_GCM_SHA256. OpenSSL's own copies each byte four times, keeps 33 KiB for each busy
// link, and cannot use a faster cipher.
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
  // RFC 8446 (5.5) allows AES-GCM 2^24.5 records a key. A KeyUpdate follows exactly so many.
  static constexpr std::uint64_t kDataRecords = 1 << 20;

  TrafficKey() = default;
  explicit TrafficKey(const TrafficSecret& secret);
  TrafficKey(const TrafficKey&) = delete;
  ~TrafficKey();

  // Both take a whole record, header first, and use up a sequence number.
  [[nodiscard]] bool seal(std::span<std::byte> record);
  [[nodiscard]] bool open(Bytes record, std::byte* plain);
  // Moves on to the next generation of the secret.
  void update();
  [[nodiscard]] std::uint64_t records() const { return sequence_; }

  // Several threads share a stream by each having a key that follows the stream's own, which
  // passes over the records that they are given.
  void follow(const TrafficKey& leader);
  void pass_over_record() { ++sequence_; }

 private:
  void derive();
  Cipher::Nonce next_nonce();

  std::unique_ptr<Cipher> cipher_;
  std::uint64_t sequence_ = 0;
  Cipher::Nonce iv_{};
  TrafficSecret secret_{};
};

// Builds records at the end of `output`, and encrypts them there.
class RecordWriter {
 public:
  // Of no use until `take_over`.
  explicit RecordWriter(std::vector<std::byte>& output) : output_(output) {}
  RecordWriter(const TrafficSecret& secret, std::vector<std::byte>& output)
      : key_(secret), output_(output) {}

  void write(Bytes plain);
  // Ends the last record. False if anything since the start could not be encrypted.
  [[nodiscard]] bool finish();
  // This writer is to write the leader's next `bytes` and then finish, and the leader moves past
  // them. Neither may have an unfinished record.
  void take_over(RecordWriter& leader, std::size_t bytes);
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
  // Of no use until `take_over`.
  RecordReader() = default;
  explicit RecordReader(const TrafficSecret& secret) : key_(secret) {}

  // Takes all of `input`, and returns the part of `plain` that it filled. That needs room for
  // `input` and two records. Fails with `io`, after which the stream is useless.
  Result<Bytes> read(Bytes input, std::span<std::byte> plain);
  // This reader is to read the leader's next `input`, and the leader moves past it.
  void take_over(RecordReader& leader, Bytes input);
  // Frees the room for a record that arrives in pieces.
  void trim() { partial_.shrink_to_fit(); }

 private:
  template <class Visit>
  Result<> for_each_record(Bytes input, Visit visit);
  Result<std::size_t> open(Bytes record, std::byte* plain);

  TrafficKey key_;
  std::vector<std::byte> partial_;  // The start of a record.
};

}  // namespace hearsay::agent
