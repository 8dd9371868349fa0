// Writes messages into a session, with what their sender knows at that moment.
#pragma once

#include "protocol/answers/holders.hpp"
#include "protocol/answers/row_piggyback.hpp"
#include "protocol/channels/channel_wire.hpp"
#include "protocol/channels/nominations.hpp"
#include "protocol/channels/snapshot_timer.hpp"
#include "protocol/channels/valve.hpp"

namespace hearsay {

class Departures {
 public:
  Departures(Context& context, Holders& holders, RowPiggyback& piggyback, Nominations& nominations,
             SnapshotTimer& snapshot_timer)
      : context_(context),
        holders_(holders),
        piggyback_(piggyback),
        nominations_(nominations),
        snapshot_timer_(snapshot_timer) {}

  // Whether the message can go behind those that are in flight. If not, it waits until they are
  // accepted, and then leads.
  static bool may_follow(const Channel& channel, const Waiting& message);
  // Sends some messages from the channel's cursor, and returns the bytes written: 0 if their lane
  // has no room.
  std::size_t send_run(Session& session, Resident& sender, WorkerId receiver);

 private:
  Knowledge choose_knowledge(const Session& session, const Lane& lane, Resident& sender,
                             const Channel& channel);
  void put_knowledge(Session& session, Lane& lane, Resident& sender, Knowledge form);

  Context& context_;
  Holders& holders_;
  RowPiggyback& piggyback_;
  Nominations& nominations_;
  SnapshotTimer& snapshot_timer_;
  Valve valve_{context_};
  std::vector<WorkerId> changed_;
};

}  // namespace hearsay
