#include "protocol/state/surveys.hpp"

namespace hearsay {
namespace {

// Of one subject. Those of the oldest versions are left out.
constexpr std::size_t kMostSightings = (kCopies + 1) * kKeptIncarnations;

void add_sighting(std::vector<Survey::Sighting>& all, const Survey::Sighting& fresh) {
  std::erase_if(all, [&](const Survey::Sighting& one) {
    return one.machine == fresh.machine && one.stamp.incarnation == fresh.stamp.incarnation;
  });
  all.insert(std::ranges::upper_bound(all, fresh.stamp, std::greater{}, &Survey::Sighting::stamp),
             fresh);
  if (all.size() <= kMostSightings) return;
  // Each incarnation keeps its best for as long as another has one to spare.
  const auto spare = std::adjacent_find(all.rbegin(), all.rend(), [](auto& one, auto& better) {
    return one.stamp.incarnation == better.stamp.incarnation;
  });
  all.erase(spare != all.rend() ? std::prev(spare.base()) : std::prev(all.end()));
}

}  // namespace

std::uint64_t Surveys::request(WorkerId subject) {
  if (!next_) next_.emplace();
  next_->sightings[subject];
  return numbers_ + 1;
}

std::uint64_t Surveys::request_debtors(std::uint64_t setbacks) {
  if (!next_) next_.emplace();
  setbacks_ = setbacks;
  next_asks_for_debts_ = true;
  return numbers_ + 1;
}

void Surveys::begin() {
  running_ = std::exchange(next_, std::nullopt);
  running_->number = ++numbers_;
  question_ = {.number = numbers_,
               .asks_for_debts = std::exchange(next_asks_for_debts_, false),
               .setbacks = setbacks_,
               .machine_limit = membership_.machine_limit()};
  for (const auto& [subject, sightings] : running_->sightings) question_.filter.add(subject);
  running_->began_at = began_at_ = context_.now;
  digest_ = membership_.file_digest();
  has_copy_moved_ = is_any_copy_lacking_ = is_any_scanning_ = false;
  fewest_copies_ = kCopies;
  want_no_more_.clear();
  strangers_.clear();
  witness_sets_.clear();
  is_boot_known_.assign(question_.machine_limit, false);
  most_machines_ = context_.fleet.machines.size();
  retired_at_start_ = retired_machines(context_.fleet);
  pledge_.reset();
  leaver_answers_.clear();
  is_pledge_inherited_ = false;
  standings_.clear();
  // A retired machine may still be handing its copies on.
  for (const MachineEntry& machine : context_.fleet.machines) {
    question_.asks_for_starts |= !machine.retired && !user_.may_have_run(machine.id);
    const bool may_answer = placement_.may_answer(machine.id, began_at_);
    entry_for(standings_, machine.id) = may_answer ? Standing::asked : Standing::away;
    if (may_answer)
      requests_.open(kind_, {machine.id, {}}, began_at_ + context_.tuning.state.survey_timeout);
  }
}

void Surveys::settle(MachineId machine, Standing standing) {
  standings_[machine] = standing;
  requests_.close(kind_, machine, {});
}

void Surveys::note_pledge(Pledge pledge, bool is_inherited) {
  is_pledge_inherited_ |= is_inherited;
  if (!pledge_) pledge_ = pledge;
  std::erase_if(pledge_->absent, [&](MachineId machine) {
    return !pledge.absent.contains(machine) ||
           (is_inherited && context_.view.header->dealings.met.has(machine));
  });
}

bool Surveys::does_pledge_cover(std::span<const MachineId> missing) const {
  // It covers the loss of this machine's own disk, and so of a part that cannot be read. One that
  // names nobody is no pledge.
  const auto is_named = [&](MachineId machine) {
    return machine == context_.self ? !pledge_->absent.empty() : pledge_->absent.contains(machine);
  };
  if (!pledge_ || count_strangers() != 0 || !std::ranges::all_of(missing, is_named)) return false;
  std::size_t members = 0;
  std::size_t witnesses = 0;
  std::size_t witnesses_heard = 0;
  for (const MachineEntry& machine : context_.fleet.machines) {
    const bool has_answered =
        machine.id != context_.self && standing_of(machine.id) < Standing::blind;
    if (machine.retired) continue;
    members += has_answered ? 1 : 0;
    witnesses += machine.witness ? 1 : 0;
    witnesses_heard += machine.witness && has_answered ? 1 : 0;
  }
  // Otherwise this machine could have booted once more in between, with votes that nobody reports.
  return members >= kFewestHolders && (!is_pledge_inherited_ || 2 * witnesses_heard >= witnesses);
}

// The machines that may keep copies, and were not asked since this machine's file lacks them.
std::size_t Surveys::count_strangers() const {
  const auto named = std::ranges::count_if(strangers_, [&](MachineId machine) {
    return context_.fleet.machine(machine) == nullptr && !floors_.accounted_for().contains(machine);
  });
  return std::max(static_cast<std::size_t>(named),
                  most_machines_ - std::min(most_machines_, context_.fleet.machines.size()));
}

// Whether one that answered would know of each start. A majority of the witnesses recorded it, and
// two of those may have lost their disks. A blank disk looks just like one that saw no start.
bool Surveys::would_witnesses_remember() const {
  // Other witnesses may have been asked.
  if (digest_ != membership_.file_digest()) return false;
  const Witnesses& witnesses = membership_.witnesses();
  const auto has_answered = [&](MachineId one) { return standing_of(one) != Standing::away; };
  return witnesses.are_most([&](MachineId one) {
    return standing_of(one) < Standing::catching_up;
  }) || (witnesses.all().size() / 2 + 1 >= kCopies &&
         std::ranges::all_of(witnesses.all(), has_answered));
}

void Surveys::judge(Survey& survey) const {
  const auto count = [&](Standing standing) {
    return static_cast<std::size_t>(std::ranges::count(standings_, standing));
  };
  const auto is_away = [&](MachineId machine) { return standing_of(machine) >= Standing::blind; };
  const std::size_t answers =
      count(Standing::caught_up) + count(Standing::in_doubt) + count(Standing::catching_up);
  std::size_t away = count_strangers();
  std::size_t never_started = 0;
  std::size_t blind = 0;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (!is_away(machine.id) || machine.retired) continue;
    ++(may_have_run(machine.id) ? away : never_started);
    blind += standing_of(machine.id) == Standing::blind ? 1 : 0;
  }
  const bool are_starts_known = never_started != 0 && answers >= kCopies &&
                                answers > away + never_started && would_witnesses_remember();
  if (!are_starts_known && away == 0) survey.awaited_unstarted = never_started;
  if (!are_starts_known) away += never_started;

