// Writes messages into a session, with what their sender knows at that moment.
#pragma once

#include "knowledge/snapshot_cutter.hpp"
#include "protocol/answers/holders.hpp"
#include "protocol/answers/row_piggyback.hpp"
#include "protocol/channels/channel_wire.hpp"
#include "protocol/channels/nominations.hpp"

namespace hearsay {

class Departures {
 public:
  Departures(Context& context, const Residents& residents, Holders& holders,
             RowPiggyback& piggyback, Nominations& nominations)
      : context_(context),
        residents_(residents),
        holders_(holders),
        piggyback_(piggyback),
        nominations_(nominations) {}

  // Whether the message can go behind those that are in flight. If not, it waits until they are
  // accepted, and then leads.
  static bool may_follow(const Channel& channel, const Waiting& message);
  // Sends some messages from the channel's cursor, and returns the bytes written: 0 if their lane
  // has no room.
  std::size_t send_run(Session& session, Resident& sender, WorkerId receiver);

  // Call it each tick, so that a lull in the traffic misses no snapshot.
  void cut_snapshot_if_due();

 private:
  Knowledge choose_knowledge(const Session& session, const Lane& lane, Resident& sender,
                             const Channel& channel);
  void put_knowledge(Session& session, Lane& lane, Resident& sender, Knowledge form);

  Context& context_;
  const Residents& residents_;
  Holders& holders_;
  RowPiggyback& piggyback_;
  Nominations& nominations_;
  // The valve. While exact differences cost more than their budget, messages carry none.
  Budget exact_budget_{512 << 10, 1 << 20};
  // In cells. A lane's first row is absolute, and hundreds at once would stall a small machine.
  Budget first_row_budget_{500'000, 128'000};
  Time valve_closes_at_ = 0;
  SnapshotCutter cutter_{context_.snapshots};
  Time next_cut_ = 0;
  std::vector<WorkerId> changed_;
};

}  // namespace hearsay
