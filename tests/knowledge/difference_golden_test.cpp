// Pins the bytes of docs/formats/difference.md. A change here is a new version of the wire format.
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
  EXPECT_EQ(carried(stream, {{7, 5}, {8, 6}, {8, 2}}), "00 c0 01 03 03 0e 0a 02 02 01 07");
  EXPECT_EQ(carried(stream, {{7, 5}, {8, 6}, {8, 2}}), "01 00");
  EXPECT_EQ(carried(stream, {{7, 6}, {8, 5}, {8, 9}}), "02 07 01 00 01 01 01 01 01 02 01 0e");
  EXPECT_EQ(carried(stream, {{7, 6}, {8, 5}, {8, 9}}), "03 00");
  EXPECT_EQ(hex(stream.write({{7, 6}, {9, 1}, {8, 9}}, {1, 0})), "04 ff 02 0b 12 02 0c 00");
}

TEST_P(Golden, StepsBitmapsAndPlanes) {
  Stream stream;
  PlainRow plain(kBlockCells, {1, 1});
  stream.carry(plain);
  const auto after = [&](auto step_of) {
    for (std::size_t column = 0; column < plain.size(); ++column) {
      plain[column].event += step_of(column);
    }
    return carried(stream, plain);
  };
  EXPECT_EQ(after([](std::size_t) { return 1; }), "01 01 00 ff ff ff ff ff ff ff ff");
  EXPECT_EQ(after([](std::size_t) { return 3; }), "02 10 06");
  EXPECT_EQ(after([](std::size_t column) { return column == 41 ? 2 : 1; }), "03 11 02 01 09 02");
  EXPECT_EQ(after([](std::size_t column) { return column % 4; }),
            "04 18 02 13 aa aa aa aa aa aa aa aa cc cc cc cc cc cc cc cc");
}

// Leaves out a base's name, which is random.
std::string unnamed(std::string text) { return text.replace(6, 8 * 3, "<name> "); }

TEST_P(Golden, Bases) {
  Stream stream;
  const auto row_of_base = [&](const Base* from) {
    Buffer out;
    write_base_row(*stream.from->bases.highest(), from, stream.from->bases.spare(), out);
    return hex({out.bytes().begin(), out.bytes().end()});
  };
  stream.from->force_base({{7, 5}, {8, 6}, {8, 2}});
  const BaseRef first = stream.from->bases.highest();
  EXPECT_EQ(row_of_base(nullptr), "c0 01 03 03 0e 0a 02 02 01 07 00");
  EXPECT_EQ(unnamed(carried(stream, {{7, 6}, {8, 6}, {8, 2}})), "00 fe <name> 04 01 01 00 01");
  EXPECT_EQ(carried(stream, {{7, 6}, {8, 6}, {8, 2}}), "01 fd 04 01 01 00 01");
  EXPECT_EQ(hex(stream.write({{7, 6}, {9, 1}, {8, 2}}, {1})), "02 fd 05 ff 01 0b 12 02");

  Stream late{stream.from, stream.to};
  stream.from->force_base({{7, 6}, {8, 6}, {8, 2}});
  EXPECT_EQ(row_of_base(first.get()), "01 01 00 01 00");
  EXPECT_EQ(row_of_base(nullptr), "c0 01 03 03 0e 0c 02 00 01 07 01 01 00 01");
  EXPECT_EQ(unnamed(carried(late, {{7, 7}, {9, 1}, {8, 2}})), "00 fe <name> 06 50 01 0b 12 02 02");
  EXPECT_EQ(carried(late, {{7, 7}, {8, 6}, {8, 2}}), "01 fd 02 10 02");
}

}  // namespace
}  // namespace hearsay::test
