#include "knowledge/difference_rows.hpp"

#include <cstring>

#include "knowledge/kernels.hpp"

namespace hearsay {
namespace {

// An entry's first byte: | blocks skipped: 3 bits | cells listed: 3 bits | form: 2 bits |
// The form says which cells are one above the reference, before those that are listed.
enum Form : std::uint8_t { kNone, kMoving, kBitmap, kPlanes };
constexpr unsigned kListedShift = 2;
constexpr unsigned kSkipShift = 5;
constexpr unsigned kLongList = 6;   // A byte has the count.
constexpr unsigned kManyWhole = 7;  // So it does here, and a bitmap has the whole cells.
constexpr unsigned kLongSkip = 7;   // A varint has the rest.
// A listed cell's byte: | kind: 2 bits | cell: 6 bits |
enum CellKind : std::uint8_t { kFlipped, kBelow, kFar, kWhole, kCellKinds };

constexpr unsigned kBitmapBytes = kernels::kPlaneBytes;
// The bytes that follow a head, by its form and count, if those allow an entry of steps alone.
constexpr auto kLengthsOfSteps = [] {
  std::array<std::uint8_t, 1U << kSkipShift> lengths{};
  for (std::uint8_t count = 1; count < kLongList; ++count)
    lengths[count << kListedShift | kNone] = lengths[count << kListedShift | kMoving] = count;
  lengths[kBitmap] = kBitmapBytes;
  return lengths;
}();
constexpr std::uint64_t kWidths = kernels::kMaxWidth + 1;

constexpr std::uint64_t all_if(bool holds) { return -std::uint64_t{holds}; }
unsigned count_of(std::uint64_t cells) { return cells == 0 ? 0 : count_cells(cells); }

// What a whole cell most likely has. The event is for a cell that is found to have that
// incarnation.
Incarnation likely_incarnation(Stamp old, Stamp last) {
  return old.known() ? old.incarnation : last.incarnation;
}
std::uint64_t likely_event(Stamp old, Stamp last, Incarnation incarnation) {
  if (!old.known()) return last.event;
  return incarnation == old.incarnation ? old.event : 0;
}

}  // namespace

BlockWriter::BlockWriter(const Row& row, const Reference& reference, Buffer& out)
    : row_(row), reference_(reference), out_(out) {
  out.varint(row.blocks() == reference.blocks() ? 0 : row.blocks() + 1);
}

void BlockWriter::put_head(std::size_t block, unsigned form, unsigned listed, std::uint64_t whole) {
  const std::size_t skipped = block - std::exchange(next_block_, block + 1);
  const unsigned count = whole != 0 ? kManyWhole : std::min(listed, kLongList);
  out_.byte(std::min<unsigned>(skipped, kLongSkip) << kSkipShift | count << kListedShift | form);
  if (skipped >= kLongSkip) out_.varint(skipped - kLongSkip);
  if (count >= kLongList) out_.byte(listed);
  if (whole != 0) out_.fixed(whole);
}

// An entry that would change nothing stands for a run.
void BlockWriter::start_run(std::size_t block) {
  if (const std::size_t length = run_end_ - run_start_; length != 0) {
    put_head(run_start_, length == 1 ? kMoving : kNone, 0, 0);
    if (length != 1) out_.varint(length - 1);
    next_block_ = run_end_;
  }
  run_start_ = run_end_ = block;
}

// Nearly every entry is such, and no processor can guess its form. So this and `read_steps` choose
// without branches.
void BlockWriter::put_steps(std::size_t block, std::uint64_t above) {
  const std::uint64_t moving = reference_.moving(block);
  const unsigned from_none = count_cells(above);
  const unsigned from_moving = count_cells(above ^ moving);
  const unsigned flips = std::min(from_none, from_moving);
  std::uint64_t cells = above ^ (moving & all_if(from_moving < from_none));
  std::uint64_t list = 0;
#pragma GCC unroll 8
  for (unsigned index = 0; index < kLongList - 1; ++index, cells &= cells - 1)
    list |= static_cast<std::uint64_t>(std::countr_zero(cells | bit_of(63))) << 8 * index;
  const std::uint64_t is_list = all_if(flips < kLongList);
  const unsigned listing = flips << kListedShift | unsigned{from_moving < from_none};
  const std::size_t skipped = block - std::exchange(next_block_, block + 1);
  const std::uint64_t body = (list & is_list) | (above & ~is_list);
  std::byte* place = out_.prepare(1 + sizeof body);
  *place =
      static_cast<std::byte>(skipped << kSkipShift | (listing & is_list) | (kBitmap & ~is_list));
  std::memcpy(place + 1, &body, sizeof body);
  out_.commit(1 + ((flips & is_list) | (kBitmapBytes & ~is_list)));
}

void BlockWriter::put_entry(std::size_t block, const Misses& misses) {
  start_run(0);
  if (misses.above == misses.all() && block - next_block_ < kLongSkip)
    return put_steps(block, misses.above);
  const std::uint64_t unlike_moving =
      (misses.above ^ reference_.moving(block)) & ~(misses.all() ^ misses.above);
  const unsigned from_none = count_of(misses.above);
  const unsigned from_moving = count_of(unlike_moving);
  Form form = from_none <= from_moving ? kNone : kMoving;
  unsigned flips = std::min(from_none, from_moving);
  std::array<std::uint64_t, kCellKinds> listed{form == kNone ? misses.above : unlike_moving,
                                               misses.below, misses.far, misses.whole};
  if (flips >= kBitmapBytes) form = kBitmap;
  unsigned others = count_of(misses.below | misses.far);

  const Lows& ours = row_.lows(block);
  const Lows& theirs = reference_.lows(block);
  kernels::Range range;
  if (const unsigned bytes = std::min(flips, kBitmapBytes) + others + count_of(misses.far);
      bytes > kBitmapBytes + 2) {
    range = kernels::range_between(theirs, ours, misses.whole);
    if (range.width * kBitmapBytes + 2 < bytes) form = kPlanes;
  }
  if (form >= kBitmap) listed[kFlipped] = flips = 0;
  if (form == kPlanes) listed[kBelow] = listed[kFar] = others = 0;
  if (count_of(misses.whole) > kBitmapBytes) listed[kWhole] = 0;

  put_head(block, form, flips + others + count_of(listed[kWhole]), misses.whole ^ listed[kWhole]);
  for (unsigned kind = 0; kind < kCellKinds; ++kind)
    for_each_bit(listed[kind], [&](std::size_t cell) { out_.byte(kind * kBlockCells + cell); });
  if (form == kBitmap) out_.fixed(misses.above);
  if (form == kPlanes) {
    out_.varint(zigzag(range.least) * kWidths + range.width);
    const std::size_t bytes = range.width * kernels::kPlaneBytes;
    kernels::pack_planes(theirs, ours, range, out_.prepare(bytes));
    out_.commit(bytes);
  }
  for_each_bit(listed[kFar], [&](std::size_t cell) {
    out_.varint(zigzag(static_cast<std::int16_t>(ours.cells[cell] - theirs.cells[cell])));
  });
  if (misses.whole != 0) put_stamps(block, misses.whole);
}

void BlockWriter::put_stamps(std::size_t block, std::uint64_t cells) {
  for_each_bit(cells, [&](std::size_t cell) {
    const Stamp old = reference_.row().get(block * kBlockCells + cell);
    const Stamp stamp = row_.get(block * kBlockCells + cell);
    out_.step(likely_incarnation(old, last_), stamp.incarnation);
    out_.step(likely_event(old, last_, stamp.incarnation), stamp.event);
    last_ = stamp;
  });
}

void write_adopted_row(const Row& row, Reference& reference, Buffer& out) {
  BlockWriter writer(row, reference, out);
  if (reference.blocks() != row.blocks()) reference.resize(row.blocks());
  for (std::size_t block = 0; block < row.blocks(); ++block) {
    const Misses misses = reference.misses(row, block);
    if (misses.all() == 0) continue;
    writer.put(block, misses);
    reference.take_block(row, block);
  }
  writer.finish();
}

bool write_near_row(const Row& row, const Reference& reference, std::size_t most_bytes,
                    Buffer& out) {
  const std::size_t start = out.size();
  std::size_t whole = 0;
  const auto is_near = [&] {
    return out.size() - start <= most_bytes && are_few_whole_cells(whole, row.blocks());
  };
  BlockWriter writer(row, reference, out);
  for (std::size_t block = 0; block < row.blocks() && is_near(); ++block) {
    const Misses misses = reference.misses(row, block);
    whole += count_of(misses.whole);
    if (misses.all() != 0) writer.put(block, misses);
  }
  writer.finish();
  if (is_near()) return true;
  out.truncate(start);
  return false;
}

CodedRow::CodedRow(Bytes body, Reader& in, const Reference& from, std::size_t max_blocks)
    : unlisted(&from.row()), reference(&from), source(&in) {
  Reader head(body);
  const std::uint64_t length = head.varint();
  const std::uint64_t wanted = length == 0 ? from.blocks() : length - 1;
  if (!head.ok() || wanted > std::min(max_blocks, BlockSet::kLimit)) {
    in.fail();
    return;
  }
  blocks = wanted;
  entries = head.rest();
}

const Row* CodedRow::decode(Row& scratch) const {
  if (source != nullptr && !source->ok()) return nullptr;
  if (entries.empty() && blocks == unlisted->blocks()) return unlisted;
  scratch = *unlisted;
  scratch.resize(blocks);
  for (BlockReader reader(*this); reader.next();) {
    scratch.lows(reader.block()) = reader.lows();
    scratch.set_cells(reader.block(), reader.misses().whole, reader.stamps());
  }
  return source->ok() ? &scratch : nullptr;
}

void CodedRow::store_in(Reference& same) const {
  if (same.blocks() != blocks) same.resize(blocks);
  for (BlockReader reader(*this); reader.next();)
    same.take_block(reader.block(), reader.lows(), reader.misses().whole, reader.stamps());
}

// False, with nothing read, for any entry that `put_steps` would not write, and near the end.
bool BlockReader::read_steps() {
  const Bytes rest = in_.rest();
  std::uint64_t body = 0;
  if (rest.size() <= sizeof body) return false;
  std::memcpy(&body, rest.data() + 1, sizeof body);
  const auto head = std::to_integer<unsigned>(rest[0]);
  const unsigned length = kLengthsOfSteps[head % kLengthsOfSteps.size()];
  const std::size_t block = block_ + 1 + (head >> kSkipShift);
  if (length == 0 || head >> kSkipShift == kLongSkip || block >= row_.blocks) return false;
  const std::uint64_t is_list = all_if(length != kBitmapBytes);
  std::uint64_t cells = 0;
#pragma GCC unroll 8
  for (unsigned index = 0; index < kLongList - 1; ++index)
    cells |= bit_of(body >> 8 * index) & all_if(index < length);
  cells ^= row_.reference->moving(block) & all_if((head & kMoving) != 0);
  const std::uint64_t above = (cells & is_list) | (body & ~is_list);
  const std::uint64_t other_kinds = (body & 0xc0c0'c0c0'c0c0'c0c0 & is_list) << (64 - 8 * length);
  if ((other_kinds | (above & ~row_.reference->known(block))) != 0) return false;
  in_.take(1 + length);
  block_ = block;
  misses_ = {.above = above};
  return true;
}

bool BlockReader::read_entry() {
  if (read_steps()) return true;
  const unsigned head = in_.byte();
  const unsigned form = head % (1U << kListedShift);
  const unsigned count = head % (1U << kSkipShift) >> kListedShift;
  const unsigned skipped = head >> kSkipShift;
  block_ += 1 + skipped + (skipped == kLongSkip ? in_.below(row_.blocks) : 0);
  if (form == kNone && count == 0) {
    run_left_ = in_.below(row_.blocks);
    misses_ = {.above = row_.reference->moving(block_)};
  } else {
    const std::size_t listed = count >= kLongList ? in_.byte() : count;
    misses_ = {.whole = count == kManyWhole ? in_.fixed<std::uint64_t>() : 0};
    read_cells(form, listed);
    if (misses_.whole != 0) read_stamps();
  }
  if (in_.ok() && block_ + run_left_ < row_.blocks) return true;
  row_.source->fail();
  in_.fail();
  run_left_ = 0;
  return false;
}

void BlockReader::read_cells(unsigned form, std::size_t listed) {
  const Reference& reference = *row_.reference;
  std::array<std::uint64_t, kCellKinds> cells{};
  for (const std::byte byte : in_.take(listed))
    cells[std::to_integer<unsigned>(byte) / kBlockCells] |= bit_of(std::to_integer<unsigned>(byte));
  misses_.whole |= cells[kWhole];
  std::uint64_t moved = 0;
  if (form == kPlanes) {
    const std::uint64_t head = in_.varint();
    const kernels::Range range{static_cast<std::int16_t>(unzigzag(head / kWidths)),
                               static_cast<std::uint8_t>(head % kWidths)};
    const Bytes planes = in_.take(range.width * kernels::kPlaneBytes);
    if (!in_.ok()) return;
    moved = kernels::add_planes(reference.lows(block_), planes.data(), range, lows_);
    misses_.far = ~misses_.whole;
  } else {
    const std::uint64_t above = form == kBitmap   ? in_.fixed<std::uint64_t>()
                                : form == kMoving ? reference.moving(block_)
                                                  : 0;
    misses_.below = cells[kBelow];
    misses_.far = cells[kFar];
    misses_.above = (above ^ cells[kFlipped]) & ~misses_.all();
    moved = misses_.all();
    if (misses_.far != 0)
      kernels::step(reference.lows(block_), misses_.above, misses_.below, lows_);
    for_each_bit(misses_.far, [&](std::size_t cell) {
      lows_.cells[cell] += static_cast<std::uint16_t>(unzigzag(in_.below(kLowMask + 1)));
    });
  }
  if ((moved & ~misses_.whole & ~reference.known(block_)) != 0) in_.fail();
}

void BlockReader::read_stamps() {
  for_each_bit(misses_.whole, [&](std::size_t cell) {
    const Stamp old = row_.unlisted->get(block_ * kBlockCells + cell);
    const Incarnation incarnation = in_.step(likely_incarnation(old, last_));
    stamps_[cell] = last_ = {incarnation, in_.step(likely_event(old, last_, incarnation))};
    if (incarnation == 0 && last_.event != 0) in_.fail();
  });
}

const Lows& BlockReader::lows() {
  if (misses_.far == 0)
    kernels::step(row_.reference->lows(block_), misses_.above, misses_.below, lows_);
  return lows_;
}

}  // namespace hearsay
