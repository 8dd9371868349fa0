// A supervisor that fails workers over on a wrong guess, at the worst moment: through an agent that
// has just started, woken or been reconnected.
#pragma once

#include <list>
#include <set>

#include "sim/churn/estate.hpp"
#include "sim/churn/tenant.hpp"

namespace hearsay::sim {

class Usurper {
 public:
  // By computer: when it was last cut off, cloned or without a running agent.
  using Troubles = std::map<std::size_t, Time>;

  Usurper(Estate& estate, const std::list<Tenant>& tenants, Troubles& troubles, Tally& tally)
      : estate_(estate), tenants_(tenants), troubled_at_(troubles), tally_(tally) {}

  // Call before the tenants' own steps. Fails with `usurped` if a worker was taken that runs on a
  // machine with no trouble.
  void step(bool may_begin);
  // Whether it has taken that worker from a machine in trouble.
  [[nodiscard]] bool has_taken(const std::string& name) const { return taken_.contains(name); }

 private:
  struct Attempt {
    Joiner joiner;
    const Tenant* victim;
    Time opened_at;  // The victim.
    Time began;
  };

  void begin();
  [[nodiscard]] bool is_untouchable(const Tenant& tenant, Time since);
  [[nodiscard]] bool is_placed(const std::string& name, MachineId machine) const;

  Estate& estate_;
  const std::list<Tenant>& tenants_;
  Troubles& troubled_at_;
  Tally& tally_;
  std::optional<Attempt> attempt_;
  // Attempts whose victim got into trouble, and which may still be granted.
  std::set<std::pair<std::string, MachineId>> left_open_;
  std::set<std::string> taken_;
};

}  // namespace hearsay::sim
