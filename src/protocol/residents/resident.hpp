// A worker of this machine as its agent sees it, through all of its incarnations.
#pragma once

#include "protocol/control/rounds.hpp"
#include "protocol/holders/trail.hpp"
#include "protocol/residents/port.hpp"

namespace hearsay {

// How far the agent has taken in what a worker holds and publishes.
struct SeenState {
  std::optional<std::uint64_t> changes;  // Empty until this agent has looked at every hold.
  std::array<Stamp, 2> taken;            // From each buffer.
  Stamp untaken;                         // The newest version that found no room in the store.
  std::uint16_t published_after = 0;     // So many recoveries of the record, at the latest.
  bool awaits_store = false;             // It is known, and the disk neither fails nor hangs.
  Impasse trouble;  // For health reports: what has held up its saves for seconds.
  Time troubled_since = kEndOfTime;
};

class Rota;

class Resident {
 public:
  Resident(Context& context, const Mailbox& memory, Latch<Permit>& latch, bool fresh);
  void grow();
  // Takes in what queries taught the worker under the last agent. Call once every worker is listed,
  // since what that supersedes is remembered by who knew it.
  void absorb_earlier_queries();

  // Takes in the worker's own events, and calls `on_raise(column)` for what its queries taught it.
  template <class OnRaise>
  void absorb(OnRaise on_raise) {
    if (const Stamp own = mailbox.header->stamp.load();
        own.incarnation == permit_.incarnation && own != std::exchange(absorbed_, own)) {
      row.raise(id, own);
    }
    mailbox.drain(mailbox.header->learnt, &IdGroup::newly_learnt, context_.columns,
                  [&](std::size_t column) {
                    if (absorb_learnt(column)) on_raise(static_cast<WorkerId>(column));
                  });
  }
  void expect_absorb() const {
    prefetch_line(&mailbox.header->stamp);
    prefetch_line(&mailbox.header->learnt);
    row.latest().expect(id);
  }

  // These two start loading what a tick reads of one that rests. The second follows the first.
  void expect_glance() const {
    prefetch(&testimony);
    prefetch_line(&resting_in);
    prefetch_line(&seen);
    prefetch(&permit_);
    prefetch_line(&absorbed_);
    prefetch_line(&ordinary.contacts.mailbox().header);
    prefetch_line(&ordinary + 1);
  }
  void expect_signs() const {
    const MailboxHeader& header = *mailbox.header;
    prefetch_line(&header.request);
    prefetch_line(&header.life);
    prefetch_line(&header.agent_waits_for);
    prefetch_line(&header.learnt);
    prefetch_line(&header.state.changes);
  }

  [[nodiscard]] bool has_unabsorbed() const {
    const Stamp own = mailbox.header->stamp.load();
    return (own.incarnation == permit_.incarnation && own != absorbed_) ||
           mailbox.header->learnt.any();
  }

  // Call before a message raises the row.
  void freeze_row_if_ended() {
    if (permit_.phase != Phase::running)
      row.freeze(permit_.incarnation, ordinary.contacts.owners().size());
  }

  // Ends and starts incarnations and queues. `look_for_death` costs a system call if the worker is
  // idle. While the machine `may_have_clone`, nobody takes over unread letters. Returns whether the
  // permit or the reception changed.
  bool follow_life(bool look_for_death, bool may_have_clone);
  // In place of that, for one that rests. Returns whether its life is to be reported.
  bool take_sign_of_life();
  // Whether `follow_life` has something new to see.
  [[nodiscard]] bool life_changed() const;
  // The fleet no longer puts the worker here. What it sent is still delivered.
  void evict();
  void host(Moves moves);
  // It has moved here, but may still be open on `holder`.
  void hold(Moves moves, MachineId holder);
  void end_hold();
  // It may not start while the file of `lister` has a later move.
  void dispute(std::optional<MachineId> lister);
  // Leaves the next agent word of a move that is not in the fleet file. Says whether that is new.
  bool note_moves(Moves moves);
  [[nodiscard]] bool wants_new_range() const;
  // The first that it can draw from, if it is to start here.
  [[nodiscard]] std::uint64_t least_era() const {
    return permit_.hosted || permit_.is_held ? first_era_of(permit_.moves) : 0;
  }
  // Whether the worker has heard of a later incarnation of itself, from an era up to `floor`
  // that this copy of the machine never had.
  [[nodiscard]] bool knows_of_clone(std::uint64_t floor) const;
  // The same from any era. Such a worker never rests.
  [[nodiscard]] bool knows_of_later_self() const;

