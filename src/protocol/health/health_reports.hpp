// The part of a bulletin that tells of backlogs, crashes and workers that have said they are busy.
// It is empty for a machine with none of those.
#pragma once

#include <map>

#include "protocol/health/incident_log.hpp"
#include "protocol/residents/residents.hpp"

namespace hearsay {

class HealthReports {
 public:
  HealthReports(const Context& context, const Residents& residents, const Roster& roster)
      : context_(context), residents_(residents), incidents_(context, roster) {}

  void tick() { incidents_.tick(); }

  // Writes the reports that are due, and takes them in as any other machine will.
  void put(Buffer& out);
  // `written_at` is on this machine's clock.
  void read(MachineId machine, Time written_at, Reader& bulletin);

 private:
  struct Sample {
    Time at = 0;
    std::uint64_t unread = 0;
  };
  struct Local {
    std::array<Sample, 61> samples{};  // The newest last.
    std::uint32_t crashes_told = 0;
    bool had_news = false;
  };

  [[nodiscard]] static std::int32_t growth_of(const Local& local);
  [[nodiscard]] BacklogRecord backlog_of(Resident& resident, const Local& local) const;
  void put_due(Buffer& out);
  void put_report(Buffer& out, WorkerId worker, const HealthRecord& report) const;
  void take_in(WorkerId worker, HealthRecord report);

  const Context& context_;
  const Residents& residents_;
  IncidentLog incidents_;
  std::map<WorkerId, Local> locals_;
  Time sampled_at_ = 0;
  Buffer reports_;
};

}  // namespace hearsay
