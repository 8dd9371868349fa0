#include "protocol/residents/contacts.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kStepBeyondPlan = 64;
constexpr std::size_t kStepAfterStart = 512;
// For all of a machine's workers. A gigabyte takes a virtual machine seconds, and its start waits.
constexpr std::size_t kMostAllocatedAhead = 128 << 20;
// A channel that has found no place tries again well within this time.
constexpr Time kPlaceAwaitedFor = 5 * kSecond;

}  // namespace

Contacts::Contacts(Context& context, const Mailbox& mailbox)
    : context_(context), mailbox_(mailbox), version_(mailbox.port->contacts_version.load() + 1) {
  mailbox_.own_slots = &slots_;
  grow();
  const std::size_t used = std::min<std::size_t>(mailbox.port->contacts_used.load(), most_needed());
  // All that was used is allocated already, unless the worker has changed the count.
  owners_.assign(used > 1 && allocate(used) ? used : 1, kNobody);
  if (owners_.size() == 1) return;
  for (const std::span<std::byte> part : mailbox.contact_memory(0, used))
    mailbox.port->agent_redo.finish(part);
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    const auto worker = static_cast<WorkerId>(index);
    const ContactSlot slot = shown(worker).load();
    if (slot == kContactFolded && allocate_marks()) slots_[worker] = slot;
    if (slot == 0 || slot >= owners_.size() || owners_[slot] != kNobody) continue;
    slots_[worker] = slot;
    owners_[slot] = worker;
  }
  for (std::size_t slot = 1; slot < owners_.size(); ++slot) {
    if (owners_[slot] == kNobody) draining_.push_back(static_cast<ContactSlot>(slot));
  }
  mailbox.port->agent_redo.finish(std::as_writable_bytes(std::span(mailbox.marks, marked_)));
  mailbox.port->contacts_version.store(version_);
}

Result<> Contacts::reserve(std::size_t count, bool folds) {
  planned_ = std::min({count, context_.tuning.residents.most_contacts, places()});
  folds_ = folds || planned_ < count;
  const std::size_t workers = std::max<std::size_t>(context_.census.own_workers, 1);
  return allocate(can_grow() ? planned_
                             : std::min(planned_, kMostAllocatedAhead / kContactBytes / workers));
}

// Otherwise first messages would pay for it. If this fails, they say so.
void Contacts::allocate_more() {
  if (!is_all_allocated() && !context_.turn.is_behind(context_.now))
    std::ignore = allocate(std::min(reserved_ + kStepAfterStart, planned_));
}

std::size_t Contacts::most() const {
  const MemoryPlan& plan = context_.plan;
  if (!folds_) return std::clamp(plan.most_contacts, reserved_, places());
  if (!can_grow()) {
    const std::size_t all = plan.contacts_to_lend + context_.tuning.residents.more_contacts_to_lend;
    const std::size_t to_others = context_.contacts_lent - std::min(context_.contacts_lent, lent());
    return std::min(planned_ + all - std::min(all, to_others), places());
  }
  const std::size_t for_both = 2 * plan.most_side_contacts;
  const std::size_t own = for_both - std::min(for_both, sibling_->reserved_);
  return std::max(planned_, std::min({reserved_ + plan.spare_side_contacts, own,
                                      context_.tuning.residents.most_contacts, most_needed()}));
}

bool Contacts::allocate_marks() {
  if (marked_ != slots_.size() &&
      context_.host.allocate(std::as_writable_bytes(std::span(mailbox_.marks, slots_.size()))))
    marked_ = slots_.size();
  return marked_ == slots_.size();
}

Result<> Contacts::allocate(std::size_t count) {
  count = std::min(count, places());
  if (count <= reserved_) return {};
  for (const std::span<std::byte> part : mailbox_.contact_memory(reserved_, count)) {
    if (Result<> made = context_.host.allocate(part); !made) return made;
  }
  reserved_ = count;
  return {};
}

