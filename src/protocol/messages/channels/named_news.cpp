#include "protocol/messages/channels/named_news.hpp"

namespace hearsay {
namespace {

// At least the cells of the block in which `theirs` is ahead.
std::uint64_t perhaps_ahead(const Row& theirs, const Row& ours, std::size_t block) {
  if (theirs.highs(block) != ours.highs(block)) return ~std::uint64_t{0};
  const auto& their_lows = theirs.lows(block).cells;
  const auto& our_lows = ours.lows(block).cells;
  if (their_lows == our_lows) return 0;
  std::uint64_t mask = 0;
  for (std::size_t cell = 0; cell < kBlockCells; ++cell)
    mask |= std::uint64_t{their_lows[cell] > our_lows[cell]} << cell;
  return mask;
}

}  // namespace

void NamedNews::compare(const Port& receiver, WorkerId sender, const Row* row,
                        std::span<const Cell> cells) {
  const NewsSubjects& wanted = receiver.mailbox.header->news_subjects;
  const Row& ours = receiver.row.latest();
  const auto consider = [&](std::size_t column, Stamp after) {
    const auto worker = static_cast<WorkerId>(column);
    const Stamp before = ours.get(worker);
    if (after > before && worker != sender && worker != receiver.id)
      entries_.push_back({worker, before, after});
  };
  for (std::size_t block = 0; row != nullptr && block < row->blocks(); ++block) {
    if (wanted[block] == 0) continue;
    for_each_bit(wanted[block] & perhaps_ahead(*row, ours, block), [&](std::size_t cell) {
      const std::size_t column = block * kBlockCells + cell;
      consider(column, row->get(static_cast<WorkerId>(column)));
    });
  }
  for (const Cell& cell : cells) {
    if ((wanted[cell.column / kBlockCells] & bit_of(cell.column)) != 0)
      consider(cell.column, cell.stamp);
  }
  if (!cells.empty()) std::ranges::sort(entries_, {}, &News::Entry::worker);
}

void NamedNews::add_unnamed(const Port& receiver, WorkerId sender) {
  Letterhead letter;
  std::vector<std::byte> body;
  std::vector<News::Entry> unnamed;
  is_cut_ = !receiver.inbox.read_staged(letter, body);
  if (!is_cut_) take_news_entries(body, letter.mark.incarnation, unnamed, is_cut_);
  const Row& ours = receiver.row.latest();
  for (const News::Entry& entry : unnamed) {
    if (entry.worker >= ours.blocks() * kBlockCells || entry.worker == sender) continue;
    // The merge may not have got this far.
    const Stamp after = ours.get(entry.worker);
    if (after <= entry.before) continue;
    const auto place = std::ranges::lower_bound(entries_, entry.worker, {}, &News::Entry::worker);
    if (place != entries_.end() && place->worker == entry.worker) {
      place->before = entry.before;
    } else {
      entries_.insert(place, {entry.worker, entry.before, after});
    }
  }
}

Bytes NamedNews::attach(Bytes payload, Incarnation sender, const Geometry& geometry) {
  body_.clear();
  body_.trim(std::max<std::size_t>(2 * payload.size(), 256 << 10));
  body_.append(payload);
  put_news_entries(entries_, sender, geometry.largest_body() - payload.size(), body_, is_cut_);
  return body_.bytes();
}

}  // namespace hearsay
