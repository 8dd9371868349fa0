// How often each check had something to judge. A check that never applies proves nothing.
#pragma once

#include <cstdint>

#include "base/metrics.hpp"

// clang-format off
#define HEARSAY_TALLIES(X) \
  X(faults) X(incarnations) X(messages) X(refusals) X(received) X(bound_to_arrive) X(timed) \
  X(news) X(exact_rows) X(inherited_failures) X(flushes) X(urgent) X(replies) X(waits) \
  X(dropped) X(expired_rows) X(made_up_pauses) X(claims) X(holders) X(readers) X(ages) \
  X(listed_for_state) X(reliable_holders) X(reliable_readers) X(calm_answers) \
  X(silences_in_view) X(holders_in_view) X(calm_answers_in_view) X(deaf_answers) X(keepers) \
  X(sides) X(on_evidence) \
  X(fresh_keepers) X(fetched) X(out_of_reach) X(survivors) X(entries) X(flagged) X(not_flagged) \
  X(causes) X(changes) X(runners_up) X(unheard) X(fresh_holders) X(last_readers) X(fresh_cells) \
  X(resumes) X(resumes_beside_old) X(saves_beside_new) X(evictions) X(delivered) \
  X(log_reads) X(log_trims) X(logs_too_large) X(log_failures) X(logs_harmed) \
  X(superseded) X(machines_joined) X(machines_left) X(workers_joined) X(ids_reused) \
  X(read_after_two_reuses) X(removals) X(joiners_fetched) X(witnesses_lost) X(exact_answers) \
  X(new_shapes) X(refused_take_overs)
// clang-format on

namespace hearsay::sim {

struct Tally {
#define HEARSAY_FIELD(name) std::uint64_t name = 0;
  HEARSAY_TALLIES(HEARSAY_FIELD)
#undef HEARSAY_FIELD
  Metrics agents;  // Summed over all of them.

  void add(const Metrics& metrics) {
#define HEARSAY_ADD(name, is_counter, help) \
  if (is_counter) agents.name += metrics.name;
    HEARSAY_METRICS(HEARSAY_ADD)
#undef HEARSAY_ADD
  }
  void add(const Tally& other) {
#define HEARSAY_ADD(name) name += other.name;
    HEARSAY_TALLIES(HEARSAY_ADD)
#undef HEARSAY_ADD
    add(other.agents);
  }
};

}  // namespace hearsay::sim
