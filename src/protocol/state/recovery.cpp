#include "protocol/state/recovery.hpp"

#include <fmt/format.h>

#include "protocol/epochs/numbers.hpp"

namespace hearsay {
namespace {

constexpr Time kShortestGap = 100 * kMillisecond;
constexpr Time kLongestGap = 4 * kSecond;

}  // namespace

Recovery::Recovery(Context& context, const Floors& floors, const Roster& roster,
                   const Membership& membership, const Store& store, Surveys& surveys,
                   OwnNotice& notice, Leavers& leavers)
    : context_(context),
      floors_(floors),
      roster_(roster),
      membership_(membership),
      store_(store),
      surveys_(surveys),
      notice_(notice),
      leavers_(leavers),
      is_doubt_from_boot_(!context.view.header->dealings.is_boot_known),
      newcomers_(context.view.header->dealings.newcomers) {
  for (const MachineEntry& machine : context.fleet.machines)
    entry_for(boots_seen_, machine.id) = floors.boots(machine.id);
  if (sum_of_runs() < inventory().run_sum) {
    inventory().is_caught_up.store(false);
    inventory().has_forgotten.store(true);
  }
}

// Each only rises, so a record that is empty or older has a lower sum.
std::uint64_t Recovery::sum_of_runs() const {
  std::uint64_t sum = 0;
  for (std::size_t machine = 0; machine < kMaxMachines; ++machine)
    sum += era_of(floors_.last_run(static_cast<MachineId>(machine)));
  return sum;
}

void Recovery::follow_record() {
  const std::uint64_t version = floors_.version_of_boots();
  if (floors_.saved_version() >= version && std::exchange(summed_version_, version) != version)
    inventory().run_sum.store(sum_of_runs());
}

void Recovery::start_again() {
  awaited_ = 0;
  ask_at_ = 0;
  knows_leavers_ = false;
  gap_ = kShortestGap;
  await_copies(std::max<std::size_t>(copies_awaited_, 1));
}

// It is not safe to stop while its boot is unknown, or it and the next to boot could wait for each
// other.
void Recovery::await_copies(std::size_t count) {
  copies_awaited_ = count;
  context_.metrics.copies_awaited = std::max<std::size_t>(
      count, (was_boot_known_ || is_retired()) && !is_needed_to_vouch() ? 0 : 1);
}

void Recovery::note_added() {
  const std::size_t before = std::exchange(machine_limit_, membership_.machine_limit());
  if (added_.empty()) added_at_ = context_.now;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (before != 0 && machine.id >= before && floors_.of(machine.id).era == 0)
      added_.insert(machine.id);
  }
}

void Recovery::follow_fleet() {
  note_added();
  version_of_boots_ = 0;  // Machines that the last file lacked may have booted.
  std::map<WorkerId, Own> own;
  bool is_any_missing = !is_caught_up_ || is_retired();
  for (const WorkerEntry& worker : context_.fleet.workers) {
    if (worker.machine != context_.self || worker.retired) continue;
    const bool is_whole = has_all_of(worker.id) && own_.at(worker.id).moves == worker.moves;
    own[worker.id] = {worker.moves, is_whole};
    is_any_missing |= !is_whole;
  }
  own_ = std::move(own);
  if (is_any_missing || holds_up_saves()) {
    start_again();
  } else if (!is_change_done() && awaited_ == 0) {
    // In case its agent does not run. One finding does for all, so they do not all ask at once.
    gap_ = kLongestGap;
    ask_at_ = context_.now + static_cast<Time>(context_.random() % kLongestGap);
  }
}

std::vector<Stay> Recovery::stays(bool only_whole) const {
  std::vector<Stay> found;
  for (const auto& [subject, own] : own_) {
    if (own.is_whole || !only_whole) found.push_back({subject, own.moves});
  }
  return found;
}

bool Recovery::is_heard(MachineId machine) const {
  const Time heard_at = roster_.heard_at(machine);
  return machine == context_.self || (heard_at != 0 && context_.now - heard_at < kHeardWithin);
}

// Any majority has a machine that a clone must have given notice to. Once one may have done so, it
// needs only two others to save. A worker that has moved has given notice to most witnesses.
bool Recovery::hears_enough() const {
  const Pulse& pulse = context_.view.header->pulse.live();
  const auto hears = [&](MachineId one) { return is_heard(one); };
  // Agreed machines that this one's file lacks count as unheard, since it cannot follow their
  // boots.
  const std::size_t limit = membership_.machine_limit();
  const std::size_t machines = pulse.machines + std::max(floors_.agreed_limit(), limit) - limit;
  return pulse.hears_most && membership_.witnesses().are_most(hears) &&
         !membership_.has_rivals(hears) && std::size_t{2} * pulse.machines_heard > machines &&
         (!has_clone_tried() || machines - pulse.machines_heard < kCopies - 1);
}

