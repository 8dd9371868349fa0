// Its own program, since it replaces operator new.
#include <cstdlib>

#include "stream.hpp"

namespace {
std::size_t allocations = 0;
}  // namespace

void* operator new(std::size_t bytes, std::align_val_t alignment) {
  ++allocations;
  const auto multiple = static_cast<std::size_t>(alignment);
  return std::aligned_alloc(multiple, (bytes / multiple + 1) * multiple);
}
void* operator new(std::size_t bytes) { return operator new(bytes, std::align_val_t{16}); }
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t) noexcept { std::free(memory); }
void operator delete(void* memory, std::align_val_t) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t, std::align_val_t) noexcept { std::free(memory); }

namespace hearsay::test {
namespace {

void expect_none_unless_highs_change(bool with_base) {
  Stream stream;
  PlainRow plain = known_row(4000);
  if (with_base) stream.carry(plain);  // For the rows that stray too far from the base.
  if (with_base) stream.from->force_base(plain);
  stream.to->take_base(stream.from);
  stream.from->bases.spare_bytes().prepare(64 << 10);
  TrackedRow sender(stream.from->bases);
  sender.assign(to_row(changed(plain, {{Change::kScatter, 0, 3}}), stream.from->pool));
  sender.on_base();
  TrackedRow receiver(stream.to->bases);
  Row copy(stream.to->pool);
  Raised raised;
  Buffer wire;
  wire.prepare(64 << 10);
  const auto allocations_for = [&](const Change& change) {
    change.apply(plain);
    const Row row = to_row(plain, stream.from->pool);
    const std::size_t before = allocations;
    wire.clear();
    sender.assign(row);
    stream.writer.write_row(sender, wire);
    Reader in(wire.bytes());
    receiver.merge(stream.reader.read_row(in, Stream::kMaxBlocks).value(), raised);
    copy = receiver.row();
    return allocations - before;
  };
  EXPECT_GT(allocations_for({}), 0U);
  allocations_for({});
  for (const Change::Kind kind : {Change::kTick, Change::kLag, Change::kTickBusy}) {
    for (int rarity = 0; rarity < 9; ++rarity) EXPECT_EQ(allocations_for({kind, rarity}), 0U);
  }
  EXPECT_GT(allocations_for({.kind = Change::kRestart, .rarity = 8}), 0U);
}

TEST(Allocation, NoneUnlessHighsChange) { expect_none_unless_highs_change(false); }
TEST(Allocation, NorAgainstABase) { expect_none_unless_highs_change(true); }

}  // namespace
}  // namespace hearsay::test
