#include "knowledge/difference_rows.hpp"

#include "knowledge/difference_sets.hpp"
#include "knowledge/kernels.hpp"

namespace hearsay {
namespace {

using kernels::kAbove;
using kernels::kBelow;
using kernels::kFar;
using kernels::kMissKinds;

// The byte that says which parts a row's difference has. Bits 0 to 2 are the sets of misses.
constexpr unsigned set_flag(std::size_t miss_kind) { return 1U << miss_kind; }
constexpr unsigned kSets = set_flag(kMissKinds) - 1;
constexpr unsigned kPlanes = 1U << 3;
constexpr unsigned kStep = 1U << 4;
constexpr unsigned kUnused = 1U << 5;
constexpr unsigned kCells = 1U << 6;
constexpr unsigned kLength = 1U << 7;
constexpr unsigned kLows = kSets | kPlanes | kStep;

constexpr std::uint64_t kWidths = kernels::kMaxWidth + 1;

// Working memory that all of a thread's streams share, so that it stays in the cache.
struct Workspace {
  std::vector<Lows> residuals;
  std::vector<kernels::Range> ranges;
  std::vector<std::uint64_t> words;
  kernels::MissMasks misses;
  Masks moved;

  static Workspace& for_blocks(std::size_t blocks) {
    thread_local Workspace space;
    if (space.residuals.size() != blocks) space.resize(blocks);
    return space;
  }

