// A reliable, ordered stream of records each way between two machines, over segments that may be
// lost, repeated or reordered. Each of those costs only the segment itself.
#pragma once

#include "knowledge/difference.hpp"
#include "protocol/sessions/receive_stream.hpp"
#include "protocol/sessions/send_stream.hpp"

namespace hearsay {

class Lane : public SendStream {
 public:
  Lane(std::size_t its_number, const TransportTuning& tuning, Bases& bases)
      : SendStream(its_number == kBulkLane, tuning),
        number(static_cast<std::uint8_t>(its_number)),
        writer(bases),
        reader(bases) {}

  std::uint8_t number;

  // The piece that holds this offset is to have a `Waybill`, each time that it is sent.
  void trace(std::uint64_t offset) {
    if (traced_end <= acked()) traced_from = offset;
    traced_end = offset + 1;
  }
  [[nodiscard]] bool is_traced(const Piece& piece) const {
    return piece.offset < traced_end && !piece.data.empty() &&
           piece.offset + piece.data.size() > traced_from;
  }
  std::uint64_t traced_from = 0;
  std::uint64_t traced_end = 0;

  // ---- For `StreamMemory`.
  std::size_t counted = 0;  // As of its last look.
  std::size_t counted_spare = 0;
  // Where the last large record ends, and the one that is being timed. 0 once they are
  // acknowledged.
  std::uint64_t large_end = 0;
  std::uint64_t timed_end = 0;

  ReceiveStream in;
  DifferenceWriter writer;
  DifferenceReader reader;
};

}  // namespace hearsay
