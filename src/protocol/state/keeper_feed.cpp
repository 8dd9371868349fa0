#include "protocol/state/keeper_feed.hpp"

namespace hearsay {
namespace {

// Other machines may learn a moment later of the loss that made room for a claim.
constexpr unsigned kRepeatsOnReturn = 10;
// A keeper's own machine usually sees the room too, and has repeated its claim by then.
constexpr Time kRecountGap = 400 * kMillisecond;
// What a bulletin of its own costs each machine, in claims.
constexpr double kBulletinCost = 4;
// A claim that has not been vetted by then is told as it is, well before the feed would be behind.
constexpr Time kLongestVetting = 300 * kMillisecond;
// One that stays in doubt is looked up less and less often, since that asks its whole set.
constexpr Time kFirstRetryGap = 500 * kMillisecond;
constexpr Time kLastVetting = 24 * 3600 * kSecond;

constexpr unsigned kKeeps = 1;
constexpr unsigned kIsProven = 2;
constexpr unsigned kIsReached = 4;

KeeperClaim take_claim(const Source& source, Reader& in) {
  KeeperClaim claim{.subject = take_worker(in)};
  Keeping& kept = claim.kept;
  kept.keeper = take_worker(in);
  kept.incarnation = in.step(source.edition.epoch);
  const unsigned flags = in.byte();
  if ((flags & kKeeps) == 0) return claim;
  kept.stamp = {in.step(source.edition.epoch), in.varint()};
  kept.detail = in.varint();
  kept.set_since(source.written_at - take_age(in));
  kept.is_proven = (flags & kIsProven) != 0 ? 1 : 0;
  kept.is_reached = (flags & kIsReached) != 0 ? 1 : 0;
  if (!kept.stamp.known()) in.fail();
  return claim;
}

}  // namespace

KeeperFeed::Standing& KeeperFeed::standing(Key key) {
  std::vector<Standing>& all = standings_[key.keeper];
  if (key.subject >= all.size()) {
    all.reserve(context_.columns);
    all.resize(context_.columns);
  }
  return all[key.subject];
}

KeeperClaim KeeperFeed::read_hold(Key key, Time& held_at) const {
  KeeperClaim claim{key.subject, {.keeper = key.keeper}};
  const Resident* resident = residents_.find(key.keeper);
  if (resident == nullptr) return claim;
  Keeping& kept = claim.kept;
  kept.incarnation = resident->permit().incarnation;
  const Hold hold = resident->mailbox.hold(key.subject).load();
  if (hold.keeper != kept.incarnation || !hold.stamp.known()) return claim;
  kept.stamp = hold.stamp;
  kept.is_proven = hold.send_count != Hold::kUnproven ? 1 : 0;
  kept.detail = kept.is_proven != 0 ? hold.send_count : 0;
  kept.set_since(std::min(hold.at, context_.now));
  kept.is_reached = kept.is_proven != 0 || vetting_.is_reached(key.subject, kept.stamp) ? 1 : 0;
  held_at = hold.at;
  return claim;
}

// What may be told of the hold. One that is found to be in doubt is vetted from here on.
KeeperClaim KeeperFeed::read(Key key) {
  Time held_at = 0;
  KeeperClaim claim = read_hold(key, held_at);
  Standing& entry = standing(key);
  // It stays invented when the subject gets that far.
  if (entry.doubt == Doubt::invented && claim.kept.is_proven == 0) claim.kept.stamp = {};
  if (!claim.kept.stamp.known() || claim.kept.is_reached != 0) return claim;
  if (entry.doubt == Doubt::none) {
    // Nothing says for how long the claim that an earlier agent listed has been out of date.
    entry.doubt = polled_at_ != kLongAgo ? Doubt::awaited : Doubt::unsettled;
    if (entry.is_doubted)
      std::erase_if(doubted_, [&](const Doubted& one) { return one.key == key; });
    entry.is_doubted = has_new_doubts_ = true;
    doubted_.push_back({.key = key, .since = polled_at_ != kLongAgo ? polled_at_ : context_.now});
    awaited_since_ = std::min(awaited_since_, doubted_.back().since);
  }
  if (entry.doubt == Doubt::unsettled) return claim;
  if (const Keeping* last = tables_.listed(claim)) return {key.subject, *last};
  claim.kept.stamp = {};
  return claim;
}

void KeeperFeed::touch(WorkerId keeper, WorkerId subject) {
  if (keeper == subject) return;
  const Key key{keeper, subject};
  // A keeper that holds faster than it can be vetted is still awaited from its first hold.
  if (Standing& entry = standing(key); entry.doubt != Doubt::awaited) entry.doubt = Doubt::none;
  announce(key, placed_until());
}

void KeeperFeed::announce(Key key, Time since) {
  tables_.place(read(key));
  Standing& entry = standing(key);
  if (entry.is_news) return;
  entry.is_news = true;
  news_.insert(std::ranges::upper_bound(news_, since, {}, &News::since), {key, since});
}

// Returns whether it is still in doubt.
bool KeeperFeed::review_doubt(Doubted& doubted, std::span<const Vetting::Result> results,
                              std::vector<News>& changed) {
  const Key key = doubted.key;
  Standing& entry = standing(key);
  Time held_at = 0;
  const Keeping kept = read_hold(key, held_at).kept;
  const Doubt before = entry.doubt;
  if (before == Doubt::none) return false;
  const Time age = context_.now - doubted.since;
  if (age >= kLongestVetting) entry.doubt = Doubt::unsettled;
  for (const Vetting::Result& result : results) {
    if (result.subject != key.subject || result.incarnation != kept.stamp.incarnation) continue;
    if (result.asked_at < held_at) {
      doubted.ask_after_ms = 0;
      // A keeper that holds faster than it can be vetted is named with the last that was.
      if (Keeping vetted = result.kept;
          vetted.keeper == key.keeper && vetted.incarnation == kept.incarnation &&
          result.asked_at > doubted.since && entry.doubt == Doubt::awaited &&
          vetting_.is_reached(key.subject, vetted.stamp)) {
        vetted.is_reached = 1;
        tables_.place({key.subject, vetted});
        changed.push_back({key, doubted.since});
      }
    } else {
      const bool is_refuted = result.last.known() && kept.stamp > result.last;
      entry.doubt = is_refuted ? Doubt::invented : Doubt::unsettled;
    }
  }
  if (!kept.stamp.known() || kept.is_reached != 0) entry.doubt = Doubt::none;
  if (entry.doubt == Doubt::awaited) awaited_since_ = std::min(awaited_since_, doubted.since);
  const bool is_open = entry.doubt == Doubt::awaited || entry.doubt == Doubt::unsettled;
  if (is_open && age >= doubted.ask_after_ms * kMillisecond && age < kLastVetting &&
      vetting_.ask(key.subject, kept)) {
    doubted.ask_after_ms = static_cast<std::uint32_t>((2 * age + kFirstRetryGap) / kMillisecond);
  }
  if (entry.doubt != before)
    changed.push_back({key, before == Doubt::awaited ? doubted.since : polled_at_});
  return is_open;
}

void KeeperFeed::review_doubts(std::span<const Vetting::Result> results) {
  has_new_doubts_ = false;
  awaited_since_ = kEndOfTime;
  std::vector<News> changed;
  std::erase_if(doubted_, [&](Doubted& doubted) {
    const bool is_doubted = review_doubt(doubted, results, changed);
    standing(doubted.key).is_doubted = is_doubted;
    return !is_doubted;
  });
  for (const News& one : changed) announce(one.key, one.since);
}

void KeeperFeed::serve() {
  const std::span results = vetting_.take_results();
  if (has_new_doubts_ || !results.empty()) review_doubts(results);
}

bool KeeperFeed::put_standing(FeedKey key, Buffer& out) {
  const Keeping kept = read({key.table, key.place}).kept;
  const std::uint64_t base = context_.identity.epoch;
  out.varint(key.place);
  out.varint(kept.keeper);
  out.step(base, kept.incarnation);
  out.byte((kept.stamp.known() ? kKeeps : 0) | (kept.is_proven != 0 ? kIsProven : 0) |
           (kept.is_reached != 0 ? kIsReached : 0));
  if (!kept.stamp.known()) return true;
  out.step(base, kept.stamp.incarnation);
  out.varint(kept.stamp.event);
  out.varint(kept.detail);
  put_age(out, context_.now - kept.since());
  return true;
}

Time KeeperFeed::urgent_at() const {
  if (news_.empty()) return kEndOfTime;
  const Time soonest = offered_at_ + context_.policy.claims.period(tuning_.hold_gap);
  return budget_.is_ample() ? soonest : std::max(soonest, share_earned_at_);
}

void KeeperFeed::put_news(bool /*is_roll*/, Buffer& out) {
  const Time now = context_.now;
  if (news_.empty()) return;
  offered_at_ = now;
  if (!budget_.allows(now) && now < share_earned_at_) return;
  double cost = kBulletinCost;
  for (std::size_t left = tuning_.claims_at_once; left != 0 && !news_.empty(); --left) {
    ++cost;
    const Key key = news_.front().key;
    news_.pop_front();
    standing(key).is_news = false;
    standing(key).was_claimed = true;
    put_standing({key.keeper, key.subject}, out);
    log({key.keeper, key.subject});
  }
  budget_.spend(cost);
  const auto machines = static_cast<double>(context_.fleet.machines.size());
  share_earned_at_ = now + static_cast<Time>(cost * machines / tuning_.claims_per_second * kSecond);
}

void KeeperFeed::take_entries(const Source& source, Reader& in) {
  double cost = kBulletinCost;
  while (!in.empty()) {
    ++cost;
    const KeeperClaim claim = take_claim(source, in);
    if (in.ok() && context_.grow_to_hold(std::max<std::size_t>(claim.subject, claim.kept.keeper)))
      tables_.place(claim);
  }
  // Repairs cost only this machine.
  if (source.edition.sequence != 0) budget_.spend_if_allowed(cost, context_.now);
}

// A claim that a table had no room for is made again when it has.
void KeeperFeed::review_crowded(Key key) {
  const KeeperClaim claim = read(key);
  if (!claim.kept.stamp.known()) return;
  Standing& entry = standing(key);
  if (tables_.listed(claim) == nullptr) {
    tables_.place(claim);
    if (tables_.listed(claim) == nullptr) return;
    entry.repeats = kRepeatsOnReturn;
  }
  if (entry.repeats == 0) return;
  --entry.repeats;
  announce(key, placed_until());
}

void KeeperFeed::retake_from(const KeeperTables::Machines& machines) {
  if (machines.none()) return;
  for (std::size_t machine = 0; machine < machines.size(); ++machine) {
    if (machines[machine]) retake(static_cast<MachineId>(machine));
  }
}

// This machine's own claims are placed again between any two calls.
void KeeperFeed::review_recount() {
  if (is_recounting_) {
    is_recounting_ = is_retaking();
    if (!is_recounting_) tables_.end_recount();
  } else if (context_.now >= recount_at_ && roster_.as_of() == context_.now) {
    recount_at_ = context_.now + context_.policy.claims.period(kRecountGap);
    const std::optional machines = tables_.begin_recount();
    is_recounting_ = machines.has_value();
    if (machines) retake_from(*machines);
  }
}

void KeeperFeed::tick() {
  if (!doubted_.empty()) review_doubts(vetting_.take_results());
  retake_from(tables_.take_returns());
  repair();
  if (context_.now < review_at_) return;
  review_at_ = context_.now + context_.tuning.state.crowded_review_gap;
  tables_.review_crowded();
  review_recount();
  for (const auto& [keeper, subjects] : standings_) {
    for (const WorkerId subject : tables_.crowded()) {
      if (subject < subjects.size() && subjects[subject].was_claimed)
        review_crowded({keeper, subject});
    }
  }
}

}  // namespace hearsay
