// What agents say to each other about the pages of logs. Any machine may give any page, with no
// term: its sum shows what it is. docs/internals/formats/log.md has the bytes.
#pragma once

#include "protocol/state/log_pages.hpp"
#include "protocol/state/state_wire.hpp"

namespace hearsay {

struct PageAsk {
  std::uint64_t number = 0;
  RunKey run;
  PageRange range;  // An empty one withdraws the ask of that number.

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
    return ask;
  }
};

// One part of the answer. Together the parts are the first of the pages that were asked for.
struct PagesGiven {
  enum class Sequel : std::uint8_t {
    more,
    none,
    // These three have no page.
    lost,
    unable,    // The disk may have them.
    needless,  // That disk has the owner's state whole without them, up to `newest`.
  };

  std::uint64_t number = 0;
  Sequel sequel = Sequel::none;
  Bytes pages = {};
  Stamp newest = {};

  void put(Buffer& out) const {
    out.varint(number);
    out.varint(static_cast<std::uint64_t>(sequel));
    if (sequel == Sequel::needless) put_stamp(out, newest);
    out.append(pages);
  }
  static PagesGiven take(Reader& in) {
    PagesGiven given{in.varint(), in.below<Sequel>(5)};
    if (given.sequel == Sequel::needless) given.newest = take_stamp(in);
    given.pages = in.take(in.rest().size());
    return given;
  }
};

}  // namespace hearsay
