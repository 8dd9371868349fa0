// Asks other machines for single rows: for those that someone on this machine is asking about,
// whenever they grow old, and with what is left for those whose reports were lost.
#pragma once

#include <bitset>

#include "protocol/gossip/repairs.hpp"
#include "protocol/rows/reporter.hpp"

namespace hearsay {

class RowPulls final : Repairable {
 public:
  RowPulls(Context& context, const Roster& roster, const Sessions& sessions, Matrix& matrix,
           Repairs& repairs, RowReports& reports, Reporter& reporter);

  void note_interest(WorkerId worker);
  void tick();

 private:
  struct Interest {
    Time until = 0;
    Time pulled_at = 0;
  };

  void put_repair(const Ask& ask, const Session& session, Lane& lane) override;
  void take_repair(const Source& source, const Ask& ask, Lane& lane, Reader& in) override;
  void pull(WorkerId worker);
  [[nodiscard]] bool has_ample_room() const;
  void note_who_is_heard();
  void pull_those_asked_about();
  std::optional<WorkerId> pull_one_missed();

  Context& context_;
  const Roster& roster_;
  const Sessions& sessions_;
  Matrix& matrix_;
  Repairs& repairs_;
  RowReports& reports_;
  Reporter& reporter_;
  std::map<WorkerId, Interest> interests_;
  std::vector<std::pair<Time, WorkerId>> due_;
  std::vector<Time> heard_at_;  // Each machine's, as of the last tick that had rows to pull.
  std::bitset<kMaxMachines> just_heard_;
  std::vector<Time> spared_until_;  // By machine.
  // The missed row that has the reserved place, and when its ask times out.
  std::optional<WorkerId> reserved_for_;
  Time reserved_until_ = 0;
  std::vector<RowOwner> owners_;
  Budget pulling_;
  Budget answering_;
};

}  // namespace hearsay
