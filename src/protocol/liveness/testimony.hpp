// What an agent can vouch for about one of its own workers: that it has stalled, and when its state
// was last heard. Other machines only pass this on, so their lateness cannot make it wrong.
//
// State is heard when another worker's agent accepts a message of it, however old, or another
// machine saves a version. Word of that takes time to come back, so the agent keeps two bounds.
// Ages count from the earlier, and a worker is listed as unheard only by the later.
//
// An agent knows nothing of the time before its machine booted, or before the worker came there. So
// it is undecided until a **recall** has asked the other machines.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

class Testimony {
 public:
  // What may have become of the messages that a worker has in flight.
  enum class Flight : std::uint8_t { none, cut_off, may_arrive };
  struct Sent {
    Mark mark;
    WorkerId receiver = 0;
    Track track = Track::ordinary;

    friend bool operator==(const Sent&, const Sent&) = default;
  };

  Testimony(const Context& context, WorkerId id) : worker(id), context_(context) {}

  // A run of the worker's messages leaves for another worker, with its row at `stamp`.
  void note_departure(Stamp stamp);
  // Its state was heard, no earlier than `after` and no later than now.
  void note_heard(Time after);
  // The same for a message that was sent at `stamp`, and has been accepted.
  void note_accepted(Stamp stamp, Time left_after);
  // A message that has left is settled, though no word of its acceptance has come.
  void note_given_up(Sent message, Time left_after);
  // Its receiver has accepted that message, which may be one of those.
  void note_late_acceptance(Sent message);
  // Another machine had heard its state by about then.
  void note_recalled(Time after);
  [[nodiscard]] bool needs_recall() const;
  void end_recall(Time asked_at);
  // The newest of its versions that is saved.
  void note_saved(Stamp version);

  // Completes a report on the worker, whose `newest` event that is. Call each tick at least.
  // `look()` goes over its channels.
  void complete(Life& report, Stamp newest, bool is_hosted, const std::function<Flight()>& look);
  // The latest that its state may have been heard, without another look at its channels.
  [[nodiscard]] Time heard_before() const {
    return news_ == Flight::may_arrive ? context_.now : heard_before_;
  }
  // The moment that a bulletin between reports speaks for. A cut or a stall may have ended since,
  // and a worker that has left this machine may be running on another.
  [[nodiscard]] Time vouched_until() const {
    const bool may_have_changed =
        has_left_ || news_ == Flight::cut_off || quiet_for_ >= kLeastStall;
    return may_have_changed ? reported_at_ : context_.now;
  }
  [[nodiscard]] bool has_left() const { return has_left_; }
  // Nobody can have learnt the event before this. `kLongAgo` if this agent did not see it made.
  [[nodiscard]] Time made_after(Stamp event) const;
  // False for an event that may have been learnt before this machine could know of that.
  [[nodiscard]] bool may_be_news(Stamp event) const;

  const WorkerId worker;

 private:
  enum class Recall : std::uint8_t { due, from_minority, done };

  // The events above the last sighting's, up to `stamp`, were made after this time.
  struct Sighting {
    Stamp stamp;
    Time made_after = 0;
  };

  void note_event(Stamp newest);
  void thin_sightings();
  void await_recall();
  [[nodiscard]] bool is_unheard(Time deed) const;
  void resume(const Life& report);
  void follow_news(const std::function<Flight()>& look);
  [[nodiscard]] Time learnt_after(const Lead& lead) const;
  void heed_claims();
  void watch(const Life& report);

  const Context& context_;
  bool has_resumed_ = false;
  Recall recall_ = Recall::done;
  Time recall_from_ = 0;  // An earlier one does not count.
  Time in_minority_at_ = kLongAgo;
  Stamp recalled_;  // The newest of its events that had been learnt by then.
  Time reviewed_at_ = context_.now;
  Incarnation watched_ = 0;
  Time alive_at_ = 0;
  Time quiet_for_ = 0;
  Time heard_after_ = kLongAgo;  // By a worker.
  // The same for what settles no message: a saved version, which tells nobody of the events before
  // it, or a claim that is made while news is on its way.
  Time also_heard_after_ = kLongAgo;
  Time heard_before_ = kLongAgo;
  Stamp departed_;               // The newest of its stamps that is out,
  Time departed_at_ = kLongAgo;  // and since when.
  Time last_departure_at_ = kLongAgo;
  Time queried_at_ = kLongAgo;                   // When a query last taught its newest event.
  std::vector<Sighting> sightings_;              // Oldest first, and further apart with age.
  Stamp last_sighted_;                           // The last of those, which is then seldom read.
  std::vector<std::pair<Sent, Time>> given_up_;  // Those that left last, and when.
  std::optional<Stamp> saved_;
  Flight news_ = Flight::none;
  Time reported_at_ = kLongAgo;
  bool has_left_ = false;  // And its end here has been reported.
};

}  // namespace hearsay
