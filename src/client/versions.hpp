// How the stamps that name published versions relate to a worker's events.
//
// At a resolution of 0 a version is an event. Above it, an event in mid-interval would make rows
// differ across the fleet, so a version only takes the next free number, and the worker's next
// event catches up. See journal/naming-versions.md.
#pragma once

#include "ipc/view.hpp"

namespace hearsay {

// The most that a version's number is above its worker's newest event. A version that would go
// further is an event after all. Others can thus tell a version from a stamp that is simply wrong.
inline constexpr std::uint64_t kMostVersionLead = 256;

// The same for versions that are published now. An older one may be from another resolution.
inline std::uint64_t most_version_lead(View view) {
  return view.header->event_resolution.load(std::memory_order_relaxed) > 0 ? kMostVersionLead : 0;
}

// The same for any version that may still be about.
inline std::uint64_t most_lead_so_far(View view) {
  return view.header->dealings.may_versions_lead ? kMostVersionLead : most_version_lead(view);
}

// The newest event that a worker has certainly reached if it has published `version`.
inline Stamp event_behind(Stamp version, std::uint64_t most_lead) {
  if (version.event == 0) return {};
  return {version.incarnation, version.event - std::min(version.event - 1, most_lead)};
}

}  // namespace hearsay
