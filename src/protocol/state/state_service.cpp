#include "protocol/state/state_service.hpp"

namespace hearsay {

StateService::StateService(Context& context, const Routes& routes, RecordService& record,
                           Residents& residents, const Roster& roster, Sessions& sessions,
                           Requests& requests, Repairs& repairs)
    : context_(context),
      record_(record),
      store_(context, record),
      placement_(context, roster, routes, record),
      logs_(context, sessions, placement_, store_),
      questions_(context, requests, placement_),
      lookups_(context, record, placement_, questions_),
      fetches_(context, lookups_),
      tables_(context, roster, placement_),
      vetting_(context, store_, lookups_),
      claims_(context, residents, roster, repairs, tables_, vetting_),
      saving_(context, residents, sessions, store_, placement_,
              [this](WorkerId subject) { upkeep_.look_at(subject); }),
      receipts_(context, sessions, record, store_, logs_.gate),
      publications_(context, record, residents, store_, logs_.gate, saving_, claims_),
      intake_(context, record, placement_, store_, logs_.gate, questions_,
              [this] { answers_.wake_askers(); }),
      answers_(context, sessions, record, store_, publications_, intake_),
      upkeep_(context, record, residents, store_, placement_, questions_, saving_, intake_,
              logs_.gate),
      dropping_(context, record, placement_, store_, saving_, intake_),
      retirements_(context, record, placement_, questions_, store_),
      log_clients_(context, residents, placement_, store_, publications_, lookups_, logs_) {
  context.stays.is_handing_over_state = [this](WorkerId worker) {
    return publications_.is_taking(worker) || upkeep_.is_handing_over(worker);
  };
  record.listen([this](const RecordNews& news) { follow_record(news); });
}

void StateService::follow_record(const RecordNews& news) {
  // Also while the agent waits for witnesses, since its file may be edited then.
  const std::vector<WorkerId>& ownerless = record_.current().ownerless_ids;
  context_.view.header->dealings.ownerless_end.store(ownerless.empty() ? 0 : ownerless.back() + 1);
  if (!is_open_) return;
  if (news.is_all_new || !news.machines.empty()) placement_.follow_machines();
  store_.follow_owners(news);
  strange_.follow_record(news);
  drop_overtaken();
  publications_.follow_lineage();
  upkeep_.follow_record(news);
  receipts_.wake_askers();
  answers_.wake_askers();
}

Result<> StateService::follow_fleet() {
  // A save may have been waiting for a file with fewer machines.
  follow_record({});
  if (is_open_) return {};
  if (Result<> opened = fetches_.open(); !opened) return opened;
  is_open_ = true;
  log_clients_.open(fetches_.header());
  follow_record({.is_all_new = true});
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
  const bool has_fetches = fetches_.poll();
  const bool has_log_calls = log_clients_.poll();
  publications_.poll(std::exchange(has_questions_, false) || has_fetches || has_log_calls);
}

void StateService::drop_overtaken() {
  if (record_.overtaken_stays().empty() || !store_.is_open()) return;
  for (const LostStays& stays : record_.overtaken_stays()) {
    for (const Store::Key& key : store_.keys_of(stays.worker)) {
      if (key.second >= stays.first && key.second < stays.end)
        store_.drop(key, Store::Grounds::overtaken);
    }
  }
  if (!store_.is_blanking()) record_.note_overtaken_gone();
}

void StateService::on_copies_done(const CopyJobEnd& end) {
  const bool was_open = store_.is_open();
  store_.on_job_done(end);
  strange_.review();
  // Until the fleet is founded, the operator can still give a new worker's line its copies back.
  if (was_open || record_.current().entry != 0 ||
      std::ranges::none_of(context_.fleet.workers, &WorkerEntry::is_new))
    return;
  if (!store_.is_open()) return store_.serve();
  for (const WorkerId id : store_.ownerless_columns()) {
    const WorkerEntry* listed = context_.fleet.worker(id);
    if (listed != nullptr && listed->is_new && !listed->retired)
      context_.failure = {Errc::bad_config, why_new_worker_is_unsure(*listed, id)};
  }
}

void StateService::follow_store() {
  drop_overtaken();
  const bool has_worked = std::exchange(jobs_done_, store_.jobs_done()) != store_.jobs_done();
  const std::vector<Store::Key> changed = store_.take_changed();
  for (const Store::Key& key : changed) {
    saving_.review(key.first);
    const Store::Version* version = store_.find(key.first, key.second);
    context_.may_versions_lead |= version != nullptr && !version->is_event;
  }
  if (!store_.is_blind() && !std::exchange(has_told_of_ownerless_, true))
    record_.note_ownerless(store_.ownerless_columns());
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

void StateService::serve_logs() {
  for (log_clients_.serve(); logs_.serve(); log_clients_.serve()) {
    publications_.retry();
    receipts_.wake_askers();
    answers_.wake_askers();
  }
}

void StateService::serve() {
  serve_logs();
  follow_store();
  context_.metrics.copies_kept = store_.versions().size();
  follow_leads();
  upkeep_.serve();
  lookups_.serve();
  claims_.serve();
  store_.serve();
}

void StateService::tick() {
  strange_.tick();
  publications_.tick();
  logs_.tick();
  log_clients_.tick();
  questions_.tick();
  saving_.tick();
  upkeep_.tick();
  intake_.tick();
  dropping_.tick();
  retirements_.tick();
  receipts_.wake_askers();
  answers_.wake_askers();
  claims_.tick();
  fetches_.tick();
  lookups_.tick();
  context_.failing_disks[context_.self] = store_.is_failing() || context_.is_record_failing;
  context_.view.header->refusing_logs.set(context_.self, logs_.store.is_refusing());
  context_.metrics.copies_unclaimed = store_.count_unclaimed();
  context_.metrics.copy_file_bytes = store_.file_bytes();
}

bool StateService::hand_over() {
  hand_over_until_ =
      std::min(hand_over_until_, context_.now + context_.tuning.state.hand_over_timeout);
  publications_.poll(true);
  store_.begin_closing();
  logs_.progress.tell_of_stop(store_);
  const bool is_done = upkeep_.leave() && !saving_.is_any_under_way() && store_.is_all_synced() &&
                       !publications_.is_any_untaken();
  return is_done || context_.now >= hand_over_until_;
}

bool StateService::fill_versions(Session& session) {
  const bool answers_left = answers_.fill(session);
  const bool copies_left = saving_.fill(session);
  // They may have asked for versions that are not in memory.
  store_.serve();
  return answers_left || copies_left;
}

void StateService::on_record(Session& session, Record type, Reader& in) {
  switch (type) {
    case Record::copy:
    case Record::offer:
      return receipts_.on_record(session.peer, type, in);
    case Record::receipt:
      return saving_.on_receipt(session.peer, in);
    case Record::state_question:
      has_questions_ = true;
      return answers_.on_question(session.peer, in);
    case Record::state_answer:
      return questions_.on_answer(session.peer, in);
    case Record::page_ask:
      return logs_.answers.on_ask(session.peer, in);
    case Record::pages:
      return logs_.pulls.on_pages(session.peer, in);
    case Record::pulling:
      return logs_.progress.on_record(session.peer, in);
    default:  // A later version's.
      return;
  }
}

void StateService::on_reset(MachineId machine) {
  saving_.on_reset(machine);
  receipts_.on_reset(machine);
  answers_.on_reset(machine);
  questions_.on_reset(machine);
  logs_.on_reset(machine);
}

}  // namespace hearsay
