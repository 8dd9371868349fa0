#include "protocol/residents/contacts.hpp"

namespace hearsay {
namespace {

constexpr std::size_t kStepBeyondPlan = 64;

}  // namespace

Contacts::Contacts(const Context& context, const Mailbox& mailbox)
    : context_(context), mailbox_(mailbox), version_(mailbox.header->contacts_version.load() + 1) {
  mailbox_.own_slots = &slots_;
  grow();
  const std::size_t used =
      std::min<std::size_t>(mailbox.header->contacts_used.load(), context.columns + 1);
  // All that was used is allocated already, unless the worker has changed the count.
  owners_.assign(used > 1 && reserve(used) ? used : 1, kNobody);
  if (owners_.size() == 1) return;
  for (const std::span<std::byte> part : mailbox.contact_memory(0, used))
    mailbox.header->agent_redo.finish(part);
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    const auto worker = static_cast<WorkerId>(index);
    const ContactSlot slot = shown(worker).load();
    if (slot == 0 || slot >= owners_.size() || owners_[slot] != kNobody) continue;
    slots_[worker] = slot;
    owners_[slot] = worker;
  }
  for (std::size_t slot = 1; slot < owners_.size(); ++slot) {
    if (owners_[slot] == kNobody) draining_.push_back(static_cast<ContactSlot>(slot));
  }
  mailbox.header->contacts_version.store(version_);
}

Result<> Contacts::reserve(std::size_t count) {
  count = std::min(count, kContactSlots);
  if (count <= reserved_) return {};
  for (const std::span<std::byte> part : mailbox_.contact_memory(0, count)) {
    if (Result<> made = context_.host.allocate(part); !made) return made;
  }
  reserved_ = count;
  return {};
}

bool Contacts::is_retired(WorkerId worker) const {
  const WorkerEntry* entry =
      context_.view.is_member(worker) ? nullptr : context_.fleet.worker(worker);
  return entry != nullptr && entry->retired;
}

// An agent may be restarted with an older file, in which the worker is not retired yet.
bool Contacts::is_forgotten(WorkerId worker) const {
  return slots_[worker] == 0 && shown(worker).load() == kContactForgotten && is_retired(worker);
}

bool Contacts::add(WorkerId worker) {
  // A slot that has never been used is zero, and most of its pages need never be touched.
  const bool is_used = !free_.empty();
  if (!is_used) {
    const std::size_t slot = owners_.size();
    const std::size_t most = std::clamp(context_.plan.most_contacts, reserved_, kContactSlots);
    if (slot >= most) return false;
    if (const Result<> made =
            slot < reserved_ ? Result<>() : reserve(std::min(slot + kStepBeyondPlan, most));
        !made) {
      context_.warn("messages to and from worker " + std::to_string(worker) +
                    " wait for room in the run folder: " + made.error().message());
      return false;
    }
    owners_.push_back(kNobody);
    free_.push_back(static_cast<ContactSlot>(slot));
    mailbox_.header->contacts_used.store(slot + 1);
  }
  const ContactSlot slot = free_.back();
  free_.pop_back();
  for (const std::span<std::byte> part : mailbox_.contact_memory(slot, slot + (is_used ? 1 : 0)))
    std::ranges::fill(part, std::byte{});
  // A message was sent as its receiver retired. What that one had sent must still be refused.
  if (is_forgotten(worker)) {
    mailbox_.contact_at(slot).accepted.store({.binding = ~Binding{}, .mark = {~Incarnation{}, 0}});
  }
  owners_[slot] = worker;
  slots_[worker] = slot;
  shown(worker).store(slot, std::memory_order_release);
  return true;
}

void Contacts::take_back(bool worker_runs, const std::function<bool(WorkerId)>& release) {
  MailboxHeader& header = *mailbox_.header;
  // Only a running worker can answer. It has then also finished its predecessor's last write.
  if (!draining_.empty() && worker_runs && header.contacts_seen.load() == version_) {
    free_.insert(free_.end(), draining_.begin(), draining_.end());
    draining_.clear();
  }
  const ResidentTuning& tuning = context_.tuning.residents;
  const bool is_short = in_use() + tuning.spare_contacts > context_.plan.contacts &&
                        context_.columns + 1 > context_.plan.contacts;
  if (!worker_runs || !draining_.empty() || context_.now < look_at_ ||
      !(is_short || tuning.always_take_back_contacts)) {
    return;
  }
  look_at_ = context_.now + tuning.contacts_look_gap;
  bool any_retired = false;
  for (WorkerId& owner : owners_) {
    if (owner == kNobody || !is_retired(owner)) continue;
    any_retired = true;
    if (!release(owner)) continue;
    shown(owner).store(kContactForgotten);
    draining_.push_back(std::exchange(slots_[owner], 0));
    owner = kNobody;
  }
  if (any_retired) header.contacts_version.store(++version_);
}

}  // namespace hearsay