  // A retired machine may only have been cut off while it handed its copies on, however long ago.
  std::vector<MachineId> missing;
  std::vector<MachineId> awaited;
  std::size_t retired = 0;
  for (const MachineEntry& machine : context_.fleet.machines) {
    const bool matters = machine.retired ? is_unaccounted_for(machine)
                                         : !are_starts_known || may_have_run(machine.id);
    if (!is_away(machine.id) || !matters) continue;
    missing.push_back(machine.id);
    retired += machine.retired ? 1 : 0;
    if (!machine.written_off) awaited.push_back(machine.id);
  }
  const std::size_t copies =
      std::min(kCopies, std::min(placement_.wanted(), fewest_copies_) + retired);
  // A disk that was written off is not waited for. But it is one copy fewer, and the others may be
  // on machines that are away.
  const auto is_complete = [&](std::size_t in_doubt) {
    return (away == 0 && awaited.empty()) ||
           away + retired + count(Standing::catching_up) + in_doubt < copies;
  };
  const Witnesses& witnesses = membership_.witnesses();
  const auto has_answered = [&](MachineId one) { return standing_of(one) != Standing::away; };
  const auto is_proven = [&](MachineId one) { return has_answered(one) && is_boot_known_[one]; };
  if (witnesses.are_most(has_answered)) {
    survey.rivals = membership_.rivals(witness_sets_, has_answered, is_proven);
    const bool are_most_here = answers + 2 * blind > away;
    if (Attendance earlier = membership_.attendance(has_answered);
        are_most_here && !earlier.is_majority())
      survey.rivals.merge(earlier.awaited);
    survey.have_most_answered = are_most_here && survey.rivals.empty();
  }
  survey.is_conclusive = is_complete(count(Standing::in_doubt)) && survey.have_most_answered;
  survey.is_nearly_conclusive =
      !survey.is_conclusive && is_complete(0) && survey.have_most_answered;
  survey.is_file_settled = survey.are_files_alike && survey.rivals.empty() &&
                           (std::ranges::all_of(witnesses.all(), has_answered) ||
                            witnesses.are_most_besides(context_.self, is_proven) ||
                            (survey.is_conclusive && witnesses.are_most(is_proven)));
  survey.are_machines_agreed =
      survey.is_file_settled && membership_.attendance(has_answered, is_proven).may_vouch();
  survey.awaits_scans = !survey.is_conclusive && is_any_scanning_ && survey.have_most_answered;
  if (away == 0 && !is_complete(count(Standing::in_doubt))) survey.awaited_retired = awaited;
  if (survey.have_most_answered && does_pledge_cover(missing)) survey.pledge = pledge_;
  if (question_.asks_for_debts && survey.have_most_answered && !survey.knows_of_clone &&
      copies == kCopies && count_strangers() == 0) {
    std::erase_if(missing, [&](MachineId one) { return leaver_answers_.contains(one); });
    survey.leavers =
        prove_leavers(context_.fleet, {missing.begin(), missing.end()}, leaver_answers_);
  }
}

