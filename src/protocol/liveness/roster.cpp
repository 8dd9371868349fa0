#include "protocol/liveness/roster.hpp"

#include "protocol/liveness/own_pulse.hpp"
#include "protocol/liveness/sides.hpp"

namespace hearsay {
namespace {

// Restarts are counted afresh in each stay and boot.
bool is_same_count(const Life& known, const Life& next) {
  // A machine to which the worker is moving may have spoken for it since.
  const bool is_same_boot = known.machine == next.machine
                                ? known.machine_epoch == next.machine_epoch
                                : serial_of(known.incarnation) >= next.machine_epoch;
  return is_same_boot && (known.incarnation == 0 || known.stay == next.stay);
}

// `restarts` is the count that `known` had in its own machine's reports.
bool has_skipped_a_start(const Life& known, std::uint32_t restarts, const Life& next) {
  // What happened before this machine first heard of the worker is no change.
  if (known.incarnation == 0 && known.machine_heard_at == 0) return false;
  // The count is lost if its new machine speaks for it, and this agent then restarts.
  if (next.incarnation == known.incarnation + 1) return false;
  // Nothing says whether it ran in a stay between the two.
  if (known.incarnation != 0 && may_have_stays_between(known.stay, next.stay)) return true;
  return next.restarts > (known.incarnation != 0 && is_same_count(known, next) ? restarts + 1 : 0);
}

}  // namespace

void Roster::grow() {
  const std::size_t published = context_.view.column_count();
  const bool starting = lives_.empty();
  lives_.reserve(context_.plan.max_columns);
  briefs_.reserve(context_.plan.max_columns);
  context_.grow_table(listed_at_, context_.now);
  context_.grow_table(last_counted_);
  changes_.grow();
  while (lives_.size() < context_.columns) {
    const auto worker = static_cast<WorkerId>(lives_.size());
    lives_.emplace_back();
    briefs_.emplace_back();
    Life life = worker < published ? context_.view.life(worker) : Life{.alive_at = kLongAgo};
    // This agent may be given an older roll than the last one had.
    life.steady &= Steady::kOfReport;
    context_.view.column(worker).awaited_start.store(0);
    publish(worker, life);
    std::uint64_t& last_boot = entry_for(last_boots_, life.machine);
    last_boot = std::max(last_boot, life.machine_epoch);
    const bool alive =
        life.may_show_life(as_of(), context_.fleet.settings.silence_threshold.count());
    set_flag(worker, alive ? Flag::alive : life.incarnation == 0 ? Flag::never_seen : Flag::silent);
    const bool is_retired = context_.view.is_retired(worker);
    briefs_[worker].retirements = context_.view.owner(worker).reuses + (is_retired ? 1 : 0);
    if (context_.view.is_member(worker) || is_retired)
      changes_.assume(worker, life.incarnation, standing(worker, life), life.restarts);
  }
  if (starting) resume_changes();
}

// Watches have heard the last agent's judgements, which the lives need not bear out.
void Roster::resume_changes() {
  for (const WorkerId worker : changes_.resume())
    set_flag(worker, changes_.told(worker) == Standing::alive ? Flag::alive : Flag::silent);
}

void Roster::note_epoch(const LifeRecord& life) {
  if (life.incarnation != 0 && life.machine_epoch > latest_epoch(life.machine))
    entry_for(epochs_, life.machine) = life.machine_epoch;
}

// Forgets the boots that only workers which have gone had named. That is in no hurry.
void Roster::review_epochs() {
  review_epochs_at_ = kEndOfTime;
  epochs_.clear();
  for (const WorkerEntry& entry : context_.fleet.workers) {
    if (!entry.retired && lives_[entry.id].machine == entry.machine) note_epoch(lives_[entry.id]);
  }
}

// Rolls soon leave a retired worker out. So unless its machine's word is current at the retirement,
// a start or an end may never be told. One `missed` serves for all.
void Roster::follow_retirements(const FleetNews& news) {
  std::optional<WorkerId> missed;
  for (const WorkerEntry& entry : news.workers) {
    const int count = entry.reuses + (entry.retired ? 1 : 0);
    const int added = count - std::exchange(briefs_[entry.id].retirements, count);
    if (added <= 0) continue;
    const Life life = context_.view.life(entry.id);
    // A roll that lacks it says that it has not started, which is false if its entry came late.
    const bool has_just_come =
        !life.is_firsthand() &&
        context_.now - context_.view.column(entry.id).homes[0].load().since() < kHeardWithin;
    if (added > 1 || has_just_come || !life.is_machine_heard(context_.now - life.transit))
      missed = public_id(entry.id, count - 1);
  }
  if (missed && context_.view.header->changes_written.load() != 0) changes_.miss(*missed);
}

// Call before `follow_retirements`.
void Roster::note_home(const WorkerEntry& entry) const {
  Column& column = context_.view.column(entry.id);
  const bool is_new =
      !context_.view.is_member(entry.id) || entry.reuses > briefs_[entry.id].retirements;
  const Home last = is_new ? Home{} : column.homes[0].load();
  if (entry.retired || (!is_new && last.machine == entry.machine)) return;
  const Time since = context_.view.header->pulse.live().machines != 0 ? context_.now : kLongAgo;
  column.awaited_start.store(0);
  column.homes[2].store(is_new ? Home{} : column.homes[1].load());
  column.homes[1].store(last);
  column.homes[0].store({since / kMillisecond, entry.machine});
}

void Roster::follow_fleet(const FleetNews& news) {
  review_epochs_at_ = std::min(review_epochs_at_, context_.now + kSecond);
  if (news.is_all_new) review_epochs();
  // Clients go by the threshold alone, so a longer one brings silent workers back.
  const bool is_more_patient = context_.fleet.settings.silence_threshold.count() >
                               context_.view.header->silence_threshold.load();
  for (const WorkerEntry& entry : news.workers) note_home(entry);
  follow_retirements(news);
  for (const WorkerEntry& entry : news.workers) {
    if (!entry.retired && lives_[entry.id].machine == entry.machine) note_epoch(lives_[entry.id]);
    if (lives_[entry.id].incarnation == 0) {
      Life life = context_.view.life(entry.id);
      if (!context_.view.is_member(entry.id)) {
        listed_at_[entry.id] = context_.now;
        set_flag(entry.id, Flag::never_seen);
      }
      if (std::exchange(life.machine, entry.machine) != entry.machine) {
        life.steady = Steady::kUndecided;
        life.machine_epoch = 0;
        needs_roll_[entry.machine] = true;
      }
      publish(entry.id, life);
    }
    std::atomic<std::uint64_t>& optional = context_.view.header->optional[entry.id / kBlockCells];
    entry.optional ? optional.fetch_or(bit_of(entry.id)) : optional.fetch_and(~bit_of(entry.id));
    std::atomic<std::uint64_t>& members = context_.view.header->members[entry.id / kBlockCells];
    entry.retired ? members.fetch_and(~bit_of(entry.id)) : members.fetch_or(bit_of(entry.id));
    std::atomic<std::uint64_t>& retired = context_.view.header->retired[entry.id / kBlockCells];
    entry.retired ? retired.fetch_or(bit_of(entry.id)) : retired.fetch_and(~bit_of(entry.id));
    briefs_[entry.id].retired = entry.retired;
    set_flag(entry.id, briefs_[entry.id].flag);
    if (is_more_patient && briefs_[entry.id].flag == Flag::silent) judge(entry.id, as_of());
    tell(entry.id, context_.view.life(entry.id), as_of());
  }
  ++version_;
  if (news.machines.empty()) return;
  machines_.clear();
  witnesses_.clear();
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (!machine.retired) machines_.push_back(machine.id);
    if (!machine.retired && machine.witness) witnesses_.push_back(machine.id);
    if (machine.retired) entry_for(last_boots_, machine.id) = 0;
    if (std::exchange(entry_for(machine_reuses_, machine.id), machine.reuses) != machine.reuses &&
        !is_heard(machine.id) && machine.id < heard_at_.size())
      heard_at_[machine.id] = 0;
  }
}

