// What agents say to each other about the pages of logs. Any machine may give any page, with no
// term: its sum shows what it is. docs/internals/formats/log.md has the bytes.
#pragma once

#include "protocol/common/wire.hpp"
#include "protocol/state/log_pages.hpp"

namespace hearsay {

struct PageAsk {
  std::uint64_t number = 0;
  RunKey run;
  PageRange range;

  void put(Buffer& out) const {
    out.varint(number);
    out.fixed(run.owner);
    out.fixed(run.run);
    out.varint(range.first);
    out.varint(range.size());
  }
  static PageAsk take(Reader& in) {
    PageAsk ask{in.varint(), {in.fixed<Owner>(), in.fixed<RunId>()}, {in.below(kPageLimit), 0}};
    ask.range.end = ask.range.first + in.below(kPageLimit - ask.range.first + 1);
    if (ask.range.empty()) in.fail();
    return ask;
  }
};

// One part of the answer. Together the parts are the first of the pages that were asked for.
struct PagesGiven {
  enum class Sequel : std::uint8_t {
    more,
    none,  // If the answer has no page at all: that disk has the owner's state whole without them.
    lost,  // No page, and it has no copy of that state.
    unable,  // None, though the disk may have them.
    missed,  // None, and a copy that it has is damaged.
  };

  std::uint64_t number = 0;
  Sequel sequel = Sequel::none;
  Bytes pages = {};

  void put(Buffer& out) const {
    out.varint(number);
    out.varint(static_cast<std::uint64_t>(sequel));
    out.append(pages);
  }
  static PagesGiven take(Reader& in) {
    return {in.varint(), in.below<Sequel>(5), in.take(in.rest().size())};
  }
};

}  // namespace hearsay
