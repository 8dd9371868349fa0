#include "protocol/rows/row_answers.hpp"

namespace hearsay {
namespace {

// Only the first base of each such time is passed, so that few rows serve all workers.
constexpr Time kPassedBaseGap = 100 * kMillisecond;
constexpr std::size_t kTicksPerPass = 2;
constexpr std::size_t kTicksPerSweep = 40;
// News must spread twice: from a sample into a base, and from that to the worker.
constexpr Time kLongestPassing = 5 * kSecond;

// One that has left may have a successor, so its row here is not its row as of now.
bool has_row_here(const Resident* resident) {
  return resident != nullptr && resident->permit().hosted && resident->permit().incarnation != 0;
}

}  // namespace

// The base goes too: without the sample, no later one could be shown to have all that it had.
void RowAnswers::Progress::forget_samples() {
  sample.resize(0);
  passed_sample.resize(0);
  sampled = passed = {};
  base = 0;
}

RowOwner RowAnswers::dated(const Resident& resident, Moment moment) const {
  RowOwner owner = owner_of(resident);
  owner.version = row_version(context_.identity.run, moment.version);
  owner.as_of = moment.version == resident.row.version() ? absorbed_at_ : moment.at;
  return owner;
}

const Base* RowAnswers::newest_covered(TrackedRow& row) const {
  const std::span<const Bases::Kept> kept = context_.bases.all();
  for (std::size_t index = 0; index < kept.size(); ++index) {
    const Base& base = *kept[index].base;
    if (kept.front().base->cut_at - base.cut_at > kLongestPassing) break;
    const bool is_first =
        index + 1 == kept.size() ||
        kept[index + 1].base->cut_at / kPassedBaseGap != base.cut_at / kPassedBaseGap;
    if (is_first && row.covers(kept[index])) return &base;
  }
  return nullptr;
}

void RowAnswers::pass_base(Resident& resident, Progress& progress) {
  const bool waits = progress.sampled.version != progress.passed.version;
  const Base* base = waits ? newest_covered(resident.row.tracked()) : nullptr;
  if (base != nullptr && base->row().covers(progress.sample)) {
    progress.passed = progress.sampled;
    progress.base = base->rank.id;
    std::swap(progress.passed_sample, progress.sample);
  } else if (waits) {
    // A later base says more, though it is of no later moment.
    if (base != nullptr && base->rank.id != progress.base &&
        base->row().covers(progress.passed_sample))
      progress.base = base->rank.id;
    if (context_.now - progress.sampled.at < kLongestPassing) return;
  }
  if (progress.passed.version == resident.row.version()) {
    progress.passed.at = absorbed_at_;
    return;
  }
  progress.sample = resident.row.row();
  if (owner_of(resident).own_event != 0) progress.sample.set(resident.id, {});
  progress.sampled = {resident.row.version(), absorbed_at_};
  if (!context_.bases.empty_row().covers(progress.sample)) return;
  progress.passed = progress.sampled;
  progress.base = 0;
  progress.passed_sample = progress.sample;
}

void RowAnswers::tick() {
  absorbed_at_ = context_.now;
  // Whoever reads an entry checks it, so these only take memory meanwhile.
  if (!residents_.rota.has_resting() || ticks_ % kTicksPerSweep == 0) {
    std::erase_if(progress_,
                  [&](const auto& entry) { return !has_row_here(residents_.find(entry.first)); });
  }
  const std::size_t base_bytes = context_.bases.bytes(blocks_for(context_.columns));
  for (const Resident* resident : residents_.active()) {
    if (!has_row_here(resident)) continue;
    const Incarnation current = resident->permit().incarnation;
    Progress& progress = progress_.try_emplace(resident->id, context_.highs, current).first->second;
    if (progress.incarnation != current) progress = {context_.highs, current};
    if (progress.changed.version != resident->row.version())
      progress.changed = {resident->row.version(), context_.now};
    // While many workers start, samples keep highs that no row has any more.
    if (context_.highs.bytes() + base_bytes > context_.plan.reference_bytes)
      progress.forget_samples();
  }
  const bool is_any_listed = context_.now - listed_at_ < tuning_.interest_lasts;
  if (++ticks_ % kTicksPerPass == 0 && is_any_listed && shares_rows(context_)) passing_.begin();
  serve();
}

void RowAnswers::serve() {
  passing_.advance([&](Resident& resident) -> std::size_t {
    const auto found = progress_.find(resident.id);
    if (found == progress_.end() || !has_row_here(&resident) ||
        resident.permit().incarnation != found->second.incarnation ||
        context_.now - found->second.listed_at >= tuning_.interest_lasts)
      return 0;
    pass_base(resident, found->second);
    return blocks_for(context_.columns);
  });
}

bool RowAnswers::put_whole(Resident& resident, const RowOwner& owner, std::uint64_t flags,
                           Lane& lane) {
  const bool is_asked = (flags & kUnasked) == 0;
  Budget& budget = is_asked ? asked_budget_ : unasked_budget_;
  // Otherwise chance would decide which rows a starved machine answers for.
  const auto found = is_asked ? progress_.find(resident.id) : progress_.end();
  const bool is_overdue =
      found != progress_.end() && context_.now - found->second.given_at > tuning_.most_pull_age / 2;
  if (!budget.allows(context_.now) && !is_overdue) return false;
  if (found != progress_.end()) found->second.given_at = context_.now;
  const std::size_t before = lane.out.size();
  put_group(context_, lane.out, RowForm::whole, {&owner, 1});
  resident.row.write(lane.writer, (flags & kWithoutBase) == 0, lane.out);
  // A row that someone is waiting for is shed less.
  const Time relief = is_asked ? context_.policy.claims.factor : 1;
  budget.spend_if_allowed(
      cost_of_row(context_, lane.out.size() - before) / static_cast<double>(relief), context_.now);
  return true;
}

// The answer is empty only if the budget is spent.
void RowAnswers::put_one(const Ask& ask, Lane& lane) {
  Resident* resident = residents_.find(ask.key);
  if (!has_row_here(resident)) return put_group(context_, lane.out, RowForm::version, {});
  const RowOwner owner = dated(*resident, {resident->row.version()});
  if (owner.version == ask.held >> kRowAskFlagBits)
    return put_group(context_, lane.out, RowForm::version, {&owner, 1});
  put_whole(*resident, owner, ask.held, lane);
}

void RowAnswers::put_list(const Ask& ask, Lane& lane) {
  const Time now = context_.now;
  const bool is_of_all = ask.key == kAllRows;
  const std::size_t limit = lane.out.size() + tuning_.repair_page_bytes;
  std::vector<RowOwner> others;
  std::map<std::uint64_t, std::vector<RowOwner>> by_base;
  for (auto& [worker, progress] : progress_) {
    if (!is_of_all && (ask.held & bit_in_list(worker)) == 0) continue;
    Resident* resident = residents_.find(worker);
    if (!has_row_here(resident) || resident->permit().incarnation != progress.incarnation) continue;
    progress.listed_at = listed_at_ = now;
    // A machine that keeps all rows would sooner pull one than have it so old.
    if (now - progress.passed.at < (is_of_all ? tuning_.passed_base_lasts : 2 * kLongestPassing)) {
      by_base[progress.base].push_back(dated(*resident, progress.passed));
      // One that has gone quiet passes no further base. Its version spares whoever has it a pull.
      if (now - progress.passed.at >= tuning_.most_pull_age / 2 &&
          now - progress.changed.at >= tuning_.most_pull_age / 2)
        others.push_back(dated(*resident, {resident->row.version()}));
      continue;
    }
    const RowOwner owner = dated(*resident, {resident->row.version()});
    const bool is_news =
        is_of_all && std::cmp_less_equal((now - progress.changed.at) / kMillisecond, ask.held);
    if (!is_news || lane.out.size() >= limit || !put_whole(*resident, owner, kUnasked, lane))
      others.push_back(owner);
  }
  if (!others.empty()) put_group(context_, lane.out, RowForm::version, others);
  for (const auto& [base, owners] : by_base) {
    put_group(context_, lane.out, RowForm::passed, owners);
    lane.out.fixed(base);
  }
}

void RowAnswers::put(const Ask& ask, Lane& lane) {
  ask.topic == Topic::row ? put_one(ask, lane) : put_list(ask, lane);
}

}  // namespace hearsay
