// Holds the simulated agents to the chronicle, and keeps them proposing and asking.
#pragma once

#include "sim/checks/chronicle.hpp"
#include "sim/world/site.hpp"

namespace hearsay::sim {

class Records {
 public:
  explicit Records(Site& site) : site_(site) {}

  void watch(const Computer& computer);
  void after_step(const Computer& computer);
  void keep_asking();
  [[nodiscard]] Chronicle& chronicle() { return *chronicle_; }

  // The latest that a running agent has, of the latest founding, if any runs.
  [[nodiscard]] const FleetRecord* latest() const;
  // For a healed fleet: describes an agent that is behind another, or whose life is not admitted.
  [[nodiscard]] Complaint unsettled() const;
  // Whether more disks were lost or written off than the record survives.
  [[nodiscard]] bool may_need_recovery();
  // Whether an agent has a neighbour of another history.
  [[nodiscard]] bool has_rivals() const;
  // As the operator would, on a machine with the latest record.
  void recover();

 private:
  struct Watched {
    Time agent_started_at = 0;
    std::uint64_t mark = 0;
    std::optional<Chronicle::Asked> asked = {};
  };

  void note_write_offs();
  void note_if_repaired();
  [[nodiscard]] Computer* furthest(bool must_serve = false) const;

  Site& site_;
  std::unique_ptr<Chronicle> chronicle_;
  std::vector<Watched> watched_;                    // By computer.
  std::map<std::uint64_t, std::size_t> foundings_;  // How many were seen before each.
};

}  // namespace hearsay::sim
