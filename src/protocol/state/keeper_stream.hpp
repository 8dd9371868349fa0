// Brings every machine's log of keepers' claims to every other, in order.
//
// News rides in bulletins, which may be lost. A claim can fall as well as rise, so each piece names
// the versions that it leads from and to, and is taken only by a machine that is at the first. One
// that is not asks the origin for a repair.
#pragma once

#include "protocol/gossip/gossip.hpp"
#include "protocol/gossip/repairs.hpp"
#include "protocol/state/own_claims.hpp"

namespace hearsay {

class KeeperStream final : public BulletinPart, Repairable {
 public:
  KeeperStream(Context& context, Repairs& repairs, OwnClaims& claims, KeeperTables& tables);

  [[nodiscard]] Time urgent_at() const override;
  void put(bool with_lives, Buffer& out) override;
  void take(MachineId machine, const Edition& edition, Time written_at, Reader& in) override;
  // Takes every log again from its start, for tables that were given up. Bulletins prompt the asks.
  void rewind() {
    for (Origin& origin : origins_) origin.version = 0;
  }

 private:
  struct Origin {
    Edition agent;
    std::uint64_t version = 0;  // How far its log has been taken.
    std::uint64_t head = 0;     // How far it is known to go.
    Buffer early;               // Pieces that came while a repair was awaited, each with its time.
  };

  void put_repair(const Ask& ask, const Session& session, Lane& lane) override;
  void take_repair(const Repair& repair, Lane& lane, Reader& in) override;
  void put_piece(std::uint64_t from, std::uint64_t to, Buffer& out);
  bool follow_agent(MachineId machine, const Edition& edition);
  void apply(MachineId machine, Time written_at, Reader& piece);
  void ask_if_behind(MachineId machine);

  Context& context_;
  const StateTuning& tuning_;
  Repairs& repairs_;
  OwnClaims& claims_;
  KeeperTables& tables_;
  std::vector<Origin> origins_;
  Budget budget_;  // Of claims, this machine's and all others'.
  Time offered_at_ = 0;
  Time share_earned_at_ = 0;  // When an equal share of the budget will have paid for the last news.
  Buffer piece_;
};

}  // namespace hearsay
