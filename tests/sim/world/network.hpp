// Connections that behave like TCP between computers that can be cut off from each other.
#pragma once

#include <deque>

#include "base/bytes.hpp"
#include "protocol/host.hpp"
#include "sim/world/bottleneck.hpp"
#include "sim/world/timeline.hpp"

namespace hearsay::sim {

// A computer's place on the network. Copies of one machine each have their own.
struct Station {
  std::size_t index = 0;
  MachineId machine = 0;
  bool powered = false;
  bool listening = false;
  bool paused = false;
  // If set, it may change each frame that is written to this station.
  std::function<void(std::vector<std::byte>& frame)> tamper_with_input;
  std::vector<LinkId> links;     // Open, or being dialled.
  std::vector<LinkId> readable;  // With something for `Network::read`.
  std::function<void()> on_readable;
  std::function<void()> on_drained;
};

// The agent at one end of a link, as of some bytes that it has written.
struct Voice {
  MachineId machine = 0;
  std::uint64_t boot = 0;
  Time started_at = 0;  // A true time.
  // Its `Clocks::wall_origin` as it greeted, and the least that it may have told since.
  Time greeted_wall = 0;
  Time told_wall = 0;
  friend bool operator==(const Voice&, const Voice&) = default;
};

// One direction between two stations.
struct Path {
  Time delay = 0;
  int cuts = 0;
  int dead_links = 0;  // Swallowed too recently for either end to know.
  bool held = false;   // Nothing arrives until `Network::release`.
  Time extra_delay = 0;
  std::int64_t throttle = 0;  // Bytes a second; 0 for the network's usual rate.
  std::shared_ptr<Bottleneck> bottleneck;
};

struct NetworkShape {
  Time delay = 200 * kMicrosecond;  // Each path's is from half of this to all of it.
  std::size_t window = 256 << 10;   // What the two kernels hold for one direction of a link.
  std::int64_t bytes_per_second = 1'000'000'000;
};

class Network {
 public:
  struct Input {
    bool connected = false;
    std::vector<std::byte> bytes;
    Voice voice;  // Of the last of them.
    bool closed = false;
  };

  Network(Timeline& timeline, NetworkShape shape) : timeline_(timeline), shape_(shape) {}

  [[nodiscard]] const NetworkShape& shape() const { return shape_; }
  void attach(Station& station);
  Path& path(const Station& from, const Station& to) { return paths_[from.index][to.index]; }

  LinkId dial(Station& from, MachineId machine);
  [[nodiscard]] Time dial_answered_in(LinkId link) const;
  void write(LinkId link, Bytes bytes);
  void flush(LinkId link);
  // For what is written from now on. Only the first `greeted_wall` counts.
  void set_voice(LinkId link, Voice voice);
  [[nodiscard]] std::size_t unsent(LinkId link) const;
  [[nodiscard]] std::size_t untransmitted(LinkId link) const {
    return socket(link).flushed - socket(link).sent;
  }
  // The bytes that the writing process still holds, flushed or not.
  [[nodiscard]] std::size_t buffered(LinkId link) const;
  [[nodiscard]] bool is_open(LinkId link) const { return socket(link).open; }
  void read(LinkId link, Input& input);
  // `silently` is how power loss ends a link: the peer learns of it only by sending.
  void close(LinkId link, bool silently = false);

  // Null while the link is being dialled.
  [[nodiscard]] Station* peer_station(LinkId link) const { return socket(peer_of(link)).station; }
  // Both ends see the link close, after any part of what was under way.
  void reset(LinkId link);
  // Nothing more arrives at either end, and neither is told.
  void swallow(LinkId link);

  void release(const Station& from, const Station& to);
  // From now on all that passes between the stations that `is_near` picks and the others shares
  // one such link each way. Without one, it no longer does.
  void divide(const std::function<bool(const Station&)>& is_near, std::optional<Bottleneck> link);

  // If set, it may change each frame as it is written.
  std::function<void(const Station& from, std::vector<std::byte>& frame)> tamper;

 private:
  // One end of a link, and the stream that it writes.
  // read <= arrived <= landed <= sent <= taken <= flushed.
  struct Socket {
    Station* station = nullptr;
    bool open = false;
    bool vanished = false;
    bool connected = false;  // Yet to be reported, as is `closed`.
    bool closed = false;
    bool listed = false;
    std::vector<std::pair<std::uint64_t, Voice>> voices;  // Each from that offset on.
    Time dialled_at = 0;
    Time answered_at = kEndOfTime;  // When the other kernel's answer to the dial comes.

    Buffer stream;  // From `read` on.
    std::uint64_t read = 0;
    std::uint64_t arrived = 0;
    std::uint64_t landed = 0;  // Would have arrived but for a cut.
    std::uint64_t sent = 0;
    std::uint64_t taken = 0;  // By the kernel.
    std::uint64_t flushed = 0;
    TcpFlow flow;
    Time last_landing = 0;
    Time retry_gap = 0;  // Not 0 while bytes wait behind a cut.
    bool ending = false;
    bool broken = false;
  };

  // The dialler has the even id.
  static LinkId peer_of(LinkId link) { return link ^ 1; }
  Socket& socket(LinkId link) { return sockets_[link]; }
  [[nodiscard]] const Socket& socket(LinkId link) const { return sockets_[link]; }
  Path& path_from(LinkId link) { return path(*socket(link).station, *peer_station(link)); }

  bool answers(const Station& to, const Station& from);
  void try_connect(LinkId link, MachineId machine, Time give_up_at);
  void transmit(LinkId link);
  void squeeze(LinkId link, Bottleneck& bottleneck, std::uint64_t limit);
  void resume(LinkId link);
  void send_up_to(LinkId link, std::uint64_t offset, Time queued = 0);
  void deliver(LinkId link);
  void report_closed(LinkId link, Time delay);
  void make_readable(LinkId link);

  Timeline& timeline_;
  NetworkShape shape_;
  std::vector<Station*> stations_;
  std::vector<std::vector<Path>> paths_;
  std::deque<Socket> sockets_{2};  // No link is 0.
};

}  // namespace hearsay::sim
