#include "protocol/residents/residents.hpp"

#include "base/error.hpp"

namespace hearsay {

bool Residents::belongs(WorkerId worker) const {
  const WorkerEntry* entry = context_.fleet.worker(worker);
  return entry != nullptr && entry->machine == context_.self && !entry->retired;
}

// The worker's own place in the table of permits, or else a vacant one. The table must not be full.
Latch<Permit>* Residents::permit_for(WorkerId worker) const {
  if (Latch<Permit>* own = context_.view.permit(worker)) return own;
  ViewHeader& view = *context_.view.header;
  Latch<Permit>* vacant = context_.view.permit(kVacantPermit);
  Latch<Permit>* place = vacant != nullptr ? vacant : &view.permits.at(view.residents.load());
  place->store({.worker = worker});
  if (vacant == nullptr) view.residents.fetch_add(1);
  return place;
}

// All but the send blocks and the contacts, which follow the plan.
Result<> Residents::allocate(const Mailbox& mailbox, bool fresh) const {
  const auto allocate = [&](void* start, void* end) {
    return context_.host.allocate({static_cast<std::byte*>(start), static_cast<std::byte*>(end)});
  };
  Result<> made = allocate(mailbox.groups, mailbox.groups + blocks_for(context_.columns));
  if (made && fresh)
    made = allocate(mailbox.submissions, mailbox.submissions + context_.plan.send_blocks);
  if (fresh) mailbox.header->send_ring.store(context_.plan.send_blocks);
  if (made && fresh) made = allocate(mailbox.failures.data(), mailbox.tickets);
  if (made && fresh) made = allocate(mailbox.inbox, mailbox.contacts);
  for (const std::span<std::byte> empty_contact : mailbox.contact_memory(0, 1)) {
    if (made && fresh) made = context_.host.allocate(empty_contact);
  }
  return made;
}

Result<> Residents::fit_to_plan(Resident& resident) {
  const MemoryPlan& plan = context_.plan;
  resident.outbox.trim();
  return resident.contacts.reserve(plan.contacts).and_then([&] {
    return send_limits_.apply(resident, plan.send_blocks, plan.reserved_send_blocks);
  });
}

Result<> Residents::admit(WorkerId worker) {
  const Geometry& geometry = context_.plan.geometry;
  const Result<std::byte*> memory = context_.host.map_mailbox(worker, sizeof(MailboxHeader));
  if (!memory) return fail(memory.error());
  const Mailbox mailbox(*memory, geometry);
  const bool fresh = mailbox.header->magic.load() != kMailboxMagic;
  if (Result<> made = allocate(mailbox, fresh); !made) return made;
  Latch<Permit>* latch = permit_for(worker);

  if (fresh) {
    // Only the numbers that were drawn outlive a mailbox.
    const Permit old = latch->live();
    latch->store({.incarnation = old.incarnation,
                  .binding = old.binding,
                  .restarts = old.restarts,
                  .worker = worker,
                  .phase = old.phase == Phase::running ? Phase::crashed : old.phase});
    mailbox.header->state.has_buffers.store(geometry.state.has_buffers);
    if (!geometry.state.has_buffers)
      context_.host.release({mailbox.published(0), mailbox.published(2)});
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
  // A new agent takes over every mailbox. A worker that left meanwhile may have messages under way.
  const ViewHeader& view = *context_.view.header;
  for (std::size_t index = 0; index < view.residents.load(); ++index) {
    const WorkerId worker = view.permits[index].load().worker;
    if (worker == kVacantPermit || find(worker) != nullptr) continue;
    if (Result<> admitted = admit(worker); !admitted) return admitted;
  }
  if (Result<> named = context_.host.publish_names(context_.fleet); !named) return named;
  waiting_.clear();
  for (const WorkerEntry& entry : context_.fleet.workers) {
    if (belongs(entry.id) && find(entry.id) == nullptr) waiting_.push_back(entry.id);
  }
  replan(commitments());
  if (Result<> shared = share_memory(); !shared) {
    waiting_.clear();
    return shared;
  }
  if (!waiting_.empty()) {
    context_.warn(std::to_string(waiting_.size()) +
                  " new workers wait for the memory that messages under way still hold");
  }
  for (const auto& resident : all_) {
    // One that went away and came back while this machine was not told must start afresh.
    const bool moved =
        belongs(resident->id) && resident->permit().phase == Phase::running &&
        resident->permit().incarnation >> kMovesShift < context_.fleet.worker(resident->id)->moves;
    if (resident->permit().hosted && (moved || !belongs(resident->id))) resident->evict();
    if (belongs(resident->id)) resident->host(context_.fleet.worker(resident->id)->moves);
  }
  return {};
}

Commitments Residents::commitments() const {
  Commitments now{.columns = context_.columns, .max_columns = planned_for_.max_columns};
  const std::size_t in_plan = planned_contacts(retired_workers(context_.fleet), context_.columns);
  for (const auto& resident : all_) {
    now.departed += belongs(resident->id) ? 0 : 1;
    if (resident->contacts.reserved() > in_plan)
      now.contacts = std::max(now.contacts, resident->contacts.reserved());
    now.send_extents.push_back(send_limits_.extent(*resident, context_.plan.send_blocks));
  }
  return now;
}

void Residents::replan(const Commitments& commitments) {
  planned_for_ = commitments;
  // The fleet in force has been checked, so this cannot fail.
  context_.plan =
      plan_memory(context_.fleet, context_.self, &context_.plan.geometry, commitments).value();
  planned_for_.max_columns = context_.plan.max_columns;
  context_.view.header->groups_limit.store(context_.plan.groups_limit);
}

Result<> Residents::share_memory() {
  for (const auto& resident : all_) {
    if (Result<> applied = fit_to_plan(*resident); !applied) return applied;
  }
  // A worker may have extended its buffer just before it saw the limit.
  if (waiting_.empty() || !context_.plan.has_room || commitments() != planned_for_) return {};
  for (; !waiting_.empty() && all_.size() < kMaxResidents; waiting_.pop_back()) {
    const WorkerId worker = waiting_.back();
    Result<> admitted = find(worker) != nullptr ? Result<>() : admit(worker);
    if (admitted) admitted = fit_to_plan(*find(worker));
    if (!admitted) return admitted;
    find(worker)->host(context_.fleet.worker(worker)->moves);
  }
  return {};
}

Result<> Residents::make_room(std::size_t columns) {
  const MemoryPlan& plan = context_.plan;
  // First, so that each worker gives up send blocks before it can touch the new columns.
  for (const auto& resident : all_) {
    if (Result<> made = send_limits_.apply(*resident, plan.send_blocks, plan.reserved_send_blocks);
        !made) {
      return made;
    }
  }
  for (const auto& resident : all_) {
    const auto memory =
        context_.host.map_mailbox(resident->id, Mailbox::bytes(plan.geometry, columns));
    if (!memory) return fail(memory.error());
  }
  const auto memory = context_.host.map_view(View::bytes(plan.geometry, columns));
  if (!memory) return fail(memory.error());
  return context_.host.allocate({context_.view.arena, plan.matrix_bytes});
}

Result<> Residents::grow(std::size_t columns) {
  Commitments grown = commitments();
  grown.columns = columns;
  const MemoryPlan old_plan = context_.plan;
  replan(grown);
  if (Result<> made = make_room(columns); !made) {
    context_.plan = old_plan;
    return made;
  }
  context_.columns = columns;
  for (const auto& resident : all_) resident->grow();
  return {};
}

// The worker may return under an older fleet file, and must then draw no number again.
void Residents::forget(const Resident& resident) {
  Tenure tenure = context_.view.header->tenure.live();
  tenure.range.first = std::max(tenure.range.first, serial_of(resident.permit().binding) + 1);
  context_.view.header->tenure.store(tenure);
  by_id_[resident.id] = nullptr;
  send_limits_.forget(resident.id);
  if (resident.mailbox.header->drops.any.load() != 0)
    context_.host.spill_discard(resident.id | kArchiveStream, 0, true);
  context_.host.remove_mailbox(resident.id);
  context_.view.permit(resident.id)->store({.worker = kVacantPermit});
}

void Residents::sweep() {
  std::erase_if(all_, [&](const std::unique_ptr<Resident>& resident) {
    const bool needed =
        resident->permit().hosted || !resident->outbox.listed().empty() ||
        resident->outbox.untaken() != 0 || resident->uses_disk() ||
        context_.now - resident->evicted_at < 2 * context_.fleet.settings.delivery_timeout.count();
    if (needed || context_.host.is_open(resident->id)) return false;
    forget(*resident);
    return true;
  });
  for (const auto& resident : all_) resident->take_back_contacts();
  if (context_.now < retry_at_) return;
  // Once all is settled, extents can only move below the limit, where they cost nothing more.
  const auto over_limit = [&](std::uint32_t extent) { return extent > context_.plan.send_blocks; };
  const bool has_more_contacts = std::ranges::any_of(all_, [&](const auto& resident) {
    return resident->contacts.reserved() > std::max(planned_for_.contacts, context_.plan.contacts);
  });
  const bool settled = waiting_.empty() && planned_for_.departed == 0 && !has_more_contacts &&
                       std::ranges::none_of(planned_for_.send_extents, over_limit);
  if (!settled && commitments() != planned_for_) replan(commitments());
  if (const Result<> shared = share_memory(); !shared) {
    context_.warn(shared.error().message());
    retry_at_ = context_.now + kSecond;
  }
}

}  // namespace hearsay
