// The fleet record's invariants, checked against every record that any agent is seen to have. They
// bind while no more disks are lost than the record promises to survive.
#pragma once

#include <map>

#include "protocol/record/record_service.hpp"
#include "sim/world/record_files.hpp"
#include "sim/world/timeline.hpp"

namespace hearsay::sim {

class Chronicle {
 public:
  Chronicle(const Timeline& timeline, std::uint64_t fleet_id)
      : timeline_(timeline), fleet_id_(fleet_id) {}

  // A machine's second disk is a clone's. That, and each `restore`, loses the machine's disk.
  void add_disk(MachineId machine, const RecordFiles& disk);
  void write_off(MachineId machine) { written_off_.insert(machine); }
  // Every machine runs once, is named, and has synced the latest entry.
  void note_repaired();
  [[nodiscard]] bool awaits_repair() { return binds() && lost() != written_off_; }
  [[nodiscard]] bool binds();
  [[nodiscard]] bool survives_loss_of(MachineId machine);
  [[nodiscard]] EntryNumber synced_on(const RecordFiles& disk) const;

  void notice(const FleetRecord& record);
  [[nodiscard]] EntryNumber latest() const { return known_.empty() ? 0 : known_.rbegin()->first; }

  // A question, with the last entry that anybody had when it was asked.
  struct Asked {
    RecordService::Question question = 0;
    EntryNumber latest = 0;
  };
  // Whether it is confirmed.
  bool notice_answer(const RecordService& service, const Asked& asked);

 private:
  struct Known {
    std::uint64_t mark = 0;
    std::size_t digest = 0;
    MachineList witnesses;
    std::size_t disks = 0;  // That must have the next entry.
  };
  struct WatchedDisk {
    MachineId machine = 0;
    const RecordFiles* files = nullptr;
    std::size_t restores = 0;
  };

  [[nodiscard]] MachineList lost();
  void trace_changes(const FleetRecord& record) const;
  void require_synced(const FleetRecord& record, const Known& before);

  const Timeline& timeline_;
  std::uint64_t fleet_id_;
  std::map<EntryNumber, Known> known_;
  std::vector<WatchedDisk> disks_;
  MachineList lost_;
  MachineList written_off_;
  std::size_t tolerance_ = 2;  // The least of any entry, since an old disk can bring that back.
  bool is_void_ = false;
};

}  // namespace hearsay::sim
