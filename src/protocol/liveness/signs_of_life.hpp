// The section of a regular bulletin that says who lives. It is sent whole, so it needs no repair.
//
// Most bulletins list the same workers and incarnations as the last. That part, the roll, is read
// only when it has changed.
#pragma once

#include "protocol/gossip/bulletin_part.hpp"
#include "protocol/liveness/origin_clocks.hpp"
#include "protocol/liveness/roster.hpp"
#include "protocol/residents/residents.hpp"
#include "protocol/routing/link_states.hpp"

namespace hearsay {

class SignsOfLife final : public BulletinPart {
 public:
  SignsOfLife(Context& context, LinkStates& link_states, const Residents& residents, Roster& roster,
              OriginClocks& clocks)
      : context_(context),
        link_states_(link_states),
        residents_(residents),
        roster_(roster),
        clocks_(clocks) {}

  void put(bool is_regular, Buffer& out) override;
  void expect(MachineId machine) const override;
  void take(const Source& source, Reader& in) override;
  void show_lateness() override { roster_.show_unheard_claims(); }

 private:
  struct Origin {
    std::uint64_t roll = 0;  // Its hash, if the roster agrees with all of it.
    std::uint64_t roll_epoch = 0;
    Time decided_at = kLongAgo;  // When it last judged whether its workers' state is heard.
  };

  void show_undecided(MachineId machine, bool is_undecided) const;
  bool read_roll(const Life& heading, Reader roll, Reader signs);
  bool read_signs(const Life& heading, Reader signs);

  Context& context_;
  LinkStates& link_states_;
  const Residents& residents_;
  Roster& roster_;
  OriginClocks& clocks_;
  std::vector<Origin> origins_;
  Buffer roll_;
  Buffer signs_;
  bool has_caught_up_ = false;
};

}  // namespace hearsay
