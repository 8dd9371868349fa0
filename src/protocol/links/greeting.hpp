// The first records on a link, by which two agents decide whether they may talk.
#pragma once

#include "protocol/links/link.hpp"

namespace hearsay {

struct Hello {
  std::uint64_t digest = 0;
  Time sent_at = 0;
  Time hidden_time = 0;  // The part of `sent_at` that the peer's system clock has missed.
  Time running_for = 0;  // Since its agent started.
  Time wall_clock = 0;
  std::uint64_t entry = 0;  // These two are as in `RecordInventory`.
  std::uint64_t rested = 0;
  MachineId acquaintance = 0;  // A machine with an era to which it has a link, or else itself.
};

inline Time take_hidden_time(Reader& in) { return in.below<Time>(std::uint64_t{1} << 59); }

// The dialler speaks first, and names the machine that it meant to reach.
void put_hello(Buffer& out, const Context& context, const Link& link, std::uint64_t digest,
               Time running_for, MachineId acquaintance);
// Fills in the link's peer, and returns the rest. An error's detail says why not to talk.
Result<Hello> take_hello(Reader& in, const Context& context, Link& link);

// A hash of all that `put_names` would say, for each block of ids.
struct NameSums {
  std::vector<std::uint64_t> machines;
  std::vector<std::uint64_t> workers;
};
void put_name_sums(Buffer& out, const Fleet& fleet, bool is_recorded = true);
NameSums take_name_sums(Reader& in);

// Sent when the digests differ, or a fleet file changes: enough to find a contradiction. It leaves
// out the blocks for which the peer has the same sum.
void put_names(Buffer& out, const Fleet& fleet, bool is_recorded = true,
               const NameSums& peers = {});
// Takes the moves that a record has made, unless the names contradict this fleet.
Result<> check_names(Reader& in, const Fleet& fleet, Stays& stays);

}  // namespace hearsay
