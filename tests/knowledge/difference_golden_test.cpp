// Pins the bytes of docs/internals/formats/difference.md. A change here is a new version of the
// wire format.
#include "stream.hpp"

namespace hearsay::test {
namespace {

using Golden = EveryTarget;
HEARSAY_ON_EVERY_TARGET(Golden);

std::string hex(const ByteString& bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text;
  for (const std::byte byte : bytes) {
    if (!text.empty()) text += ' ';
    text += {kDigits[std::to_integer<unsigned>(byte) / 16],
             kDigits[std::to_integer<unsigned>(byte) % 16]};
  }
  return text;
}

std::string carried(Stream& stream, const PlainRow& plain) {
  const ByteString bytes = stream.write(plain);
  const Row* row = stream.read_row(bytes);
  return row != nullptr && same_cells(*row, plain) ? hex(bytes) : "not read back";
}

TEST_P(Golden, ThreeWorkers) {
  Stream stream;
  EXPECT_EQ(carried(stream, {{7, 5}, {8, 6}, {8, 2}}), "00 00 0b 02 0c c0 c1 c2 0e 0a 02 02 00 07");
  EXPECT_EQ(carried(stream, {{7, 5}, {8, 6}, {8, 2}}), "01 00 01 00");
  EXPECT_EQ(carried(stream, {{7, 6}, {8, 5}, {8, 9}}), "02 00 05 00 09 41 82 0e");
  const ByteString cells = stream.write({{7, 6}, {9, 1}, {8, 9}}, {1, 0});
  EXPECT_EQ(hex(cells), "03 04 05 0b 12 02 0c 00");
  EXPECT_TRUE(stream.read_cells(cells));
  stream.from->bases.let_streams_keep_rows(false);
  EXPECT_EQ(carried(stream, {{7, 6}}), "04 09 05 02 04 c0 0e 0c");
}

TEST_P(Golden, RunsListsBitmapsAndPlanes) {
  Stream stream;
  PlainRow plain(10 * kBlockCells, {1, 1});
  stream.carry(plain);
  const auto after = [&](std::size_t first_block, auto step_of) {
    for (std::size_t column = first_block * kBlockCells; column < plain.size(); ++column) {
      plain[column].event += step_of(column % kBlockCells);
    }
    return carried(stream, plain).substr(12);
  };
  EXPECT_EQ(after(2, [](std::size_t) { return 1; }), "40 07");
  EXPECT_EQ(after(9, [](std::size_t) { return 1; }), "e1 02");
  EXPECT_EQ(after(8, [](std::size_t cell) { return cell != 41; }), "e5 01 29 05 29");
  EXPECT_EQ(after(9, [](std::size_t cell) { return cell < 6; }), "f8 02 06 00 01 02 03 04 05");
  EXPECT_EQ(after(9, [](std::size_t cell) { return cell % 2; }), "e2 02 aa aa aa aa aa aa aa aa");
  EXPECT_EQ(after(9, [](std::size_t) { return 3; }), "e3 02 66");
  EXPECT_EQ(after(9, [](std::size_t cell) { return cell % 4; }),
            "e3 02 02 aa aa aa aa aa aa aa aa cc cc cc cc cc cc cc cc");
}

TEST_P(Golden, ManyWholeCells) {
  Stream stream;
  EXPECT_EQ(carried(stream, PlainRow(9, {1, 2})).substr(0, 53),
            "00 00 1d 02 1c 00 ff 01 00 00 00 00 00 00 02 04 00 00");
}

// Leaves out a base's name, which is random.
std::string unnamed(std::string text) { return text.replace(6, 8 * 3, "<name> "); }

TEST_P(Golden, Bases) {
  Stream stream;
  const auto row_of_base = [&](const Base* from) {
    Buffer out;
    write_base_row(*stream.from->bases.highest(), from, stream.from->bases, out);
    return hex({out.bytes().begin(), out.bytes().end()});
  };
  stream.from->force_base({{7, 5}, {8, 6}, {8, 2}});
  const BaseRef first = stream.from->bases.highest();
  EXPECT_EQ(row_of_base(nullptr), "0b 02 0c c0 c1 c2 0e 0a 02 02 00 07");
  EXPECT_EQ(unnamed(carried(stream, {{7, 6}, {8, 6}, {8, 2}})), "00 03 <name> 03 00 04 00");
  EXPECT_EQ(carried(stream, {{7, 6}, {8, 6}, {8, 2}}), "01 02 03 00 04 00");
  EXPECT_EQ(hex(stream.write({{7, 6}, {9, 1}, {8, 2}}, {1})), "02 06 03 0b 12 02");

  Stream late{stream.from, stream.to};
  stream.from->force_base({{7, 6}, {8, 6}, {8, 2}});
  EXPECT_EQ(row_of_base(first.get()), "03 00 04 00 02 01 02");
  EXPECT_EQ(unnamed(carried(late, {{7, 7}, {9, 1}, {8, 2}})), "00 03 <name> 05 00 05 c1 02 02");
  EXPECT_EQ(carried(late, {{7, 7}, {8, 6}, {8, 2}}), "01 02 02 00 01");
}

}  // namespace
}  // namespace hearsay::test
