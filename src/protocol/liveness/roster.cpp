#include "protocol/liveness/roster.hpp"

#include "protocol/routing/routes.hpp"

namespace hearsay {

void Roster::grow() {
  const std::size_t published = context_.view.column_count();
  const bool starting = lives_.empty();
  lives_.reserve(context_.plan.max_columns);
  briefs_.reserve(context_.plan.max_columns);
  listed_at_.reserve(context_.plan.max_columns);
  listed_at_.resize(context_.columns, context_.now);
  while (lives_.size() < context_.columns) {
    const auto worker = static_cast<WorkerId>(lives_.size());
    lives_.emplace_back();
    briefs_.emplace_back();
    const Life life = worker < published ? context_.view.life(worker) : Life{.alive_at = kLongAgo};
    publish(worker, life);
    const bool alive = life.shows_life(as_of(), context_.fleet.settings.silence_threshold.count());
    set_flag(worker, alive ? Flag::alive : life.incarnation == 0 ? Flag::never_seen : Flag::silent);
  }
  if (starting) resume_changes();
}

// Watches have heard the last agent's judgements, which the lives need not bear out.
void Roster::resume_changes() {
  const ViewHeader& header = *context_.view.header;
  const std::uint64_t end = header.changes_written.load();
  for (std::uint64_t index = end - std::min(end, kChangeRing); index < end; ++index) {
    const ChangeEntry change = header.changes[index % kChangeRing].load();
    if (change.index != index || change.worker >= briefs_.size()) continue;
    const bool gone =
        change.kind == Change::Kind::went_silent || change.kind == Change::Kind::closed;
    set_flag(change.worker, gone ? Flag::silent : Flag::alive);
  }
}

void Roster::follow_fleet() {
  for (const WorkerEntry& entry : context_.fleet.workers) {
    if (lives_[entry.id].incarnation == 0) {
      Life life = context_.view.life(entry.id);
      if (!context_.view.is_member(entry.id)) listed_at_[entry.id] = context_.now;
      life.machine = entry.machine;
      publish(entry.id, life);
    }
    std::atomic<std::uint64_t>& optional = context_.view.header->optional[entry.id / kBlockCells];
    entry.optional ? optional.fetch_or(bit_of(entry.id)) : optional.fetch_and(~bit_of(entry.id));
    std::atomic<std::uint64_t>& members = context_.view.header->members[entry.id / kBlockCells];
    entry.retired ? members.fetch_and(~bit_of(entry.id)) : members.fetch_or(bit_of(entry.id));
    briefs_[entry.id].retired = entry.retired;
    set_flag(entry.id, briefs_[entry.id].flag);
  }
  machines_.clear();
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (!machine.retired) machines_.push_back(machine.id);
  }
  ++version_;
}

void Roster::set_flag(WorkerId worker, Flag flag) {
  Brief& brief = briefs_[worker];
  const bool was_silent = std::exchange(brief.flag, flag) == Flag::silent;
  const Incarnation alive = flag == Flag::alive && !brief.retired ? lives_[worker].incarnation : 0;
  if (std::exchange(brief.alive, alive) != alive && alive != 0) {
    if (brief.machine == context_.self) ++revivals_here_;
    if (revivals_.size() < context_.columns)
      revivals_.push_back(
          {brief.machine, was_silent && brief.last_alive == static_cast<std::uint32_t>(alive)});
    brief.last_alive = static_cast<std::uint32_t>(alive);
  }
  if (flag != Flag::silent) least_alive_at_ = std::min(least_alive_at_, quiet_since(worker));
}

// A watch tells of a worker that was never seen only once it has had time to show itself.
Time Roster::quiet_since(WorkerId worker) const {
  if (briefs_[worker].flag != Flag::never_seen) return alive_at(worker);
  return context_.view.is_optional(worker) ? kEndOfTime : listed_at_[worker];
}

void Roster::publish_signs(WorkerId worker, const Life& life) const {
  Vitals& vitals = context_.view.vitals(worker);
  // A reader that sees the machine heard must see the life that it told of, or find a stall.
  vitals.alive_at.store(life.alive_at, std::memory_order_release);
  vitals.machine_heard_at.store(life.machine_heard_at, std::memory_order_release);
  vitals.unread.store(life.unread, std::memory_order_release);
}

