// A machine's bulletins, which every other machine reads. A regular one goes ten times a second,
// and others as news arises. Relays pass each on whole, with any sections that they do not know.
#pragma once

#include "protocol/gossip/bulletin_part.hpp"
#include "protocol/gossip/subscriptions.hpp"
#include "protocol/liveness/roster.hpp"

namespace hearsay {

class Gossip {
 public:
  Gossip(Context& context, const Links& links, Subscriptions& subscriptions, const Roster& roster)
      : context_(context), links_(links), subscriptions_(subscriptions), roster_(roster) {}
  // Call once for each topic that has a section.
  void carry(Topic topic, BulletinPart& part) { parts_[index_of(topic)] = &part; }

  void on_bulletin(Link& link, Reader& in);
  // A neighbour that begins to ask for a machine's bulletins gets the latest at once.
  void on_subscription(Link& link, Reader& in);
  // A worker has started or ended, and senders are waiting to hear of it.
  void hurry() { hurried_ = true; }
  [[nodiscard]] bool is_hurried() const { return hurried_; }
  // `phase` counts ticks on the fleet's clock, from 0 to 3.
  void tick(unsigned phase);
  // Call each turn.
  void update();
  [[nodiscard]] Time next_due() const;

 private:
  // What each hop restates, as in `Source`.
  struct Dating {
    Time written_at = 0;
    Time transit = 0;
  };
  struct Origin {
    Edition newest;
    std::vector<std::byte> kept;  // The last small regular bulletin.
    Dating kept_dating;
  };

  void start_body(unsigned flags);
  void write_previews();
  void write(bool is_regular);
  void read_sections(const Source& source, bool is_regular, Reader& in);
  std::size_t put_bulletin(Link& link, Dating dating, Bytes body);
  void keep(MachineId machine, Dating dating, Bytes body);
  void pass_on(Audience audience, MachineId origin, Dating dating, bool urgent, Bytes body,
               const Link* from);
  [[nodiscard]] bool are_feeds_behind(MachineId machine) const;
  void count_feeds_behind() const;
  [[nodiscard]] Time hurry_due() const;
  [[nodiscard]] Time urgent_at() const;

  Context& context_;
  const Links& links_;
  Subscriptions& subscriptions_;
  const Roster& roster_;
  std::array<BulletinPart*, kTopics> parts_{};
  std::vector<Origin> origins_;
  std::vector<Edition> newest_for_some_;
  std::uint64_t sequence_ = 0;
  Time lives_written_at_ = 0;
  bool hurried_ = false;
  Buffer body_;
  Buffer section_;
};

}  // namespace hearsay
