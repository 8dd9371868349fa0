#include "protocol/membership/handovers.hpp"

namespace hearsay {

Handovers::Handovers(Context& context, RecordService& record, IsTakenOver is_taken_over)
    : context_(context), record_(record), is_taken_over_(std::move(is_taken_over)) {
  follow({.is_all_new = true});
  record.listen([this](const RecordNews& news) { follow(news); });
}

std::optional<MachineId> Handovers::holder_of(const RecordedWorker& worker) const {
  return !worker.retired && record_.current().is_held(worker) ? worker.held_by : std::nullopt;
}

// One more entry after a move keeps any later start from being under an earlier count. One beyond
// what a start needs lets it be repeated after a power loss, and is awaited only while it can be
// made.
void Handovers::review_fresh() {
  const FleetRecord& record = record_.current();
  std::erase_if(fresh_, [&](const auto& one) { return one.second < record.entry; });
  context_.stays.too_new.clear();
  for (const auto& [id, needed] : fresh_) {
    const Latch<Permit>* place = context_.view.permit(id);
    const Permit permit = place != nullptr ? place->load() : Permit();
    const bool has_started =
        permit.incarnation != 0 && permit.stay == record.workers.find(id)->moves;
    if (!has_started && (record.entry < needed || record_.hears_enough_witnesses()))
      context_.stays.too_new.insert(id);
  }
}

void Handovers::follow(const RecordNews& news) {
  const FleetRecord& record = record_.current();
  const bool was_lacking =
      std::exchange(lacks_record_, record.entry == 0 || record_.has_regressed());
  if (news.is_all_new || lacks_record_) fresh_.clear();
  if (news.is_all_new) context_.stays.grants.clear();
  if (lacks_record_) return follow_fleet();
  const std::set<WorkerId> were_moving = std::exchange(moving_, {});
  const auto note = [&](const RecordedWorker& worker) {
    const std::optional<MachineId> holder = holder_of(worker);
    const bool is_held = holder.has_value();
    const bool arrives = is_held && worker.machine == context_.self;
    if (const WorkerEntry* old = context_.fleet.worker(worker.id);
        old != nullptr && old->name != worker.name)
      context_.stays.forget(worker.id);
    context_.stays.note(worker.id, worker.moves);
    context_.stays.set_holder(worker.id, arrives ? holder : std::nullopt);
    if (worker.machine == context_.self && !worker.retired && !is_held && record.entry != 1) {
      fresh_[worker.id] = std::max(
          {fresh_[worker.id], worker.revision + (worker.moves != 0 && worker.revision != 1 ? 1 : 0),
           were_moving.contains(worker.id) ? record.entry : 0});
    }
    context_.stays.grants.erase(worker.id);
    if (worker.machine == context_.self && !worker.retired && is_late(worker.moves))
      context_.stays.grants[worker.id] = {worker.moves, worker.last_era};
    if (arrives || holder == context_.self) {
      moving_.insert(worker.id);
    } else {
      moving_.erase(worker.id);
    }
  };
  for (const WorkerId id : were_moving) {
    if (const RecordedWorker* worker = record.workers.find(id)) note(*worker);
  }
  for (const WorkerId id : news.workers) note(*record.workers.find(id));
  if (news.is_all_new || was_lacking) std::ranges::for_each(record.workers, note);
  review_fresh();
}

// A worker that no record places waits for one that does, unless it was let run already or is
// drafted here.
void Handovers::follow_fleet() {
  for (const WorkerEntry& worker : context_.fleet.workers) {
    if (worker.machine != context_.self || worker.retired) continue;
    if (!lacks_record_ && record_.current().workers.find(worker.id) != nullptr) continue;
    const Latch<Permit>* place = context_.view.permit(worker.id);
    const Permit permit = place != nullptr ? place->load() : Permit();
    const bool may_run =
        (permit.hosted && permit.moves == worker.moves) || record_.is_drafted(worker);
    context_.stays.set_holder(worker.id, may_run ? std::nullopt : std::optional(context_.self));
  }
}

std::optional<RecordChange> Handovers::next_step(const RecordedWorker& worker) const {
  const Latch<Permit>* permit = context_.view.permit(worker.id);
  if (worker.machine == context_.self) {
    if (!is_taken_over_(worker)) return std::nullopt;
    return EditWorker{worker.revision, worker.as_listed(), true};
  }
  if (!record_.is_named() || (permit != nullptr && permit->load().hosted)) return std::nullopt;
  // The worker may resume from its set as soon as it is released.
  if (context_.stays.is_handing_over_state(worker.id)) return std::nullopt;
  const EntryNumber admitted = record_.current().machines.find(context_.self)->admitted;
  return ReleaseWorker{worker.id, worker.moves, {context_.self, admitted}};
}

void Handovers::propose(WorkerId worker, RecordChange change) {
  proposed_.insert(worker);
  record_.propose(std::move(change), context_.now + kSecond,
                  [this, worker](const ChangeOutcome&) { proposed_.erase(worker); });
}

// As soon as the machine has an era, so that a later start needs no witnesses.
void Handovers::extend_stays() {
  if (!context_.ready()) return;
  for (const auto& [id, grant] : context_.stays.grants) {
    const std::uint64_t era = era_of(context_.view.header->tenure.live().range.end - 1);
    if (era > grant.last_era && era >= first_era_of(grant.stay) && !proposed_.contains(id))
      propose(id, ExtendStay{id, grant.stay, era});
  }
}

// A machine of an overruled founding has told of its moves, and they fence workers here. If its
// disk follows, it makes them again, so this waits until none is expected, and for one more review.
// Otherwise nobody will, and the worker begins a stay above them.
void Handovers::pass_overruled_moves() {
  const FleetRecord& record = record_.current();
  const std::set<WorkerId> were_fenced = std::exchange(fenced_, {});
  if (record.overruled.empty() || lacks_record_ || record.awaits_lost_changes() ||
      context_.metrics.record_rivals != 0)
    return;
  for (const RecordedWorker& worker : record.workers) {
    if (worker.machine != context_.self || worker.retired || !context_.stays.is_outdated(worker))
      continue;
    fenced_.insert(worker.id);
    EditWorker edit{worker.revision, worker.as_listed()};
    edit.worker.moves =
        moves_after(context_.stays.moves_of(worker.id), era_at(context_.host.wall_clock()));
    if (were_fenced.contains(worker.id) && !proposed_.contains(worker.id) &&
        edit.worker.moves < kMovesLimit)
      propose(worker.id, std::move(edit));
  }
}

void Handovers::review_listed_moves() {
  ListedMoves& listed = context_.stays.listed;
  listed.note_round(question_ != 0 && record_.is_confirmed(question_), context_.self);
  question_ = listed.has_others(context_.self) ? record_.ask_if_latest(review_at_) : 0;
}

void Handovers::update() {
  if (context_.now >= review_at_) {
    review_at_ = context_.now + kSecond;
    review_listed_moves();
    pass_overruled_moves();
  }
  context_.stays.awaits_record =
      !context_.has_record && (!lacks_record_ || record_.is_catching_up());
  review_fresh();
  if (!fresh_.empty() && !std::exchange(awaits_entry_, true)) {
    record_.propose(NoChange(), context_.now + kSecond,
                    [this](const ChangeOutcome&) { awaits_entry_ = false; });
  }
  for (const WorkerId id : moving_) {
    if (proposed_.contains(id)) continue;
    if (std::optional<RecordChange> step = next_step(*record_.current().workers.find(id)))
      propose(id, std::move(*step));
  }
  extend_stays();
}

}  // namespace hearsay
