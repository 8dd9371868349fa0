// Everything about kept state: workers' holds, the copies of what they publish, and fetches.
#pragma once

#include "protocol/epochs/floors.hpp"
#include "protocol/state/fetches.hpp"
#include "protocol/state/keeper_feed.hpp"
#include "protocol/state/state_answers.hpp"
#include "protocol/state/survey_answers.hpp"

namespace hearsay {

class StateService final : SurveyUser {
 public:
  StateService(Context& context, const Routes& routes, Floors& floors, Residents& residents,
               const Roster& roster, Sessions& sessions, Requests& requests, Repairs& repairs);

  void grow() { tables_.grow(); }
  // The first call takes over the desks that an earlier agent left.
  Result<> follow_fleet();

  // Call each turn: the first before workers start or end, and the second before sessions are
  // served and bulletins written.
  void poll();
  void serve();
  void tick();
  void wake_clients() { fetches_.wake_clients(); }
  // Whether a worker has held or published something since `poll`.
  [[nodiscard]] bool is_behind() const { return publications_.is_behind(); }
  BulletinPart& bulletin_part() { return claims_; }
  void on_copies_done(const CopyJobEnd& end) { store_.on_job_done(end); }
  // Call before each turn of an agent that is to stop. True once its copies are synced and handed
  // on, or it has waited long enough.
  bool hand_over();

  // As in `SessionUser`. The first writes small records, and the second those that carry state.
  bool fill(Session& session);
  bool fill_versions(Session& session);
  void on_record(Session& session, Record type, Reader& in);
  void on_reset(MachineId machine);
  void on_restart(MachineId machine) { taken_notices_.on_restart(machine); }

 private:
  void on_survey(const Survey& survey) override;
  [[nodiscard]] bool may_have_run(MachineId machine) const override;
  [[nodiscard]] bool may_have_copies(MachineId machine) const;
  void follow_store();
  void follow_leads();

  Context& context_;
  const Floors& floors_;
  const Roster& roster_;
  bool is_open_ = false;
  MachineId first_witness_ = 0;
  std::uint64_t jobs_done_ = 0;
  Time hand_over_until_ = kEndOfTime;
  Membership membership_;
  Store store_;
  Placement placement_;
  KeeperTables tables_;
  Vetting vetting_;
  KeeperFeed claims_;
  Replication replication_;
  Receipts receipts_;
  Publications publications_;
  HeldPledges held_pledges_;
  Leavers leavers_;
  OwnNotice own_notice_;
  TakenNotices taken_notices_;
  Surveys surveys_;
  Recovery recovery_;
  SurveyAnswers survey_answers_;
  StateAnswers answers_;
  Lookups lookups_;
  Fetches fetches_;
  OwnPledge own_pledge_;
};

}  // namespace hearsay
