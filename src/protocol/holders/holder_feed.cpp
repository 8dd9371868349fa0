#include "protocol/holders/holder_feed.hpp"

namespace hearsay {
namespace {

// However a clock's offset swings, a machine is not asked for all its claims more often.
constexpr Time kRetimingGap = 2 * kSecond;
// Every table has been inspected this long after a change of the roster.
constexpr Time kInspectionLag = 500 * kMillisecond;
constexpr Time kAnnouncementShifts = 8;

// Visits those whose workers this machine has room for.
template <class Visit>
void take_claims(Context& context, const Source& source, Reader& in, Visit visit) {
  const std::uint64_t base = source.edition.epoch;
  while (!in.empty()) {
    const auto [holder, cue] = take_cued(in);
    HolderClaim claim{
        .origin = source.machine, .transit = context.now - source.written_at, .cue = cue};
    claim.holding.worker = holder;
    claim.holding.incarnation = in.step(base);
    claim.subject = take_worker(in);
    claim.subject_incarnation = in.step(base);
    claim.holding.event = in.varint();
    claim.holding.send_count = in.varint();
    claim.holding.set_since(source.written_at - take_age(in));
    if (in.ok() && claim.holding.incarnation != 0 &&
        context.grow_to_hold(std::max(holder, claim.subject)))
      visit(claim);
  }
}

}  // namespace

void put_claims(const Context& context, std::span<const HolderClaim> claims, Buffer& out) {
  const std::uint64_t base = context.identity.epoch;
  for (const HolderClaim& claim : claims) {
    put_cued(out, claim.holding.worker, claim.cue);
    out.step(base, claim.holding.incarnation);
    out.varint(claim.subject);
    out.step(base, claim.subject_incarnation);
    out.varint(claim.holding.event);
    out.varint(claim.holding.send_count);
    put_age(out, context.now - claim.holding.since());
  }
}

bool HolderPreviews::put(bool /*is_roll*/, Buffer& out) {
  put_claims(context_, holders_.previews(), out);
  holders_.previews().clear();
  return true;
}

void HolderPreviews::take(const Source& source, Reader& in) {
  take_claims(context_, source, in, [&](const HolderClaim& claim) { holders_.preview(claim); });
}

void HolderFeed::take_entries(const Source& source, Reader& in) {
  const std::uint64_t epoch = source.edition.epoch;
  Timing& timing = entry_for(timings_, source.machine);
  if (std::exchange(timing.epoch, epoch) != epoch) timing.worst_offset = kEndOfTime;
  timing.worst_offset = std::min(timing.worst_offset, clocks_.here(source.machine, epoch, 0));
  take_claims(context_, source, in, [&](const HolderClaim& claim) {
    claim.subject_incarnation != 0 ? holders_.offer(claim) : holders_.take_remark(claim);
  });
}

void HolderFeed::put_news(bool is_regular, Buffer& out) {
  standing_.clear();
  if (is_regular && context_.now - doubts_told_at_ >= kDoubtFade / 4)
    holders_.list_doubts(standing_);
  if (!standing_.empty()) doubts_told_at_ = context_.now;
  put_claims(context_, standing_, out);
  put_claims(context_, holders_.outgoing(), out);
  for (const HolderClaim& claim : holders_.outgoing()) log({0, claim.subject});
  holders_.note_announced();
  if (context_.now >= announce_at_) announce_at_ = kEndOfTime;
}

bool HolderFeed::put_standing(FeedKey key, Buffer& out) {
  standing_.clear();
  holders_.list_lost_readers(key.place, standing_);
  const bool names_any = holders_.list_standing(key.place, standing_) || !standing_.empty();
  if (names_any) holders_.list_past_lives(key.place, standing_);
  const bool has_forgotten = holders_.list_forgotten(key.place, standing_);
  put_claims(context_, standing_, out);
  return names_any || has_forgotten;
}

void HolderFeed::begin_repair(Buffer& out) {
  standing_.clear();
  holders_.list_own_ages(standing_);
  holders_.list_doubts(standing_);
  put_claims(context_, standing_, out);
}

// Every worker's new event is claimed at the start of an interval. Machines take turns, so that
// the claims do not all arrive at once.
Time HolderFeed::next_announcement() const {
  const Time period = context_.policy.claims.period(kTick);
  const Time shift =
      context_.clock_shift + context_.self % kAnnouncementShifts * period / kAnnouncementShifts;
  return next_multiple(context_.now, period, shift);
}

void HolderFeed::update() {
  if (context_.now >= announce_at_) {
    holders_.answer_nominations();
    if (!holders_.has_news()) announce_at_ = kEndOfTime;
  } else if (announce_at_ == kEndOfTime && holders_.awaits_announcement()) {
    announce_at_ = next_announcement();
  }
}

// Each hop makes a claim's time too early, and routes are long while a fleet starts or is cut.
void HolderFeed::retime_if_better(MachineId machine) {
  Timing& timing = timings_[machine];
  const Time offset = clocks_.here(machine, timing.epoch, 0);
  if (offset - context_.tuning.answers.age_error < timing.worst_offset ||
      context_.now - timing.retimed_at < kRetimingGap || !roster_.is_heard(machine)) {
    return;
  }
  timing = {.epoch = timing.epoch, .retimed_at = context_.now};
  retake(machine);
}

bool HolderFeed::is_any_late() const {
  return std::ranges::any_of(context_.fleet.machines, [&](const MachineEntry& machine) {
    const Time told_until = context_.view.header->feeds[machine.id].holders.load();
    return roster_.is_heard(machine.id) &&
           roster_.heard_at(machine.id) - told_until > context_.tuning.answers.late_claims;
  });
}

// While an agent catches up, the dead keep their places, and so it turns away the claims with which
// other machines have long since filled them.
void HolderFeed::retake_after_late_loss() {
  const Time now = context_.now;
  const bool is_catching_up = roster_.as_of() != now;
  if (is_catching_up) {
    deaf_from_ = std::min(deaf_from_, roster_.as_of());
    late_until_ = now + context_.policy.claims.period(kInspectionLag);
  }
  if (holders_.take_lack_of_claims() || holders_.last_loss_at() >= deaf_from_)
    refill_ = Refill::owed;
  if (now > late_until_) deaf_from_ = kEndOfTime;
  if (refill_ == Refill::asked && !is_retaking()) refill_ = Refill::none;
  if (refill_ != Refill::owed || is_catching_up ||
      now - refill_asked_at_ < context_.policy.claims.period(kRetimingGap)) {
    return;
  }
  refill_ = Refill::asked;
  refill_asked_at_ = now;
  deaf_from_ = kEndOfTime;
  retake_all();
}

void HolderFeed::retake_all() {
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (!machine.retired) retake(machine.id);
  }
}

