// The way of a message between two mailboxes, and of its outcome back.
#pragma once

#include "protocol/bases/base_turns.hpp"
#include "protocol/messages/channels/inbound.hpp"
#include "protocol/messages/channels/owed_rows.hpp"
#include "protocol/messages/channels/submissions.hpp"

namespace hearsay {

class Network;

class Messages {
 public:
  Messages(Context& context, Network& network, Residents& residents, Sessions& sessions,
           Requests& requests, const Destinations& destinations, MessageEvents& events);
  void follow_fleet(const FleetNews& news);

  // These take in what the workers have sent and read. The last is as `Submissions::take`.
  void begin_polls(Time arrivals_delay);
  void poll(Resident& resident);
  template <class OnTaken>
  std::uint64_t end_polls(OnTaken on_taken) {
    const std::uint64_t taken = submissions_.take(on_taken);
    inbound.answer_flushes();
    if (owes_word_of_awaiting()) tell_of_awaiting();
    return taken;
  }
  [[nodiscard]] bool owes_word_of_awaiting() const;

  // Call these each tick: the last once the destinations are up to date.
  void let_go_of_lost_machines(unsigned phase);
  void tick();
  void review();
  // Call each turn before the sessions are served, and by `next_due`.
  void serve();
  [[nodiscard]] Time next_due() const;
  // For an agent that is stopping. Call it before each turn, until it says that senders have heard
  // what became of their messages, or that there is no more time for that.
  bool hand_over_outcomes();

  // As in `SessionUser`.
  void on_record(Session& session, Lane& lane, Record type, Reader& in);
  void on_reset(MachineId machine);
  void expect_record(MachineId machine, Record type, Reader in);
  void expect_fill(MachineId machine) {
    inbound.expect_fill(machine);
    outbound.expect_fill(machine);
  }

  Resolution resolution;
  BaseTurns base_turns;
  Departures departures;
  Fates fates;
  Outbound outbound;
  Inbound inbound;
  OwedRows owed_rows;

 private:
  void tell_of_awaiting();

  Context& context_;
  Links& links_;
  const Routes& routes_;
  const Residents& residents_;
  Sessions& sessions_;
  const Destinations& destinations_;
  Submissions submissions_{context_, outbound};
  std::uint64_t version_ = 0;  // Of the destinations, at the last review for their sake.
  Time reviewed_at_ = 0;
  Time told_of_awaiting_at_ = kLongAgo;
  std::optional<Time> stopping_since_;
  Time owed_at_ = 0;  // When it last had something to hand over.
};

}  // namespace hearsay
