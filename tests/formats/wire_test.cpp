// The records that have an encoder of their own. The rest are pinned by a scripted peer.
#include <gtest/gtest.h>

#include "formats/golden.hpp"
#include "protocol/links/greeting.hpp"
#include "protocol/messages/channels/tally.hpp"

namespace hearsay::test {
namespace {

TEST(WireFormat, TheEncodersAreUnchanged) {
  std::string text;
  const auto show = [&](std::string_view title, auto write) {
    Buffer out;
    write(out);
    text += dump(title, out.bytes());
  };
  show("wire versions", [](Buffer& out) {
    out.fixed(Levels().oldest);
    out.fixed(Levels().newest);
  });
  show("names", [](Buffer& out) { put_names(out, sample_fleet()); });
  show("digest", [](Buffer& out) { out.fixed(digest_of(sample_fleet())); });

  constexpr ChannelName kName{0x0102, 0x0304, Track::urgent};
  constexpr Binding kBinding = 0x0005'0000;
  constexpr Incarnation kSender = 0x0004'0001;
  show("the head of a run that leads, with cells", [&](Buffer& out) {
    RunHeader{kName, kBinding, {kSender, 300}, Knowledge::cells, true, false}.put(out);
  });
  show("the head of a run that is resent, with the machine row", [&](Buffer& out) {
    RunHeader{kName, kBinding, {kSender, 1}, Knowledge::machine_row, false, true}.put(out);
  });
  show("the head of a run that asks for room", [&](Buffer& out) {
    RunHeader{kName, kBinding, {kSender, 1}, Knowledge::unchanged, true,
              false, false,    false,        {{64, 4000}}}
        .put(out);
  });
  show("the head of a run that is tallied", [&](Buffer& out) {
    RunHeader{kName, kBinding, {kSender, 1}, Knowledge::unchanged, true, false, false, true}.put(
        out);
  });
  show("the head of a run with its sender's sign of life", [&](Buffer& out) {
    RunHeader{.name = kName, .binding = kBinding, .first = {kSender, 1}, .alive_at = 60 * kSecond}
        .put(out);
  });
  show("a tally of three runs, the second an exception", [&](Buffer& out) {
    Tally{3, {1}}.put(out);
  });
  show("a status that grants room", [&](Buffer& out) {
    ChannelStatus{kName, kBinding, Reception::open, {kSender, 9}, {kSender, 6}, {}, 4000}.put(out);
  });
  for (const auto& [title, reception] : {std::pair{"status: open", Reception::open},
                                         {"status: retry", Reception::retry},
                                         {"status: stopping", Reception::stopping},
                                         {"status: ended", Reception::ended},
                                         {"status: forgotten", Reception::forgotten}}) {
    const ChannelStatus status{kName,        kBinding,     reception,
                               {kSender, 9}, {kSender, 6}, {kSender, 7}};
    show(title, [&](Buffer& out) { status.put(out); });
  }
  show("a status that withholds room", [&](Buffer& out) {
    ChannelStatus status{kName, kBinding, Reception::retry, {kSender, 9}, {kSender, 9}, {}, 0};
    status.is_withheld = true;
    status.put(out);
  });
  expect_golden("wire.txt", text);
}

}  // namespace
}  // namespace hearsay::test
