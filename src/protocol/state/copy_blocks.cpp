#include "protocol/state/copy_blocks.hpp"

#include <xxhash.h>

#include "base/error.hpp"
#include "base/moves.hpp"

namespace hearsay {
namespace {

constexpr std::string_view kMagic = "HRSYCOPY";
// A block has the earliest that can hold its label, so that an earlier program refuses just the
// files that it cannot read. The last two name a history.
constexpr std::uint16_t kPlainFormat = 2;
constexpr std::uint16_t kHeadsFormat = 3;
constexpr std::uint16_t kNamedPlainFormat = 4;
constexpr std::uint16_t kNamedHeadsFormat = 5;
constexpr std::size_t kCheckedFrom = 16;

std::uint32_t folded(std::uint64_t number) {
  return static_cast<std::uint32_t>(number ^ number >> 32);
}

std::uint16_t format_of(const CopyLabel& label) {
  if (label.history.is_named()) return label.is_head ? kNamedHeadsFormat : kNamedPlainFormat;
  return label.is_head ? kHeadsFormat : kPlainFormat;
}

std::uint64_t checksum_of(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }
std::uint32_t short_checksum_of(Bytes bytes) {
  return static_cast<std::uint32_t>(checksum_of(bytes));
}

struct Block {
  std::uint16_t format = 0;  // 0 if the block is blank or damaged.
  bool is_usable = false;
  CopyLabel label;
  std::uint32_t index = 0;
  Bytes piece;
};

Block take_block(Bytes bytes, std::uint64_t fleet_id) {
  Reader in(bytes);
  if (as_text(in.take(kMagic.size())) != kMagic) return {};
  if (const auto sum = in.fixed<std::uint64_t>(); sum != checksum_of(in.rest())) return {};
  Block block{.format = in.fixed<std::uint16_t>()};
  CopyHistory history{.recoveries = in.fixed<std::uint16_t>()};
  const auto subject = in.fixed<StoredWorker>();
  const auto index_and_flag = in.fixed<std::uint16_t>();
  const bool is_named = block.format >= kNamedPlainFormat;
  const bool is_ours = is_named ? in.fixed<std::uint32_t>() == folded(fleet_id)
                                : in.fixed<std::uint64_t>() == fleet_id;
  if (is_named) history.founding = in.fixed<std::uint32_t>();
  block.label = {.subject = subject,
                 .stamp = {in.fixed<std::uint64_t>(), in.fixed<std::uint64_t>()},
                 .length = in.fixed<std::uint32_t>(),
                 .is_event = index_and_flag % 2 != 0,
                 .is_head = block.format == kHeadsFormat || block.format == kNamedHeadsFormat,
                 .history = history};
  if (block.format == 1) {
    block.index = in.fixed<std::uint32_t>();
    block.label.checksum = static_cast<std::uint32_t>(in.fixed<std::uint64_t>());
  } else {
    block.index = index_and_flag / 2;
    block.label.checksum = in.fixed<std::uint32_t>();
    block.label.owner = in.fixed<Owner>();
  }
  block.piece = in.rest();
  block.is_usable = block.format != 0 && block.format <= kNamedHeadsFormat && is_ours &&
                    subject < kMaxWorkers && block.label.stamp.known() &&
                    block.index < copy_blocks_for(block.label.length);
  return block;
}

}  // namespace

SharedHead share_head(Bytes bytes) {
  std::optional<LogHead> head = LogHead::take(bytes);
  return head ? std::make_shared<const LogHead>(std::move(*head)) : nullptr;
}

CopyHistory CopyHistory::of(std::uint64_t first_lineage, std::uint16_t recoveries) {
  return {std::max(folded(first_lineage), 1U), recoveries};
}

// Copies of 0.4 are read by `Settle`.
bool CopyLabel::is_of_later_stay() const {
  return owner != kAnyOwner && least_moves_of(stamp.incarnation) != 0;
}

CopyLabel CopyLabel::of(WorkerId subject, Stamp stamp, bool is_event, Bytes state, Owner owner) {
  return {subject,
          owner,
          stamp,
          static_cast<std::uint32_t>(state.size()),
          is_event,
          false,
          short_checksum_of(state)};
}

std::uint64_t CopyLabel::hash() const {
  const std::array<std::uint64_t, 4> all{owner != kAnyOwner ? owner : subject, stamp.incarnation,
                                         stamp.event, checksum};
  return XXH3_64bits(all.data(), sizeof all);
}

void put_copy(Buffer& out, std::uint64_t fleet_id, const CopyLabel& label, Bytes state) {
  for (std::uint32_t index = 0; index < copy_blocks_for(label.length); ++index) {
    const std::size_t start = out.size();
    std::memset(out.prepare(kCopyBlockBytes), 0, kCopyBlockBytes);
    copy_bytes(as_bytes(kMagic), out.data() + start);
    out.commit(kCheckedFrom);
    out.fixed(format_of(label));
    out.fixed(label.history.recoveries);
    out.fixed(column_of(label.subject));
    out.fixed(static_cast<std::uint16_t>(2 * index + (label.is_event ? 1 : 0)));
    if (label.history.is_named()) {
      out.fixed(folded(fleet_id));
      out.fixed(label.history.founding);
    } else {
      out.fixed(fleet_id);
    }
    out.fixed(label.stamp.incarnation);
    out.fixed(label.stamp.event);
    out.fixed(label.length);
    out.fixed(label.checksum);
    out.fixed(label.owner);
    const Bytes piece = state.first(std::min(state.size(), kCopyPieceBytes));
    state = state.subspan(piece.size());
    out.append(piece);
    out.commit(kCopyPieceBytes - piece.size());
    out.patch(start + kMagic.size(), checksum_of(out.bytes().subspan(start + kCheckedFrom)));
  }
}

bool take_copy(Bytes blocks, std::uint64_t fleet_id, const CopyLabel& label,
               std::vector<std::byte>& state) {
  const std::size_t count = copy_blocks_for(label.length);
  if (blocks.size() != count * kCopyBlockBytes) return false;
  state.resize(label.length);
  for (std::size_t index = 0; index < count; ++index) {
    Block block = take_block(blocks.subspan(index * kCopyBlockBytes, kCopyBlockBytes), fleet_id);
    if (label.owner != kAnyOwner) block.label.subject = label.subject;
    if (!block.is_usable || block.label != label || block.index != index) return false;
    const std::size_t at = index * kCopyPieceBytes;
    copy_bytes(block.piece.first(std::min(kCopyPieceBytes, state.size() - at)), state.data() + at);
  }
  return short_checksum_of(state) == label.checksum;
}

Result<> CopyScan::take(Bytes bytes, std::uint32_t place) {
  const Block block = take_block(bytes.first(kCopyBlockBytes), fleet_id_);
  if (block.format > kNamedHeadsFormat) {
    return fail(Errc::incompatible, "the copies of published state on this disk have format " +
                                        std::to_string(block.format) +
                                        ", which a later version wrote");
  }
  if (!block.is_usable) return {};
  if (block.label.is_head) {
    SharedHead head = share_head(Reader(block.piece).take(block.label.length));
    if (!head) return {};
    heads_[place] = std::move(head);
  }
  pieces_.push_back({block.label, block.index, place});
  return {};
}

Result<> CopyScan::feed(Bytes blocks) {
  for (; blocks.size() >= kCopyBlockBytes; blocks = blocks.subspan(kCopyBlockBytes)) {
    if (Result<> taken = take(blocks, fed_++); !taken) return taken;
  }
  return {};
}

Result<> CopyScan::feed_again(Bytes blocks, const BlockList& places) {
  for (std::size_t index = 0; index < places.size(); ++index) {
    if (Result<> taken = take(blocks.subspan(index * kCopyBlockBytes), places[index]); !taken)
      return taken;
  }
  return {};
}

BlockList CopyScan::loose_blocks() const {
  BlockList blocks;
  for (const Piece& piece : pieces_) blocks.push_back(piece.block);
  return blocks;
}

std::vector<CopyScan::Copy> CopyScan::finish(
    const std::function<void(const CopyLabel&, std::uint32_t)>& visit) {
  std::vector<Piece> pieces = std::exchange(pieces_, {});
  std::ranges::sort(pieces);
  std::vector<Copy> copies;
  for (auto next = pieces.begin(); next != pieces.end();) {
    Copy copy{next->label, {}};
    const auto first = next;
    // A version that was written twice has some pieces twice, and any one of them will do.
    for (; next != pieces.end() && next->label == copy.label; ++next) {
      if (next->index == copy.blocks.size()) copy.blocks.push_back(next->block);
    }
    if (copy.blocks.size() != copy_blocks_for(copy.label.length)) {
      pieces_.insert(pieces_.end(), first, next);
      continue;
    }
    for (auto piece = first; visit && piece != next && piece->index == 0; ++piece)
      visit(piece->label, piece->block);
    if (!copies.empty() && copies.back().label.subject == copy.label.subject &&
        copies.back().label.owner == copy.label.owner &&
        copies.back().label.history == copy.label.history &&
        copies.back().label.stamp.incarnation == copy.label.stamp.incarnation) {
      copies.pop_back();
    }
    if (copy.label.is_head) copy.head = heads_.at(copy.blocks.front());
    copies.push_back(std::move(copy));
  }
  // A head is one block, so none is loose.
  heads_.clear();
  return copies;
}

}  // namespace hearsay
