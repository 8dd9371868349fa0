// A session with each other machine, which outlives any connection. It has three lanes, so that
// large messages do not hold up small ones, nor either urgent ones. A session may start again at
// any time, losing what was under way: nothing that a promise needs is kept in one.
#pragma once

#include "protocol/routing/extra_links.hpp"
#include "protocol/routing/relay.hpp"
#include "protocol/sessions/peer_modes.hpp"
#include "protocol/sessions/reassembly.hpp"
#include "protocol/sessions/resumption_pace.hpp"
#include "protocol/sessions/stream_memory.hpp"

namespace hearsay {

// The `Segment::tag` of what one agent sends another.
std::uint64_t tag_of(const Identity& from, const Identity& to);

class SessionUser {
 public:
  virtual ~SessionUser() = default;
  // Appends the records that wait for this machine. Returns whether any were left for lack of room.
  // With `only_channels`, nothing else has asked, and its state can stay out of the cache.
  virtual bool fill(Session& session, bool only_channels) = 0;
  // A user that finds the record malformed fails the reader, which starts the session again.
  virtual void on_record(Session& session, Lane& lane, Record type, Reader& in) = 0;
  virtual void on_reset(MachineId machine) = 0;
  // Hints that those calls will soon be made, perhaps with other bytes.
  virtual void expect_fill(MachineId machine) = 0;
  virtual void expect_record(MachineId machine, Record type, Reader in) = 0;
};

class Sessions {
 public:
  Sessions(Context& context, Routes& routes, Relay& relay, ExtraLinks& extra_links,
           SessionUser& user);

  // Asks for `fill` to be called by this time, or as soon after as there is a route.
  void wake(MachineId machine, Time time) {
    entry_for(peers_, machine).only_channels = false;
    wake_for_channels(machine, time);
  }
  // The same, for messages and statuses alone.
  void wake_for_channels(MachineId machine, Time time) {
    Time& due = entry_for(due_, machine).fill;
    due = std::min(due, time);
    next_due_ = std::min(next_due_, time);
  }
  // Between these two the user may append messages ahead of a `fill` that it has asked for. Null if
  // they must wait for that. The hints are for the first, and one follows what the other loads.
  Session* begin_early_fill(MachineId machine);
  void end_early_fill(Session& session) { memory_.note_filled(session, context_.now); }
  void expect_session(MachineId machine) const { Session::expect(session_with(machine)); }
  void expect_early_fill(MachineId machine) const {
    if (Session* session = session_with(machine)) session->small().expect_sending();
  }
  // What every acknowledgement is to say from now on.
  void give(const Credits& credits) { credits_ = credits; }
  // Every session that is due gets a `fill`, even once the slice is over.
  void serve();
  [[nodiscard]] Time next_due() const { return next_due_; }

  // What this machine's workers have sent each other since the last call.
  std::size_t take_looped_bytes() { return std::exchange(looped_bytes_, 0); }
  // Starts loading what `on_segment` will need.
  void expect_segment(Reader in) const;
  void on_segment(Reader in, bool has_queued);
  void on_restart(MachineId machine);
  // Frees all that is held for a machine that has not been heard for a while.
  void abandon(MachineId machine);
  // Sends again, at once, what is unacknowledged and may have been lost: what left through the
  // neighbour `via` for `destination`.
  void on_ways_lost(const std::function<bool(MachineId via, MachineId destination)>& may_be_lost);
  // Routes have changed, so sessions that get no answer try again soon.
  void on_ways_found();
  void tick();
  // The agent is stopping. Returns whether a machine that has a route has yet to acknowledge some
  // of what is not bulk, and asks it to.
  bool hurry();

