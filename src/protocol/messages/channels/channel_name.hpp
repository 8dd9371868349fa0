// Names a channel, in an agent and on the wire.
#pragma once

#include "protocol/common/wire.hpp"

namespace hearsay {

struct ChannelName {
  ChannelName() = default;
  constexpr ChannelName(WorkerId from, WorkerId to, Track on)
      : sender(column_of(from)), receiver(column_of(to)), track(on) {}

  StoredWorker sender = 0;
  StoredWorker receiver = 0;
  Track track = Track::ordinary;

  // In three fields, to a `Buffer` or a `Cursor`.
  void put(auto& out) const {
    out.fixed(sender);
    out.fixed(receiver);
    out.byte(static_cast<unsigned>(track));
  }
  static ChannelName take(Reader& in) {
    const ChannelName name{in.fixed<std::uint16_t>(), in.fixed<std::uint16_t>(),
                           static_cast<Track>(in.byte())};
    if (name.track <= Track::reply) return name;
    in.fail();
    return {};
  }
  friend constexpr bool operator==(const ChannelName&, const ChannelName&) = default;
};

}  // namespace hearsay
