#include "protocol/residents/resident.hpp"

namespace hearsay {
Resident::Resident(Context& context, const Mailbox& memory, Latch<Permit>& latch, bool fresh)
    : id(latch.live().worker),
      row(context, memory, fresh),
      testimony(context, id),
      context_(context),
      latch_(latch),
      permit_(latch.live()),
      request_seen_(permit_.request),
      ordinary(context, *this, memory, fresh) {
  ports_[0] = &ordinary;
  for (const Track track : memory.geometry.tracks().subspan(1)) {
    side_ports_.push_back(std::make_unique<Port>(context, *this, memory.on(track), fresh));
    ports_[index_of(track)] = side_ports_.back().get();
  }
  if (!side_ports_.empty()) {
    port(Track::urgent)->contacts.share_with(port(Track::reply)->contacts);
    port(Track::reply)->contacts.share_with(port(Track::urgent)->contacts);
  }
  grow();
  if (fresh) return;
  if (permit_.phase != Phase::running) row.stay_frozen(permit_.incarnation);
  has_earlier_queries_ = true;
  // The last agent may have told senders that this holds for good.
  stopping_ = mailbox.header->stopping.load() == permit_.incarnation;
  if (stopping_) mailbox.header->stop_seen.store(permit_.incarnation);
}

void Resident::grow() {
  for (Port* each : ports()) each->grow();
  row.grow();
}

void Resident::absorb_earlier_queries() {
  if (!std::exchange(has_earlier_queries_, false)) return;
  for (std::size_t column = 0; column < context_.columns; ++column) absorb_learnt(column);
}

bool Resident::absorb_learnt(std::size_t column) {
  return column < context_.columns &&
         row.raise(static_cast<WorkerId>(column), mailbox.learnt(column).load());
}

void Resident::save_permit() {
  latch_.store(permit_);
  for (Port* each : ports()) each->outbox.set_abandoned(!permit_.hosted);
  wake_for(kWakeAll);
}

std::optional<std::uint64_t> Resident::draw_number() const {
  const WorkerEntry* entry = context_.fleet.worker(id);
  const SerialRange range = context_.view.header->tenure.live().range;
  if (entry == nullptr || permit_.is_disputed || !context_.stays.may_start(id)) return std::nullopt;
  // The serial rises even from one stay to the next, since a `RingClaim` has only that.
  const std::uint64_t serial = std::max(range.first, serial_of(permit_.incarnation) + 1);
  const std::uint64_t number =
      std::max(permit_.incarnation + 1, incarnation_of(entry->moves, serial));
  const Moves stay = std::max(entry->moves, permit_.stay);
  // An agent that has restarted may lack the entry by which the last one drew.
  const bool has_era = permit_.incarnation != 0 && stay == permit_.stay &&
                       era_of(number) == era_of(permit_.incarnation);
  if (!has_era && !context_.stays.includes(id, stay, number)) return std::nullopt;
  return serial_of(number) < range.end ? std::optional(number) : std::nullopt;
}

bool Resident::wants_new_range() const {
  const SerialRange range = context_.view.header->tenure.live().range;
  return std::max(range.first, serial_of(permit_.incarnation)) >= range.renew_at ||
         least_era() > era_of(range.first);
}

bool Resident::knows_of_later_self() const {
  return permit_.incarnation != 0 &&
         serial_of(row.row().get(id).incarnation) >= context_.view.header->tenure.live().range.end;
}

bool Resident::knows_of_clone(std::uint64_t floor) const {
  if (resting_in != nullptr || !knows_of_later_self()) return false;
  const Incarnation heard = row.row().get(id).incarnation;
  return era_of(heard) <= floor && context_.stays.includes(id, permit_.stay, heard);
}

void Resident::take_number(Incarnation number) {
  if (permit_.incarnation != 0 && number != permit_.incarnation + 1) {
    NumberJumps jumps = mailbox.header->jumps.live();
    jumps.add({permit_.incarnation, number});
    mailbox.header->jumps.store(jumps);
  }
  permit_.incarnation = number;
}

// A supervisor may start a worker on another machine after each crash.
void Resident::take_over_streak() {
  const View& view = context_.view;
  const CrashRecord heard = view.health(id).peek().crashes;
  if (heard.streak == 0 || heard.incarnation >= first_incarnation_of(permit_.stay) ||
      view.id_at(id, heard.incarnation) != view.id_at(id, permit_.incarnation))
    return;
  permit_.crashes = heard;
  permit_.crashes.total = 0;
}

void Resident::end(Phase phase) {
  if (phase == Phase::crashed && permit_.phase == Phase::running) {
    if (permit_.crashes.total == 0) take_over_streak();
    // This agent may have been away since.
    permit_.crashes.add(permit_.incarnation,
                        std::max({seen_at_, alive_at_, context_.view.vitals(id).alive_at.load()}));
  }
  permit_.phase = phase;
  leave_queue();
  save_queue();
}

bool Resident::start(std::uint64_t request, bool may_have_clone) {
  // The successor reuses the buffers, so their last version must be in the store, if that works.
  if (seen.changes != mailbox.header->state.changes.load() || seen.awaits_store) return false;
  const std::optional<std::uint64_t> number = draw_number();
  if (!number || !context_.host.is_open(id)) return false;
  const Moves stay = std::max(context_.fleet.worker(id)->moves, permit_.stay);
  // A worker that has been on another machine meanwhile has left records there.
  const bool remembers = permit_.first_binding != 0 && stay == permit_.stay;
  if (has_queue() && (!remembers || mailbox.header->fresh_queue.load() != 0)) end_queue();
  if (may_have_clone && unread() != 0 && mailbox.header->only_sends.load() == 0) return false;
  row.thaw();
  if (permit_.incarnation != 0) ++permit_.restarts;
  // Other machines may have seen it elsewhere meanwhile, and cannot tell what an old count had.
  if (stay != permit_.stay) permit_.restarts = 0;
  if (!remembers) permit_.first_binding = *number;
  // One that was evicted may have had events since, which its unsent messages must carry.
  absorb([](WorkerId) {});
  // The last incarnation may have died between learning a stamp and flagging it.
  for (std::size_t column = 0; permit_.incarnation != 0 && column < context_.columns; ++column)
    absorb_learnt(column);
  const Stamp last = mailbox.header->stamp.load();
  trail.ended = remembers && last.incarnation == permit_.incarnation ? last.incarnation : 0;
  trail.end = {last.event, mailbox.header->sends.load()};
  permit_.request = request;
  permit_.stay = stay;
  take_number(*number);
  permit_.phase = Phase::running;
  take_queue(mailbox.header->only_sends.load() != 0 ? Role::only_sends : Role::receives_too);
  save_queue();
  return true;
}

bool Resident::has_new_urgent_stop() const {
  return mailbox.header->urgent_stopping.load() == permit_.incarnation &&
         mailbox.header->urgent_stop_seen.load() != permit_.incarnation;
}

bool Resident::life_changed() const {
  const MailboxHeader& header = *mailbox.header;
  if (header.request.load() != request_seen_) return true;
  const Incarnation current = permit_.incarnation;
  return permit_.phase == Phase::running &&
         (header.closed.load() == current || (!stopping_ && header.stopping.load() == current) ||
          has_new_urgent_stop() || (is_reading() && header.done_reading.load() == current));
}

bool Resident::take_sign_of_life() {
  const Time shown = std::clamp<Time>(mailbox.header->life.load(), 0, context_.now);
  // A successor's signs come after its request.
  const bool is_new = permit_.phase == Phase::running && shown > alive_at_ &&
                      mailbox.header->request.load() == permit_.request;
  if (is_new) alive_at_ = shown;
  return is_new || context_.now - testimony.vouched_until() >= 5 * kTick;
}

bool Resident::follow_life(bool look_for_death, bool may_have_clone) {
  if (!look_for_death && !life_changed()) return false;
  MailboxHeader& header = *mailbox.header;
  const Time shown = std::clamp<Time>(header.life.load(), 0, context_.now);
  request_seen_ = header.request.load();
  const bool requested = request_seen_ != permit_.request;
  const std::pair before(permit_.queue.phase, stopping_);
  const Incarnation incarnation = permit_.incarnation;
  const Phase phase = permit_.phase;

  if (phase == Phase::running) {
    if (!requested) alive_at_ = std::max(alive_at_, shown);
    // The lock is exclusive, so a new request means that its last holder is gone.
    const bool gone = requested || (look_for_death && context_.now - shown > 5 * kMillisecond &&
                                    !context_.host.is_open(id));
    if (const bool closed = header.closed.load() == permit_.incarnation; closed || gone) {
      absorb([](WorkerId) {});
      end(closed ? Phase::closed : Phase::crashed);
    } else if (look_for_death) {
      // Its process was there just now.
      seen_at_ = context_.now;
      alive_at_ = std::max(alive_at_, std::min(header.busy_until.load(), context_.now));
    }
  }
  if (permit_.phase == Phase::running) {
    if (!stopping_ && header.stopping.load() == permit_.incarnation) {
      stopping_ = true;
      header.stop_seen.store(permit_.incarnation);
      wake_for(kWakeAll);
    }
    if (has_new_urgent_stop()) {
      header.urgent_stop_seen.store(permit_.incarnation);
      wake_for(kWakeAll);
    }
    if (is_reading() && header.done_reading.load() == permit_.incarnation) {
      leave_queue();
      save_queue();
    }
  } else if (requested && permit_.hosted && start(request_seen_, may_have_clone)) {
    alive_at_ = shown;
    // A request can outlast its process by any time, and that process has not stalled.
    if (context_.now - shown > kLeastStall && !context_.host.is_open(id)) end(Phase::crashed);
  }
  if (look_for_death) fail_overdue_letters();
  return incarnation != permit_.incarnation || phase != permit_.phase ||
         before != std::pair(permit_.queue.phase, stopping_);
}

// The process may still be running, and reading, so nothing more is said about its queue.
void Resident::evict() {
  evicted_at = context_.now;
  permit_.hosted = false;
  if (permit_.phase != Phase::running) return end(permit_.phase);
  permit_.first_binding = 0;
  const bool has_crashed =
      !context_.host.is_open(id) && mailbox.header->closed.load() != permit_.incarnation;
  end(has_crashed ? Phase::crashed : Phase::closed);
}

void Resident::host(Moves moves) {
  if (permit_.hosted && permit_.moves == moves) return;
  if (permit_.stay != moves) permit_.crashes = {};
  permit_.hosted = true;
  permit_.moves = moves;
  save_permit();
}

void Resident::dispute(std::optional<MachineId> lister) {
  if (permit_.is_disputed == lister.has_value() && permit_.disputed_by == lister.value_or(0))
    return;
  permit_.is_disputed = lister.has_value();
  permit_.disputed_by = lister.value_or(0);
  save_permit();
}

void Resident::hold(Moves moves, MachineId holder) {
  if (permit_.is_held && permit_.moves == moves && permit_.held_by == holder) return;
  permit_.is_held = true;
  permit_.held_by = holder;
  permit_.moves = moves;
  save_permit();
}

void Resident::end_hold() {
  if (std::exchange(permit_.is_held, false)) save_permit();
}

bool Resident::note_moves(Moves moves) {
  if (std::exchange(permit_.moves, moves) == moves) return false;
  save_permit();
  return true;
}

Reception Resident::reception(Binding binding) const {
  if (permit_.first_binding == 0 || binding < permit_.first_binding || binding > permit_.binding) {
    return Reception::forgotten;
  }
  if (binding < permit_.binding || !has_queue()) return Reception::ended;
  return stopping_ ? Reception::stopping : Reception::open;
}

bool Resident::is_ending() const {
  const MailboxHeader& header = *mailbox.header;
  // One that only sends counts as stopping from its start.
  return header.done_reading.load() == permit_.incarnation ||
         (stopping_ && header.only_sends.load() == 0);
}

Life Resident::life() const {
  return {.incarnation = permit_.incarnation,
          .binding = permit_.binding,
          .alive_at = alive_at_,
          .machine_heard_at = context_.now,
          .unread = static_cast<std::uint32_t>(std::min<std::uint64_t>(unread(), 0xffffffff)),
          .restarts = permit_.restarts,
          .machine = context_.self,
          .phase = permit_.phase,
          .awaits_successor = awaits_successor(),
          .stay = permit_.stay};
}

Time Resident::busy_until() const {
  const Time until = mailbox.header->busy_until.load(std::memory_order_relaxed);
  if (permit_.phase != Phase::running || until <= context_.now) return 0;
  return std::min(until, context_.now + Worker::kLongestBusy.count());
}

void Resident::wake(const Waking& waking) {
  std::uint32_t reasons = std::exchange(wake_reasons_, 0);
  for (Port* each : ports_in_use()) reasons |= each->outbox.take_wake_reasons();
  if (reasons == 0) return;
  had_reasons_ = true;
  const bool is_pressed = std::exchange(is_pressed_, false);
  MailboxHeader& header = *mailbox.header;
  const std::uint32_t either_way = reasons | reasons << kWakeByBell;
  std::atomic_thread_fence(std::memory_order_seq_cst);
  const std::uint32_t wanted = header.worker_waits_for.load(std::memory_order_acquire) & either_way;
  if (wanted == 0) return;
  const bool is_ordinary =
      !is_pressed && (wanted & ~(kWakeArrivals | kWakeArrivals << kWakeByBell)) == 0;
  if (const Time until = header.sleeps_until.load(std::memory_order_relaxed);
      wanted >> kWakeByBell == 0 && until > context_.now &&
      until < (is_ordinary ? waking.ordinary_timer_by : waking.timer_by)) {
    return;
  }
  if (is_ordinary && woken_at_ >= waking.woken_since) {
    wake_reasons_ = reasons;
    return;
  }
  woken_at_ = context_.now;
  const std::uint32_t taken = header.worker_waits_for.fetch_and(~either_way) & either_way;
  ++context_.metrics.worker_wakeups;
  if ((taken & kWakeAll) != 0) {
    header.futex.fetch_add(1);
    context_.host.wake_futex(id, taken & kWakeAll);
  }
  if (taken >> kWakeByBell != 0) context_.host.ring_bell(id);
}

}  // namespace hearsay
