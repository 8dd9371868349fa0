#include "protocol/membership/steward.hpp"

#include "base/error.hpp"
#include "protocol/membership/file_changes.hpp"

namespace hearsay {
namespace {

constexpr Time kProposeFor = 2 * kSecond;
constexpr Time kRetryAfter = 2 * kSecond;

template <class Entry>
void insert_by_id(std::vector<Entry>& entries, const Entry& entry) {
  entries.insert(std::ranges::lower_bound(entries, entry.id, {}, &Entry::id), entry);
}

// Tells clients of the workers that the record has beyond the fleet in force, and of those that
// neither has any more.
void mark_differences(const View& view, const Fleet& in_force, const FleetRecord& record) {
  std::array<std::uint64_t, blocks_for(kMaxWorkers)> recorded{};
  std::array<std::uint64_t, blocks_for(kMaxWorkers)> listed{};
  for (const WorkerEntry& worker : record.workers)
    recorded[worker.id / kBlockCells] |= worker.retired ? 0 : bit_of(worker.id);
  for (const WorkerEntry& worker : in_force.workers)
    listed[worker.id / kBlockCells] |= bit_of(worker.id);
  for (std::size_t block = 0; block < listed.size(); ++block) {
    view.header->left_out[block].store(recorded[block] & ~listed[block]);
    view.header->members[block].fetch_and(listed[block]);
  }
}

// Whether the run folder may have anything under an id that `next` gives to another name.
bool has_used_old_names(const Context& context, const Fleet& next) {
  const auto has_lived_under_another_name = [&](const WorkerEntry& worker) {
    const WorkerEntry* heir = next.worker(worker.id);
    return heir != nullptr && heir->name != worker.name &&
           context.view.life(worker.id).incarnation != 0;
  };
  return context.ready() ||
         next.machine(context.self)->name != context.fleet.machine(context.self)->name ||
         std::ranges::any_of(context.fleet.workers, has_lived_under_another_name);
}

// An address cannot wait for the record, which may need it to reach its witnesses.
void prefer_listed_addresses(MachineEntry& machine, const Fleet& file) {
  const MachineEntry* listed = file.machine(machine.id);
  if (listed != nullptr && listed->name == machine.name && listed->edits >= machine.edits)
    machine.take_addresses_of(*listed);
}

}  // namespace

Fleet members_of(const FleetRecord& record) {
  Fleet fleet{.machines = {record.machines.begin(), record.machines.end()},
              .workers = {record.workers.begin(), record.workers.end()}};
  for (MachineEntry& machine : fleet.machines)
    machine.witness = record.witnesses.contains(machine.id);
  return fleet;
}

Fleet with_members(const Fleet& file, Fleet members, MachineId self) {
  Fleet fleet = file.with_entries_of(std::move(members));
  for (MachineEntry& machine : fleet.machines) prefer_listed_addresses(machine, file);
  if (const MachineEntry* own = file.machine(self); own != nullptr && !fleet.machine(self)) {
    MachineEntry newcomer = *own;
    newcomer.witness = false;
    insert_by_id(fleet.machines, newcomer);
  }
  return fleet;
}

Steward::Steward(Context& context, RecordService& record, Fleet file, FleetInForce::Follow follow)
    : context_(context),
      record_(record),
      in_force_(context, std::move(follow)),
      file_(std::move(file)) {
  note_first_listed();
  context.has_record = !is_before_record();
  list_moves();
  record.listen([this](const RecordNews& news) {
    const bool has_members_changed = news.is_all_new || news.has_new_witnesses ||
                                     !news.machines.empty() || !news.workers.empty();
    is_behind_ = is_behind_ || (has_members_changed && !follow_entry(news));
    if (is_behind_) follow_record();
  });
}

bool Steward::is_before_record() const {
  return record_.current().entry == 0 && !record_.has_regressed();
}

bool Steward::is_record_usable() const {
  return record_.current().entry != 0 && !record_.has_regressed();
}

// Nothing is proposed that this machine, or one that gains workers, would have no room for.
Result<std::vector<RecordChange>> Steward::check(const Fleet& file) const {
  const FleetRecord& record = record_.current();
  Result<FileChanges> asked = changes_for(file, record, context_.self);
  if (!asked) return fail(asked.error());
  if (asked->changes.empty()) return {};
  const Fleet next = with_members(file, members_of(asked->result), context_.self);
  const bool grows =
      next.workers.size() + next.machines.size() > record.workers.size() + record.machines.size();
  for (const RecordedMachine& machine : asked->result.machines) {
    const RecordedMachine* before = record.machines.find(machine.id);
    const bool is_self = machine.id == context_.self;
    if (before != nullptr && machine.workers <= before->workers && !(is_self && grows)) continue;
    const auto plan = plan_memory(next, machine.id, is_self ? &context_.plan.geometry : nullptr);
    if (!plan) return fail(plan.error());
  }
  return std::move(asked->changes);
}

void Steward::note_first_listed() {
  context_.first_listed.clear();
  for (const MachineEntry& machine : file_.machines) {
    if (!machine.retired && context_.first_listed.size() < kSetSize)
      context_.first_listed.push_back(machine.id);
  }
}

Result<> Steward::take_file(Fleet file) {
  const Fleet& in_force = context_.fleet;
  Result<> taken =
      is_before_record() ? check_successor(in_force, file) : check_same_setup(in_force, file);
  if (taken) taken = check_same_names(in_force, file, Age::any);
  if (taken && is_record_usable()) taken = check(file).map([](const auto&) {});
  if (taken)
    taken =
        in_force_.replace(is_before_record() ? file : with_members(file, in_force, context_.self));
  if (!taken) return taken;
  file_ = std::move(file);
  note_first_listed();
  list_moves();
  is_pending_ = true;
  has_refused_ = false;
  review_at_ = 0;
  is_behind_ = true;  // The new settings may make room.
  is_reload_ = !is_before_record();
  if (!is_reload_) note_taken_up();
  return {};
}

void Steward::list_moves() {
  ListedMoves::Moves moves;
  for (const WorkerEntry& worker : file_.workers) {
    const WorkerEntry* recorded = record_.current().workers.find(worker.id);
    if (worker.moves > (recorded != nullptr ? recorded->moves : 0))
      moves.push_back({worker.id, static_cast<std::uint16_t>(worker.moves)});
  }
  context_.stays.listed.set(context_.self, std::move(moves));
}

void Steward::note_taken_up() {
  ++context_.metrics.fleet_reloads;
  context_.host.log(LogLevel::info, "took up the changed fleet file");
}

Fleet Steward::wanted_fleet() const {
  const FleetRecord& record = record_.current();
  Fleet fleet = with_members(file_, members_of(record), context_.self);
  // The first entry may come from an older file than the one that a worker has opened by, and a
  // recovery from an older record.
  const auto has_opened_here = [&](const WorkerEntry& worker) {
    if (worker.machine != context_.self) return false;
    const Latch<Permit>* permit = context_.view.permit(worker.id);
    const Incarnation last = permit != nullptr ? permit->load().incarnation : 0;
    return last != 0 && last >> kMovesShift == worker.moves;
  };
  for (const WorkerEntry& worker : file_.workers) {
    // Clients may have been told of it already.
    const bool is_in_force =
        context_.fleet.worker(worker.id) != nullptr && fleet.machine(worker.machine) != nullptr;
    if ((is_in_force || has_opened_here(worker)) && record.workers.find(worker.id) == nullptr &&
        record.workers.find(worker.name) == nullptr)
      insert_by_id(fleet.workers, worker);
  }
  for (const WorkerEntry& worker : context_.fleet.workers) {
    const WorkerEntry* recorded =
        has_opened_here(worker) ? record.workers.find(worker.id) : nullptr;
    if (recorded != nullptr && recorded->name == worker.name && recorded->moves < worker.moves &&
        !recorded->retired)
      *std::ranges::find(fleet.workers, worker.id, &WorkerEntry::id) = worker;
  }
  return fleet;
}

// False if it takes all of `follow_record`: after a refusal, before the file is judged, or where
// the record has lost what is in force.
bool Steward::follow_entry(const RecordNews& news) {
  if (news.is_all_new || retry_at_ != kEndOfTime || !file_.workers.empty() || !is_record_usable() ||
      context_.failure)
    return false;
  const FleetRecord& record = record_.current();
  const Fleet& in_force = context_.fleet;
  std::set<MachineId> machines(news.machines.begin(), news.machines.end());
  for (const MachineEntry& machine : record.machines) {
    if (!news.has_new_witnesses) break;
    machines.insert(machines.end(), machine.id);
  }
  Amendment amendment;
  const auto add = [](auto& entries, const auto& entry, const auto* old) {
    if (old == nullptr || *old != entry) entries.push_back(entry);
  };
  for (const MachineId id : machines) {
    MachineEntry machine = record.machines.find(id)->as_listed();
    machine.witness = record.witnesses.contains(id);
    prefer_listed_addresses(machine, file_);
    add(amendment.machines, machine, in_force.machine(id));
  }
  for (const WorkerId id : std::set(news.workers.begin(), news.workers.end())) {
    const WorkerEntry& worker = *record.workers.find(id);
    const WorkerEntry* old = in_force.worker(id);
    if (old != nullptr && old->moves > worker.moves) return false;
    add(amendment.workers, worker, old);
  }
  const Amendment old = replaced_by(amendment, in_force);
  return check_same_names({.machines = old.machines, .workers = old.workers},
                          {.machines = amendment.machines, .workers = amendment.workers}) &&
         in_force_.amend(amendment);
}

void Steward::follow_record() {
  if (!is_record_usable() || context_.failure) return;
  is_behind_ = false;
  Fleet fleet = wanted_fleet();
  if (Result<> same = check_same_names(context_.fleet, fleet);
      !same && has_used_old_names(context_, fleet)) {
    // Rows and queues go by id, so nothing in this run folder can be kept.
    context_.view.header->superseded.store(1);
    // Only a machine that has lost its own id cannot simply start again.
    const bool keeps_id =
        fleet.machine(context_.self)->name == context_.fleet.machine(context_.self)->name;
    context_.failure = Error{keeps_id ? Errc::no_agent : Errc::superseded,
                             "in the fleet record, " + same.error().detail +
                                 (keeps_id ? ": the agent and its workers must start again"
                                           : ": start this machine with `hearsay agent --join`")};
    return;
  }
  const bool is_first = !std::exchange(context_.has_record, true);
  const Result<> done =
      is_first || fleet != context_.fleet ? in_force_.replace(std::move(fleet)) : Result<>();
  context_.has_record = done || !is_first;
  mark_differences(context_.view, context_.fleet, record_.current());
  const Time retry_at = done ? kEndOfTime : context_.now + kRetryAfter;
  if (std::exchange(retry_at_, retry_at) != kEndOfTime || done) return;
  ++context_.metrics.fleet_reloads_refused;
  context_.host.log(
      LogLevel::error,
      "the changed fleet is refused here until there is room, and the old one stays: " +
          done.error().message());
}

void Steward::review_file() {
  review_at_ = kEndOfTime;
  Result<std::vector<RecordChange>> changes = check(file_);
  if (changes && (!changes->empty() || proposals_ != 0)) {
    // Whatever comes of these, the next review finds it in the record.
    for (RecordChange& change : *changes) {
      ++proposals_;
      record_.propose(std::move(change), context_.now + kProposeFor, [this](const auto& outcome) {
        const bool is_made = outcome.kind == ChangeOutcome::Kind::made;
        const bool is_stuck = outcome.kind == ChangeOutcome::Kind::refused &&
                              outcome.refusal.cause != ChangeRefusal::Cause::outdated &&
                              outcome.refusal.cause != ChangeRefusal::Cause::taken;
        if (--proposals_ == 0)
          review_at_ = context_.now + (is_made ? 0 : is_stuck ? kRetryAfter : kTick);
        if (is_made || outcome.refusal.cause == ChangeRefusal::Cause::outdated) return;
        explain_delay(outcome);
      });
    }
    return;
  }
  is_pending_ = false;
  has_refused_ = !changes;
  file_.workers = std::vector<WorkerEntry>();
  list_moves();
  if (changes) return is_reload_ ? note_taken_up() : void();
  is_behind_ = true;
  ++context_.metrics.fleet_reloads_refused;
  context_.host.log(LogLevel::error,
                    "the fleet file's changes are refused: " + changes.error().message());
}

void Steward::explain_delay(const ChangeOutcome& outcome) {
  const bool is_out_of_reach = outcome.refusal.cause == ChangeRefusal::Cause::out_of_reach;
  if (!is_pending_ || (!is_out_of_reach && outcome.kind != ChangeOutcome::Kind::unknown) ||
      context_.now < explain_at_) {
    return;
  }
  explain_at_ = context_.now + 60 * kSecond;
  context_.warn("the fleet file's changes wait, since " +
                (is_out_of_reach ? outcome.refusal.reason : "too few witnesses can vote") +
                ": start those that are away, retire and write off any that is gone, or if half "
                "are, run hearsay fleet recover");
}

void Steward::update() {
  if (is_behind_ || context_.now >= retry_at_) follow_record();
  if (is_pending_ && context_.now >= review_at_ && context_.ready() && is_record_usable() &&
      !record_.is_catching_up()) {
    review_file();
  }
}

}  // namespace hearsay
