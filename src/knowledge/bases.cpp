#include "knowledge/bases.hpp"

#include "knowledge/difference_rows.hpp"
#include "knowledge/difference_sets.hpp"

namespace hearsay {
namespace {

std::vector<std::uint64_t> flipped(ConstMasks cells, ConstMasks which) {
  std::vector<std::uint64_t> result(cells.size());
  std::ranges::transform(cells, which, result.begin(), std::bit_xor());
  return result;
}

}  // namespace

void write_base_row(const Base& base, const Base* from, Reference& spare, Buffer& out) {
  if (from != nullptr) {
    spare = static_cast<const Reference&>(*from);
  } else {
    spare.resize(0);
  }
  write_adopted_row(base.row(), spare, out);
  const std::vector<std::uint64_t> wrong = flipped(spare.still(), base.still());
  const std::size_t count = count_columns(wrong);
  out.byte(count != 0 ? 1 : 0);
  if (count != 0) write_set(wrong, count, out);
}

void read_base_row(Reader& in, std::size_t max_blocks, Base& base, Row& scratch) {
  const unsigned flags = in.byte();
  if (read_adopted_row(in, flags, max_blocks, base, scratch) == nullptr) return;
  std::vector<std::uint64_t> wrong(base.blocks());
  if (in.below(2) != 0) read_set(in, wrong);
  base.set_still(flipped(base.still(), wrong));
}

const BaseRef* Bases::find(std::uint64_t id) const {
  for (const BaseRef& base : kept_) {
    if (base->rank.id == id) return &base;
  }
  return nullptr;
}

std::shared_ptr<Base> Bases::successor(std::uint64_t random) const {
  auto base = highest_ ? std::make_shared<Base>(*highest_) : std::make_shared<Base>(pool_);
  base->rank = {base->rank.generation + 1, std::max<std::uint64_t>(random, 1)};
  return base;
}

bool Bases::keep(const BaseRef& base, std::size_t most) {
  if (base->rank <= dropped_ || find(base->rank.id) != nullptr) return false;
  const auto rank_of = [](const BaseRef& one) { return one->rank; };
  kept_.insert(std::ranges::upper_bound(kept_, base->rank, std::greater(), rank_of), base);
  highest_ = kept_.front();
  most = std::min(most, most_kept_);
  // While workers start, bases keep highs alive that no row needs any more.
  const std::size_t room = most * Reference::bytes_for(highest_->blocks());
  std::size_t held = 0;
  std::size_t count = 1;
  for (; count < std::min(kept_.size(), most); ++count) {
    const Row& row = kept_[count]->row();
    held += Reference::bytes_for(row.blocks()) +
            sizeof(Highs) * row.blocks_with_other_highs(kept_[count - 1]->row());
    if (held > room) break;
  }
  if (count < kept_.size()) dropped_ = kept_[count]->rank;
  kept_.resize(count);
  return true;
}

}  // namespace hearsay
