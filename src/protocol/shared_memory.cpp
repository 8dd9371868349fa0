#include "protocol/shared_memory.hpp"

#include "base/error.hpp"
#include "protocol/epochs/numbers.hpp"
#include "protocol/membership/steward.hpp"
#include "protocol/record/record_file.hpp"

namespace hearsay {
namespace {

// A running agent refuses such a file, and a restart must not get round that: this machine's
// numbers may be below those that the worker drew on its last. After a boot they are above, by the
// clock.
Result<> check_arrivals(View view, const NodeOptions& options) {
  for (const WorkerEntry& worker : options.fleet.workers) {
    if (worker.machine != options.machine || worker.retired || worker.id >= view.column_count())
      continue;
    const Life life = view.life(worker.id);
    if (life.incarnation == 0 || life.machine == options.machine) continue;
    if (life.stay == worker.moves) {
      return fail(Errc::bad_config, "worker " + worker.name +
                                        " changed machine, so it needs moves = " +
                                        std::to_string(worker.moves + 1) + " or more");
    }
  }
  return {};
}

Result<SharedMemory> take_over(ViewHeader& header, const NodeOptions& options, Fleet fleet,
                               const LastNames& last_names) {
  const View view(reinterpret_cast<std::byte*>(&header));
  const Geometry& geometry = view.header->geometry;
  const auto changed = [](const std::string& setting, std::uint32_t was) {
    return fail(Errc::bad_config,
                setting + " was " + std::to_string(was) +
                    " when this machine's shared memory was made: to change it, stop the "
                    "machine's workers and remove its run folder");
  };
  if (geometry.max_message_bytes != options.fleet.settings.max_message_bytes)
    return changed("max_message_bytes", geometry.max_message_bytes);
  if (geometry.state.max_state_bytes != options.fleet.settings.max_state_bytes)
    return changed("max_state_bytes", geometry.state.max_state_bytes);
  if (view.header->record.load().entry == 0) {
    if (const Result<> counted = check_arrivals(view, options); !counted)
      return fail(counted.error());
  } else if (std::optional<Fleet> last = last_names()) {
    // The disk may lack entries that were in force, or have some that there was no room for.
    last->planned_machines = fleet.planned_machines;
    fleet = with_members(options.fleet, std::move(*last), options.machine);
  }
  return plan_memory(fleet, options.machine, &geometry, {.columns = view.column_count()})
      .map([&](const MemoryPlan& plan) {
        return SharedMemory{view, plan, std::move(fleet)};
      });
}

Result<SharedMemory> make(Host& host, const NodeOptions& options, Fleet fleet,
                          const FleetRecord& record) {
  const Result<MemoryPlan> plan =
      plan_memory(fleet, options.machine, nullptr,
                  {.may_go_back = record.entry == 0 || record.level < kLevel9});
  if (!plan) return fail(plan.error());
  host.remove_all();
  const Result<std::byte*> memory = host.map_view(View::memory(plan->geometry, 0));
  if (!memory) return fail(memory.error());
  auto& header = *reinterpret_cast<ViewHeader*>(*memory);
  header.fleet_id = options.fleet.id;
  header.boot_id = options.boot_id;
  header.namespace_offset = options.namespace_offset;
  header.machine = options.machine;
  header.geometry = plan->geometry;
  header.tenure.store({.identity = {.copy = options.seed | 1}});
  header.magic.store(kViewMagic);
  return SharedMemory{View(*memory), *plan, std::move(fleet)};
}

// Whether this disk has since served another run folder, whose numbers are higher.
bool is_left_over(const ViewHeader& header, Floor proposed) {
  const Tenure tenure = header.tenure.load();
  return tenure.identity.epoch != 0 && proposed.copy != tenure.identity.copy &&
         proposed.era > era_of(tenure.identity.epoch);
}

Result<Fleet> first_fleet(const NodeOptions& options, const FleetRecord& record) {
  const Fleet& file = options.fleet;
  Fleet fleet = record.entry != 0 ? with_members(file, members_of(record), options.machine) : file;
  const MachineEntry& own = *file.machine(options.machine);
  if (const std::string& name = fleet.machine(options.machine)->name; name != own.name) {
    return fail(own.joined ? Errc::evicted : Errc::bad_config,
                "the fleet record gives this machine's id to " + name);
  }
  return fleet;
}

Result<bool> can_take_over(const ViewHeader& header, const NodeOptions& options,
                           const Floors& floors) {
  const std::uint64_t magic = header.magic.load();
  // The magic, fleet and boot keep their places in every version.
  const bool ours = magic << 8 == kViewFamily << 8 && header.fleet_id == options.fleet.id &&
                    header.boot_id == options.boot_id;
  if (ours && magic != kViewMagic) {
    return fail(Errc::incompatible,
                "this machine's shared memory was made by another version: stop its workers and "
                "remove its run folder");
  }
  return ours && header.machine == options.machine && header.superseded.load() == 0 &&
         header.namespace_offset == options.namespace_offset &&
         !is_left_over(header, floors.proposed_here(options.machine));
}

}  // namespace

Result<SharedMemory> open_shared_memory(Host& host, const NodeOptions& options,
                                        const Floors& floors, const FleetRecord& record) {
  Result<Fleet> fleet = first_fleet(options, record);
  if (!fleet) return fail(fleet.error());
  const Result<std::byte*> memory = host.map_view(sizeof(ViewHeader));
  if (!memory) return fail(memory.error());
  auto& header = *reinterpret_cast<ViewHeader*>(*memory);
  return can_take_over(header, options, floors).and_then([&](bool can) {
    if (!can) return make(host, options, std::move(*fleet), record);
    return take_over(header, options, std::move(*fleet), [&] { return host.published_names(); });
  });
}

// A file that is only damaged does not keep an agent from starting.
Result<SharedMemory> rehearse_take_over(ViewHeader& header, const NodeOptions& options,
                                        const LastNames& last_names) {
  Floors floors;
  const Result<> loaded = floors.load(options.stored_record, options.fleet);
  if (!loaded && loaded.error().code == Errc::incompatible) return fail(loaded.error());
  auto stored = consensus::load_record_file(options.stored_fleet_record, options.fleet.id);
  if (!stored && stored.error().code == Errc::incompatible) return fail(stored.error());
  if (!stored) stored.emplace();
  if (stored->record.entry != 0) {
    const Result<> known = options.tuning.record.levels.check(stored->record.level, "this agent");
    if (!known) return fail(known.error());
  }
  const Result<bool> can = can_take_over(header, options, floors);
  if (!can) return fail(can.error());
  if (!*can) {
    return fail(Errc::bad_config,
                "the running agent's shared memory is of another fleet, machine, boot or clock, so "
                "a successor would evict its workers: stop that agent first");
  }
  return first_fleet(options, stored->record).and_then([&](Fleet&& fleet) {
    return take_over(header, options, std::move(fleet), last_names);
  });
}

}  // namespace hearsay
