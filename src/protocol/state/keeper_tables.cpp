#include "protocol/state/keeper_tables.hpp"

namespace hearsay {
namespace {

// For the keepers that a table left out to see that there is room, and to be heard.
constexpr Time kRefillTime = 3 * kSecond / 2;

// Adds to a table that is in order, and returns any keeper that this leaves out. The first to go is
// one that cannot be asked now. The best for each incarnation and the best outsider go last.
template <class IsLive, class MachineOf>
Keeping insert_keeping(std::vector<Keeping>& table, std::size_t capacity, const Keeping& fresh,
                       MachineId home, IsLive is_live, MachineOf machine_of) {
  table.reserve(table.size() + 1);
  table.insert(std::ranges::find_if(table, [&](const Keeping& one) { return fresh.beats(one); }),
               fresh);
  if (table.size() <= capacity) return {};
  const std::size_t outsider = find_outsider(table, home, machine_of);
  const auto worth = [&](std::size_t place) {
    if (!is_live(table[place])) return 0;
    const bool leads =
        place == 0 || table[place - 1].stamp.incarnation != table[place].stamp.incarnation;
    return leads || place == outsider ? 2 : 1;
  };
  std::size_t loser = 0;
  for (std::size_t place = 1; place < table.size(); ++place) {
    if (worth(place) <= worth(loser)) loser = place;
  }
  const Keeping left_out = table[loser];
  table.erase(table.begin() + static_cast<std::ptrdiff_t>(loser));
  return left_out;
}

}  // namespace

void KeeperTables::grow() {
  for (std::size_t subject = is_crowded_.size(); subject < context_.columns; ++subject) {
    Seqlock<KeeperTable>& table = context_.view.keepers(subject);
    if (table.torn()) table.edit([](KeeperTable& all) { all = {}; });
    is_crowded_.push_back(table.peek().left_out.known());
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
  Stamp left_out;
  if (claim.kept.stamp.known() && !has_ended(claim.kept)) {
    const Keeping loser = insert_keeping(
        scratch_, KeeperTable::kCapacity, claim.kept, placement_.home_of(claim.subject),
        [&](const Keeping& one) { return roster_.is_alive(one.keeper, one.incarnation); },
        [&](const Keeping& one) { return roster_.machine_of(one.keeper); });
    left_out = loser.stamp;
    set_aside(claim.subject, loser);
    if (left_out.known() && !is_crowded_[claim.subject]) {
      is_crowded_[claim.subject] = true;
      crowded_.push_back(claim.subject);
    }
  }
  table.edit([&](KeeperTable& all) {
    std::fill(std::ranges::copy(scratch_, all.ranked.begin()).out, all.ranked.end(), Keeping{});
    if (!left_out.known()) return;
    all.left_out = std::max(left_out, context_.now < all.crowded_until ? all.left_out : Stamp{});
    all.crowded_until = context_.now + kRefillTime;
  });
}

// The wait for a refill begins only once the table is worse than what it left out.
void KeeperTables::review_crowded() {
  for (const WorkerId subject : crowded_) {
    bring_back(subject);
    Seqlock<KeeperTable>& table = context_.view.keepers(subject);
    const auto is_good_enough = [&](const Keeping& one) {
      return one.stamp >= table.peek().left_out && roster_.is_alive(one.keeper, one.incarnation);
    };
    if (std::ranges::any_of(table.peek().ranked, is_good_enough))
      table.edit([&](KeeperTable& all) { all.crowded_until = context_.now + kRefillTime; });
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
