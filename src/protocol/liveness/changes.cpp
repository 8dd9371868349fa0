#include "protocol/liveness/changes.hpp"

namespace hearsay {

using Kind = Change::Kind;

std::vector<WorkerId> Changes::resume() {
  std::vector<WorkerId> named;
  const ViewHeader& header = *context_.view.header;
  const std::uint64_t end = header.changes_written.load();
  for (std::uint64_t index = end - std::min(end, kChangeRing); index < end; ++index) {
    const ChangeEntry change = header.changes[index % kChangeRing].load();
    const WorkerId worker = column_of(change.worker);
    if (change.index != index || worker >= told_.size() || change.kind == Kind::missed) continue;
    assume(worker, change.incarnation,
           change.kind == Kind::went_silent ? Standing::silent
           : change.kind == Kind::closed    ? Standing::excused
                                            : Standing::alive,
           told_[worker].restarts);
    named.push_back(worker);
  }
  return named;
}

void Changes::tell(WorkerId worker, const Life& life, Standing standing, Cause cause) {
  const View& view = context_.view;
  Told& told = told_[worker];
  // A retirement can overtake the word of a start, or of an end.
  const bool is_owed = view.is_retired(worker) &&
                       (life.incarnation != told.incarnation || told.standing == Standing::alive);
  if (!view.is_member(worker) && !is_owed) {
    told.was_left_out = told.incarnation != 0;
    return;
  }
  if (standing == Standing::pending) return;
  if (life.incarnation != told.incarnation) {
    const bool is_first =
        life.restarts == 0 && (told.incarnation == 0 ||
                               !view.is_of(view.id_at(worker, told.incarnation), life.incarnation));
    // A file's worker is out of the fleet from a record that lacks it until one that has it. The
    // roster has counted its starts meanwhile, but watches were told of none.
    if (const WorkerId id = view.id_at(worker, told.incarnation);
        told.was_left_out && life.restarts > told.restarts + 1 && view.is_of(id, life.incarnation))
      miss(id);
    told = {
        .incarnation = life.incarnation, .standing = Standing::alive, .restarts = life.restarts};
    record(is_first ? Kind::started : Kind::restarted, worker, Cause::none);
  }
  const Standing before = std::exchange(told.standing, standing);
  if (before == standing) return;
  if (standing == Standing::alive) record(Kind::came_back, worker, cause);
  if (standing == Standing::silent) record(Kind::went_silent, worker, cause);
  if (standing == Standing::excused && before != Standing::pending)
    record(Kind::closed, worker, cause);
}

void Changes::miss(WorkerId public_id) {
  const WorkerId worker = column_of(public_id);
  if (context_.view.is_member(worker) || context_.fleet.worker(worker) != nullptr)
    append({.worker = public_id, .kind = Kind::missed});
}

void Changes::record(Kind kind, WorkerId worker, Cause cause) {
  const Incarnation incarnation = told_[worker].incarnation;
  const WorkerId id = context_.view.id_at(worker, incarnation);
  // Two retirements have overtaken it, for which watches were told `missed`.
  if (reuses_of(id) == ColumnOwner::kForgotten) return;
  append({.incarnation = incarnation, .worker = id, .kind = kind, .cause = cause});
}

void Changes::append(ChangeEntry change) const {
  ViewHeader& header = *context_.view.header;
  change.index = header.changes_written.load();
  change.at = context_.now;
  header.changes[change.index % kChangeRing].store(change);
  header.changes_written.store(change.index + 1);
}

}  // namespace hearsay
