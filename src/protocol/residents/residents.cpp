#include "protocol/residents/residents.hpp"

#include "base/error.hpp"

namespace hearsay {

Result<> Residents::admit(WorkerId worker) {
  ViewHeader& view = *context_.view.header;
  const Geometry& geometry = context_.plan.geometry;
  Latch<Grant>* latch = context_.view.grant(worker);
  if (latch == nullptr && view.residents.load() == kMaxResidents) {
    return fail(Errc::bad_config, "more than " + std::to_string(kMaxResidents) +
                                      " workers have been on this machine since it booted");
  }
  const Result<std::byte*> memory =
      context_.host.map_mailbox(worker, Mailbox::bytes(geometry, context_.columns));
  if (!memory) return fail(memory.error());
  const Mailbox mailbox(*memory, geometry);
  if (latch == nullptr) {
    latch = &view.grants[view.residents.load()];
    latch->store({.worker = worker});
    view.residents.fetch_add(1);
  }

  const bool fresh = mailbox.header->magic.load() != kMailboxMagic;
  if (fresh) {
    // Only the numbers that were drawn outlive a mailbox.
    const Grant old = latch->live();
    latch->store({.incarnation = old.incarnation,
                  .binding = old.binding,
                  .restarts = old.restarts,
                  .worker = worker,
                  .phase = old.phase == Phase::running ? Phase::crashed : old.phase});
    mailbox.header->magic.store(kMailboxMagic);
  }
  const auto place =
      std::ranges::lower_bound(all_, worker, {}, [](const auto& one) { return one->id; });
  Resident& resident =
      **all_.insert(place, std::make_unique<Resident>(context_, mailbox, *latch, fresh));
  resident.evicted_at = context_.now;
  entry_for(by_id_, worker) = &resident;
  return {};
}

Result<> Residents::follow_fleet() {
  const auto belongs = [&](WorkerId worker) {
    const WorkerEntry* entry = context_.fleet.worker(worker);
    return entry != nullptr && entry->machine == context_.self && !entry->retired;
  };
  // A worker that left while no agent ran may have messages under way.
  const ViewHeader& view = *context_.view.header;
  std::vector<WorkerId> workers;
  for (std::size_t index = 0; all_.empty() && index < view.residents.load(); ++index) {
    workers.push_back(view.grants[index].load().worker);
  }
  for (const WorkerEntry& entry : context_.fleet.workers) {
    if (belongs(entry.id)) workers.push_back(entry.id);
  }
  for (const WorkerId worker : workers) {
    if (find(worker) != nullptr) continue;
    if (Result<> admitted = admit(worker); !admitted) return admitted;
  }
  for (const auto& resident : all_) {
    // One that went away and came back while this machine was not told must start afresh.
    const bool moved =
        belongs(resident->id) && resident->grant().phase == Phase::running &&
        resident->grant().incarnation >> kMovesShift < context_.fleet.worker(resident->id)->moves;
    if (resident->grant().hosted && (moved || !belongs(resident->id))) resident->evict();
    if (belongs(resident->id)) resident->host(context_.fleet.worker(resident->id)->moves);
  }
  return {};
}

Result<> Residents::grow(std::size_t columns) {
  const Geometry& geometry = context_.plan.geometry;
  for (const auto& resident : all_) {
    const auto memory = context_.host.map_mailbox(resident->id, Mailbox::bytes(geometry, columns));
    if (!memory) return fail(memory.error());
  }
  const auto memory = context_.host.map_view(View::bytes(geometry, columns));
  if (!memory) return fail(memory.error());
  context_.columns = columns;
  for (const auto& resident : all_) resident->grow();
  return {};
}

void Residents::sweep() {
  std::erase_if(all_, [&](const std::unique_ptr<Resident>& resident) {
    const bool needed =
        resident->grant().hosted || !resident->outbox.listed().empty() ||
        resident->outbox.untaken() != 0 || resident->inbox.uses_disk() ||
        context_.now - resident->evicted_at < 2 * context_.fleet.settings.delivery_timeout.count();
    if (needed || context_.host.is_open(resident->id)) return false;
    by_id_[resident->id] = nullptr;
    context_.host.remove_mailbox(resident->id);
    return true;
  });
}

}  // namespace hearsay
