#include "bench/lone_agent/script/scripted_sessions.hpp"

namespace hearsay::lone {
namespace {

// A scripted machine is never short of memory, so it needs no grants.
constexpr std::size_t kAllowance = 256 << 10;

}  // namespace

Session& ScriptedSessions::open(MachineId machine) {
  End& end = ends_[machine];
  if (!end.session)
    end.session = std::make_unique<Session>(kReal, timing_.tuning, cast_.context.bases);
  end.due = 0;
  return *end.session;
}

void ScriptedSessions::on_segment(SegmentHeader header, Reader& in) {
  const MachineId machine = header.destination;
  const std::size_t size = in.rest().size();
  const Segment segment = Segment::take(in);
  cast_.counts.segments_received += 1;
  cast_.counts.count(Use::sessions, size - segment.piece.data.size());
  End& end = ends_[machine];
  if (!in.ok() || segment.generation < end.generation) return;
  if (segment.generation > end.generation) {
    end = {.generation = segment.generation};
    user_.on_reset(machine);
  }
  Lane& lane = open(machine).lane(segment.lane);
  lane.on_ack(segment.ack, cast_.context.now, timing_);
  if (segment.piece.urgency == Urgency::no_piece) return;
  if (segment.piece.offset < lane.in.received())
    cast_.counts.count(Use::sessions, std::min(segment.piece.data.size(),
                                               lane.in.received() - segment.piece.offset));
  lane.in.note_arrival(segment.piece, cast_.context.now, timing_);
  lane.in.accept(segment.piece, 2 * kAllowance, [&](Record type, Bytes bytes) {
    Reader body(bytes);
    user_.on_record(machine, lane, type, body);
    if (!body.ok())
      throw Failure(fmt::format("cannot read a record of type {}", static_cast<int>(type)));
    return true;
  });
}

void ScriptedSessions::transmit(MachineId machine, std::size_t lane_index) {
  const Time now = cast_.context.now;
  const Grid::Place& place = cast_.grid[machine];
  End& end = ends_[machine];
  Lane& lane = end.session->lane(lane_index);
  lane.update(now, timing_);
  while (lane.has_piece() || lane.in.next_due() <= now) {
    const MachineId via = place.entrances[cast_.random.below(place.entrances.size())];
    const Segment segment{
        .tag = tag_of(cast_.machines[machine].identity, cast_.machines[kReal].identity),
        .generation = end.generation,
        .lane = lane_index,
        .ack = lane.in.take_ack(now, kAllowance, ranges_),
        .piece = lane.has_piece() ? lane.take_piece(via, now, timing_) : Piece{}};
    head_.clear();
    segment.put_head(head_);
    SegmentHeader header{machine, kReal, static_cast<std::uint8_t>(place.hops - 1)};
    if (lane.needs_machine_row(segment.piece)) header.flags |= SegmentHeader::kNeedsMachineRow;
    neighbours_.send(via, header, head_.bytes(), segment.piece.data);
    cast_.counts.segments_sent += 1;
  }
  end.due = std::min({end.due, lane.next_due(), lane.in.next_due()});
}

void ScriptedSessions::serve() {
  for (std::size_t machine = 0; machine < ends_.size(); ++machine) {
    End& end = ends_[machine];
    if (end.due > cast_.context.now) continue;
    end.due = kEndOfTime;
    for (std::size_t lane = 0; lane < end.session->active_lanes().size(); ++lane)
      transmit(static_cast<MachineId>(machine), lane);
  }
}

}  // namespace hearsay::lone
