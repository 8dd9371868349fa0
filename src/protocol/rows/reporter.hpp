// Decides when to report each row of this machine's workers, and whether a landmark will do.
//
// Under sparse traffic nearly every row differs from every other, and a large fleet's fit neither
// the bytes nor the memory. They are then reported in turn, and lag. A report only ever describes a
// worker's row: nothing here may change one.
#pragma once

#include <map>

#include "protocol/holders/cue.hpp"
#include "protocol/rows/row_reports.hpp"

namespace hearsay {

class Reporter {
 public:
  Reporter(Context& context, const Residents& residents, RowReports& reports)
      : context_(context), residents_(residents), reports_(reports) {}

  // Another machine wants this worker's row as it is now. Nothing if it has none here.
  std::optional<RowOwner> note_pull(WorkerId worker);
  // That row. With its own cell as others know it, it can be theirs too.
  [[nodiscard]] Row shareable_row(const RowOwner& owner) const;

  // The rows here have all that their workers knew at this time.
  [[nodiscard]] Time absorbed_at() const { return absorbed_at_; }

  // Call after the residents have absorbed what their workers learnt.
  void tick();
  // Call each turn.
  void update();
  [[nodiscard]] Time next_due() const { return due_.empty() ? kEndOfTime : send_at_; }

 private:
  // A worker's row at one moment. The others may never learn its own newest event, which travels
  // beside any row, so that cell is left out.
  struct Sample {
    struct Moment {
      std::uint64_t version = 0;  // Of the row; 0 if there is no sample.
      Time at = 0;
    };

    explicit Sample(HighsPool& pool) : row(pool) {}
    void take(const Resident& resident, Time now);

    Row row;
    Moment taken;
  };

  // How far the reports on one resident's row have got.
  struct Progress {
    Progress(HighsPool& pool, Time now) : reported_at(now), sample(pool) {}

    Incarnation incarnation = 0;  // In the last report.
    std::uint64_t reported_version = 0;
    Time reported_at;  // The last report has all that it knew at this time.
    Time sent_at = 0;  // When the last report was made.
    // The last preview has all that it knew at this time. Previews do not count as reports.
    Time previewed_at = kLongAgo;
    // When the row gets too old on a machine that has lost the last report, unless that is listed.
    Time list_at = kEndOfTime;

    unsigned pulls = 0;  // Since the last inventory.
    Time popular_until = 0;

    std::uint64_t row_version = 0;  // At the last cut.
    unsigned changing_for = 0;      // Cuts in turn.
    unsigned dry_cuts = 0;          // In turn, in which it could have been a source and none was.
    std::vector<HighsRef> highs;
    // It is hearing of many workers for the first time. Its row is then costly, and soon useless.
    bool filling = false;

    Sample sample;        // It waits for a landmark that covers it.
    Time served_at = 0;   // When one last did.
    Time offered_at = 0;  // When its own row was last a landmark.
  };

  [[nodiscard]] bool uses_landmarks() const;
  [[nodiscard]] bool is_source(const Progress& progress) const;
  [[nodiscard]] bool should_offer(const Resident& resident, Progress& progress);
  [[nodiscard]] bool is_due(const Resident& resident, const Progress& progress);
  bool pass_landmark(const Resident& resident, Progress& progress);
  RowOwner note_reported(const Resident& resident, Progress& progress,
                         Sample::Moment covered) const;
  double report_whole(const Resident& resident, Progress& progress, RowReport::Form form);
  [[nodiscard]] RowOwner dated(const Resident& resident, std::uint64_t changes, Time as_of) const;
  [[nodiscard]] Time stretched(Time usual) const { return context_.policy.messages.period(usual); }
  [[nodiscard]] bool is_previewed(const Progress& progress) const {
    return context_.now - progress.previewed_at < tuning_.row_lag_limit;
  }
  void join(RowReport::Form form, const Landmark* landmark, const RowOwner& owner);
  [[nodiscard]] bool is_any_to_list() const;
  void take_inventory();
  void cut();

  Context& context_;
  const Residents& residents_;
  RowReports& reports_;
  const AnswerTuning& tuning_ = context_.tuning.answers;
  std::map<WorkerId, Progress> progress_;
  std::vector<RowReport> joint_;  // This cut's reports that several workers can share.
  std::vector<WorkerId> due_;     // For a whole row, the stalest last.
  Time absorbed_at_ = kLongAgo;
  Time cut_at_ = 0;
  std::size_t busy_ = 0;  // The workers whose rows had changed at the last cut.
  Time inventory_at_ = 0;
  Time filled_at_ = 0;  // When a row was last filling.
  Time send_at_ = 0;
  // This machine's part of the fleet's bytes, scaled up as if every machine used as much.
  Budget share_{reports_.allowance().bytes_per_second(), reports_.allowance().bytes_per_second()};
};

}  // namespace hearsay
