// The truth about what workers hold and publish, and the checks of keepers and fetches against it.
#pragma once

#include <set>

#include "sim/checks/answers.hpp"
#include "sim/checks/drop_watch.hpp"
#include "sim/world/fetch_process.hpp"

namespace hearsay::sim {

class States {
 public:
  States(Site& site, Tally& tally, Lives& lives, Health& health)
      : site_(site), timeline_(site.timeline), tally_(tally), lives_(lives), health_(health) {}

  // What programs do and are told. An unknown stamp lets go.
  void held(const Lifetime& keeper, WorkerId q, Stamp stamp);
  void published(const Lifetime& life, Stamp stamp, Bytes bytes);
  void copied(const Lifetime& life, Stamp stamp);
  // Its publisher has just found that it is not saved yet.
  void still_unsaved(const Lifetime& life, Stamp stamp, bool awaits_recovery);
  // Unknown if there is none.
  [[nodiscard]] Stamp last_version(WorkerId q) {
    return versions_[q].empty() ? Stamp{} : versions_[q].rbegin()->first;
  }
  void check_entries(const Lifetime& reader, const Message& message, const NewsSubjects& wanted);

  // The disk has lost some or all of its copies.
  void disk_lost(const Computer& computer) {
    Time& lost_at = disks_lost_at_[computer.index()];
    lost_at = std::max(lost_at, timeline_.now());
  }
  // The same, under a running agent, which learns of it only when it reads those blocks.
  void blocks_harmed(const Computer& computer, const CopyFile::Image& blocks);
  // The same, but only after its agent said that it was safe. Any number of those count as one.
  void disk_safely_emptied() { safely_emptied_at_ = timeline_.now(); }
  // Its whole file of copies, under a running agent.
  void file_replaced(const Computer& computer) { replaced_at_[computer.index()] = timeline_.now(); }
  // Between these, a clone counts as one lost disk, whatever else befalls it.
  void clone_made(const Computer& copy) { disks_lost_at_[copy.index()] = kEndOfTime; }
  void clone_ended(const Computer& copy) { disks_lost_at_[copy.index()] = timeline_.now(); }

  [[nodiscard]] std::size_t disks_lost_since(Time instant) const;

  void ask_keepers(const Questioner& asker, WorkerId q);
  // From now on, observers fetch and ask for keepers, until `stop_fetching`.
  void keep_fetching();
  void stop_fetching() { stopped_ = true; }
  // After each step of its agent.
  void notice_damage(const Computer& computer);
  void notice_drops(const Computer& computer);
  void notice_fleet(const Computer& computer);
  // Takes a snapshot, which must give each saved version or say that it may be out of reach.
  void require_none_denied(const Fleet& fleet);
  // Takes a snapshot of a fleet that has been at peace, and requires all that must have survived.
  void require_survivors(const Fleet& fleet, int repeats = 3);

 private:
  struct Held {
    Stamp stamp;
    Time since = 0;
    bool of_newest_known = false;  // Of the subject's incarnations.
    bool was_reached = false;      // When it was held.
    Time until = kEndOfTime;
  };
  struct Version {
    Bytes bytes;
    const Lifetime* life = nullptr;
    Time published_at = 0;
    std::size_t copies = 0;      // That its publisher was told exist,
    Time saved_at = kEndOfTime;  // and when.
    Time excused_at = kLongAgo;  // When it last awaited a recovery of the record.
  };
  struct Fetch {
    FetchProcess process;
    Incarnation incarnation = 0;
    Time began_at = 0;
  };
  struct Damage {
    std::set<WorkerId> subjects;  // Whose blocks were harmed.
    std::uint64_t found = 0;      // How many copies the agent has found so,
    Time found_at = kLongAgo;     // and when the last.
  };

  [[nodiscard]] bool is_reached(WorkerId q, Stamp stamp);
  void check_keeper(const Questioner& asker, WorkerId q, const Holder& keeper);
  void begin_fetch(Computer& computer);
  void check_fetched(const Computer& computer, const Fetch& fetch, const State& state);
  void check_nothing_missed(const Computer& asker, const Fetch& fetch, const State& state);
  [[nodiscard]] bool must_survive(const Version& version) const;
  void take_snapshot(const Fleet& fleet, const std::function<void(const State&)>& check);
  [[nodiscard]] std::size_t copies_just_found_damaged(WorkerId subject) const;

  Site& site_;
  Timeline& timeline_;
  Tally& tally_;
  Lives& lives_;
  Health& health_;
  std::map<WorkerId, std::map<std::pair<WorkerId, Incarnation>, std::vector<Held>>> holds_;
  std::map<WorkerId, std::map<Stamp, Version>> versions_;
  std::map<std::size_t, Fetch> fetches_;       // By computer.
  std::map<std::size_t, Time> disks_lost_at_;  // By computer.
  std::map<std::size_t, Time> replaced_at_;
  // By computer: the copies that a save takes there, from each time at which its agent read a file.
  std::map<std::size_t, std::map<Time, std::size_t>> copies_wanted_;
  Time safely_emptied_at_ = kLongAgo;
  std::map<std::pair<const Lifetime*, WorkerId>, Stamp>
      named_;  // The last rise that each was told of.
  std::set<const Lifetime*> told_of_cuts_;
  bool stopped_ = false;
  DropWatch drops_;
  std::map<std::size_t, Damage> damage_;  // By computer.
};

}  // namespace hearsay::sim
