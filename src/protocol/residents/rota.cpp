#include "protocol/residents/rota.hpp"

namespace hearsay {
namespace {

// While the agent sends in slots no other worker rings, so one that is busy may rest only seldom.
constexpr Time kQuietBeforeRest = kSecond;
constexpr std::size_t kTicksBetweenVisits = kSecond / kTick;
// A worker that waits shows life every 100 ms.
constexpr Time kSignOverdue = 6 * kTick;

bool has_work(Port* port) {
  const PortHeader& header = *port->mailbox.port;
  return port->outbox.untaken() != 0 || port->outbox.bytes() != 0 ||
         !port->outbox.listed().empty() || port->outbox.table().size() != 0 || header.heard.any() ||
         header.refused_since.load() != 0 || header.drops.purges.load() != Purges::Orders{} ||
         port->gaps.has_logged() || port->grants.has_accounts() || port->contacts.is_awaited() ||
         !port->contacts.is_all_allocated() || port->sweeper.can_advance() ||
         port->inbox.uses_disk() || port->inbox.spilled_bytes() != 0;
}

// Whether it has done anything for which it need not ring, or has been stopped on its way to ring.
bool has_stirred(const Resident& resident) {
  const MailboxHeader& header = *resident.mailbox.header;
  return header.agent_waits_for.load() == 0 || resident.has_unabsorbed() ||
         resident.seen.changes != header.state.changes.load() || resident.testimony.needs_recall();
}

bool has_work(const Resident& resident) {
  const MailboxHeader& header = *resident.mailbox.header;
  return has_stirred(resident) || !resident.permit().hosted || resident.life_changed() ||
         header.request.load() != resident.permit().request || resident.awaits_waking() ||
         resident.unread() != 0 || header.flushes.load() != 0 || resident.seen.untaken.known() ||
         resident.seen.troubled_since != kEndOfTime || resident.knows_of_later_self() ||
         std::ranges::any_of(resident.ports_in_use(), [](Port* port) { return has_work(port); });
}

}  // namespace

void Resident::stir() { resting_in->stir(*this); }

void Rota::activate(Resident& resident) {
  resident.resting_in = nullptr;
  active_.push_back(&resident);
  has_resting_ = active_.size() != all_.size();
}

void Rota::stir(Resident& resident) {
  resident.busy_at = context_.now;
  activate(resident);
}

void Rota::turn_to_all() {
  active_.clear();
  active_.reserve(all_.size());
  for (const auto& resident : all_) activate(*resident);
  has_resting_ = false;
}

void Rota::hear(const Rings& rings) {
  if (!has_resting_ || rings.none()) return;
  if (rings[kRingOfAnyone]) return turn_to_all();
  for (WorkerId first = 0; first < kNamedRings; ++first) {
    if (!rings[ring_of(first)]) continue;
    for (std::size_t worker = first; worker < by_id_.size(); worker += kNamedRings) {
      if (by_id_[worker] != nullptr) by_id_[worker]->stir_if_resting();
    }
  }
}

void Rota::begin_tick() {
  is_in_tick_ = true;
  if (!has_resting_) return;
  if (all_.size() - active_.size() <= context_.tuning.residents.most_resting_in_ticks)
    return turn_to_all();
  glanced_at_ = context_.now;
  std::size_t turn = ++ticks_;
  glance_at_each([&](Resident& resident) {
    const bool has_turn = ++turn % kTicksBetweenVisits == 0;
    if (resident.resting_in == nullptr) return;
    const bool may_have_died = resident.permit().phase == Phase::running &&
                               resident.mailbox.header->life.load() < context_.now - kSignOverdue;
    if (has_turn || may_have_died || has_stirred(resident)) activate(resident);
  });
}

void Rota::end_turn() {
  if (!std::exchange(is_in_tick_, false)) return;
  const auto is_quiet = [&](const Resident* one) {
    return context_.now - one->busy_at >= kQuietBeforeRest;
  };
  for (const Resident* resident : active_) {
    if (!is_quiet(resident)) continue;
    resident->mailbox.header->agent_waits_for.store(kRingForSends | kRingForRest | kRingForRoom,
                                                    std::memory_order_relaxed);
  }
  // Pairs with the fence in `Endpoint::take_ring`.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  std::erase_if(active_, [&](Resident* resident) {
    if (is_quiet(resident) && has_work(*resident)) resident->busy_at = context_.now;
    if (is_quiet(resident)) resident->resting_in = this;
    return resident->resting_in != nullptr;
  });
  has_resting_ = active_.size() != all_.size();
}

}  // namespace hearsay
