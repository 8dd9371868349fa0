#include "protocol/health/incident_log.hpp"

namespace hearsay {
namespace {

using Kind = Incident::Kind;

constexpr Time kLookEvery = kHeardWithin / 2;

class NameList {
 public:
  void add(const std::string& name) {
    if (count_++ < kMostNamed) text_ += (text_.empty() ? "" : ", ") + name;
  }
  [[nodiscard]] bool empty() const { return count_ == 0; }
  [[nodiscard]] std::string text() const {
    if (count_ <= kMostNamed) return text_;
    return text_ + " and " + std::to_string(count_ - kMostNamed) + " more";
  }

 private:
  static constexpr std::size_t kMostNamed = 8;

  std::string text_;
  std::size_t count_ = 0;
};

}  // namespace

IncidentLog::IncidentLog(const Context& context, const Roster& roster)
    : context_(context),
      roster_(roster),
      ring_(context.view.header->incidents),
      next_change_(context.view.header->changes_written.load()) {
  for (std::size_t worker = 0; worker < context.view.column_count(); ++worker) {
    Seqlock<HealthRecord>& record = context.view.health(worker);
    if (record.torn()) record.edit([](HealthRecord& torn) { torn = {}; });
    const Life life = context.view.life(worker);
    workers_.push_back({.started = life.incarnation,
                        .crashed = record.peek().crashes.incarnation,
                        .closed = life.phase == Phase::closed ? life.incarnation : 0,
                        .stalled_since = life.alive_at,
                        .crashes = record.peek().crashes.total,
                        .restarts = life.restarts,
                        .id = context.view.id_at(worker, life.incarnation)});
  }
  const std::uint64_t end = ring_.written.load();
  std::vector<IncidentEntry> entries;
  for (auto index = end - std::min(end, ring_.entries.size()); index < end; ++index)
    entries.push_back(ring_.entries[index % ring_.entries.size()].load());
  std::ranges::sort(entries, {}, &IncidentEntry::turn);
  for (const IncidentEntry& entry : entries) {
    turn_ = entry.turn;
    if (entry.times == 0) continue;
    place_of(entry) = entry.index % ring_.entries.size();
    if (entry.kind >= Kind::machine_lost) {
      entry_for(machines_, entry.subject) =
          entry.kind == Kind::machine_lost ? Hearing::lost : Hearing::heard;
    } else if (context_.view.is_of(entry.subject) && column_of(entry.subject) < workers_.size()) {
      workers_[column_of(entry.subject)].stalled = entry.kind == Kind::stalled;
    }
  }
}

void IncidentLog::grow() {
  workers_.reserve(context_.columns);
  while (workers_.size() < context_.columns)
    workers_.push_back({.id = static_cast<WorkerId>(workers_.size())});
}

// Nothing that was told of a column's last owner holds for the next. Returns false for the last.
bool IncidentLog::turn_to(WorkerId public_id) {
  Told& told = workers_[column_of(public_id)];
  if (public_id > told.id || reuses_of(told.id) == ColumnOwner::kForgotten)
    told = {.id = public_id};
  return public_id == told.id;
}

// A machine's id has no room for its reuses, so its incidents would pass for the next one's.
void IncidentLog::forget_earlier_machines() {
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (ring_.last_heard[machine.id].reuses == machine.reuses) continue;
    const std::size_t count = std::min(ring_.written.load(), ring_.entries.size());
    for (Latch<IncidentEntry>& place : std::span(ring_.entries).first(count)) {
      IncidentEntry entry = place.load();
      entry.times = 0;
      if (entry.kind >= Kind::machine_lost && entry.subject == machine.id) place.store(entry);
    }
    entry_for(machines_, machine.id) = Hearing::awaited;
    ring_.last_heard[machine.id] = {0, machine.reuses};
  }
}

std::uint16_t& IncidentLog::place_of(const IncidentEntry& entry) {
  return entry_for(places_, column_of(entry.subject)).at(static_cast<std::size_t>(entry.kind));
}

void IncidentLog::add(IncidentEntry entry) {
  if (entry.kind < Kind::machine_lost) entry.subject = workers_[entry.subject].id;
  entry.turn = ++turn_;
  std::uint16_t& place = place_of(entry);
  const IncidentEntry last = ring_.entries[place].load();
  if (last.times != 0 && last.kind == entry.kind && last.subject == entry.subject &&
      Duration(std::max(entry.first_at - last.at, last.first_at - entry.at)) <
          Incident::kFoldedWithin) {
    entry.index = last.index;
    entry.times += last.times;
    entry.first_at = std::min(entry.first_at, last.first_at);
    entry.at = std::max(entry.at, last.at);
    ring_.entries[place].store(entry);
    return;
  }
  const std::uint64_t index = ring_.written.load();
  entry.index = static_cast<std::uint32_t>(index);
  place = index % ring_.entries.size();
  ring_.entries[place].store(entry);
  ring_.written.store(index + 1);
}