void Roster::publish(WorkerId worker, const Life& life) {
  Vitals& vitals = context_.view.vitals(worker);
  publish_signs(worker, life);
  vitals.machine.store(life.machine, std::memory_order_release);
  vitals.running.store(life.phase == Phase::running ? life.incarnation : 0,
                       std::memory_order_release);
  LifeRecord& record = lives_[worker];
  const bool has_ended = record.phase == Phase::running &&
                         (life.incarnation != record.incarnation || life.phase != Phase::running);
  record = {life.incarnation,
            life.binding,
            life.machine_epoch,
            life.restarts,
            life.machine,
            life.phase,
            has_ended ? context_.now : record.last_end_at};
  context_.view.column(worker).life.store(lives_[worker]);
  briefs_[worker].machine = life.machine;
}

void Roster::record(Change::Kind kind, WorkerId worker, Cause cause) {
  ++version_;
  if (!context_.view.is_member(worker)) return;
  ViewHeader& header = *context_.view.header;
  const std::uint64_t index = header.changes_written.load();
  header.changes[index % kChangeRing].store(
      {index, lives_[worker].incarnation, context_.now, worker, kind, cause});
  header.changes_written.store(index + 1);
}

void Roster::judge(WorkerId worker, Time as_of) {
  const Life life = context_.view.life(worker);
  const Time threshold = context_.fleet.settings.silence_threshold.count();
  const Cause cause = life.cause(as_of, threshold);
  const Flag flag = briefs_[worker].flag;
  if (cause == Cause::none) {
    set_flag(worker, Flag::alive);
    if (flag == Flag::silent) record(Change::Kind::came_back, worker, cause);
  } else if (flag == Flag::alive ||
             (flag == Flag::never_seen && as_of - threshold >= quiet_since(worker))) {
    set_flag(worker, Flag::silent);
    const bool excused = cause == Cause::closed && context_.view.is_optional(worker);
    record(excused ? Change::Kind::closed : Change::Kind::went_silent, worker, cause);
  }
}

bool Roster::update(WorkerId worker, Life report) {
  const Life known = context_.view.life(worker);
  const bool is_current = report.binding >= known.binding;
  if (!is_current) {
    // Its machine has rebooted, and does not remember it. Any other machine's word is out of date.
    if (report.incarnation != 0 || report.machine != known.machine) return false;
    const Time heard_at = std::exchange(report, known).machine_heard_at;
    report.machine_heard_at = heard_at;
    report.unread = 0;
    if (report.phase == Phase::running) report.phase = Phase::crashed;
    publish(worker, report);
  } else if (report.incarnation == known.incarnation) {
    if (report.binding != known.binding) ++version_;
    report.alive_at =
        report.incarnation == 0 ? known.alive_at : std::max(report.alive_at, known.alive_at);
    report.restarts = std::max(report.restarts, known.restarts);
    publish(worker, report);
  } else {
    const bool first = known.incarnation == 0;
    report.restarts = std::max(report.restarts, first ? 0 : known.restarts + 1);
    publish(worker, report);
    set_flag(worker, Flag::alive);
    record(first && report.restarts == 0 ? Change::Kind::started : Change::Kind::restarted, worker,
           Cause::none);
  }
  judge(worker, as_of());
  return is_current;
}

bool Roster::renew(WorkerId worker, const Life& report) {
  const Brief& brief = briefs_[worker];
  if (brief.machine != report.machine) return false;
  Life signs = report;
  const bool started = brief.flag == Flag::alive || lives_[worker].incarnation != 0;
  signs.alive_at = started ? std::max(report.alive_at, alive_at(worker)) : alive_at(worker);
  publish_signs(worker, signs);
  // In a starved fleet most signs are too old to matter by the time that they arrive.
  const bool is_recent =
      as_of() - signs.alive_at < context_.fleet.settings.silence_threshold.count();
  if (brief.flag != Flag::alive && is_recent && lives_[worker].phase == Phase::running)
    judge(worker, as_of());
  return true;
}

