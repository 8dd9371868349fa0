// What an agent can vouch for about one of its own workers: that it has stalled, and when its state
// was last heard. Other machines only pass this on, so their lateness cannot make it wrong.
//
// State is heard when another worker's agent accepts a message that brings news of it, or another
// machine saves a version. Word of that takes time to come back, so the agent keeps two bounds.
// Ages count from the earlier, and a worker is listed as unheard only by the later.
#pragma once

#include "protocol/common/context.hpp"

namespace hearsay {

class Testimony {
 public:
  Testimony(const Context& context, WorkerId id) : worker(id), context_(context) {}

  // A run of the worker's messages leaves for another worker, with its row at `stamp`. The newest
  // message on that channel was sent at `sent_at`. Returns whether the run is news, which the old
  // backlog of a worker that has done nothing since it was last heard is not.
  bool note_departure(Stamp stamp, Time sent_at);
  // Its state was heard, no earlier than `after` and no later than now.
  void note_heard(Time after);
  // Messages in flight were given up with no word of whether they were accepted. The next look at
  // its channels will not find them, and may be the first since they left.
  void note_given_up() { heard_before_ = heard_before(); }
  // The newest of its versions that is saved.
  void note_saved(Stamp version);

  // Completes a report on the worker, whose `newest` event that is. Call each tick at least.
  // `may_be_heard()` says whether it has messages in flight that another machine may have accepted
  // by now.
  void complete(Life& report, Stamp newest, const std::function<bool()>& may_be_heard);
  // The latest that its state may have been heard, without another look at its channels.
  [[nodiscard]] Time heard_before() const {
    return is_news_under_way_ ? context_.now : heard_before_;
  }

  const WorkerId worker;

 private:
  // The events above the last sighting's, up to `stamp`, were made after this time.
  struct Sighting {
    Stamp stamp;
    Time made_after = 0;
  };

  void note_event(Stamp newest);
  [[nodiscard]] Time made_after(Stamp event) const;
  [[nodiscard]] bool is_unheard(Time deed) const;
  void resume();
  void heed_claims();
  void watch(Time alive_at);

  const Context& context_;
  bool has_resumed_ = false;
  Time reviewed_at_ = context_.now;
  Time alive_at_ = 0;
  Time quiet_for_ = 0;
  Time heard_after_ = kLongAgo;
  Time heard_before_ = kLongAgo;
  Stamp departed_;                   // The newest of its stamps that is out,
  Time departed_at_ = kLongAgo;      // and since when.
  Time queried_at_ = kLongAgo;       // When a query last taught its newest event.
  std::vector<Sighting> sightings_;  // The latest, oldest first.
  std::optional<Stamp> saved_;
  bool is_news_under_way_ = false;
};

}  // namespace hearsay
