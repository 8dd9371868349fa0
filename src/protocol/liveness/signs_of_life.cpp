#include "protocol/liveness/signs_of_life.hpp"

#include <xxhash.h>

#include "protocol/liveness/lasting_lives.hpp"
#include "protocol/liveness/signs.hpp"

namespace hearsay {
namespace {

constexpr std::uint64_t kCountLimit = std::uint64_t{1} << 32;
constexpr Time kQueueSettles = 500 * kMillisecond;
// Flags, which follow the signs if any is set.
constexpr unsigned kIsNewBoot = 1;
constexpr unsigned kDiskFails = 2;
constexpr unsigned kHasLostCopies = 4;
constexpr unsigned kIsVoteless = 8;
constexpr unsigned kRefusesLogs = 16;
constexpr unsigned kMissesAny = 32;  // Those neighbours follow.

std::vector<WorkerId> take_workers_of(std::map<WorkerId, MachineId>& homes, MachineId machine) {
  std::vector<WorkerId> workers;
  for (const auto& [worker, home] : homes) {
    if (home == machine) workers.push_back(worker);
  }
  for (const WorkerId worker : workers) homes.erase(worker);
  return workers;
}

}  // namespace

void SignsOfLife::add_to_gist(WorkerId worker, const Life& life, const Life& signs) {
  // How long the running incarnation has lasted matters only once it has ended.
  LastingLives lasting = context_.view.column(worker).lasting.peek();
  lasting.lived_ms = {};
  put_roll_entry(gist_, 0, worker, life, lasting);
  gist_.byte(signs.steady);
  if ((signs.steady & Steady::kVouched) == 0) return;
  if ((signs.steady & Steady::kLively) == 0) gist_.fixed(signs.alive_at);
  if ((signs.steady & Steady::kHeard) == 0) gist_.fixed(signs.heard_after);
  if ((signs.steady & Steady::kMayBeHeard) == 0) gist_.fixed(signs.heard_before);
  gist_.fixed(life.phase == Phase::running && signs.quiet_for >= kLeastStall ? signs.quiet_for : 0);
}

// The count of a queue that is in use is out of date at once, and a backlog has its health reports.
bool SignsOfLife::has_settled_anew(Queue& queue, const Resident& resident,
                                   std::uint32_t unread) const {
  if (unread == 0 && queue.unread == 0 && queue.told == 0) return false;
  std::uint64_t letters = 0;
  for (const Port* port : resident.queues()) letters += port->inbox.state().letters;
  if (queue.letters != letters || queue.unread != unread)
    queue = {letters, context_.now, unread, queue.told};
  return unread != queue.told && context_.now - queue.still_since >= kQueueSettles;
}

void SignsOfLife::note_roll_made() {
  std::swap(gist_, rolled_gist_);
  for (Queue& queue : queues_) queue.told = queue.unread;
}

bool SignsOfLife::put(bool is_roll, Buffer& out) {
  if (!is_roll) return false;
  for (Buffer* part : {&roll_, &signs_, &gist_}) part->clear();
  std::size_t count = 0;
  bool has_new_count = false;
  for (const auto& resident : residents_) {
    if (!resident->is_reported_here()) continue;
    const Life life = resident->life();
    // The roster's report can be a tick old.
    Life signs = context_.view.life(resident->id);
    // Or it is of a successor on another machine, whose life is not this incarnation's.
    if (signs.incarnation > life.incarnation) signs.alive_at = life.alive_at;
    signs.phase = life.phase;
    signs.unread = life.unread;
    resident->testimony.note_saved(resident->mailbox.header->state.copied.live());
    signs.heard_before = resident->testimony.heard_before();
    signs.machine_heard_at = resident->testimony.vouched_until();
    // A worker that runs is about to show life again, and must not look silent until then.
    if (life.phase != Phase::running || signs.quiet_for >= kLeastStall)
      signs.alive_at = context_.view.sign_if_sure(resident->id, signs.alive_at);
    signs.heard_after = context_.view.if_sure(signs.heard_after);
    signs.steady = resident->testimony.has_left() ? 0 : steadiness_of(signs, context_.now);
    if (resident->testimony.needs_recall()) signs.steady |= Steady::kUndecided;
    put_signs(signs_, resident->id, signs, context_.now);
    if (life.phase != Phase::never_started) {
      time_life(context_, resident->id, life);
      first_start_at_ = std::min(first_start_at_, context_.now);
    }
    put_roll_entry(roll_, context_.identity.epoch, resident->id, life,
                   context_.view.column(resident->id).lasting.peek());
    add_to_gist(resident->id, life, signs);
    if (count == queues_.size()) queues_.emplace_back();
    has_new_count |= has_settled_anew(queues_[count++], *resident, life.unread);
  }
  const unsigned flags =
      (context_.failing_disks[context_.self] ? kDiskFails : 0) |
      (context_.lost_copies[context_.self] ? kHasLostCopies : 0) |
      (context_.voteless[context_.self] ? kIsVoteless : 0) |
      (context_.view.header->refusing_logs.has(context_.self) ? kRefusesLogs : 0);
  // It speaks of this moment, so its end needs no new roll.
  const bool is_new_boot =
      context_.identity.run == 1 && first_start_at_ > context_.now - kNewBootFor;
  put_life_section(
      out, context_.now, roll_.bytes(), signs_.bytes(),
      flags | (roster_.absences().misses_any() ? kMissesAny : 0) | (is_new_boot ? kIsNewBoot : 0));
  roster_.absences().put(out);
  gist_.byte(flags);
  roster_.absences().put(gist_);
  // Other machines place this one's instants by the roll's clock.
  gist_.fixed(context_.hidden_time());
  return has_new_count || !std::ranges::equal(gist_.bytes(), rolled_gist_.bytes());
}

// One that has ever moved may be running on the machine that it came from.
bool SignsOfLife::is_unreported(const WorkerEntry& entry) const {
  const View& view = context_.view;
  const Incarnation known = roster_.life(entry.id).incarnation;
  if (entry.retired || first_incarnation_of(entry.moves) != view.owner(entry.id).first ||
      (known != 0 && !view.is_bygone(entry.id, known))) {
    return false;
  }
  if (entry.machine == context_.self) return context_.ready() && !view.is_member(entry.id);
  // The roster refuses a report on a reused column that comes before its entry.
  return has_roll_of(entry.machine) &&
         (known != 0 || std::ranges::count(origins_[entry.machine].workers, entry.id) == 0);
}

void SignsOfLife::report_unstarted(const WorkerEntry& entry) {
  const bool is_here = entry.machine == context_.self;
  // An agent that is catching up may get an entry that was in force before it booted.
  const bool may_have_run = is_here && roster_.as_of() != context_.now;
  const std::uint8_t steady = Steady::kVouched | (may_have_run ? Steady::kUndecided : 0);
  roster_.update(entry.id, {.machine_heard_at = roster_.heard_at(entry.machine),
                            .machine_epoch = is_here ? context_.identity.epoch
                                                     : origins_[entry.machine].roll_epoch,
                            .machine = entry.machine,
                            .steady = steady});
  unreported_[entry.id] = entry.machine;
}

void SignsOfLife::follow_fleet(const FleetNews& news) {
  for (const WorkerEntry& entry : news.workers) {
    if (const auto old = unreported_.extract(entry.id)) roster_.unvouch(entry.id, old.mapped());
    if (is_unreported(entry)) {
      report_unstarted(entry);
    } else if (roster_.life(entry.id).incarnation == 0 && entry.machine != context_.self &&
               !has_roll_of(entry.machine)) {
      // That machine's fleet may lack it, and then so will its roll.
      unreported_[entry.id] = entry.machine;
    }
    await_start(entry);
  }
}

// Call when the entry is new, or its machine's roll.
void SignsOfLife::await_start(const WorkerEntry& entry) {
  const bool has_roll = has_roll_of(entry.machine);
  awaited_.erase(entry.id);
  if (roster_.await_start(entry, has_roll ? origins_[entry.machine].roll_epoch : 0))
    awaited_[entry.id] = entry.machine;
}

// Returns whether the roster took all of it.
bool SignsOfLife::read_roll(const Source& source, const Life& heading, Reader roll, Reader signs) {
  // Later beats must say nothing of a worker that this roll lacks, or of another agent's.
  Origin& origin = origins_[source.machine];
  for (const WorkerId worker : origin.workers) roster_.unvouch(worker, source.machine);
  origin.workers.clear();
  origin.is_whole = false;
  context_.view.header->beats[source.machine].store(source.beat.at);
  bool taken = true;
  bool has_room = true;
  while (!signs.empty()) {
    Life life = heading;
    const WorkerId worker = take_signs(signs, source, life);
    if (take_worker(roll) != worker) roll.fail();
    life.phase = static_cast<Phase>(roll.below(4));
    LastingLives lasting;
    if (worker < context_.columns) lasting = context_.view.column(worker).lasting.peek();
    if (life.phase != Phase::never_started) {
      life.incarnation = roll.step(life.machine_epoch);
      life.stay = least_moves_of(life.incarnation);
      if (is_late(life.stay)) life.stay = roll.below<Moves>(kMovesLimit);
      const std::uint64_t queue = roll.varint();
      life.binding = life.incarnation - (queue >> 1);
      life.awaits_successor = (queue & 1) != 0;
      life.restarts = roll.below<std::uint32_t>(kCountLimit);
      take_lasting(roll, life.incarnation, lasting);
    }
    if (!roll.ok() || !signs.ok()) return false;
    if (!context_.grow_to_hold(worker)) {
      roster_.set_needs_roll(source.machine, true);
      has_room = false;
      continue;
    }
    origin.workers.push_back(worker);
    context_.view.column(worker).lasting.edit([&](LastingLives& live) { live = lasting; });
    if (const LifeRecord& known = roster_.life(worker);
        known.incarnation != 0 && known.machine == life.machine) {
      link_states_.recall(life.machine, known.machine_epoch);
    }
    taken &= roster_.update(worker, life);
  }
  origin.is_whole = has_room;
  return taken && has_room;
}

// Returns whether the roster took all of them.
bool SignsOfLife::read_signs(const Source& source, const Life& heading, Reader signs) {
  Life life = heading;
  for (Reader ahead = signs; !ahead.empty();) {
    const std::size_t worker =
        std::min<std::size_t>(take_signs(ahead, source, life), context_.columns - 1);
    roster_.expect(worker);
    prefetch_to_write(&context_.view.vitals(worker), 1);
    prefetch_to_write(&context_.view.heard(worker), 1);
  }
  while (!signs.empty()) {
    const WorkerId worker = take_signs(signs, source, life);
    if (!signs.ok() || worker >= context_.columns || !roster_.renew(worker, life)) return false;
  }
  return true;
}

void SignsOfLife::expect(MachineId machine) const {
  if (machine < origins_.size()) prefetch(&origins_[machine]);
  clocks_.expect(machine);
}

void SignsOfLife::renew(MachineId machine, Dating beat) {
  if (beat.at <= roster_.heard_at(machine)) return;
  roster_.note_heard(machine, beat.at, beat.transit);
  context_.view.header->beats[machine].store(beat.at, std::memory_order_release);
  roster_.judge_awaited(machine);
}

// A machine counts as heard only once it has said who lives, or answers turn reliable too soon.
void SignsOfLife::take(const Source& source, Reader& in) {
  const MachineId machine = source.machine;
  const Time as_of = std::max(source.written_at, source.beat.at);
  const Time clock = take_clock(in);
  const Bytes roll = in.sized();
  const Reader signs(in.sized());
  const unsigned flags = in.empty() ? 0 : in.byte();
  const bool misses_any = source.testifies && (flags & kMissesAny) != 0;
  roster_.absences().take(machine, source.testifies, misses_any ? &in : nullptr);
  if (!in.ok()) return;
  if ((flags & kIsNewBoot) != 0) roster_.note_new_boot(machine, source.written_at);
  context_.voteless[machine] = (flags & kIsVoteless) != 0;
  context_.failing_disks[machine] = (flags & kDiskFails) != 0;
  context_.view.header->refusing_logs.set(machine, (flags & kRefusesLogs) != 0);
  context_.lost_copies[machine] = (flags & kHasLostCopies) != 0;
  const std::uint64_t epoch = source.edition.epoch;
  clocks_.note_roll(machine, epoch, clock, source.written_at, source.slack, source.beat.transit);
  Origin& origin = entry_for(origins_, machine);
  roster_.set_needs_roll(machine, false);
  roster_.note_heard(machine, as_of, source.beat.transit);
  const Life heading{.machine_heard_at = as_of, .machine_epoch = epoch, .machine = machine};
  const std::uint64_t hash = XXH3_64bits_withSeed(roll.data(), roll.size(), epoch);
  if (hash != origin.roll || !read_signs(source, heading, signs)) {
    const std::vector<WorkerId> unreported = take_workers_of(unreported_, machine);
    for (const WorkerId worker : unreported) roster_.unvouch(worker, machine);
    std::vector<WorkerId> awaited = take_workers_of(awaited_, machine);
    for (const WorkerId worker : awaited) context_.view.column(worker).awaited_start.store(0);
    // Its first worker may have come before this boot.
    if (!signs.empty() && origin.roll_epoch < epoch)
      roster_.recall_boot(machine, origin.roll_epoch);
    origin.roll = read_roll(source, heading, Reader(roll), signs) ? hash : 0;
    if (std::exchange(origin.roll_epoch, epoch) != epoch) roster_.end_earlier_boots(heading);
    for (const WorkerId worker : unreported) {
      const WorkerEntry* entry = context_.fleet.worker(worker);
      if (entry != nullptr && is_unreported(*entry)) report_unstarted(*entry);
    }
    // After a boot, the last start of each is an earlier boot's.
    std::ranges::copy_if(origin.workers, std::back_inserter(awaited), [&](WorkerId worker) {
      return serial_of(roster_.life(worker).incarnation) < epoch;
    });
    for (const WorkerId worker : awaited) {
      if (const WorkerEntry* entry = context_.fleet.worker(worker)) await_start(*entry);
    }
  } else {
    context_.view.header->beats[machine].store(source.beat.at, std::memory_order_release);
  }
  roster_.judge_awaited(machine);
}

}  // namespace hearsay
