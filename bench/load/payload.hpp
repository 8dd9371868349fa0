// The bytes of a benchmark message:
//
//   | Header, 16 bytes | `stamp_count` stamps, 16 bytes each | a cut from the pool |
//
// The pool is random and the same everywhere. Where the cut starts follows from the receiver, the
// size and all that comes before it, so one memcmp checks the whole payload. A payload too short
// for the header is a cut alone, chosen by the message's number.
#pragma once

#include <optional>
#include <vector>

#include "bench/load/plan.hpp"

namespace hearsay::bench {

// What the stamps in a payload are.
enum class Evidence : std::uint8_t {
  none,
  row,           // The sender's knows(q), for consecutive q from a drawn one.
  of_receiver,   // The same, starting with the receiver itself.
  receivers_row  // The sender's knows(receiver, q) for a drawn q: its incarnation, then its stamp.
};

struct Header {
  // A tenth of a second is a whole number of them.
  static constexpr Duration kUnit{256};

  [[nodiscard]] RunTime intended() const { return intended_units * kUnit; }

  std::int64_t intended_units : 45 = 0;
  std::uint64_t lateness : 8 = 0;  // See `Lateness`.
  bool timed : 1 = true;           // Otherwise its wait is not recorded.
  bool wants_reply : 1 = false;
  bool chained : 1 = false;  // A `Chain` stands in the place of its one stamp.
  Evidence evidence : 2 = Evidence::none;
  std::uint8_t thread : 6 = 0;  // From 1, if several threads share the channel.
  std::uint32_t number = 0;     // The low bits of its number on the channel, or among its thread's.
  WorkerId sender : 16 = 0;
  std::uint16_t stamp_count = 0;
};

inline constexpr std::uint32_t kHeaderBytes = 16;
static_assert(sizeof(Header) == kHeaderBytes && sizeof(Stamp) == 16);
static_assert(sizeof(Chain) == sizeof(Stamp));
inline constexpr std::uint32_t kLeastChainPayload = kHeaderBytes + sizeof(Chain);

constexpr std::size_t room_for_stamps(std::size_t payload_size) {
  return payload_size < kHeaderBytes ? 0 : (payload_size - kHeaderBytes) / sizeof(Stamp);
}

// Nothing if the payload is too short for a header, or for the stamps that it announces.
std::optional<Header> read_header(Bytes payload);
Stamp read_stamp(Bytes payload, std::size_t index);
void write_stamp(std::span<std::byte> payload, std::size_t index, Stamp stamp);

class PayloadPool {
 public:
  explicit PayloadPool(const Plan& plan);

  [[nodiscard]] std::size_t largest_payload() const;

  // Writes all of `payload` except its stamps, which must be there already.
  void fill(std::span<std::byte> payload, const Header& header, WorkerId receiver) const;
  [[nodiscard]] bool intact(Bytes payload, const MessageId& id) const;

 private:
  [[nodiscard]] const std::byte* cut(Bytes prefix, std::size_t size, WorkerId receiver,
                                     std::uint32_t number) const;

  std::vector<std::byte> bytes_;
  bool same_for_all_;  // One payload goes to several receivers.
};

}  // namespace hearsay::bench
