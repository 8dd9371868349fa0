#include "sim/world/network.hpp"

namespace hearsay::sim {
namespace {

constexpr std::size_t kLargestSegment = 16 << 10;
// As the agent sets TCP_NOTSENT_LOWAT.
constexpr std::size_t kKernelUnsent = 128 << 10;
constexpr Time kDialTimeout = 3 * kSecond;
constexpr Time kFirstRetry = 200 * kMillisecond;

}  // namespace

void Network::attach(Station& station) {
  station.index = stations_.size();
  stations_.push_back(&station);
  paths_.emplace_back();
  for (auto& row : paths_) {
    while (row.size() < stations_.size()) {
      row.push_back({.delay = timeline_.random.between(shape_.delay / 2, shape_.delay)});
    }
  }
}

LinkId Network::dial(Station& from, MachineId machine) {
  const LinkId link = sockets_.size();
  sockets_.push_back({.station = &from, .open = true, .dialled_at = timeline_.now()});
  sockets_.emplace_back();
  from.links.push_back(link);
  const Time give_up_at = timeline_.now() + kDialTimeout;
  // The handshakes of TCP and TLS each take a round trip.
  Time one_way = shape_.delay;
  for (const Station* to : stations_) {
    if (to->machine != machine) continue;
    one_way = std::max(one_way, path(from, *to).delay);
    if (answers(*to, from)) socket(link).answered_at = timeline_.now() + 2 * one_way;
  }
  timeline_.after(
      timeline_.random.between(2 * shape_.delay, 4 * shape_.delay) + 4 * (one_way - shape_.delay),
      [=, this] { try_connect(link, machine, give_up_at); });
  return link;
}

Time Network::dial_answered_in(LinkId link) const {
  const Socket& end = socket(link);
  return timeline_.now() >= end.answered_at ? end.answered_at - end.dialled_at : 0;
}

bool Network::answers(const Station& to, const Station& from) {
  return to.powered && !to.paused && path(from, to).cuts == 0 && path(to, from).cuts == 0;
}

void Network::try_connect(LinkId link, MachineId machine, Time give_up_at) {
  if (!socket(link).open) return;
  const Station& from = *socket(link).station;
  std::vector<Station*> answering;
  for (Station* to : stations_) {
    if (to->machine == machine && answers(*to, from)) answering.push_back(to);
  }
  if (answering.empty() && timeline_.now() < give_up_at) {
    timeline_.after(kSecond, [=, this] { try_connect(link, machine, give_up_at); });
    return;
  }
  Station* to = answering.empty() ? nullptr : timeline_.random.pick(answering);
  if (to == nullptr || !to->listening) return report_closed(link, 0);
  socket(peer_of(link)) = {.station = to, .open = true};
  to->links.push_back(peer_of(link));
  timeline_.trace("link {} joins c{} to c{}", link, from.index, to->index);
  for (const LinkId end : {link, peer_of(link)}) {
    socket(end).connected = true;
    make_readable(end);
  }
}

void Network::set_voice(LinkId link, Voice voice) {
  Socket& end = socket(link);
  if (!end.voices.empty()) voice.greeted_wall = end.voices.back().second.greeted_wall;
  if (end.voices.empty() || end.voices.back().second != voice)
    end.voices.emplace_back(end.read + end.stream.size(), voice);
}

void Network::write(LinkId link, Bytes bytes) {
  Socket& end = socket(link);
  if (!end.open || peer_station(link) == nullptr) {
    violate("host", "link {} was written to while it was not open", link);
  }
  timeline_.absorb(bytes);
  const auto& tamper_with_input = peer_station(link)->tamper_with_input;
  if (!tamper && !tamper_with_input) return end.stream.append(bytes);
  std::vector<std::byte> frame(bytes.begin(), bytes.end());
  if (tamper) tamper(*end.station, frame);
  if (tamper_with_input) tamper_with_input(frame);
  end.stream.append(frame);
}

void Network::flush(LinkId link) {
  Socket& end = socket(link);
  end.flushed = end.read + end.stream.size();
  transmit(link);
}

std::size_t Network::unsent(LinkId link) const { return socket(link).flushed - socket(link).taken; }

std::size_t Network::buffered(LinkId link) const {
  const Socket& end = socket(link);
  return end.read + end.stream.size() - end.taken;
}

void Network::transmit(LinkId link) {
  Socket& end = socket(link);
  const std::uint64_t limit = std::min(end.flushed, end.read + shape_.window);
  if (Bottleneck* bottleneck = path_from(link).bottleneck.get()) {
    squeeze(link, *bottleneck, limit);
  } else {
    while (end.sent < limit) send_up_to(link, std::min(limit, end.sent + kLargestSegment));
  }
  end.taken = std::min(limit, end.sent + kKernelUnsent);
}

// A dropped packet is sent again in its place, so it costs the connection a stall and nothing else.
void Network::squeeze(LinkId link, Bottleneck& bottleneck, std::uint64_t limit) {
  Socket& end = socket(link);
  const Time now = timeline_.now();
  while (end.sent < limit && end.flow.may_send(end.sent - end.landed, now)) {
    const std::size_t count = std::min<std::uint64_t>(limit - end.sent, Bottleneck::kPacketBytes);
    if (const std::optional<Time> queued = bottleneck.enter(count, now)) {
      send_up_to(link, end.sent + count, *queued);
    } else {
      const Time round_trip = bottleneck.wait(now) + 2 * path_from(link).delay;
      timeline_.at(end.flow.on_drop(end.sent - end.landed, round_trip, now),
                   [this, link] { resume(link); });
    }
  }
}

void Network::resume(LinkId link) {
  const Socket& end = socket(link);
  if (end.vanished || end.sent == end.flushed) return;
  if (!end.open && !socket(peer_of(link)).open) return;
  const bool was_held_up = unsent(link) != 0;
  transmit(link);
  if (end.open && was_held_up && unsent(link) == 0) end.station->on_drained();
}

void Network::send_up_to(LinkId link, std::uint64_t offset, Time queued) {
  Socket& end = socket(link);
  const Path& way = path_from(link);
  const std::int64_t rate = way.throttle != 0 ? way.throttle : shape_.bytes_per_second;
  const Time delay =
      queued + way.delay + way.extra_delay + timeline_.random.between(0, way.delay / 4);
  const auto count = static_cast<std::uint32_t>(offset - end.sent);
  end.last_landing = std::max(end.last_landing, timeline_.now() + delay) + count * kSecond / rate;
  end.sent = offset;
  timeline_.at(end.last_landing, [this, id = static_cast<std::uint32_t>(link), count] {
    socket(id).landed += count;
    if (socket(id).retry_gap == 0) deliver(id);
  });
  if (queued == 0) return;
  timeline_.at(end.last_landing + way.delay, [this, id = static_cast<std::uint32_t>(link), count] {
    socket(id).flow.on_acknowledged(count);
    resume(id);
  });
}

// Behind a cut the kernel keeps trying, ever less often, so old bytes can turn up well after it
// heals.
void Network::deliver(LinkId link) {
  Socket& end = socket(link);
  Socket& peer = socket(peer_of(link));
  if (end.broken || end.vanished || (!end.open && !peer.open) || path_from(link).held) return;
  if (path_from(link).cuts != 0 || !peer.station->powered) {
    end.retry_gap = std::clamp(2 * end.retry_gap, kFirstRetry, 16 * kFirstRetry);
    timeline_.after(end.retry_gap, [this, link] { deliver(link); });
    return;
  }
  end.retry_gap = 0;
  if (!peer.open) {
    // An orderly close is on its way already, behind the peer's last bytes.
    if (peer.vanished) report_closed(link, path_from(link).delay);
    return;
  }
  end.arrived = end.landed;
  if (end.ending && end.arrived == end.taken) peer.closed = true;
  make_readable(peer_of(link));
}

void Network::report_closed(LinkId link, Time delay) {
  timeline_.after(delay, [this, link] {
    socket(link).closed = true;
    make_readable(link);
  });
}

void Network::make_readable(LinkId link) {
  Socket& end = socket(link);
  if (!end.open) return;
  if (!std::exchange(end.listed, true)) end.station->readable.push_back(link);
  end.station->on_readable();
}

void Network::read(LinkId link, Input& input) {
  Socket& end = socket(link);
  Socket& peer = socket(peer_of(link));
  end.listed = false;
  input.connected = std::exchange(end.connected, false);
  input.closed = end.closed;
  const Bytes bytes = peer.stream.bytes().first(peer.arrived - peer.read);
  input.bytes.assign(bytes.begin(), bytes.end());
  peer.stream.drop_front(bytes.size());
  peer.read = peer.arrived;
  for (const auto& [from, voice] : peer.voices)
    input.voice = from < peer.read ? voice : input.voice;
  resume(peer_of(link));
}

void Network::close(LinkId link, bool silently) {
  Socket& end = socket(link);
  Socket& peer = socket(peer_of(link));
  if (!std::exchange(end.open, false)) return;
  timeline_.trace("c{} closes link {}", end.station->index, link);
  std::erase(end.station->links, link);
  end.vanished = silently;
  end.ending = true;
  if (!peer.open) {
    end.stream = {};
    peer.stream = {};
  } else if (!silently) {
    // The kernel goes on sending what it has taken.
    end.flushed = end.taken;
    end.sent == end.taken ? send_up_to(link, end.sent) : transmit(link);
  }
}

void Network::reset(LinkId link) {
  if (peer_station(link) == nullptr) return;
  for (const LinkId id : {link, peer_of(link)}) {
    Socket& end = socket(id);
    // What waits behind a cut has not got through.
    if (!end.broken && path_from(id).cuts == 0)
      end.arrived += timeline_.random.below(end.sent - end.arrived + 1);
    end.broken = true;
    report_closed(id, timeline_.random.spread(10 * kMicrosecond, 20 * kMillisecond));
  }
}

void Network::release(const Station& from, const Station& to) {
  path(from, to).held = false;
  for (const LinkId link : from.links) {
    if (peer_station(link) == &to) deliver(link);
  }
}

void Network::divide(const std::function<bool(const Station&)>& is_near,
                     std::optional<Bottleneck> link) {
  const auto one_way = [&] { return link ? std::make_shared<Bottleneck>(*link) : nullptr; };
  const std::array ways{one_way(), one_way()};
  for (const Station* from : stations_) {
    for (const Station* to : stations_) {
      if (is_near(*from) != is_near(*to)) path(*from, *to).bottleneck = ways[is_near(*from)];
    }
  }
}

void Network::swallow(LinkId link) { socket(link).broken = socket(peer_of(link)).broken = true; }

}  // namespace hearsay::sim
