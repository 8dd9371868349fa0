// A reliable, ordered stream of records each way between two machines, over segments that may be
// lost, repeated or reordered. Each of those costs only the segment itself.
#pragma once

#include "knowledge/difference.hpp"
#include "protocol/sessions/receive_stream.hpp"
#include "protocol/sessions/send_stream.hpp"

namespace hearsay {

class Lane : public SendStream {
 public:
  Lane(bool bulk, const TransportTuning& tuning, Bases& bases)
      : SendStream(bulk, tuning), writer(bases), reader(bases) {}

  std::size_t counted = 0;  // The kept bytes that the memory budget knows of.
  ReceiveStream in;
  DifferenceWriter writer;
  DifferenceReader reader;
};

}  // namespace hearsay
