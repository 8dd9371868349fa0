#include "protocol/membership/restoring.hpp"

#include "base/error.hpp"

namespace hearsay {
namespace {

// No host has such a name.
constexpr std::string_view kShelfName = "restored_workers";
constexpr const char* kShelfAddress = "nowhere.invalid:1";

}  // namespace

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

std::optional<RecordChange> hand_back(const FleetRecord& record, const RecordedWorker& worker,
                                      std::string_view old_home, bool is_joinable) {
  std::optional<RecordChange> best;
  for (const RecordedMachine& machine : record.machines) {
    const HandBackWorker change{worker.id, worker.revision, machine.id};
    const bool never_returns = !machine.joined || machine.name == kShelfName;
    if ((machine.name == old_home || (!best && never_returns)) && !refusal_of(record, change))
      best = change;
  }
  if (best || !is_joinable || record.machines.find(kShelfName) != nullptr) return best;
  const AddMachine shelf{{.name = std::string(kShelfName),
                          .address = kShelfAddress,
                          .listen = kShelfAddress,
                          .zone = record.machines.find(worker.machine)->zone,
                          .retired = true,
                          .written_off = true,
                          .joined = true,
                          .removed = true},
                         true};
  if (refusal_of(record, shelf)) return std::nullopt;
  return shelf;
}

}  // namespace hearsay
