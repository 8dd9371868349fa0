#include "protocol/state/log_progress.hpp"

namespace hearsay {

// The gate pulls one log at a time, so progress with any counts for all that wait their turn.
void LogProgress::tick() {
  if (context_.now < tell_at_ || is_stopping_) return;
  const Time gap = context_.tuning.state.slow_after / 4;
  tell_at_ = context_.now + gap;
  untold_.clear();
  if (std::exchange(pages_told_of_, gate_.pages_synced()) == gate_.pages_synced()) return;
  for (const WorkerId subject : gate_.subjects_held_since(context_.now - gap / 2)) {
    for_each_concerned(subject, [&](MachineId machine) { untold_[machine].insert(subject); });
  }
}

void LogProgress::tell_of_stop(const Store& store) {
  if (std::exchange(is_stopping_, true)) return;
  untold_.clear();
  for (const auto& [key, version] : store.versions()) {
    if (version.head) for_each_concerned(key.first, [&](MachineId machine) { untold_[machine]; });
  }
}

void LogProgress::for_each_concerned(WorkerId subject,
                                     const std::function<void(MachineId)>& visit) {
  const auto tell = [&](MachineId machine) {
    visit(machine);
    sessions_.wake(machine, context_.now);
  };
  const CopySet set = placement_.set_of(subject);
  const Placement::Machines earlier = placement_.earlier_homes(subject);
  std::ranges::for_each(set.members(), tell);
  std::ranges::for_each(earlier.span(), tell);
  tell(placement_.home_of(subject));
}

bool LogProgress::fill(Session& session) {
  const auto subjects = untold_.find(session.peer);
  if (subjects == untold_.end()) return false;
  Lane& lane = session.small();
  if (!session.has_room(lane)) return true;
  put_record(lane.out, Record::pulling, [&] {
    for (const WorkerId subject : subjects->second) lane.out.varint(subject);
  });
  untold_.erase(subjects);
  return false;
}

void LogProgress::on_record(MachineId machine, Reader& in) {
  if (in.empty()) placement_.note_stopping(machine);
  while (!in.empty()) {
    const WorkerId subject = take_worker(in);
    if (in.ok() && subject < context_.columns) placement_.note_pulling(machine, subject);
  }
}

}  // namespace hearsay
