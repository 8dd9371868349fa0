// Writes messages into a session, with what their sender knows at that moment.
#pragma once

#include "protocol/bases/resolution.hpp"
#include "protocol/messages/channels/channel_wire.hpp"
#include "protocol/messages/channels/valve.hpp"
#include "protocol/messages/seam.hpp"

namespace hearsay {

class Departures {
 public:
  Departures(Context& context, MessageEvents& events, Resolution& resolution)
      : context_(context), events_(events), resolution_(resolution) {}

  // Whether the receiver has room for the message at the channel's cursor.
  [[nodiscard]] bool has_room(const Outbox& outbox, const Channel& channel) const;
  // Whether that message can go now. If not, it waits until those in flight are accepted.
  [[nodiscard]] bool may_leave(const Outbox& outbox, const Channel& channel) const;
  // Whether it should first wait for more messages, to go in the same run.
  [[nodiscard]] bool gathers(const Outbox& outbox, const Channel& channel) const;
  static RoomRequest request_of(const Outbox& outbox, const Channel& channel);
  // Sends some messages from the channel's cursor, unless their lane has no room. Clears `tallied`
  // if the run cannot be.
  bool send_run(Session& session, Port& sender, WorkerId receiver, Phase its_phase, bool& tallied);
  // Sends the sender's row with no message. The small lane must have room.
  void send_row(Session& session, Port& sender, WorkerId receiver, Binding binding);

 private:
  [[nodiscard]] std::size_t ungranted_bytes(const Outbox& outbox) const;
  Knowledge choose_knowledge(const Session& session, Lane& lane, Port& sender,
                             const Channel& channel, bool resent);
  // Returns its size.
  std::size_t put_knowledge(Session& session, Lane& lane, Port& sender, const RunHeader& run);

  Context& context_;
  MessageEvents& events_;
  Resolution& resolution_;
  Valve valve_{context_};
  std::vector<WorkerId> changed_;
};

}  // namespace hearsay
