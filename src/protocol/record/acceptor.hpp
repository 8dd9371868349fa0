// A witness's part in Paxos. It votes only on the entry after its record, and only once both the
// record and the vote are on its disk. Whose votes count is for the leader to know.
#pragma once

#include <map>

#include "protocol/record/record_file.hpp"

namespace hearsay::consensus {

class Acceptor {
 public:
  Acceptor(Surroundings& world, const FleetRecord& record, Pledge& pledge, RecordFile& file)
      : world_(world), record_(record), pledge_(pledge), file_(file), voted_at_(world.now()) {}

  void on_bid(MachineId leader, Bid bid);
  void on_query(MachineId asker, const Query& query);
  void update();

  // Whether it has long held a value that may be decided without anybody knowing. No record passes
  // for the latest with it until that entry is known.
  [[nodiscard]] bool is_left_waiting(Time phase_time) const;
  // When another machine, whose ballot stands here, last bid for the next entry.
  [[nodiscard]] Time rival_heard_at() const;

 private:
  struct Owed {
    std::uint64_t write = 0;
    Vote vote;
  };

  [[nodiscard]] Voice voice() const;
  [[nodiscard]] bool holds_value() const {
    return pledge_.entry > record_.entry && !pledge_.value.empty();
  }

  Surroundings& world_;
  const FleetRecord& record_;
  Pledge& pledge_;
  RecordFile& file_;
  std::uint64_t pledge_write_ = 0;  // The write that has the pledge as it is. 0 if none of ours.
  Time voted_at_;
  MachineId bidder_ = world_.self();
  std::map<MachineId, Owed> owed_;
  // A leader may bid before the entry that it has just decided gets here.
  std::optional<std::pair<MachineId, Bid>> early_;
};

}  // namespace hearsay::consensus
