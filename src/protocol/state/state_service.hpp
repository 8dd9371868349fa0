// Everything about kept state: workers' holds, the copies of what they publish, and fetches.
#pragma once

#include "protocol/state/fetches.hpp"
#include "protocol/state/keeper_stream.hpp"
#include "protocol/state/publications.hpp"

namespace hearsay {

class StateService {
 public:
  StateService(Context& context, const Routes& routes, Residents& residents, const Roster& roster,
               Sessions& sessions, Repairs& repairs);

  void grow();
  // The first call takes over the copies and desks that an earlier agent left.
  Result<> follow_fleet();

  // Call each turn: the first before workers start or end, and the second before bulletins are
  // written.
  void poll();
  void serve();
  void tick();
  void wake_clients() { fetches_.wake_clients(); }
  // Whether a worker has held or published something since `poll`.
  [[nodiscard]] bool is_behind() const { return publications_.is_behind(); }
  BulletinPart& bulletin_part() { return stream_; }

  // As in `SessionUser`.
  bool fill(Session& session);
  void on_record(Session& session, Record type, Reader& in);
  void on_reset(MachineId machine);

 private:
  void follow_plan();

  Context& context_;
  bool is_open_ = false;
  bool kept_state_ = true;
  Store store_;
  Placement placement_;
  KeeperTables tables_;
  OwnClaims claims_;
  Replication replication_;
  Publications publications_;
  Lookups lookups_;
  Fetches fetches_;
  KeeperStream stream_;
};

}  // namespace hearsay
