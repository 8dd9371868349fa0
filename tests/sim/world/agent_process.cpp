#include "sim/world/agent_process.hpp"

#include "base/error.hpp"
#include "protocol/common/machine_context.hpp"
#include "protocol/links/greeting.hpp"
#include "protocol/record/record_service.hpp"
#include "sim/world/log_rules.hpp"

namespace hearsay::sim {
namespace {

constexpr int kMostTurnsWithoutRest = 5000;
constexpr const char* kNoRoom = "the run folder is full";

Result<> take_room(Computer& computer, const Mapping& file, std::span<std::byte> part) {
  if (computer.run_folder_room == SIZE_MAX) return {};
  const std::size_t bytes = file.lacking(part);
  if (bytes > computer.run_folder_room) return fail(Errc::io, kNoRoom);
  computer.run_folder_room -= bytes;
  return {};
}

Result<std::byte*> map(Computer& computer, std::shared_ptr<Mapping>& file, std::size_t bytes) {
  if (!file) file = std::make_shared<Mapping>();
  if (bytes > file->size()) {
    const Result<> taken =
        take_room(computer, *file, {file->base() + file->size(), bytes - file->size()});
    if (!taken) return fail(taken.error());
  }
  file->grow(bytes);
  return file->base();
}

}  // namespace

AgentProcess::AgentProcess(Computer& computer)
    : computer_(computer), timeline_(computer.timeline) {}

AgentProcess::~AgentProcess() { calls_left_ = 0; }

template <class Call>
auto AgentProcess::in_node(Call call) {
  const Charge charge(&heap_);
  return call();
}

Charge AgentProcess::enter() {
  if (calls_left_ > 0 && --calls_left_ == 0) throw Death{};
  return Charge(nullptr);
}

Result<> AgentProcess::start() {
  auto node = in_node([&] {
    return Node::start(
        *this,
        {.fleet = computer_.fleet,
         .machine = computer_.machine(),
         .stored_record = computer_.disk.record().incarnations.bytes(),
         .stored_fleet_record = computer_.disk.record().fleet_record.bytes(),
         .has_copies = !computer_.disk.copies.synced().empty(),
         .are_copies_vouched_for = std::exchange(computer_.vouches_for_copies, false),
         .given_record = computer_.given_record,
         .boot_id = computer_.boot_id,
         .seed = timeline_.random.next(),
         .cores = computer_.cores,
         .pid = 1,
         .tuning = computer_.tuning},
        computer_.system_time());
  });
  if (!node) return fail(node.error());
  node_ = std::move(*node);
  // The simulated operator never puts back a small file that the fleet has outgrown.
  if (!computer_.fleet.is_joinable()) node_->record().note_novelty();
  return {};
}

std::optional<Time> AgentProcess::step() {
  if (is_dead_) return std::nullopt;
  const Time now = computer_.system_time();
  bool had_input = false;
  follow_wall_clock();
  try {
    take_up_fleet();
    node_->order_to_leave(computer_.is_ordered_to_leave);
    finish_disk_work(now);
    had_input = read_links(now);
    wait_ = in_node([&] { return node_->turn(now); });
  } catch (const Death&) {
    return std::nullopt;
  }
  if (failure()) return std::nullopt;

  turns_without_rest_ = had_input || wait_.until > now ? 0 : turns_without_rest_ + 1;
  if (turns_without_rest_ > kMostTurnsWithoutRest) {
    violate("spinning", "the agent on c{} never waits", computer_.index());
  }
  Time next = timeline_.now() + std::min(wait_.until - now, 3600 * kSecond);
  if (!storing_.empty()) next = std::min(next, storing_.front().due);
  if (copy_job_) next = std::min(next, std::max(copy_job_due_, computer_.disk.hung_until));
  if (!log_jobs_.empty()) next = std::min(next, std::max(log_job_due_, computer_.disk.hung_until));
  if (!spill_jobs_.empty()) next = std::min(next, spill_jobs_.front().due);
  return std::max(next, timeline_.now());
}

bool AgentProcess::withdraw() {
  try {
    return !is_dead_ && in_node([&] { return node_->withdraw(computer_.system_time()); });
  } catch (const Death&) {
    is_dead_ = true;
    return false;
  }
}

void AgentProcess::stop() {
  calls_left_ = 0;
  in_node([&] { node_->stop(computer_.system_time()); });
}

Result<> AgentProcess::publish_names(const Fleet& fleet, std::uint64_t digest,
                                     const FleetNews& /*news*/) {
  const Charge call = enter();
  const std::uint64_t in_force = computer_.view()->header->fleet_digest.load();
  if (computer_.lacks_room_for_names && in_force != 0 && digest != in_force)
    return fail(Errc::io, kNoRoom);
  std::erase_if(computer_.name_files, [&](const auto& file) { return file.first != in_force; });
  if (digest != digest_of(fleet)) violate("names", "c{} has a wrong digest", computer_.index());
  computer_.name_files[digest] = fleet;
  computer_.fleet_read_at = timeline_.now();
  return {};
}

Result<> AgentProcess::offer(const Fleet& fleet) {
  const auto text = static_cast<std::uint64_t>(computer_.system_time());  // Each is written afresh.
  return in_node([&] { return node_->reload(fleet, text, computer_.system_time()); });
}

void AgentProcess::use_record(const std::function<void(RecordService&)>& call) {
  in_node([&] { call(node_->record()); });
  computer_.wake_agent();
}

void AgentProcess::take_up_fleet() {
  if (!std::exchange(fleet_changed_, false)) return;
  computer_.fleet_read_at = timeline_.now();
  computer_.has_unread_fleet = false;
  const Result<> taken = offer(computer_.fleet);
  if (!taken) {
    timeline_.trace("c{} refuses its fleet file: {}", computer_.index(), taken.error().message());
    const MachineEntry* self = computer_.fleet.machine(computer_.machine());
    if (!self->retired && taken.error().detail != kNoRoom)
      violate("reload", "{}", taken.error().message());
  }
}

bool AgentProcess::read_links(Time now) {
  Network& network = computer_.network;
  std::vector<LinkId> links;
  links.swap(computer_.station.readable);
  for (const LinkId link : links) {
    if (!network.is_open(link)) continue;
    network.read(link, input_);
    if (input_.connected) in_node([&] { node_->on_connected(link, now); });
    if (!input_.bytes.empty()) computer_.on_heard(input_.voice, input_.bytes.size());
    for (Bytes rest = input_.bytes; !rest.empty() && network.is_open(link);) {
      const bool split = timeline_.random.one_in(8);
      const Bytes piece = split ? rest.first(timeline_.random.spread(1, rest.size())) : rest;
      in_node([&] { node_->on_bytes(link, piece, now); });
      rest = rest.subspan(piece.size());
    }
    if (input_.closed && network.is_open(link)) {
      network.close(link);
      in_node([&] { node_->on_closed(link, now); });
    }
  }
  return !links.empty();
}

void AgentProcess::finish_disk_work(Time now) {
  while (!storing_.empty() && storing_.front().due <= timeline_.now()) {
    const bool stored = computer_.disk.store(storing_.front().job());
    timeline_.trace("c{} {} its {} record", computer_.index(), stored ? "syncs" : "fails to sync",
                    storing_.front().file == StoredFile::incarnations ? "incarnation" : "fleet");
    storing_.pop_front();
    const Result<> result = stored ? Result<>{} : fail(Errc::io, "the disk refused");
    in_node([&] { node_->on_stored(result, now); });
  }
  if (copy_job_ && std::max(copy_job_due_, computer_.disk.hung_until) <= timeline_.now()) {
    const CopyJobEnd end = computer_.disk.perform(*std::exchange(copy_job_, std::nullopt));
    in_node([&] { node_->on_copies_done(end, now); });
  }
  if (!log_jobs_.empty() && std::max(log_job_due_, computer_.disk.hung_until) <= timeline_.now()) {
    for (const LogJob& job : std::exchange(log_jobs_, {}))
      log_job_ends_.push_back(computer_.disk.perform(job));
  }
  while (!spill_jobs_.empty() && spill_jobs_.front().due <= timeline_.now()) {
    const SpillJob job = spill_jobs_.front();
    spill_jobs_.pop_front();
    const bool opens = job.kind == SpillJob::Kind::write || job.kind == SpillJob::Kind::read;
    const SpillEnd end = opens && computer_.lacks_descriptors ? SpillEnd::put_off
                         : perform(job)                       ? SpillEnd::done
                                                              : SpillEnd::failed;
    in_node([&] {
      if (job.kind == SpillJob::Kind::write) node_->on_spill_written(job.worker, end, now);
      if (job.kind == SpillJob::Kind::read || job.kind == SpillJob::Kind::check)
        node_->on_spill_read(job.worker, end, now);
    });
  }
}

bool AgentProcess::perform(const SpillJob& job) {
  Disk& disk = computer_.disk;
  const auto stored = [&] { return static_cast<std::int64_t>(disk.spill_bytes(job.worker)); };
  std::optional<std::int64_t>& room = computer_.spill_room;
  const std::int64_t before = stored();
  if (job.kind == SpillJob::Kind::write) {
    if (room && *room < std::ssize(job.from)) return false;
    if (room) *room -= std::ssize(job.from);
    return disk.write_spill(job.worker, job.offset, job.from);
  }
  if (job.kind == SpillJob::Kind::read) {
    computer_.spill_bytes_read += job.into.size();
    return disk.read_spill(job.worker, job.offset, job.into);
  }
  if (job.kind == SpillJob::Kind::check) return disk.has_spill(job.worker, job.offset, job.count);
  disk.discard_spill(job.worker, job.offset, job.kind == SpillJob::Kind::discard_all);
  if (room) *room += before - stored();
  return true;
}

void AgentProcess::interrupt_disk() {
  if (!storing_.empty() && timeline_.random.one_in(2))
    computer_.disk.store_without_sync(storing_.front().job());
  if (copy_job_ && copy_job_->kind == CopyJob::Kind::write)
    computer_.disk.copies.write_without_sync(*copy_job_);
  for (const LogJob& job : log_jobs_) computer_.disk.logs.interrupt(job);
  if (spill_jobs_.empty() || timeline_.random.one_in(2)) return;
  SpillJob& job = spill_jobs_.front();
  job.from = job.from.first(timeline_.random.below(job.from.size() + 1));
  perform(job);
}

std::size_t AgentProcess::memory() const {
  std::size_t total = std::max<std::int64_t>(heap_, 0);
  for (const LinkId link : computer_.station.links) total += computer_.network.buffered(link);
  if (computer_.view_file) total += computer_.view_file->allocated();
  if (computer_.log_room_file) total += computer_.log_room_file->allocated();
  if (computer_.state_file) total += computer_.state_file->allocated();
  for (const auto& [worker, file] : computer_.mailbox_files) total += file->allocated();
  return total;
}

LinkId AgentProcess::dial(const MachineEntry& machine) {
  const Charge call = enter();
  return computer_.network.dial(computer_.station, machine.id);
}

Time AgentProcess::dial_answered_in(LinkId link) const {
  return computer_.network.dial_answered_in(link);
}

void AgentProcess::write(LinkId link, Bytes bytes) {
  const Charge call = enter();
  // Of a step of its wall clock, an agent tells within a few ticks.
  const Time present = computer_.clocks.wall_origin;
  computer_.network.set_voice(
      link, {computer_.machine(), computer_.view()->header->tenure.load().identity.copy,
             computer_.agent_started_at, present, std::min(present, settled_wall_origin_)});
  computer_.network.write(link, bytes);
}

void AgentProcess::follow_wall_clock() {
  const Time awake = std::min(timeline_.now() - std::exchange(stepped_at_, timeline_.now()), kTick);
  const Time present = computer_.clocks.wall_origin;
  wall_steady_for_ = std::exchange(wall_origin_, present) == present ? wall_steady_for_ + awake : 0;
  settled_wall_origin_ =
      wall_steady_for_ >= 8 * kTick ? present : std::min(present, settled_wall_origin_);
}

void AgentProcess::flush(LinkId link) {
  const Charge call = enter();
  computer_.network.flush(link);
}

std::size_t AgentProcess::unsent(LinkId link) const { return computer_.network.unsent(link); }
std::size_t AgentProcess::untransmitted(LinkId link) const {
  return computer_.network.untransmitted(link);
}

void AgentProcess::close(LinkId link) {
  const Charge call = enter();
  computer_.network.close(link);
}

Result<std::byte*> AgentProcess::map_view(std::size_t bytes) {
  const Charge call = enter();
  return map(computer_, computer_.view_file, bytes);
}

Result<std::byte*> AgentProcess::map_mailbox(WorkerId worker, std::size_t bytes) {
  const Charge call = enter();
  return map(computer_, computer_.mailbox_files[worker], bytes);
}

Mapping& AgentProcess::mapping_of(std::span<std::byte> part) const {
  for (const auto& [worker, file] : computer_.mailbox_files) {
    if (file->contains(part)) return *file;
  }
  for (Mapping* file : {computer_.state_file.get(), computer_.log_room_file.get()}) {
    if (file != nullptr && file->contains(part)) return *file;
  }
  if (!computer_.view_file->contains(part)) violate("host", "that memory is in no mapping");
  return *computer_.view_file;
}

Result<> AgentProcess::allocate(std::span<std::byte> part) {
  const Charge call = enter();
  Mapping& file = mapping_of(part);
  const bool is_apart =
      &file != computer_.view_file.get() && &file != computer_.state_file.get() &&
      &file != computer_.log_room_file.get() &&
      part.data() >= file.base() + Mailbox::bytes(computer_.view()->header->geometry, kMaxWorkers);
  return take_room(computer_, file, part).map([&] {
    is_apart ? file.allocate_apart(part) : file.allocate(part);
  });
}

void AgentProcess::release(std::span<std::byte> part) {
  const Charge call = enter();
  mapping_of(part).release(part);
}

Result<std::byte*> AgentProcess::map_state(std::size_t bytes) {
  const Charge call = enter();
  return map(computer_, computer_.state_file, bytes);
}

Result<std::byte*> AgentProcess::map_log_room(std::size_t bytes) {
  const Charge call = enter();
  return map(computer_, computer_.log_room_file, bytes);
}

void AgentProcess::remove_mailbox(WorkerId worker) {
  const Charge call = enter();
  for (const SpillJob& job : spill_jobs_) {
    if (job.worker == worker && job.from.size() + job.into.size() != 0) {
      violate("host", "w{}'s mailbox was removed while the disk was using it", worker);
    }
  }
  computer_.mailbox_files.erase(worker);
  computer_.disk.discard_spill(worker, 0, true);
}

void AgentProcess::remove_all() {
  const Charge call = enter();
  computer_.view_file.reset();
  computer_.state_file.reset();
  computer_.log_room_file.reset();
  computer_.mailbox_files.clear();
  computer_.disk.remove_spills();
}

bool AgentProcess::is_open(WorkerId worker) {
  const Charge call = enter();
  return computer_.locks.contains(worker);
}

Rings AgentProcess::take_rings() { return std::exchange(computer_.rings, {}); }

void AgentProcess::ring_bell(WorkerId worker) {
  const Charge call = enter();
  if (const auto lock = computer_.locks.find(worker); lock != computer_.locks.end()) lock->second();
}

void AgentProcess::store(const StoreJob& job) {
  const Charge call = enter();
  if (std::ranges::count(storing_, job.file, &Storing::file) != 0)
    violate("host", "one file was stored twice at once");
  timeline_.absorb(job.bytes);
  const Time start = storing_.empty() ? timeline_.now() : storing_.back().due;
  storing_.push_back({start + computer_.disk.next_latency(),
                      job.file,
                      job.appends,
                      {job.bytes.begin(), job.bytes.end()}});
}

void AgentProcess::work_on_copies(const CopyJob& job) {
  const Charge call = enter();
  if (copy_job_) violate("host", "two jobs on the copies were begun at once");
  require_pages_first(computer_, job);
  copy_job_ = job;
  const Time latency = computer_.disk.next_latency();
  copy_job_due_ = timeline_.now() + (job.kind == CopyJob::Kind::read ? latency / 8 : latency);
}

void AgentProcess::begin(std::span<const LogJob> jobs) {
  const Charge call = enter();
  if (!log_jobs_.empty() || !log_job_ends_.empty())
    violate("host", "jobs on the logs were begun before the last had ended");
  for (const LogJob& job : jobs) {
    if (jobs.size() > 1 &&
        (job.kind != LogJob::Kind::write || std::ranges::count(jobs, job.file, &LogJob::file) != 1))
      violate("host", "only writes to different files can be begun together");
    require_named_pages_stay(computer_, job);
  }
  ++computer_.disk.logs.jobs;
  computer_.disk.logs.syncs += jobs[0].kind == LogJob::Kind::write ? 1 : 0;
  log_jobs_.assign(jobs.begin(), jobs.end());
  const Time latency = computer_.disk.next_latency();
  const Time syncs = std::ssize(jobs) * computer_.disk.logs.sync_takes;
  log_job_due_ =
      timeline_.now() + (jobs[0].kind == LogJob::Kind::write ? latency + syncs : latency / 8);
}

std::vector<LogJobEnd> AgentProcess::take_ends() {
  // A copy, since the node frees it.
  std::vector<LogJobEnd> ends = log_job_ends_;
  const Charge call = enter();
  log_job_ends_.clear();
  return ends;
}

// The syncs that are left tell one step from the next.
std::uint64_t AgentProcess::steps_done() const {
  const Time each = computer_.disk.logs.sync_takes;
  if (each == 0 || timeline_.now() < computer_.disk.hung_until) return 0;
  return static_cast<std::uint64_t>(std::max<Time>(log_job_due_ - timeline_.now(), 0) / each);
}

void AgentProcess::queue(SpillJob job) {
  const Charge call = enter();
  const Time start = spill_jobs_.empty() ? timeline_.now() : spill_jobs_.back().due;
  job.due = start + computer_.disk.next_latency() / 8;
  spill_jobs_.push_back(job);
}

void AgentProcess::spill_write(WorkerId worker, std::uint64_t offset, Bytes bytes) {
  queue({.kind = SpillJob::Kind::write, .worker = worker, .offset = offset, .from = bytes});
}

void AgentProcess::spill_read(WorkerId worker, std::uint64_t offset, std::span<std::byte> into) {
  queue({.kind = SpillJob::Kind::read, .worker = worker, .offset = offset, .into = into});
}

void AgentProcess::spill_check(WorkerId worker, std::uint64_t offset, std::uint64_t count) {
  queue({SpillJob::Kind::check, worker, offset, count});
}

void AgentProcess::spill_discard(WorkerId worker, std::uint64_t offset, bool all) {
  queue({all ? SpillJob::Kind::discard_all : SpillJob::Kind::discard, worker, offset});
}

Time AgentProcess::clock() { return computer_.processor.clock(metrics()); }

Time AgentProcess::wall_clock() { return computer_.clocks.wall(timeline_.now()); }

void AgentProcess::log(LogLevel /*level*/, std::string_view line) {
  const Charge call = enter();
  timeline_.trace("c{} says: {}", computer_.index(), line);
  computer_.on_log(line);
}

}  // namespace hearsay::sim
