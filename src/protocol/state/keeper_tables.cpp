#include "protocol/state/keeper_tables.hpp"

namespace hearsay {
namespace {

// Who goes first from a table that is too full: one that cannot be asked now, and last of all the
// best for each incarnation and the best outsider.
enum class Worth : std::uint8_t { away, ordinary, needed };

class Appraisal {
 public:
  Appraisal(const Roster& roster, std::span<const Keeping> table, MachineId home)
      : roster_(roster),
        table_(table),
        outsider_(find_outsider(
            table, home, [&](const Keeping& one) { return roster.machine_of(one.keeper); })) {}

  [[nodiscard]] Worth worth(std::size_t place) const {
    if (!roster_.is_alive(table_[place].keeper, table_[place].incarnation)) return Worth::away;
    const bool leads =
        place == 0 || table_[place - 1].stamp.incarnation != table_[place].stamp.incarnation;
    return leads || place == outsider_ ? Worth::needed : Worth::ordinary;
  }
  [[nodiscard]] std::size_t first_to_go() const {
    std::size_t loser = 0;
    for (std::size_t place = 1; place < table_.size(); ++place) {
      if (worth(place) <= worth(loser)) loser = place;
    }
    return loser;
  }

 private:
  const Roster& roster_;
  std::span<const Keeping> table_;
  std::size_t outsider_;
};

}  // namespace

void KeeperTables::grow() {
  away_.grow(context_.columns);
  is_short_.resize(context_.columns);
  for (std::size_t subject = is_crowded_.size(); subject < context_.columns; ++subject) {
    Seqlock<KeeperTable>& table = context_.view.keepers(subject);
    if (table.torn()) table.edit([](KeeperTable& all) { all = {}; });
    is_crowded_.push_back(table.peek().left_out.known() || table.peek().left_out_before.known());
    if (is_crowded_.back()) crowded_.push_back(static_cast<WorkerId>(subject));
  }
}

// A claim can overtake the news of its keeper's start, so one from a later incarnation stands.
bool KeeperTables::has_ended(const Keeping& held) const {
  const LifeRecord& life = roster_.life(held.keeper);
  return held.incarnation < life.incarnation ||
         (held.incarnation == life.incarnation && life.phase != Phase::running);
}

// Claims of this machine's workers are not set aside: `KeeperFeed` must see them return.
void KeeperTables::set_aside(WorkerId subject, const Keeping& held) {
  if (!held.stamp.known() || roster_.machine_of(held.keeper) == context_.self) return;
  if (subject >= spares_.size()) {
    if (!context_.plan.has_subject_notes) return;
    spares_.reserve(context_.columns);
    spares_.resize(context_.columns);
  }
  Keeping& worst = *std::ranges::max_element(spares_[subject], &Keeping::beats);
  if (held.beats(worst)) worst = held;
}

void KeeperTables::bring_back(WorkerId subject) {
  const auto is_free = [&](const Keeping& one) { return !one.stamp.known() || has_ended(one); };
  while (subject < spares_.size() &&
         std::ranges::any_of(context_.view.keepers(subject).peek().ranked, is_free)) {
    Keeping& best = *std::ranges::min_element(spares_[subject], &Keeping::beats);
    if (!best.stamp.known()) return;
    place({subject, std::exchange(best, {})});
  }
}

void KeeperTables::place(const KeeperClaim& claim) {
  const auto is_over = [&](const Keeping& held) {
    return held.stamp.known() && (has_ended(held) || (held.keeper == claim.kept.keeper &&
                                                      held.incarnation <= claim.kept.incarnation));
  };
  if (claim.subject < spares_.size())
    std::ranges::replace_if(spares_[claim.subject], is_over, Keeping{});
  Seqlock<KeeperTable>& table = context_.view.keepers(claim.subject);
  scratch_.clear();
  for (const Keeping& held : table.peek().ranked) {
    if (!held.stamp.known() || has_ended(held)) continue;
    if (held.keeper != claim.kept.keeper) scratch_.push_back(held);
    // The worker has moved, and this is its old machine's word.
    if (held.keeper == claim.kept.keeper && held.incarnation > claim.kept.incarnation) return;
  }
  if (claim.kept.stamp.known() && !has_ended(claim.kept)) {
    const auto is_beaten = [&](const Keeping& one) { return claim.kept.beats(one); };
    scratch_.insert(std::ranges::find_if(scratch_, is_beaten), claim.kept);
  }
  const Stamp left_out =
      scratch_.size() > KeeperTable::kCapacity ? drop_one(claim.subject) : Stamp{};
  table.edit([&](KeeperTable& all) {
    std::fill(std::ranges::copy(scratch_, all.ranked.begin()).out, all.ranked.end(), Keeping{});
    if (left_out.known()) all.leave_out(left_out);
  });
}

// From `scratch_`. Returns its stamp if an answer could name it.
Stamp KeeperTables::drop_one(WorkerId subject) {
  const Appraisal appraisal(roster_, scratch_, placement_.home_of(subject));
  const std::size_t place = appraisal.first_to_go();
  const bool is_away = appraisal.worth(place) == Worth::away;
  const Keeping loser = scratch_[place];
  scratch_.erase(scratch_.begin() + static_cast<std::ptrdiff_t>(place));
  set_aside(subject, loser);
  if (!is_crowded_[subject]) crowded_.push_back(subject);
  is_crowded_[subject] = true;
  if (is_away) {
    away_.add(loser.keeper);
    return {};
  }
  lacked_[roster_.machine_of(loser.keeper)] = true;
  return loser.stamp;
}

void KeeperTables::review_crowded() {
  for (const WorkerId subject : crowded_) bring_back(subject);
}

KeeperTables::Machines KeeperTables::take_returns() {
  Machines machines;
  if (std::exchange(roster_version_, roster_.version()) == roster_.version()) return machines;
  for (std::size_t word = 0; word < away_.blocks(); ++word) {
    away_.drain(word, [&](WorkerId keeper) {
      if (!roster_.is_alive(keeper, roster_.life(keeper).incarnation)) return away_.add(keeper);
      machines[roster_.machine_of(keeper)] = true;
    });
  }
  return machines;
}

// Whether a claim that was left out would have a place now, if it still stands.
bool KeeperTables::is_short(WorkerId subject) const {
  const KeeperTable& table = context_.view.keepers(subject).peek();
  if (table.left_out_before.known()) return true;
  if (!table.left_out.known()) return false;
  const Appraisal appraisal(roster_, table.ranked, placement_.home_of(subject));
  const std::size_t place = appraisal.first_to_go();
  if (appraisal.worth(place) != Worth::ordinary) return appraisal.worth(place) == Worth::away;
  const auto would_lead = [&](Stamp stamp) {
    return stamp.known() && std::ranges::none_of(table.ranked, [&](const Keeping& one) {
             return one.stamp.incarnation == stamp.incarnation && one.stamp >= stamp;
           });
  };
  return table.ranked[place].stamp < table.left_out || would_lead(table.left_out) ||
         would_lead(table.left_out_earlier);
}

std::optional<KeeperTables::Machines> KeeperTables::begin_recount() {
  bool has_begun = false;
  for (const WorkerId subject : crowded_) {
    const bool was_short = is_short_[subject];
    is_short_[subject] = is_short(subject);
    if (!was_short || !is_short_[subject]) continue;
    has_begun = true;
    is_short_[subject] = false;
    context_.view.keepers(subject).edit([](KeeperTable& all) {
      all.left_out_before = std::max(all.left_out_before, std::exchange(all.left_out, {}));
      all.left_out_earlier = {};
    });
  }
  return has_begun ? std::optional(std::exchange(lacked_, {})) : std::nullopt;
}

void KeeperTables::end_recount() {
  for (const WorkerId subject : crowded_) {
    Seqlock<KeeperTable>& table = context_.view.keepers(subject);
    if (table.peek().left_out_before.known())
      table.edit([](KeeperTable& all) { all.left_out_before = {}; });
  }
}

const Keeping* KeeperTables::listed(const KeeperClaim& claim) const {
  for (const Keeping& one : context_.view.keepers(claim.subject).peek().ranked) {
    if (one.stamp.known() && one.keeper == claim.kept.keeper &&
        one.incarnation == claim.kept.incarnation) {
      return &one;
    }
  }
  return nullptr;
}

}  // namespace hearsay
