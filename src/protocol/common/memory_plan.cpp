#include "protocol/common/memory_plan.hpp"

#include "base/assert.hpp"
#include "base/error.hpp"
#include "protocol/common/memory_costs.hpp"

namespace hearsay {
namespace {

using namespace memory_costs;

std::size_t workers_of(const Fleet& fleet, MachineId machine) {
  return std::ranges::count_if(fleet.workers, [&](const WorkerEntry& entry) {
    return entry.machine == machine && !entry.retired;
  });
}

// A worker gives send blocks back only once their messages have gone. With room for this many
// columns, ordinary growth never has to wait for that.
std::size_t with_headroom(std::size_t columns) { return columns + columns / 8 + kColumnsAhead; }

constexpr std::uint32_t kFewBlocks = 256;

// The roomiest geometry that fits, with headroom if that can be had.
Geometry choose_geometry(const Settings& settings, const Costs& costs, std::size_t columns) {
  // As near to a modest send buffer as fits.
  const std::uint32_t fewest_blocks = least_geometry(costs.sizing(), columns).send_blocks;
  Geometry least = modest_geometry(costs.sizing(), columns);
  while (least.send_blocks > fewest_blocks && !costs.fits(least, columns)) least.send_blocks -= 64;
  const std::size_t least_matrix = least_matrix_bytes(columns);
  const std::size_t ample_matrix = ample_matrix_bytes(settings, columns);
  HEARSAY_ASSERT(ample_matrix <= kMostMatrixBytes);
  // Where buffers fall short anyway, one more step from each of many workers may buy all the
  // matrix.
  Geometry traded = least;
  traded.matrix_bytes = pages(ample_matrix);
  if (!costs.fits(traded, columns) && least.send_blocks > fewest_blocks &&
      least.send_blocks < modest_geometry(costs.sizing(), columns).send_blocks) {
    traded.send_blocks -= 64;
    if (costs.fits(traded, columns)) return traded;
  }
  for (const std::size_t planned : {with_headroom(columns), columns}) {
    for (std::size_t step = 20; step > 0; --step) {
      const auto with_matrix = [&](std::size_t hundredths) {
        Geometry geometry =
            geometry_for(costs.sizing(), columns, std::min<std::size_t>(5, (step + 1) / 2),
                         std::max(least_matrix, ample_matrix * hundredths / 100));
        geometry.send_blocks = std::max({geometry.send_blocks, least.send_blocks, kFewBlocks});
        return geometry;
      };
      if (!costs.fits(with_matrix(5 * step), planned)) continue;
      // An agent pays for a send buffer for each worker, but for the matrix only once.
      std::size_t hundredths = 100;
      while (!costs.fits(with_matrix(hundredths), planned)) --hundredths;
      return with_matrix(hundredths);
    }
  }
  return least;
}

// A send buffer keeps a block for each idle channel. Where those would take over a quarter of it,
// it grows into whatever memory is spare.
Geometry with_room_for_idle_channels(Geometry geometry, const Settings& settings,
                                     const Costs& costs, std::size_t columns) {
  const std::size_t planned =
      costs.fits(geometry, with_headroom(columns)) ? with_headroom(columns) : columns;
  const std::size_t wanted =
      costs.peers(planned) + std::max<std::size_t>(geometry.send_blocks / 4 * 3,
                                                   ample_send_blocks(settings.max_message_bytes));
  for (Geometry larger = geometry; geometry.send_blocks < wanted; geometry = larger) {
    larger.send_blocks += 64;
    if (!costs.fits(larger, planned)) break;
  }
  return geometry;
}

// A peer's file passes the check if it has just one id in the block that starts here.
bool fits_block_at(const Costs& costs, std::size_t column) {
  return costs.fits(least_geometry(costs.sizing(), column + 1), column + 1);
}

// A whole number of blocks, which holds `columns` at least.
std::size_t most_columns(Costs costs, std::size_t columns) {
  // An id cannot be refused, so floors give way to it.
  costs.floors() = {};
  costs.allow_rows_of(0);
  std::size_t most = std::max<std::size_t>(blocks_for(columns), 1) * kBlockCells;
  while (most < kMaxWorkers && fits_block_at(costs, most)) most += kBlockCells;
  return most;
}

// Leaves them in `costs`. Each is paid from what the least geometry and the ones before it leave.
void pay_floors(const Census& census, Costs& costs, std::size_t columns) {
  const Settings& bounds = census.settings;
  const Geometry geometry = least_geometry(costs.sizing(), columns);
  Costs least = costs;
  const auto fits_with = [&](std::size_t desks) {
    least.keep_desks(desks);
    least.allow_rows_of(most_columns(least, columns));
    return least.fits(geometry, columns);
  };
  if (!fits_with(kLeastDesks)) costs.keep_desks(1);
  const bool fits = least.fits(geometry, columns) || fits_with(1);
  const auto left_in_worker = [&](const Geometry& with) {
    return std::min(kWorkerLogBytes, room_under(bounds.worker_memory, least.worker(with, columns)));
  };
  SetAside floors{.has_log = fits && left_in_worker(geometry) == kWorkerLogBytes};
  // Where messages are small, the least send buffer holds hardly any.
  Geometry usable = geometry;
  usable.send_blocks = std::max(usable.send_blocks, kFewBlocks);
  std::size_t spare = room_under(bounds.agent_memory, least.agent(usable, columns));
  if (floors.has_log) {
    floors.worker_log_bytes = left_in_worker(modest_geometry(costs.sizing(), columns));
    floors.log_bytes = std::min(spare, kLogFloorBytes + LogRoom::kHeaderBytes);
  }
  // Half is left for the send buffers, in which a stuck channel should hold up no other.
  // Late bases and the backlog of arrivals have the first claim on these.
  const std::size_t idle =
      std::min(costs.idle_references(columns) / 3,
               room_under(costs.idle_references(columns), 2 * kAmpleBacklogBytes));
  spare = (spare - floors.log_bytes) / 2 + idle;
  const SetAside wanted{.stretch_bytes = floors.has_log ? kStretchFloorBytes : 0,
                        .reassembly_bytes = std::min(
                            (census.machines - 1) * kReassemblyFloorForEach, kMostReassemblyFloor)};
  const auto share = [&](std::size_t bytes) {
    return spare >= wanted.heap() ? bytes : bytes * spare / wanted.heap();
  };
  floors.stretch_bytes = share(wanted.stretch_bytes);
  floors.reassembly_bytes = share(wanted.reassembly_bytes);
  floors.from_references = std::min(idle, floors.heap());
  costs.floors() = floors;
}

// A quarter of a worker's bound, unless fewer bytes hold every row.
std::size_t wanted_matrix_bytes(const Settings& settings, std::size_t columns) {
  const std::size_t every_row =
      columns * blocks_for(columns) * sizeof(MatrixBlock) / 7 * 8 + least_matrix_bytes(columns);
  return std::min<std::size_t>(
      {settings.worker_memory / 4, ample_matrix_bytes(settings, columns), every_row});
}

// Folding costs time, and senders wait while a pool is full. So a mailbox has every contact if that
// can be had, even for desks, and otherwise half of what is spare. Leaves the choice in `costs`.
void choose_contacts(Costs& costs, std::size_t columns) {
  const Geometry modest = modest_geometry(costs.sizing(), columns);
  const auto fit_all = [&](Costs& trial) {
    trial.pool_contacts(kContactSlots);
    while (!trial.fits(modest, columns) && trial.drop_desk()) {
    }
    return trial.fits(modest, columns);
  };
  if (Costs trial = costs; !fit_all(trial) || !fit_all(costs)) {
    const std::size_t most = std::max(costs.most_contacts(modest, columns), kLeastContactPool);
    costs.pool_contacts((kLeastContactPool + most) / 2);
  }
}

// Unmapping the view as it goes slows a worker's queries, so that is the last resort. Leaves the
// limit in force in `costs`.
void choose_groups_limit(const Settings& settings, Costs& costs, std::size_t columns) {
  const Geometry modest = modest_geometry(costs.sizing(), columns);
  costs.limit_groups(0);
  if (costs.worker(modest, columns) <= settings.worker_memory) return;
  // It gets what is left beside a send buffer in which a stuck channel holds up no other.
  costs.limit_groups(kLeastGroupsLimit);
  const std::size_t taken = costs.worker(modest, columns);
  costs.limit_groups(kLeastGroupsLimit + room_under(settings.worker_memory, taken));
}

// A worker that many write to fills its pool whenever it waits a moment for a core, while the
// others hardly use theirs. So a part of what is spare in both bounds is kept for lending.
std::size_t choose_contacts_to_lend(const Settings& settings, const Costs& costs,
                                    std::size_t columns) {
  if (!costs.folds_contacts(columns)) return 0;
  Geometry needed = modest_geometry(costs.sizing(), columns);
  if (!costs.fits(needed, columns)) needed = least_geometry(costs.sizing(), columns);
  const std::size_t wanted =
      std::min(costs.peers(columns), kContactSlots) - costs.contacts(columns);
  const std::size_t in_worker = room_under(settings.worker_memory, costs.worker(needed, columns));
  const std::size_t spare = costs.spare_side_contacts(needed, columns);
  const std::size_t in_floors =
      (costs.floors().heap() + costs.floors().log_bytes) / (kContactBytes + kResidentContactBytes);
  return std::min({wanted, 2 * kLeastContactPool, in_worker / kContactBytes * 3 / 4, spare,
                   (spare + in_floors) / 3});
}

// Where a worker has no room to map a quarter of its bound in rows, the agent holds that many all
// the same, as far as its own bound allows. Returns the bytes that this adds, and leaves them in
// `costs`, less what fewer comforts save and what is borrowed from side tracks.
std::size_t add_unmapped_rows(MemoryPlan& plan, const Settings& settings, Costs& costs,
                              const Geometry& used, std::size_t columns, std::size_t most) {
  const std::size_t goal = std::min(wanted_matrix_bytes(settings, columns), most);
  const std::size_t wanted = room_under(goal, used.matrix_bytes);
  // A worker needs some room to map them by turns.
  if (costs.mapped_view(used, columns) < View::kUnlimitedBytes + kLeastGroupsLimit) return 0;
  const std::size_t spare = room_under(
      settings.agent_memory, costs.agent(used, columns) + costs.file_bytes_for(kColumnsAhead));
  const std::size_t lent = costs.unused_side_marks(columns);
  const std::size_t saved = Costs::references_saved(plan.comforts, columns);
  const std::size_t added = std::min(wanted, spare + lent + saved) / 4096 * 4096;
  costs.add_to_arena(room_under(added, lent + saved));
  return added;
}

// As `ViewHeader::groups_limit`. `used` is without the unmapped rows.
std::uint32_t mapping_limit(const MemoryPlan& plan, const Settings& settings, const Costs& costs,
                            const Geometry& used, std::size_t columns) {
  const std::size_t taken =
      costs.worker(used, columns) + blocks_for(kColumnsAhead) * costs.group_bytes();
  const std::size_t room =
      costs.mapped_view(used, columns) + room_under(settings.worker_memory, taken);
  if (room >= View::memory({.matrix_bytes = plan.matrix_bytes}, columns)) return 0;
  return static_cast<std::uint32_t>(room - View::kUnlimitedBytes);
}

// Returns the bytes that this takes.
std::size_t allocate_ahead(MemoryPlan& plan, const Costs& costs, const Geometry& used,
                           std::size_t columns) {
  const std::size_t least = std::max<std::size_t>(blocks_for(columns), 1) * kBlockCells;
  std::size_t& ahead = plan.allocated_columns = std::min(least + kColumnsAhead, plan.max_columns);
  while (ahead > least && !costs.fits_files_for(used, columns, ahead - least)) ahead -= kBlockCells;
  return costs.file_bytes_for(ahead - least);
}

// A machine that is behind turns messages away once it lacks a contact, their base or room in its
// backlog, and their second copies put it further behind. So those three share the room for the
// rows that a large fleet's streams do not keep. A worker maps less of the view for the contacts,
// so neither total in `costs` changes.
void lend_idle_references(MemoryPlan& plan, Costs& costs, const Geometry& used,
                          std::size_t columns) {
  constexpr std::size_t kEach = kContactBytes + kResidentContactBytes;
  const std::size_t groups =
      room_under(costs.mapped_view(used, columns), View::kUnlimitedBytes + used.matrix_bytes);
  // A reader that waits may need a place for every id, while a poolful still drains.
  const std::size_t more =
      std::min({room_under(std::min(costs.peers(columns), kContactSlots), plan.contacts_to_lend),
                room_under(groups, kLeastGroupsLimit) / 4 / kContactBytes,
                costs.idle_references(columns) / 3 / kEach});
  if (more == 0) return;
  costs.spend_references(more * kEach);
  costs.limit_groups(groups - more * kContactBytes);
  costs.lend_contacts(plan.contacts_to_lend += more);
}

// The other two, as far as they lack it.
void share_out_idle_references(MemoryPlan& plan, const Costs& costs, std::size_t columns) {
  const std::size_t idle = costs.idle_references(columns);
  const std::size_t all_spare =
      Bases::kSpareTimes * plan.comforts.bases * Reference::bytes_for(blocks_for(columns));
  const std::size_t for_bases = std::min(idle / 2, room_under(all_spare, plan.spare_base_bytes));
  const std::size_t for_backlog =
      std::min(idle - for_bases, room_under(kAmpleBacklogBytes, plan.arrival_bytes));
  plan.spare_base_bytes += for_bases;
  plan.arrival_bytes += for_backlog;
  plan.reference_bytes -= for_backlog;
}

void share_out_heap(MemoryPlan& plan, const Settings& settings, const Costs& costs,
                    const Geometry& used, std::size_t columns) {
  const std::size_t taken = costs.agent(used, columns) + allocate_ahead(plan, costs, used, columns);
  if (taken > settings.agent_memory) plan.comforts = kFrugal;
  std::size_t extra = room_under(settings.agent_memory, taken);
  if (!used.state.has_buffers) {
    plan.has_subject_notes = extra >= columns * kSubjectNoteBytes;
    if (plan.has_subject_notes) extra -= columns * kSubjectNoteBytes;
  }
  const std::size_t cache = std::min<std::size_t>(extra / 8, settings.agent_memory / 32);
  plan.store_bytes = costs.state().store_bytes() + cache;
  plan.stretch_bytes = costs.floors().stretch_bytes;
  // Reassembly bounds a fast link's window, so its share is of all that the floors have taken too.
  const SetAside& floors = costs.floors();
  extra -= cache * 5 / 4;
  const std::size_t for_reassembly =
      std::clamp((extra + floors.heap() + floors.log_bytes) / 24, floors.reassembly_bytes,
                 floors.reassembly_bytes + extra / 2);
  extra += 2 * floors.reassembly_bytes;
  extra = (extra - 2 * for_reassembly) / 11 * 12;
  plan.reference_bytes =
      costs.least_references(columns) - Costs::references_saved(plan.comforts, columns) + extra / 2;
  plan.spare_base_bytes = extra / 4;
  plan.outcome_pages = costs.outcome_pages(extra / 16);
  plan.stream_bytes = costs.least_buffer(columns) + extra / 12;
  plan.reassembly_bytes = costs.least_buffer(columns) + for_reassembly;
  plan.arrival_bytes = extra / 16;
  plan.link_bytes = costs.least_buffer(columns) + extra / 16;
  if (taken <= settings.agent_memory) share_out_idle_references(plan, costs, columns);
}

std::size_t whole_mib(std::size_t bytes) { return (bytes + kMiB - 1) / kMiB * kMiB; }

std::string too_small(std::string_view setting, std::size_t bound, std::size_t least) {
  return std::string(setting) + " is " + std::to_string(bound / kMiB) +
         " MiB, which is too small for this fleet: the least is " + std::to_string(least / kMiB) +
         " MiB";
}

Mailboxes kind_of(const Geometry& geometry) {
  if (!geometry.state.has_buffers) return Mailboxes::bare;
  return geometry.gap_places == kCompactLogPlaces ? Mailboxes::compact : Mailboxes::full;
}

// Of the allowances for the two processes themselves, which are generous. A file that an earlier
// release passed may have no room for what has grown since. So a machine gives this up before it
// gives up `publish`, its first log, or its start. It is never spent on buffers.
struct Slack {
  std::size_t worker = 0;
  std::size_t agent = 0;
  std::size_t agent_for_each_id = 0;
  std::size_t agent_for_each_resident = 0;
  bool is_frugal = false;  // Also what the agent saves by that.
};
constexpr Slack kSlack{
    .worker = 512 * kKiB, .agent = 2 * kMiB, .agent_for_each_resident = kKiB, .is_frugal = true};
// What shared memory has grown by since version 0.3. `hearsay fleet` counts on so much of the
// slack, for lean mailboxes alone.
constexpr Slack kCheckedSlack{.worker = 384 * kKiB, .agent = 512 * kKiB, .agent_for_each_id = 160};
static_assert(kLogFloorBytes <= kSlack.agent);

// What a check asks room for, beyond ordinary messages.
struct Uses {
  bool side_tracks = false;
  std::size_t log_bytes = 0;
};

bool is_least(const Geometry& fixed) {
  return kind_of(fixed) != Mailboxes::full && fixed.state.desks <= kLeastDesks;
}

bool may_share_read_window(const Costs& costs, Mailboxes kind, const Geometry* fixed) {
  return costs.has_side_tracks() || kind >= Mailboxes::lean ||
         (fixed != nullptr && is_least(*fixed));
}

// What the machine takes at least, under the census's own bounds.
LeastBounds least_taken(Slack slack, const Census& census, std::size_t workers, Mailboxes kind,
                        const Geometry* fixed, Uses uses) {
  Costs costs(census, workers, kind, fixed);
  if (uses.side_tracks) costs.add_side_tracks();
  if (may_share_read_window(costs, kind, fixed)) costs.share_read_window();
  // They may come from any earlier file, so a running machine closes those that it must.
  if (fixed != nullptr || kind == Mailboxes::lean) costs.keep_desks(1);
  const std::size_t columns = census.columns;
  const Geometry geometry = least_geometry(costs.sizing(), columns);
  Costs with_fewest_desks = costs;
  with_fewest_desks.keep_desks(kLeastDesks);
  // Further desks give way to side tracks, but not the room that they would leave for a log.
  const std::size_t for_side_tracks =
      uses.side_tracks ? with_fewest_desks.agent(geometry, columns) + kLogFloorBytes : SIZE_MAX;
  if (uses.log_bytes != 0) {
    costs.keep_desks(kLeastDesks);
    costs.floors() = {.has_log = true, .worker_log_bytes = kWorkerLogBytes};
    costs.commit({.log_bytes = uses.log_bytes});
  }
  const std::size_t spared = slack.agent + columns * slack.agent_for_each_id +
                             workers * slack.agent_for_each_resident +
                             (slack.is_frugal ? costs.saved_if_frugal(columns) : 0);
  // A retired machine will never have a worker, whatever mailboxes it once made.
  return {census.is_retired ? 0 : costs.worker(geometry, columns) - slack.worker,
          std::min(costs.agent(geometry, columns), for_side_tracks) - spared};
}

// Raises the census's bounds until they are enough. A higher one may bring larger rings and more
// desks, which both must cover too.
LeastBounds raised_bounds(Slack slack, Census census, std::size_t workers, Mailboxes kind,
                          const Geometry* fixed, Uses uses) {
  for (Settings& bounds = census.settings;;) {
    const LeastBounds taken = least_taken(slack, census, workers, kind, fixed, uses);
    if (taken.worker <= bounds.worker_memory && taken.agent <= bounds.agent_memory)
      return {bounds.worker_memory, bounds.agent_memory};
    if (taken.worker > bounds.worker_memory) bounds.worker_memory = whole_mib(taken.worker);
    if (taken.agent > bounds.agent_memory) bounds.agent_memory = whole_mib(taken.agent);
  }
}

Result<> check_with(Slack slack, const Census& census, std::size_t workers, Mailboxes kind,
                    const Geometry* fixed, Uses uses = {}) {
  if (workers > kMaxResidents) {
    return fail(Errc::bad_config,
                "a machine may have at most " + std::to_string(kMaxResidents) + " workers");
  }
  const Settings& settings = census.settings;
  const LeastBounds least = raised_bounds(slack, census, workers, kind, fixed, uses);
  std::string why;
  if (least.worker != settings.worker_memory)
    why = too_small("worker_memory", settings.worker_memory, least.worker);
  if (least.agent != settings.agent_memory) {
    // Workers join one at a time, and whoever starts them must be able to allow for all.
    constexpr std::size_t kMore = 64;
    const std::size_t with_more =
        raised_bounds(slack, census, workers + kMore, kind, fixed, uses).agent;
    why += (why.empty() ? "" : "; and ") +
           too_small("agent_memory", settings.agent_memory, least.agent) + ", and about " +
           std::to_string(whole_mib((with_more - least.agent) / kMore) / kMiB) +
           " MiB more for each further worker there";
  }
  return why.empty() ? Result<>() : fail(Errc::bad_config, why);
}

Mailboxes choose_mailboxes(const Census& census, std::size_t workers) {
  for (const Mailboxes kind : {Mailboxes::full, Mailboxes::compact}) {
    if (check_with({}, census, workers, kind, nullptr)) return kind;
  }
  const bool can_publish =
      check_with(kSlack, census, workers, Mailboxes::lean, nullptr).has_value();
  return can_publish ? Mailboxes::lean : Mailboxes::bare;
}

}  // namespace

Result<> check_memory(const Fleet& fleet, MachineId machine, std::size_t workers, Mailboxes kind,
                      const Geometry* fixed) {
  return check_with(kind == Mailboxes::lean ? kCheckedSlack : Slack{}, {fleet, machine}, workers,
                    kind, fixed);
}

Result<> check_running(const Census& census, std::size_t workers, const Geometry& fixed,
                       std::size_t log_bytes) {
  return check_with(is_least(fixed) && log_bytes == 0 ? kSlack : Slack{}, census, workers,
                    kind_of(fixed), &fixed, {.log_bytes = log_bytes});
}

LeastBounds least_bounds(const Fleet& fleet, MachineId machine, std::size_t workers,
                         bool with_side_tracks) {
  const auto raised_from = [&](std::size_t worker, std::size_t agent) {
    Census census(fleet, machine);
    census.settings.worker_memory = worker;
    census.settings.agent_memory = agent;
    return with_side_tracks
               ? raised_bounds({}, census, workers, Mailboxes::full, nullptr, {.side_tracks = true})
               : raised_bounds(kCheckedSlack, census, workers, Mailboxes::lean, nullptr, {});
  };
  const Settings& own = fleet.settings;
  return {raised_from(whole_mib(8 * own.max_message_bytes), own.agent_memory).worker,
          raised_from(own.worker_memory, 0).agent};
}

Mailboxes mailboxes_for(const Fleet& fleet, MachineId machine, std::size_t workers) {
  return choose_mailboxes({fleet, machine}, workers);
}

Result<> check_side_tracks(const Fleet& fleet, MachineId machine, std::size_t workers) {
  return check_with({}, {fleet, machine}, workers, Mailboxes::full, nullptr, {.side_tracks = true});
}

Result<> check_logs(const Fleet& fleet, MachineId machine, std::size_t workers) {
  const Mailboxes kind = std::min(mailboxes_for(fleet, machine, workers), Mailboxes::lean);
  return check_with({}, {fleet, machine}, workers, kind, nullptr,
                    {check_side_tracks(fleet, machine, workers).has_value(), kLogFloorBytes});
}

// A machine may have made its mailboxes under any earlier file. These rules keep what a file
// would make at least as large as that, so that the file alone shows what the machine needs.
Result<> check_memory_after(const Fleet& before, const Fleet& fleet, MachineId machine) {
  const std::size_t workers = workers_of(fleet, machine);
  const Mailboxes kind = mailboxes_for(before, machine, workers_of(before, machine));
  if (Result<> fits = check_memory(fleet, machine, workers, kind); !fits) return fits;
  if (check_side_tracks(before, machine, workers_of(before, machine))) {
    if (Result<> fits = check_side_tracks(fleet, machine, workers); !fits) return fits;
  }
  const auto ring = [&](const Fleet& file) {
    return least_geometry({file.settings, kind}, columns_of(fleet)).inbox_bytes;
  };
  if (ring(fleet) >= ring(before)) return check_ids_after(before, fleet, machine);
  return fail(Errc::bad_config,
              "its inboxes were sized for the higher agent_memory: to lower that, stop the "
              "machine's workers and remove its run folder");
}

Result<> check_ids_after(const Fleet& before, const Fleet& fleet, MachineId machine) {
  const std::size_t blocks = blocks_for(columns_of(fleet));
  if (blocks <= std::max<std::size_t>(blocks_for(columns_of(before)), 1)) return {};
  const std::size_t workers = workers_of(before, machine);
  const Mailboxes kind = mailboxes_for(before, machine, workers);
  Costs costs({before, machine}, workers, kind);
  if (kind == Mailboxes::lean) costs.keep_desks(1);
  if (check_side_tracks(before, machine, workers)) {
    costs.add_side_tracks();
    costs.share_read_window();
  }
  if (fits_block_at(costs, (blocks - 1) * kBlockCells)) return {};
  return fail(Errc::bad_config,
              "the old file's memory bounds have no room for the new worker ids: first give every "
              "machine a file that only raises the bounds");
}

Result<MemoryPlan> plan_memory(const Census& census, const Geometry* fixed,
                               const Commitments& commitments) {
  const std::size_t workers = census.own_workers;
  const Mailboxes kind = fixed != nullptr ? kind_of(*fixed) : choose_mailboxes(census, workers);
  const Slack slack = kind >= Mailboxes::lean ? kSlack : Slack{};
  const Result<> fits = fixed != nullptr ? check_running(census, workers, *fixed)
                                         : check_with(slack, census, workers, kind, fixed);
  if (!fits) return fail(fits.error());
  const Settings& settings = census.settings;
  // The tables are rounded up to whole blocks, which the costs already allow for.
  const bool outgrown = blocks_for(commitments.columns) > blocks_for(census.columns);
  const std::size_t columns = outgrown ? commitments.columns : census.columns;
  Costs costs(census, workers, kind, fixed);
  if (fixed == nullptr &&
      check_with({}, census, workers, Mailboxes::full, nullptr, {.side_tracks = true}))
    costs.add_side_tracks();
  costs.commit_side_marks(commitments.side_marks);
  MemoryPlan plan;
  plan.shares_read_window = may_share_read_window(costs, kind, fixed) &&
                            !costs.fits(least_geometry(costs.sizing(), columns), columns);
  if (plan.shares_read_window) costs.share_read_window();
  pay_floors(census, costs, columns);
  // Only the speed of fetches depends on further desks, so they give way to the send buffers.
  do {
    plan.max_columns = most_columns(costs, columns);
    costs.allow_rows_of(plan.max_columns);
  } while (!costs.fits(modest_geometry(costs.sizing(), columns), columns) && costs.drop_desk());
  choose_contacts(costs, columns);
  // That agent knows the least mailboxes by their single desk, and would find no room for others.
  if (commitments.may_go_back && kind != Mailboxes::full &&
      costs.state().geometry().desks <= kLeastDesks)
    costs.keep_desks(1);
  plan.open_desks = costs.state().geometry().desks;
  choose_groups_limit(settings, costs, columns);
  costs.lend_contacts(plan.contacts_to_lend = choose_contacts_to_lend(settings, costs, columns));

  Geometry used = with_room_for_idle_channels(choose_geometry(settings, costs, columns), settings,
                                              costs, columns);
  plan.contacts = costs.contacts(columns);
  plan.folds_contacts = costs.folds_contacts(columns);
  plan.side_contacts = costs.side_contacts(columns);
  used.state = costs.state().geometry();
  used.has_side_tracks = costs.has_side_tracks();
  plan.geometry = fixed != nullptr ? *fixed : used;
  used.inbox_bytes = plan.geometry.inbox_bytes;
  used.overflow_bytes = plan.geometry.overflow_bytes;
  used.matrix_bytes = std::min(used.matrix_bytes, plan.geometry.matrix_bytes);
  plan.matrix_bytes =
      used.matrix_bytes + add_unmapped_rows(plan, settings, costs, used, columns,
                                            fixed != nullptr ? fixed->matrix_bytes : SIZE_MAX);
  if (fixed == nullptr) plan.geometry.matrix_bytes = plan.matrix_bytes;
  const std::uint32_t reserved = used.send_blocks;
  // A worker unmaps the blocks that it owes, so until a log is opened they may have its room,
  // unless the view is short of some too.
  const std::size_t for_log = costs.floors().worker_log_bytes;
  if (costs.mapped_view(used, columns) ==
      View::memory({.matrix_bytes = plan.matrix_bytes}, columns))
    costs.floors().worker_log_bytes = 0;
  // New memory leaves headroom, so that ordinary growth takes no blocks away.
  used.send_blocks +=
      costs.spare_blocks(used, fixed != nullptr ? columns + kColumnsAhead : with_headroom(columns));
  if (fixed == nullptr) plan.geometry.send_blocks = used.send_blocks;
  used.send_blocks = std::min(used.send_blocks, plan.geometry.send_blocks);

  const std::size_t without_commitments = costs.agent(used, columns);
  const std::size_t workers_bound =
      std::max<std::size_t>(settings.worker_memory, costs.worker(used, columns));
  costs.commit(commitments);
  const auto has_room = [&] {
    return costs.agent(used, columns) <=
           std::max<std::size_t>(settings.agent_memory, without_commitments);
  };
  const std::uint32_t least_blocks = least_geometry(costs.sizing(), columns).send_blocks;
  const auto fits_worker = [&] { return costs.worker(used, columns) <= workers_bound; };
  while (!(has_room() && fits_worker()) && used.send_blocks > least_blocks) used.send_blocks -= 64;
  if (!(has_room() && fits_worker())) costs.lend_contacts(plan.contacts_to_lend = 0);
  if (!has_room()) costs.floors().stretch_bytes = costs.floors().reassembly_bytes = 0;
  plan.has_room = has_room();
  plan.has_room_for_logs = (has_room() && fits_worker()) ||
                           (costs.floors().has_log && commitments.log_bytes <= kLogFloorBytes);
  const std::size_t not_lent = std::exchange(costs.floors().worker_log_bytes, for_log);
  Geometry tightest = used;
  tightest.send_blocks = std::min(least_blocks, used.send_blocks);
  plan.most_contacts = costs.most_contacts(tightest, columns);
  tightest.send_blocks =
      std::min(modest_geometry(costs.sizing(), columns).send_blocks, used.send_blocks);
  plan.most_side_contacts = costs.most_side_contacts(tightest, columns);
  plan.spare_side_contacts = costs.spare_side_contacts(tightest, columns);
  costs.floors().worker_log_bytes = not_lent;
  plan.send_blocks = used.send_blocks;
  // A gigabyte takes a virtual machine seconds, and its start waits. Workers allocate the rest.
  constexpr std::size_t kMostReservedBytes = 128 * kMiB;
  const auto share = static_cast<std::uint32_t>(kMostReservedBytes / kSharedBlockBytes /
                                                std::max<std::size_t>(workers, 1) / 64 * 64);
  plan.reserved_send_blocks = std::min({reserved, used.send_blocks, std::max(share, least_blocks)});
  if (plan.folds_contacts && costs.fits(used, columns))
    lend_idle_references(plan, costs, used, columns);
  plan.groups_limit = mapping_limit(plan, settings, costs, used, columns);
  share_out_heap(plan, settings, costs, used, columns);
  return plan;
}

}  // namespace hearsay
