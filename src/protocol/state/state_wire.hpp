// What the records about published state have in common.
#pragma once

#include "protocol/common/wire.hpp"
#include "protocol/state/store.hpp"

namespace hearsay {

inline void put_stamp(Buffer& out, Stamp stamp) {
  out.varint(stamp.incarnation);
  out.varint(stamp.event);
}
inline Stamp take_stamp(Reader& in) { return {in.varint(), in.varint()}; }

// Ends a record with a version's stamp and bytes.
inline void put_version(Buffer& out, const Store& store, const Store::Version& version) {
  put_stamp(out, version.stamp);
  store.read(version, out.prepare(version.length));
  out.commit(version.length);
}

struct WholeVersion {
  Stamp stamp;
  Bytes bytes;

  static WholeVersion take(Reader& in, const StateGeometry& geometry) {
    const Stamp stamp = take_stamp(in);
    if (in.rest().size() > geometry.max_state_bytes) in.fail();
    return {stamp, in.take(in.rest().size())};
  }
};

}  // namespace hearsay
