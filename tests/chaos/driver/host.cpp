#include "driver/host.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>
#include <sysexits.h>

#include <csignal>
#include <fstream>

#include "driver/small_disk.hpp"
#include "os/folders.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::chaos {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kMeasureEvery = 500ms;
constexpr Duration kRetryAfterFailure = 100ms;
constexpr int kSupersededStatus = 8;

#ifdef HEARSAY_SANITIZED
constexpr bool kMemoryIsMeasurable = false;
#else
constexpr bool kMemoryIsMeasurable = true;
#endif

fs::path backup_of(const fs::path& folder) { return fs::path(folder) += ".backup"; }

}  // namespace

Service::Service(Journal& journal, Resident identity, std::vector<std::string> command,
                 fs::path log)
    : journal_(journal), resident_(identity), command_(std::move(command)), log_(std::move(log)) {}

void Service::measure() {
  measured_at_ = Clock::now();
  const Word peak = usage().peak_bytes;
  if (!kMemoryIsMeasurable || peak <= resident_.peak_bytes) return;
  resident_.peak_bytes = peak;
  journal_.write(resident_);
}

// Returns whether it has failed.
bool Service::judge(int status) {
  const bool failed = WIFEXITED(status) && WEXITSTATUS(status) != 0;
  const bool broke = WIFSIGNALED(status)
                         ? WTERMSIG(status) != SIGKILL && WTERMSIG(status) != SIGTERM &&
                               WTERMSIG(status) != SIGUSR2
                         : failed && WEXITSTATUS(status) != EX_TEMPFAIL && !may_fail &&
                               !(may_be_superseded && WEXITSTATUS(status) == kSupersededStatus);
  if (broke)
    journal_.write(Broke{wall_now(), resident_.role, resident_.id, static_cast<Word>(status)});
  return failed || broke;
}

void Service::reap() {
  if (const std::optional<int> status = standby_ ? standby_->poll() : std::nullopt) {
    judge(*status);
    standby_.reset();
  }
  const std::optional<int> status = process_ ? process_->poll() : std::nullopt;
  if (!status) return;
  process_ = std::move(standby_);
  wakes_at_ = kNever;
  const bool failed = judge(*status);
  has_left_ =
      !process_ && WIFEXITED(*status) && (!failed || WEXITSTATUS(*status) == kSupersededStatus);
  starts_at_ = Clock::now() + std::exchange(down_for_, {}) +
               (failed ? kRetryAfterFailure : Duration::zero());
}

// A request must not kill a program that has yet to install its handler.
std::unique_ptr<Process> Service::spawn(const std::vector<std::string>& command) const {
  return std::make_unique<Process>(
      command, ProcessOptions{.ignored_signal = SIGUSR1, .log = log_, .environment = environment});
}

bool Service::start_standby(pid_t server) {
  reap();
  if (!process_ || standby_ || process_->pid() != server) return false;
  std::vector<std::string> command = command_;
  command.emplace_back("--stand-by");
  standby_ = spawn(command);
  return true;
}

void Service::end_standby(int signal) {
  if (!standby_) return;
  standby_->signal(signal);
  if (signal == SIGKILL) standby_->wait();
  reap();
}

void Service::tend(bool may_start) {
  reap();
  const Deadline now = Clock::now();
  if (now >= wakes_at_) {
    wakes_at_ = kNever;
    signal(SIGCONT);
  }
  if (!process_ && may_start && now >= starts_at_) {
    has_left_ = false;
    process_ = spawn(command_);
  }
  if (now >= measured_at_ + kMeasureEvery) measure();
}

void Service::end(int signal, Duration down_for) {
  end_standby(SIGKILL);
  reap();
  if (!process_) {
    starts_at_ = std::max(starts_at_, Clock::now() + down_for);
    return;
  }
  measure();
  down_for_ = down_for;
  process_->signal(signal);
  if (signal == SIGKILL) process_->wait();
  reap();
}

void Service::pause(Duration duration) {
  if (!process_) return;
  signal(SIGSTOP);
  wakes_at_ = Clock::now() + duration;
}

void Service::heal() {
  // SIGCONT discards a pending SIGSTOP, such as the one that LeakSanitizer waits for at exit.
  if (wakes_at_ != kNever) signal(SIGCONT);
  wakes_at_ = kNever;
  down_for_ = {};
  starts_at_ = {};
}

void Service::signal(int number) {
  if (process_) process_->signal(number);
}

Host::Host(HostOptions options)
    : options_(std::move(options)), journal_(options_.record, "host-" + options_.machine) {
  follow_fleet();
  if (options_.disk_bytes == 0) return;
  fs::create_directories(state_folder_);
  if (!mount_small_disk(state_folder_, options_.disk_bytes))
    throw std::system_error(errno, std::generic_category(), "mount " + state_folder_.string());
}

Host::~Host() {
  if (options_.disk_bytes != 0) umount2(state_folder_.c_str(), MNT_DETACH);
}