// A worker's total starts again with each boot of its machine, and with each move.
void IncidentLog::begin_count_for(WorkerId worker, Incarnation crashed) {
  Told& told = workers_[worker];
  const LifeRecord& life = roster_.life(worker);
  if (!may_share_a_stay(told.crashed, crashed, context_.stays.moves_of(worker)) ||
      (crashed != told.crashed && serial_of(told.crashed) < life.machine_epoch)) {
    told.crashes = 0;
  }
}

void IncidentLog::note_crashes(WorkerId worker, const CrashRecord& crashes) {
  grow();
  Told& told = workers_[worker];
  if (crashes.incarnation < told.crashed || context_.view.is_bygone(worker, crashes.incarnation) ||
      !turn_to(context_.view.id_at(worker, crashes.incarnation)))
    return;
  begin_count_for(worker, crashes.incarnation);
  // The roster may have told of the last one already.
  const std::uint32_t counted =
      std::exchange(told.crashed, crashes.incarnation) == crashes.incarnation ? 1 : 0;
  const std::uint32_t missed = crashes.total - std::min(crashes.total, told.crashes);
  told.crashes = crashes.total;
  const std::uint32_t lately = std::max(1U, std::min(missed + counted, crashes.streak));
  if (lately == counted) return;
  add({.times = lately - counted,
       .first_at = lately > 1 ? crashes.first_at : crashes.last_at,
       .at = crashes.last_at,
       .subject = worker,
       .kind = Kind::crashed});
}

// An end is dated when its news came. A stall, and news that comes late, as all does after a boot,
// go by the last sign of life.
Time IncidentLog::time_of(const ChangeEntry& change) const {
  const Time overdue = change.at - context_.fleet.settings.silence_threshold.count();
  const Life life = context_.view.life(change.worker);
  if (life.incarnation == change.incarnation && life.alive_at < overdue) return life.alive_at;
  return change.cause == Cause::stalled ? overdue : change.at;
}

// Reports of one sign of life may date it a little differently.
bool IncidentLog::has_resumed(WorkerId worker) const {
  return roster_.alive_at(worker) > workers_[worker].stalled_since + kLeastStall;
}

// Starts that this machine never saw show in the count that the worker's own agent keeps.
std::uint32_t IncidentLog::count_restarts(const ChangeEntry& change) {
  Told& told = workers_[change.worker];
  const Incarnation last = std::exchange(told.started, change.incarnation);
  if (last == change.incarnation) return 0;
  const LifeRecord& life = roster_.life(change.worker);
  // Those that came before this machine knew of the worker may be of any age.
  if (last == 0) {
    told.restarts = life.restarts;
    return 0;
  }
  const bool is_same_count = may_share_a_stay(last, change.incarnation, life.stay) &&
                             serial_of(last) >= life.machine_epoch;
  const std::uint32_t next = is_same_count ? told.restarts + 1 : 0;
  told.restarts = life.incarnation == change.incarnation ? std::max(next, life.restarts) : next;
  // An optional worker may have closed before each of the others, which is no incident.
  return context_.view.is_optional(change.worker) ? 1 : told.restarts - next + 1;
}

// No report has the time of a start. If its news is late, it lies between that and the news before.
void IncidentLog::note_restarts(const ChangeEntry& change, std::uint32_t times) {
  const Time heard_at = ring_.last_heard[roster_.machine_of(change.worker)].at();
  const bool is_late = heard_at != 0 && change.at - heard_at >= kHeardWithin + kLookEvery;
  add({.times = times,
       .first_at = is_late ? heard_at : change.at,
       .at = change.at,
       .subject = change.worker,
       .kind = Kind::restarted});
}

void IncidentLog::follow(const ChangeEntry& change) {
  Told& told = workers_[change.worker];
  // A higher threshold takes a stalled worker off the list for a while, with no sign of life.
  if (told.stalled && !has_resumed(change.worker) &&
      (change.kind == Change::Kind::came_back || change.cause == Cause::stalled)) {
    return;
  }
  const bool was_stalled = std::exchange(told.stalled, false);
  // An optional worker is meant to come and go.
  const bool was_excused = std::exchange(told.excused, change.kind == Change::Kind::closed);
  const std::uint32_t restarts = count_restarts(change);
  if (was_excused || told.excused) return;
  if (restarts != 0) note_restarts(change, restarts);
  if (change.kind == Change::Kind::came_back && was_stalled)
    add(Kind::resumed, change.worker, change.at);
  note_cause(change);
}

// A boot can be too quick for its machine to go unheard. It shows in the workers that it took.
void IncidentLog::note_boot(const Life& taken) {
  const IncidentEntry back{.subject = taken.machine, .kind = Kind::machine_back};
  const IncidentEntry last = ring_.entries[place_of(back)].load();
  const bool is_noted =
      last.kind == back.kind && last.subject == back.subject && last.at > taken.alive_at;
  if (is_noted || entry_for(machines_, taken.machine) != Hearing::heard) return;
  add(Kind::machine_lost, taken.machine, taken.alive_at);
  add(Kind::machine_back, taken.machine, context_.now);
}

