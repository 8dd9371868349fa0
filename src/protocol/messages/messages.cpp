#include "protocol/messages/messages.hpp"

#include "protocol/network.hpp"

namespace hearsay {
namespace {

// Short cuts keep their sessions, and so cost no absolute rows.
constexpr Time kAbandonAfter = 3 * kSecond;
constexpr Time kLongestHandOver = 250 * kMillisecond;
// A sender that hears of dropped messages then asks for their fates.
constexpr Time kFatesAskedWithin = 50 * kMillisecond;
constexpr Time kChannelReviewGap = 5 * kMillisecond;

}  // namespace

Messages::Messages(Context& context, Network& network, Residents& residents, Sessions& sessions,
                   Requests& requests, const Destinations& destinations, MessageEvents& events)
    : resolution(context),
      base_turns(context, residents, network.bases, resolution),
      departures(context, events, resolution),
      fates(context, residents, sessions, requests),
      outbound(context, residents, destinations, sessions, requests, network.extra_links,
               departures, fates),
      inbound(context, residents, destinations, events, sessions,
              Expiry(context, sessions, destinations)),
      owed_rows(context, residents, destinations, requests, departures),
      context_(context),
      links_(network.links),
      routes_(network.routes),
      residents_(residents),
      sessions_(sessions),
      destinations_(destinations) {}

void Messages::follow_fleet(const FleetNews& news) {
  resolution.follow_fleet();
  news.machines.empty() ? size_streams(context_) : base_turns.follow_fleet();
}

void Messages::begin_polls(Time arrivals_delay) {
  outbound.apply_statuses();
  submissions_.begin(arrivals_delay);
}

void Messages::poll(Resident& resident) {
  submissions_.note(resident);
  for (Port* port : resident.ports_in_use()) inbound.poll(*port);
}

bool Messages::owes_word_of_awaiting() const {
  return context_.topology.dimensions() == 1 &&
         context_.now - told_of_awaiting_at_ >= StatusDelay::kAwaitingGap &&
         std::ranges::any_of(residents_.active(), [](const auto& one) {
           return one->mailbox.header->awaits_outcomes.load() != 0;
         });
}

// If the word is lost with its link, outcomes only come a little later.
void Messages::tell_of_awaiting() {
  told_of_awaiting_at_ = context_.now;
  for (const Resident* resident : residents_.active())
    resident->mailbox.header->awaits_outcomes.store(0);
  for (Link* link : links_.neighbours()) {
    if (!link->answers()) continue;
    put_record(link->control, Record::awaiting, [] {});
    link->send_by(context_.now);
  }
}

// A machine with no route holds nothing that others wait for.
void Messages::let_go_of_lost_machines(unsigned phase) {
  const auto is_lost = [&](MachineId machine) { return !sessions_.has_route(machine); };
  bool any_lost = false;
  for (std::size_t index = 0; phase == 0 && index < routes_.machine_limit(); ++index) {
    const auto machine = static_cast<MachineId>(index);
    if (!is_lost(machine)) continue;
    any_lost = true;
    outbound.drop_asks(machine);
    fates.drop_asks(machine);
    if (destinations_.heard_at(machine) >= context_.awake.ago(kAbandonAfter, context_.now))
      continue;
    sessions_.abandon(machine);
    // Statuses come to be owed even with no session. It asks for those if it comes back.
    inbound.on_reset(machine);
  }
  if (any_lost) inbound.drop_grants(is_lost);
}

void Messages::tick() {
  resolution.tick();
  base_turns.tick(outbound.take_longest_lag());
  owed_rows.tick();
}

void Messages::review() {
  reviewed_at_ = context_.now;
  outbound.review(true);
}

void Messages::serve() {
  // A receiver that has just started should not wait for the next tick.
  if (version_ != destinations_.version() &&
      context_.now - reviewed_at_ >= context_.policy.claims.period(kChannelReviewGap)) {
    version_ = destinations_.version();
    reviewed_at_ = context_.now;
    outbound.review(false);
  }
  outbound.go_on_reviewing();
  outbound.record_fates();
}

Time Messages::next_due() const {
  const Time review = version_ != destinations_.version()
                          ? reviewed_at_ + context_.policy.claims.period(kChannelReviewGap)
                          : kEndOfTime;
  return std::min(outbound.next_due(), review);
}

bool Messages::hand_over_outcomes() {
  const Time now = context_.now;
  if (!stopping_since_) stopping_since_ = owed_at_ = now;
  const bool owes_status = inbound.hurry();
  if (sessions_.hurry() || owes_status) {
    owed_at_ = now;
  } else if (now - owed_at_ >= kFatesAskedWithin || !residents_.any_port([](const Port& one) {
               return one.mailbox.port->drops.any.load() != 0;
             })) {
    return true;
  }
  return now - *stopping_since_ > kLongestHandOver;
}

void Messages::on_record(Session& session, Lane& lane, Record type, Reader& in) {
  switch (type) {
    case Record::run:
      return inbound.on_run(session, lane, in);
    case Record::statuses:
      return outbound.on_statuses(session.peer, in);
    case Record::tally:
      return outbound.on_tally(session.peer, in);
    case Record::flushing:
      return inbound.on_flushing(session.peer);
    case Record::asks:
      return inbound.on_asks(session, in);
    case Record::fate_asks:
      return fates.on_asks(session, in);
    case Record::fates:
      outbound.apply_statuses();
      return fates.on_fates(session.peer, in);
    case Record::owed_row:
      return inbound.on_owed_row(session, lane, in);
    case Record::row_taken:
      return owed_rows.on_taken(session.peer, in);
    default:
      return;
  }
}

void Messages::expect_record(MachineId machine, Record type, Reader in) {
  if (type == Record::run) inbound.expect_run(machine, in);
  if (type == Record::tally) outbound.expect_fill(machine);
}

void Messages::on_reset(MachineId machine) {
  inbound.on_reset(machine);
  outbound.on_reset(machine);
}

}  // namespace hearsay
