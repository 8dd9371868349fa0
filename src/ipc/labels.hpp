// What a message carries for its receiver's library, beside the payload.
#pragma once

#include <bit>
#include <cstring>
#include <hearsay/answers.hpp>

#include "base/time.hpp"
#include "ipc/mark.hpp"

namespace hearsay {

// Its bytes lie before the payload, and agents take them for part of that. They pass its two bits
// on unread. So a message without one costs nothing more.
struct Label {
  static constexpr unsigned kBits = 2;
  static constexpr unsigned kTagged = 1;
  static constexpr unsigned kRequest = 2;

  std::uint64_t tag = 0;
  bool is_request = false;  // On the replies' track it stands in for a reply that was lost.
  Mark answers = {};        // A reply has this, and no tag.

  static constexpr std::size_t most_bytes(Track track) {
    return track == Track::ordinary ? sizeof tag : sizeof answers;
  }
  [[nodiscard]] unsigned bits() const {
    return (tag != 0 ? kTagged : 0) | (is_request ? kRequest : 0);
  }
  [[nodiscard]] Bytes bytes(Track track) const {
    if (track == Track::reply) return std::as_bytes(std::span(&answers, 1));
    return std::as_bytes(std::span(&tag, tag != 0 ? 1 : 0));
  }
  // Leaves the payload in `content`.
  static Label take(Bytes& content, unsigned bits, Track track) {
    Label label{.is_request = (bits & kRequest) != 0};
    const auto take_field = [&](auto& field) {
      if (content.size() < sizeof field) return;
      std::memcpy(&field, content.data(), sizeof field);
      content = content.subspan(sizeof field);
    };
    if (track == Track::reply) take_field(label.answers);
    if ((bits & kTagged) != 0) take_field(label.tag);
    return label;
  }
};

// Up to 50 days in 16 bits: microseconds with a floating point, rounded up by a 2,000th at most.
class ShortSpan {
 public:
  ShortSpan() = default;  // Unknown.
  explicit ShortSpan(Time span) {
    const auto units = static_cast<std::uint64_t>(std::max<Time>(span, 0) / kMicrosecond);
    const unsigned shift = std::bit_width(units >> (kDigits + 1));
    const std::uint64_t digits = (units + (std::uint64_t{1} << shift) - 1) >> shift;
    bits_ = std::min<std::uint64_t>((shift << kDigits) + digits, kUnknown);
  }

  [[nodiscard]] Duration plus(Time more) const {
    if (bits_ == kUnknown) return kUnknownAge;
    const int shift = std::max((bits_ >> kDigits) - 1, 0);
    return Duration((Time{bits_ - (shift << kDigits)} << shift) * kMicrosecond + more);
  }

 private:
  static constexpr int kDigits = 11;
  static constexpr std::uint16_t kUnknown = 0xffff;

  std::uint16_t bits_ = kUnknown;
};

}  // namespace hearsay