void Roster::set_flag(WorkerId worker, Flag flag) {
  Brief& brief = briefs_[worker];
  brief.flag = flag;
  brief.alive = flag == Flag::alive && !brief.retired ? lives_[worker].incarnation : 0;
  if (brief.alive != 0) has_living_[brief.machine] = true;
  if (flag == Flag::silent && (context_.view.vitals(worker).steady.load() & Steady::kLively) != 0)
    needs_roll_[brief.machine] = true;
  if (flag != Flag::silent) least_alive_at_ = std::min(least_alive_at_, quiet_since(worker));
}

// A watch tells of a worker that was never seen only once it has had time to show itself.
Time Roster::quiet_since(WorkerId worker) const {
  if (briefs_[worker].flag != Flag::never_seen) return alive_at(worker);
  return context_.view.is_optional(worker) ? kEndOfTime : listed_at_[worker];
}

void Roster::publish_signs(WorkerId worker, const Life& life) const {
  Vitals& vitals = context_.view.vitals(worker);
  HeardBounds& heard = context_.view.heard(worker);
  // A reader that sees the time of a report must see all that the report said.
  vitals.alive_at.store(life.alive_at, std::memory_order_release);
  vitals.quiet.store(static_cast<std::uint8_t>(life.quiet_for / Vitals::kQuietUnit),
                     std::memory_order_release);
  heard.after.store(life.heard_after, std::memory_order_release);
  heard.before.store(life.heard_before, std::memory_order_release);
  vitals.machine_heard_at.store(life.machine_heard_at, std::memory_order_release);
  vitals.unread.store(life.unread, std::memory_order_release);
  vitals.steady.store(life.steady, std::memory_order_release);
}

