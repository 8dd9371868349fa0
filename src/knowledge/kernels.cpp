#include "knowledge/kernels.hpp"

#include <algorithm>
#include <cstring>

// Highway includes this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "knowledge/kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace hearsay::kernels::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using Tag = hn::CappedTag<std::uint16_t, kBlockCells>;
using Vector = hn::Vec<Tag>;

// With mask registers, doing a block costs less than guessing wrongly that it can be skipped.
constexpr bool kMasksAreFree = HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3;

HWY_INLINE Vector load(const Lows& lows, std::size_t cell) {
  return hn::Load(Tag(), &lows.cells[cell]);
}

HWY_INLINE void store(Vector vector, Lows& lows, std::size_t cell) {
  hn::Store(vector, Tag(), &lows.cells[cell]);
}

HWY_INLINE bool is_zero(Vector vector) {
  return hn::AllTrue(Tag(), hn::Eq(vector, hn::Zero(Tag())));
}

template <class D>
HWY_INLINE std::uint64_t to_bits(D tag, hn::Mask<D> mask, std::size_t first_cell) {
  std::uint64_t bits = 0;
  hn::StoreMaskBits(tag, mask, reinterpret_cast<std::uint8_t*>(&bits));
#if HWY_ARCH_X86
  // g++ 12 may spill a widened AVX-512 mask as 32 bits and reload it as 64. Taking the mask through
  // a 32-bit register keeps the comparison and the widening apart.
  auto narrow = static_cast<std::uint32_t>(bits);
  asm("" : "+r"(narrow));
  bits = narrow;
#endif
  return bits << first_cell;
}

// `value` in the lanes whose bit is set, and zero in the rest.
HWY_INLINE Vector where(std::uint64_t mask, std::size_t first_cell, Vector value) {
  const std::uint64_t bits = mask >> first_cell;
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(&bits);
  return hn::IfThenElseZero(hn::LoadMaskBits(Tag(), bytes), value);
}

HWY_INLINE std::uint64_t cells_equal_to(const Lows& lows, std::uint16_t value) {
  std::uint64_t bits = 0;
  for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(Tag())) {
    bits |= to_bits(Tag(), hn::Eq(load(lows, cell), hn::Set(Tag(), value)), cell);
  }
  return bits;
}

HWY_INLINE Vector excess(const Lows& a, const Lows& over, std::size_t cell) {
  return hn::SaturatedSub(load(a, cell), load(over, cell));
}

HWY_INLINE bool block_covers(const Lows& ours, const Lows& theirs) {
  Vector any = hn::Zero(Tag());
  for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(Tag())) {
    any = hn::Or(any, excess(theirs, ours, cell));
  }
  return is_zero(any);
}

std::size_t raise_lows(std::span<Lows> ours, std::span<const Lows> theirs, Masks raised) {
  std::size_t count = 0;
  for (std::size_t block = 0; block < ours.size(); ++block) {
    raised[block] = 0;
    if (!kMasksAreFree && block_covers(ours[block], theirs[block])) continue;
    std::uint64_t level = 0;
    for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(Tag())) {
      const Vector rise = excess(theirs[block], ours[block], cell);
      level |= to_bits(Tag(), hn::Eq(rise, hn::Zero(Tag())), cell);
      store(hn::Add(load(ours[block], cell), rise), ours[block], cell);
    }
    raised[block] = ~level;
    count += hwy::PopCount(~level);
  }
  return count;
}

bool covers_lows(std::span<const Lows> ours, std::span<const Lows> theirs) {
  for (std::size_t block = 0; block < ours.size(); ++block) {
    if (!block_covers(ours[block], theirs[block])) return false;
  }
  return true;
}

void differing_lows(std::span<const Lows> a, std::span<const Lows> b, Masks unlike) {
  for (std::size_t block = 0; block < a.size(); ++block) {
    std::uint64_t equal = 0;
    for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(Tag())) {
      equal |= to_bits(Tag(), hn::Eq(load(a[block], cell), load(b[block], cell)), cell);
    }
    unlike[block] = ~equal;
  }
}

