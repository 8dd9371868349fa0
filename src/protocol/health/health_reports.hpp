// The feed that tells of backlogs, crashes and workers that have said they are busy. Its keys are
// workers, and it is empty for a machine with none of those.
#pragma once

#include <map>

#include "protocol/gossip/feed.hpp"
#include "protocol/health/feeder_shares.hpp"
#include "protocol/health/incident_log.hpp"
#include "protocol/residents/pass.hpp"

namespace hearsay {

class HealthReports final : public Feed {
 public:
  HealthReports(Context& context, const Residents& residents, const Roster& roster,
                Repairs& repairs)
      : Feed(context, roster, repairs, {Topic::health}),
        residents_(residents),
        incidents_(context, roster),
        late_counts_(context, residents, Service::health, {31, 4 * kSecond}) {}

  void tick() {
    incidents_.tick();
    repair();
  }
  // Call each turn, and by `next_due`.
  void serve();
  [[nodiscard]] Time next_due() const { return late_counts_.next_due(); }

 private:
  struct Sample {
    Time at = 0;
    std::uint64_t unread = 0;
  };
  struct Local {
    std::array<Sample, 61> samples{};  // The newest last.
    FeederShares feeders;
    std::uint32_t crashes_told = 0;
    bool had_news = false;
    bool awaits_count = false;
  };

  [[nodiscard]] static std::int32_t growth_of(const Local& local);
  [[nodiscard]] BacklogRecord backlog_of(const Resident& resident, Local& local);
  void withdraw(const Resident& resident, Buffer& out);
  // Writes the reports that are due, and takes them in as any other machine will.
  void put_news(bool is_roll, Buffer& out) override;
  bool put_standing(FeedKey key, Buffer& out) override;
  void take_entries(const Source& source, Reader& in) override;
  void put_report(Buffer& out, WorkerId worker, const HealthRecord& report) const;
  void take_in(WorkerId worker, HealthRecord report);

  const Residents& residents_;
  IncidentLog incidents_;
  Pass late_counts_;
  std::map<WorkerId, Local> locals_;
  Time sampled_at_ = 0;
};

}  // namespace hearsay
