// Turns answers about columns into answers about workers: each id gets its count of reuses, and
// what is known of a column's other owners is left out.
#pragma once

#include <hearsay/health.hpp>

#include "ipc/view.hpp"

namespace hearsay {

// The stamp, or nothing if it is not that worker's.
inline Stamp stamp_of(const View& view, WorkerId public_id, Stamp stamp) {
  return view.is_of(public_id, stamp.incarnation) ? stamp : Stamp{};
}

// Any other id that this machine lacks may have joined, since a message can overtake its sender's
// entry. A column's owner changes a moment before its marks of membership do.
inline bool has_retired(const View& view, WorkerId id) {
  const WorkerId column = column_of(id);
  if (column >= kMaxWorkers || reuses_of(id) == ColumnOwner::kForgotten) return true;
  if (column >= view.column_count()) return false;
  const ColumnOwner owner = view.owner(column);
  if (reuses_of(id) != owner.reuses) return reuses_of(id) < owner.reuses;
  return view.is_retired(column) && (owner.reuses == 0 || owner.successors_first != 0);
}

// Of a worker of which nothing is known.
inline Presence presence_of_stranger(WorkerId id) {
  return {.worker = id,
          .cause = Cause::never_started,
          .silent_for = kUnknownAge,
          .unheard_for = kUnknownAge};
}

// The columns of those that still have theirs.
std::vector<WorkerId> columns_of(const View& view, std::span<const WorkerId> public_ids);

// These two take the public id that was asked about.
void make_public(const View& view, Freshest& answer, WorkerId subject);
void make_public(const View& view, Presence& answer, WorkerId subject);

// Lists that were in order of column come to be in order of id.
void make_public(const View& view, std::vector<Freshest>& answers);
void make_public(const View& view, Silent& answer);
void make_public(const View& view, Health& answer);
void make_public(const View& view, Status& answer);
void make_public(const View& view, std::vector<News::Entry>& entries);

}  // namespace hearsay