void HolderFeed::publish_claims_as_of() {
  ViewHeader& view = *context_.view.header;
  Time as_of = refill_ == Refill::none ? context_.now : kLongAgo;
  const auto wait_for = [&](MachineId machine) {
    if (roster_.is_in_answers(machine))
      as_of = std::min(as_of, view.feeds[machine].holders.load(std::memory_order_relaxed));
  };
  for (const MachineEntry& machine : context_.fleet.machines) wait_for(machine.id);
  // Claims also come from machines that this fleet file lacks.
  for (std::size_t machine = 0; machine < timings_.size(); ++machine)
    wait_for(static_cast<MachineId>(machine));
  view.claims_as_of.store(as_of, std::memory_order_release);
}

void HolderFeed::tick() {
  // The tables outlive an agent, and its last claims may not have left.
  if (!std::exchange(has_begun_, true) && context_.identity.run != 1) {
    for (std::size_t subject = 0; subject < context_.columns; ++subject)
      log({0, static_cast<WorkerId>(subject)});
  }
  // Others tell of the lives that ended with this machine's last boot only once they know of this
  // one.
  if (std::exchange(was_listener_, !context_.ready()) && context_.ready()) retake_all();
  // Tables drop a holder that is not alive, and it will not claim again what its own table has.
  for (const Roster::Revival& revival : writable_roster_.take_revivals()) {
    if (holders_.take_unknown_holder(revival.machine) || revival.was_silent)
      retake(revival.machine);
  }
  for (std::size_t machine = 0; machine < timings_.size() && !context_.policy.starved; ++machine)
    retime_if_better(static_cast<MachineId>(machine));
  retake_after_late_loss();
  repair();
  publish_claims_as_of();
  // An agent that is catching up waits for claims too.
  writable_roster_.set_claims_late(roster_.as_of() != context_.now &&
                                   (told_until() != context_.now || is_any_late()));
}

}  // namespace hearsay