// A step of places from that one on.
Result<> Contacts::allocate_beyond(std::size_t slot) {
  const std::size_t before = reserved_;
  if (Result<> made = allocate(std::min(slot + kStepBeyondPlan, most())); !made) return made;
  if (std::size_t& spare = context_.plan.spare_side_contacts; can_grow()) {
    spare -= std::min(spare, reserved_ - before);
  } else {
    context_.contacts_lent += std::min(lent(), reserved_ - before);
  }
  return {};
}

void Contacts::note_awaited() { awaited_until_ = context_.now + kPlaceAwaitedFor; }

bool Contacts::is_retired(WorkerId worker) const {
  const WorkerEntry* entry =
      context_.view.is_member(worker) ? nullptr : context_.fleet.worker(worker);
  // The view can have the column's next owner before the fleet in force does.
  return entry != nullptr && entry->retired && entry->reuses >= context_.view.owner(worker).reuses;
}

// An agent may be restarted with an older file, in which the worker is not retired yet.
bool Contacts::is_forgotten(WorkerId worker) const {
  return was_taken_back(worker) && is_retired(worker);
}

// It lies above all that the column's retired owners can have sent, and only rises.
Accepted Contacts::floor_of(WorkerId worker) const {
  const ColumnOwner owner = context_.view.owner(worker);
  if (owner.successors_first != 0) return {.mark = {owner.successors_first, 0}};
  if (is_retired(worker)) return {.binding = ~Binding{}, .mark = {~Incarnation{}, 0}};
  return {.mark = {context_.view.shared_owner(worker).floor(), 0}};
}

Accepted Contacts::accepted_from(WorkerId worker) const {
  return was_taken_back(worker) ? floor_of(worker) : mailbox_.contact(worker).accepted.load();
}

bool Contacts::add(WorkerId worker) {
  // A slot that has never been used is zero, and most of its pages need never be touched. In a
  // pool, an agent may have died while it gave one back.
  const bool is_used = !free_.empty() || marked_ != 0;
  if (free_.empty()) {
    const std::size_t slot = owners_.size();
    if (slot >= most()) {
      note_awaited();
      return false;
    }
    if (const Result<> made = slot < reserved_ ? Result<>() : allocate_beyond(slot); !made) {
      context_.warn("messages to and from worker " + std::to_string(worker) +
                    " wait for room in the run folder: " + made.error().message());
      return false;
    }
    owners_.push_back(kNobody);
    free_.push_back(static_cast<ContactSlot>(slot));
    mailbox_.port->contacts_used.store(slot + 1);
  }
  const ContactSlot slot = free_.back();
  free_.pop_back();
  // A place that has been used is cleared whole, and has long left the cache.
  if (!free_.empty()) {
    for (const std::span<std::byte> part : mailbox_.contact_memory(free_.back(), free_.back() + 1))
      prefetch_to_write(part.data(), part.size());
  }
  for (const std::span<std::byte> part : mailbox_.contact_memory(slot, slot + (is_used ? 1 : 0)))
    std::ranges::fill(part, std::byte{});
  if (was_taken_back(worker)) mailbox_.contact_at(slot).accepted.store(floor_of(worker));
  if (slots_[worker] == kContactFolded) {
    // The worker may be using its own `Redo`.
    Redo& redo = mailbox_.port->agent_redo;
    mailbox_.marks_of(worker).live().unfold(
        {mailbox_.sendings[slot], mailbox_.arrivals[slot], mailbox_.rarities[slot], redo, redo});
  }
  owners_[slot] = worker;
  slots_[worker] = slot;
  shown(worker).store(slot, std::memory_order_release);
  ++added_;
  context_.has_pressed_contacts |= is_pressed();
  return true;
}

