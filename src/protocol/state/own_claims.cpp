#include "protocol/state/own_claims.hpp"

namespace hearsay {
namespace {

// Other machines may learn a moment later of the loss that made room for a claim.
constexpr unsigned kRepeatsOnReturn = 10;
// Tables that have heard different things can differ for good, unless claims come again.
constexpr unsigned kReviewsPerRepeat = 50;

}  // namespace

OwnClaims::Standing& OwnClaims::standing(Key key) {
  std::vector<Standing>& all = standings_[key.keeper];
  if (key.subject >= all.size()) {
    all.reserve(context_.columns);
    all.resize(context_.columns);
  }
  return all[key.subject];
}

KeeperClaim OwnClaims::read(Key key) const {
  KeeperClaim claim{.keeper = key.keeper, .subject = key.subject};
  const auto add = [&](Stamp stamp, std::uint64_t detail, WorkerId keeper, Time since) {
    const auto since_ms = std::clamp<Time>(since, 0, context_.now) / kMillisecond;
    claim.kept.push(
        {stamp, claim.incarnation, detail, keeper, static_cast<std::uint64_t>(since_ms)});
  };
  if (const Resident* resident = residents_.find(key.keeper)) {
    claim.incarnation = resident->grant().incarnation;
    const Hold hold = resident->mailbox.hold(key.subject).load();
    if (hold.keeper == claim.incarnation && hold.stamp.known()) {
      const bool is_proven = hold.send_count != Hold::kUnproven;
      add(hold.stamp, is_proven ? hold.send_count : 0, key.keeper, hold.at);
      claim.kept.items[0].is_proven = is_proven ? 1 : 0;
    }
  }
  return claim;
}

void OwnClaims::touch(WorkerId keeper, WorkerId subject) {
  if (keeper == subject) return;
  const Key key{keeper, subject};
  tables_.place(context_.self, read(key));
  Standing& entry = standing(key);
  if (entry.is_news != 0) return;
  entry.is_news = 1;
  news_.push_back({key, ticked_at_});
  urgent_ += keeper != KeeperClaim::kAgent ? 1 : 0;
}

void OwnClaims::put(Key key, Buffer& out) const {
  const KeeperClaim claim = read(key);
  const std::uint64_t base = context_.identity.epoch;
  out.varint(key.subject);
  const bool is_worker = key.keeper != KeeperClaim::kAgent;
  out.byte(claim.kept.count << 2 | claim.kept.items[0].is_proven << 1 | (is_worker ? 1U : 0U));
  if (is_worker) {
    out.varint(key.keeper);
    out.step(base, claim.incarnation);
  }
  for (const Keeping& kept : claim.kept.span()) {
    out.step(base, kept.stamp.incarnation);
    out.varint(kept.stamp.event);
    out.varint(kept.detail);
    put_age(out, context_.now - static_cast<Time>(kept.since_ms) * kMillisecond);
  }
}

KeeperClaim OwnClaims::take(Reader& in, MachineId origin, std::uint64_t epoch, Time written_at) {
  KeeperClaim claim{.subject = take_worker(in)};
  const unsigned bits = in.byte();
  const bool is_worker = (bits & 1) != 0;
  if (bits >> 2 > (is_worker ? 1 : kKeptIncarnations)) in.fail();
  if (is_worker) {
    claim.keeper = take_worker(in);
    claim.incarnation = in.step(epoch);
  }
  for (unsigned left = bits >> 2; left != 0 && in.ok(); --left) {
    Keeping kept{.stamp = {in.step(epoch), in.varint()},
                 .incarnation = claim.incarnation,
                 .detail = in.varint(),
                 .keeper = is_worker ? claim.keeper : origin};
    kept.since_ms = std::max<Time>(written_at - take_age(in), 0) / kMillisecond;
    kept.is_proven = bits >> 1 & 1;
    if (!kept.stamp.known()) in.fail();
    claim.kept.push(kept);
  }
  return claim;
}

OwnClaims::Key OwnClaims::take_news() {
  const Key key = news_.front().key;
  news_.pop_front();
  urgent_ -= key.keeper != KeeperClaim::kAgent ? 1 : 0;
  Standing& entry = standing(key);
  entry.is_news = 0;
  entry.was_claimed = 1;
  return key;
}

// A claim that a table had no room for is made again when it has.
void OwnClaims::review_crowded(Key key) {
  const KeeperClaim claim = read(key);
  if (claim.kept.count == 0) return;
  Standing& entry = standing(key);
  if (!tables_.lists(claim)) {
    tables_.place(context_.self, claim);
    if (!tables_.lists(claim)) return;
    entry.repeats = kRepeatsOnReturn;
  }
  if (entry.repeats == 0 && context_.random() % kReviewsPerRepeat != 0) return;
  if (entry.repeats != 0) --entry.repeats;
  touch(key.keeper, key.subject);
}

void OwnClaims::tick() {
  ticked_at_ = context_.now;
  if (context_.now < review_at_) return;
  review_at_ = context_.now + context_.tuning.state.crowded_review_gap;
  tables_.review_crowded();
  for (const auto& [keeper, subjects] : standings_) {
    if (keeper == KeeperClaim::kAgent) continue;
    for (const WorkerId subject : tables_.crowded()) {
      if (subject < subjects.size() && subjects[subject].was_claimed != 0)
        review_crowded({keeper, subject});
    }
  }
}

}  // namespace hearsay
