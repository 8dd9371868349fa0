#include "bench/results/fetching.hpp"

namespace hearsay::bench {

void add_fetching(Summary& out, const Report& report) {
  FineHistogram fetches;
  std::uint64_t failed = 0;
  FineHistogram copies;
  std::uint64_t uncopied = 0;
  std::vector<double> snapshots_ms;
  std::uint64_t least_states = report.plan.founders();
  for (const Note& note : report.notes) {
    if (note.kind == Note::Kind::fetch_time) fetches.record(Duration(note.value));
    if (note.kind == Note::Kind::fetch_failed) ++failed;
    if (note.kind == Note::Kind::copies_time) copies.record(Duration(note.value));
    if (note.kind == Note::Kind::copies_missing) ++uncopied;
    if (note.kind == Note::Kind::snapshot_time)
      snapshots_ms.push_back(static_cast<double>(note.value) / 1e6);
    if (note.kind == Note::Kind::snapshot_states) least_states = std::min(least_states, note.value);
  }
  out["publish_bytes"] = report.plan.publish;
  out["fetches"] = fetches.total() + failed;
  out["fetches_failed"] = failed;
  out["fetch_p50_ms"] = rounded(fetches.quantile_ms(0.5, failed));
  out["fetch_p99_ms"] = rounded(fetches.quantile_ms(0.99, failed));
  out["copies_p50_ms"] = rounded(copies.quantile_ms(0.5, uncopied));
  out["copies_p99_ms"] = rounded(copies.quantile_ms(0.99, uncopied));
  if (snapshots_ms.empty()) return;
  std::ranges::sort(snapshots_ms);
  out["snapshot_p50_ms"] = rounded(snapshots_ms[snapshots_ms.size() / 2]);
  out["snapshot_max_ms"] = rounded(snapshots_ms.back());
  out["snapshot_least_states"] = least_states;
}

}  // namespace hearsay::bench
