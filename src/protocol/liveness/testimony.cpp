#include "protocol/liveness/testimony.hpp"

namespace hearsay {
namespace {

// A holder's agent dates what its worker has learnt up to this much later.
constexpr Time kNoticeLag = 400 * kMillisecond;
// About a second of a worker that has a new event at every tick.
constexpr std::size_t kMostEventsSighted = 40;

}  // namespace

// Carries on from what the last agent left in the view.
void Testimony::resume(const Life& report) {
  const Life last = context_.view.life(worker);
  watched_ = last.incarnation;
  alive_at_ = last.alive_at;
  quiet_for_ = last.quiet_for;
  heard_after_ = std::max(heard_after_, last.heard_after);
  heard_before_ = std::max(heard_before_, last.heard_before);
  departed_ = std::max(departed_, context_.view.lead(worker).peek().best);
  // It may have died with messages in flight.
  if (news_ == Flight::none) news_ = Flight::cut_off;
  const bool is_replaced = last.incarnation > report.incarnation;
  has_left_ = is_replaced || last.phase != Phase::running;
  if (!is_replaced) reported_at_ = last.machine_heard_at;
}

// Whether what the worker did at that time has yet to be heard. Departures are dated in whole
// milliseconds.
bool Testimony::is_unheard(Time deed) const {
  return deed > std::max(heard_after_, queried_at_) + kMillisecond;
}

void Testimony::note_departure(Stamp stamp) {
  if (stamp > departed_) {
    departed_ = stamp;
    // The acceptance of a run that has just left, with an earlier stamp, must not pass for this
    // one's.
    departed_at_ = std::max(context_.now, last_departure_at_ + kMillisecond + 1);
  }
  last_departure_at_ = context_.now;
  // The next agent must know of this, if there is no further report.
  if (std::exchange(news_, Flight::may_arrive) != Flight::may_arrive)
    context_.view.heard(worker).before.store(context_.now, std::memory_order_release);
}

void Testimony::note_heard(Time after) {
  heard_after_ = std::max(heard_after_, std::min(after, context_.now));
  heard_before_ = context_.now;
}

void Testimony::note_accepted(Stamp stamp, Time left_after) {
  note_heard(left_after);
  if (stamp >= departed_) departed_at_ = std::min(departed_at_, heard_after_);
}

void Testimony::note_recalled(Time after) {
  if (after <= std::max(heard_after_, heard_before_)) return;
  also_heard_after_ = std::max(also_heard_after_, after);
  heard_before_ = std::min(after + 4 * kTick, context_.now);
}

void Testimony::note_saved(Stamp version) {
  // A new incarnation clears it, which is no news of either.
  if (std::exchange(saved_, version).value_or(version) >= version) return;
  also_heard_after_ = reviewed_at_;
  heard_before_ = context_.now;
}

void Testimony::note_event(Stamp newest) {
  if (!sightings_.empty() && newest <= sightings_.back().stamp) return;
  if (sightings_.size() == kMostEventsSighted) sightings_.erase(sightings_.begin());
  sightings_.push_back({newest, reviewed_at_});
}

// Nobody can learn an event before it is made.
Time Testimony::made_after(Stamp event) const {
  const auto first = std::ranges::lower_bound(sightings_, event, {}, &Sighting::stamp);
  const bool was_seen = first != sightings_.begin() && first != sightings_.end() &&
                        first->stamp.incarnation == event.incarnation;
  return was_seen ? first->made_after : kLongAgo;
}

Time Testimony::learnt_after(const Lead& lead) const {
  return std::max(lead.learnt_at - kNoticeLag, made_after(lead.best));
}

// A query can teach another worker an event that no message has brought to anyone. Only that
// worker's claim to hold it shows this.
void Testimony::heed_claims() {
  const Lead& lead = context_.view.lead(worker).peek();
  if (is_unknown(lead.learnt_at)) return;
  if (news_ == Flight::may_arrive) {
    // An event that has left may have arrived long before the holder that claims it learnt it.
    const Time after = lead.best > departed_ ? learnt_after(lead) : made_after(lead.best);
    also_heard_after_ = std::max(also_heard_after_, after);
    return;
  }
  if (lead.best == departed_ && !is_unheard(departed_at_)) return;
  if (lead.best >= departed_) {
    departed_ = lead.best;
    departed_at_ = queried_at_ = std::max(queried_at_, lead.learnt_at);
  } else if (made_after(lead.best) <= heard_after_) {
    // Otherwise the later events that have left reached nobody, and this one is the last heard.
    return;
  }
  heard_after_ = std::max(heard_after_, learnt_after(lead));
  heard_before_ = std::max(heard_before_, lead.learnt_at);
}

// Whatever kept the agent from running may have kept the worker too, so that time does not count.
void Testimony::watch(const Life& report) {
  const Time watched =
      std::min(context_.now - std::exchange(reviewed_at_, context_.now), 2 * kTick);
  const bool is_new = std::exchange(watched_, report.incarnation) != report.incarnation;
  if (is_new || report.alive_at > alive_at_) quiet_for_ = 0;
  alive_at_ = std::max(alive_at_, report.alive_at);
  quiet_for_ = std::min({quiet_for_ + watched, context_.now - alive_at_, kSureStall});
}

// News may have arrived at any time up to the look that no longer finds it on its way. Its sender
// need never be told: it may be given up, or ride on a second copy of an old message.
void Testimony::follow_news(const std::function<Flight()>& look) {
  // The channels of a worker that was heard just now need no look.
  if (news_ == Flight::none || context_.now - heard_before_ <= kTick) return;
  const Flight before = std::exchange(news_, look());
  if (before == Flight::may_arrive || news_ == Flight::may_arrive) heard_before_ = context_.now;
}

void Testimony::complete(Life& report, Stamp newest, bool is_hosted,
                         const std::function<Flight()>& look) {
  if (!std::exchange(has_resumed_, true)) resume(report);
  follow_news(look);
  note_event(newest);
  heed_claims();
  watch(report);
  if (is_hosted || !has_left_) reported_at_ = context_.now;
  // It may have been taken over while this machine was out of touch.
  if (!is_hosted && !has_left_ && !context_.view.header->pulse.live().is_reliable(context_.now))
    heard_before_ = context_.now;
  has_left_ = !is_hosted;
  report.machine_heard_at = reported_at_;
  report.quiet_for = quiet_for_;
  report.heard_after = std::max(heard_after_, also_heard_after_);
  report.heard_before = heard_before_;
}

}  // namespace hearsay
