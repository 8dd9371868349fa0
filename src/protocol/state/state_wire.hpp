// What the records about published state have in common.
#pragma once

#include "protocol/common/wire.hpp"

namespace hearsay {

// Questions from all machines that wait for their answers. Later ones are asked again.
inline constexpr std::size_t kMostOwedAnswers = 8192;

inline void put_stamp(Buffer& out, Stamp stamp) {
  out.varint(stamp.incarnation);
  out.varint(stamp.event);
}
inline Stamp take_stamp(Reader& in) { return {in.varint(), in.varint()}; }

}  // namespace hearsay