void Roster::unvouch(WorkerId worker, MachineId machine) const {
  if (briefs_[worker].machine != machine) return;
  Life life = context_.view.life(worker);
  life.steady &= Steady::kOfReport;
  publish_signs(worker, life);
}

void Roster::publish(WorkerId worker, const Life& life) {
  Vitals& vitals = context_.view.vitals(worker);
  if (const MachineId before = vitals.machine.load(); before != life.machine) {
    // One machine's beat must not meet another's flags.
    unvouch(worker, before);
    needs_roll_[before % kMaxMachines] = true;
    vitals.machine.store(life.machine, std::memory_order_release);
  }
  publish_signs(worker, life);
  vitals.running.store(life.phase == Phase::running ? life.incarnation : 0,
                       std::memory_order_release);
  context_.stays.note(worker, life.stay);
  LifeRecord& record = lives_[worker];
  const bool has_ended = record.phase == Phase::running &&
                         (life.incarnation != record.incarnation || life.phase != Phase::running);
  record = {life.incarnation,
            life.binding,
            life.machine_epoch,
            life.restarts,
            life.machine,
            life.phase,
            life.awaits_successor,
            has_ended ? context_.now : record.last_end_at,
            life.stay};
  context_.view.column(worker).life.store(lives_[worker]);
  briefs_[worker].machine = life.machine;
  note_epoch(record);
  if (std::uint64_t& first = entry_for(first_epochs_, life.machine); life.phase == Phase::running)
    first = first != 0 ? std::min(first, life.machine_epoch) : life.machine_epoch;
}

Changes::Standing Roster::standing(WorkerId worker, const Life& life) const {
  const Flag flag = briefs_[worker].flag;
  if (flag == Flag::alive) return Standing::alive;
  const Presence presence{.incarnation = life.incarnation,
                          .cause = life.cause(context_.now, 0),
                          .silent_for = age_of(life.alive_at, context_.now),
                          .optional = context_.view.is_optional(worker)};
  if (presence.is_excused()) return Standing::excused;
  return flag == Flag::silent ? Standing::silent : Standing::pending;
}

