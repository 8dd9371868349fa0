#include "protocol/routing/relay.hpp"

namespace hearsay {
namespace {

// This machine's own sessions can wait for room, so they leave most of it to relayed segments.
constexpr std::size_t kOwnLimit = 256 << 10;
constexpr std::size_t kRelayedLimit = 2 << 20;
// A neighbour hears back within this time, so that it can tell quickly when it does not.
constexpr Time kAnswerWithin = 20 * kMillisecond;

}  // namespace

void Relay::measure() {
  queued_bytes_ = 0;
  for (const Link* link : links_.neighbours()) queued_bytes_ += link->queued();
}

// A queue may hold as much as is left of the budget, so a stalled link cannot take all of it.
bool Relay::has_room(const Link& link, bool bulk, std::size_t limit) const {
  const std::size_t held = (bulk ? link.bulk : link.small).size();
  return link.stage == Link::Stage::open && held < limit &&
         held + queued_bytes_ < context_.plan.link_bytes;
}

Link* Relay::exit_for(MachineId machine, bool bulk, MachineId avoid) const {
  Link* link = routes_.next_hop(machine, avoid);
  return link != nullptr && has_room(*link, bulk, kOwnLimit) ? link : nullptr;
}

void Relay::send(Link& link, SegmentHeader header, Bytes head, Bytes data) {
  Buffer& queue = (header.flags & SegmentHeader::kBulk) != 0 ? link.bulk : link.small;
  ++header.hops;
  queued_bytes_ += put_record(queue, Record::segment, [&] {
    queue.fixed(header);
    queue.append(head);
    queue.append(data);
  });
  queue.prefetch_end();
  if ((header.flags & SegmentHeader::kNeedsMachineRow) != 0) link.needs_machine_row = true;
  link.send_by(context_.now);
}

bool Relay::on_segment(Link& link, Reader& in) {
  const auto header = in.fixed<SegmentHeader>();
  if (std::max(header.source, header.destination) >= kMaxMachines) in.fail();
  if (!in.ok()) return false;
  link.send_by(context_.now + kAnswerWithin);
  if (header.destination == context_.self) return header.source != context_.self;
  // While link states spread, a route can loop.
  const bool looping = header.hops > std::min<std::size_t>(routes_.machine_limit(), 64) + 4;
  Link* onward = routes_.next_hop(header.destination);
  if (looping || onward == nullptr ||
      !has_room(*onward, (header.flags & SegmentHeader::kBulk) != 0, kRelayedLimit)) {
    ++context_.metrics.segments_dropped;
  } else {
    send(*onward, header, {}, in.rest());
    if (onward->dimension == link.dimension + 1) onward->passes_on = true;
    ++context_.metrics.segments_relayed;
  }
  return false;
}

void Relay::put_machine_row(Link& link) {
  const MachineRow& machine = context_.machine_row;
  if (!std::exchange(link.needs_machine_row, false) || link.machine_row_sent == machine.version) {
    return;
  }
  link.machine_row_sent = machine.version;
  const std::size_t size = put_record(link.control, Record::machine_row, [&] {
    link.row_writer.write_next_row(machine.row, link.control);
  });
  context_.count_knowledge(&Metrics::machine_row_bytes, size);
}

void Relay::on_machine_row(Link& link, Reader& in) {
  const Row* row = link.row_reader.read_row(in, context_.max_blocks(), context_.scratch_row);
  if (row == nullptr || !context_.has_columns_of(*row)) return in.fail();
  context_.machine_row.merge(*row, context_.raised);
}

}  // namespace hearsay
