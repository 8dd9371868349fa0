// The feed of claims to hold fresh knowledge. Its keys are subjects, and its entries only rise.
#pragma once

#include "protocol/gossip/feed.hpp"
#include "protocol/holders/holders.hpp"

namespace hearsay {

void put_claims(const Context& context, std::span<const HolderClaim> claims, Buffer& out);

class HolderFeed final : public Feed {
 public:
  HolderFeed(Context& context, Roster& roster, Holders& holders, Repairs& repairs,
             const OriginClocks& clocks)
      : Feed(context, roster, repairs, {Topic::holders, true, &FeedTimes::holders}),
        writable_roster_(roster),
        holders_(holders),
        clocks_(clocks) {}

  void tick();
  void show_lateness() override {
    holders_.place_offers();
    publish_claims_as_of();
  }
  // Call each turn, before bulletins are written.
  void update();
  [[nodiscard]] Time next_due() const { return announce_at_; }
  [[nodiscard]] Time urgent_at() const override {
    return std::min(holders_.has_news() ? announce_at_ : kEndOfTime, holders_.deferred_until());
  }

 private:
  // How well a machine's claims here are dated.
  struct Timing {
    std::uint64_t epoch = 0;
    Time worst_offset = kEndOfTime;  // The least offset of its clock that was used.
    Time retimed_at = 0;
  };

  void put_news(bool is_regular, Buffer& out) override;
  [[nodiscard]] Time told_until() const override { return holders_.claimed_until(); }
  bool put_standing(FeedKey key, Buffer& out) override;
  void begin_repair(Buffer& out) override;
  void take_entries(const Source& source, Reader& in) override;
  [[nodiscard]] Time next_announcement() const;
  [[nodiscard]] bool is_any_late() const;
  void retime_if_better(MachineId machine);
  void retake_all();
  void retake_after_late_loss();
  void publish_claims_as_of();

  Roster& writable_roster_;
  Holders& holders_;
  const OriginClocks& clocks_;
  std::vector<Timing> timings_;
  std::vector<HolderClaim> standing_;
  Time announce_at_ = kEndOfTime;
  Time doubts_told_at_ = kLongAgo;
  bool has_begun_ = false;
  bool was_listener_ = false;
  // Of this agent's last gap, unless it has asked for all claims since: from when it was not
  // listening, and until when a loss that it finds may be one that others saw meanwhile.
  Time deaf_from_ = kEndOfTime;
  Time late_until_ = kLongAgo;
  enum class Refill : std::uint8_t { none, owed, asked };
  Refill refill_ = Refill::none;
  Time refill_asked_at_ = kLongAgo;
};

// The claims that go only where someone is asking. They have no versions, and are never repaired.
class HolderPreviews final : public BulletinPart {
 public:
  HolderPreviews(Context& context, Holders& holders) : context_(context), holders_(holders) {}

  [[nodiscard]] Time urgent_at() const override {
    return holders_.previews().empty() ? kEndOfTime : 0;
  }
  bool put(bool is_roll, Buffer& out) override;
  void take(const Source& source, Reader& in) override;

 private:
  Context& context_;
  Holders& holders_;
};

}  // namespace hearsay
