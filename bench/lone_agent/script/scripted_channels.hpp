// The scripted workers' messages to the real ones, and their answers to those that they get.
#pragma once

#include "bench/lone_agent/letters.hpp"
#include "bench/lone_agent/script/scripted_claims.hpp"
#include "protocol/messages/channels/channel_wire.hpp"
#include "protocol/messages/channels/tally.hpp"
#include "protocol/messages/channels/valve.hpp"

namespace hearsay::lone {

class ScriptedChannels {
 public:
  ScriptedChannels(Cast& cast, ScriptedSessions& sessions, ScriptedKnowledge& knowledge,
                   ScriptedClaims& claims)
      : cast_(cast),
        sessions_(sessions),
        knowledge_(knowledge),
        claims_(claims),
        pairs_(cast.workers.size() * cast.options.workers_each),
        accounts_(cast.machines.size()),
        newest_(cast.options.workers_each) {}

  // Sends the messages and the answers that are due.
  void update();
  void on_run(MachineId machine, Lane& lane, Reader& in);
  void on_asks(MachineId machine, Reader& in);
  void on_tally(MachineId machine, Reader& in);
  void on_statuses(Reader& in);
  void on_reset(MachineId machine) { accounts_[machine] = {}; }

 private:
  // The two channels between a scripted worker and a real one.
  struct Pair {
    Mark sent;
    Mark taken;     // Of those, the last that the real agent is known to have accepted.
    Mark accepted;  // And so confirmed.
  };
  // One to a real worker.
  struct Message {
    ChannelName name;
    MachineId machine = 0;
    Mark previous;
    Mark mark;
  };
  // A scripted machine's.
  struct Account {
    std::vector<Message> awaited;  // Its tallied runs that have no answer yet.
    Tally tally;                   // These two it owes.
    std::vector<ChannelStatus> statuses;
    Time due = kEndOfTime;
  };

  Pair& pair_of(WorkerId scripted, WorkerId real) {
    return pairs_[scripted * cast_.options.workers_each + cast_.options.place_of(real)];
  }
  void send(WorkerId sender, WorkerId receiver);
  void transmit(const Message& message, bool is_resent);
  void resend();
  Mark& taken_on(ChannelName name) { return pair_of(name.sender, name.receiver).taken; }
  Knowledge choose_knowledge(const Lane& lane);
  const Row& read_knowledge(const RunHeader& run, Lane& lane, Reader& in);
  void accept(const RunHeader& run, const Row& row, Reader& in);
  ChannelStatus status_of(ChannelName name, Binding binding, Mark needed);
  Account& owe(MachineId machine);
  void answer(MachineId machine);

  Cast& cast_;
  ScriptedSessions& sessions_;
  ScriptedKnowledge& knowledge_;
  ScriptedClaims& claims_;
  Context& context_ = cast_.context;
  Letters letters_{cast_.options};
  // Together they send the real machine as much as one machine sends, so they share one valve.
  Valve valve_{context_};
  std::vector<Pair> pairs_;
  std::vector<Account> accounts_;
  std::deque<std::pair<Time, MachineId>> owed_;
  std::deque<std::pair<Time, Message>> under_way_;  // With when each is to be sent again.
  std::vector<Stamp> newest_;                       // Of each real worker.
  Time send_at_ = 0;
  TrackedRow row_{context_.bases};
  std::vector<Cell> cells_;
};

}  // namespace hearsay::lone
