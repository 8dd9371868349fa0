#include "protocol/rows/row_pulls.hpp"

namespace hearsay {
namespace {

// Each further row that is asked about lets all of them grow this much older.
constexpr Time kPullAgeForEachRow = 6 * kMillisecond;

// A machine that has had to refuse a pull is asked as seldom as may be for this long. Otherwise
// chance would decide which of its rows it answers for.
constexpr Time kSparingTime = 5 * kSecond;

Budget pull_budget(const AnswerTuning& tuning) {
  return {tuning.pull_bytes_per_second, tuning.pull_bytes_per_second / 2};
}

}  // namespace

RowPulls::RowPulls(Context& context, const Roster& roster, const Sessions& sessions, Matrix& matrix,
                   Repairs& repairs, RowReports& reports, Reporter& reporter)
    : context_(context),
      roster_(roster),
      sessions_(sessions),
      matrix_(matrix),
      repairs_(repairs),
      reports_(reports),
      reporter_(reporter),
      pulling_(pull_budget(context.tuning.answers)),
      answering_(pull_budget(context.tuning.answers)) {
  repairs.serve(Topic::row, *this);
}

void RowPulls::note_interest(WorkerId worker) {
  interests_[worker].until = context_.now + context_.tuning.answers.interest_lasts;
  matrix_.pin(worker, true);
}

// The body is empty if the budget is spent, and has no row if the asker holds this version.
void RowPulls::put_repair(const Ask& ask, const Session& /*session*/, Lane& lane) {
  const std::optional<RowOwner> owner = reporter_.note_pull(ask.key);
  if (!owner) return put_owners(context_, lane.out, {});
  if (owner->version != ask.held && !answering_.allows(context_.now)) return;
  const std::size_t before = lane.out.size();
  put_owners(context_, lane.out, {&*owner, 1});
  if (owner->version == ask.held) return;
  lane.writer.write_row(reporter_.shareable_row(*owner), lane.out);
  // An answer goes to one machine, which is waiting for it, so it is shed less than reports are.
  answering_.spend(reports_.allowance().cost(lane.out.size() - before) /
                   static_cast<double>(context_.policy.claims.factor));
}

void RowPulls::take_repair(const Source& source, const Ask& ask, Lane& lane, Reader& in) {
  if (ask.key == reserved_for_) reserved_until_ = 0;
  const std::size_t size = in.rest().size();
  if (size == 0) {
    entry_for(spared_until_, source.machine) = context_.now + kSparingTime;
    return;
  }
  take_owners(context_, in, source.edition, source.written_at, owners_);
  const bool has_row = !in.empty();
  const Row* row = has_row ? take_row(context_, lane.reader, in) : nullptr;
  if (!in.ok() || has_row != (row != nullptr)) return;
  if (row == nullptr) {
    for (const RowOwner& owner : owners_) matrix_.renew(owner);
    return;
  }
  pulling_.spend_if_allowed(reports_.allowance().cost(size), context_.now);
  matrix_.store(owners_, row);
}

void RowPulls::pull(WorkerId worker) {
  const MachineId machine = roster_.machine_of(worker);
  const RowOwner held = matrix_.owner(worker);
  if (machine != context_.self) {
    // A version says nothing about another incarnation's row.
    const bool is_current = held.incarnation == roster_.life(worker).incarnation;
    return repairs_.ask(machine, {Topic::row, worker, is_current ? held.version : 0});
  }
  const std::optional<RowOwner> owner = reporter_.note_pull(worker);
  if (!owner || matrix_.renew(*owner)) return;
  const Row row = reporter_.shareable_row(*owner);
  pulling_.spend(reports_.allowance().cost(0));
  matrix_.store({&*owner, 1}, &row);
}

bool RowPulls::has_ample_room() const {
  return repairs_.room(Topic::row) > context_.tuning.answers.most_open_asks * 3 / 4;
}

void RowPulls::note_who_is_heard() {
  for (const MachineEntry& machine : context_.fleet.machines) {
    const Time heard_at = std::max(roster_.heard_at(machine.id), sessions_.heard_at(machine.id));
    just_heard_[machine.id] = std::exchange(entry_for(heard_at_, machine.id), heard_at) != heard_at;
  }
}

void RowPulls::pull_those_asked_about() {
  if (interests_.empty()) return;
  note_who_is_heard();
  const AnswerTuning& tuning = context_.tuning.answers;
  const Time age = std::clamp(std::ssize(interests_) * kPullAgeForEachRow, tuning.least_pull_age,
                              tuning.most_pull_age);
  due_.clear();
  for (auto entry = interests_.begin(); entry != interests_.end();) {
    const auto [worker, interest] = *entry;
    if (interest.until <= context_.now) {
      matrix_.pin(worker, false);
      entry = interests_.erase(entry);
      continue;
    }
    ++entry;
    const Time as_of = matrix_.owner(worker).as_of;
    if (context_.now - as_of < age || context_.now - interest.pulled_at < age / 2 ||
        roster_.life(worker).incarnation == 0 || roster_.is_retired(worker)) {
      continue;
    }
    const MachineId machine = roster_.machine_of(worker);
    if (roster_.is_heard(machine) && (context_.now >= entry_for(spared_until_, machine) ||
                                      context_.now - as_of >= tuning.most_pull_age)) {
      // By the last try too, or rows that never fit would take every turn.
      due_.emplace_back(std::max(as_of, interest.pulled_at), worker);
    }
  }
  std::ranges::make_heap(due_, std::greater{});
  // The rows of one tick come together, and must not push each other out before anyone has looked.
  const std::size_t most = std::max<std::size_t>(matrix_.capacity() / 3, 1);
  for (std::size_t turns = std::min(repairs_.room(Topic::row), most);
       turns != 0 && !due_.empty();) {
    if (!pulling_.allows(context_.now)) return;
    std::ranges::pop_heap(due_, std::greater{});
    const WorkerId worker = due_.back().second;
    due_.pop_back();
    // The oldest rows are those of machines that have just died, and an ask keeps its place until
    // it times out. So most places are only for machines that have just been heard.
    if (!just_heard_[roster_.machine_of(worker)] && !has_ample_room()) continue;
    --turns;
    interests_[worker].pulled_at = context_.now;
    pull(worker);
  }
}

// Returns whose it was, or nothing if none is missed or can be afforded.
std::optional<WorkerId> RowPulls::pull_one_missed() {
  if (matrix_.is_full() || !pulling_.allows(context_.now) || !pulling_.is_ample() ||
      !reports_.allowance().has_plenty()) {
    return std::nullopt;
  }
  std::optional<WorkerId> worker = reports_.take_missed();
  while (worker && !roster_.is_heard(roster_.machine_of(*worker))) worker = reports_.take_missed();
  if (worker) pull(*worker);
  return worker;
}

// Missed rows may each need a new session's absolute values, so only a few are under way at once.
// But one place is theirs, or a machine that keeps asking about others would never repair them.
void RowPulls::tick() {
  if (context_.now >= reserved_until_ && !context_.policy.claims.is_shed() &&
      repairs_.room(Topic::row) != 0) {
    reserved_for_ = pull_one_missed();
    if (reserved_for_ && roster_.machine_of(*reserved_for_) != context_.self)
      reserved_until_ = context_.now + context_.tuning.answers.ask_timeout;
  }
  pull_those_asked_about();
  while (has_ample_room() && pull_one_missed()) {
  }
}

}  // namespace hearsay