void Surveys::finish() {
  Survey survey = *std::exchange(running_, std::nullopt);
  // A machine that was added meanwhile has not been asked.
  const auto is_unasked = [&](const MachineEntry& machine) {
    return machine.id >= standings_.size() || standings_[machine.id] == Standing::unasked;
  };
  if (!has_copy_moved_ && std::ranges::none_of(context_.fleet.machines, is_unasked)) {
    survey.are_files_alike &= digest_ == membership_.file_digest();
    judge(survey);
    if (survey.is_conclusive && survey.are_files_alike && !is_any_copy_lacking_)
      floors_.account_for(retired_at_start_);
    if (survey.are_machines_agreed) floors_.agree_on(question_.machine_limit);
    // Under any file, a conclusive survey hears most of the machines and most of the witnesses.
    const auto wants_no_more = [&](MachineId one) { return want_no_more_.contains(one); };
    const auto do_most_know = [&](const MachineList& set) {
      return 2 * std::ranges::count_if(set, wants_no_more) > std::ssize(set);
    };
    if (digest_ == membership_.file_digest() && wants_no_more(context_.self) &&
        (membership_.attendance(wants_no_more).is_majority() ||
         std::ranges::all_of(witness_sets_.in_use, do_most_know))) {
      membership_.note_shrinking_known();
    }
    return user_.on_survey(survey);
  }
  for (const auto& [subject, sightings] : survey.sightings) request(subject);
  if (question_.asks_for_debts) request_debtors(setbacks_);
}

void Surveys::serve() {
  if (running_ && requests_.count(kind_) == 0) finish();
  if (!running_ && next_) begin();
}

void Surveys::tick() {
  for (std::size_t index = 0; running_ && index < standings_.size(); ++index) {
    const auto machine = static_cast<MachineId>(index);
    if (standings_[index] == Standing::asked && !placement_.may_answer(machine, began_at_))
      settle(machine, Standing::away);
  }
}

Requester::Written Surveys::write(const Request& request, Session& session) {
  Lane& lane = session.small();
  if (!session.has_room(lane)) return Written::no_room;
  put_record(lane.out, Record::survey_question, [&] {
    lane.out.varint(question_.number);
    put_machines(lane.out, floors_.accounted_for());
    const bool asks_for_starts =
        question_.asks_for_starts && membership_.witnesses().all().contains(request.machine);
    lane.out.byte((question_.asks_for_debts ? 1U : 0U) | (asks_for_starts ? 2U : 0U));
    lane.out.varint(question_.setbacks);
    lane.out.varint(question_.machine_limit);
    for (const std::uint64_t word : question_.filter.words) lane.out.varint(word);
  });
  return Written::awaits_answer;
}

