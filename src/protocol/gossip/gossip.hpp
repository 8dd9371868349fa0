// A machine's bulletins, which every other machine reads. Relays pass each on whole, with any
// sections that they do not know. README.md has the invariants.
#pragma once

#include "protocol/gossip/beats.hpp"
#include "protocol/gossip/bulletin_part.hpp"
#include "protocol/gossip/subscriptions.hpp"
#include "protocol/liveness/roster.hpp"
#include "protocol/routing/relay.hpp"

namespace hearsay {

class Gossip {
 public:
  Gossip(Context& context, const Links& links, Subscriptions& subscriptions, Roster& roster,
         Relay& relay)
      : context_(context),
        links_(links),
        subscriptions_(subscriptions),
        roster_(roster),
        relay_(relay) {}
  // Call once for each topic that has a section.
  void carry(Topic topic, BulletinPart& part) { parts_[index_of(topic)] = &part; }

  // A bulletin, a subscription, beats, or offers or asks of rolls.
  void on_record(Link& link, Record type, Reader& in);
  // The rolls that the link has asked for.
  void put_owed(Link& link);
  // A worker may have started or ended, and senders are waiting to hear of it.
  void hurry() { hurried_ = true; }
  [[nodiscard]] bool is_hurried() const { return hurried_; }
  // `phase` counts ticks on the fleet's clock, from 0 to 3.
  void tick(unsigned phase);
  // Call each turn.
  void update();
  [[nodiscard]] Time next_due() const;

 private:
  struct Origin {
    Edition newest;
    Edition roll_edition;
    BulletinDating roll_dating;
    std::vector<std::byte> roll;
    bool testifies = false;
  };

  void on_bulletin(Link& link, Reader& in);
  void on_beats(Link& link, Reader& in);
  bool take_edition(const BulletinHead& head);
  void note_word_of(MachineId machine);
  void read_lives_again(MachineId machine);
  void ask_for_rolls();
  void beat();
  [[nodiscard]] Source source_of_roll(MachineId machine) const;
  [[nodiscard]] BulletinDating dating_of_roll(MachineId machine) const;
  void start_body(unsigned flags);
  void write(bool is_roll);
  void read_sections(const Source& source, Reader& in);
  void put_bulletin(Link& link, const BulletinDating& dating, Bytes body);
  void keep_roll(MachineId machine, const Edition& edition, const BulletinDating& dating,
                 Bytes body);
  void pass_on(MachineId origin, const BulletinDating& dating, bool urgent, Bytes body,
               const Link* from);
  [[nodiscard]] bool are_feeds_behind(MachineId machine) const;
  void count_feeds_behind() const;
  [[nodiscard]] Time hurry_due() const;
  [[nodiscard]] Time urgent_at() const;

  Context& context_;
  const Links& links_;
  Subscriptions& subscriptions_;
  Roster& roster_;
  Relay& relay_;
  Offers rolls_{context_, links_, kRollOffers};
  Beats beats_{context_, links_, rolls_};
  std::array<BulletinPart*, kTopics> parts_{};
  std::vector<Origin> origins_;
  std::uint64_t sequence_ = 0;
  Time reviewed_at_ = 0;  // When the roll was last compared with the truth.
  Time beaten_at_ = 0;
  std::array<Time, kMaxDimensions + 1> turned_at_{};
  Time restate_at_ = 0;
  Time clock_told_at_ = 0;
  bool is_count_due_ = false;
  bool hurried_ = false;
  Buffer body_;
  Buffer section_;
};

}  // namespace hearsay