  [[nodiscard]] const Permit& permit() const { return permit_; }
  [[nodiscard]] Reception reception(Binding binding) const;
  [[nodiscard]] bool has_queue() const { return permit_.queue.phase != QueuePhase::ended; }
  [[nodiscard]] bool is_reading() const { return permit_.queue.phase == QueuePhase::read; }
  // The running incarnation has begun to close, or to drain as the last on this machine.
  [[nodiscard]] bool is_ending() const;
  [[nodiscard]] Life life() const;
  // Until when the worker has said that it is busy, or 0 if it is not.
  [[nodiscard]] Time busy_until() const;
  // The clock is about to be moved on for a pause. The worker has had none of that time.
  void prolong_busy(Time missed) {
    Time until = mailbox.header->busy_until.load();
    if (until > context_.now && until < kEndOfTime / 2)
      mailbox.header->busy_until.compare_exchange_strong(until, until + missed);
  }
  // One that was evicted before it ever started is another machine's to report.
  [[nodiscard]] bool is_reported_here() const { return permit_.hosted || permit_.incarnation != 0; }

  // Null if the machine has no side tracks.
  [[nodiscard]] Port* port(Track track) const { return ports_[index_of(track)]; }
  [[nodiscard]] std::span<Port* const> ports() const {
    return std::span(ports_).first(mailbox.geometry.tracks().size());
  }
  // Those that may have any message.
  [[nodiscard]] std::span<Port* const> ports_in_use() const {
    return std::span(ports_).first(mailbox.tracks_in_use());
  }
  // Of those, the ones whose messages the program receives.
  [[nodiscard]] std::span<Port* const> queues() const {
    return std::span(ports_).first(std::min(mailbox.tracks_in_use(), index_of(Track::reply)));
  }
  [[nodiscard]] std::uint64_t unread() const;
  [[nodiscard]] std::uint64_t unread_from(WorkerId sender) const;
  [[nodiscard]] Time oldest_age() const;

  void wake_for(std::uint32_t reasons) {
    wake_reasons_ |= reasons;
    stir_if_resting();
  }
  [[nodiscard]] bool awaits_waking() const { return wake_reasons_ != 0; }
  void stir_if_resting() {
    if (resting_in != nullptr) [[unlikely]]
      stir();
  }
  // Wakes the worker if it waits for anything that has happened, and may not be left asleep.
  void wake(const Waking& waking = {});
  // Whether anything has happened that it might wait for, since the last call.
  bool take_had_reasons() { return std::exchange(had_reasons_, false); }
  // What has just come for it must not wait for a round.
  void wake_soon() { is_pressed_ = true; }

  const WorkerId id;
  WorkerRow row;
  Testimony testimony;
  Trail trail;
  Time evicted_at = 0;
  // Kept by `Rota`.
  Rota* resting_in = nullptr;
  Time busy_at = 0;
  // Kept by `SlowMessages`.
  double lately_read = 0;
  SlownessRecord slowness;
  // Kept by `Publications`.
  SeenState seen;

 private:
  void stir();
  bool absorb_learnt(std::size_t column);
  [[nodiscard]] std::optional<std::uint64_t> draw_number() const;
  void take_number(Incarnation number);
  void take_over_streak();
  void end(Phase phase);
  bool start(std::uint64_t request, bool may_have_clone);
  [[nodiscard]] bool has_new_urgent_stop() const;
  void save_permit();
  void leave_queue();
  void save_queue();
  void end_queue();
  void take_queue(Role role);
  // What has waited since then has had its grace.
  [[nodiscard]] Time grace_over_for() const;
  [[nodiscard]] bool awaits_successor() const {
    return permit_.queue.phase == QueuePhase::kept && permit_.queue.left_at > grace_over_for();
  }
  void fail_overdue_letters();

  Context& context_;
  Latch<Permit>& latch_;
  Permit permit_;
  std::array<Port*, kTracks.size()> ports_{};
  std::vector<std::unique_ptr<Port>> side_ports_;
  Stamp absorbed_;
  bool has_earlier_queries_ = false;
  bool stopping_ = false;
  std::uint64_t request_seen_;
  Time alive_at_ = 0;
  Time seen_at_ = 0;  // When its process was last known to exist.
  std::uint32_t wake_reasons_ = 0;
  bool had_reasons_ = false;
  bool is_pressed_ = false;
  Time woken_at_ = kLongAgo;

 public:
  // These come last, since they refer to the rest.
  Port ordinary;
  const Mailbox& mailbox = ordinary.mailbox;
};

}  // namespace hearsay
