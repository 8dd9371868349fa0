// The machine's residents, including those that have left but still have messages under way.
#pragma once

#include "protocol/messages/channels/channel_name.hpp"
#include "protocol/residents/rota.hpp"
#include "protocol/residents/send_limits.hpp"

namespace hearsay {

class Residents {
 public:
  explicit Residents(Context& context) : context_(context) {}

  // Makes or takes over a mailbox for each worker that the fleet file puts here. One for which
  // others must first give memory back is made by a later `sweep`.
  Result<> follow_fleet(const FleetNews& news, bool has_new_plan);
  // Lets the worker run here only if the fleet file says so, and no later file is known to have
  // moved it. Returns whether it was evicted.
  bool follow_stay(Resident& resident);
  // Grows every mailbox, then the view, so that a worker never reaches past the end of either. The
  // memory plan follows.
  Result<> grow(std::size_t columns);
  // The plan then counts so many bytes for the log room, whether they fit or not.
  void plan_for_logs(std::size_t bytes);
  // Whether a sender could be told outcomes now, or needs none.
  using IsHeard = std::function<bool(WorkerId sender)>;
  // Removes the mailboxes that nothing needs any more, and shares out the memory that is free.
  void sweep(const IsHeard& is_heard);

  // Folds the contacts that cannot wait for their turn, as far as this one has time.
  void fold_pressed_contacts();

  [[nodiscard]] Resident* find(std::size_t worker) const {
    return worker < by_id_.size() ? by_id_[worker] : nullptr;
  }
  [[nodiscard]] Port* sender_of(ChannelName name) const { return port(name.sender, name.track); }
  [[nodiscard]] Port* receiver_of(ChannelName name) const {
    return port(name.receiver, name.track);
  }
  // Starts loading all of a resident. Among dozens, each message finds its own out of the cache.
  void expect(std::size_t worker) const {
    if (size() > 2 * kMostExpected) prefetch(find(worker));
  }
  // These two go over the ports in use.
  template <class Visit>
  void for_each_port(Visit visit) const {
    for (const auto& resident : all_) {
      for (Port* each : resident->ports_in_use()) visit(*each);
    }
  }
  template <class Holds>
  [[nodiscard]] bool any_port(Holds holds) const {
    return std::ranges::any_of(all_, [&](const auto& resident) {
      return std::ranges::any_of(resident->ports_in_use(),
                                 [&](Port* each) { return holds(*each); });
    });
  }
  // Those that a turn must visit, and their ports.
  [[nodiscard]] std::span<Resident* const> active() const { return rota.active(); }
  template <class Visit>
  void for_each_active_port(Visit visit) const {
    for (const Resident* resident : active()) {
      for (Port* each : resident->ports_in_use()) visit(*each);
    }
  }
  template <class Holds>
  [[nodiscard]] bool any_active_port(Holds holds) const {
    return std::ranges::any_of(active(), [&](const Resident* resident) {
      return std::ranges::any_of(resident->ports_in_use(),
                                 [&](Port* each) { return holds(*each); });
    });
  }
  [[nodiscard]] std::size_t size() const { return all_.size(); }
  [[nodiscard]] auto begin() const { return all_.begin(); }
  [[nodiscard]] auto end() const { return all_.end(); }
  [[nodiscard]] auto from(WorkerId worker) const {
    return std::ranges::lower_bound(all_, worker, {}, [](const auto& one) { return one->id; });
  }

 private:
  [[nodiscard, gnu::always_inline]] Port* port(std::size_t worker, Track track) const {
    Resident* resident = find(worker);
    if (resident == nullptr) return nullptr;
    // Hints come this way too, and must not wait for the resident's own memory.
    if (rota.has_resting()) resident->stir_if_resting();
    return track == Track::ordinary ? &resident->ordinary : resident->port(track);
  }
  Result<> make_room(std::size_t columns);
  [[nodiscard]] std::vector<std::span<std::byte>> groups_between(std::size_t first,
                                                                 std::size_t end) const;
  Result<> allocate_groups(std::size_t columns) const;
  [[nodiscard]] bool belongs(WorkerId worker) const;
  [[nodiscard]] bool is_placed_here(WorkerId worker) const;
  [[nodiscard]] Latch<Permit>* permit_for(WorkerId worker) const;
  Result<> allocate(const Mailbox& mailbox, bool fresh) const;
  Result<> fit_to_plan(Resident& resident);
  Result<> admit(WorkerId worker);
  bool have_senders_heard(const Resident& departed, const IsHeard& is_heard);
  void forget(const Resident& resident);
  [[nodiscard]] Commitments commitments() const;
  void replan(const Commitments& commitments);
  [[nodiscard]] std::size_t contacts_lent() const;
  [[nodiscard]] std::size_t side_marks() const;
  [[nodiscard]] std::size_t side_growth(const Resident& resident) const;
  Result<> share_memory();
  Result<> admit_waiting();
  void release_ahead();
  void follow_commitments();

  Context& context_;
  std::vector<std::unique_ptr<Resident>> all_;  // In order of id.
  std::vector<Resident*> by_id_;
  std::vector<OutcomeTable*> tables_;  // Only within `sweep`.
  SendLimits send_limits_{context_.host};
  std::vector<WorkerId> waiting_;  // The fleet file puts them here, but they have no mailbox yet.
  std::map<WorkerId, Time> owed_at_;  // When one that has left last owed another machine anything.
  Commitments planned_for_;
  std::size_t log_bytes_ = 0;
  Time retry_at_ = 0;
  Time allocate_ahead_at_ = 0;
  Time weigh_at_ = 0;

 public:
  mutable Rota rota{context_, all_, by_id_};
};

}  // namespace hearsay
