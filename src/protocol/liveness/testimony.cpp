#include "protocol/liveness/testimony.hpp"

#include "protocol/liveness/own_pulse.hpp"

namespace hearsay {
namespace {

// A holder's agent dates what its worker has learnt up to this much later.
constexpr Time kNoticeLag = 400 * kMillisecond;
constexpr std::size_t kMostEventsSighted = 40;
constexpr std::size_t kMostGivenUp = 32;

}  // namespace

// Carries on from what the last agent left in the view.
void Testimony::resume(const Life& report) {
  const Life last = context_.view.life(worker);
  watched_ = last.incarnation;
  alive_at_ = last.alive_at;
  quiet_for_ = last.quiet_for;
  heard_after_ = std::max(heard_after_, last.heard_after);
  if (!last.is_undecided() || last.machine == context_.self)
    heard_before_ = std::max(heard_before_, last.heard_before);
  departed_ = std::max(departed_, context_.view.lead(worker).peek().best);
  // It may have died with messages in flight.
  if (news_ == Flight::none) news_ = Flight::cut_off;
  const bool is_replaced = last.incarnation > report.incarnation;
  has_left_ = is_replaced || last.phase != Phase::running;
  if (!is_replaced) reported_at_ = last.machine_heard_at;
  recalled_ = context_.view.lead(worker).peek().best;
  const Incarnation known =
      context_.view.is_bygone(worker, last.incarnation) ? 0 : last.incarnation;
  const bool has_stayed = last.machine == context_.self && known == report.incarnation &&
                          (known == 0 || !context_.stays.is_over(worker, known));
  if (!has_stayed || last.machine_heard_at == 0 || last.is_undecided()) await_recall();
}

void Testimony::await_recall() {
  recall_ = Recall::due;
  recall_from_ = context_.now;
}

bool Testimony::needs_recall() const {
  return recall_ == Recall::due ||
         (recall_ == Recall::from_minority && own_pulse(context_).hears_most);
}

void Testimony::end_recall(Time asked_at) {
  if (!needs_recall() || asked_at < recall_from_) return;
  recall_ = asked_at > in_minority_at_ ? Recall::done : Recall::from_minority;
  recalled_ = context_.view.lead(worker).peek().best;
}

bool Testimony::may_be_news(Stamp event) const {
  const bool is_from_here = !context_.stays.is_over(worker, event.incarnation) &&
                            serial_of(event.incarnation) >= context_.identity.epoch;
  return is_from_here || (!needs_recall() && event > recalled_);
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

void Testimony::note_given_up(Sent message, Time left_after) {
  if (given_up_.size() < kMostGivenUp) {
    given_up_.emplace_back(message, left_after);
    return;
  }
  auto& first = *std::ranges::min_element(given_up_, {}, &std::pair<Sent, Time>::second);
  if (left_after >= first.second) first = {message, left_after};
}

void Testimony::note_late_acceptance(Sent message) {
  const auto found = std::ranges::find(given_up_, message, &std::pair<Sent, Time>::first);
  if (found != given_up_.end() && found->second > heard_after_) note_heard(found->second);
  std::erase_if(given_up_, [&](const auto& one) { return one.second <= heard_after_; });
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
  if (!sightings_.empty() && newest <= last_sighted_) return;
  last_sighted_ = newest;
  if (sightings_.size() == kMostEventsSighted) thin_sightings();
  sightings_.push_back({newest, reviewed_at_});
}

// Joins the two neighbours for which that adds least to an age, as a share of it.
void Testimony::thin_sightings() {
  const auto share = [&](std::size_t later) {
    const Time after = sightings_[later].made_after;
    return static_cast<double>(after - sightings_[later - 1].made_after) /
           static_cast<double>(context_.now - after + kTick);
  };
  std::size_t least = 2;
  for (std::size_t later = 3; later < sightings_.size(); ++later) {
    if (share(later) < share(least)) least = later;
  }
  sightings_[least - 1].stamp = sightings_[least].stamp;
  sightings_.erase(sightings_.begin() + static_cast<std::ptrdiff_t>(least));
}

Time Testimony::made_after(Stamp event) const {
  const auto first = std::ranges::lower_bound(sightings_, event, {}, &Sighting::stamp);
  if (first == sightings_.begin()) return kLongAgo;
  if (first == sightings_.end()) return event.incarnation == watched_ ? reviewed_at_ : kLongAgo;
  return first->stamp.incarnation == event.incarnation ? first->made_after : kLongAgo;
}

Time Testimony::learnt_after(const Lead& lead) const {
  return std::max(lead.learnt_at - kNoticeLag, made_after(lead.best));
}

// A query can teach another worker an event that no message has brought to anyone. Only that
// worker's claim to hold it shows this.
void Testimony::heed_claims() {
  const Lead& lead = context_.view.lead(worker).peek();
  if (is_unknown(lead.learnt_at) || context_.view.is_bygone(worker, lead.best.incarnation)) return;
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
  const Time since = context_.now - std::exchange(reviewed_at_, context_.now);
  const Time watched = since <= 3 * kTick ? std::min(since, 2 * kTick) : 0;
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
  if (!std::exchange(has_resumed_, true)) {
    resume(report);
  } else if (is_hosted && has_left_) {
    await_recall();
  }
  // What was asked while this machine was out of touch has missed the others.
  const Pulse pulse = own_pulse(context_);
  if (!pulse.is_reliable_in_view(context_.now)) recall_from_ = context_.now + 1;
  if (!pulse.hears_most) in_minority_at_ = context_.now;
  follow_news(look);
  note_event(newest);
  heed_claims();
  watch(report);
  if (is_hosted || !has_left_) reported_at_ = context_.now;
  // It may have been taken over while this machine was out of touch.
  if (!is_hosted && !has_left_ && !pulse.is_reliable(context_.now)) heard_before_ = context_.now;
  has_left_ = !is_hosted;
  report.machine_heard_at = reported_at_;
  report.quiet_for = quiet_for_;
  report.heard_after = std::max(heard_after_, also_heard_after_);
  report.heard_before = heard_before_;
  if (needs_recall()) report.steady |= Steady::kUndecided;
}

}  // namespace hearsay
