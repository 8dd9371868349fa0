// Divides the two memory bounds among the buffers, so that the bounds hold by construction.
//
// Floors are paid before any comfort: two desks, a log with its reader, and the heap without which
// logs crawl and a stall drops what has arrived. No commitment can take the first two away.
//
// Whether a running machine takes a file depends on that file and the one before it alone. The
// layout of shared memory is fixed when it is made, but the send buffers, the matrix and the desks
// use only as much of it as the plan in force allows, and give the rest back when the fleet grows.
#pragma once

#include "ipc/view.hpp"
#include "protocol/common/census.hpp"

namespace hearsay {

// A machine makes compact mailboxes if its bounds have no room for full ones. They have the least
// inbox that holds the largest message, and short logs of failures and gaps. Lean ones are the
// same, on a machine with the fewest desks for fetches, whose spilled queues may take turns at one
// window. Bare ones also lack the buffers for `publish`. They are only for a file that an earlier
// release took with bounds too small for those: `hearsay fleet` neither makes nor passes one.
enum class Mailboxes : std::uint8_t { full, compact, lean, bare };

// The most that `MemoryPlan::allocated_columns` is ahead of the fleet.
inline constexpr std::size_t kColumnsAhead = 256;

// Memory that a running machine cannot give back yet.
struct Commitments {
  std::size_t columns = 0;   // Tables never shrink, and grow with other machines' files too.
  std::size_t departed = 0;  // Mailboxes of workers that have been moved or retired.
  std::size_t contacts = 0;  // The most in any mailbox, if that is more than the file calls for.
  std::vector<std::uint32_t> send_extents = {};  // Of every mailbox: the blocks that are in use.
  std::size_t side_marks = 0;  // The side tracks' ports that have allocated their marks.
  // The contacts by which those ports have grown: in all, and the most in one mailbox.
  std::size_t side_growth = 0;
  std::size_t most_side_growth = 0;
  std::size_t log_bytes = 0;  // The areas of the log room that are in use.
  bool may_go_back = false;   // An agent of level 8 may yet take over the memory that is made.

  friend bool operator==(const Commitments&, const Commitments&) = default;
};

// What an agent keeps only for speed. A frugal one keeps less, where its bound has no room for
// more.
struct Comforts {
  std::size_t bases = 64;
  // A frame's small records, and again its bulk, end with the first that reaches this. A blocked
  // link holds a whole frame.
  std::size_t half_frame_bytes = 256 << 10;

  friend bool operator==(const Comforts&, const Comforts&) = default;
};
inline constexpr Comforts kFrugal{.bases = 16, .half_frame_bytes = 96 << 10};

struct MemoryPlan {
  Geometry geometry;
  // How much of that may be used.
  std::uint32_t send_blocks = 0;
  std::uint32_t reserved_send_blocks = 0;  // Those of them that are allocated before they are used.
  std::size_t contacts = 0;                // For each mailbox, the empty one included.
  std::size_t most_contacts = 0;  // With those of retired workers, for which send blocks give way.
  std::size_t contacts_to_lend = 0;     // In all, to mailboxes whose pools are full.
  std::size_t side_contacts = 0;        // For each side track's port. Those always fold.
  std::size_t most_side_contacts = 0;   // One may grow to so many, and send blocks then give way.
  std::size_t spare_side_contacts = 0;  // For all such growth, which counts this down.
  bool folds_contacts = false;          // There are too few for every worker to have one.
  std::uint32_t matrix_bytes = 0;       // Of the commitments, only the columns affect it.
  std::size_t open_desks = 0;           // Those that were once closed stay so.
  std::uint32_t groups_limit = 0;       // As in `ViewHeader`.
  // False while the commitments leave no room for all of the file's workers.
  bool has_room = true;
  // That, and the same within `worker_memory`, unless the logs take no more than their floor.
  bool has_room_for_logs = true;
  std::size_t max_columns = 0;  // How far the fleet can grow within the bounds.
  // Other machines' files can bring new worker ids while the run folder is full. So its files are
  // allocated for this many.
  std::size_t allocated_columns = 0;
  // The agent's heap.
  bool has_subject_notes = true;     // Only a machine with bare mailboxes can lack room for them.
  bool shares_read_window = false;   // Only where the mailboxes would not fit otherwise.
  std::size_t reference_bytes = 0;   // Rows that differences are made from, and their highs.
  std::size_t spare_base_bytes = 0;  // Of those, for bases that only a late run needs.
  std::size_t stream_bytes = 0;      // Sessions' unacknowledged bytes.
  std::size_t reassembly_bytes = 0;
  std::size_t store_bytes = 0;    // The index and cache of published state.
  std::size_t stretch_bytes = 0;  // For the pages of logs, beside what the store can lend them.
  std::size_t outcome_pages = 0;  // For all tables of outcomes together.
  std::size_t link_bytes = 0;     // Segments waiting for a link.
  std::size_t arrival_bytes = 0;  // Segments waiting for this agent, beyond the first few.
  Comforts comforts = {};
};

// `fixed` is the geometry of shared memory that already exists, or null. Fails only as
// `check_memory` does.
Result<MemoryPlan> plan_memory(const Census& census, const Geometry* fixed,
                               const Commitments& commitments = {});
inline Result<MemoryPlan> plan_memory(const Fleet& fleet, MachineId machine, const Geometry* fixed,
                                      const Commitments& commitments = {}) {
  return plan_memory(Census(fleet, machine), fixed, commitments);
}

// Whether the machine fits the bounds with this many workers of its own. Fails with `bad_config`,
// naming the least bound that would do.
Result<> check_memory(const Fleet& fleet, MachineId machine, std::size_t workers, Mailboxes kind,
                      const Geometry* fixed = nullptr);

struct LeastBounds {
  std::size_t worker = 0;
  std::size_t agent = 0;
};
// Those that `check_memory` would pass for lean mailboxes, or else `check_side_tracks`. Each is in
// whole MiB, and is enough beside the file's own value of the other.
LeastBounds least_bounds(const Fleet& fleet, MachineId machine, std::size_t workers,
                         bool with_side_tracks);

// The same as `check_memory` for a machine that has its shared memory, as `plan_memory` would
// judge. With `log_bytes`, the log room must be able to have that much too.
Result<> check_running(const Census& census, std::size_t workers, const Geometry& fixed,
                       std::size_t log_bytes = 0);

// The kind that the machine would make afresh.
Mailboxes mailboxes_for(const Fleet& fleet, MachineId machine, std::size_t workers);

// Whether it would make those with side tracks, for urgent messages and replies. They then stay,
// as a kind does. Fails as `check_memory`.
Result<> check_side_tracks(const Fleet& fleet, MachineId machine, std::size_t workers);

// Whether it would have room for a log and its reader. Fails as `check_memory`.
Result<> check_logs(const Fleet& fleet, MachineId machine, std::size_t workers);

// Whether a machine that runs `before` is sure to have room for `fleet`.
Result<> check_memory_after(const Fleet& before, const Fleet& fleet, MachineId machine);

// Whether it can hear of all the workers of `fleet` for as long as it has not been given that file.
Result<> check_ids_after(const Fleet& before, const Fleet& fleet, MachineId machine);

// An id that the file does not have may be in another machine's.
inline std::size_t planned_contacts(std::size_t retired, std::size_t columns) {
  columns = std::max<std::size_t>(blocks_for(columns), 1) * kBlockCells;
  return std::min(columns, contacts_for(columns - std::min(columns, retired))) + 1;
}

}  // namespace hearsay