// Added machines help a clone only if a witness on its side has found their file agreed on. That
// witness would have been heard here since the file came.
bool Recovery::lacks_only_added() const {
  if (added_.empty() || has_clone_tried()) return false;
  std::size_t members = 0;
  std::size_t heard = 0;
  for (const MachineEntry& machine : context_.fleet.machines) {
    const bool is_here = is_heard(machine.id);
    if (!is_here && roster_.heard_at(machine.id) >= added_at_) return false;
    if (membership_.has_left(machine) || added_.contains(machine.id)) continue;
    ++members;
    heard += is_here ? 1 : 0;
  }
  const auto hears = [&](MachineId one) { return is_heard(one); };
  return 2 * heard > members && membership_.witnesses().are_most(hears) &&
         !membership_.has_rivals(hears);
}

// Its clone may have the other witnesses, and a majority of the machines of another file. A survey
// would miss too many to be conclusive, so only the short cut through this machine is closed.
bool Recovery::leans_on_itself() const {
  return !membership_.witnesses().are_most_besides(context_.self, [&](MachineId one) {
    return is_heard(one);
  }) && membership_.is_in_doubt();
}

// Likewise if it has enough only by adding machines, or by retiring some that may be with its
// clone.
bool Recovery::hears_too_few_to_vouch() const {
  const Pulse& pulse = context_.view.header->pulse.live();
  if (!are_enough_to_vouch(pulse.machines_heard, pulse.machines - pulse.machines_heard))
    return true;
  if (membership_.are_members_agreed_on()) return false;
  const Attendance agreed = membership_.attendance([&](MachineId one) { return is_heard(one); });
  // A disk that is written off is one of the two that may be lost, which leaves one clone at most.
  return !(agreed.awaited.size() < agreed.missed ? agreed.is_majority() : agreed.may_vouch());
}

// Without this machine, the others would have too few of the earlier machines to end a change.
bool Recovery::is_needed_to_vouch() const {
  if (is_retired() || floors_.agreed_limit() == 0 || membership_.are_members_agreed_on())
    return false;
  const auto stays = [&](MachineId one) { return one != context_.self && is_heard(one); };
  return !membership_.attendance(stays).is_majority();
}

// Only a witness is asked whether the fleet agrees on its file, but any for who counts.
bool Recovery::is_change_done() const {
  return membership_.are_members_agreed_on() && !membership_.are_witnesses_changing() &&
         !(membership_.is_changing() && context_.fleet.machine(context_.self)->witness);
}

void Recovery::follow_boots() {
  if (std::exchange(version_of_boots_, floors_.version_of_boots()) == floors_.version_of_boots())
    return;
  for (const MachineEntry& machine : context_.fleet.machines) {
    const std::uint64_t boots = floors_.boots(machine.id);
    const std::uint64_t before = std::exchange(entry_for(boots_seen_, machine.id), boots);
    if (before == boots || machine.id == context_.self) continue;
    // A first boot takes nobody's place. And no clone is older than this machine's own boot.
    if ((before == 0 && !may_have_clone_) ||
        (is_doubt_from_boot_ && !context_.view.header->dealings.is_boot_known))
      continue;
    newcomers_.add(machine.id);
    last_boot_at_ = context_.now;
  }
}

void Recovery::forget_newcomers() {
  newcomers_.clear();
  last_boot_at_ = 0;
}

// A clone can take its original's place as a cut begins, so that a majority is heard throughout.
void Recovery::check_newcomers() {
  if (may_have_clone_ || last_boot_at_ == 0) return;
  const auto are_most_heard_since = [&](Time since) {
    const auto counts = [&](MachineId one) {
      return one == context_.self ||
             (!newcomers_.has(one) && roster_.heard_at(one) > std::max<Time>(since, 0));
    };
    return membership_.attendance(counts).is_majority();
  };
  if (are_most_heard_since(last_boot_at_ + kSpreadTime)) return forget_newcomers();
  if (are_most_heard_since(context_.now - kHeardWithin)) return;
  may_be_replaced_ = may_have_clone_ = true;
  start_again();
}

