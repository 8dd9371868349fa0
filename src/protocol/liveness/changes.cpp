#include "protocol/liveness/changes.hpp"

namespace hearsay {

using Kind = Change::Kind;

std::vector<WorkerId> Changes::resume() {
  std::vector<WorkerId> named;
  const ViewHeader& header = *context_.view.header;
  const std::uint64_t end = header.changes_written.load();
  for (std::uint64_t index = end - std::min(end, kChangeRing); index < end; ++index) {
    const ChangeEntry change = header.changes[index % kChangeRing].load();
    if (change.index != index || change.worker >= told_.size() || change.kind == Kind::missed)
      continue;
    assume(change.worker, change.incarnation,
           change.kind == Kind::went_silent ? Standing::silent
           : change.kind == Kind::closed    ? Standing::excused
                                            : Standing::alive,
           told_[change.worker].restarts);
    named.push_back(change.worker);
  }
  return named;
}

void Changes::tell(WorkerId worker, const Life& life, Standing standing, Cause cause) {
  if (!context_.view.is_member(worker) || standing == Standing::pending) return;
  Told& told = told_[worker];
  if (life.incarnation != told.incarnation) {
    const View& view = context_.view;
    const bool is_first =
        life.restarts == 0 && (told.incarnation == 0 ||
                               !view.is_of(view.id_at(worker, told.incarnation), life.incarnation));
    told = {life.incarnation, Standing::alive, life.restarts};
    record(is_first ? Kind::started : Kind::restarted, worker, Cause::none);
  }
  const Standing before = std::exchange(told.standing, standing);
  if (before == standing) return;
  if (standing == Standing::alive) record(Kind::came_back, worker, cause);
  if (standing == Standing::silent) record(Kind::went_silent, worker, cause);
  if (standing == Standing::excused && before != Standing::pending)
    record(Kind::closed, worker, cause);
}

void Changes::miss(WorkerId worker) {
  if (context_.view.is_member(worker)) record(Kind::missed, worker, Cause::none);
}

void Changes::record(Kind kind, WorkerId worker, Cause cause) {
  ViewHeader& header = *context_.view.header;
  const std::uint64_t index = header.changes_written.load();
  header.changes[index % kChangeRing].store(
      {index, told_[worker].incarnation, context_.now, worker, kind, cause});
  header.changes_written.store(index + 1);
}

}  // namespace hearsay
