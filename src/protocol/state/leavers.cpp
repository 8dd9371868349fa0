#include "protocol/state/leavers.hpp"

#include <xxhash.h>

namespace hearsay {
namespace {

// A machine that has booted or sent a record is heard well within this, unless it has gone again.
constexpr Time kReturnTime = 3 * kHeardWithin;

enum class LeaverRequest : std::uint8_t { question, answer };

Request request_for(MachineId machine, LeaverRequest what) {
  return {machine, {static_cast<std::uint64_t>(what), 0}};
}

MachineList list_of(const MachineBits& bits) {
  MachineList machines;
  bits.for_each([&](std::size_t index) { machines.insert(static_cast<MachineId>(index)); });
  return machines;
}

}  // namespace

Leavers::Leavers(Context& context, Requests& requests, const Placement& placement,
                 const Floors& floors, const HeldPledges& pledges, Test matters)
    : context_(context),
      requests_(requests),
      kind_(requests.enrol(*this)),
      placement_(placement),
      floors_(floors),
      pledges_(pledges),
      matters_(std::move(matters)),
      members_(list_of(bits().left)),
      retirements_(placement.retirements()),
      is_successor_(!list_of(context.view.header->dealings.met).empty()) {
  for (std::size_t index = 0; index < kMaxMachines; ++index) {
    const auto machine = static_cast<MachineId>(index);
    if (floors.boots(machine) != 0) entry_for(boots_, machine) = floors.boots(machine);
  }
  // The last agent may have recorded a boot that it did not follow, or the record is another.
  if (bits().boots_of_pledged != sum_of_boots(bits().pledged)) bits().pledged.clear();
  if (bits().boots_of_left != sum_of_boots(bits().left)) {
    for (const MachineId machine : list_of(bits().left)) remove(machine);
  }
  note_sums();
}

std::uint64_t Leavers::sum_of_boots(const MachineBits& machines) const {
  std::uint64_t sum = retirements_;
  machines.for_each([&](std::size_t machine) {
    const std::array<std::uint64_t, 2> words{machine,
                                             floors_.of(static_cast<MachineId>(machine)).copy};
    sum += XXH3_64bits(words.data(), sizeof words);
  });
  return sum;
}

// Only once all boots have been followed.
void Leavers::note_sums() const {
  bits().boots_of_left.store(sum_of_boots(bits().left));
  bits().boots_of_pledged.store(sum_of_boots(bits().pledged));
}

// The bit that makes it a leaver is set last, since the agent may die at any point.
void Leavers::add(MachineId machine, bool is_back) {
  bits().pledged.clear();
  for (MachineBits* marks : {&bits().back, &bits().booted})
    is_back ? marks->add(machine) : marks->remove(machine);
  if (is_settled_) bits().touched.remove(machine);
  bits().left.add(machine);
  members_.insert(machine);
  caught_up_.erase(machine);
}

void Leavers::remove(MachineId machine) {
  bits().left.remove(machine);
  if (members_.erase(machine) != 0 && is_settled_) bits().touched.remove(machine);
}

void Leavers::mark_back(MachineId machine) {
  if (!members_.contains(machine) || bits().back.has(machine)) return;
  bits().back.add(machine);
  entry_for(stirred_at_, machine) = context_.now;
}

void Leavers::note_boot(MachineId machine, std::uint64_t before) {
  const bool is_next = floors_.boots(machine) == before + 1;
  // It may have gone and come back before it was missed.
  if (bits().pledged.has(machine) && !members_.contains(machine)) add(machine, false);
  // Nobody can answer for a boot in between.
  if (!is_next || bits().booted.has(machine)) remove(machine);
  bits().pledged.remove(machine);
  mark_back(machine);
  bits().booted.add(machine);
  entry_for(stirred_at_, machine) = context_.now;
  // Before its first boot it had nothing. With none away, it catches up without this.
  const MachineList& witnesses = floors_.settled_witnesses();
  const bool is_first =
      before == 0 && is_next && !witnesses.empty() && machine > *witnesses.begin();
  if (is_first && !members_.empty()) add(machine, true);
}

// They void the pledges by which more than two have joined.
void Leavers::follow_retirements() {
  retirements_ = placement_.retirements();
  bits().pledged.clear();
  if (members_.size() >= kCopies) {
    for (const MachineId machine : list_of(bits().left)) remove(machine);
  }
  floors_version_ = 0;
}

void Leavers::follow_boots() {
  if (retirements_ != placement_.retirements()) follow_retirements();
  if (std::exchange(floors_version_, floors_.version_of_boots()) == floors_.version_of_boots())
    return;
  for (std::size_t index = 0; index < kMaxMachines; ++index) {
    const auto machine = static_cast<MachineId>(index);
    if (floors_.boots(machine) == 0) continue;
    const std::uint64_t before = std::exchange(entry_for(boots_, machine), floors_.boots(machine));
    if (before != floors_.boots(machine) && machine != context_.self) note_boot(machine, before);
  }
  note_sums();
}

bool Leavers::does_pledge_name_all(MachineId machine) const {
  if (pledges_.is_inherited(machine)) return false;
  const MachineList named = pledges_.standing(machine).leavers;
  return !named.empty() && std::ranges::all_of(members_, [&](MachineId one) {
    return one == machine || (named.contains(one) && !bits().back.has(one));
  });
}

// A pledge is not harmed by a leaver that comes back after the maker has gone.
void Leavers::note_contact(MachineId machine) {
  mark_back(machine);
  if (!is_settled_ || members_.contains(machine)) bits().touched.add(machine);
  const auto is_back = [&](MachineId one) { return one != machine && bits().back.has(one); };
  if (bits().pledged.has(machine) && std::ranges::any_of(members_, is_back)) {
    follow_boots();
    bits().pledged.remove(machine);
    note_sums();
  }
}

void Leavers::note_pledge(MachineId machine) {
  follow_boots();
  note_contact(machine);
  does_pledge_name_all(machine) ? bits().pledged.add(machine) : bits().pledged.remove(machine);
  note_sums();
  if (members_.contains(machine) && !pledges_.standing(machine).absent.empty())
    caught_up_.insert(machine);
}

void Leavers::serve(bool is_settled) {
  follow_boots();
  const bool was_settled = std::exchange(is_settled_, is_settled);
  if (!is_settled) return;
  if (!was_settled) bits().touched.clear();
  for (const MachineId asker : std::exchange(askers_, {})) {
    requests_.open(kind_, request_for(asker, LeaverRequest::answer),
                   context_.now + context_.tuning.state.resend_after);
  }
}

void Leavers::tick() {
  if (context_.now < review_at_) return;
  review_at_ = context_.now + context_.tuning.state.copy_review_gap;
  follow_boots();
  for (const MachineEntry& entry : context_.fleet.machines) {
    const MachineId machine = entry.id;
    const bool is_member = members_.contains(machine);
    if (machine == context_.self || !matters_(machine)) {
      remove(machine);
    } else if (is_member && placement_.is_reachable(machine)) {
      // A machine that is itself just back may be hearing the last words of one that has gone.
      if (is_settled_) mark_back(machine);
      requests_.open(kind_, request_for(machine, LeaverRequest::question),
                     context_.now + context_.tuning.state.resend_after);
    } else if (!is_member || (bits().back.has(machine) &&
                              context_.now - entry_for(stirred_at_, machine) >= kReturnTime)) {
      if (!bits().pledged.has(machine) && does_pledge_name_all(machine))
        bits().pledged.add(machine);
      const bool may_join =
          members_.size() - (is_member ? 1 : 0) < kCopies - 1 || bits().pledged.has(machine);
      if (may_join && !placement_.is_present(machine)) add(machine, false);
    }
  }
  note_sums();
}

bool Leavers::adopt(const LeaverProof& proof, Time since) {
  if (!proof.back.contains(context_.self)) return true;
  follow_boots();
  const auto has_stirred = [&](MachineId one) { return entry_for(stirred_at_, one) >= since; };
  const auto is_stale = [&](MachineId one) { return has_stirred(one) || bits().touched.has(one); };
  if (std::ranges::any_of(proof.missing, is_stale) || std::ranges::any_of(proof.back, has_stirred))
    return false;
  for (const MachineId machine : list_of(bits().left)) remove(machine);
  for (const MachineId machine : proof.missing) add(machine, false);
  for (const MachineId machine : proof.back) {
    if (machine != context_.self) add(machine, true);
  }
  note_sums();
  return true;
}

LeaverReport Leavers::report(bool has_lost_any) const {
  LeaverReport report;
  report.may_have_lost = has_lost_any || is_successor_;
  report.touched = list_of(bits().touched);
  if (retirements_ != placement_.retirements()) return report;
  for (const MachineId machine : members_) {
    const std::uint64_t followed = machine < boots_.size() ? boots_[machine] : 0;
    const bool is_back = bits().back.has(machine);
    if (followed == floors_.boots(machine) && (!is_back || pledges_.is_latest_boot(machine)))
      (is_back ? report.back : report.gone).insert(machine);
  }
  return report;
}

LeaverTally Leavers::tally() const {
  LeaverTally tally;
  for (const MachineId machine : members_) {
    if (!bits().back.has(machine)) tally.gone.insert(machine);
    if (members_.size() >= kCopies - 1 && placement_.is_reachable(machine) &&
        !caught_up_.contains(machine)) {
      ++tally.unsettled;
    }
  }
  return tally;
}

void Leavers::on_settled(MachineId machine) {
  if (!requests_.close(kind_, machine, request_for(machine, LeaverRequest::question).key)) return;
  follow_boots();
  remove(machine);
  note_sums();
}

Requester::Written Leavers::write(const Request& request, Session& session) {
  Lane& lane = session.small();
  if (!session.has_room(lane)) return Written::no_room;
  const bool is_answer = request.key == request_for(request.machine, LeaverRequest::answer).key;
  put_record(lane.out, is_answer ? Record::settled : Record::settled_question, [] {});
  return is_answer ? Written::finished : Written::awaits_answer;
}

}  // namespace hearsay