void Roster::tell(WorkerId worker, const Life& life, Time as_of) {
  const Time threshold = context_.fleet.settings.silence_threshold.count();
  changes_.tell(worker, life, standing(worker, life), life.cause(as_of, threshold));
}

// Past its machine's last word, only that machine's neighbours can say that it is silent.
bool Roster::awaits_word(const Life& life, Time threshold) const {
  return !absences_.is_gone(life.machine) && !life.reports_silence(context_.now, threshold) &&
         !absences_.evidence().has_passed(life);
}

void Roster::judge(WorkerId worker, Time as_of) {
  const Life life = context_.view.life(worker);
  const Time threshold = context_.fleet.settings.silence_threshold.count();
  const Flag before = briefs_[worker].flag;
  if (life.may_show_life(as_of, threshold)) {
    if (before == Flag::silent) context_.view.header->returned_at.store(context_.now);
    set_flag(worker, Flag::alive);
  } else if ((before != Flag::never_seen || as_of - threshold >= quiet_since(worker)) &&
             !awaits_word(life, threshold)) {
    set_flag(worker, Flag::silent);
  }
  if (briefs_[worker].flag != before) ++version_;
  tell(worker, life, as_of);
}

// The view has the hearing of the latest owner of the column that anything has told of. Returns
// whether that is the one with this incarnation.
bool Roster::takes_hearing_of(WorkerId worker, Incarnation incarnation) const {
  const View& view = context_.view;
  if (view.header->reuses_ids.load(std::memory_order_relaxed) == 0) return true;
  if (view.is_bygone(worker, incarnation)) return false;
  const std::uint16_t reuses = view.owner(worker).reuses_at(incarnation);
  if (reuses > view.heard_reuses(worker).load()) {
    view.vitals(worker).steady.fetch_and(static_cast<std::uint8_t>(~Steady::kOfHearing));
    view.heard(worker).after.store(kLongAgo);
    view.heard(worker).before.store(kLongAgo);
    view.heard_reuses(worker).store(reuses);
  }
  return reuses == view.heard_reuses(worker).load();
}

void Roster::merge_hearing(WorkerId worker, Incarnation incarnation, Life& report) const {
  if (!takes_hearing_of(worker, incarnation)) report.forget_hearing();
  report.heard_after = std::max(report.heard_after, context_.view.heard_after(worker));
  // The next agent of its own machine needs the true bound.
  if (!report.is_undecided() || report.machine == context_.self) return;
  const Life known = context_.view.life(worker);
  report.heard_before = known.is_undecided()          ? known.heard_before
                        : known.machine_heard_at != 0 ? known.machine_heard_at
                                                      : kLongAgo;
}

// Whether this machine has been out of touch since it last knew what the worker was doing.
bool Roster::may_have_started_unseen(const Life& known) const {
  if (known.incarnation == 0)
    return known.machine_heard_at != 0 && known.machine_heard_at < out_of_touch_at_;
  return known.alive_at < out_of_touch_at_;
}

// The roll also lacks one that has come and gone, and only word of its start rules that out.
bool Roster::await_start(const WorkerEntry& entry, std::uint64_t epoch) const {
  const Life known = context_.view.life(entry.id);
  const Incarnation first = incarnation_of(entry.moves, epoch);
  const bool is_awaited = epoch != 0 && !entry.retired && known.incarnation != 0 &&
                          known.incarnation < std::max(first, first_incarnation_of(entry.moves)) &&
                          !context_.view.is_bygone(entry.id, known.incarnation) &&
                          !may_have_started_unseen(known);
  context_.view.column(entry.id).awaited_start.store(is_awaited ? first : 0);
  return is_awaited;
}

