// A session with each other machine, which outlives any connection. It has two lanes, so that
// large messages do not hold up small ones. A session may start again at any time, losing what was
// under way: nothing that a promise needs is kept in one.
#pragma once

#include "protocol/routing/extra_links.hpp"
#include "protocol/routing/relay.hpp"
#include "protocol/sessions/lane.hpp"

namespace hearsay {

// The two lanes to one machine, as their users see them.
class Session {
 public:
  Session(MachineId machine, Context& context)
      : peer(machine), lanes{Lane(context), Lane(context)} {}

  Lane& small() { return lanes[0]; }
  // Whether another record may be appended.
  [[nodiscard]] bool has_room(const Lane& lane) const {
    // However much is held for dead machines, small messages and statuses still move.
    return lane.out.size() < (&lane == lanes.data() ? std::max<std::size_t>(room, 4096) : room);
  }

  MachineId peer;
  std::array<Lane, 2> lanes;
  std::size_t room = 0;
  unsigned hops = 0;  // Of the route there; 0 for this machine itself.
};

class SessionUser {
 public:
  virtual ~SessionUser() = default;
  // Appends the records that wait for this machine. Returns whether any were left for lack of room.
  virtual bool fill(Session& session) = 0;
  // A user that finds the record malformed fails the reader, which starts the session again.
  virtual void on_record(Session& session, Lane& lane, Record type, Reader& in) = 0;
  virtual void on_reset(MachineId machine) = 0;
  // Hints that those calls will soon be made, perhaps with other bytes.
  virtual void expect_fill(MachineId machine) const = 0;
  virtual void expect_record(Record type, Reader in) const = 0;
};

class Sessions {
 public:
  Sessions(Context& context, const Routes& routes, Relay& relay, ExtraLinks& extra_links,
           SessionUser& user)
      : context_(context), routes_(routes), relay_(relay), extra_links_(extra_links), user_(user) {}

  // Asks for `fill` to be called by this time, or as soon after as there is a route.
  void wake(MachineId machine, Time time) {
    Time& due = entry_for(due_, machine).time;
    due = std::min(due, time);
    next_due_ = std::min(next_due_, time);
  }
  void serve();
  [[nodiscard]] Time next_due() const { return next_due_; }

  // Starts loading what `on_segment` will need.
  void expect_segment(Reader in) const;
  void on_segment(Reader in);
  void on_restart(MachineId machine);
  // Frees all that is held for a machine that has not been heard for a while.
  void abandon(MachineId machine);
  void tick();

  // Since when bytes have been sent to the machine with nothing coming back, or 0.
  [[nodiscard]] Time unanswered_since(MachineId machine) const {
    return machine < peers_.size() ? peers_[machine].unanswered_since : 0;
  }

 private:
  struct Peer {
    std::unique_ptr<Session> session;
    std::uint64_t generation = 0;  // Counts restarts of the session between the same two agents.
    std::uint64_t send_tag = 0;    // Hashes of the two identities.
    std::uint64_t receive_tag = 0;
    Time unanswered_since = 0;
    bool user_waits_for_room = false;
  };
  struct Due {
    Time time = kEndOfTime;
  };

  Session& open(MachineId machine);
  void reset(MachineId machine, std::uint64_t generation);
  bool fill(Session& session);
  bool deliver(Session& session, Lane& lane, Record type, Bytes body);
  void serve_self();
  void serve_peer(MachineId machine);
  bool transmit(Peer& peer, std::size_t lane_index);
  bool receive(Session& session, Lane& lane, const Lane::Piece& piece);
  void keep_references_in_bound();

  Context& context_;
  const Routes& routes_;
  Relay& relay_;
  ExtraLinks& extra_links_;
  SessionUser& user_;
  std::vector<Peer> peers_;
  std::vector<Due> due_;
  std::vector<MachineId> serving_;
  Time next_due_ = kEndOfTime;
  std::size_t stream_bytes_ = 0;
  std::size_t reassembly_bytes_ = 0;
  std::size_t next_to_trim_ = 0;
  std::size_t unfreed_ = 0;
  Time unfreed_until_ = 0;
  Buffer head_;
  Buffer looped_;
  Buffer early_;
};

}  // namespace hearsay
