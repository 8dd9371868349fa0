#include "protocol/rows/reporter.hpp"

namespace hearsay {
namespace {

using Form = RowReport::Form;

constexpr Time kTicksPerCut = 8;
constexpr unsigned kBusyCuts = 3;
constexpr Time kPassingTime = 900 * kMillisecond;
// By then a report has most likely reached every machine that it will.
constexpr Time kReportSpread = 300 * kMillisecond;
constexpr double kLongestDebt = 30;  // In seconds.
// A little longer than the longest interval of events, in each of which a busy row changes.
constexpr Time kDrySpell = 450 * kMillisecond;
// About this many machines begin to offer landmarks in one cut.
constexpr std::size_t kNewSources = 8;
constexpr unsigned kMostDryCuts = 2;
constexpr std::size_t kMostChangedHighs = 8;

// Returns in how many blocks they differed.
std::size_t take_highs(std::vector<HighsRef>& highs, const Row& row) {
  std::size_t changed = 0;
  highs.resize(row.blocks());
  for (std::size_t block = 0; block < row.blocks(); ++block) {
    if (highs[block] == row.highs(block)) continue;
    highs[block] = row.highs(block);
    ++changed;
  }
  return changed;
}

}  // namespace

void Reporter::Sample::take(const Resident& resident, Time now) {
  row = resident.row.row();
  if (owner_of(resident).own_event != 0) row.set(resident.id, {});
  taken = {resident.row.version(), now};
}

bool Reporter::uses_landmarks() const { return context_.columns > tuning_.most_columns_unshared; }

bool Reporter::is_source(const Progress& progress) const {
  return progress.offered_at > progress.served_at &&
         context_.now - progress.offered_at < stretched(kSecond);
}

// Busy workers that no landmark serves offer their own, until one of a lower id does.
bool Reporter::should_offer(const Resident& resident, Progress& progress) {
  // If none has come at all, their source has most likely gone.
  const bool is_dry = !reports_.landmarks().has_any_within(stretched(kDrySpell));
  const bool stands = progress.changing_for >= kBusyCuts &&
                      (is_dry || context_.now - progress.served_at > stretched(kSecond));
  // The odds suit a fleet in which all are busy. While nobody comes forward, few are.
  const std::size_t chances = kNewSources << 2 * (is_dry ? progress.dry_cuts : 0);
  progress.dry_cuts = stands && is_dry ? std::min(progress.dry_cuts + 1, kMostDryCuts) : 0;
  if (!uses_landmarks() || !(stands || is_source(progress))) return false;
  // A lost source must be replaced at once, so idle workers here do not lengthen the odds then.
  const std::size_t rivals = is_dry ? std::max<std::size_t>(busy_, 1) : residents_.size();
  const std::size_t odds = context_.fleet.machines.size() * rivals;
  return (is_source(progress) || context_.random() % odds < chances) &&
         reports_.landmarks().has_room_for(resident.id) && reports_.allowance().allows_landmark();
}

bool Reporter::is_due(const Resident& resident, const Progress& progress) {
  const Time behind = context_.now - std::max(progress.reported_at, progress.previewed_at);
  // A whole report ends the wait for a landmark, so a busy worker must get time to pass one.
  if (context_.now < progress.popular_until &&
      (progress.changing_for < kBusyCuts || behind > kPassingTime))
    return true;
  if (progress.filling) return behind > tuning_.row_lag_limit_while_filling;
  return !uses_landmarks() || progress.incarnation != resident.permit().incarnation ||
         behind > tuning_.row_lag_limit ||
         (behind > tuning_.row_lag_limit_while_rare && progress.changing_for < kBusyCuts &&
          reports_.allowance().are_rare());
}

void Reporter::join(Form form, const Landmark* landmark, const RowOwner& owner) {
  const std::uint64_t name = landmark != nullptr ? landmark->name : 0;
  auto report = std::ranges::find_if(
      joint_, [&](const RowReport& other) { return other.form == form && other.landmark == name; });
  if (report == joint_.end())
    report = joint_.insert(report, {form, {}, landmark != nullptr ? landmark->row : nullptr, name});
  report->owners.push_back(owner);
}

RowOwner Reporter::dated(const Resident& resident, std::uint64_t changes, Time as_of) const {
  RowOwner owner = owner_of(resident);
  owner.version = row_version(context_.identity.run, changes);
  owner.as_of = as_of;
  return owner;
}

RowOwner Reporter::note_reported(const Resident& resident, Progress& progress,
                                 Sample::Moment covered) const {
  progress.incarnation = resident.permit().incarnation;
  progress.reported_version = covered.version;
  progress.list_at = progress.reported_at + stretched(tuning_.missed_row_age);
  progress.reported_at = covered.at;
  progress.sent_at = context_.now;
  return dated(resident, covered.version, covered.at);
}

std::optional<RowOwner> Reporter::note_pull(WorkerId worker) {
  const Resident* resident = residents_.find(worker);
  if (resident == nullptr || resident->permit().incarnation == 0 || !resident->permit().hosted)
    return std::nullopt;
  if (const auto found = progress_.find(worker); found != progress_.end()) ++found->second.pulls;
  return dated(*resident, resident->row.version(), absorbed_at_);
}

Row Reporter::shareable_row(const RowOwner& owner) const {
  const Resident& resident = *residents_.find(owner.worker);
  Row row = resident.row.row();
  if (uses_landmarks() && owner.own_event != 0) {
    // The tables lag while previews are made, but others then soon learn whatever has left.
    const Trail& trail = resident.ordinary.trail;
    const Stamp learnt =
        trail.is_previewed ? trail.stamp : context_.view.lead(owner.worker).peek().best;
    row.set(owner.worker, std::min(row.get(owner.worker), learnt));
  }
  return row;
}

// Reports the worker without its row if that can be done, and says whether it did.
bool Reporter::pass_landmark(const Resident& resident, Progress& progress) {
  Sample& sample = progress.sample;
  if (sample.taken.version != 0) {
    const std::size_t limit = is_source(progress) ? resident.id : kMaxWorkers;
    // All machines are told now and then, and when the row has stopped changing.
    const bool is_for_all = !has_previews(context_) ||
                            progress.incarnation != resident.permit().incarnation ||
                            sample.taken.version == resident.row.version() ||
                            is_new_period(progress.sent_at, context_.now,
                                          stretched(tuning_.report_gap_for_all), context_.self);
    const Time spread_time =
        is_for_all ? stretched(tuning_.landmark_spread_time) : tuning_.preview_spread_time;
    if (const Landmark* found =
            reports_.landmarks().between(sample.row, resident.row.row(), limit, spread_time)) {
      if (is_for_all) {
        join(Form::passed_landmark, found, note_reported(resident, progress, sample.taken));
      } else {
        join(Form::preview, found, dated(resident, sample.taken.version, sample.taken.at));
        progress.previewed_at = sample.taken.at;
      }
      progress.served_at = context_.now;
      sample.take(resident, context_.now);
      return true;
    }
    if (context_.now - sample.taken.at < 2 * tuning_.row_lag_limit) return false;
  }
  sample.take(resident, context_.now);
  if (!Row(context_.highs).covers(sample.row)) return false;
  join(Form::no_row, nullptr, note_reported(resident, progress, sample.taken));
  sample.taken = {};
  return true;
}

double Reporter::report_whole(const Resident& resident, Progress& progress, Form form) {
  const RowOwner owner = note_reported(resident, progress, {resident.row.version(), absorbed_at_});
  // A source keeps its sample, to find out whether another's landmarks would serve it.
  if (form == Form::landmark) {
    progress.offered_at = context_.now;
  } else {
    progress.sample.taken = {};
  }
  return reports_.publish({form, {owner}, std::make_shared<const Row>(shareable_row(owner))});
}

void Reporter::cut() {
  cut_at_ = context_.now;
  due_.clear();
  // One that has left may have a successor, so its row here is not its row as of now.
  std::erase_if(progress_, [&](const auto& entry) {
    const Resident* resident = residents_.find(entry.first);
    return resident == nullptr || !resident->permit().hosted;
  });
  busy_ = static_cast<std::size_t>(std::ranges::count_if(
      progress_, [](const auto& entry) { return entry.second.changing_for != 0; }));
  for (const auto& resident : residents_) {
    if (!resident->permit().hosted) continue;
    if (resident->permit().incarnation == 0) continue;
    Progress& progress =
        progress_.try_emplace(resident->id, context_.highs, context_.now).first->second;
    const std::uint64_t version = resident->row.version();
    progress.changing_for =
        std::exchange(progress.row_version, version) != version ? progress.changing_for + 1 : 0;
    progress.filling =
        uses_landmarks() && take_highs(progress.highs, resident->row.row()) > kMostChangedHighs;
    if (progress.filling) filled_at_ = context_.now;
    if (progress.incarnation == resident->permit().incarnation &&
        progress.reported_version == version) {
      progress.reported_at = context_.now;
      if (!is_source(progress)) progress.sample.taken = {};
      continue;
    }
    if (uses_landmarks() && pass_landmark(*resident, progress)) continue;
    // Rows are dearest while they fill, and every machine's are due at once.
    if (context_.policy.rows.is_shed() && context_.now - filled_at_ < stretched(kSecond) &&
        context_.now - progress.reported_at <
            context_.policy.claims.period(tuning_.row_lag_limit_while_filling)) {
      continue;
    }
    if (should_offer(*resident, progress)) {
      report_whole(*resident, progress, Form::landmark);
    } else if (is_due(*resident, progress)) {
      due_.push_back(resident->id);
    }
  }
  for (RowReport& report : joint_) reports_.publish(std::move(report));
  joint_.clear();
  std::ranges::sort(due_, std::greater{}, [&](WorkerId worker) {
    return std::pair(progress_.at(worker).reported_at, worker);
  });
}

void Reporter::update() {
  if (context_.now < next_due()) return;
  send_at_ = context_.now + context_.policy.claims.period(kMillisecond);
  for (std::size_t cells = 0; !due_.empty() && cells < context_.tuning.answers.row_cells_per_turn;
       cells += context_.columns) {
    RowAllowance& allowance = reports_.allowance();
    // A machine may have more than its share while others leave theirs unused.
    const bool within_share = share_.allows(context_.now);
    if (!(within_share ? allowance.allows_row() : allowance.has_plenty())) return due_.clear();
    const Resident* resident = residents_.find(due_.back());
    due_.pop_back();
    if (resident == nullptr) continue;
    const double cost = report_whole(*resident, progress_.at(resident->id), Form::row);
    if (!within_share) continue;
    const double scale =
        static_cast<double>(context_.fleet.workers.size()) / static_cast<double>(residents_.size());
    share_.spend(std::min(cost * scale, kLongestDebt * allowance.bytes_per_second()));
  }
}

bool Reporter::is_any_to_list() const {
  return std::ranges::any_of(progress_, [&](const auto& entry) {
    return context_.now >= entry.second.list_at && is_previewed(entry.second);
  });
}

// A row that has changed since its last report is listed as that report had it, unless it is busy
// enough to be reported again in time.
void Reporter::take_inventory() {
  const Time gap = stretched(tuning_.inventory_gap);
  inventory_at_ = context_.now + gap - kTicksPerCut * kTick / 2;
  std::vector<RowOwner> owners;
  for (auto& [worker, progress] : progress_) {
    if (std::exchange(progress.pulls, 0) * kSecond > tuning_.pulls_worth_a_report * gap)
      progress.popular_until = context_.now + tuning_.interest_lasts;
    const Resident& resident = *residents_.find(worker);
    const bool can_wait = is_previewed(progress) && context_.now < progress.list_at &&
                          progress.reported_version != resident.row.version();
    if (can_wait || context_.now - progress.sent_at <= stretched(kReportSpread)) continue;
    progress.list_at = kEndOfTime;
    if (progress.incarnation == resident.permit().incarnation)
      owners.push_back(dated(resident, progress.reported_version, progress.reported_at));
  }
  if (!owners.empty()) reports_.publish_inventory(owners);
}

// Machines cut at different ticks, so that none gets all their reports at once.
void Reporter::tick() {
  absorbed_at_ = context_.now;
  // Previews cost other machines little, so a shortage of CPU need not delay them.
  const Time period = has_previews(context_) ? kTicksPerCut : stretched(kTicksPerCut);
  const Time since = (context_.now - cut_at_) / kTick;
  const bool is_turn = (context_.fleet_time() / kTick + context_.self) % period == 0;
  if (since <= (is_turn ? period / 2 : period + period / 2)) return;
  cut();
  if (context_.now >= inventory_at_ || is_any_to_list()) take_inventory();
}

}  // namespace hearsay