  [[nodiscard]] bool has_route(MachineId machine) const {
    return machine == context_.self || routes_.hops(machine) != 0;
  }
  [[nodiscard]] const SharedTiming& timing() const { return timing_; }
  [[nodiscard]] PeerMode mode(MachineId machine) const { return modes_.mode(machine); }
  // While a way of working links leads to a machine, its silence is put down to overload.
  [[nodiscard]] Time excused_at(MachineId machine) const {
    return modes_.reachable_at(machine, context_.now);
  }
  // Since when bytes have been sent to the machine with nothing coming back, or 0.
  [[nodiscard]] Time unanswered_since(MachineId machine) const {
    return machine < peers_.size() && peers_[machine].unanswered_since != 0
               ? std::max(peers_[machine].unanswered_since, excused_at(machine))
               : 0;
  }
  // The offset in its small lane from which the machine owes an acknowledgement, if it does.
  [[nodiscard]] std::optional<std::uint64_t> unacknowledged_from(MachineId machine) const {
    Session* session = session_with(machine);
    if (session == nullptr || session->small().kept() == 0) return std::nullopt;
    return session->small().acked();
  }
  // Of its small lane.
  [[nodiscard]] Time lag(MachineId machine) const {
    Session* session = machine != context_.self ? session_with(machine) : nullptr;
    return session != nullptr ? session->small().lag(context_.now) : 0;
  }
  // Of the boot that the session is with. Routes may already know of a later one.
  [[nodiscard]] std::uint64_t epoch(MachineId machine) const {
    return machine < peers_.size() ? peers_[machine].epoch : 0;
  }
  // When a segment last came from the machine, or 0.
  [[nodiscard]] Time heard_at(MachineId machine) const {
    return machine < peers_.size() ? peers_[machine].heard_at : 0;
  }

 private:
  struct Peer {
    std::unique_ptr<Session> session;
    std::uint64_t generation = 0;  // Counts restarts of the session between the same two agents.
    std::uint64_t send_tag = 0;    // Hashes of the two identities.
    std::uint64_t receive_tag = 0;
    std::uint64_t epoch = 0;
    Time unanswered_since = 0;
    Time heard_at = 0;
    bool only_channels = false;  // Nothing else has asked for `fill` since the last.
    bool backs_off = false;      // An answer has been overdue since routes last changed.
  };
  // Sessions that share a slice.
  struct Rank {
    std::vector<MachineId> due;
    std::optional<MachineId> cut_at;  // The one that was being served when the last slice ended.
  };
  struct Due {
    Time fill = kEndOfTime;
    Time lanes = kEndOfTime;
  };

  [[nodiscard]] Session* session_with(MachineId machine) const {
    return machine < peers_.size() ? peers_[machine].session.get() : nullptr;
  }
  Session& open(MachineId machine);
  void prepare(Session& session, unsigned hops);
  void reset(MachineId machine, std::uint64_t generation);
  void set_timer(Session& session, Time earliest = 0);
  bool deliver(Session& session, Lane& lane, Record type, Bytes body);
  std::size_t expect_records(MachineId machine, Bytes rest) const;
  void serve_self();
  void loop_back();
  void review_modes();
  void serve(Rank& rank);
  void serve_peer(MachineId machine);
  bool transmit(Peer& peer, std::size_t lane_index);
  bool receive(Session& session, std::size_t lane_index, const Piece& piece);
  void serve_grants();
  void serve_waiter();
  void take_memory_back();
  void keep_references_in_bound();

  Context& context_;
  Routes& routes_;
  Relay& relay_;
  ExtraLinks& extra_links_;
  SessionUser& user_;
  SharedTiming timing_;
  StreamMemory memory_{context_.plan};
  Reassembly reassembly_;
  Credits credits_{};
  PeerModes modes_{context_.tuning.transport};
  ResumptionPace pace_;
  Time last_agents_beat_ = context_.view.header->pulse.live().beat;
  std::vector<Peer> peers_;
  std::vector<Due> due_;
  Rank usual_;
  Rank yielding_;
  bool lagging_yield_ = false;
  Time next_due_ = kEndOfTime;
  std::size_t turns_ = 0;
  std::size_t next_to_trim_ = 0;
  std::size_t unfreed_ = 0;
  Time unfreed_until_ = 0;
  std::size_t looped_bytes_ = 0;
  std::size_t most_received_ = 0;  // From one machine, since the last of those turns.
  Buffer head_;
  Buffer looped_;
  Buffer ranges_;
};

}  // namespace hearsay
