#include "protocol/rows/row_wire.hpp"

#include "protocol/liveness/origin_clocks.hpp"

namespace hearsay {
namespace {

// A row takes CPU however few its bytes.
constexpr std::size_t kCellsForAByte = 8;
// Absolute values have incarnations, which take several times longer for each byte.
constexpr std::size_t kAbsoluteWeight = 4;

}  // namespace

// Rows yield to messages: a machine that is starved of CPU handles a hundredth as many.
double cost_of_row(const Context& context, std::size_t bytes) {
  const std::size_t absolute = absolute_bytes(bytes, context.columns);
  return static_cast<double>(std::max(bytes, context.columns / kCellsForAByte) +
                             (kAbsoluteWeight - 1) * absolute) *
         static_cast<double>(context.policy.rows.factor);
}

RowOwner owner_of(const Resident& resident) {
  const Incarnation incarnation = resident.permit().incarnation;
  const Stamp own = resident.row.row().get(resident.id);
  return {resident.id, incarnation, own.incarnation == incarnation ? own.event : 0};
}

void put_owners(const Context& context, Buffer& out, std::span<const RowOwner> owners) {
  out.varint(owners.size());
  Incarnation previous = context.identity.epoch;
  for (const RowOwner& owner : owners) {
    out.varint(owner.worker);
    out.step(std::exchange(previous, owner.incarnation), owner.incarnation);
    out.varint(owner.own_event);
    out.varint(owner.version != 0 ? owner.version - row_version(context.identity.run, 0) : 0);
    if (owner.version != 0) put_age(out, context.now - owner.as_of);
  }
}

void put_group(const Context& context, Buffer& out, RowForm form,
               std::span<const RowOwner> owners) {
  out.byte(static_cast<unsigned>(form));
  put_owners(context, out, owners);
}

void take_owners(Context& context, Reader& in, const Edition& origin, Time written_at,
                 std::vector<RowOwner>& owners) {
  owners.resize(in.below(kMaxResidents + 1));
  Incarnation previous = origin.epoch;
  for (RowOwner& owner : owners) {
    owner = {take_worker(in), previous = in.step(previous), in.varint()};
    if (const std::uint64_t changes = in.varint(); changes != 0) {
      owner.version = row_version(origin.run, changes);
      owner.as_of = written_at - take_age(in);
    }
    if (owner.incarnation == 0) in.fail();
  }
  std::erase_if(owners, [&](const RowOwner& owner) { return !context.grow_to_hold(owner.worker); });
}

const Row* take_row(Context& context, DifferenceReader& reader, Reader& in) {
  const Row* row =
      in.ok() ? reader.read_row(in, context.max_blocks(), context.scratch_row) : nullptr;
  return row != nullptr && context.grow_to_hold(*row) ? row : nullptr;
}

}  // namespace hearsay
