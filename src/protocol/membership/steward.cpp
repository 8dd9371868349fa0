#include "protocol/membership/steward.hpp"

#include "base/error.hpp"

namespace hearsay {
namespace {

constexpr Time kProposeFor = 2 * kSecond;
constexpr Time kRetryAfter = 2 * kSecond;

template <class Entry>
void insert_by_id(std::vector<Entry>& entries, const Entry& entry) {
  entries.insert(std::ranges::lower_bound(entries, entry.id, {}, &Entry::id), entry);
}

bool lags_behind(const WorkerEntry* in_force, const WorkerEntry& recorded) {
  if (in_force == nullptr || in_force->retired) return !recorded.retired;
  return recorded.retired || in_force->reuses != recorded.reuses ||
         in_force->moves < recorded.moves;
}

// Tells clients of the columns in which the fleet in force is behind the record, and of the workers
// that neither has any more.
void mark_differences(const View& view, const Fleet& in_force, const FleetRecord& record) {
  std::array<std::uint64_t, blocks_for(kMaxWorkers)> behind{};
  std::array<std::uint64_t, blocks_for(kMaxWorkers)> listed{};
  for (const WorkerEntry& worker : record.workers) {
    if (lags_behind(in_force.worker(worker.id), worker))
      behind[worker.id / kBlockCells] |= bit_of(worker.id);
  }
  for (const WorkerEntry& worker : in_force.workers)
    listed[worker.id / kBlockCells] |= bit_of(worker.id);
  for (std::size_t block = 0; block < listed.size(); ++block) {
    view.header->left_out[block].store(behind[block]);
    view.header->members[block].fetch_and(listed[block]);
  }
}

// Leaves out what takes most room: further blocks of columns, and newcomers to this machine.
Fleet without_growth(Fleet wanted, const Fleet& in_force, MachineId self) {
  const std::size_t blocks = std::max<std::size_t>(blocks_for(columns_of(in_force)), 1);
  std::vector<WorkerEntry> workers;
  for (WorkerEntry& worker : wanted.workers) {
    if (worker.id >= blocks * kBlockCells) break;
    const WorkerEntry* old = in_force.worker(worker.id);
    const bool was_here = old != nullptr && !old->retired && old->machine == self;
    if (worker.machine != self || worker.retired || was_here) {
      workers.push_back(std::move(worker));
    } else if (old != nullptr) {
      workers.push_back(*old);
    }
  }
  wanted.workers = std::move(workers);
  return wanted;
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

// Whether a machine that has lost its disk would take these one or two for the whole fleet.
bool states_small_fleet(const Fleet& file) {
  return !file.is_joinable() && file.machines_in_service() < kSetSize &&
         std::ranges::any_of(file.machines, &MachineEntry::witness);
}

Result<> check_lists_all(const Fleet& file, const Fleet& in_force) {
  for (const MachineEntry& machine : in_force.machines) {
    if (machine.retired || file.machine(machine.id) != nullptr) continue;
    return fail(Errc::bad_config, "a file of one or two machines that lacks " + machine.name +
                                      " needs `joinable = true` under [settings]");
  }
  return {};
}

}  // namespace

Fleet members_of(const FleetRecord& record) {
  Fleet fleet{.machines = {record.machines.begin(), record.machines.end()},
              .workers = {record.workers.begin(), record.workers.end()},
              .planned_machines = record.planned_machines};
  for (MachineEntry& machine : fleet.machines)
    machine.marked = std::exchange(machine.witness, record.witnesses.contains(machine.id));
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

Steward::Steward(Context& context, RecordService& record, Fleet file, std::uint64_t digest,
                 Verdicts verdicts, FleetInForce::Follow follow)
    : context_(context),
      record_(record),
      in_force_(context, std::move(follow)),
      file_(std::move(file)),
      digest_(digest),
      verdicts_(std::move(verdicts)) {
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

bool Steward::is_refusing() const {
  return has_refused_ || retry_at_ != kEndOfTime || (verdicts_.refused() && !is_before_record());
}

bool Steward::is_before_record() const {
  return record_.current().entry == 0 && !record_.has_regressed();
}

bool Steward::is_record_usable() const {
  return record_.current().entry != 0 && !record_.has_regressed();
}

// Nothing is proposed that this machine, or one that gains workers, would have no room for.
Result<FileChanges> Steward::check(const Fleet& file, std::uint64_t digest,
                                   const HandEdits& by_hand) const {
  const FleetRecord& record = record_.current();
  Result<FileChanges> asked = changes_for(file, digest, record, context_.self, by_hand, verdicts_);
  if (!asked || (asked->changes.empty() && asked->delay.empty())) return asked;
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
  asked->result = {};
  return asked;
}

// A restart is the cure for some other refusals, as for lack of room.
void Steward::note_if_contradicted(const Fleet& file, std::uint64_t digest,
                                   const HandEdits& by_hand) {
  if (is_record_usable() && file.id == context_.fleet.id &&
      !changes_for(file, digest, record_.current(), context_.self, by_hand, verdicts_))
    verdicts_.note_refused(digest);
}

void Steward::note_first_listed() {
  context_.is_joinable = file_.is_joinable();
  context_.first_listed.clear();
  context_.given_up.clear();
  const bool is_small = states_small_fleet(file_);
  for (const MachineEntry& machine : file_.machines) {
    if (is_small && machine.written_off) context_.given_up.push_back(machine.id);
    if (!machine.retired && context_.first_listed.size() < kSetSize)
      context_.first_listed.push_back(machine.id);
  }
}

Result<> Steward::take_file(Fleet file, std::uint64_t digest) {
  const Fleet& in_force = context_.fleet;
  Result<> taken =
      is_before_record() ? check_successor(in_force, file) : check_same_setup(in_force, file);
  if (taken) taken = check_same_names(in_force, file, Age::any);
  if (taken && states_small_fleet(file) && !states_small_fleet(file_))
    taken = check_lists_all(file, in_force);
  HandEdits by_hand = by_hand_;
  by_hand.follow(file_, file, record_.current());
  if (taken && is_record_usable()) taken = check(file, digest, by_hand).map([](const auto&) {});
  if (taken)
    taken =
        in_force_.replace(is_before_record() ? file : with_members(file, in_force, context_.self));
  is_last_given_ = taken.has_value();
  if (!taken) {
    note_if_contradicted(file, digest, by_hand);
    return taken;
  }
  if (is_record_usable()) verdicts_.note_passed(digest);
  file_ = std::move(file);
  digest_ = digest;
  by_hand_ = std::move(by_hand);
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
  ListedMoves::List moves;
  for (const WorkerEntry& worker : file_.workers) {
    const WorkerEntry* recorded = record_.current().workers.find(worker.id);
    if (worker.moves > (recorded != nullptr ? recorded->moves : 0))
      moves.push_back({worker.id, worker.moves});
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
    const Permit last = permit != nullptr ? permit->load() : Permit();
    return last.incarnation != 0 && last.stay == worker.moves;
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
  Amendment amendment{.planned_machines = record.planned_machines};
  const auto add = [](auto& entries, const auto& entry, const auto* old) {
    if (old == nullptr || *old != entry) entries.push_back(entry);
  };
  for (const MachineId id : machines) {
    MachineEntry machine = record.machines.find(id)->as_listed();
    machine.marked = std::exchange(machine.witness, record.witnesses.contains(id));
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
  // Otherwise one entry that does not fit would keep out all later ones.
  if (!done && !is_first) {
    Fleet part = without_growth(wanted_fleet(), context_.fleet, context_.self);
    if (part != context_.fleet) std::ignore = in_force_.replace(std::move(part));
  }
  mark_differences(context_.view, context_.fleet, record_.current());
  const Time retry_at = done ? kEndOfTime : context_.now + kRetryAfter;
  if (std::exchange(retry_at_, retry_at) != kEndOfTime || done) return;
  ++context_.metrics.fleet_reloads_refused;
  context_.host.log(
      LogLevel::error,
      "the changed fleet is refused here until there is room, and the old one stays: " +
          done.error().message());
}

// One or two witnesses that lose their disks have only their files to show that the fleet grew.
bool Steward::must_leave_to_witnesses(const std::vector<RecordChange>& changes) const {
  const MachineList& witnesses = record_.current().witnesses;
  return witnesses.size() < kSetSize && !witnesses.contains(context_.self) &&
         std::ranges::any_of(changes, [](const RecordChange& change) {
           return std::holds_alternative<AddMachine>(change);
         });
}

void Steward::put_off(std::string_view reason) {
  review_at_ = context_.now + kRetryAfter / 8;
  if (std::exchange(put_off_for_, reason) == reason && context_.now < remind_at_) return;
  remind_at_ = context_.now + 60 * kSecond;
  context_.host.log(LogLevel::info, reason);
}

void Steward::review_file() {
  review_at_ = kEndOfTime;
  Result<FileChanges> asked = check(file_, digest_, by_hand_);
  if (asked && is_last_given_) verdicts_.note_passed(digest_);
  if (asked && must_leave_to_witnesses(asked->changes))
    return put_off("a fleet of one or two machines grows only by a file on one of those");
  if (asked && !asked->delay.empty()) {
    put_off(asked->delay);
    if (asked->changes.empty()) return;
    review_at_ = kEndOfTime;
  }
  if (asked && (!asked->changes.empty() || proposals_ != 0)) {
    // Whatever comes of these, the next review finds it in the record.
    for (RecordChange& change : asked->changes) {
      ++proposals_;
      const HandEdits::Line line = HandEdits::line_of(change);
      record_.propose(
          std::move(change), context_.now + kProposeFor, [this, line](const auto& outcome) {
            const bool is_made = outcome.kind == ChangeOutcome::Kind::made;
            if (is_made) by_hand_.note_made(line);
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
  has_refused_ = !asked;
  if (!asked && is_last_given_) note_if_contradicted(file_, digest_, by_hand_);
  if (asked) verdicts_.note_settled(file_);
  if (asked) by_hand_.note_all_made();
  if (const std::string entry = asked ? first_uncounted_edit(file_, record_.current()) : "";
      !entry.empty())
    context_.warn("the fleet record differs from this file about " + entry +
                  ", and stays as it is: to change it, raise its `edits`");
  // An agent that starts with such a file cannot refuse it.
  if (const Result<> listed = check_lists_all(file_, context_.fleet);
      !listed && states_small_fleet(file_))
    context_.warn(listed.error().detail +
                  ", or a backup of this machine can pass for the whole fleet");
  if (asked && is_reload_) note_taken_up();
  if (const std::string entry = first_line_of_namesake(file_, record_.current(), context_.self);
      !entry.empty())
    context_.warn(
        "this file's line about " + entry +
        " is ignored, since its `lineage` or `edits` are not those of the one that has joined: "
        "`hearsay fleet show` prints that one's line");
  file_.workers = std::vector<WorkerEntry>();
  list_moves();
  if (asked) return;
  is_behind_ = true;
  ++context_.metrics.fleet_reloads_refused;
  context_.host.log(LogLevel::error,
                    "the fleet file's changes are refused: " + asked.error().message());
}

void Steward::explain_delay(const ChangeOutcome& outcome) {
  const bool is_out_of_reach = outcome.refusal.cause == ChangeRefusal::Cause::out_of_reach;
  if (!is_pending_ || (!is_out_of_reach && outcome.kind != ChangeOutcome::Kind::unknown)) return;
  const std::string reason =
      is_out_of_reach ? outcome.refusal.reason : "too few witnesses can vote";
  const bool names_its_cure = reason.find("hearsay fleet") != std::string::npos;
  const bool is_news = names_its_cure && std::exchange(explained_, reason) != reason;
  if (!is_news && context_.now < explain_at_) return;
  explain_at_ = context_.now + 60 * kSecond;
  context_.warn("the fleet file's changes wait, since " + reason +
                (names_its_cure ? ""
                                : ": start those that are away, retire and write off any that is "
                                  "gone, or if half are, run hearsay fleet recover"));
}

void Steward::update() {
  if (is_behind_ || context_.now >= retry_at_) follow_record();
  if (is_pending_ && context_.now >= review_at_ && context_.ready() && is_record_usable() &&
      !record_.is_catching_up()) {
    review_file();
  }
}

}  // namespace hearsay
