// Counts what is written on every link while it lives, by the kind of record.
#pragma once

#include <map>

#include "protocol/common/wire.hpp"
#include "sim/world/network.hpp"

namespace hearsay::sim {

class WireCensus {
 public:
  // A session's records count once, as they leave their machine. A link's count at every hop.
  struct Count {
    std::uint64_t records = 0;
    std::uint64_t bytes = 0;
    std::uint64_t segments = 0;  // That held no message, and began with such a record.
  };

  explicit WireCensus(Network& network);
  WireCensus(const WireCensus&) = delete;
  WireCensus& operator=(const WireCensus&) = delete;
  ~WireCensus() { network_.tamper = nullptr; }

  // By its name in the table.
  [[nodiscard]] Count of(const std::string& kind) const;
  // Each figure is divided by `each`.
  [[nodiscard]] std::string table(double each) const;

 private:
  void count_frame(MachineId writer, Bytes records);
  void count_segment(MachineId writer, Reader in);

  Network& network_;
  std::map<std::string, Count> counts_;
};

}  // namespace hearsay::sim
