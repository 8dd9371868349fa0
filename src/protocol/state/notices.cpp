#include "protocol/state/notices.hpp"

#include "protocol/epochs/numbers.hpp"
#include "protocol/state/next_boot.hpp"

namespace hearsay {
namespace {

// A machine that lacks the fleet file, or whose own boot is not known, is asked again this often.
constexpr Time kAskAgainAfter = 500 * kMillisecond;
// A link that carries bytes only one way is given up after about the first, or by the second if it
// has been losing packets.
constexpr Time kUsualMuteLink = 500 * kMillisecond;
constexpr Time kLongestMuteLink = 4 * kSecond;
constexpr Time kWarnAfter = 5 * kSecond;

}  // namespace

void OwnNotice::start() {
  ++number_;
  taken_.clear();
  witness_sets_.clear();
  enough_since_ = kEndOfTime;
  is_count_due_ = true;
  for (const MachineEntry& machine : context_.fleet.machines)
    requests_.close(kind_, machine.id, {});
}

void OwnNotice::follow_fleet() {
  const bool were_known = are_moves_known();
  const std::vector<Stay> before = std::exchange(moved_, {});
  for (const WorkerEntry& worker : context_.fleet.workers) {
    if (worker.machine == context_.self && !worker.retired && worker.moves != 0)
      moved_.push_back({worker.id, worker.moves});
  }
  is_count_due_ = true;
  if (are_moves_known()) return;
  bool has_any_come = false;
  for (const Stay& stay : moved_) {
    if (std::ranges::count(before, stay) != 0) continue;
    replication_.withhold(stay.worker);
    has_any_come = true;
  }
  if (has_any_come) return start();
  if (were_known || moved_.empty()) dealings().known_moves.store(sum_of(moved_));
}

void OwnNotice::give_again() {
  dealings().is_boot_known.store(false);
  start();
}

// They must all have it at one time, or they could have forgotten it in turn.
OwnNotice::Taken OwnNotice::taken_by(MachineId machine) const {
  if (machine == context_.self) return {true, true, false, membership_.digest()};
  return machine < taken_.size() && placement_.has_route(machine) ? taken_[machine] : Taken{};
}

// One that has gone is not waited for on its own word, which it can no longer take back.
WitnessSets OwnNotice::told_by_takers() const {
  WitnessSets all;
  for (auto [machine, sets] : witness_sets_) {
    if (taken_by(machine).boot) all.merge(sets);
  }
  return all;
}

bool OwnNotice::counts_by_others(MachineId machine) const {
  const auto told = witness_sets_.find(machine);
  return told != witness_sets_.end() && !membership_.is_own(told->second);
}

bool OwnNotice::has_agreed(MachineId machine) const {
  const Taken taken = taken_by(machine);
  return taken.membership == membership_.digest() && !taken.is_changing;
}

// Whether the witnesses here know of no other machines that the original could count by.
bool OwnNotice::are_machines_agreed() const {
  const Witnesses& witnesses = membership_.witnesses();
  const auto agrees = [&](MachineId one) { return has_agreed(one); };
  return witnesses.are_most(agrees) && std::ranges::all_of(witnesses.all(), [&](MachineId one) {
           return agrees(one) || !taken_by(one).boot;
         });
}

// Whether nobody else can vouch under any file, even with the originals of two of those
// here. That takes no proven machine, of which there is none after a power loss.
bool OwnNotice::are_the_rest_too_few() const {
  std::size_t agreed_on = 0;
  std::size_t rest = 0;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (membership_.has_left(machine)) continue;
    const bool has_file = taken_by(machine.id).membership == membership_.digest();
    rest += has_file ? 0 : 1;
    agreed_on += has_file && !machine.retired && membership_.is_agreed_on(machine.id) ? 1 : 0;
  }
  return agreed_on > 2 && !are_enough_to_vouch(rest + 2, agreed_on - 2) &&
         membership_.witnesses().are_most([&](MachineId one) { return taken_by(one).boot; });
}

bool OwnNotice::do_witnesses_know_boot() const {
  const auto knows = [&](MachineId one) { return taken_by(one).boot; };
  const auto is_proven = [&](MachineId one) { return taken_by(one).is_proven; };
  return (membership_.witnesses().are_most_besides(context_.self, knows) ||
          are_machines_agreed()) &&
         membership_.rivals(told_by_takers(), knows, is_proven).empty();
}

