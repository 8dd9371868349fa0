#include "protocol/membership/restoring.hpp"

#include "base/error.hpp"

namespace hearsay {

Result<> check_was(const FleetRecord& record, const RecordedWorker& worker, std::uint64_t id,
                   std::uint64_t lineage) {
  const auto then = std::ranges::find(record.ancestors, lineage, &Ancestor::lineage);
  const bool is_ancestor = then != record.ancestors.end();
  const bool has_id = worker.public_id() == id;
  // One history gives no id out twice.
  if (has_id && is_ancestor && worker.added <= then->last) return {};
  const EntryNumber born_in = worker.born / kLineageSpan;
  const bool is_later =
      is_ancestor ? born_in > then->last / kLineageSpan : born_in == record.entry / kLineageSpan;
  return fail(!is_later && (has_id || worker.is_restored) ? Errc::out_of_reach
                                                          : Errc::unknown_worker);
}

std::optional<HandBackWorker> hand_back(const FleetRecord& record, const RecordedWorker& worker,
                                        std::string_view old_home) {
  std::optional<HandBackWorker> best;
  for (const RecordedMachine& machine : record.machines) {
    const HandBackWorker change{worker.id, worker.revision, machine.id};
    if (machine.written_off && (!best || machine.name == old_home) && !refusal_of(record, change))
      best = change;
  }
  return best;
}

}  // namespace hearsay
