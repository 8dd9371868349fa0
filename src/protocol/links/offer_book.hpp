// What one link remembers for `Offers` and for `Beats`. Both code against what it last carried.
#pragma once

#include "protocol/common/machine_bits.hpp"

namespace hearsay {

// Stands for one edition of one machine's. Those of one agent count up, and 0 is none.
using EditionTag = std::uint32_t;
EditionTag tag_of(const Identity& agent, std::uint64_t sequence);

struct OfferBook {
  // By machine, the last offer each way.
  std::vector<EditionTag> told;
  std::vector<EditionTag> offered;
  MachineBits untold;     // This end has another edition than it last offered.
  MachineBits unmatched;  // The peer's offer is neither the edition here nor one just before it.
  MachineBits to_ask;     // Those of them that the peer has not sent since.
  MachineBits asked;
  MachineBits owed;
  Time awaited_since = 0;  // The last answer, or the ask that found none open.
  bool is_begun = false;
};

struct BeatBook {
  MachineBits news;  // Their beats have risen since the link's last turn.
  // The first groups of the last turn each way.
  std::vector<MachineBits> sent;
  std::vector<MachineBits> read;
  bool is_begun = false;
};

}  // namespace hearsay
