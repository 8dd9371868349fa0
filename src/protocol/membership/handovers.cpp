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

void Handovers::follow(const RecordNews& news) {
  const FleetRecord& record = record_.current();
  const bool was_lacking =
      std::exchange(lacks_record_, record.entry == 0 || record_.has_regressed());
  context_.stays.newly_moved.clear();
  if (lacks_record_) return follow_fleet();
  const auto note = [&](const RecordedWorker& worker) {
    const std::optional<MachineId> holder = holder_of(worker);
    const bool is_held = holder.has_value();
    const bool arrives = is_held && worker.machine == context_.self;
    if (const WorkerEntry* old = context_.fleet.worker(worker.id);
        old != nullptr && old->name != worker.name)
      context_.stays.forget(worker.id);
    context_.stays.note(worker.id, worker.moves);
    context_.stays.set_holder(worker.id, arrives ? holder : std::nullopt);
    if (worker.machine == context_.self && !is_held && worker.moves != 0 &&
        worker.revision == record.entry && record.entry != 1)
      context_.stays.newly_moved.insert(worker.id);
    if (arrives || holder == context_.self) {
      moving_.insert(worker.id);
    } else {
      moving_.erase(worker.id);
    }
  };
  for (const WorkerId id : std::exchange(moving_, {})) {
    if (const RecordedWorker* worker = record.workers.find(id)) note(*worker);
  }
  for (const WorkerId id : news.workers) note(*record.workers.find(id));
  if (news.is_all_new || was_lacking) std::ranges::for_each(record.workers, note);
}

// With no record to go by, a worker waits for one, unless it was let run already or is drafted
// here.
void Handovers::follow_fleet() {
  if (!lacks_record_) return;
  for (const WorkerEntry& worker : context_.fleet.workers) {
    if (worker.machine != context_.self || worker.retired) continue;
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
  const EntryNumber admitted = record_.current().machines.find(context_.self)->admitted;
  return ReleaseWorker{worker.id, worker.moves, {context_.self, admitted}};
}

void Handovers::review_listed_moves() {
  ListedMoves& listed = context_.stays.listed;
  if (context_.now < review_at_) return;
  review_at_ = context_.now + kSecond;
  listed.note_round(question_ != 0 && record_.is_confirmed(question_), context_.self);
  question_ = listed.has_others(context_.self) ? record_.ask_if_latest(review_at_) : 0;
}

void Handovers::update() {
  review_listed_moves();
  context_.stays.awaits_record =
      !context_.has_record && (!lacks_record_ || record_.is_catching_up());
  // A witness syncs each entry before it votes on the next, and a machine that boots asks most of
  // them. So one more entry keeps any later start from being under an earlier count.
  if (!context_.stays.newly_moved.empty() && !std::exchange(awaits_entry_, true)) {
    record_.propose(NoChange(), context_.now + kSecond,
                    [this](const ChangeOutcome&) { awaits_entry_ = false; });
  }
  for (const WorkerId id : moving_) {
    if (proposed_.contains(id)) continue;
    std::optional<RecordChange> step = next_step(*record_.current().workers.find(id));
    if (!step) continue;
    proposed_.insert(id);
    record_.propose(std::move(*step), context_.now + kSecond,
                    [this, id](const ChangeOutcome&) { proposed_.erase(id); });
  }
}

}  // namespace hearsay
