// Everything that this agent has asked of other machines, or owes them an answer to.
//
// A session delivers all that is written to it until it starts again. So a request is written once
// there is room, written again after each reset, and otherwise left alone until it is closed or its
// deadline passes. The table holds only keys: what to say is decided when it is written.
#pragma once

#include <bitset>
#include <deque>
#include <map>

#include "protocol/sessions/sessions.hpp"

namespace hearsay {

struct Request {
  using Key = std::pair<std::uint64_t, std::uint64_t>;

  MachineId machine = 0;
  Key key;                     // Names it among one requester's to that machine.
  std::uint64_t argument = 0;  // For the requester's own use.
};

class Requester {
 public:
  enum class Written : std::uint8_t {
    awaits_answer,
    finished,  // It was an answer, or is no longer needed.
    no_room,   // Nothing was written. It keeps its place, ahead of this requester's later ones.
  };

  virtual ~Requester() = default;
  // Appends the request's records to a lane that has room. It must not open or close any.
  virtual Written write(const Request& request, Session& session) = 0;
  // Its deadline has passed, and it is closed. It may be opened again from here.
  virtual void on_timeout(const Request& /*request*/) {}
};

class Requests {
 public:
  using Kind = std::uint8_t;

  Requests(const MachineContext& context, Sessions& sessions)
      : context_(context), sessions_(sessions) {}
  // Call once for each kind of request. A session's room goes to the kinds in this order.
  Kind enrol(Requester& requester);

  // False if it was open already, in which case only its argument changes. Until `write_by` it
  // waits for a segment that is going its way.
  bool open(Kind kind, const Request& request, Time deadline, Time write_by = 0);
  // Call when the answer comes, or is no longer wanted. False if it was not open.
  bool close(Kind kind, MachineId machine, Request::Key key);
  [[nodiscard]] bool is_open(Kind kind, MachineId machine, Request::Key key) const {
    return tables_[kind].entries.contains({machine, key});
  }
  // To all machines together. Requesters bound their own.
  [[nodiscard]] std::size_t count(Kind kind) const { return tables_[kind].entries.size(); }
  // For a requester with one bound for all machines. Past it, each may still have a few, so that
  // those which take nothing cannot keep the others from being asked.
  [[nodiscard]] bool has_room(Kind kind, MachineId machine, std::size_t most) const;
  // Returns those that were open.
  std::vector<Request> close_all(Kind kind, MachineId machine);

  void tick();
  // As in `SessionUser`.
  bool fill(Session& session);
  void on_reset(MachineId machine);

 private:
  struct Entry {
    std::uint64_t argument = 0;
    Time deadline = 0;
    std::uint64_t turn = 0;  // Its place among the unwritten, or 0 once it is written.
  };
  using Entries = std::map<std::pair<MachineId, Request::Key>, Entry>;
  struct Table {
    Requester* requester = nullptr;
    Entries entries;
    std::map<std::pair<MachineId, std::uint64_t>, Entries::iterator> unwritten;  // By their turns.
    Time next_deadline = kEndOfTime;
  };

  void queue(Table& table, Entries::iterator entry, Time write_by = 0);
  static void erase(Table& table, Entries::iterator entry);
  static bool fill(Table& table, Session& session);

  const MachineContext& context_;
  Sessions& sessions_;
  std::deque<Table> tables_;  // By kind.
  std::uint64_t turns_ = 0;
  // The machines with something to write. Every session is filled, so the usual no must be cheap.
  std::bitset<kMaxMachines> has_unwritten_;
};

}  // namespace hearsay
