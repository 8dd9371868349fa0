#include "protocol/common/machine_bits.hpp"

namespace hearsay {

void RunWriter::finish() {
  if (count_ == 0) return;
  out_.varint(std::uint64_t{number_} << 1 | (count_ > 1 ? 1 : 0));
  if (count_ > 1) out_.varint(count_ - 1);
  count_ = 0;
}

std::uint32_t RunReader::next() {
  if (left_ != 0) {
    --left_;
    return number_;
  }
  const std::uint64_t head = in_.below(std::uint64_t{1} << 33);
  left_ = (head & 1) != 0 ? in_.below(kMaxMachines) : 0;
  return number_ = static_cast<std::uint32_t>(head >> 1);
}

std::size_t MachineBits::distance_to(const MachineBits& other) const {
  std::size_t count = 0;
  for (std::size_t index = 0; index < std::max(words_.size(), other.words_.size()); ++index)
    count += static_cast<std::size_t>(std::popcount(word(index) ^ other.word(index)));
  return count;
}

MachineBits& MachineBits::operator|=(const MachineBits& other) {
  if (words_.size() < other.words_.size()) words_.resize(other.words_.size());
  std::ranges::transform(other.words_, words_, words_.begin(), std::bit_or());
  return *this;
}

MachineBits& MachineBits::operator^=(const MachineBits& other) {
  if (words_.size() < other.words_.size()) words_.resize(other.words_.size());
  std::ranges::transform(other.words_, words_, words_.begin(), std::bit_xor());
  return *this;
}

MachineBits& MachineBits::operator&=(const MachineBits& other) {
  if (words_.size() > other.words_.size()) words_.resize(other.words_.size());
  std::ranges::transform(words_, other.words_, words_.begin(), std::bit_and());
  return *this;
}

MachineBits& MachineBits::operator-=(const MachineBits& other) {
  std::ranges::transform(words_, other.words_, words_.begin(),
                         [](std::uint64_t own, std::uint64_t others) { return own & ~others; });
  return *this;
}

void MachineBits::put(Buffer& out) const {
  const std::size_t start = out.size();
  out.varint(size() << 1);
  RunWriter gaps(out);
  std::uint32_t next = 0;
  for_each([&](MachineId machine) { gaps.add(machine - std::exchange(next, machine + 1U)); });
  gaps.finish();
  const std::size_t bitmap_bytes = (next + 7) / 8;
  if (out.size() - start <= bitmap_bytes + 1) return;
  out.truncate(start);
  out.varint(bitmap_bytes << 1 | 1);
  out.append(std::as_bytes(std::span(words_)).first(bitmap_bytes));
}

MachineBits MachineBits::take(Reader& in) {
  MachineBits set;
  const std::size_t head = in.below(2 * kMaxMachines + 1);
  if ((head & 1) != 0) {
    if (head / 2 > kMaxMachines / 8) in.fail();
    const Bytes bitmap = in.take(head / 2);
    set.words_.resize(blocks_for(bitmap.size() * 8));
    std::ranges::copy(bitmap, std::as_writable_bytes(std::span(set.words_)).begin());
    return set;
  }
  RunReader gaps(in);
  for (std::size_t left = head / 2, next = 0; left != 0; --left) {
    next += gaps.next();
    if (next >= kMaxMachines) in.fail();
    if (!in.ok()) return {};
    set.add(static_cast<MachineId>(next++));
  }
  return set;
}

}  // namespace hearsay
