#include "protocol/state/keeper_feed.hpp"

namespace hearsay {
namespace {

// Other machines may learn a moment later of the loss that made room for a claim.
constexpr unsigned kRepeatsOnReturn = 10;
// Tables that have heard different things can differ for good, unless claims come again.
constexpr unsigned kReviewsPerRepeat = 50;
// What a bulletin of its own costs each machine, in claims.
constexpr double kBulletinCost = 4;

constexpr unsigned kKeeps = 1;
constexpr unsigned kIsProven = 2;

KeeperClaim take_claim(const Source& source, Reader& in) {
  KeeperClaim claim{.subject = take_worker(in)};
  Keeping& kept = claim.kept;
  kept.keeper = take_worker(in);
  kept.incarnation = in.step(source.edition.epoch);
  const unsigned flags = in.byte();
  if ((flags & kKeeps) == 0) return claim;
  kept.stamp = {in.step(source.edition.epoch), in.varint()};
  kept.detail = in.varint();
  kept.since_ms = std::max<Time>(source.written_at - take_age(in), 0) / kMillisecond;
  kept.is_proven = (flags & kIsProven) != 0 ? 1 : 0;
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

KeeperClaim KeeperFeed::read(Key key) const {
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
  kept.since_ms = std::clamp<Time>(hold.at, 0, context_.now) / kMillisecond;
  return claim;
}

void KeeperFeed::touch(WorkerId keeper, WorkerId subject) {
  if (keeper == subject) return;
  const Key key{keeper, subject};
  tables_.place(read(key));
  Standing& entry = standing(key);
  if (entry.is_news != 0) return;
  entry.is_news = 1;
  news_.push_back({key, polled_at_});
}

bool KeeperFeed::put_standing(FeedKey key, Buffer& out) {
  const Keeping kept = read({key.table, key.place}).kept;
  const std::uint64_t base = context_.identity.epoch;
  out.varint(key.place);
  out.varint(kept.keeper);
  out.step(base, kept.incarnation);
  out.byte((kept.stamp.known() ? kKeeps : 0) | (kept.is_proven != 0 ? kIsProven : 0));
  if (!kept.stamp.known()) return true;
  out.step(base, kept.stamp.incarnation);
  out.varint(kept.stamp.event);
  out.varint(kept.detail);
  put_age(out, context_.now - static_cast<Time>(kept.since_ms) * kMillisecond);
  return true;
}

Time KeeperFeed::urgent_at() const {
  if (news_.empty()) return kEndOfTime;
  const Time soonest = offered_at_ + context_.policy.claims.period(tuning_.hold_gap);
  return budget_.is_ample() ? soonest : std::max(soonest, share_earned_at_);
}

void KeeperFeed::put_news(bool /*is_regular*/, Buffer& out) {
  const Time now = context_.now;
  if (news_.empty()) return;
  offered_at_ = now;
  if (!budget_.allows(now) && now < share_earned_at_) return;
  double cost = kBulletinCost;
  for (std::size_t left = tuning_.claims_at_once; left != 0 && !news_.empty(); --left) {
    ++cost;
    const Key key = news_.front().key;
    news_.pop_front();
    standing(key).is_news = 0;
    standing(key).was_claimed = 1;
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
  if (!tables_.lists(claim)) {
    tables_.place(claim);
    if (!tables_.lists(claim)) return;
    entry.repeats = kRepeatsOnReturn;
  }
  if (entry.repeats == 0 && context_.random() % kReviewsPerRepeat != 0) return;
  if (entry.repeats != 0) --entry.repeats;
  touch(key.keeper, key.subject);
}

void KeeperFeed::tick() {
  repair();
  if (context_.now < review_at_) return;
  review_at_ = context_.now + context_.tuning.state.crowded_review_gap;
  tables_.review_crowded();
  for (const auto& [keeper, subjects] : standings_) {
    for (const WorkerId subject : tables_.crowded()) {
      if (subject < subjects.size() && subjects[subject].was_claimed != 0)
        review_crowded({keeper, subject});
    }
  }
}

}  // namespace hearsay