std::uint64_t differing_highs(const Highs& a, const Highs& b) {
  const hn::ScalableTag<std::uint64_t> tag;
  std::uint64_t equal = 0;
  for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(tag)) {
    hn::Vec<decltype(tag)> a_incarnations, a_events, b_incarnations, b_events;  // NOLINT
    hn::LoadInterleaved2(tag, &a.cells[cell].incarnation, a_incarnations, a_events);
    hn::LoadInterleaved2(tag, &b.cells[cell].incarnation, b_incarnations, b_events);
    const auto same = hn::And(hn::Eq(a_incarnations, b_incarnations), hn::Eq(a_events, b_events));
    equal |= to_bits(tag, same, cell);
  }
  return ~equal;
}

HWY_INLINE Vector predicted(const Lows& reference, std::uint64_t still, Vector step,
                            std::size_t cell) {
  return hn::Add(load(reference, cell),
                 !kMasksAreFree && still == 0 ? step : where(~still, cell, step));
}

// With no step the mask makes no difference, and is left unread.
HWY_INLINE std::uint64_t still_cells(const Prediction& prediction, std::size_t block) {
  return prediction.step == 0 ? 0 : prediction.still[block];
}

MissCounts subtract_lows(std::span<const Lows> row, const Prediction& shared_prediction,
                         std::span<Lows> residuals, const MissMasks& shared_misses) {
  // Copies stay in registers, since vector stores cannot alias them.
  const Prediction prediction = shared_prediction;
  const MissMasks misses = shared_misses;
  const Vector step = hn::Set(Tag(), prediction.step);
  for (const Masks masks : misses) std::ranges::fill(masks, 0);
  MissCounts counts{};
  for (std::size_t block = 0; block < row.size(); ++block) {
    const std::uint64_t still = still_cells(prediction, block);
    Vector any = hn::Zero(Tag());
    for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(Tag())) {
      const Vector residual = hn::Sub(load(row[block], cell),
                                      predicted(prediction.reference[block], still, step, cell));
      store(residual, residuals[block], cell);
      any = hn::Or(any, residual);
    }
    if (is_zero(any)) continue;
    const std::uint64_t above = cells_equal_to(residuals[block], 1);
    const std::uint64_t below = cells_equal_to(residuals[block], 0xffff);
    const std::uint64_t far = ~(above | below | cells_equal_to(residuals[block], 0));
    const std::array<std::uint64_t, kMissKinds> found{above, below, far};
    for (std::size_t kind = 0; kind < kMissKinds; ++kind) {
      misses[kind][block] = found[kind];
      counts[kind] += hwy::PopCount(found[kind]);
    }
  }
  return counts;
}

void predict_lows(const Prediction& shared_prediction, ConstMasks above, ConstMasks below,
                  std::span<Lows> row) {
  const Prediction prediction = shared_prediction;
  const Vector step = hn::Set(Tag(), prediction.step);
  const Vector one = hn::Set(Tag(), 1);
  for (std::size_t block = 0; block < row.size(); ++block) {
    const std::uint64_t still = still_cells(prediction, block);
    const std::uint64_t up = above[block];
    const std::uint64_t down = below[block];
    for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(Tag())) {
      Vector value = predicted(prediction.reference[block], still, step, cell);
      if (kMasksAreFree || (up | down) != 0) {
        value = hn::Sub(hn::Add(value, where(up, cell, one)), where(down, cell, one));
      }
      store(value, row[block], cell);
    }
  }
}