  void resize(std::size_t blocks) {
    residuals.resize(blocks);
    ranges.resize(blocks);
    words.resize((kMissKinds + 1) * blocks);
    for (std::size_t kind = 0; kind < kMissKinds; ++kind) {
      misses[kind] = Masks(words).subspan(kind * blocks, blocks);
    }
    moved = Masks(words).last(blocks);
  }
};

void write_low(std::uint16_t low, Buffer& out) {
  out.varint(zigzag(static_cast<std::int16_t>(low)));
}

std::uint16_t read_low(Reader& in) {
  return static_cast<std::uint16_t>(unzigzag(in.below(kLowMask + 1)));
}

unsigned write_sets(const Workspace& space, const kernels::MissCounts& counts, Buffer& out) {
  unsigned flags = 0;
  for (std::size_t kind = 0; kind < kMissKinds; ++kind) {
    if (counts[kind] == 0) continue;
    flags |= set_flag(kind);
    write_set(space.misses[kind], counts[kind], out);
  }
  if (counts[kFar] == 0) return flags;
  for_each_column(space.misses[kFar], [&](std::size_t column) {
    write_low(space.residuals[column / kBlockCells].cells[column % kBlockCells], out);
  });
  return flags;
}

void read_far_misses(Reader& in, ConstMasks far, Row& row) {
  for_each_column(far, [&](std::size_t column) {
    row.lows(column / kBlockCells).cells[column % kBlockCells] += read_low(in);
  });
}

// Leaves the ranges in the workspace if it says yes.
bool planes_are_shorter(Workspace& space, const kernels::MissCounts& counts) {
  const std::size_t blocks = space.residuals.size();
  std::size_t set_bytes = counts[kFar];
  for (const std::size_t count : counts) set_bytes += estimate_set_bytes(blocks, count);
  if (set_bytes <= blocks * (1 + kernels::kPlaneBytes)) return false;

  kernels::ranges(space.residuals, space.ranges);
  std::size_t plane_bytes = 0;
  for (const kernels::Range range : space.ranges) {
    plane_bytes += 1 + range.width * kernels::kPlaneBytes;
  }
  // Sets take a second byte for each miss that is very far, which the estimate leaves out.
  const bool mostly_far = counts[kFar] * 4 > blocks * kBlockCells * 3;
  return mostly_far || plane_bytes < set_bytes;
}

void write_planes(const Workspace& space, Buffer& out) {
  std::int16_t last_least = 0;
  for (std::size_t block = 0; block < space.ranges.size(); ++block) {
    const kernels::Range range = space.ranges[block];
    out.varint(zigzag(range.least - last_least) * kWidths + range.width);
    last_least = range.least;
    const std::size_t bytes = range.width * kernels::kPlaneBytes;
    kernels::pack_planes(space.residuals[block], range, out.prepare(bytes));
    out.commit(bytes);
  }
}

void read_planes(Reader& in, Row& row) {
  kernels::Range range;
  for (Lows& lows : row.lows()) {
    const std::uint64_t head = in.varint();
    range.least = static_cast<std::int16_t>(range.least + unzigzag(head / kWidths));
    range.width = static_cast<std::uint8_t>(head % kWidths);
    const Bytes planes = in.take(range.width * kernels::kPlaneBytes);
    if (!in.ok()) return;
    kernels::add_planes(planes.data(), range, lows);
  }
}

// Afterwards the reference has the row's length and highs, so that only lows are left to code.
unsigned write_highs(const Row& row, Reference& reference, Buffer& out) {
  unsigned flags = 0;
  if (row.blocks() != reference.blocks()) {
    flags |= kLength;
    out.varint(row.blocks());
    reference.resize(row.blocks());
  }
  const Masks changed = Workspace::for_blocks(row.blocks()).moved;
  std::size_t count = 0;
  for (std::size_t block = 0; block < row.blocks(); ++block) {
    changed[block] = 0;
    const HighsRef& old = reference.row().highs(block);
    if (row.highs(block) == old) continue;
    changed[block] = kernels::differing(*row.highs(block), *old);
    count += static_cast<std::size_t>(std::popcount(changed[block]));
  }
  if (count == 0) return flags;
  out.varint(count);
  CellList list(reference, nullptr);
  for_each_column(changed, [&](std::size_t column) {
    list.write({static_cast<WorkerId>(column), row.get(column)}, out);
  });
  reference.take_cells(row, changed);
  return flags | kCells;
}

void read_highs(Reader& in, unsigned flags, std::size_t max_blocks, Reference& reference) {
  const std::size_t blocks = (flags & kLength) != 0 ? in.varint() : reference.blocks();
  if (blocks > max_blocks) in.fail();
  if (!in.ok()) return;
  if (blocks != reference.blocks()) reference.resize(blocks);
  if ((flags & kCells) != 0) CellList(reference, &reference).read_all(in, blocks, [](Cell) {});
}

struct WrittenLows {
  unsigned flags = 0;
  std::size_t ahead = 0;  // How many cells moved further than predicted.
};

WrittenLows write_lows(const Row& row, const Reference& reference, Buffer& out) {
  unsigned flags = 0;
  const std::uint16_t step = reference.typical_step(row);
  if (step != 0 || reference.is_step_overdue()) {
    flags |= kStep;
    write_low(step, out);
  }
  Workspace& space = Workspace::for_blocks(row.blocks());
  const kernels::MissCounts counts =
      kernels::subtract(row.lows(), reference.prediction(step), space.residuals, space.misses);
  if (planes_are_shorter(space, counts)) {
    flags |= kPlanes;
    write_planes(space, out);
  } else {
    flags |= write_sets(space, counts, out);
  }
  return {flags, counts[kAbove] + counts[kFar]};
}

// Leaves the row in `scratch`.
bool read_lows(Reader& in, unsigned flags, const Reference& reference, Row& scratch) {
  if ((flags & kPlanes) != 0 && (flags & kSets) != 0) in.fail();
  if (!in.ok()) return false;
  const std::uint16_t step = (flags & kStep) != 0 ? read_low(in) : 0;
  Workspace& space = Workspace::for_blocks(reference.blocks());
  std::ranges::fill(space.words, 0);
  for (std::size_t kind = 0; kind < kMissKinds; ++kind) {
    if ((flags & set_flag(kind)) != 0) read_set(in, space.misses[kind]);
  }
  scratch.share_highs(reference.row());
  kernels::predict(reference.prediction(step), space.misses[kAbove], space.misses[kBelow],
                   scratch.lows());
  if ((flags & set_flag(kFar)) != 0) read_far_misses(in, space.misses[kFar], scratch);
  if ((flags & kPlanes) != 0) read_planes(in, scratch);
  if (reference.moves_unknown(scratch)) in.fail();
  return in.ok();
}

void adopt(const Row& row, unsigned flags, Reference& reference) {
  const Masks moved = Workspace::for_blocks(row.blocks()).moved;
  kernels::differing(row.lows(), reference.row().lows(), moved);
  reference.adopt(row, moved, (flags & kStep) != 0);
}

}  // namespace

void write_adopted_row(const Row& row, Reference& reference, Buffer& out) {
  reference.prefetch();
  const std::size_t flags_offset = out.size();
  out.byte(0);
  const unsigned flags = write_highs(row, reference, out);
  const WrittenLows lows = write_lows(row, reference, out);
  out.patch(flags_offset, static_cast<std::uint8_t>(flags | lows.flags));
  reference.count_ahead(lows.ahead);
  if (lows.flags != 0) adopt(row, lows.flags, reference);
}

void write_kept_row(const Row& row, const Reference& reference, Reference& spare, Buffer& out) {
  const std::size_t flags_offset = out.size();
  out.byte(0);
  const bool same_highs = row.blocks_with_other_highs(reference.row()) == 0;
  unsigned flags = same_highs ? 0 : write_highs(row, spare = reference, out);
  flags |= write_lows(row, same_highs ? reference : spare, out).flags;
  out.patch(flags_offset, static_cast<std::uint8_t>(flags));
}

const Row* read_adopted_row(Reader& in, unsigned flags, std::size_t max_blocks,
                            Reference& reference, Row& scratch) {
  if ((flags & kUnused) != 0) in.fail();
  reference.prefetch();
  read_highs(in, flags, max_blocks, reference);
  if ((flags & kLows) == 0) return in.ok() ? &reference.row() : nullptr;
  if (!read_lows(in, flags, reference, scratch)) return nullptr;
  adopt(scratch, flags, reference);
  return &scratch;
}

const Row* read_kept_row(Reader& in, unsigned flags, std::size_t max_blocks,
                         const Reference& reference, Reference& spare, Row& scratch) {
  if ((flags & kUnused) != 0) in.fail();
  if ((flags & (kLength | kCells)) != 0) {
    read_highs(in, flags, max_blocks, spare = reference);
    return read_lows(in, flags, spare, scratch) ? &scratch : nullptr;
  }
  if (reference.blocks() > max_blocks) in.fail();
  if ((flags & kLows) == 0) return in.ok() ? &reference.row() : nullptr;
  return read_lows(in, flags, reference, scratch) ? &scratch : nullptr;
}

}  // namespace hearsay
