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