void block_ranges(std::span<const Lows> lows, std::span<Range> found) {
  const hn::RebindToSigned<Tag> tag;
  for (std::size_t block = 0; block < lows.size(); ++block) {
    auto least = hn::BitCast(tag, load(lows[block], 0));
    auto most = least;
    for (std::size_t cell = hn::Lanes(tag); cell < kBlockCells; cell += hn::Lanes(tag)) {
      least = hn::Min(least, hn::BitCast(tag, load(lows[block], cell)));
      most = hn::Max(most, hn::BitCast(tag, load(lows[block], cell)));
    }
    const std::int16_t low = hn::GetLane(hn::MinOfLanes(tag, least));
    const auto spread = static_cast<std::uint16_t>(hn::GetLane(hn::MaxOfLanes(tag, most)) - low);
    found[block] = {low, static_cast<std::uint8_t>(std::bit_width(spread))};
  }
}

void pack_block(const Lows& lows, Range range, std::byte* planes) {
  const Vector least = hn::Set(Tag(), static_cast<std::uint16_t>(range.least));
  Vector bit = hn::Set(Tag(), 1);
  for (std::size_t plane = 0; plane < range.width; ++plane, bit = hn::Add(bit, bit)) {
    std::uint64_t bits = 0;
    for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(Tag())) {
      bits |= to_bits(Tag(), hn::TestBit(hn::Sub(load(lows, cell), least), bit), cell);
    }
    std::memcpy(planes + plane * kPlaneBytes, &bits, kPlaneBytes);
  }
}

void add_block(const std::byte* planes, Range range, Lows& lows) {
  const Vector least = hn::Set(Tag(), static_cast<std::uint16_t>(range.least));
  for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(Tag())) {
    Vector value = hn::Add(load(lows, cell), least);
    Vector bit = hn::Set(Tag(), 1);
    for (std::size_t plane = 0; plane < range.width; ++plane, bit = hn::Add(bit, bit)) {
      std::uint64_t bits = 0;
      std::memcpy(&bits, planes + plane * kPlaneBytes, kPlaneBytes);
      value = hn::Add(value, where(bits, cell, bit));
    }
    store(value, lows, cell);
  }
}

}  // namespace hearsay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hearsay::kernels {

HWY_EXPORT(raise_lows);
HWY_EXPORT(covers_lows);
HWY_EXPORT(differing_lows);
HWY_EXPORT(differing_highs);
HWY_EXPORT(subtract_lows);
HWY_EXPORT(predict_lows);
HWY_EXPORT(block_ranges);
HWY_EXPORT(pack_block);
HWY_EXPORT(add_block);

std::size_t raise(std::span<Lows> ours, std::span<const Lows> theirs, Masks raised) {
  return HWY_DYNAMIC_DISPATCH(raise_lows)(ours, theirs, raised);
}

bool covers(std::span<const Lows> ours, std::span<const Lows> theirs) {
  return HWY_DYNAMIC_DISPATCH(covers_lows)(ours, theirs);
}

void differing(std::span<const Lows> a, std::span<const Lows> b, Masks unlike) {
  HWY_DYNAMIC_DISPATCH(differing_lows)(a, b, unlike);
}

std::uint64_t differing(const Highs& a, const Highs& b) {
  return HWY_DYNAMIC_DISPATCH(differing_highs)(a, b);
}

MissCounts subtract(std::span<const Lows> row, const Prediction& prediction,
                    std::span<Lows> residuals, const MissMasks& misses) {
  return HWY_DYNAMIC_DISPATCH(subtract_lows)(row, prediction, residuals, misses);
}

void predict(const Prediction& prediction, ConstMasks above, ConstMasks below,
             std::span<Lows> row) {
  HWY_DYNAMIC_DISPATCH(predict_lows)(prediction, above, below, row);
}

void ranges(std::span<const Lows> lows, std::span<Range> found) {
  HWY_DYNAMIC_DISPATCH(block_ranges)(lows, found);
}

void pack_planes(const Lows& lows, Range range, std::byte* planes) {
  HWY_DYNAMIC_DISPATCH(pack_block)(lows, range, planes);
}

void add_planes(const std::byte* planes, Range range, Lows& lows) {
  HWY_DYNAMIC_DISPATCH(add_block)(planes, range, lows);
}

}  // namespace hearsay::kernels
#endif