bool Roster::has_left_unheard_home(WorkerId worker, const Life& known, const Life& next) const {
  if (known.stay == next.stay) return false;
  MachineId home = known.machine;
  if (home == next.machine) {
    const Home last = context_.view.column(worker).homes[1].load();
    if (last.since_ms == 0) return false;
    home = static_cast<MachineId>(last.machine % kMaxMachines);
  }
  return context_.view.header->beats[home].load() != 0 && !is_heard(home);
}

// A start is on no disk, so one that had not been told when a boot ended never will be.
void Roster::follow_boot(const Life& report) {
  std::uint64_t& last = entry_for(last_boots_, report.machine);
  if (report.machine_epoch > last && report.machine != context_.self &&
      (last != 0 || std::exchange(may_have_missed_boots_, false))) {
    changes_.miss_end_of_boot();
    // That serves for the silences so far too.
    if (unwatched_from_) unwatched_from_ = context_.now;
  }
  last = std::max(last, report.machine_epoch);
}

// Says `missed` unless the starts of a worker that watches are told of are all that it had. The end
// of a count is never told, so this machine must have been hearing the worker's then, and may still
// be proved wrong by a late report.
void Roster::follow_count(WorkerId worker, const Life& known, const Life& next) {
  const WorkerId id = context_.view.id_at(worker, next.incarnation);
  Incarnation& last_counted = last_counted_[worker];
  bool is_missed = false;
  if (next.incarnation < known.incarnation) {
    is_missed = last_counted != 0 && next.incarnation > last_counted && next.stay != known.stay;
    if (is_missed) last_counted = next.incarnation;
  } else {
    is_missed =
        has_skipped_a_start(known, std::max(known.restarts, changes_.told_restarts(worker)), next);
    if (!is_same_count(known, next) && context_.view.is_of(id, known.incarnation)) {
      is_missed |= may_have_started_unseen(known) || has_left_unheard_home(worker, known, next);
      // Its new machine may have had a boot that this one has never heard of.
      is_missed |= known.stay != next.stay && known.incarnation != 0 && known.alive_at < booted_at_;
      last_counted = known.incarnation;
    }
  }
  if (is_missed) changes_.miss(id);
}

bool Roster::update(WorkerId worker, Life report) {
  follow_boot(report);
  const Life known = context_.view.life(worker);
  if (report.incarnation != 0 && report.incarnation < known.incarnation)
    follow_count(worker, known, report);
  const bool is_current = report.progress() >= known.progress();
  // Its last machine goes on telling of its end, after the next has begun to speak for it.
  if (report.incarnation != 0 && report.progress() == known.progress() &&
      report.machine != known.machine && report.machine_heard_at < known.machine_heard_at)
    return false;
  merge_hearing(worker, report.incarnation, report);
  if (report.incarnation != 0) report.steady |= Steady::kFirsthand;
  if (!is_current) {
    // What follows from such a report depends on the time, the fleet and the claims.
    if (report.incarnation == 0) needs_roll_[report.machine] = true;
    // Its machine has rebooted, and does not remember it. Or it has moved there, and the last one
    // no longer tells of it. Any other machine's word is out of date.
    const WorkerEntry* entry = context_.fleet.worker(worker);
    const bool has_moved_there = entry != nullptr && entry->machine == report.machine &&
                                 known.incarnation < first_incarnation_of(entry->moves) &&
                                 !known.is_machine_heard(report.machine_heard_at);
    if (report.incarnation != 0 || (report.machine != known.machine && !has_moved_there))
      return false;
    // So is one from before the worker's start, which a neighbour may repeat to a new agent. Only
    // a later boot, or a clearly later time, shows that this is not one.
    if (known.phase == Phase::running && report.machine_epoch <= known.machine_epoch &&
        report.machine_heard_at < known.machine_heard_at + kHeardWithin) {
      return false;
    }
    const Life latest = std::exchange(report, known);
    if (std::exchange(report.machine, latest.machine) != latest.machine) {
      report.machine_epoch = latest.machine_epoch;
      ++version_;
    }
    report.machine_heard_at = latest.machine_heard_at;
    report.heard_after = latest.heard_after;
    report.heard_before = latest.heard_before;
    report.steady = latest.steady;
    report.unread = report.restarts = 0;
    report.awaits_successor = false;
    if (report.phase == Phase::running) report.phase = Phase::lost;
    // Only the standings may have told of its last incarnation, for which no agent will ever speak.
    const Incarnation held = std::max(context_.view.lead(worker).peek().best.incarnation,
                                      context_.view.stored_standings(worker).peek().head.newest);
    if (entry != nullptr && entry->machine == latest.machine && held > known.progress().first &&
        held < std::max(first_incarnation_of(entry->moves),
                        incarnation_of(entry->moves, latest.machine_epoch))) {
      report.binding = held;
      report.phase = Phase::lost;
    }
    publish(worker, report);
  } else if (report.incarnation == known.incarnation) {
    if (report.phase != known.phase || report.awaits_successor != known.awaits_successor)
      ++version_;
    report.alive_at =
        report.incarnation == 0 ? known.alive_at : std::max(report.alive_at, known.alive_at);
    publish(worker, report);
  } else {
    follow_count(worker, known, report);
    // It may have been running all along, and so brings back what it holds.
    if (report.phase == Phase::running && !known.is_machine_heard(context_.now))
      context_.view.header->returned_at.store(context_.now);
    publish(worker, report);
    set_flag(worker, Flag::alive);
    ++version_;
  }
  judge(worker, as_of());
  return is_current;
}

