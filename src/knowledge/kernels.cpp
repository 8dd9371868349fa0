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

Steps find_steps(const Lows& from, const Lows& to) {
  const Vector one = hn::Set(Tag(), 1);
  const Vector zero = hn::Zero(Tag());
  Steps steps;
  std::uint64_t not_up = 0;
  std::uint64_t not_down = 0;
  for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(Tag())) {
    const Vector up = excess(to, from, cell);
    const Vector down = excess(from, to, cell);
    steps.above |= to_bits(Tag(), hn::Eq(up, one), cell);
    steps.below |= to_bits(Tag(), hn::Eq(down, one), cell);
    not_up |= to_bits(Tag(), hn::Eq(up, zero), cell);
    not_down |= to_bits(Tag(), hn::Eq(down, zero), cell);
  }
  steps.far = ~((not_up & not_down) | steps.above | steps.below);
  steps.lower = ~not_down;
  return steps;
}

void take_steps(const Lows& from, std::uint64_t above, std::uint64_t below, Lows& to) {
  const Vector one = hn::Set(Tag(), 1);
  for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(Tag())) {
    const Vector raised = hn::SaturatedAdd(load(from, cell), where(above, cell, one));
    store(hn::SaturatedSub(raised, where(below, cell, one)), to, cell);
  }
}

HWY_INLINE Vector distance(const Lows& from, const Lows& to, std::size_t cell) {
  return hn::Sub(load(to, cell), load(from, cell));
}

Range find_range(const Lows& from, const Lows& to, std::uint64_t ignored) {
  const hn::RebindToSigned<Tag> tag;
  auto least = hn::Set(tag, INT16_MAX);
  auto most = hn::Set(tag, INT16_MIN);
  for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(tag)) {
    const auto value = hn::BitCast(tag, where(~ignored, cell, distance(from, to, cell)));
    least = hn::Min(least, value);
    most = hn::Max(most, value);
  }
  const std::int16_t low = hn::GetLane(hn::MinOfLanes(tag, least));
  const auto spread = static_cast<std::uint16_t>(hn::GetLane(hn::MaxOfLanes(tag, most)) - low);
  return {low, static_cast<std::uint8_t>(std::bit_width(spread))};
}

void pack_block(const Lows& from, const Lows& to, Range range, std::byte* planes) {
  const Vector least = hn::Set(Tag(), static_cast<std::uint16_t>(range.least));
  Lows numbers;
  for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(Tag()))
    store(hn::Sub(distance(from, to, cell), least), numbers, cell);
  Vector bit = hn::Set(Tag(), 1);
  for (std::size_t plane = 0; plane < range.width; ++plane, bit = hn::Add(bit, bit)) {
    std::uint64_t bits = 0;
    for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(Tag()))
      bits |= to_bits(Tag(), hn::TestBit(load(numbers, cell), bit), cell);
    std::memcpy(planes + plane * kPlaneBytes, &bits, kPlaneBytes);
  }
}

std::uint64_t add_block(const Lows& from, const std::byte* planes, Range range, Lows& to) {
  std::uint64_t unmoved = 0;
  for (std::size_t cell = 0; cell < kBlockCells; cell += hn::Lanes(Tag())) {
    Vector sum = hn::Set(Tag(), static_cast<std::uint16_t>(range.least));
    Vector bit = hn::Set(Tag(), 1);
    for (std::size_t plane = 0; plane < range.width; ++plane, bit = hn::Add(bit, bit)) {
      std::uint64_t bits = 0;
      std::memcpy(&bits, planes + plane * kPlaneBytes, kPlaneBytes);
      sum = hn::Add(sum, where(bits, cell, bit));
    }
    unmoved |= to_bits(Tag(), hn::Eq(sum, hn::Zero(Tag())), cell);
    store(hn::Add(load(from, cell), sum), to, cell);
  }
  return ~unmoved;
}

}  // namespace hearsay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace hearsay::kernels {

HWY_EXPORT(raise_lows);
HWY_EXPORT(covers_lows);
HWY_EXPORT(differing_highs);
HWY_EXPORT(find_steps);
HWY_EXPORT(take_steps);
HWY_EXPORT(find_range);
HWY_EXPORT(pack_block);
HWY_EXPORT(add_block);

std::size_t raise(std::span<Lows> ours, std::span<const Lows> theirs, Masks raised) {
  return HWY_DYNAMIC_DISPATCH(raise_lows)(ours, theirs, raised);
}

bool covers(std::span<const Lows> ours, std::span<const Lows> theirs) {
  return HWY_DYNAMIC_DISPATCH(covers_lows)(ours, theirs);
}

std::uint64_t differing(const Highs& a, const Highs& b) {
  return HWY_DYNAMIC_DISPATCH(differing_highs)(a, b);
}

Steps steps_between(const Lows& from, const Lows& to) {
  return HWY_DYNAMIC_DISPATCH(find_steps)(from, to);
}

void step(const Lows& from, std::uint64_t above, std::uint64_t below, Lows& to) {
  HWY_DYNAMIC_DISPATCH(take_steps)(from, above, below, to);
}

Range range_between(const Lows& from, const Lows& to, std::uint64_t ignored) {
  return HWY_DYNAMIC_DISPATCH(find_range)(from, to, ignored);
}

void pack_planes(const Lows& from, const Lows& to, Range range, std::byte* planes) {
  HWY_DYNAMIC_DISPATCH(pack_block)(from, to, range, planes);
}

std::uint64_t add_planes(const Lows& from, const std::byte* planes, Range range, Lows& to) {
  return HWY_DYNAMIC_DISPATCH(add_block)(from, planes, range, to);
}

}  // namespace hearsay::kernels
#endif
