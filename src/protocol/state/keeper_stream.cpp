#include "protocol/state/keeper_stream.hpp"

namespace hearsay {
namespace {

// What a bulletin of its own costs each machine, in claims.
constexpr double kBulletinCost = 4;

}  // namespace

KeeperStream::KeeperStream(Context& context, const Roster& roster, Repairs& repairs,
                           OwnClaims& claims, KeeperTables& tables)
    : Feed(context, roster, repairs, {Topic::keepers, false, &FeedTimes::keepers}),
      tuning_(context.tuning.state),
      claims_(claims),
      tables_(tables),
      budget_(tuning_.claims_per_second, tuning_.claims_per_second / 4) {}

Time KeeperStream::urgent_at() const {
  if (!claims_.has_urgent_news()) return kEndOfTime;
  const Time soonest = offered_at_ + context_.policy.claims.period(tuning_.hold_gap);
  return budget_.is_ample() ? soonest : std::max(soonest, share_earned_at_);
}

void KeeperStream::put_news(bool /*is_regular*/, Buffer& out) {
  const Time now = context_.now;
  if (!claims_.has_news()) return;
  offered_at_ = now;
  if (!budget_.allows(now) && now < share_earned_at_) return;
  double cost = kBulletinCost;
  for (std::size_t left = tuning_.claims_at_once; left != 0 && claims_.has_news(); --left, ++cost) {
    const OwnClaims::Key key = claims_.take_news();
    claims_.put(key, out);
    log({key.keeper, key.subject});
  }
  budget_.spend(cost);
  const auto machines = static_cast<double>(context_.fleet.machines.size());
  share_earned_at_ = now + static_cast<Time>(cost * machines / tuning_.claims_per_second * kSecond);
}

bool KeeperStream::put_standing(FeedKey key, Buffer& out) {
  claims_.put({key.table, key.place}, out);
  return true;
}

void KeeperStream::take_entries(const Source& source, Reader& in) {
  double cost = kBulletinCost;
  for (; !in.empty(); ++cost) {
    const KeeperClaim claim =
        OwnClaims::take(in, source.machine, source.edition.epoch, source.written_at);
    if (in.ok() && context_.grow_to_hold(claim.subject) &&
        (claim.keeper == KeeperClaim::kAgent || context_.grow_to_hold(claim.keeper))) {
      tables_.place(source.machine, claim);
    }
  }
  // Repairs cost only this machine.
  if (source.edition.sequence != 0 && budget_.allows(context_.now)) budget_.spend(cost);
}

}  // namespace hearsay