// Promise 8 covers two lost disks, so one more that has booted may be a clone, whose original is on
// the far side too. If nobody is missed, the far side has only originals, which cannot be helped.
bool OwnNotice::allows_for_second_clone() const {
  std::size_t missed = 0;
  bool are_all_proven = true;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (machine.retired || machine.id == context_.self) continue;
    const Taken taken = taken_by(machine.id);
    missed += !taken.boot && may_have_run_(machine.id) ? 1 : 0;
    are_all_proven &= !taken.boot || taken.is_proven;
  }
  const auto is_proven = [&](MachineId one) { return taken_by(one).is_proven; };
  return are_all_proven || missed == 0 || membership_.witnesses().are_most(is_proven) ||
         (2 * (missed + 2) <= context_.fleet.machines_in_service() && are_machines_agreed());
}

// The old home counts by its own file, with which this one may have only the witnesses in common.
bool OwnNotice::do_witnesses_know_moves() const {
  const auto knows = [&](MachineId one) { return taken_by(one).moves; };
  return membership_.witnesses().are_most(knows) &&
         membership_.rivals(told_by_takers(), knows, knows).empty();
}

void OwnNotice::count() {
  const BootTally boot(
      context_, [&](MachineId one) { return taken_by(one).boot; }, may_have_run_);
  const auto lack_moves =
      static_cast<std::size_t>(std::ranges::count_if(context_.fleet.machines, [&](const auto& one) {
        return !one.retired && !taken_by(one.id).moves;
      }));
  const bool do_most_know = boot.do_most_know();
  const bool rules_out_others =
      are_the_rest_too_few() || (do_witnesses_know_boot() && allows_for_second_clone());
  if (do_most_know && rules_out_others && !context_.is_stand_in)
    dealings().is_boot_known.store(true);
  const bool do_enough_know =
      (lack_moves == boot.never_started || 2 * lack_moves <= boot.members) &&
      do_witnesses_know_moves();
  enough_since_ = do_enough_know ? std::min(enough_since_, context_.now) : kEndOfTime;
  if (do_enough_know && std::ranges::none_of(context_.fleet.machines, [&](const auto& machine) {
        return may_still_vouch(machine.id);
      })) {
    dealings().known_moves.store(sum_of(moved_));
    replication_.withhold_none();
  }
}

// One that lacks the notice may be the old home. It vouches for a while after it last heard the
// others, which may be later than they last heard it. What it heard since they knew has told it.
bool OwnNotice::may_still_vouch(MachineId machine) const {
  if (taken_by(machine).boot) return false;
  return placement_.is_present(machine) ||
         (placement_.absent_for(machine) < kLongestMuteLink &&
          context_.now - enough_since_ < kHeardWithin + kSpreadTime);
}

void OwnNotice::tick() {
  is_count_due_ |= std::exchange(was_stand_in_, context_.is_stand_in) && !context_.is_stand_in;
  if (dealings().is_boot_known && are_moves_known() && !is_count_due_) return;
  for (const MachineEntry& machine : context_.fleet.machines) {
    const Taken taken = entry_for(taken_, machine.id);
    const bool lacks_boot = !taken.is_proven || taken.membership != membership_.digest() ||
                            (machine.witness && taken.is_changing);
    const bool is_wanted = (!dealings().is_boot_known && lacks_boot) ||
                           (!are_moves_known() && !taken.moves) || counts_by_others(machine.id);
    const bool is_due = !taken.boot || context_.now - taken.at >= kAskAgainAfter;
    if (is_wanted && is_due && machine.id != context_.self && placement_.has_route(machine.id))
      requests_.open(kind_, {machine.id, {}}, context_.now + context_.tuning.state.resend_after);
  }
  is_count_due_ = false;
  count();
  explain_wait();
}

void OwnNotice::explain_wait() {
  if (dealings().is_boot_known || warn_at_ == 0)
    warn_at_ = dealings().is_boot_known ? 0 : context_.now + kWarnAfter;
  if (warn_at_ == 0 || context_.now < warn_at_) return;
  warn_at_ = context_.now + 12 * kWarnAfter;
  context_.warn(
      "this machine saves no published state until more than half of the other machines, and "
      "enough witnesses, have recorded its boot, since it could be a clone: start those that are "
      "down, or retire them and write them off");
}