void Roster::end_earlier_boots(const Life& heading) {
  for (std::size_t worker = 0; worker < lives_.size(); ++worker) {
    const LifeRecord& life = lives_[worker];
    if (life.machine == heading.machine && life.phase == Phase::running &&
        life.machine_epoch < heading.machine_epoch) {
      update(static_cast<WorkerId>(worker), heading);
    }
  }
}

void Roster::note_heard(MachineId machine, Time written_at) {
  const bool was_reachable = is_reachable(machine);
  Time& heard = entry_for(heard_at_, machine);
  // After a gap of this agent's own, `listened_until_` answers for that.
  const Time awaited_since = std::max(heard, context_.awake_since);
  if (heard != 0 && context_.now - awaited_since > context_.tuning.answers.late_news)
    entry_for(late_at_, machine) = context_.now;
  heard = std::max(heard, written_at);
  if (is_reachable(machine) != was_reachable) ++version_;
}

void Roster::note_gap(Time from, Time catch_up) {
  if (listened_until_ == 0) listened_until_ = from;
  caught_up_at_ = std::max(caught_up_at_, context_.now + catch_up);
}

// While all is well, this looks at the workers about once in a threshold.
void Roster::judge_overdue() {
  const Time moment = as_of();
  const Time overdue = moment - context_.fleet.settings.silence_threshold.count();
  if (least_alive_at_ > overdue) return;
  least_alive_at_ = kEndOfTime;
  for (std::size_t index = 0; index < briefs_.size(); ++index) {
    const auto worker = static_cast<WorkerId>(index);
    if (briefs_[worker].flag != Flag::silent && quiet_since(worker) <= overdue)
      judge(worker, moment);
    if (briefs_[worker].flag != Flag::silent)
      least_alive_at_ = std::min(least_alive_at_, quiet_since(worker));
  }
}

// Readers must not go on trusting their answers until the next tick.
void Roster::set_claims_late(bool are_late) {
  if (std::exchange(are_claims_late_, are_late) || !are_late) return;
  Pulse pulse = context_.view.header->pulse.live();
  pulse.are_claims_late = true;
  context_.view.header->pulse.store(pulse);
}

// A machine that has died sends nothing, and its neighbours soon say that its links are down. One
// that can be reached but is not heard, or many that are heard only late, show that the fault lies
// on the way: agents are short of CPU, or routes are mending.
bool Roster::is_news_late(const Routes& routes) const {
  const AnswerTuning& tuning = context_.tuning.answers;
  std::size_t late = 0;
  for (const MachineId machine : machines_) {
    const bool is_overdue = context_.now - heard_at(machine) > tuning.late_news;
    if (is_overdue && routes.hops(machine) != 0) return true;
    const bool came_late = machine < late_at_.size() && late_at_[machine] != 0 &&
                           context_.now - late_at_[machine] < tuning.late_news_hold_down;
    // Machines that die together are overdue together, and soon all count as unheard.
    late += came_late || (is_overdue && is_heard(machine)) ? 1 : 0;
  }
  return late > 1 + machines_.size() / 64;
}

void Roster::tick(AgentState state, std::int32_t pid) {
  if (listened_until_ != 0) {
    const bool all_back = std::ranges::all_of(machines_, [&](MachineId machine) {
      return context_.now - heard_at(machine) < 200 * kMillisecond;
    });
    if ((all_back && !are_claims_late_) || context_.now >= caught_up_at_) listened_until_ = 0;
  }
  const auto heard = std::ranges::count_if(machines_, [&](MachineId id) { return is_heard(id); });
  context_.view.header->pulse.store({.beat = context_.now,
                                     .listened_until = listened_until_,
                                     .machines_heard = static_cast<std::uint32_t>(heard),
                                     .machines = static_cast<std::uint32_t>(machines_.size()),
                                     .pid = pid,
                                     .state = state,
                                     .is_news_late = is_news_late_,
                                     .are_claims_late = are_claims_late_});
  judge_overdue();
}

}  // namespace hearsay
