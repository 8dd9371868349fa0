#include "protocol/rows/row_piggyback.hpp"

namespace hearsay {
namespace {

// Sending a row takes CPU however few its bytes.
constexpr std::size_t kLeastRowCost = 64;

}  // namespace

void RowPiggyback::store_residents_rows() {
  for (const auto& resident : residents_) {
    const RowOwner owner = owner_of(*resident);
    const std::uint64_t version = resident->row.version();
    if (owner.incarnation == 0 || std::exchange(stored_versions_[resident->id], version) == version)
      continue;
    matrix_.store({&owner, 1}, &resident->row.row());
    budget_.spend(kLeastRowCost);
  }
}

// Writes `loaded_`, and returns its size. Only a worker's own agent can date its row.
std::size_t RowPiggyback::put_row(Lane& lane, RowOwner owner) {
  owner.version = 0;
  return put_record(lane.out, Record::rows, [&] {
    lane.out.varint(context_.identity.epoch);
    put_owners(context_, lane.out, {&owner, 1});
    if (loaded_.blocks() != 0) lane.writer.write_row(loaded_, lane.out);
  });
}

void RowPiggyback::on_rows(Lane& lane, Reader& in) {
  take_owners(context_, in, {.epoch = in.varint()}, kLongAgo, owners_);
  const bool has_row = !in.empty();
  const Row* row = has_row ? take_row(context_, lane.reader, in) : nullptr;
  if (in.ok() && has_row == (row != nullptr)) matrix_.store(owners_, row);
}

void RowPiggyback::put_changed_rows(Session& session, Lane& lane) {
  if (context_.columns > kBlockCells || !budget_.allows(context_.now)) return;
  store_residents_rows();
  std::uint64_t& sent = entry_for(sent_versions_, session.peer)[lane.number];
  if (session.hops == 0 || sent == matrix_.version()) return;
  for (std::size_t column = 0; column < context_.columns; ++column) {
    const auto worker = static_cast<WorkerId>(column);
    if (matrix_.version_of(worker) <= sent) continue;
    const RowOwner owner = matrix_.load(worker, loaded_);
    if (owner.incarnation == 0) continue;
    const std::size_t size = put_row(lane, owner);
    context_.count_knowledge(&Metrics::other_row_bytes, size * session.hops);
    const Time stretch = context_.policy.messages.factor;
    budget_.spend(steady_cost(std::max(size, kLeastRowCost), context_.columns, stretch) *
                  session.hops);
  }
  sent = matrix_.version();
}

}  // namespace hearsay
