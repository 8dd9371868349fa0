// The proposals that wait at a leader. None of them is in any entry of its record, so each goes
// into one entry at most, however often it is asked for.
#pragma once

#include <map>

#include "protocol/record/history.hpp"
#include "protocol/record/surroundings.hpp"

namespace hearsay::consensus {

class Docket {
 public:
  using Test = std::function<bool(const RecordChange&)>;

  Docket(const Surroundings& world, const History& history) : world_(world), history_(history) {}

  void on_petition(MachineId asker, Petition petition);
  // Call after the record has changed, before anything else. Also drops what is no longer asked.
  void prune();

  [[nodiscard]] bool is_empty() const { return petitions_.empty(); }
  [[nodiscard]] MachineList written_off() const;
  // Appends an entry's worth. Machines take turns at being first.
  void fill(std::vector<Proposal>& proposals, const Test& is_ready = {});
  [[nodiscard]] bool has_any(const Test& test) const;

 private:
  struct Waiting {
    Petition petition;
    Time since = 0;
  };

  void drop_decided(Petition& petition) const;

  const Surroundings& world_;
  const History& history_;
  std::map<MachineId, Waiting> petitions_;
  std::size_t count_ = 0;  // Of their proposals.
  MachineId last_served_ = 0;
};

}  // namespace hearsay::consensus