// A machine that has booted since the doubt began may have lost a clone's notice with its disk. One
// that has caught up has met those who remember.
bool Recovery::rules_out_clone(const Survey& survey) const {
  if (was_cut_off_ || (survey.knows_of_clone && !has_clone_tried())) return false;
  const auto remembers = [&](MachineId machine) {
    if (survey.forgetful.contains(machine)) return false;
    return is_doubt_from_boot_ ? context_.view.header->dealings.is_boot_known.load()
                               : !newcomers_.has(machine);
  };
  const auto is_sure = [&](MachineId one) {
    return one == context_.self || survey.caught_up.contains(one);
  };
  const auto is_here = [&](MachineId one) {
    return is_sure(one) || survey.catching_up.contains(one) ||
           (context_.fleet.machine(one)->retired && is_heard(one));
  };
  const auto counts = [&](MachineId one) {
    return is_sure(one) || (is_here(one) && remembers(one));
  };
  if (!membership_.attendance(is_here, counts).is_majority()) return false;
  const std::size_t members = context_.fleet.machines_in_service();
  const std::size_t sure = survey.caught_up.size() + (is_retired() ? 0 : 1);
  return sure + survey.catching_up.size() == members ||
         2 * (sure + std::ranges::count_if(survey.catching_up, remembers)) > members;
}

void Recovery::on_asked() {
  if (may_have_clone_ && !was_cut_off_ && awaited_ == 0)
    ask_at_ = std::min(ask_at_, answered_at_ + kShortestGap);
}

void Recovery::inherit() {
  is_caught_up_ = inventory().is_caught_up && !has_clone_tried();
  if (is_caught_up_) caught_up_at_ = context_.now;
  const bool are_whole = is_caught_up_ && inherited_whole_sum_ == sum_of(stays(false));
  for (auto& [subject, own] : own_) own.is_whole = are_whole;
  remember();
}

void Recovery::remember() const {
  if (is_disk_behind_) inventory().whole_sum.store(0);
  if (!has_inherited_ || losses_ != store_.losses()) return;
  if (!is_disk_behind_) inventory().whole_sum.store(sum_of(whole()));
  inventory().is_caught_up.store(is_caught_up_);
  if (is_caught_up_) inventory().has_forgotten.store(false);
}

// While the disk fails, versions are saved without it.
void Recovery::follow_disk() {
  const bool is_behind = store_.is_failing() ||
                         (is_disk_behind_ && (!store_.is_all_synced() || store_.is_any_missing()));
  if (std::exchange(is_disk_behind_, is_behind) != is_behind) remember();
}

void Recovery::serve() {
  if (store_.is_open() && !std::exchange(has_inherited_, true)) inherit();
  follow_disk();
  follow_record();
  follow_boots();
  check_newcomers();
  // What a clone of this machine has been given is missing here, just as if the disk had lost it.
  const std::uint64_t boots = floors_.boots(context_.self);
  const bool has_clone_run = std::exchange(boots_, boots) != boots && has_clone_tried();
  if (has_clone_run) {
    may_have_clone_ = true;
    notice_.give_again();
  }
  if (std::exchange(losses_, store_.losses()) != store_.losses() || has_clone_run) {
    is_caught_up_ = false;
    for (auto& [subject, own] : own_) own.is_whole = false;
    remember();
    start_again();
  }
  // A version that cannot be read is not forgotten, but the others must hear that it is no copy.
  if (std::exchange(setbacks_, store_.setbacks()) != store_.setbacks()) start_again();
  // The same word makes them forget its refusals, which they would be slow to try again.
  const bool is_boot_known = context_.view.header->dealings.is_boot_known;
  if (!std::exchange(was_boot_known_, is_boot_known) && is_boot_known && !awaits_nothing()) {
    ++reopenings_;
    start_again();
  }
  await_copies(copies_awaited_);
  const bool is_cut_off = !hears_enough();
  const bool is_leaning = !is_cut_off && (leans_on_itself() || hears_too_few_to_vouch());
  may_be_replaced_ |= is_cut_off || is_leaning;
  if (std::exchange(was_leaning_, is_leaning) && !is_leaning) start_again();
  if (is_cut_off && !may_have_clone_) may_have_clone_ = !lacks_only_added();
  if (!is_cut_off) std::erase_if(added_, [&](MachineId one) { return is_heard(one); });
  if (std::exchange(was_cut_off_, is_cut_off) && !is_cut_off) start_again();
  if (context_.now < ask_at_ || !store_.is_open()) return;
  ask_at_ = kEndOfTime;
  awaited_ = surveys_.request_debtors(setbacks_ + reopenings_);
  for (const auto& [subject, own] : own_) {
    if (!own.is_whole || may_be_replaced_) surveys_.request(subject);
  }
}