bool Roster::renew(WorkerId worker, const Life& report) {
  const Brief& brief = briefs_[worker];
  if (brief.machine != report.machine) return false;
  Life signs = report;
  signs.steady |= context_.view.vitals(worker).steady.load() & Steady::kFirsthand;
  const bool started = brief.flag == Flag::alive || lives_[worker].incarnation != 0;
  signs.alive_at = started ? std::max(report.alive_at, alive_at(worker)) : alive_at(worker);
  merge_hearing(worker, signs.is_firsthand() ? lives_[worker].incarnation : 0, signs);
  publish_signs(worker, signs);
  // In a starved fleet most signs are too old to matter by the time that they arrive.
  const bool is_recent = as_of() - transit(brief.machine) - signs.alive_at <
                         context_.fleet.settings.silence_threshold.count();
  if (brief.flag != Flag::alive && lives_[worker].phase == Phase::running)
    is_recent ? judge(worker, as_of()) : set_flag(worker, brief.flag);
  return true;
}

void Roster::note_message(WorkerId worker, Incarnation incarnation, Time alive_at) {
  std::atomic<Time>& heard_after = context_.view.heard(worker).after;
  if (takes_hearing_of(worker, incarnation) && alive_at > heard_after.load())
    heard_after.store(alive_at, std::memory_order_release);
  const LifeRecord& life = lives_[worker];
  // A successor's signs must not keep its predecessor among the living.
  const bool is_its_sign = life.phase == Phase::running
                               ? incarnation == life.incarnation
                               : life.incarnation != 0 && incarnation > life.incarnation;
  if (!is_its_sign || alive_at <= this->alive_at(worker)) return;
  context_.view.vitals(worker).alive_at.store(alive_at, std::memory_order_release);
  if (briefs_[worker].flag == Flag::alive || life.phase != Phase::running) return;
  const bool was_in_answers = is_in_answers(life.machine);
  judge(worker, as_of());
  if (was_in_answers || !is_in_answers(life.machine)) return;
  // Until the next count, as for a machine that is heard again.
  context_.view.header->machines_behind.fetch_add(1);
}

void Roster::end_earlier_boots(const Life& heading) {
  if (entry_for(last_boots_, heading.machine) != 0) follow_boot(heading);
  const std::uint64_t first = entry_for(first_epochs_, heading.machine);
  if (first == 0 || first >= heading.machine_epoch) return;
  first_epochs_[heading.machine] = heading.machine_epoch;
  for (std::size_t worker = 0; worker < lives_.size(); ++worker) {
    const LifeRecord& life = lives_[worker];
    if (life.machine == heading.machine && life.phase == Phase::running &&
        life.machine_epoch < heading.machine_epoch) {
      update(static_cast<WorkerId>(worker), heading);
    }
  }
}

