#include "protocol/answers/row_wire.hpp"

namespace hearsay {

RowOwner owner_of(const Resident& resident) {
  const Incarnation incarnation = resident.grant().incarnation;
  const Stamp own = resident.row.row().get(resident.id);
  return {resident.id, incarnation, own.incarnation == incarnation ? own.event : 0};
}

void put_owners(Buffer& out, std::uint64_t epoch, std::span<const RowOwner> owners) {
  out.varint(owners.size());
  Incarnation previous = epoch;
  for (const RowOwner& owner : owners) {
    out.varint(owner.worker);
    out.step(std::exchange(previous, owner.incarnation), owner.incarnation);
    out.varint(owner.own_event);
  }
}

void take_owners(Context& context, Reader& in, std::uint64_t epoch, std::vector<RowOwner>& owners) {
  owners.resize(in.below(kMaxResidents + 1));
  Incarnation previous = epoch;
  for (RowOwner& owner : owners) {
    owner = {take_worker(in), previous = in.step(previous), in.varint()};
    if (owner.incarnation == 0 || !context.has_column(owner.worker)) in.fail();
  }
}

const Row* take_row(Context& context, DifferenceReader& reader, Reader& in) {
  const Row* row =
      in.ok() ? reader.read_row(in, context.max_blocks(), context.scratch_row) : nullptr;
  if (row == nullptr || !context.has_columns_of(*row)) in.fail();
  return row;
}

std::size_t put_rows(Context& context, const Session& session, Lane& lane, std::uint64_t sequence,
                     std::span<const RowOwner> owners, const Row* row) {
  const std::size_t size = put_record(lane.out, Record::rows, [&] {
    Edition::of(context.identity, sequence).put(lane.out);
    put_owners(lane.out, context.identity.epoch, owners);
    if (row != nullptr && row->blocks() != 0) lane.writer.write_row(*row, lane.out);
  });
  context.count_knowledge(&Metrics::other_row_bytes, size * session.hops);
  return size;
}

}  // namespace hearsay
