// The agent's side of the log room. Until a client first calls, it costs one load a turn.
#pragma once

#include "protocol/state/log_desks.hpp"
#include "protocol/state/log_rings.hpp"

namespace hearsay {

class LogClients {
 public:
  LogClients(Context& context, Residents& residents, const Placement& placement, const Store& store,
             const Publications& publications, Lookups& lookups, Logs& logs)
      : context_(context),
        areas_(context, residents),
        rings_(context, residents, placement, store, publications, logs, areas_),
        desks_(context, placement, lookups, logs, areas_) {
    logs.store.open_runs = [this] { return rings_.open_runs(); };
    logs.store.borrow = [this](std::size_t bytes) { return areas_.borrow(bytes); };
  }

  // Takes over the room, if the last agent had one. Call it before any head comes to the gate.
  void open(DesksHeader& desks);
  // Call each turn: the first before heads are taken from the mailboxes.
  bool poll();  // Says whether any client has called.
  void serve();
  void tick();
  // Whether those that wait on the futex of the desks should be woken.
  bool take_news() { return std::exchange(areas_.has_news, false); }

 private:
  [[nodiscard]] bool has_room() const { return areas_.room.base != nullptr; }
  void map_room();
  void post_terms();

  Context& context_;
  LogAreas areas_;
  LogRings rings_;
  LogDesks desks_;
  const std::atomic<std::uint64_t>* calls_ = nullptr;
  std::uint64_t calls_seen_ = 0;
};

}  // namespace hearsay
