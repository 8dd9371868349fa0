// Decides when to report each row of this machine's workers, and whether a landmark will do.
//
// Under sparse traffic nearly every row differs from every other, and a large fleet's fit neither
// the bytes nor the memory. A worker whose row is overdue then *catches up*: it is given a frontier
// of about two seconds ago, which it can then be said to have passed. A row may know more than its
// causal past, and all that is newer still reaches it by messages and queries alone.
#pragma once

#include "protocol/answers/frontier.hpp"
#include "protocol/answers/holders.hpp"

namespace hearsay {

class Reporter {
 public:
  Reporter(Context& context, const Residents& residents, const Roster& roster, Holders& holders,
           RowReports& reports)
      : context_(context),
        residents_(residents),
        roster_(roster),
        holders_(holders),
        reports_(reports) {}

  void tick();
  // Call each turn.
  void update();
  [[nodiscard]] Time next_due() const { return due_.empty() ? kEndOfTime : send_at_; }

 private:
  // How far the reports on one resident's row have got.
  struct Progress {
    Progress(HighsPool& pool, Time now) : reported_at(now), sample(pool), trail(pool) {}

    Incarnation incarnation = 0;  // In the last report.
    std::uint64_t reported_version = 0;
    bool takes_a_slot = false;  // The last report was a row of its own.
    Time reported_at;           // The last report has all that it knew at this time.

    std::uint64_t row_version = 0;  // At the last cut.
    unsigned changing_for = 0;      // Cuts in turn.
    std::vector<HighsRef> highs;
    // It is hearing of many workers for the first time. Its row is then costly, and soon useless.
    bool filling = false;

    Sample sample;        // It waits for a landmark that covers it.
    Time served_at = 0;   // When one last did.
    Time offered_at = 0;  // When its own row was last a landmark.
    FrontierTrail trail;
    Time passed_frontier_at = 0;
  };

  [[nodiscard]] bool uses_landmarks() const;
  [[nodiscard]] bool is_crowded() const;
  [[nodiscard]] bool is_source(const Progress& progress) const;
  [[nodiscard]] bool should_offer(const Resident& resident, const Progress& progress);
  [[nodiscard]] bool is_due(const Resident& resident, const Progress& progress);
  void note_passed(const Resident& resident, Progress& progress, const Landmark& landmark,
                   Sample::Moment covered);
  bool pass_frontier(const Resident& resident, Progress& progress);
  bool pass_landmark(const Resident& resident, Progress& progress);
  bool catch_up(Resident& resident, Progress& progress);
  void note_reported(const Resident& resident, Progress& progress) const;
  double report_whole(const Resident& resident, Progress& progress, RowReport::Form form);
  void join(RowReport::Form form, const Landmark* landmark, const Resident& resident);
  void cut();
  void offer_frontier();

  Context& context_;
  const Residents& residents_;
  const Roster& roster_;
  Holders& holders_;
  RowReports& reports_;
  std::map<WorkerId, Progress> progress_;
  std::vector<RowReport> joint_;  // This cut's reports that several workers can share.
  std::vector<WorkerId> due_;     // For a whole row, the stalest last.
  Time cut_at_ = 0;
  Time filled_at_ = 0;  // When a row was last filling.
  Time send_at_ = 0;
  Time frontier_at_ = 0;
  Time frontier_gap_ = 0;
  Time unwanted_at_ = 0;  // When there was last no call for frontiers.
  // This machine's part of the fleet's bytes, scaled up as if every machine used as much.
  Budget share_{RowAllowance::kBytesPerSecond, RowAllowance::kBytesPerSecond};
};

}  // namespace hearsay
