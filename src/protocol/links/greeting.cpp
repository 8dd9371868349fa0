#include "protocol/links/greeting.hpp"

#include <xxhash.h>

#include "base/error.hpp"
#include "protocol/liveness/hidden_pauses.hpp"
#include "protocol/record/fleet_record.hpp"

namespace hearsay {
namespace {

// As many as a `Time` holds.
constexpr std::uint64_t kLongestMs = kEndOfTime / kMillisecond;

std::uint32_t hash_of(std::string_view name) {
  return name.empty() ? 0 : static_cast<std::uint32_t>(XXH3_64bits(name.data(), name.size()));
}

void put_name(Buffer& out, const auto& entry) {
  out.fixed(hash_of(entry.name));
  out.varint(entry.reuses);
}

Moves told_moves(const MachineEntry& /*machine*/, bool /*is_recorded*/) { return 0; }
// A file's own count is no news, since the record may refuse it.
Moves told_moves(const WorkerEntry& worker, bool is_recorded) {
  return is_recorded ? worker.moves : 0;
}

std::vector<std::uint64_t> name_sums_of(const auto& entries, bool is_recorded) {
  std::vector<std::uint64_t> sums(entries.empty() ? 0 : entries.back().id / kBlockCells + 1);
  for (const auto& entry : entries) {
    const std::array<std::uint64_t, 4> told{entry.id, hash_of(entry.name), entry.reuses,
                                            told_moves(entry, is_recorded)};
    sums[entry.id / kBlockCells] += XXH3_64bits(told.data(), sizeof told);
  }
  return sums;
}

// Returns a test of whether the peer must be told of an entry.
auto differs_from(const std::vector<std::uint64_t>& peers, std::vector<std::uint64_t> own) {
  return [&peers, own = std::move(own)](const auto& entry) {
    const std::size_t block = entry.id / kBlockCells;
    return block >= peers.size() || peers[block] != own[block];
  };
}

// One end may only be ahead of the other, and have reused the id or the name.
bool take_rival_name(Reader& in, const auto* mine) {
  const auto hash = in.fixed<std::uint32_t>();
  const std::uint64_t reuses = in.varint();
  return in.ok() && mine != nullptr && reuses == mine->reuses && hash != 0 && !mine->name.empty() &&
         hash != hash_of(mine->name);
}

void put_branch(Buffer& out, const Branch& branch) {
  out.varint(branch.recoveries);
  out.varint(branch.entry);
  out.varint(branch.seams.size());
  for (const Seam& seam : branch.seams) {
    out.varint(seam.entry);
    out.fixed(seam.mark);
  }
}

Branch take_branch(Reader& in) {
  Branch branch{in.varint(), in.varint()};
  branch.seams.resize(in.below(kMostSeams + 1));
  for (Seam& seam : branch.seams) seam = {in.varint(), in.fixed<std::uint64_t>()};
  return branch;
}

tl::unexpected<Error> refuse(std::string why) { return fail(Errc::bad_config, std::move(why)); }

}  // namespace

void put_hello(Buffer& out, const Context& context, const Link& link, std::uint64_t digest,
               Time running_for, MachineId acquaintance) {
  put_record(out, Record::hello, [&] {
    // These three fields keep their place in every version.
    out.fixed(context.level);
    out.fixed(context.tuning.record.levels.newest);
    out.fixed(context.fleet.id);
    out.varint(context.self);
    out.varint(link.peer);
    put_identity(out, context.identity);
    out.byte((link.errand ? 1 : 0) | (link.gathers_all ? 2 : 0));
    out.fixed(digest);
    out.varint(context.plan.geometry.max_message_bytes);
    out.varint(context.plan.geometry.state.max_state_bytes);
    out.fixed(context.now);
    out.varint(static_cast<std::uint64_t>(unproven_time(*context.view.header)));
    out.varint(static_cast<std::uint64_t>(link.dial_time / kMicrosecond));
    out.varint(static_cast<std::uint64_t>(running_for / kMillisecond));
    out.varint(
        static_cast<std::uint64_t>(std::max<Time>(context.host.wall_clock(), 0) / kMillisecond));
    out.varint(context.furthest_entry);
    out.varint(link.told_rested);
    out.varint(acquaintance);
    // Otherwise the entry above says it all.
    const bool has_branch =
        context.level >= kLevel9 &&
        (!context.branch.seams.empty() || context.branch.entry != context.furthest_entry);
    out.byte((context.founding ? 1 : 0) | (has_branch ? 2 : 0));
    if (context.founding) out.fixed(*context.founding);
    if (has_branch) put_branch(out, context.branch);
  });
}

Result<Hello> take_hello(Reader& in, const Context& context, Link& link) {
  const auto level = in.fixed<Level>();
  const auto newest = in.fixed<Level>();
  if (const Result<> shared = context.tuning.record.levels.check_peer(context.level, level, newest);
      in.ok() && !shared)
    return refuse(shared.error().detail);
  const auto fleet_id = in.fixed<std::uint64_t>();
  const MachineId peer = take_machine(in);
  const MachineId meant = take_machine(in);
  link.identity = take_identity(in);
  const unsigned errand = in.byte();
  const auto digest = in.fixed<std::uint64_t>();
  const std::uint64_t max_message_bytes = in.varint();
  const std::uint64_t max_state_bytes = in.varint();
  const Time sent_at = take_time(in);
  const Time hidden_time = take_hidden_time(in);
  const Time dial_time = in.below<Time>(std::uint64_t{1} << 40) * kMicrosecond;
  const Time running_for = in.below<Time>(kLongestMs) * kMillisecond;
  const Time wall_clock = in.below<Time>(kLongestMs) * kMillisecond;
  const std::uint64_t entry = in.varint();
  const std::uint64_t rested = in.varint();
  const MachineId acquaintance = take_machine(in);
  const std::uint64_t history = in.below(4);
  if ((history & 1) != 0) link.founding = in.fixed<std::uint64_t>();
  // Both ends must judge alike: one that has opened the link closes it, and learns of no rival.
  if (level >= kLevel9) link.branch = {entry / kLineageSpan, entry};
  if ((history & 2) != 0) link.branch = take_branch(in);
  if (!in.ok()) return refuse("its greeting is malformed");
  if (fleet_id != context.fleet.id) return refuse("it belongs to another fleet");

  const bool as_dialled = !link.dialled || peer == link.peer;
  if (!link.dialled) {
    link.peer = peer;
    link.errand = errand != 0;
    link.gathers_all = (errand & 2) != 0;
    link.dial_time = dial_time;
  }
  if (meant != context.self || !as_dialled) {
    return refuse("the address of one of the two machines leads to another");
  }
  if (peer == context.self) return refuse("it has this machine's own id");
  const Geometry& geometry = context.plan.geometry;
  for (const auto& [setting, theirs, ours] :
       {std::tuple("max_message_bytes", max_message_bytes, geometry.max_message_bytes),
        std::tuple("max_state_bytes", max_state_bytes, geometry.state.max_state_bytes)}) {
    if (theirs == ours) continue;
    return refuse("its " + std::string(setting) + " is " + std::to_string(theirs) +
                  ", and this machine's is " + std::to_string(ours));
  }
  return Hello{digest, sent_at, hidden_time, running_for, wall_clock, entry, rested, acquaintance};
}

void put_name_sums(Buffer& out, const Fleet& fleet, bool is_recorded) {
  put_record(out, Record::name_sums, [&] {
    for (const auto& sums :
         {name_sums_of(fleet.machines, is_recorded), name_sums_of(fleet.workers, is_recorded)}) {
      out.varint(sums.size());
      for (const std::uint64_t sum : sums) out.fixed(sum);
    }
  });
}

NameSums take_name_sums(Reader& in) {
  NameSums all;
  for (std::vector<std::uint64_t>* sums : {&all.machines, &all.workers}) {
    sums->resize(in.below(blocks_for(kMaxWorkers) + 1));
    for (std::uint64_t& sum : *sums) sum = in.fixed<std::uint64_t>();
  }
  return all;
}

void put_names(Buffer& out, const Fleet& fleet, bool is_recorded, const NameSums& peers) {
  const auto machine_differs =
      differs_from(peers.machines, name_sums_of(fleet.machines, is_recorded));
  const auto worker_differs = differs_from(peers.workers, name_sums_of(fleet.workers, is_recorded));
  put_record(out, Record::names, [&] {
    out.varint(static_cast<std::uint64_t>(std::ranges::count_if(fleet.machines, machine_differs)));
    for (const MachineEntry& machine : fleet.machines) {
      if (!machine_differs(machine)) continue;
      out.varint(machine.id);
      put_name(out, machine);
    }
    for (const WorkerEntry& worker : fleet.workers) {
      if (!worker_differs(worker)) continue;
      out.varint(worker.id);
      put_name(out, worker);
      out.varint(told_moves(worker, is_recorded));
    }
  });
}

Result<> check_names(Reader& in, const Fleet& fleet, Stays& stays) {
  for (std::size_t count = in.below(kMaxMachines + 1); count > 0; --count) {
    const MachineEntry* mine = fleet.machine(take_machine(in));
    if (take_rival_name(in, mine)) {
      return refuse("its fleet file gives the id of machine " + mine->name + " to another");
    }
  }
  std::vector<std::pair<WorkerId, std::uint64_t>> moved;
  while (!in.empty()) {
    const WorkerEntry* mine = fleet.worker(take_worker(in));
    const bool is_rival = take_rival_name(in, mine);
    const std::uint64_t moves = in.varint();
    if (!in.ok() || mine == nullptr) continue;
    if (is_rival) {
      return refuse("its fleet file gives the id of worker " + mine->name + " to another");
    }
    if (moves > mine->moves) moved.emplace_back(mine->id, moves);
  }
  if (!in.ok()) return refuse("its list of names is malformed");
  for (const auto& [worker, moves] : moved) stays.note(worker, moves);
  return {};
}

}  // namespace hearsay
