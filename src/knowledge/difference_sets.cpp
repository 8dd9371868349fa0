#include "knowledge/difference_sets.hpp"

namespace hearsay {
namespace {

// From a quarter up, the Rice code would save under a fifth of the bytes, at many times the work.
bool is_dense(std::size_t blocks, std::size_t count) { return count * 4 >= blocks * kBlockCells; }

// How many low bits of each gap are written plainly. The rest is in unary.
unsigned plain_bits(std::size_t blocks, std::size_t count) {
  const std::size_t mean_gap = blocks * kBlockCells / count - 1;
  return static_cast<unsigned>(std::bit_width(mean_gap)) - 1;
}

constexpr std::uint64_t low_bits(std::uint64_t value, unsigned count) {
  return value & ((std::uint64_t{1} << count) - 1);
}

// The bits from `position` on: at least kWindowBits of them, with zeros past the end.
constexpr unsigned kWindowBits = 56;
std::uint64_t window(Bytes bytes, std::size_t position) {
  const std::size_t first = position / 8;
  std::uint64_t word = 0;
  if (first + sizeof word <= bytes.size()) {
    std::memcpy(&word, &bytes[first], sizeof word);
  } else if (first < bytes.size()) {
    std::memcpy(&word, &bytes[first], bytes.size() - first);
  }
  return word >> (position % 8);
}

// Writes fields of up to kWindowBits bits, least significant first. It overruns by up to 8 bytes.
class BitWriter {
 public:
  explicit BitWriter(std::byte* out) : out_(out) {}

  void put(std::uint64_t value, unsigned bits) {
    pending_ |= value << filled_;
    filled_ += bits;
    std::memcpy(out_, &pending_, sizeof pending_);
    out_ += filled_ / 8;
    pending_ >>= filled_ & ~7U;
    filled_ %= 8;
  }

 private:
  std::byte* out_;
  std::uint64_t pending_ = 0;
  unsigned filled_ = 0;
};

// The plain bits of all the gaps come first, so that the unary parts can be read a word at a time.
void write_gaps(ConstMasks set, std::size_t count, Buffer& out) {
  const unsigned plain = plain_bits(set.size(), count);
  const std::size_t plain_bytes = (count * plain + 7) / 8;
  const std::size_t unary_limit = (count + (set.size_bytes() * 8 >> plain)) / 8 + 1;
  constexpr std::size_t kOverrun = sizeof(std::uint64_t);
  std::byte* const start = out.prepare(plain_bytes + kOverrun + unary_limit);
  std::byte* const unary = start + plain_bytes + kOverrun;
  std::memset(unary, 0, unary_limit);

  BitWriter lows(start);
  std::size_t next = 0;
  std::size_t unary_bits = 0;
  for_each_column(set, [&](std::size_t column) {
    const std::size_t gap = column - next;
    next = column + 1;
    lows.put(low_bits(gap, plain), plain);
    unary_bits += gap >> plain;
    unary[unary_bits / 8] |= std::byte{1} << (unary_bits % 8);
    ++unary_bits;
  });
  const std::size_t unary_bytes = (unary_bits + 7) / 8;
  std::memmove(start + plain_bytes, unary, unary_bytes);
  out.commit(plain_bytes + unary_bytes);
}

void read_gaps(Reader& in, std::size_t count, Masks set) {
  const unsigned plain = plain_bits(set.size(), count);
  const std::size_t columns = set.size() * kBlockCells;
  const Bytes lows = in.rest();
  in.take((count * plain + 7) / 8);
  const Bytes unary = in.rest();

  std::size_t next = 0;
  std::size_t unary_bits = 0;
  std::size_t index = 0;
  for (std::size_t base = 0; index < count; base += kWindowBits) {
    if (base >= std::min(unary.size() * 8, columns)) return in.fail();
    std::uint64_t ends = low_bits(window(unary, base), kWindowBits);
    for (; ends != 0 && index < count; ends &= ends - 1, ++index) {
      const std::size_t end = base + static_cast<std::size_t>(std::countr_zero(ends));
      const std::size_t column =
          next + ((end - unary_bits) << plain) + low_bits(window(lows, index * plain), plain);
      if (column >= columns) return in.fail();
      set[column / kBlockCells] |= bit_of(column);
      next = column + 1;
      unary_bits = end + 1;
    }
  }
  in.take((unary_bits + 7) / 8);
}

}  // namespace

void write_set(ConstMasks set, std::size_t count, Buffer& out) {
  if (is_dense(set.size(), count)) {
    out.varint(0);
    out.append(std::as_bytes(set));
  } else {
    out.varint(count);
    write_gaps(set, count, out);
  }
}

void read_set(Reader& in, Masks set) {
  const std::size_t count = in.below(set.size() * kBlockCells / 4);
  if (count != 0) return read_gaps(in, count, set);
  copy_bytes(in.take(set.size_bytes()), std::as_writable_bytes(set).data());
}

std::size_t estimate_set_bytes(std::size_t blocks, std::size_t count) {
  if (count == 0) return 0;
  if (is_dense(blocks, count)) return 1 + blocks * sizeof(std::uint64_t);
  return 2 + count * (plain_bits(blocks, count) + 2) / 8;
}

}  // namespace hearsay
