#include "knowledge/bases.hpp"

namespace hearsay {
namespace {

BlockSet unlike_blocks(const Reference& one, const Reference& other) {
  BlockSet unlike;
  for (std::size_t block = 0; block < std::max(one.blocks(), other.blocks()); ++block) {
    if (one.highs(block) != other.highs(block) || one.lows(block).cells != other.lows(block).cells)
      unlike.set(block, true);
  }
  return unlike;
}

}  // namespace

void write_base_row(const Base& base, const Base* from, Bases& bases, Buffer& out) {
  Reference made = from != nullptr ? *from : bases.nothing();
  Buffer& body = bases.spare_bytes();
  write_adopted_row(base.row(), made, body);
  out.sized(body.bytes());
  std::size_t next = 0;
  for (std::size_t block = 0; block < base.blocks(); ++block) {
    const std::uint64_t wrong = made.moving(block) ^ base.moving(block);
    if (wrong == 0) continue;
    const std::size_t count = std::min<std::size_t>(std::popcount(wrong), sizeof wrong);
    out.varint((block - std::exchange(next, block + 1)) * sizeof wrong + count % sizeof wrong);
    if (count == sizeof wrong) {
      out.fixed(wrong);
    } else {
      for_each_bit(wrong, [&](std::size_t cell) { out.byte(cell); });
    }
  }
}

void read_base_row(Reader& in, std::size_t max_blocks, Base& base) {
  CodedRow(in.sized(), in, base, max_blocks).store_in(base);
  for (std::size_t block = 0; !in.empty(); ++block) {
    std::uint64_t wrong = 0;
    const std::uint64_t head = in.below(base.blocks() * sizeof wrong);
    block += head / sizeof wrong;
    if (head % sizeof wrong == 0) wrong = in.fixed<std::uint64_t>();
    for (const std::byte cell : in.take(head % sizeof wrong))
      wrong |= bit_of(std::to_integer<std::size_t>(cell));
    if (block >= base.blocks()) return in.fail();
    base.set_moving(block, base.moving(block) ^ wrong);
  }
}

const Bases::Kept* Bases::find(std::uint64_t id) const {
  const auto found = std::ranges::find(kept_, id, &Kept::id);
  return found != kept_.end() ? &*found : nullptr;
}

std::shared_ptr<Base> Bases::successor(std::uint64_t random) const {
  auto base = highest_ ? std::make_shared<Base>(*highest_) : std::make_shared<Base>(pool_);
  base->rank = {base->rank.generation + 1, std::max<std::uint64_t>(random, 1)};
  return base;
}

// Of the highest, in the room of `most` that share all their highs.
std::size_t Bases::count_that_fit(std::size_t most) const {
  const std::size_t room = most * Reference::bytes_for(highest_->blocks());
  std::size_t held = 0;
  std::size_t count = 1;
  for (; count < std::min(kept_.size(), most); ++count) {
    held += kept_[count].bytes;
    if (held > room) break;
  }
  return count;
}

bool Bases::keep(const BaseRef& base, std::size_t most, std::size_t most_spare) {
  if (base->rank <= dropped_ || find(base->rank.id) != nullptr) return false;
  Kept fresh{base->rank.id, base, unlike_blocks(*base, highest_ ? *highest_ : nothing())};
  if (!highest_ || base->rank > highest_->rank) {
    for (Kept& kept : kept_) kept.outdated |= fresh.outdated;
    fresh.outdated = {};
    highest_ = base;
    highest_id_ = fresh.id;
  }
  const auto rank_of = [](const Kept& one) { return one.base->rank; };
  const auto place =
      kept_.insert(std::ranges::upper_bound(kept_, base->rank, std::greater(), rank_of), fresh);
  // While workers start, bases keep highs alive that no row needs any more.
  for (auto kept = std::max(place, kept_.begin() + 1); kept < kept_.end() && kept - place < 2;
       ++kept) {
    const Row& row = kept->base->row();
    kept->bytes = Reference::bytes_for(row.blocks()) +
                  sizeof(Highs) * row.blocks_with_other_highs(kept[-1].base->row());
  }
  const std::size_t count = count_that_fit(std::min(most, most_kept_) + most_spare);
  if (count < kept_.size()) dropped_ = kept_[count].base->rank;
  kept_.resize(count);
  return true;
}

}  // namespace hearsay
