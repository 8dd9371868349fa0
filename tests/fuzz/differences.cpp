#include "fuzz/targets.hpp"
#include "knowledge/base_cutter.hpp"
#include "knowledge/difference.hpp"

namespace hearsay::fuzz {
namespace {

constexpr std::size_t kMaxBlocks = 8;

// Whatever row a reader accepts, a writer must be able to pass on unchanged.
class Relay {
 public:
  explicit Relay(Bases& bases) : writer_(bases), reader_(bases), scratch_(bases.pool()) {}

  void pass_on(const Row& row) {
    Buffer bytes;
    writer_.write_row(row, bytes);
    Reader in(bytes.bytes());
    const Row* copy = reader_.read_row(in, kMaxBlocks, scratch_);
    if (copy == nullptr || !in.empty() || *copy != row) {
      sim::violate("garbled", "a row that was read could not be written and read again");
    }
  }

 private:
  DifferenceWriter writer_;
  DifferenceReader reader_;
  Row scratch_;
};

// The next difference of an honest writer, so that the reader has a reference to spoil.
void write_honestly(DifferenceWriter& writer, Row& row, Reader& script, Buffer& out) {
  const std::size_t stride = 1 + script.byte() % 70;
  const std::uint64_t step = script.varint() % 100'000;
  const std::uint64_t restarts = script.byte() / 224;
  for (std::size_t column = 0; column < 3 * kBlockCells; column += stride) {
    const Stamp old = row.get(column);
    row.set(column, {std::max<Incarnation>(old.incarnation, 1) + restarts,
                     old.event + step + column % (1 + step % 7)});
  }
  writer.write_row(row, out);
}

// Keeps the base as a neighbour would read it.
void hand_on(const Base& base, Bases& bases, Reader& script, bool edited) {
  Buffer bytes;
  write_base_row(base, bases.highest().get(), bases, bytes);
  if (edited) scribble({bytes.data(), bytes.size()}, script);
  const std::vector<std::byte> exact(bytes.bytes().begin(), bytes.bytes().end());
  Reader in(exact);
  const std::shared_ptr<Base> copy = bases.successor(base.rank.id);
  read_base_row(in, kMaxBlocks, *copy);
  if (!edited && !(in.ok() && *copy == base)) sim::violate("garbled", "a base arrived changed");
  if (in.ok()) bases.keep(copy);
}

}  // namespace

void differences(Bytes input) {
  HighsPool pool;
  Bases bases(pool);
  BaseCutter cutter(bases);
  DifferenceWriter writer(bases);
  DifferenceReader reader(bases);
  Relay relay(bases);
  Time now = 0;
  Row honest(pool);
  Row scratch(pool);
  TrackedRow receiver(bases);
  Raised raised;
  std::vector<Cell> cells;
  for (Reader script(input); !script.empty();) {
    const std::uint8_t how = script.byte();
    const bool may_cut = how / 4 % 8 < 3;
    if (may_cut) now += kSecond;
    if (may_cut && cutter.wants_cut(std::array<const Row*, 1>{&honest}, now, 1, 1)) {
      if (const BaseRef base = cutter.cut(now)) hand_on(*base, bases, script, how / 4 % 8 == 2);
    }
    bases.set_in_use(how / 4 % 8 != 3);
    Buffer bytes;
    if (how % 4 < 2) {
      write_honestly(writer, honest, script, bytes);
      if (how % 4 == 1) scribble({bytes.data(), bytes.size()}, script);
    } else {
      bytes.append(script.take(std::min<std::size_t>(script.byte(), script.rest().size())));
    }
    // A copy of just this size, so that a sanitizer sees any read past its end.
    const std::vector<std::byte> exact(bytes.bytes().begin(), bytes.bytes().end());
    Reader in(exact);
    if (how % 4 == 3) {
      if (!reader.read_cells(in, kMaxBlocks, cells)) return;
      for (const Cell& cell : cells) {
        if (cell.column >= kMaxBlocks * kBlockCells)
          sim::violate("memory", "a cell is too far out");
      }
    } else {
      const std::optional<CodedRow> coded = reader.read_row(in, kMaxBlocks);
      if (!coded) return;
      receiver.merge(*coded, raised);
      const Row* row = coded->decode(scratch);
      if (row == nullptr) return;
      relay.pass_on(*row);
    }
  }
}

}  // namespace hearsay::fuzz
