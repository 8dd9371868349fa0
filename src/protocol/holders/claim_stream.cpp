#include "protocol/holders/claim_stream.hpp"

namespace hearsay {
namespace {

// However a clock's offset swings, a machine is not asked for all its claims more often.
constexpr Time kRetimingGap = 2 * kSecond;

}  // namespace

void ClaimStream::grow() {
  claimed_in_.reserve(context_.plan.max_columns);
  claimed_in_.resize(context_.columns, 1);
}

void ClaimStream::put_claim(Buffer& out, const HolderClaim& claim) const {
  const std::uint64_t base = context_.identity.epoch;
  out.varint(claim.holding.worker);
  out.step(base, claim.holding.incarnation);
  out.varint(claim.subject);
  out.step(base, claim.subject_incarnation);
  out.varint(claim.holding.event);
  out.varint(claim.holding.send_count);
  put_age(out, context_.now - claim.holding.since());
}

void ClaimStream::take_claims(MachineId machine, std::uint64_t epoch, Time written_at, Reader& in) {
  if (in.empty()) return;
  Origin& origin = origins_[machine];
  origin.worst_offset = std::min(origin.worst_offset, clocks_.here(machine, epoch, 0));
  const std::uint64_t base = epoch;
  while (!in.empty()) {
    HolderClaim claim{.origin = machine, .transit = context_.now - written_at};
    claim.holding.worker = take_worker(in);
    claim.holding.incarnation = in.step(base);
    claim.subject = take_worker(in);
    claim.subject_incarnation = in.step(base);
    claim.holding.event = in.varint();
    claim.holding.send_count = in.varint();
    claim.holding.set_since(written_at - take_age(in));
    if (!in.ok() || claim.holding.incarnation == 0 || !context_.grow_to_hold(claim.holding.worker))
      continue;
    if (claim.subject_incarnation == 0) {
      holders_.note_objection(claim.holding.worker);
    } else if (context_.grow_to_hold(claim.subject)) {
      holders_.offer(claim);
    }
  }
}

bool ClaimStream::is_late(MachineId machine) const {
  return roster_.heard_at(machine) - origins_[machine].complete_at >
         context_.tuning.answers.late_claims;
}

void ClaimStream::put(Buffer& out) {
  if (!holders_.outgoing().empty()) ++version_;
  out.varint(2 * version_ + (holders_.is_behind() ? 1 : 0));
  for (const HolderClaim& claim : holders_.outgoing()) {
    put_claim(out, claim);
    claimed_in_[claim.subject] = version_;
  }
  holders_.note_announced();
}

void ClaimStream::take(MachineId machine, const Edition& bulletin, Time written_at, Reader& in) {
  const std::uint64_t head = in.varint();
  if (head < 2) return in.fail();
  Origin& origin = entry_for(origins_, machine);
  if (std::exchange(origin.epoch, bulletin.epoch) != bulletin.epoch)
    origin.worst_offset = kEndOfTime;
  origin.versions.note({bulletin.epoch, bulletin.run, head / 2}, !in.empty());
  if (head % 2 == 0) origin.prompt_at = written_at;
  if (!origin.versions.lacks_any()) origin.complete_at = origin.prompt_at;
  if (is_late(machine)) roster_.set_claims_late(true);
  take_claims(machine, bulletin.epoch, written_at, in);
}

void ClaimStream::put_repair(const Ask& ask, const Session& /*session*/, Lane& lane) {
  // About what a claim takes.
  constexpr std::size_t kClaimBytes = 24;
  standing_.clear();
  if (ask.key == 0) holders_.list_own_ages(standing_);
  const std::size_t most =
      standing_.size() + context_.tuning.answers.claim_page_bytes / kClaimBytes;
  std::size_t subject = ask.key;
  for (; subject < claimed_in_.size() && standing_.size() <= most; ++subject) {
    if (claimed_in_[subject] > ask.held &&
        !holders_.list_standing(static_cast<WorkerId>(subject), standing_))
      claimed_in_[subject] = 0;
  }
  lane.out.varint(version_);
  lane.out.varint(subject < claimed_in_.size() ? subject : 0);
  for (const HolderClaim& claim : standing_) put_claim(lane.out, claim);
}

void ClaimStream::take_repair(const Repair& repair, Lane& /*lane*/, Reader& in) {
  const Edition version{repair.edition.epoch, repair.edition.run, in.varint()};
  const WorkerId next_page = take_worker(in);
  // Without a bulletin from that boot, its ages cannot be placed.
  if (!in.ok() || is_unknown(repair.written_at)) return;
  Origin& origin = entry_for(origins_, repair.origin);
  take_claims(repair.origin, version.epoch, repair.written_at, in);
  if (!in.ok() || repair.ask.key != origin.next_page || repair.ask.held > origin.versions.whole())
    return;
  if (repair.ask.key == 0) origin.paging_to = version;
  origin.next_page = next_page;
  if (next_page != 0) return;
  origin.versions.note_repair(repair.ask.held, origin.paging_to);
  if (!origin.versions.lacks_any()) origin.complete_at = origin.prompt_at;
}

void ClaimStream::forget(Origin& origin) {
  origin.versions.forget();
  origin.next_page = 0;
  origin.worst_offset = kEndOfTime;
}

// Each hop makes a claim's time too early, and routes are long while a fleet starts or is cut.
void ClaimStream::retime_if_better(MachineId machine, Origin& origin) {
  const Time offset = clocks_.here(machine, origin.epoch, 0);
  if (offset - context_.tuning.answers.age_error < origin.worst_offset ||
      context_.now - origin.retimed_at < kRetimingGap || context_.policy.starved) {
    return;
  }
  origin.retimed_at = context_.now;
  forget(origin);
}

void ClaimStream::tick() {
  // Tables drop a holder that is not alive, and it will not claim again what its own table has.
  for (const Roster::Revival& revival : roster_.take_revivals()) {
    Origin& origin = entry_for(origins_, revival.machine);
    if (holders_.take_unknown_holder(revival.machine) || revival.was_silent) forget(origin);
  }
  bool are_late = holders_.is_behind();
  const std::size_t first = next_to_ask_;
  for (std::size_t step = 0; step < origins_.size(); ++step) {
    const auto machine = static_cast<MachineId>((first + step) % origins_.size());
    if (machine == context_.self || !roster_.is_heard(machine)) continue;
    Origin& origin = origins_[machine];
    retime_if_better(machine, origin);
    are_late |= is_late(machine);
    if (!origin.versions.lacks_any() || repairs_.room(Topic::claims) == 0) continue;
    // A starved fleet misses bulletins all the time, and its answers are not reliable anyway.
    if (context_.now - origin.asked_at < context_.policy.rows.period(kTick) - kTick) continue;
    origin.asked_at = context_.now;
    repairs_.ask(machine, {Topic::claims, origin.next_page, origin.versions.whole()});
    next_to_ask_ = machine + std::size_t{1};
  }
  roster_.set_claims_late(are_late);
}

}  // namespace hearsay
