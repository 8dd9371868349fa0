// The section of a roll that says who lives. Its list of workers and incarnations is read only when
// that has changed, and its signs each time.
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

  bool put(bool is_roll, Buffer& out) override;
  void note_roll_made() override;
  void expect(MachineId machine) const override;
  void take(const Source& source, Reader& in) override;
  void renew(MachineId machine, Dating beat) override;

 private:
  struct Origin {
    std::uint64_t roll = 0;  // Its hash, if the roster agrees with all of it.
    std::uint64_t roll_epoch = 0;
    Time decided_at = kLongAgo;  // When it last judged whether its workers' state is heard.
    bool is_decided = false;
    std::vector<WorkerId> workers;
  };
  // That of one of this machine's workers.
  struct Queue {
    std::uint64_t letters = 0;
    Time still_since = 0;
    std::uint32_t unread = 0;
    std::uint32_t told = 0;
  };

  void add_to_gist(WorkerId worker, const Life& life, const Life& signs);
  bool has_settled_anew(Queue& queue, const Resident& resident, std::uint32_t unread) const;
  void show_undecided(MachineId machine, bool is_undecided) const;
  bool read_roll(const Source& source, const Life& heading, Reader roll, Reader signs);
  bool read_signs(const Source& source, const Life& heading, Reader signs);

  Context& context_;
  LinkStates& link_states_;
  const Residents& residents_;
  Roster& roster_;
  OriginClocks& clocks_;
  std::vector<Origin> origins_;
  Buffer roll_;
  Buffer signs_;
  // All that a beat vouches for, as last put and as in the roll.
  Buffer gist_;
  Buffer rolled_gist_;
  std::vector<Queue> queues_;
  bool has_caught_up_ = false;
};

}  // namespace hearsay
