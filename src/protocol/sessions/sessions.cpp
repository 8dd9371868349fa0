#include "protocol/sessions/sessions.hpp"

#include <xxhash.h>

namespace hearsay {
namespace {

constexpr std::size_t kMaxLaneBytes = 2 << 20;
constexpr std::size_t kLoopbackBytes = 128 << 10;
constexpr std::size_t kIdleBufferBytes = 8 << 10;

std::uint64_t tag_of(const Identity& from, const Identity& to) {
  const std::array both{from, to};
  return XXH3_64bits(both.data(), sizeof both);
}

struct Segment {
  explicit Segment(Reader& in)
      : header(in.fixed<SegmentHeader>()),
        tag(in.fixed<std::uint64_t>()),
        bits(in.varint()),
        acknowledged(in.varint()),
        piece{in.varint(), in.rest()} {}

  [[nodiscard]] std::uint64_t generation() const { return bits >> 2; }
  [[nodiscard]] std::size_t lane() const { return bits >> 1 & 1; }
  [[nodiscard]] bool reports_gap() const { return (bits & 1) != 0; }

  SegmentHeader header;
  std::uint64_t tag;
  std::uint64_t bits;
  std::uint64_t acknowledged;
  Lane::Piece piece;
};

std::size_t unacknowledged(const Session& session) {
  return session.lanes[0].out.size() + session.lanes[1].out.size();
}

}  // namespace

Session& Sessions::open(MachineId machine) {
  Peer& peer = entry_for(peers_, machine);
  if (!peer.session) peer.session = std::make_unique<Session>(machine, context_);
  return *peer.session;
}

void Sessions::reset(MachineId machine, std::uint64_t generation) {
  Peer& peer = entry_for(peers_, machine);
  if (peer.session) {
    stream_bytes_ -= unacknowledged(*peer.session);
    for (const Lane& lane : peer.session->lanes) reassembly_bytes_ -= lane.held();
    peer.session.reset();
    ++context_.metrics.resyncs;
  }
  peer.generation = generation;
  peer.unanswered_since = 0;
  user_.on_reset(machine);
  wake(machine, context_.now);
}

void Sessions::on_restart(MachineId machine) {
  reset(machine, 0);
  peers_[machine].send_tag = tag_of(context_.identity, routes_.identity(machine));
  peers_[machine].receive_tag = tag_of(routes_.identity(machine), context_.identity);
}

void Sessions::abandon(MachineId machine) {
  if (machine < peers_.size() && peers_[machine].session) {
    reset(machine, peers_[machine].generation + 1);
  }
}

bool Sessions::fill(Session& session) {
  const std::size_t before = unacknowledged(session);
  const bool more = user_.fill(session);
  stream_bytes_ += unacknowledged(session) - before;
  return more;
}

bool Sessions::deliver(Session& session, Lane& lane, Record type, Bytes body) {
  const std::size_t before = unacknowledged(session);
  Reader in(body);
  user_.on_record(session, lane, type, in);
  stream_bytes_ += unacknowledged(session) - before;
  if (!in.ok()) {
    ++context_.metrics.malformed_input;
    context_.warn("started the session with " + context_.machine_name(session.peer) +
                  " again: it sent a malformed record, or its fleet is too large for the memory "
                  "bounds");
  }
  return in.ok();
}

// Workers of one machine talk through the same records as any others, with no segments.
void Sessions::serve_self() {
  Session& session = open(context_.self);
  session.room = kLoopbackBytes;
  if (fill(session)) wake(context_.self, context_.now);
  for (Lane& lane : session.lanes) {
    if (lane.out.empty()) continue;
    std::swap(lane.out, looped_);
    stream_bytes_ -= looped_.size();
    bool ok = true;
    lane.in.feed(
        looped_.bytes(), [](std::size_t) { return true; },
        [&](Record type, Bytes body) { return ok = deliver(session, lane, type, body); });
    looped_.clear();
    if (!ok) return reset(context_.self, 0);
  }
  if (unacknowledged(session) != 0) wake(context_.self, context_.now);
}

// Returns false if the link had no room.
bool Sessions::transmit(Peer& peer, std::size_t lane_index) {
  const Time now = context_.now;
  Lane& lane = peer.session->lanes[lane_index];
  if (lane.check_timeout(now)) ++context_.metrics.segments_resent;
  while (lane.has_unsent() || lane.owes_probe() || lane.owes_ack(now)) {
    // A bare acknowledgement must not wait behind bulk, and a probe must not overtake it.
    const bool bulk = lane_index == 1 && (lane.has_unsent() || lane.owes_probe());
    Link* link = relay_.exit_for(peer.session->peer, bulk);
    if (link == nullptr) return false;
    const Lane::Piece piece = lane.take_piece(now);
    if (!piece.data.empty() && peer.unanswered_since == 0) peer.unanswered_since = now;
    head_.clear();
    head_.fixed(peer.send_tag);
    head_.varint(peer.generation << 2 | lane_index << 1 | (lane.take_gap(now) ? 1U : 0U));
    head_.varint(lane.received());
    head_.varint(piece.offset);
    SegmentHeader header{.source = context_.self, .destination = peer.session->peer};
    if (bulk) header.flags |= SegmentHeader::kBulk;
    if (lane.needs_machine_row(piece)) header.flags |= SegmentHeader::kNeedsMachineRow;
    relay_.send(*link, header, head_.bytes(), piece.data);
    extra_links_.note_sent(header.destination, piece.data.size());
  }
  return true;
}

void Sessions::serve_peer(MachineId machine) {
  const unsigned hops = routes_.hops(machine);
  if (Peer& peer = entry_for(peers_, machine); hops == 0 || peer.send_tag == 0) {
    if (peer.unanswered_since == 0) peer.unanswered_since = context_.now;
    return wake(machine, context_.next_aligned(kTick));
  }
  Session& session = open(machine);
  Peer& peer = peers_[machine];
  session.hops = hops;
  if (unacknowledged(session) == 0) peer.unanswered_since = 0;
  // A lane may hold a quarter of what is left, so those to dead machines cannot take it all.
  const std::size_t left =
      context_.plan.stream_bytes - std::min(context_.plan.stream_bytes, stream_bytes_);
  session.room = std::min(kMaxLaneBytes, left / 4 + unacknowledged(session) / 4);
  peer.user_waits_for_room = fill(session);
  if (peer.user_waits_for_room) wake(machine, context_.now + kTick);
  for (std::size_t index = 0; index < session.lanes.size(); ++index) {
    const bool done = transmit(peer, index);
    wake(machine, done ? session.lanes[index].next_due() : context_.now + 100 * kMicrosecond);
  }
}

void Sessions::serve() {
  if (context_.now < next_due_) return;
  next_due_ = kEndOfTime;
  serving_.clear();
  for (std::size_t index = 0; index < due_.size(); ++index) {
    if (due_[index].time > context_.now) {
      next_due_ = std::min(next_due_, due_[index].time);
      continue;
    }
    serving_.push_back(static_cast<MachineId>(index));
    prefetch(entry_for(peers_, serving_.back()).session.get());
  }
  for (const MachineId machine : serving_) {
    if (Session* session = peers_[machine].session.get()) session->small().out.prefetch_end();
    user_.expect_fill(machine);
  }
  for (const MachineId machine : serving_) {
    due_[machine].time = kEndOfTime;
    machine == context_.self ? serve_self() : serve_peer(machine);
  }
}

// Returns false if the session had to start again.
bool Sessions::receive(Session& session, Lane& lane, const Lane::Piece& piece) {
  const std::size_t largest = context_.plan.geometry.max_message_bytes + (64 << 10) +
                              max_row_bytes(context_.plan.max_columns);
  const std::size_t budget = context_.plan.reassembly_bytes;
  bool ok = true;
  reassembly_bytes_ -= lane.held();
  const std::size_t spare = budget - std::min(budget, reassembly_bytes_);
  // A record that finds no room here is not acknowledged, and so is sent again.
  const auto admit = [&](std::size_t size) {
    ok = size <= largest;
    return ok && size <= spare;
  };
  const auto visit = [&](Record type, Bytes body) {
    return ok = deliver(session, lane, type, body);
  };
  for (std::optional next(piece); next && ok; next = lane.take_early(early_)) {
    // Early pieces leave room for the largest record, or they could wait for it for ever.
    const Bytes bytes = lane.new_bytes(*next, spare - std::min(spare, largest), context_.now);
    lane.note_used(lane.in.feed(bytes, admit, visit), context_.now);
  }
  reassembly_bytes_ += lane.held();
  // Large buffers are not in the budget once their record is whole.
  if (lane.in.capacity() > 96 << 10) lane.in.trim(0);
  if (!ok) abandon(session.peer);
  return ok;
}

// Nothing is trusted or changed here, so a piece that starts inside a record does no harm.
void Sessions::expect_segment(Reader in) const {
  const Segment segment(in);
  if (segment.header.source >= peers_.size()) return;
  prefetch(peers_[segment.header.source].session.get());
  if (segment.lane() != 0) return;
  for (Bytes rest = segment.piece.data; record_size(rest) - 1 < rest.size();) {
    const Bytes record = rest.first(record_size(rest));
    user_.expect_record(static_cast<Record>(record[0]), Reader(record.subspan(kRecordHeaderBytes)));
    rest = rest.subspan(record.size());
  }
}

void Sessions::on_segment(Reader in) {
  const Segment segment(in);
  const MachineId machine = segment.header.source;
  // A segment between other agents than the two that now run, or before they have heard of each
  // other, is dropped.
  if (!in.ok() || machine >= peers_.size() || segment.tag == 0 ||
      segment.tag != peers_[machine].receive_tag)
    return;

  const std::uint64_t generation = segment.generation();
  if (generation > peers_[machine].generation) reset(machine, generation);
  Session& session = open(machine);
  Peer& peer = peers_[machine];
  Lane& lane = session.lanes[segment.lane()];
  if (generation < peer.generation) {
    lane.ack_by(context_.now);
    return wake(machine, context_.now);
  }
  peer.unanswered_since = 0;
  const std::size_t before = lane.out.size();
  if (lane.on_ack(segment.acknowledged, segment.reports_gap(), context_.now))
    ++context_.metrics.segments_resent;
  stream_bytes_ -= before - lane.out.size();
  if (peer.user_waits_for_room && before != lane.out.size()) wake(machine, context_.now);

  session.hops = segment.header.hops;
  if (!receive(session, lane, segment.piece)) return;
  for (const Lane& each : session.lanes) {
    wake(machine, each.has_unsent() ? context_.now : each.next_due());
  }
}

// References are a cache: dropping a session's costs one absolute row each way.
void Sessions::keep_references_in_bound() {
  const std::size_t blocks = blocks_for(context_.columns);
  const auto shared = [&] { return context_.highs.bytes() + context_.snapshots.bytes(blocks); };
  const auto bytes_of = [&](const Peer& peer) {
    std::size_t bytes = 0;
    if (!peer.session) return bytes;
    for (const Lane& lane : peer.session->lanes) bytes += lane.writer.bytes() + lane.reader.bytes();
    return bytes;
  };
  const std::size_t limit = std::max(
      context_.now < unfreed_until_ ? unfreed_ + 2 * peers_.size() * Reference::bytes_for(blocks)
                                    : 0,
      context_.plan.reference_bytes);
  if (shared() + peers_.size() * 4 * Reference::bytes_for(blocks) <= limit) return;
  if (peers_.empty()) return;
  std::size_t held = 0;
  for (const Peer& peer : peers_) held += bytes_of(peer);
  const std::size_t first = context_.random() % peers_.size();
  for (std::size_t step = 0; step < peers_.size() && held + shared() > limit; ++step) {
    const auto machine = static_cast<MachineId>((first + step) % peers_.size());
    if (machine == context_.self) continue;
    held -= bytes_of(peers_[machine]);
    abandon(machine);
  }
  if (held + shared() <= limit) return;
  // What is left is not the sessions'. Dropping them all each tick would only stop every message,
  // so for a while each may have a row each way on top of it.
  unfreed_ = held + shared();
  unfreed_until_ = context_.now + kSecond;
}

void Sessions::tick() {
  keep_references_in_bound();
  // Each session is looked at five times a second.
  for (std::size_t count = (peers_.size() + 7) / 8; count > 0; --count) {
    next_to_trim_ = (next_to_trim_ + 1) % peers_.size();
    if (!peers_[next_to_trim_].session) continue;
    for (Lane& lane : peers_[next_to_trim_].session->lanes) {
      const bool roomy = std::exchange(lane.busy, false) && peers_.size() <= 16;
      lane.out.trim(roomy ? 2 * kMaxLaneBytes : kIdleBufferBytes);
      lane.in.trim(roomy ? 96 << 10 : 0);
    }
  }
}

}  // namespace hearsay
