// Neighbours tell each other how far their records go, and pull what they lack, one piece at a time
// and from one of them at a time. Nothing is sent while the record stands still.
#pragma once

#include <map>

#include "protocol/record/history.hpp"
#include "protocol/record/surroundings.hpp"

namespace hearsay::consensus {

// Whether a record at that position should replace this one.
bool outranks(const Position& position, const FleetRecord& record);
// Whether `later` is of a second history, though it has the same lineage.
bool is_another_branch(const FleetRecord& record, const FleetRecord& later);

class Spreading {
 public:
  // What a pull has brought. It may be out of date by the time it is taken.
  struct Arrival {
    std::optional<FleetRecord> record;
    std::vector<std::pair<RecordEntry, Blob>> entries;
  };

  Spreading(Surroundings& world, const History& history)
      : world_(world), history_(history), told_(history.record().entry) {}

  void on_open(LinkId link, MachineId machine);
  void on_close(LinkId link);
  // False if it is malformed.
  bool on_tidings(LinkId link, Tidings tidings);
  Arrival take_arrival() { return std::exchange(arrival_, {}); }
  // Call once the arrival is applied.
  void update();

  // Whether it lacks an entry that a neighbour had when it first told of any.
  [[nodiscard]] bool is_behind() const;
  // While this agent has none: whether a neighbour has lately said that it has a record, and has
  // not taken that back. Its link may have closed since.
  [[nodiscard]] bool has_heard_of_record() const;
  // With fewer than three witnesses: whether that machine has told of this very record.
  [[nodiscard]] bool is_level_with(MachineId machine) const;
  // Only neighbours tell unasked.
  void ask_if_level(const MachineList& machines);
  void on_reply(MachineId machine, const Reply& reply);
  // The machines whose records are of another history, and that have a link or just had one.
  [[nodiscard]] std::size_t rivals() const;
  // Those that it has met in this lineage. Their links may have closed since.
  [[nodiscard]] const Rivals& rivals_met() const { return rivals_met_; }

 private:
  struct Neighbour {
    MachineId machine = 0;
    Position position = {};
    EntryNumber first_told = 0;
    // The lineage that this agent had when the two were found to differ, or 0.
    std::uint64_t rival_of = 0;
  };
  struct Parted {
    Neighbour neighbour;
    Time at = 0;
  };
  struct Snapshot {
    EntryNumber entry = 0;
    Blob bytes = {};
    Time used_at = 0;
  };

  bool on(LinkId link, const Position& position);
  bool on(LinkId link, const Pull& pull);
  bool on(LinkId link, Entries& piece);
  bool on(LinkId link, const Part& part);
  bool on(LinkId link, const Drafted& drafted);
  [[nodiscard]] bool is_source(const Neighbour& neighbour) const;
  [[nodiscard]] bool is_rival(const Neighbour& neighbour) const;
  void note_rival(Neighbour& neighbour);
  void tell_position(LinkId link);
  void pull();

  Surroundings& world_;
  const History& history_;
  const FleetRecord& record_ = history_.record();
  std::map<LinkId, Neighbour> neighbours_;
  EntryNumber told_;
  std::map<MachineId, Time> heard_of_record_at_;
  std::map<MachineId, Position> last_told_;  // For `is_level_with`. It outlasts links.
  std::optional<Query> level_query_;
  Time level_asked_at_ = kLongAgo;
  Rivals rivals_met_;
  std::map<MachineId, Parted> parted_rivals_;

  bool may_be_behind_ = false;
  LinkId source_ = 0;
  bool is_pulling_ = false;
  Time pulled_at_ = 0;
  Time patience_ = kRetryGap / 2;  // After so long, another source is tried.
  Snapshot incoming_;              // From the source.
  Snapshot outgoing_;              // It stands still while the record moves on.
  Arrival arrival_;
};

}  // namespace hearsay::consensus
