// The section of a roll that says who lives. Its list of workers and incarnations is read only when
// that has changed, and its signs each time.
//
// A roll has all that have started on its machine. So it also speaks for a new worker that it
// lacks, whose entry in the fleet has come first: that one has not started.
#pragma once

#include <map>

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

  void follow_fleet(const FleetNews& news);

  bool put(bool is_roll, Buffer& out) override;
  void note_roll_made() override;
  void expect(MachineId machine) const override;
  void take(const Source& source, Reader& in) override;
  void renew(MachineId machine, Dating beat) override;

 private:
  struct Origin {
    std::uint64_t roll = 0;  // Its hash, if the roster agrees with all of it.
    std::uint64_t roll_epoch = 0;
    bool is_whole = false;  // `workers` has all that the roll does.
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
  [[nodiscard]] bool has_roll_of(MachineId machine) const {
    return machine < origins_.size() && origins_[machine].is_whole;
  }
  [[nodiscard]] bool is_unreported(const WorkerEntry& entry) const;
  void await_start(const WorkerEntry& entry);
  void report_unstarted(const WorkerEntry& entry);
  bool read_roll(const Source& source, const Life& heading, Reader roll, Reader signs);
  bool read_signs(const Source& source, const Life& heading, Reader signs);

  Context& context_;
  LinkStates& link_states_;
  const Residents& residents_;
  Roster& roster_;
  OriginClocks& clocks_;
  std::vector<Origin> origins_;
  std::map<WorkerId, MachineId> unreported_;
  std::map<WorkerId, MachineId> awaited_;  // Those yet to start since a move or a boot.
  Buffer roll_;
  Buffer signs_;
  // All that a beat vouches for, as last put and as in the roll.
  Buffer gist_;
  Buffer rolled_gist_;
  std::vector<Queue> queues_;
  Time first_start_at_ = kEndOfTime;  // Of any worker here.
};

}  // namespace hearsay
