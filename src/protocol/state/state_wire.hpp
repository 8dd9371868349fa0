// What the records about published state have in common.
#pragma once

#include "protocol/common/wire.hpp"

namespace hearsay {

inline void put_stamp(Buffer& out, Stamp stamp) {
  out.varint(stamp.incarnation);
  out.varint(stamp.event);
}
inline Stamp take_stamp(Reader& in) { return {in.varint(), in.varint()}; }

}  // namespace hearsay