void Surveys::on_answer(MachineId machine, Reader& in) {
  const std::uint64_t number = in.varint();
  const unsigned flags = in.fixed<std::uint16_t>();
  const std::size_t machines = in.below(kMaxMachines + 1);
  const std::size_t copies = in.below(kCopies + 1);
  MachineList strangers = take_machines(in);
  const MachineList accounted_for = take_machines(in);
  WitnessSets witness_sets = membership_.take_sets(in);
  const auto digest = in.fixed<std::uint64_t>();
  const bool has_forgotten = in.byte() != 0;
  const Time since_drop = take_age(in);
  const Time since_caught_up = take_age(in);
  Pledge pledge = Pledge::take(in);
  LeaverReport leavers = LeaverReport::take(in);
  const bool is_awaited = running_ && number == running_->number && machine < standings_.size() &&
                          standings_[machine] == Standing::asked;
  while (!in.empty()) {
    const WorkerId subject = take_worker(in);
    const Stamp stamp = take_stamp(in);
    const std::size_t size =
        in.below(2 * (std::size_t{context_.plan.geometry.state.max_state_bytes} + 1));
    if (!stamp.known()) in.fail();
    if (!in.ok() || !is_awaited || !running_->sightings.contains(subject)) continue;
    add_sighting(running_->sightings[subject],
                 {stamp, static_cast<std::uint32_t>(size >> 1), machine, (size & 1) != 0});
  }
  if (!in.ok() || !is_awaited) return;
  // In each part, since only the file keeps a moved worker's old home from saving behind it.
  running_->are_files_alike &= digest == digest_;
  if ((flags & kIsLastPart) == 0) return;
  most_machines_ = std::max(most_machines_, machines);
  fewest_copies_ = std::min(fewest_copies_, copies);
  if (copies <= placement_.wanted()) want_no_more_.insert(machine);
  strangers_.merge(strangers);
  witness_sets_.merge(witness_sets);
  is_boot_known_[machine] = (flags & kIsBootKnown) != 0;
  is_any_scanning_ |= (flags & kIsScanning) != 0;
  floors_.account_for(accounted_for);
  is_any_copy_lacking_ |= (flags & kLacksCopies) != 0;
  running_->debtors += (flags & kOwes) != 0 ? 1 : 0;
  // A copy is dropped only once others have had it for a hold-down. So only a survey that takes
  // longer can ask those too early and this one too late.
  const Time elapsed = context_.now - began_at_;
  has_copy_moved_ |= elapsed >= context_.tuning.state.drop_hold_down && since_drop <= elapsed;
  // One that caught up meanwhile may count on copies that others got after they had answered.
  const bool is_in_doubt = (flags & kMayHaveClone) != 0 || since_caught_up < elapsed;
  // One that may have lost its own copies cannot give back this machine's.
  if ((flags & kIsCaughtUp) == 0) pledge = {};
  if (machine != context_.self) note_pledge(std::move(pledge), (flags & kIsPledgeInherited) != 0);
  if (has_forgotten) running_->forgetful.insert(machine);
  running_->knows_of_clone |= (flags & kKnowsOfClone) != 0;
  const MachineEntry* entry = context_.fleet.machine(machine);
  if (machine != context_.self && entry != nullptr && !entry->retired && (flags & kIsBlind) == 0) {
    ((flags & kIsCaughtUp) != 0 ? running_->caught_up : running_->catching_up).insert(machine);
    running_->done_with_retired += accounted_for.contains(context_.self) ? 1 : 0;
  }
  if (question_.asks_for_debts && entry != nullptr &&
      (!entry->retired || is_unaccounted_for(*entry))) {
    leaver_answers_[machine] = {std::move(leavers),
                                (flags & (kIsCaughtUp | kIsBlind)) == kIsCaughtUp, is_in_doubt};
  }
  Standing standing = is_in_doubt ? Standing::in_doubt : Standing::caught_up;
  if ((flags & kIsCaughtUp) == 0) standing = Standing::catching_up;
  settle(machine, (flags & kIsBlind) != 0 ? Standing::blind : standing);
}

}  // namespace hearsay
