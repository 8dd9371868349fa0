// The feed of keepers' claims. Its keys are a keeper and a subject, and a claim replaces the last.
#pragma once

#include "protocol/gossip/feed.hpp"
#include "protocol/state/own_claims.hpp"

namespace hearsay {

class KeeperStream final : public Feed {
 public:
  KeeperStream(Context& context, const Roster& roster, Repairs& repairs, OwnClaims& claims,
               KeeperTables& tables);

  [[nodiscard]] Time urgent_at() const override;

 private:
  void put_news(bool is_regular, Buffer& out) override;
  [[nodiscard]] Time told_until() const override { return claims_.told_until(); }
  bool put_standing(FeedKey key, Buffer& out) override;
  void take_entries(const Source& source, Reader& in) override;

  const StateTuning& tuning_;
  OwnClaims& claims_;
  KeeperTables& tables_;
  Budget budget_;  // Of claims, this machine's and all others'.
  Time offered_at_ = 0;
  Time share_earned_at_ = 0;  // When an equal share of the budget will have paid for the last news.
};

}  // namespace hearsay