// The lowest places are used first, so that those beyond a smaller plan come free for good.
void Contacts::free_drained() {
  free_.insert(free_.end(), draining_.begin(), draining_.end());
  draining_.clear();
  std::ranges::sort(free_);
  for (;
       folds_ && owners_.size() > planned_ && !free_.empty() && free_.back() + 1U == owners_.size();
       free_.pop_back())
    owners_.pop_back();
  std::ranges::reverse(free_);
  const std::size_t needed = std::max({owners_.size(), planned_, spoken_for_ + 1});
  if (!folds_ || needed >= reserved_) return;
  mailbox_.port->contacts_used.store(owners_.size());
  for (const std::span<std::byte> part : mailbox_.contact_memory(needed, reserved_))
    context_.host.release(part);
  if (can_grow()) {
    context_.plan.spare_side_contacts += reserved_ - needed;
  } else {
    context_.contacts_lent -= std::min(context_.contacts_lent, reserved_ - needed);
  }
  reserved_ = needed;
}

// Says whether no process has the mailbox. The next touches no contact before this agent starts it,
// and must then not finish its predecessor's last write in a place that has gone to another.
bool Contacts::take_over_from_worker(WorkerId worker) {
  if (context_.host.is_open(worker)) return false;
  Redo& redo = mailbox_.port->worker_redo;
  for (const std::span<std::byte> part : mailbox_.contact_memory(0, owners_.size())) {
    if (redo.finish(part)) redo.target.store(0);
  }
  return true;
}

std::size_t Contacts::take_back(const Permit& permit,
                                const std::function<bool(WorkerId, bool)>& release) {
  PortHeader& header = *mailbox_.port;
  const bool worker_runs = permit.phase == Phase::running;
  const bool is_alone = !worker_runs && is_awaited() && take_over_from_worker(permit.worker);
  // Only a running worker can answer. It has then also finished its predecessor's last write.
  if (draining_.empty() ? folds_ && reserved_ > std::max(owners_.size(), planned_)
                        : is_alone || (worker_runs && header.contacts_seen.load() == version_))
    free_drained();
  const ResidentTuning& tuning = context_.tuning.residents;
  const bool folds = tuning.always_fold_contacts ||
                     (folds_ && (2 * in_use() > planned_ || reserved_ > planned_ || is_awaited()));
  const bool is_short =
      in_use() + tuning.spare_contacts > planned_ && context_.columns + 1 > planned_;
  if (!(worker_runs || is_alone) || !draining_.empty() || (is_look_early() && !is_pressed()) ||
      !(folds || is_short || tuning.always_take_back_contacts)) {
    return 0;
  }
  added_ = 0;
  const bool can_fold = folds && allocate_marks();
  bool any_retired = false;
  Lookahead ahead(can_fold ? owners_.size() : 0, [&](std::size_t slot) {
    const StoredWorker owner = owners_[slot];
    if (owner == kNobody) return;
    prefetch(&mailbox_.sendings[slot]);
    prefetch(&mailbox_.arrivals[slot]);
    prefetch(&mailbox_.rarities[slot]);
    prefetch_line(&mailbox_.peers(owner).reported[owner % kBlockCells]);
    prefetch_to_write(&shown(owner), 1);
    prefetch_to_write(&mailbox_.marks[owner], sizeof(MarksRegister));
  });
  for (StoredWorker& owner : owners_) {
    ahead.advance();
    if (owner == kNobody) continue;
    // The next owner's messages can come before its entry does.
    const bool is_gone = is_retired(owner) && accepted_from(owner).mark <= floor_of(owner).mark;
    any_retired |= is_gone;
    if (!(is_gone || can_fold) || !release(owner, is_gone)) continue;
    if (!is_gone) {
      const ContactMarks marks =
          ContactMarks::of(mailbox_.contact(owner), mailbox_.reported(owner).load());
      if (marks.has_failed != 0) header.drops.begin();
      context_.metrics.outcomes_merged += marks.is_blurred;
      mailbox_.marks_of(owner).store(marks);
    }
    shown(owner).store(is_gone ? kContactForgotten : kContactFolded);
    draining_.push_back(std::exchange(slots_[owner], is_gone ? 0 : kContactFolded));
    owner = kNobody;
  }
  if (!is_look_early()) look_at_ = context_.now + tuning.contacts_look_gap;
  if (any_retired || !draining_.empty()) header.contacts_version.store(++version_);
  return owners_.size();
}

}  // namespace hearsay
