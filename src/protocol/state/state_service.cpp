#include "protocol/state/state_service.hpp"

#include "protocol/state/next_boot.hpp"

namespace hearsay {

StateService::StateService(Context& context, const Routes& routes, Floors& floors,
                           Residents& residents, const Roster& roster, Sessions& sessions,
                           Requests& requests, Repairs& repairs)
    : context_(context),
      floors_(floors),
      roster_(roster),
      membership_(context, floors),
      store_(context),
      placement_(context, roster, routes, floors, membership_),
      tables_(context, roster, placement_),
      vetting_(context, store_, lookups_),
      claims_(context, residents, roster, repairs, tables_, vetting_),
      replication_(context, residents, sessions, store_, placement_),
      receipts_(context, sessions, store_,
                [this](Store::Key key) { replication_.note_relied_on(key); }),
      publications_(context, residents, store_, replication_, claims_),
      held_pledges_(context, sessions, routes, floors, roster),
      leavers_(context, requests, placement_, floors, held_pledges_,
               [this](MachineId machine) { return may_have_copies(machine); }),
      own_notice_(context, requests, placement_, membership_, replication_,
                  [this](MachineId machine) { return may_have_run(machine); }),
      taken_notices_(context, sessions, routes, floors, roster, membership_),
      surveys_(context, requests, placement_, membership_, floors, *this),
      recovery_(context, floors, roster, membership_, store_, surveys_, own_notice_, leavers_),
      survey_answers_(context, sessions, store_, replication_, held_pledges_, leavers_, floors,
                      membership_, recovery_),
      answers_(context, sessions, store_, placement_, replication_, publications_, recovery_),
      lookups_(context, requests, placement_, surveys_),
      fetches_(context, lookups_),
      own_pledge_(
          context, requests, placement_, replication_,
          [this](MachineId machine) { return may_have_copies(machine); },
          [this] { return leavers_.tally(); }) {}

// A machine whose id is below every witness's may have run before any of them was added.
bool StateService::may_have_run(MachineId machine) const {
  return floors_.of(machine).era != 0 || roster_.heard_at(machine) != 0 || machine < first_witness_;
}

bool StateService::may_have_copies(MachineId machine) const {
  const MachineEntry& entry = *context_.fleet.machine(machine);
  return entry.retired ? surveys_.is_unaccounted_for(entry) : may_have_run(machine);
}

Result<> StateService::follow_fleet() {
  const Witnesses witnesses(context_.fleet);
  first_witness_ = witnesses.all().empty() ? 0 : *witnesses.all().begin();
  membership_.follow_fleet();
  placement_.follow_fleet();
  receipts_.follow_fleet();
  replication_.follow_fleet();
  own_notice_.follow_fleet();
  recovery_.follow_fleet();
  if (is_open_) return {};
  if (Result<> opened = fetches_.open(); !opened) return opened;
  is_open_ = true;
  if (!context_.plan.geometry.state.has_buffers) {
    context_.warn(
        "this machine's memory bounds were too small for its workers to publish when its run "
        "folder was made: `hearsay fleet check` says which would do");
  }
  // The disk is read while the witnesses are asked.
  store_.serve();
  return {};
}

void StateService::poll() {
  // In this order, so that a fetch finds whatever was published before it was posted.
  fetches_.poll();
  publications_.poll();
}

void StateService::follow_store() {
  const bool has_worked = std::exchange(jobs_done_, store_.jobs_done()) != store_.jobs_done();
  const std::vector<Store::Key> changed = store_.take_changed();
  for (const Store::Key& key : changed) {
    replication_.on_changed(key);
    const Store::Version* version = store_.find(key.first, key.second);
    context_.may_versions_lead |= version != nullptr && !version->is_event;
  }
  if (!has_worked && changed.empty()) return;
  publications_.retry();
  receipts_.wake_askers();
  answers_.wake_askers();
}

void StateService::follow_leads() {
  ViewHeader& view = *context_.view.header;
  std::atomic<bool>& shown = view.dealings.may_versions_lead;
  context_.may_versions_lead |= shown || view.event_resolution > 0;
  if (context_.may_versions_lead && !shown) shown.store(true);
}

void StateService::serve() {
  follow_store();
  follow_leads();
  recovery_.serve();
  leavers_.serve(recovery_.is_settled());
  if (recovery_.is_caught_up()) store_.give_up_unread();
  claims_.serve();
  surveys_.serve();
  store_.serve();
}

void StateService::tick() {
  publications_.tick();
  own_notice_.tick();
  taken_notices_.tick();
  replication_.tick();
  receipts_.wake_askers();
  answers_.wake_askers();
  survey_answers_.wake_askers();
  surveys_.tick();
  leavers_.tick();
  // A new pledge takes the place of the one by which this machine may still be catching up.
  own_pledge_.tick(recovery_.awaits_nothing(), [this] { return recovery_.whole(); });
  claims_.tick();
  fetches_.tick();
  lookups_.tick();
  context_.failing_disks[context_.self] = store_.is_failing() || context_.is_record_failing;
  context_.unknown_boots[context_.self] = !context_.view.header->dealings.is_boot_known;
  judge_next_boot(context_, roster_, membership_,
                  [this](MachineId machine) { return may_have_run(machine); });
  context_.metrics.copies_kept = store_.versions().size();
  context_.metrics.copy_file_bytes = store_.file_bytes();
}

void StateService::on_survey(const Survey& survey) {
  if (survey.is_file_settled) membership_.settle();
  recovery_.on_survey(survey);
  lookups_.on_survey(survey);
}

bool StateService::hand_over() {
  hand_over_until_ =
      std::min(hand_over_until_, context_.now + context_.tuning.state.hand_over_timeout);
  publications_.poll();
  const bool is_done =
      replication_.hand_over() && store_.is_all_synced() && !publications_.is_any_untaken();
  return is_done || context_.now >= hand_over_until_;
}

bool StateService::fill(Session& session) {
  const bool receipts_left = receipts_.fill(session);
  const bool pledges_left = held_pledges_.fill(session);
  const bool notices_left = taken_notices_.fill(session);
  return survey_answers_.fill(session) || receipts_left || pledges_left || notices_left;
}

bool StateService::fill_versions(Session& session) {
  const bool answers_left = answers_.fill(session);
  const bool copies_left = replication_.fill(session);
  // They may have asked for versions that are not in memory.
  store_.serve();
  return answers_left || copies_left;
}

void StateService::on_record(Session& session, Record type, Reader& in) {
  switch (type) {
    case Record::copy:
    case Record::offer:
      held_pledges_.note_dealing(session.peer);
      leavers_.note_contact(session.peer);
      return receipts_.on_record(session.peer, type, in);
    case Record::receipt:
      held_pledges_.note_dealing(session.peer);
      leavers_.note_contact(session.peer);
      return replication_.on_receipt(session.peer, in);
    case Record::pledge:
      held_pledges_.on_pledge(session.peer, in);
      return leavers_.note_pledge(session.peer);
    case Record::pledge_taken:
      return own_pledge_.on_taken(session.peer, in);
    case Record::settled_question:
      return leavers_.on_question(session.peer);
    case Record::settled:
      return leavers_.on_settled(session.peer);
    case Record::notice:
      return taken_notices_.on_notice(session.peer, in);
    case Record::notice_taken:
      return own_notice_.on_taken(session.peer, in);
    case Record::state_question:
      return answers_.on_question(session.peer, in);
    case Record::state_answer:
      return lookups_.on_answer(session.peer, in);
    case Record::survey_question:
      return survey_answers_.on_question(session.peer, in);
    case Record::survey_answer:
      surveys_.on_answer(session.peer, in);
      return surveys_.serve();
    default:  // A later version's.
      return;
  }
}

void StateService::on_reset(MachineId machine) {
  replication_.on_reset(machine);
  receipts_.on_reset(machine);
  survey_answers_.on_reset(machine);
  answers_.on_reset(machine);
  lookups_.on_reset(machine);
  held_pledges_.on_reset(machine);
  own_pledge_.on_reset(machine);
  own_notice_.on_reset(machine);
  taken_notices_.on_reset(machine);
}

}  // namespace hearsay