// It is written even if enough others have answered, since this may be a moved worker's old home.
Requester::Written OwnNotice::write(const Request& /*request*/, Session& session) {
  Lane& lane = session.small();
  if (!session.has_room(lane)) return Written::no_room;
  put_record(lane.out, Record::notice, [&] {
    lane.out.varint(number_);
    lane.out.varint(dealings().is_boot_known ? 0 : context_.identity.epoch);
    put_stays(lane.out, moved_);
  });
  return Written::awaits_answer;
}

void OwnNotice::on_taken(MachineId machine, Reader& in) {
  const std::uint64_t number = in.varint();
  const bool has_moves = in.byte() != 0;
  const bool is_proven = in.byte() != 0;
  const auto membership = in.fixed<std::uint64_t>();
  const bool is_changing = in.byte() != 0;
  WitnessSets witness_sets = membership_.take_sets(in);
  if (!in.ok() || number != number_) return;
  // The old home may be hearing a clone's original, which knows of no move.
  entry_for(taken_, machine) = {.boot = true,
                                .moves = has_moves && is_proven,
                                .is_proven = is_proven,
                                .membership = membership,
                                .is_changing = is_changing,
                                .at = context_.now};
  witness_sets_.erase(machine);
  if (!membership_.is_own(witness_sets) || !witness_sets.agreed_by.empty())
    witness_sets_[machine] = std::move(witness_sets);
  requests_.close(kind_, machine, {});
}

void OwnNotice::on_reset(MachineId machine) {
  if (machine < taken_.size()) taken_[machine] = {};
}

void TakenNotices::on_notice(MachineId machine, Reader& in) {
  Owed owed{.number = in.varint(), .epoch = in.varint(), .has_moves = true};
  const std::vector<Stay> moved = take_stays(in);
  if (!in.ok()) return;
  for (const Stay& stay : moved) {
    const WorkerEntry* entry = context_.fleet.worker(stay.worker);
    context_.stays.note(stay.worker, stay.moves);
    owed.has_moves &= entry != nullptr && entry->moves >= stay.moves;
  }
  owed_[machine] = owed;
  sessions_.wake(machine, context_.now);
}

// With a pledge, this machine's successor can catch up without meeting those that it shuns. So some
// other machine must hear of the boot too.
bool TakenNotices::would_be_remembered(MachineId machine, Time noted_at) const {
  const MachineBits& shunned = context_.view.header->dealings.shunned;
  bool shuns_any = false;
  for (const MachineEntry& other : context_.fleet.machines) {
    if (other.retired || other.id == context_.self || other.id == machine) continue;
    if (!shunned.has(other.id) && roster_.heard_at(other.id) >= noted_at + kSpreadTime) return true;
    shuns_any |= shunned.has(other.id);
  }
  return !shuns_any;
}

bool TakenNotices::is_ready(MachineId machine, Owed& owed) {
  if (owed.epoch == 0) return true;
  if (owed.floors_version == 0) {
    if (routes_.identity(machine).epoch != owed.epoch ||
        floors_.of(machine).era < era_of(owed.epoch)) {
      return false;
    }
    owed.floors_version = floors_.version_of_boots();
    owed.noted_at = context_.now;
  }
  // The original counts this machine as heard for a while after they have parted.
  const Time parted_at = std::max(entry_for(last_agent_heard_at_, machine),
                                  floors_.boots(machine) > 1 ? context_.started_at : 0);
  return floors_.saved_version() >= owed.floors_version &&
         would_be_remembered(machine, owed.noted_at) &&
         (parted_at == 0 || context_.now - parted_at >= kHeardWithin + kUsualMuteLink);
}

void TakenNotices::tick() {
  for (auto& [machine, owed] : owed_) {
    if (is_ready(machine, owed)) sessions_.wake(machine, context_.now);
  }
}

bool TakenNotices::fill(Session& session) {
  const auto owed = owed_.find(session.peer);
  if (owed == owed_.end() || !is_ready(session.peer, owed->second)) return false;
  Lane& lane = session.small();
  if (!session.has_room(lane)) return true;
  put_record(lane.out, Record::notice_taken, [&] {
    lane.out.varint(owed->second.number);
    lane.out.byte(owed->second.has_moves ? 1 : 0);
    lane.out.byte(context_.view.header->dealings.is_boot_known ? 1 : 0);
    lane.out.fixed(membership_.lacks_machine_that_has_run() ? std::uint64_t{0}
                                                            : membership_.digest());
    lane.out.byte(membership_.is_changing() ? 1 : 0);
    membership_.put_sets(lane.out);
  });
  owed_.erase(owed);
  return false;
}

}  // namespace hearsay
