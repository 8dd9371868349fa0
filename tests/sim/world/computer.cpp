#include "sim/world/computer.hpp"

#include "protocol/common/memory_costs.hpp"
#include "protocol/state/copy_blocks.hpp"
#include "sim/world/agent_process.hpp"

namespace hearsay::sim {
namespace {

// A real agent also has code, libraries, stacks and TLS to fit in its bound.
constexpr std::size_t kUnsimulatedBytes = 20 << 20;

// A real worker unmaps the rows and columns that are past `groups_limit`. The agent gets no credit
// for a limit that no worker could keep, or for pages that it has not allocated. No worker touches
// what rows knew of superseded incarnations, or the counts of absence.
std::size_t mapped_of_view(const View& view, std::size_t allocated) {
  allocated -= sizeof(SupersededBlock) *
               std::ranges::count(view.header->superseded_blocks, BlockUse::in_use);
  allocated -= view.header->absence_room;
  const std::size_t limit = view.header->groups_limit.load();
  if (limit == 0) return allocated;
  const Geometry arena{.matrix_bytes = view.header->matrix_limit.load()};
  const std::size_t in_use = std::min(allocated, View::memory(arena, view.column_count()));
  const std::size_t kept = View::kUnlimitedBytes + std::max(limit, memory_costs::kLeastGroupsLimit);
  return allocated - (in_use - std::min(in_use, kept));
}

// Promise 5.
void require_within_bounds(const Computer& computer) {
  const Settings& settings = computer.fleet.settings;
  const std::size_t used = computer.agent()->memory() + kUnsimulatedBytes;
  if (used > settings.agent_memory) {
    violate("memory", "the agent on c{} holds {} bytes, over its bound of {}", computer.index(),
            used, settings.agent_memory);
  }
  const std::optional<View> view = computer.view();
  if (!view) return;
  const std::size_t of_view = mapped_of_view(*view, computer.view_file->allocated());
  for (const auto& [worker, file] : computer.mailbox_files) {
    if (file->size() == 0) continue;
    const Mailbox mailbox(file->base(), view->header->geometry);
    const std::size_t mapped = file->allocated() + of_view;
    // Only the agent touches the overflow ring and the tables of outcomes, and `used` counts them.
    std::size_t limit = settings.worker_memory + mailbox.geometry.overflow_bytes;
    if (mapped <= limit) continue;
    for (const Track track : mailbox.geometry.tracks()) {
      const Mailbox part = mailbox.on(track);
      if (part.port->fates_logged != 0 || part.port->gaps_logged != 0)
        limit += part.tables.size() - std::min(part.tables.size(), file->lacking(part.tables));
    }
    if (mapped > limit) {
      violate("memory", "w{} maps more than its bound", worker);
    }
  }
}

}  // namespace

Computer::Computer(Timeline& world_timeline, Network& world_network, MachineId id, Fleet fleet_file)
    : timeline(world_timeline),
      network(world_network),
      disk(timeline.random),
      fleet(std::move(fleet_file)),
      alarm_(timeline, [this] { step(); }) {
  station.machine = id;
  station.on_readable = [this] {
    if (agent_ && agent_->waits_for_links()) wake_agent(std::nullopt);
  };
  station.on_drained = station.on_readable;
  network.attach(station);
  clocks.drift_ppm = timeline.random.between(-Clocks::kMostDriftPpm, Clocks::kMostDriftPpm);
  power_on();
}

Computer::~Computer() = default;

std::optional<View> Computer::view() const {
  if (!view_file || view_file->size() < sizeof(ViewHeader)) return std::nullopt;
  const View mapped(view_file->base());
  return mapped.header->magic.load() == kViewMagic ? std::optional(mapped) : std::nullopt;
}

Time Computer::now() const {
  const std::optional<View> mapped = view();
  return mapped ? mapped->time_at(system_time()) : system_time();
}

bool Computer::serving() const {
  if (!agent_ || station.paused) return false;
  const auto mapped = view();
  return mapped && mapped->header->pulse.load().state == AgentState::running;
}

const Fleet& Computer::in_force() const {
  const std::optional<View> mapped = view();
  const auto found = name_files.find(mapped ? mapped->header->fleet_digest.load() : 0);
  return found != name_files.end() ? found->second : fleet;
}

void Computer::power_on() {
  station.powered = true;
  booted_at = timeline.now();
  boot_id = timeline.random.next();
  const Time uptime = timeline.random.spread(kSecond, 10'000'000 * kSecond);
  clocks.origin = uptime - clocks.elapsed(timeline.now());
}

void Computer::power_off() {
  station.powered = false;
  kill_agent();
  view_file.reset();
  state_file.reset();
  log_room_file.reset();
  mailbox_files.clear();
  disk.lose_power();
}

Result<> Computer::start_agent() {
  timeline.trace("c{} starts the agent of m{}", index(), machine());
  agent_ = std::make_unique<AgentProcess>(*this);
  agent_started_at = fleet_read_at = timeline.now();
  has_unread_fleet = false;
  Result<> started = agent_->start();
  if (!started) {
    agent_.reset();
    return started;
  }
  station.listening = true;
  wake_agent();
  return {};
}

void Computer::stop_agent() {
  agent_->stop();
  on_step();
  kill_agent();
}

void Computer::ask_agent_to_stop() {
  stopping_ = true;
  wake_agent();
}

void Computer::kill_agent() {
  if (!agent_) return;
  stopping_ = false;
  timeline.trace("c{} loses its agent", index());
  on_metrics(agent_->metrics());
  agent_->interrupt_disk();
  agent_.reset();
  processor.abandon_turn();
  while (!station.links.empty()) network.close(station.links.back(), !station.powered);
  station.readable.clear();
  station.listening = station.paused = false;
}

void Computer::pause_agent(bool paused) {
  station.paused = paused && agent_;
  wake_agent();
}

void Computer::install(Fleet fleet_file) {
  fleet = std::move(fleet_file);
  has_unread_fleet = true;
  if (agent_) agent_->note_new_fleet();
  wake_agent();
}

void Computer::wake_agent(std::optional<std::uint8_t> ring) {
  if (ring) rings.set(*ring);
  alarm_.ring_by(timeline.now() + timeline.random.spread(5 * kMicrosecond, 200 * kMicrosecond));
}

void Computer::sample_cpu() {
  const Time elapsed = timeline.now() - sampled_at_;
  if (elapsed < 200 * kMillisecond) return;
  const double own = seconds_in(processor.used - sampled_.used) / seconds_in(elapsed);
  const double stolen = seconds_in(processor.withheld - sampled_.withheld) / seconds_in(elapsed);
  // An agent that gets only a share of a core has none to spare.
  const double others = processor.thousandths % 1000 != 0 ? cores : busy_cores;
  agent_->sample_cpu({static_cast<double>(cores), others + own, stolen, own});
  sampled_at_ = timeline.now();
  sampled_ = processor;
}

void Computer::step() {
  if (!agent_ || station.paused) return;
  if (timeline.now() < processor.busy_until()) return alarm_.ring_by(processor.busy_until());
  if (stopping_ && agent_->withdraw()) {
    stop_agent();
    return on_exit(std::nullopt);
  }
  sample_cpu();
  processor.begin_turn(agent_->metrics());
  const std::optional<Time> next = agent_->step();
  processor.end_turn(agent_->metrics(), timeline.now());
  is_agent_dying = !next;
  on_step();
  require_within_bounds(*this);
  if (next) {
    alarm_.ring_by(*next + timeline.random.spread(5 * kMicrosecond, 200 * kMicrosecond));
    return;
  }
  const std::optional<Error> failure = agent_->failure();
  kill_agent();
  on_exit(failure);
}

WorkerId subject_of(const CopyFile::Block& block) {
  constexpr std::size_t kSubjectAt = 20;
  return Reader(Bytes(*block).subspan(kSubjectAt)).fixed<StoredWorker>();
}

bool has_synced(const Computer& computer, WorkerId subject, Stamp stamp) {
  CopyScan scan(computer.fleet.id);
  for (const CopyFile::Block& block : computer.disk.copies.synced()) {
    if (block && subject_of(block) == subject) std::ignore = scan.feed(*block);
  }
  const std::vector<CopyScan::Copy> copies = scan.finish();
  return !copies.empty() && copies.back().label.stamp >= stamp;
}

}  // namespace hearsay::sim
