// All that messages and the services around them know of each other.
#pragma once

#include "protocol/residents/residents.hpp"
#include "protocol/sessions/session.hpp"

namespace hearsay {

// What messages read: where each worker is, and whether its machine can be reached. `Roster` and
// `OriginClocks` say what each call means.
class Destinations {
 public:
  virtual ~Destinations() = default;

  [[nodiscard]] virtual const LifeRecord& life(WorkerId worker) const = 0;
  [[nodiscard]] virtual bool can_be_sent_to(WorkerId worker) const = 0;
  [[nodiscard]] virtual bool is_reachable(MachineId machine) const = 0;
  // The same, or this agent is new and the last would still have sent there.
  [[nodiscard]] virtual bool takes_messages(MachineId machine) const = 0;
  [[nodiscard]] virtual Time heard_at(MachineId machine) const = 0;
  [[nodiscard]] virtual Time transit(MachineId machine) const = 0;
  [[nodiscard]] virtual Time unheard_timeout() const = 0;
  // Rises when a channel that is held up may have come free.
  [[nodiscard]] virtual std::uint64_t version() const = 0;

  // A moment on the clock of that boot of the machine, placed on this one's.
  [[nodiscard]] virtual Time here(MachineId machine, std::uint64_t epoch, Time there) const = 0;
  [[nodiscard]] virtual bool is_vague(MachineId machine) const = 0;
};

// What messages tell. Each call is made as it happens, since what a service writes to a lane must
// keep its place among the runs. None may call back into the messages.
class MessageEvents {
 public:
  virtual ~MessageEvents() = default;

  // The worker's row is about to be sent or raised, and must first have what the worker has added.
  virtual void absorb(Resident& worker) = 0;
  // A run is about to be written to the lane.
  virtual void before_run(Session& session, Lane& lane) = 0;
  // One has been, for another worker that is running.
  virtual void note_sent(Port& sender, Session& session, Lane& lane, const Envelope& last) = 0;
  // A hint that a run from there will soon be placed in time, and accepted.
  virtual void expect_accepted(MachineId /*machine*/, WorkerId /*sender*/) const {}
  // A run is about to be queued. It left after `alive_at`, when its sender showed life.
  virtual void note_accepted(WorkerId sender, Incarnation incarnation, Time alive_at) = 0;
  // A row that came with no message has raised that cell.
  virtual void note_learnt(const Resident& learner, WorkerId subject) = 0;
  virtual void note_read(const Resident& reader, WorkerId sender) = 0;
};

}  // namespace hearsay
