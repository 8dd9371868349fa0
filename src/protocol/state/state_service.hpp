// Everything about kept state: workers' holds, the copies of what they publish, and fetches.
#pragma once

#include "protocol/state/dropping.hpp"
#include "protocol/state/fetches.hpp"
#include "protocol/state/log_clients.hpp"
#include "protocol/state/receipts.hpp"
#include "protocol/state/retirements.hpp"
#include "protocol/state/set_upkeep.hpp"
#include "protocol/state/state_answers.hpp"
#include "protocol/state/strange_copies.hpp"

namespace hearsay {

class StateService {
 public:
  StateService(Context& context, const Routes& routes, RecordService& record, Residents& residents,
               const Roster& roster, Sessions& sessions, Requests& requests, Repairs& repairs);

  void grow() { tables_.grow(); }
  // The first call takes over the desks that an earlier agent left.
  Result<> follow_fleet();

  // Call each turn: the first before workers start or end, and the second before sessions are
  // served and bulletins written.
  void poll();
  void serve();
  void tick();
  // After that, and before a status is written: it says whether the machine is safe to stop.
  void report() { upkeep_.report_now(); }
  void tick_as_listener() { claims_.tick(); }
  void wake_clients() { fetches_.wake_clients(log_clients_.take_news()); }
  // Whether a worker has held or published something since `poll`.
  [[nodiscard]] bool is_behind() const { return publications_.is_behind(); }
  BulletinPart& bulletin_part() { return claims_; }
  Retirements& retirements() { return retirements_; }
  void on_copies_done(const CopyJobEnd& end);
  // Call before each turn of an agent that is to stop. True once its copies are synced and handed
  // on, or it has waited long enough.
  bool hand_over();

  // As in `SessionUser`. The first writes small records, and the second those that carry state.
  bool fill(Session& session) {
    const bool receipts_left = receipts_.fill(session);
    const bool progress_left = logs_.progress.fill(session);
    return logs_.pulls.fill(session) || receipts_left || progress_left;
  }
  bool fill_versions(Session& session);
  // The pages of logs, which share the bulk lane with versions and large messages.
  bool fill_pages(Session& session) { return logs_.answers.fill(session); }
  void on_record(Session& session, Record type, Reader& in);
  void on_reset(MachineId machine);

 private:
  void follow_record(const RecordNews& news);
  void follow_store();
  void serve_logs();
  void drop_overtaken();
  void follow_leads();

  Context& context_;
  RecordService& record_;
  bool is_open_ = false;
  bool has_questions_ = false;  // From other machines, since the last poll.
  bool has_told_of_ownerless_ = false;
  std::uint64_t jobs_done_ = 0;
  Time hand_over_until_ = kEndOfTime;
  Store store_;
  StrangeCopies strange_{context_, record_, store_};
  Placement placement_;
  Logs logs_;
  StateQuestions questions_;
  Lookups lookups_;
  Fetches fetches_;
  KeeperTables tables_;
  Vetting vetting_;
  KeeperFeed claims_;
  Saving saving_;
  Receipts receipts_;
  Publications publications_;
  Intake intake_;
  StateAnswers answers_;
  SetUpkeep upkeep_;
  Dropping dropping_;
  Retirements retirements_;
  LogClients log_clients_;
};

}  // namespace hearsay
