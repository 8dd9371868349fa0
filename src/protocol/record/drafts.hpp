// Where workers may open before the record has its first entry.
//
// That entry takes every witness, and messages must not wait so long. So each disk keeps the first
// fleet file that it ran by, as its draft of the entry, and no edit changes that. A worker opens
// only where most of the witnesses' drafts put it, which is one place at most. The first entry is
// made from all of the drafts, so it knows which machine must release a worker that has moved
// since.
#pragma once

#include <map>

#include "protocol/record/record_file.hpp"

namespace hearsay::consensus {

class Drafts {
 public:
  // A draft is the value of a pledge that has accepted no ballot, so each vote tells of it.
  Drafts(Surroundings& world, const FleetRecord& record, Pledge& pledge, RecordFile& file);

  void on_open(LinkId link, MachineId machine);
  void on_close(LinkId link) { links_.erase(link); }
  void on_drafted(LinkId link, Drafted drafted);
  // Returns whether `is_agreed` may have changed.
  bool update();

  // Whether most of the witnesses have drafted this worker of this machine as it is.
  [[nodiscard]] bool is_agreed(const WorkerEntry& worker) const;

 private:
  [[nodiscard]] Drafted drafted_on(MachineId machine) const;

  Surroundings& world_;
  const FleetRecord& record_;
  const RecordFile& file_;
  std::uint64_t write_ = 0;  // The one that has the draft.
  bool is_synced_ = false;
  bool has_news_ = false;
  std::map<MachineId, Drafted> own_;   // By the workers' machine.
  std::map<MachineId, Drafted> told_;  // By the drafter.
  std::map<LinkId, MachineId> links_;
};

// The founders' drafts, each with how many of them have it.
using DraftCounts = std::map<Blob, std::size_t>;

// Adds to the leader's own machines and workers what only the drafts have, and holds each worker
// that may be open elsewhere.
void merge_drafts(FoundFleet& founding, const DraftCounts& drafts);

}  // namespace hearsay::consensus
