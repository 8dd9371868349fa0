// A reliable, ordered stream of records each way between two machines, over segments that may be
// lost, repeated or reordered. Each of those costs only the segment itself.
#pragma once

#include "knowledge/difference.hpp"
#include "protocol/sessions/base_lag.hpp"
#include "protocol/sessions/receive_stream.hpp"
#include "protocol/sessions/send_stream.hpp"

namespace hearsay {

class Lane : public SendStream {
 public:
  Lane(bool bulk, const TransportTuning& tuning, Bases& bases)
      : SendStream(bulk, tuning), writer(bases), reader(bases) {}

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
  BaseLag base_lag;
};

}  // namespace hearsay