void Recovery::explain_wait(const Survey& survey) const {
  const auto names_of = [&](const auto& machines) {
    std::vector<std::string> names;
    names.reserve(machines.size());
    for (const MachineId machine : machines) names.push_back(context_.machine_name(machine));
    return fmt::to_string(fmt::join(names, ", "));
  };
  if (!survey.awaited_retired.empty()) {
    context_.warn("retired machines that do not answer (" + names_of(survey.awaited_retired) +
                  ") may have the only copies of some published state, so "
                  "fetches can be out of reach: start their agents, or give each up with `hearsay "
                  "fleet write-off`");
  }
  if (!survey.rivals.empty()) {
    context_.warn("machines that count under another fleet file (" + names_of(survey.rivals) +
                  ") do not answer, and may be running on by themselves, so fetches can be out of "
                  "reach and saves can wait: start their agents, or switch each off, retire it and "
                  "give it up with `hearsay fleet write-off`");
  }
  if (survey.awaited_unstarted != 0 && !survey.is_conclusive) {
    context_.warn(fmt::format(
        "{} of the fleet's machines may never have started, but too few witnesses can show that, "
        "so fetches can be out of reach: start their agents, or retire them and write them off",
        survey.awaited_unstarted));
  }
}

void Recovery::on_survey(const Survey& survey) {
  if (awaited_ == 0 || survey.number < awaited_) return;
  awaited_ = 0;
  answered_at_ = context_.now;
  const bool has_missed_nothing = survey.is_conclusive || survey.leavers;
  // Under another file, a worker of this machine may still be publishing on its last one.
  const bool is_final = has_missed_nothing && survey.are_files_alike;
  knows_leavers_ =
      survey.leavers ? leavers_.adopt(*survey.leavers, survey.began_at) : survey.is_conclusive;
  std::size_t awaited = survey.debtors + (has_missed_nothing && !knows_leavers_ ? 1 : 0);
  bool has_all_sighted = true;
  for (auto& [subject, own] : own_) {
    const auto sightings = survey.sightings.find(subject);
    if (sightings == survey.sightings.end()) {
      has_all_sighted = false;
      continue;
    }
    const auto is_here = [&, q = subject](const Survey::Sighting& sighting) {
      return store_.has(q, sighting.stamp);
    };
    const bool has_all = std::ranges::all_of(sightings->second, is_here);
    has_all_sighted &= has_all;
    const bool is_pledged = survey.pledge && survey.are_files_alike &&
                            std::ranges::count(survey.pledge->whole, Stay{subject, own.moves}) != 0;
    is_disk_behind_ |= !own.is_whole && !store_.is_all_synced();
    own.is_whole = has_all && (own.is_whole || is_final || is_pledged);
    awaited += has_all ? 0 : 1;
  }
  // Before a retired machine goes, others must know for good that they need not miss it.
  if (is_retired() && !context_.fleet.machine(context_.self)->written_off &&
      survey.done_with_retired < std::min(kCopies, context_.fleet.machines_in_service()))
    ++awaited;
  if (has_all_sighted && survey.have_most_answered && survey.are_files_alike && !was_cut_off_ &&
      !was_leaning_)
    may_be_replaced_ = false;
  if (may_have_clone_ && rules_out_clone(survey)) {
    may_have_clone_ = is_doubt_from_boot_ = false;
    forget_newcomers();
  }
  if ((has_missed_nothing || survey.pledge) && survey.debtors == 0 &&
      !std::exchange(is_caught_up_, true))
    caught_up_at_ = context_.now;
  // By now a survey that only came at a bad moment would have been followed by a better one.
  // The gap alone would not do, since each change of witnesses starts it again.
  awaits_retired_since_ =
      survey.awaited_retired.empty() ? kEndOfTime : std::min(awaits_retired_since_, context_.now);
  if (gap_ == kLongestGap || context_.now - kLongestGap >= awaits_retired_since_)
    explain_wait(survey);
  remember();
  await_copies(std::max<std::size_t>(awaited, is_caught_up_ ? 0 : 1));
  if (is_final && awaited == 0 && !may_be_replaced() && is_change_done()) return;
  ask_at_ = context_.now + context_.jitter(gap_);
  gap_ = std::min(2 * gap_, is_retired() ? kLongestGap / 8 : kLongestGap);
}

}  // namespace hearsay
