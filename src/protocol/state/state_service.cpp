#include "protocol/state/state_service.hpp"

namespace hearsay {

StateService::StateService(Context& context, const Routes& routes, Residents& residents,
                           const Roster& roster, Sessions& sessions, Repairs& repairs)
    : context_(context),
      placement_(context, roster),
      tables_(context, roster, placement_),
      claims_(context, residents, store_, tables_),
      replication_(context, residents, sessions, store_, placement_, tables_),
      publications_(context, residents, store_, replication_, claims_),
      lookups_(context, routes, sessions, store_, placement_, tables_, fetches_),
      fetches_(context, lookups_),
      stream_(context, roster, repairs, claims_, tables_) {}

void StateService::grow() {
  tables_.grow();
  if (is_open_) follow_plan();
}

Result<> StateService::follow_fleet() {
  placement_.follow_fleet();
  if (!is_open_) {
    Result<> opened = store_.open(context_).and_then([&] { return fetches_.open(); });
    if (!opened) return opened;
    is_open_ = true;
  }
  follow_plan();
  return {};
}

void StateService::follow_plan() {
  publications_.follow_plan();
  store_.follow_plan();
  const bool keeps_state = context_.plan.keeps_state;
  if (std::exchange(kept_state_, keeps_state) == keeps_state) return;
  for (const auto& [key, version] : store_.versions())
    claims_.touch(KeeperClaim::kAgent, key.first);
  if (keeps_state) {
    stream_.rewind();
  } else {
    replication_.forget_receipts();
    context_.warn("this machine's workers cannot publish, and it keeps no copies: " +
                  explain_lack_of_state(context_.fleet, context_.self));
  }
}

void StateService::poll() {
  publications_.poll();
  fetches_.poll();
}

void StateService::serve() {
  for (const WorkerId subject : store_.take_changed()) claims_.touch(KeeperClaim::kAgent, subject);
}

void StateService::tick() {
  follow_plan();
  publications_.tick();
  replication_.tick();
  claims_.tick();
  stream_.repair();
  fetches_.tick();
  lookups_.tick();
  context_.metrics.copies_kept = store_.versions().size();
}

bool StateService::fill(Session& session) {
  const bool answers_left = lookups_.fill(session);
  return replication_.fill(session) || answers_left;
}

void StateService::on_record(Session& session, Record type, Reader& in) {
  switch (type) {
    case Record::copy:
      return replication_.on_copy(session, in);
    case Record::receipt:
      return replication_.on_receipt(session.peer, in);
    case Record::state_questions:
      return lookups_.on_questions(session, in);
    case Record::state_answer:
      return lookups_.on_answer(session.peer, in);
    default:  // A later version's.
      return;
  }
}

void StateService::on_reset(MachineId machine) {
  replication_.on_reset(machine);
  lookups_.on_reset(machine);
}

}  // namespace hearsay