void Roster::note_heard(MachineId machine, Time written_at, Time transit) {
  const bool was_reachable = is_reachable(machine);
  Time& heard = entry_for(heard_at_, machine);
  heard = std::max(heard, written_at);
  context_.view.header->least_transits[machine].store(
      static_cast<std::uint8_t>(transit / kTransitUnit), std::memory_order_release);
  if (is_reachable(machine) != was_reachable) ++version_;
}

// Call before any news is read, if this machine may have had none for `least`.
void Roster::note_blindness(Time least) {
  if (unwatched_from_ || context_.now - seen_until_ < least) return;
  const View& view = context_.view;
  const Time silent_then = seen_until_ - context_.fleet.settings.silence_threshold.count();
  unwatched_from_ = kEndOfTime;
  for (std::size_t worker = 0; worker < view.column_count(); ++worker) {
    const Time sign = view.alive_at(worker) + transit(view.vitals(worker).machine.load());
    if (view.vitals(worker).running.load() != 0 && sign > silent_then)
      unwatched_from_ = std::min(*unwatched_from_, sign);
  }
}

// A worker may have fallen silent and come back while there was no word of it.
void Roster::follow_evidence() {
  note_blindness(kHeardWithin);
  const Evidence evidence = absences_.evidence();
  if (listened_until_ != 0 || !evidence.covers(context_.now, kHeardWithin)) return;
  const Time overdue = context_.now - context_.fleet.settings.silence_threshold.count();
  if (std::exchange(unwatched_from_, std::nullopt).value_or(kEndOfTime) <= overdue)
    changes_.miss_silences();
  seen_until_ = evidence.until;
}

void Roster::note_gap(Time from, Time catch_up) {
  if (gap_ended_at_ == 0) {
    may_have_missed_boots_ =
        context_.now - from >= kHeardWithin && context_.view.header->changes_written.load() != 0;
    if (context_.view.header->changes_written.load() != 0) seen_until_ = from;
  }
  note_blindness(std::min(context_.fleet.settings.silence_threshold.count(), kHeardWithin));
  if (listened_until_ == 0) {
    const Pulse last = context_.view.header->pulse.live();
    if (2 * last.machines_heard <= last.machines)
      (last.machines != 0 ? out_of_touch_at_ : booted_at_) = from;
    listened_until_ = from;
  }
  if (context_.now - listened_until_ >= kHeardWithin) out_of_touch_at_ = context_.now;
  gap_ended_at_ = context_.now;
  caught_up_at_ = std::max(caught_up_at_, context_.now + catch_up);
}

// While all is well, this looks at the workers about once in a threshold.
void Roster::judge_overdue() {
  const Time moment = as_of();
  const Time overdue = moment - context_.fleet.settings.silence_threshold.count();
  awaited_.clear();
  if (least_alive_at_ > overdue) return;
  least_alive_at_ = kEndOfTime;
  for (std::size_t index = 0; index < briefs_.size(); ++index) {
    const auto worker = static_cast<WorkerId>(index);
    if (briefs_[worker].flag != Flag::silent && quiet_since(worker) <= overdue) {
      judge(worker, moment);
      if (briefs_[worker].flag == Flag::alive) awaited_.emplace(briefs_[worker].machine, worker);
    }
    if (briefs_[worker].flag != Flag::silent)
      least_alive_at_ = std::min(least_alive_at_, quiet_since(worker));
  }
}

void Roster::judge_awaited(MachineId machine) {
  for (auto one = awaited_.lower_bound({machine, 0});
       one != awaited_.end() && one->first == machine; ++one) {
    if (briefs_[one->second].flag == Flag::alive) judge(one->second, as_of());
  }
}

