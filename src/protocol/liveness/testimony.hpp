// What an agent can vouch for about one of its own workers: that it has stalled, and when its state
// was last heard. Other machines only pass this on, so their lateness cannot make it wrong.
//
// State is heard when another worker's agent accepts a message of it, however old, or another
// machine saves a version. Word of that takes time to come back, so the agent keeps two bounds.
// Ages count from the earlier, and a worker is listed as unheard only by the later.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

class Testimony {
 public:
  // What may have become of the messages that a worker has in flight.
  enum class Flight : std::uint8_t { none, cut_off, may_arrive };

  Testimony(const Context& context, WorkerId id) : worker(id), context_(context) {}

  // A run of the worker's messages leaves for another worker, with its row at `stamp`.
  void note_departure(Stamp stamp);
  // Its state was heard, no earlier than `after` and no later than now.
  void note_heard(Time after);
  // The same for a message that was sent at `stamp`, and has been accepted.
  void note_accepted(Stamp stamp, Time left_after);
  // Another machine had heard its state by about then, which a boot makes this one forget.
  void note_recalled(Time after);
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

  const WorkerId worker;
  bool has_recalled = false;  // The other machines have been asked for that.

 private:
  // The events above the last sighting's, up to `stamp`, were made after this time.
  struct Sighting {
    Stamp stamp;
    Time made_after = 0;
  };

  void note_event(Stamp newest);
  [[nodiscard]] Time made_after(Stamp event) const;
  [[nodiscard]] bool is_unheard(Time deed) const;
  void resume(const Life& report);
  void follow_news(const std::function<Flight()>& look);
  [[nodiscard]] Time learnt_after(const Lead& lead) const;
  void heed_claims();
  void watch(const Life& report);

  const Context& context_;
  bool has_resumed_ = false;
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
  Time queried_at_ = kLongAgo;       // When a query last taught its newest event.
  std::vector<Sighting> sightings_;  // The latest, oldest first.
  std::optional<Stamp> saved_;
  Flight news_ = Flight::none;
  Time reported_at_ = kLongAgo;
  bool has_left_ = false;  // And its end here has been reported.
};

}  // namespace hearsay
