// Reserves the era that this machine's incarnations are drawn from, and votes on other machines'
// reservations. tests/model/incarnations.pml is the model of it.
//
// A reservation has three steps:
//   gathering  Ask the neighbours and the witnesses for the highest era that they remember.
//   storing    Propose an era above those, above the local record and above the wall clock, and
//              sync it to the local disk. A clock that is just behind the floor is waited for
//              first.
//   asking     Have a majority of the witnesses sync it too. One that remembers a higher era, or
//   the
//              same era from another copy of this machine, refuses, and a higher one is proposed.
#pragma once

#include "protocol/epochs/borrowed_witnesses.hpp"
#include "protocol/epochs/floors.hpp"
#include "protocol/links/links.hpp"

namespace hearsay {

class Reservation {
 public:
  // Says whether a copy of the machine other than this one was heard a moment ago.
  using HearsClone = std::function<bool(MachineId, std::uint64_t copy)>;

  Reservation(MachineContext& context, Links& links, Floors floors, HearsClone hears_clone);

  // Starts to reserve a new era, unless that is under way.
  void begin(std::uint64_t least_era = 0);
  // The numbers that were reserved, once, when they may be used.
  std::optional<SerialRange> take_range();
  // Whatever changes in it is stored within seconds.
  [[nodiscard]] Floors& floors() { return floors_; }
  [[nodiscard]] const Floors& floors() const { return floors_; }
  [[nodiscard]] std::uint64_t own_floor() const { return floors_.of(context_.self).era; }
  [[nodiscard]] std::vector<MachineId> waiting_for() const;
  [[nodiscard]] const MachineList* borrowed_witnesses() const { return borrowed_.all(); }

  // An agent was heard to run with this identity.
  void remember(MachineId machine, const Identity& identity);
  void on_open(Link& link);
  void on_close(const Link& link);
  void on_record(Link& link, Record type, Reader& in);
  // Appends the floors that the peer needs to the link's next frame, if any are owed. With them
  // go the moves that are known or listed here and are not in force, and `may_versions_lead`.
  void put_owed(Link& link);
  void tick();

  // Whether the fleet record is behind that of a machine that was asked, and so may have other
  // witnesses than those that count.
  std::function<bool()> awaits_record = [] { return false; };
  // By the link states.
  std::function<Identity(MachineId)> identity_of = [](MachineId) { return Identity{}; };
  // It has just joined, and has no workers. Any that comes has moved, and so outranks every number
  // that it had. So this machine waits only for most of the witnesses.
  bool is_newcomer = false;

 private:
  enum class Step : std::uint8_t { idle, gathering, storing, asking };
  enum class Verdict : std::uint8_t { recorded, too_low, in_use };

  // A machine that is asked for its floors or its vote, over a short-lived link.
  struct Peer {
    MachineId machine = 0;
    LinkId link = 0;
    Time retry_at = 0;
    bool gathered = false;  // It has answered, or could not be reached.
    bool has_answered = false;
    bool recorded = false;
  };
  // A vote that waits for this machine's disk.
  struct PendingVote {
    LinkId link = 0;
    std::uint64_t era = 0;
    std::uint64_t floors_version = 0;
  };

  [[nodiscard]] bool is_witness(MachineId machine) const;
  [[nodiscard]] Buffer moves_beyond_file() const;
  Peer* peer_on(const Link& link);
  void start_gathering();
  void prepare_to_vote();
  void end_errands();
  void put_floors(Link& link);
  void contact_peers();
  void share_write_offs();
  void advance();
  [[nodiscard]] bool has_enough_votes() const;
  [[nodiscard]] SerialRange won_range() const;
  [[nodiscard]] bool awaits_clock() const;
  void propose();
  void store();
  void on_stored(const Result<>& result);
  void vote(Link& link, std::uint64_t era);
  void answer(Link& link, std::uint64_t era, Verdict verdict);
  void on_verdict(Link& link, Reader& in);
  void on_listed_moves(MachineId machine, Reader& in);

  MachineContext& context_;
  Links& links_;
  Floors floors_;
  HearsClone hears_clone_;
  BorrowedWitnesses borrowed_{context_};

  Step step_ = Step::idle;
  bool wanted_ = false;        // Otherwise it is gathering only so that it may vote.
  bool has_gathered_ = false;  // Until it has, its own disk may be an old one, so it does not vote.
  bool gathers_all_ = false;   // Otherwise it is told only its own floor, and cannot vote.
  std::vector<Peer> peers_;
  std::uint64_t least_era_ = 0;
  std::uint64_t proposal_ = 0;
  std::uint64_t proposal_version_ = 0;  // The first version of `floors_` that has the proposal.
  Time clock_due_at_ = 0;  // A clock that has not reached the floor by then is not running.
  Time usable_at_ = 0;
  Time warn_at_ = 0;
  std::optional<SerialRange> range_;
  Time clone_first_heard_ = 0;
  Time clone_last_heard_ = 0;

  std::vector<PendingVote> pending_votes_;
  std::uint64_t storing_version_ = 0;  // 0 while the disk is idle.
  std::uint64_t tried_version_ = 0;
  Time stored_at_ = 0;
  std::uint64_t stays_version_ = 0;
  ListedMoves::List told_listed_;
  bool has_told_of_lead_ = false;
  bool floors_rose_ = false;
  Time floors_spread_at_ = 0;
};

}  // namespace hearsay
