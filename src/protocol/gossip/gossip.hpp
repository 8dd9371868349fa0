// A machine's bulletins, which every other machine reads: its workers' signs of life ten times a
// second, and its claims to hold fresh knowledge as they arise.
//
// Most bulletins list the same workers and incarnations as the last. That part, the roll, is read
// only when it has changed.
#pragma once

#include "protocol/gossip/subscriptions.hpp"
#include "protocol/health/health_reports.hpp"
#include "protocol/holders/claim_stream.hpp"

namespace hearsay {

// Another layer's news, which rides in bulletins.
class BulletinPart {
 public:
  virtual ~BulletinPart() = default;
  // When it has news that is worth a bulletin of its own.
  [[nodiscard]] virtual Time urgent_at() const = 0;
  // It may append nothing. Every bulletin that is read is passed to `take` all the same.
  virtual void put(bool with_lives, Buffer& out) = 0;
  virtual void take(MachineId machine, const Edition& edition, Time written_at, Reader& in) = 0;
};

class Gossip {
 public:
  Gossip(Context& context, const Links& links, LinkStates& link_states,
         Subscriptions& subscriptions, const Residents& residents, Roster& roster, Holders& holders,
         ClaimStream& claims, OriginClocks& clocks, BulletinPart& keepers)
      : context_(context),
        links_(links),
        link_states_(link_states),
        subscriptions_(subscriptions),
        residents_(residents),
        roster_(roster),
        holders_(holders),
        claims_(claims),
        clocks_(clocks),
        keepers_(keepers) {}

  void on_bulletin(Link& link, Reader& in);
  // A neighbour that begins to ask for a machine's bulletins gets the latest at once.
  void on_subscription(Link& link, Reader& in);
  // A worker has started or ended, and senders are waiting to hear of it.
  void hurry() { hurried_ = true; }
  // `phase` counts ticks on the fleet's clock, from 0 to 3.
  void tick(unsigned phase);
  // Call each turn.
  void update();
  [[nodiscard]] Time next_due() const;

 private:
  struct Origin {
    Edition newest;
    std::uint64_t roll = 0;  // Its hash, if the roster agrees with all of it.
    std::uint64_t roll_epoch = 0;
    std::vector<std::byte> kept;  // The last small bulletin with signs of life.
    Time kept_written_at = 0;
  };

  void put_lives();
  void write(bool with_lives, bool urgent);
  bool read_roll(const Life& heading, Reader roll, Reader signs);
  bool read_signs(const Life& heading, Reader signs);
  void read_lives(MachineId machine, Time written_at, Reader& in);
  std::size_t put_bulletin(Link& link, Time written_at, Bytes body);
  void keep(MachineId machine, Time written_at, Bytes body);
  void pass_on(MachineId origin, Time written_at, bool urgent, Bytes body, const Link* from);
  [[nodiscard]] Time hurry_due() const;
  [[nodiscard]] Time next_announcement() const;

  Context& context_;
  const Links& links_;
  LinkStates& link_states_;
  Subscriptions& subscriptions_;
  const Residents& residents_;
  Roster& roster_;
  Holders& holders_;
  ClaimStream& claims_;
  OriginClocks& clocks_;
  BulletinPart& keepers_;
  HealthReports health_{context_, residents_, roster_};
  std::vector<Origin> origins_;
  std::uint64_t sequence_ = 0;
  Time lives_written_at_ = 0;
  Time announce_at_ = kEndOfTime;
  bool hurried_ = false;
  Buffer body_;
  Buffer roll_;
  Buffer signs_;
  Buffer part_;
};

}  // namespace hearsay
