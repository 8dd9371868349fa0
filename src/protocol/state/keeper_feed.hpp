// The feed of what workers claim to keep. Its keys are a keeper and a subject, and a claim replaces
// the last.
//
// What is claimed is read from the mailbox when it is sent, so a claim that changes faster than it
// can be announced costs nothing more. A stamp that the keeper does not know is vetted first, and
// its last claim stands for that moment.
#pragma once

#include "protocol/gossip/feed.hpp"
#include "protocol/residents/residents.hpp"
#include "protocol/state/keeper_tables.hpp"
#include "protocol/state/vetting.hpp"

namespace hearsay {

class KeeperFeed final : public Feed {
 public:
  KeeperFeed(Context& context, const Residents& residents, const Roster& roster, Repairs& repairs,
             KeeperTables& tables, Vetting& vetting)
      : Feed(context, roster, repairs,
             {.topic = Topic::keepers, .shown = &FeedTimes::keepers, .has_recaps = true}),
        residents_(residents),
        tables_(tables),
        vetting_(vetting) {}

  // What that worker of this machine keeps of the subject has changed.
  void touch(WorkerId keeper, WorkerId subject);
  // Every changed hold has been touched. Bulletins also leave between polls, and vouch only so far.
  void note_polled() { polled_at_ = context_.now; }
  // Call each turn, and `tick` each tick.
  void serve();
  void tick();
  [[nodiscard]] Time urgent_at() const override;

 private:
  struct Key {
    WorkerId keeper = 0;
    WorkerId subject = 0;

    friend bool operator==(const Key&, const Key&) = default;
  };
  struct News {
    Key key;
    Time since = 0;  // It changed no earlier.
  };
  // What has become of a hold whose stamp is not known to have been reached.
  enum class Doubt : std::uint8_t { none, awaited, unsettled, invented };
  struct Doubted {
    Key key;
    std::uint32_t ask_after_ms = 0;  // From `since`.
    Time since = 0;
  };
  struct Standing {
    bool was_claimed : 1 = false;
    bool is_news : 1 = false;
    bool is_doubted : 1 = false;  // It is in `doubted_`.
    Doubt doubt : 2 = Doubt::none;
    std::uint8_t repeats = 0;  // Left of those that follow a return to a crowded table.
  };

  void put_news(bool is_roll, Buffer& out) override;
  [[nodiscard]] Time told_until() const override {
    return std::min(awaited_since_, news_.empty() ? polled_at_ : news_.front().since);
  }
  [[nodiscard]] Time placed_until() const override { return std::min(awaited_since_, polled_at_); }
  bool put_standing(FeedKey key, Buffer& out) override;
  void take_entries(const Source& source, Reader& in) override;

  Standing& standing(Key key);
  [[nodiscard]] KeeperClaim read_hold(Key key, Time& held_at) const;
  KeeperClaim read(Key key);
  void announce(Key key, Time since);
  bool review_doubt(Doubted& doubted, std::span<const Vetting::Result> results,
                    std::vector<News>& changed);
  void review_doubts(std::span<const Vetting::Result> results);
  void review_crowded(Key key);
  void retake_from(const KeeperTables::Machines& machines);
  void review_recount();

  const StateTuning& tuning_ = context_.tuning.state;
  const Residents& residents_;
  KeeperTables& tables_;
  Vetting& vetting_;
  std::map<WorkerId, std::vector<Standing>> standings_;  // By keeper, then by subject.
  std::deque<News> news_;                                // Oldest first.
  std::deque<Doubted> doubted_;
  Time awaited_since_ = kEndOfTime;  // The earliest of those that are awaited.
  bool has_new_doubts_ = false;
  // Of claims, this machine's and all others'.
  Budget budget_{tuning_.claims_per_second, tuning_.claims_per_second / 4};
  Time offered_at_ = 0;
  Time share_earned_at_ = 0;  // When an equal share of the budget will have paid for the last news.
  Time polled_at_ = kLongAgo;  // Every hold before this has been noticed.
  Time review_at_ = 0;
  Time recount_at_ = 0;
  bool is_recounting_ = false;
};

}  // namespace hearsay
