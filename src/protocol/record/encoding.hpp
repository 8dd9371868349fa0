// The bytes of the record, its entries and its words. docs/internals/formats/record.md describes
// them.
#pragma once

#include "protocol/record/words.hpp"

namespace hearsay::consensus {

// Above what the most machines and workers take with the longest texts.
inline constexpr std::size_t kMostSnapshotBytes = 16 << 20;

Blob encode(const FleetRecord& record);
Blob encode(const RecordEntry& entry);
Blob encode(const Proposal& proposal);
Blob encode(const Word& word);
Blob encode(const Tidings& tidings);

// Each takes any bytes, and gives nothing if they are malformed.
std::optional<FleetRecord> decode_record(Bytes bytes);
std::optional<RecordEntry> decode_entry(Bytes bytes);
std::optional<Proposal> decode_proposal(Bytes bytes);
std::optional<Word> decode_word(Bytes bytes);
std::optional<Tidings> decode_tidings(Bytes bytes);

}  // namespace hearsay::consensus
