// The feed of what workers claim to keep. Its keys are a keeper and a subject, and a claim replaces
// the last.
//
// What is claimed is read from the mailbox when it is sent, so a claim that changes faster than it
// can be announced costs nothing more.
#pragma once

#include "protocol/gossip/feed.hpp"
#include "protocol/residents/residents.hpp"
#include "protocol/state/keeper_tables.hpp"

namespace hearsay {

class KeeperFeed final : public Feed {
 public:
  KeeperFeed(Context& context, const Residents& residents, const Roster& roster, Repairs& repairs,
             KeeperTables& tables)
      : Feed(context, roster, repairs, {Topic::keepers, false, &FeedTimes::keepers}),
        residents_(residents),
        tables_(tables) {}

  // What that worker of this machine keeps of the subject has changed.
  void touch(WorkerId keeper, WorkerId subject);
  // Every changed hold has been touched. Bulletins also leave between polls, and vouch only so far.
  void note_polled() { polled_at_ = context_.now; }
  void tick();
  [[nodiscard]] Time urgent_at() const override;

 private:
  struct Key {
    WorkerId keeper = 0;
    WorkerId subject = 0;
  };
  struct News {
    Key key;
    Time since = 0;  // It changed no earlier.
  };
  struct Standing {
    std::uint8_t was_claimed : 1 = 0;
    std::uint8_t is_news : 1 = 0;
    std::uint8_t repeats : 6 = 0;  // Left of those that follow a return to a crowded table.
  };

  void put_news(bool is_regular, Buffer& out) override;
  [[nodiscard]] Time told_until() const override {
    return news_.empty() ? polled_at_ : news_.front().since;
  }
  [[nodiscard]] Time placed_until() const override { return polled_at_; }
  bool put_standing(FeedKey key, Buffer& out) override;
  void take_entries(const Source& source, Reader& in) override;

  Standing& standing(Key key);
  [[nodiscard]] KeeperClaim read(Key key) const;
  void review_crowded(Key key);

  const StateTuning& tuning_ = context_.tuning.state;
  const Residents& residents_;
  KeeperTables& tables_;
  std::map<WorkerId, std::vector<Standing>> standings_;  // By keeper, then by subject.
  std::deque<News> news_;
  // Of claims, this machine's and all others'.
  Budget budget_{tuning_.claims_per_second, tuning_.claims_per_second / 4};
  Time offered_at_ = 0;
  Time share_earned_at_ = 0;  // When an equal share of the budget will have paid for the last news.
  Time polled_at_ = kLongAgo;  // Every hold before this has been noticed.
  Time review_at_ = 0;
};

}  // namespace hearsay
