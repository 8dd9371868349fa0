#include "protocol/rows/row_pulls.hpp"

namespace hearsay {
namespace {

// Each further row that is asked about lets all of them grow this much older.
constexpr Time kPullAgeForEachRow = 6 * kMillisecond;
constexpr std::size_t kListsInATick = 80;
constexpr std::size_t kListsOfAllInATick = 2;

bool is_asked(const Ask& ask) { return ask.topic == Topic::row && (ask.held & kUnasked) == 0; }

}  // namespace

RowPulls::RowPulls(Context& context, const Roster& roster, const Sessions& sessions, Matrix& matrix,
                   Repairs& repairs, RowAnswers& answers)
    : context_(context),
      roster_(roster),
      sessions_(sessions),
      matrix_(matrix),
      repairs_(repairs),
      answers_(answers) {
  repairs.serve(Topic::row, *this);
  repairs.serve(Topic::row_list, *this);
}

void RowPulls::note_interest(WorkerId worker) {
  Interest& interest = interests_[worker];
  interest.is_repeated = interest.until != 0;
  interest.until = context_.now + tuning_.interest_lasts;
  matrix_.pin(worker, true);
}

void RowPulls::put_repair(const Ask& ask, const Session& /*session*/, Lane& lane) {
  answers_.put(ask, lane);
}

void RowPulls::take_versions() {
  for (const RowOwner& owner : owners_) {
    if (const auto found = interests_.find(owner.worker); found != interests_.end())
      found->second.is_served = false;
    if (!matrix_.renew(owner) && matrix_.is_wanted(owner) && keeps_all())
      missed_.insert(owner.worker);
  }
}

void RowPulls::take_whole(const Ask& ask, Lane& lane, Reader& in) {
  const std::size_t before = in.rest().size();
  const Row* row = take_row(context_, lane.reader, in);
  if (owners_.empty()) return;
  const RowOwner& owner = owners_.front();
  was_unreadable_.resize(context_.columns);
  was_unreadable_[owner.worker] = row == nullptr;
  if (row == nullptr) return take_versions();
  const double cost = cost_of_row(context_, before - in.rest().size());
  if (is_asked(ask)) {
    budget_.spend_if_allowed(cost, context_.now);
  } else if (context_.budgets.rows.allows(context_.now)) {
    // This budget multiplies by that factor itself.
    context_.budgets.rows.spend(cost / static_cast<double>(context_.policy.rows.factor));
  }
  // No base could replace a row that has an event which only its own worker knows.
  if (const Base* base = context_.bases.current();
      base != nullptr && shares_rows(context_) && owner.own_event != 0) {
    Row& lowered = context_.scratch_row;
    if (row != &lowered) lowered = *row;
    lowered.set(owner.worker, std::min(row->get(owner.worker), base->row().get(owner.worker)));
    row = &lowered;
  }
  missed_.erase(owner.worker);
  matrix_.store({&owner, 1}, row);
}

void RowPulls::take_passed(std::uint64_t base) {
  const Bases::Kept* kept = context_.bases.find(base);
  if (kept == nullptr && base != 0) return take_versions();
  kept != nullptr ? matrix_.store_base(owners_, *kept->base) : matrix_.store(owners_, nullptr);
  for (const RowOwner& owner : owners_) {
    const auto found = interests_.find(owner.worker);
    const Time age = context_.now - matrix_.owner(owner.worker).as_of;
    if (found != interests_.end()) found->second.is_served = age < tuning_.passed_base_lasts;
  }
}

void RowPulls::take_repair(const Source& source, const Ask& ask, Lane& lane, Reader& in) {
  if (ask.topic == Topic::row && ask.key == reserved_for_) reserved_until_ = 0;
  const Time written_at = source.machine == context_.self ? context_.now : source.written_at;
  while (!in.empty()) {
    const auto form = static_cast<RowForm>(in.below(static_cast<unsigned>(RowForm::limit)));
    take_owners(context_, in, source.edition, written_at, owners_);
    const auto base = form == RowForm::passed ? in.fixed<std::uint64_t>() : 0;
    if (!in.ok()) return;
    if (form == RowForm::version) take_versions();
    if (form == RowForm::whole) take_whole(ask, lane, in);
    if (form == RowForm::passed) take_passed(base);
  }
}

bool RowPulls::can_ask(MachineId machine) const {
  return machine == context_.self ? context_.ready() : roster_.is_heard(machine);
}

bool RowPulls::has_ample_room() const {
  return repairs_.room(Topic::row) > tuning_.most_open_asks * 3 / 4;
}

void RowPulls::note_who_is_heard() {
  for (const MachineEntry& machine : context_.fleet.machines) {
    Origin& origin = entry_for(origins_, machine.id);
    const Time heard_at = std::max(roster_.heard_at(machine.id), sessions_.heard_at(machine.id));
    origin.is_just_heard = std::exchange(origin.heard_at, heard_at) != heard_at;
  }
}

void RowPulls::pull(WorkerId worker) {
  const RowOwner& held = matrix_.owner(worker);
  // A version says nothing about another incarnation's row.
  const bool is_current = held.incarnation == roster_.life(worker).incarnation;
  const std::uint64_t argument =
      (is_current ? held.version << kRowAskFlagBits : 0) |
      (interests_.contains(worker) ? 0 : kUnasked) |
      (worker < was_unreadable_.size() && was_unreadable_[worker] ? kWithoutBase : 0);
  repairs_.ask(roster_.machine_of(worker), {Topic::row, worker, argument});
}

void RowPulls::pull_those_asked_about() {
  const Time now = context_.now;
  const Time age = std::clamp(std::ssize(interests_) * kPullAgeForEachRow, tuning_.least_pull_age,
                              tuning_.most_pull_age);
  due_.clear();
  for (const auto& [worker, interest] : interests_) {
    // Whole rows would be fresher, but would only push out each other, or a base that serves many.
    if (interest.is_served && interests_.size() > matrix_.capacity()) continue;
    const Time as_of = matrix_.owner(worker).as_of;
    if (now - as_of < age || now - interest.pulled_at < age / 2 ||
        roster_.life(worker).incarnation == 0 || roster_.is_retired(worker)) {
      continue;
    }
    if (can_ask(roster_.machine_of(worker))) {
      // By the last try too, or rows that never fit would take every turn.
      due_.emplace_back(std::max(as_of, interest.pulled_at), worker);
    }
  }
  std::ranges::make_heap(due_, std::greater{});
  // The rows of one tick come together, and must not push each other out before anyone has looked.
  const std::size_t most = std::max<std::size_t>(matrix_.capacity() / 3, 1);
  for (std::size_t turns = std::min(repairs_.room(Topic::row), most);
       turns != 0 && !due_.empty() && budget_.allows(now);) {
    std::ranges::pop_heap(due_, std::greater{});
    const WorkerId worker = due_.back().second;
    due_.pop_back();
    // The oldest rows are those of machines that have just died, and an ask keeps its place until
    // it times out. So most places are only for machines that have just been heard.
    if (!entry_for(origins_, roster_.machine_of(worker)).is_just_heard && !has_ample_room())
      continue;
    --turns;
    interests_[worker].pulled_at = now;
    pull(worker);
  }
}

bool RowPulls::are_many_asked_about() const {
  return shares_rows(context_) &&
         (std::ssize(interests_) * kPullAgeForEachRow > tuning_.most_pull_age ||
          interests_.size() > matrix_.capacity());
}

void RowPulls::list_those_asked_about() {
  due_.clear();
  for (Origin& origin : origins_) {
    origin.wanted = 0;
    origin.is_due = false;
  }
  for (const auto& [worker, interest] : interests_) {
    const MachineId machine = roster_.machine_of(worker);
    if (machine >= kMaxMachines) continue;
    Origin& origin = entry_for(origins_, machine);
    origin.wanted |= bit_in_list(worker);
    const Time listed_at = origin.listed_at[kSomeRows];
    const Time gap = tuning_.least_pull_age * (interest.is_repeated ? 1 : 2);
    if (context_.now - listed_at >= gap && !std::exchange(origin.is_due, true))
      due_.emplace_back(listed_at, machine);
  }
  std::ranges::sort(due_);
  for (std::size_t turns = kListsInATick; const auto& [listed_at, index] : due_) {
    const auto machine = static_cast<MachineId>(index);
    if (list(machine, kSomeRows, origins_[machine].wanted) && --turns == 0) break;
  }
}

bool RowPulls::list(MachineId machine, WorkerId key, std::uint64_t argument) {
  if (repairs_.room(Topic::row_list) == 0 || !can_ask(machine)) return false;
  origins_[machine].listed_at[key] = context_.now;
  repairs_.ask(machine, {Topic::row_list, key, argument});
  return true;
}

void RowPulls::list_all() {
  const std::vector<MachineEntry>& machines = context_.fleet.machines;
  // Whoever asks about one row may soon ask about another.
  const Time gap = interests_.empty() ? tuning_.row_list_gap : tuning_.least_pull_age;
  for (std::size_t left = machines.size(), turns = kListsOfAllInATick; left != 0 && turns != 0;
       --left) {
    const MachineId machine = machines[++last_listed_ % machines.size()].id;
    const Time since = context_.now - entry_for(origins_, machine).listed_at[kAllRows];
    if (since < context_.policy.messages.period(gap)) continue;
    // Without the budget for rows, their versions still date those that have not changed.
    // While rows take turns, those in a list would push out the ones whose turn it is.
    const bool affords_rows = context_.budgets.rows.allows(context_.now) &&
                              !(matrix_.is_full() && interests_.size() > matrix_.capacity());
    if (list(machine, kAllRows, affords_rows ? since / kMillisecond : 0)) --turns;
  }
}

// Returns whose it was, or nothing if none is missed or can be afforded.
std::optional<WorkerId> RowPulls::pull_one_missed() {
  if (matrix_.is_full() || !context_.budgets.rows.has_plenty(context_.now)) return std::nullopt;
  while (!missed_.empty()) {
    const auto next = missed_.upper_bound(last_missed_);
    last_missed_ = missed_.extract(next != missed_.end() ? next : missed_.begin()).value();
    if (!can_ask(roster_.machine_of(last_missed_))) continue;
    pull(last_missed_);
    return last_missed_;
  }
  return std::nullopt;
}

// Missed rows may each need a new session's absolute values, so only a few are under way at once.
// But one place is theirs, or a machine that keeps asking about others would never get them.
void RowPulls::tick() {
  if (context_.now >= reserved_until_ && !context_.policy.claims.is_shed() &&
      repairs_.room(Topic::row) != 0) {
    reserved_for_ = pull_one_missed();
    if (reserved_for_) reserved_until_ = context_.now + tuning_.ask_timeout;
  }
  const auto has_lapsed = [&](const auto& entry) {
    if (entry.second.until > context_.now) return false;
    matrix_.pin(entry.first, false);
    return true;
  };
  interests_.erase(std::remove_if(interests_.begin(), interests_.end(), has_lapsed),
                   interests_.end());
  if (!interests_.empty()) note_who_is_heard();
  if (are_many_asked_about()) list_those_asked_about();
  pull_those_asked_about();
  if (keeps_all()) list_all();
  while (has_ample_room() && pull_one_missed()) {
  }
}

}  // namespace hearsay
