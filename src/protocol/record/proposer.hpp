// The leader's part in Paxos: both phases, for one entry at a time. It keeps nothing on the disk.
#pragma once

#include "protocol/record/docket.hpp"
#include "protocol/record/drafts.hpp"
#include "protocol/record/quorum.hpp"

namespace hearsay::consensus {

class Proposer {
 public:
  Proposer(Surroundings& world, const FleetRecord& record, Docket& docket)
      : world_(world), record_(record), docket_(docket) {}

  void on_vote(MachineId witness, Vote vote);
  void on_outbid(const Outbid& outbid);
  // Returns the next entry, once it is decided. With no record, the entry founds the fleet.
  // It begins no round before a rival's is overdue.
  std::optional<Blob> update(bool leads, Time rival_due_at);
  // How long votes have lately taken to come.
  [[nodiscard]] Time phase_time() const { return std::ranges::min(phase_times_); }

 private:
  struct Round {
    Bid bid;
    MachineList witnesses;
    MachineList electors = witnesses;
    MachineList founders;  // Both by this machine's file, when the round began.
    Voices voices = {};    // In the present phase.
    Ballot accepted = {};  // The highest that a vote has told of, and its value.
    Blob value = {};
    DraftCounts drafts = {};
    bool has_strays = false;
    bool adds_machine = false;
    Time phase_began_at = 0;
    Time sent_at = 0;
  };

  void begin();
  void send_bid();
  [[nodiscard]] bool has_quorum() const;
  [[nodiscard]] FoundFleet founding();
  [[nodiscard]] bool is_backed(const RecordChange& change) const;
  [[nodiscard]] bool awaits_promises() const;
  void choose_value();
  void end_phase();
  void ask_again_if_stuck();

  Surroundings& world_;
  const FleetRecord& record_;
  Docket& docket_;
  std::unique_ptr<Round> round_;
  Ballot highest_;  // That is known to have been promised for the entry after `highest_after_`.
  EntryNumber highest_after_ = 0;
  unsigned defeats_ = 0;                  // For that entry too.
  std::array<Time, 2> phase_times_ = {};  // The last two.
  Time yield_until_ = kLongAgo;
  Time begin_at_ = kLongAgo;
  Time warned_at_ = kLongAgo;
};

}  // namespace hearsay::consensus