void IncidentLog::note_cause(const ChangeEntry& change) {
  Told& told = workers_[change.worker];
  const Time at = time_of(change);
  if (is_unknown(at)) return;
  if (const Life life = context_.view.life(change.worker);
      life.phase == Phase::lost && !context_.stays.is_over(change.worker, life.incarnation))
    note_boot(life);
  if (change.cause == Cause::closed &&
      std::exchange(told.closed, change.incarnation) != change.incarnation)
    add(Kind::closed, change.worker, at);
  if (change.cause == Cause::stalled && !std::exchange(told.stalled, true)) {
    told.stalled_since = roster_.alive_at(change.worker);
    add(Kind::stalled, change.worker, at);
  }
  if (change.cause == Cause::crashed && change.incarnation > told.crashed) {
    begin_count_for(change.worker, change.incarnation);
    told.crashed = change.incarnation;
    ++told.crashes;
    add(Kind::crashed, change.worker, at);
  }
}

// A worker that is already silent makes no change when its cause becomes known. Crashes have the
// health reports for that.
void IncidentLog::follow_causes() {
  const Time threshold = context_.fleet.settings.silence_threshold.count();
  for (const WorkerEntry& entry : context_.fleet.workers) {
    if (Told& told = workers_[entry.id];
        told.stalled && roster_.shows_life(entry.id) && has_resumed(entry.id)) {
      told.stalled = false;
      add(Kind::resumed, entry.id, context_.now);
    }
    if (entry.retired || roster_.shows_life(entry.id) || workers_[entry.id].excused) continue;
    const Life life = context_.view.life(entry.id);
    if (context_.view.id_at(entry.id, life.incarnation) != entry.public_id() ||
        !turn_to(entry.public_id()))
      continue;
    const Cause cause = life.cause(roster_.as_of(), threshold);
    if (cause == Cause::stalled || (cause == Cause::closed && !entry.optional))
      note_cause({.incarnation = life.incarnation,
                  .at = context_.now,
                  .worker = entry.id,
                  .cause = cause});
  }
}

void IncidentLog::follow_machines() {
  // The roster's moment stands still while this agent makes up for a pause of its own.
  const Time overdue = roster_.as_of() - kHeardWithin;
  NameList lost;
  NameList found;
  for (const MachineEntry& machine : context_.fleet.machines) {
    if (machine.retired) continue;
    LastHeard& last = ring_.last_heard[machine.id];
    const Time heard_at = std::max(roster_.heard_at(machine.id), last.at());
    last.at_ms = heard_at / kMillisecond;
    Hearing& hearing = entry_for(machines_, machine.id);
    if (hearing == Hearing::awaited && heard_at != 0) hearing = Hearing::heard;
    if (hearing <= Hearing::heard &&
        std::max(heard_at + roster_.transit(machine.id), context_.started_at) <= overdue) {
      hearing = hearing == Hearing::heard ? Hearing::lost : Hearing::never_heard;
      if (hearing == Hearing::lost) add(Kind::machine_lost, machine.id, heard_at);
      lost.add(machine.name);
    } else if (hearing > Hearing::heard && roster_.is_heard(machine.id)) {
      if (hearing == Hearing::lost) add(Kind::machine_back, machine.id, context_.now);
      hearing = Hearing::heard;
      found.add(machine.name);
    }
  }
  // No warning, since every agent says it, also whenever a fleet starts slowly.
  if (!lost.empty()) context_.host.log(LogLevel::info, "does not hear " + lost.text());
  if (!found.empty()) context_.host.log(LogLevel::info, "now hears " + found.text());
}

// What came and went while this agent was away is not on record, so its absence is.
void IncidentLog::follow_self() {
  LastHeard& last = ring_.last_heard[context_.self];
  const Time last_ran = last.at();
  last.at_ms = context_.now / kMillisecond;
  if (last_ran == 0 || context_.now - last_ran < kHeardWithin) return;
  add(Kind::machine_lost, context_.self, last_ran);
  add(Kind::machine_back, context_.self, context_.now);
}

void IncidentLog::tick() {
  grow();
  if (std::exchange(roster_version_, roster_.version()) != roster_.version())
    forget_earlier_machines();
  const ViewHeader& header = *context_.view.header;
  const std::uint64_t end = header.changes_written.load();
  for (next_change_ = std::max(next_change_, end - std::min(end, kChangeRing)); next_change_ < end;
       ++next_change_) {
    ChangeEntry change = header.changes[next_change_ % kChangeRing].load();
    const WorkerId id = std::exchange(change.worker, column_of(change.worker));
    if (change.kind != Change::Kind::missed && turn_to(id)) follow(change);
  }
  follow_self();
  // The log gets a few lines a second at most, however many machines change.
  if (context_.now < next_look_) return;
  next_look_ = context_.now + kLookEvery;
  follow_causes();
  follow_machines();
}

}  // namespace hearsay
