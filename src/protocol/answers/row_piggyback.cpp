#include "protocol/answers/row_piggyback.hpp"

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

void RowPiggyback::put_changed_rows(Session& session, Lane& lane) {
  if (context_.columns > kBlockCells || !budget_.allows(context_.now)) return;
  store_residents_rows();
  std::uint64_t& sent = entry_for(sent_versions_, session.peer)[&lane == &session.small() ? 0 : 1];
  if (session.hops == 0 || sent == matrix_.version()) return;
  for (std::size_t column = 0; column < context_.columns; ++column) {
    const auto worker = static_cast<WorkerId>(column);
    if (matrix_.version_of(worker) <= sent) continue;
    const RowOwner owner = matrix_.load(worker, loaded_);
    if (owner.incarnation == 0) continue;
    const std::size_t size =
        std::max(put_rows(context_, session, lane, 0, {&owner, 1}, &loaded_), kLeastRowCost);
    budget_.spend(steady_cost(size, context_.columns, context_.strain()) * session.hops);
  }
  sent = matrix_.version();
}

}  // namespace hearsay
