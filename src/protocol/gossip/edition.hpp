#pragma once

#include "protocol/links/offer_book.hpp"

namespace hearsay {

// Orders one machine's bulletins, or its row reports, across the restarts of its agent.
struct Edition {
  std::uint64_t epoch = 0;
  std::uint64_t run = 0;
  std::uint64_t sequence = 0;

  static Edition of(const Identity& agent, std::uint64_t sequence) {
    return {agent.epoch, agent.run, sequence};
  }
  [[nodiscard]] EditionTag tag() const { return tag_of({epoch, run}, sequence); }
  auto operator<=>(const Edition&) const = default;

  void put(Buffer& out) const {
    out.varint(epoch);
    out.varint(run);
    out.varint(sequence);
  }
  static Edition take(Reader& in) { return {in.below(kEpochLimit), in.varint(), in.varint()}; }
};

}  // namespace hearsay