void Roster::count_living() {
  if (std::exchange(living_version_, version_) == version_) return;
  has_living_.reset();
  for (const Brief& brief : briefs_) {
    if (brief.alive == 0) continue;
    has_living_[brief.machine] = true;
    entry_for(heard_at_, brief.machine);
  }
}

// Until then, a machine that is not heard may be missing only because this agent was not listening.
void Roster::review_machines(const Routes& routes) {
  absences_.review(*this, routes, machines_);
  if (listened_until_ == 0) return;
  // Distant machines may never all be prompt at once. News from about the gap's end on will do, for
  // as long as it is far from overdue.
  const Time back_after = std::max(gap_ended_at_, context_.now - kWordLate) - kWordLate;
  const auto back = std::ranges::count_if(
      machines_, [&](MachineId machine) { return heard_at(machine) > back_after; });
  const bool has_heard_all =
      absences_.evidence().until > back_after && 2 * back > std::ssize(machines_);
  if (has_heard_all || context_.now >= caught_up_at_) listened_until_ = 0;
}

void Roster::tick(AgentState state, std::int32_t pid) {
  if (context_.now >= review_epochs_at_) review_epochs();
  // Fetches rely on these counts for what may have happened unseen, so no transit is taken off.
  const auto heard_within = [&](Time span) {
    return [this, span](MachineId id) {
      return heard_at(id) != 0 && context_.now - heard_at(id) < span;
    };
  };
  const auto heard = std::ranges::count_if(machines_, heard_within(kHeardWithin));
  const auto is_heard_lately = heard_within(context_.tuning.answers.late_news);
  const auto heard_lately = std::ranges::count_if(machines_, is_heard_lately);
  ClockCheck& check = context_.view.header->clock_check;
  check.beat.store(context_.now);
  // What it has heard may be from before a pause. Of two machines, each answer says if that
  // matters.
  const bool is_deaf = machines_.size() > 2 && context_.now - check.at.load() >= ClockCheck::kLasts;
  const bool lacks_third = context_.needs_third_disk && heard_lately < 3 && machines_.size() >= 3;
  const auto is_there = [&](MachineId id) { return is_heard_lately(id) && !absences_.is_gone(id); };
  const bool hears_most = outweighs_the_rest(machines_, context_.uncounted, witnesses_, is_there) &&
                          !lacks_third && !is_deaf;
  const bool hears_any = heard_lately > std::ranges::count(machines_, context_.self) && !is_deaf;
  if (2 * heard <= std::ssize(machines_) && context_.now - listened_until_ >= kHeardWithin)
    out_of_touch_at_ = context_.now;
  Pulse pulse = context_.view.header->pulse.live();
  // Until it is overdue, the last agent's pulse is as true as if that one had only stalled.
  if (listened_until_ == 0 || !is_pulse_inherited(context_) ||
      !context_.view.pulse().is_reliable_in_view(context_.now)) {
    const bool awaits_word = !absences_.evidence().covers(
        context_.now + kTick, context_.fleet.settings.silence_threshold.count());
    if (awaits_word) context_.view.header->evidence_doubt_beat.store(context_.now);
    if (!hears_most) context_.view.header->outnumbered_at.store(context_.now);
    context_.view.header->evidence_until.store(absences_.evidence().until);
    context_.view.header->evidence_beat.store(context_.now);
    pulse = {.beat = context_.now,
             .listened_until = listened_until_,
             .machines_heard = static_cast<std::uint32_t>(heard),
             .machines = static_cast<std::uint32_t>(machines_.size()),
             .pid = pid,
             .hears_most = hears_most,
             .hears_any = hears_any,
             .has_later_doubt = awaits_word};
  }
  pulse.state = state;
  context_.view.header->pulse.store(pulse);
  context_.view.header->beats[context_.self].store(context_.now, std::memory_order_release);
  follow_evidence();
  judge_overdue();
  count_living();
}

}  // namespace hearsay
