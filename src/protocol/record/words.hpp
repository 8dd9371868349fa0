// What agents say to each other about the record. Any word may be lost, late or repeated.
#pragma once

#include "protocol/record/archive.hpp"
#include "protocol/record/changes.hpp"

namespace hearsay::consensus {

// In one entry or one petition.
inline constexpr std::size_t kMostProposals = 2048;

// The default value is none.
struct Ballot {
  std::uint64_t round = 0;
  std::uint64_t tie = 0;  // Random, so that no two attempts share a ballot, whatever they forget.

  friend constexpr auto operator<=>(const Ballot&, const Ballot&) = default;
};

// Who answers for a witness.
struct Voice {
  MachineLife life;
  std::uint64_t disk = 0;
  bool is_file_ahead = false;
};

// ---- Between any two machines.

// All that an agent wants of the leader. It replaces that agent's last.
struct Petition {
  std::uint64_t lineage = 0;
  EntryNumber basis = 0;    // No entry up to this has any of the proposals.
  MachineList written_off;  // By proposals that wait, whether or not they fit in here.
  std::vector<Proposal> proposals;
};

// Paxos's "prepare" if it has no value, and otherwise its "accept".
struct Bid {
  EntryNumber entry = 0;
  std::uint64_t follows = 0;
  Ballot ballot;
  Blob value = {};  // A packed `RecordEntry`.
};

// The answer to a bid, once that is on the disk.
struct Vote {
  Ballot ballot;
  bool has_accepted = false;  // It answers the bid with the value.
  bool has_strays = false;    // The disk may have copies from before the record.
  Voice voice;
  Ballot accepted = {};  // The last bid that it took before, and its value.
  Blob value = {};
};

struct Outbid {
  Ballot ballot;
  Ballot promised;
};

struct Query {
  std::uint64_t nonce = 0;
};

struct Reply {
  std::uint64_t nonce = 0;
  std::uint64_t mark = 0;   // Of the witness's record.
  EntryNumber highest = 0;  // The last entry that the witness has, or has accepted a value for.
  Voice voice;
};

using Word = std::variant<Petition, Bid, Vote, Outbid, Query, Reply>;

// ---- Between neighbours.

struct Position {
  EntryNumber entry = 0;
  std::uint64_t lineage = 0;
  std::uint64_t mark = 0;
  Origin origin = {};
  std::vector<Origin> overruled = {};
  bool vouches = false;  // As `Keeper::vouches_for_size` says, and the sender has an era.
  std::vector<Seam> seams = {};

  [[nodiscard]] Branch branch() const { return {entry / kLineageSpan, entry, seams}; }
};

inline Position position_of(const FleetRecord& record) {
  return {record.entry,     record.lineage, record.mark, record.origin,
          record.overruled, false,          record.seams};
}

// Asks for one piece, which is `Entries` or a `Part`.
struct Pull {
  EntryNumber after = 0;
  EntryNumber snapshot = 0;  // The one of which the asker has so many bytes.
  std::uint64_t offset = 0;
};

struct PackedEntry {
  Blob bytes;
};

struct Entries {
  std::vector<PackedEntry> entries;
};

// Of a packed `FleetRecord`.
struct Part {
  EntryNumber snapshot = 0;
  std::uint64_t size = 0;
  std::uint64_t offset = 0;
  Blob bytes;
};

// The workers that the sender's draft of the first entry puts on the receiver.
struct Drafted {
  struct Stay {
    std::uint64_t hash = 0;  // Of a worker's id, name and moves.

    friend bool operator==(const Stay&, const Stay&) = default;
  };
  std::vector<Stay> stays;
};

using Tidings = std::variant<Position, Pull, Entries, Part, Drafted>;

}  // namespace hearsay::consensus