void Host::follow_fleet() {
  const Fleet fleet = test::must(load_fleet(options_.fleet));
  // The id only labels its entries in the journal.
  const MachineEntry joiner{
      .id = static_cast<MachineId>(kMaxMachines +
                                   std::hash<std::string>()(options_.machine) % kMaxMachines),
      .name = options_.machine};
  const MachineEntry* machine = options_.join.empty() ? fleet.machine(options_.machine) : &joiner;
  if (machine == nullptr) {
    throw std::runtime_error(
        fmt::format("{} has no machine named {}", options_.fleet.string(), options_.machine));
  }
  state_folder_ = fleet.state_dir_of(*machine);
  run_folder_ = fleet.run_dir_of(*machine);
  id_ = machine->id;
  retired_ = machine->retired;
  worker_bytes_ =
      fleet.settings.worker_memory + options_.program_bytes +
      std::ranges::count(fleet.workers, false, &WorkerEntry::retired) * kAnswerBytesForEach;
  if (!agent_) {
    std::vector<std::string> command{
        sibling_program("hearsay"), "agent", "--fleet", options_.fleet, "--machine", machine->name};
    command.insert(command.end(), options_.join.begin(), options_.join.end());
    agent_.emplace(journal_, Resident{Role::agent, machine->id, 0, fleet.settings.agent_memory},
                   command, options_.record / fmt::format("agent-{}.log", machine->name));
  }
  agent_->may_fail |= retired_;

  placed_.clear();
  for (const WorkerEntry& worker : fleet.workers) {
    if (worker.machine != machine->id || worker.retired) continue;
    if (options_.recorded && !options_.recorded->contains(worker.id)) continue;
    place(worker.id, worker.name, {"--fleet", options_.fleet, "--id", std::to_string(worker.id)});
  }
}

void Host::lodge(WorkerId key, const std::string& name, bool takes_over) {
  std::vector<std::string> more{"--fleet", run_folder_ / "", "--join"};
  if (takes_over) more.emplace_back("--take-over");
  place(key, name, std::move(more));
}

void Host::place(WorkerId key, const std::string& name, std::vector<std::string> more) {
  placed_.insert(key);
  std::vector<std::string> command = options_.load.arguments();
  command.insert(command.begin(), {sibling_program("hearsay-recorder"), "--name", name, "--machine",
                                   options_.machine, "--record", options_.record});
  std::ranges::move(more, std::back_inserter(command));
  workers_.try_emplace(key, journal_, Resident{Role::worker, key, 0, worker_bytes_}, command,
                       options_.record / fmt::format("workers-{}.log", options_.machine));
}

void Host::tend() {
  tend_disk();
  if (is_leaving_) {
    agent_->tend(false);
    if (agent_->has_left()) retired_ = is_gone_ = true;
    // A boot takes the order away.
    if (const auto order = os::RunFolder{run_folder_}.leave_order(); !retired_ && !exists(order))
      std::ofstream{order};
  }
  agent_->tend(!retired_ || is_handing_on_);
  if (retired_ && !is_handing_on_ && !agent_->running() && !std::exchange(is_gone_, true))
    journal_.write(DiskLost{wall_now(), id_});
  for (auto& [id, worker] : workers_) {
    worker.tend(!load_ended_ && placed_.contains(id));
    if (load_ended_) worker.signal(SIGUSR1);
  }
  std::erase_if(workers_, [&](const auto& worker) {
    return !worker.second.running() && !placed_.contains(worker.first);
  });
}

void Host::for_each_service(const std::function<void(Service&)>& action) {
  action(*agent_);
  for (auto& [id, worker] : workers_) action(worker);
}

void Host::heal() {
  full_until_ = {};
  for_each_service(&Service::heal);
}

void Host::pause(Duration duration) {
  for_each_service([&](Service& service) { service.pause(duration); });
}

void Host::reboot(Disk disk, Duration down_for) {
  // Frozen first, so that none sees another die.
  pause(kForever);
  for_each_service([&](Service& service) { service.end(SIGKILL, down_for); });
  fs::remove_all(run_folder_);
  if (disk == Disk::kept) return;
  empty_disk();
  journal_.write(DiskLost{wall_now(), id_});
  if (disk == Disk::rolled_back && fs::exists(backup_of(state_folder_))) {
    fs::copy(backup_of(state_folder_), state_folder_, fs::copy_options::recursive);
  }
}

void Host::discard() {
  reboot(Disk::kept);
  empty_disk();
  is_handing_on_ = false;
  is_gone_ = true;
}

void Host::empty_disk() {
  if (options_.disk_bytes == 0) return void(fs::remove_all(state_folder_));
  // A mount point cannot be removed.
  for (const fs::path& entry : fs::directory_iterator(state_folder_)) fs::remove_all(entry);
}

void Host::fill_disk(Duration duration) {
  full_until_ = Clock::now() + duration;
  agent_->may_fail = true;  // It cannot record a start.
}

// Room that the agent frees is taken too.
void Host::tend_disk() {
  if (options_.disk_bytes == 0) return;
  const fs::path filler = state_folder_ / "filler";
  if (Clock::now() >= full_until_) return void(fs::remove(filler));
  const int file = open(filler.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  // It fails if the agent has taken some of the room meanwhile, and is then tried again.
  posix_fallocate(file, lseek(file, 0, SEEK_END),
                  static_cast<off_t>(fs::space(state_folder_).available));
  close(file);
}

void Host::back_up() {
  if (Clock::now() < full_until_) return;
  fs::remove_all(backup_of(state_folder_));
  // A backup of a running machine may miss files that come and go.
  std::error_code ignored;
  fs::copy(state_folder_, backup_of(state_folder_), fs::copy_options::recursive, ignored);
}

bool Host::workers_running() const {
  return std::ranges::any_of(workers_, [](const auto& worker) { return worker.second.running(); });
}

}  // namespace hearsay::chaos
