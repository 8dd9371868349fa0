// What a log costs over links with a round trip, beside plain TCP, and what its repair costs
// others. It takes the ports from 7100 on, so run it under scripts/isolated. Usage: log_links MIB
// ROUND_TRIP_MICROSECONDS MEGABYTES_PER_SECOND
#include <fcntl.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <hearsay/agent.hpp>

#include "long_link.hpp"
#include "support/temp_fleet.hpp"

namespace hearsay::model {
namespace {

using test::must;

constexpr std::uint16_t kMachines = 4;
// Each machine's relay, and after them that of plain TCP. What they lead to is 100 higher.
constexpr std::uint16_t kFirstPort = 7100;
constexpr std::array<std::byte, 100> kRow{};

double seconds_of(const std::function<void()>& work) {
  const Time start = os::now();
  work();
  return microseconds(os::now() - start) / 1e6;
}

void print_waits(const char* what, std::vector<Time> waits) {
  fmt::print("{}: p50 {:.2f} ms, p99 {:.2f} ms, of {}\n", what, quantile_us(waits, 0.5) / 1e3,
             quantile_us(waits, 0.99) / 1e3, waits.size());
}

void print_rate(const char* what, std::size_t bytes, const std::function<void()>& work) {
  const double seconds = seconds_of(work);
  fmt::print("{}: {:.3f} s, {:.0f} MB/s\n", what, seconds,
             static_cast<double>(bytes) / 1e6 / seconds);
}

std::size_t peak_of(pid_t process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  std::size_t kibibytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> kibibytes;
  }
  return kibibytes;
}

// In a process of their own, so that their memory does not count.
void start_relays(LinkShape shape) {
  std::vector<int> listeners;
  for (std::uint16_t one = 0; one <= kMachines; ++one)
    listeners.push_back(listen_at(kFirstPort + one));
  if (fork() != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (std::uint16_t one = 0; one <= kMachines; ++one)
    std::thread(relay, listeners[one], kFirstPort + 100 + one, shape).detach();
  for (;;) pause();
}

void time_plain_tcp(std::size_t bytes) {
  const int listener = listen_at(kFirstPort + 100 + kMachines);
  const std::jthread giver([&] {
    const int socket = accept(listener, nullptr, nullptr);
    const std::vector<char> chunk(256 << 10);
    for (std::size_t sent = 0; sent < bytes; sent += chunk.size())
      require(write(socket, chunk.data(), chunk.size()) == std::ssize(chunk), "write");
    close(socket);
  });
  print_rate("plain TCP", bytes, [&] {
    std::vector<char> chunk(256 << 10);
    const int socket = dial(kFirstPort + kMachines);
    while (read(socket, chunk.data(), chunk.size()) > 0) {
    }
  });
}

// What a newcomer's disk can do: a sync for each MiB.
void time_plain_disk(std::size_t bytes) {
  const test::TempFolder folder;
  const int file = open((folder.path() / "file").c_str(), O_WRONLY | O_CREAT, 0600);
  const std::vector<char> chunk(1 << 20, 'x');
  print_rate("plain disk", bytes, [&] {
    for (std::size_t done = 0; done < bytes; done += chunk.size())
      require(write(file, chunk.data(), chunk.size()) == std::ssize(chunk) && fdatasync(file) == 0,
              "write");
  });
  close(file);
}

class Trial {
 public:
  explicit Trial(std::size_t bytes) : bytes_(bytes) {
    fleet_.edit([&](Fleet& fleet) {
      fleet.settings.log_quota = std::max<std::uint64_t>(fleet.settings.log_quota, 2 * bytes);
      for (MachineEntry& machine : fleet.machines) {
        machine.address = fmt::format("127.0.0.1:{}", kFirstPort + machine.id);
        machine.listen = fmt::format("127.0.0.1:{}", kFirstPort + 100 + machine.id);
      }
    });
    for (const MachineEntry& machine : fleet_.fleet().machines) {
      if (agents_.emplace_back(fork()) != 0) continue;
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      std::ignore = must(Agent::start({fleet_.file(), machine.name, [](auto, auto) {}}))->wait();
      _exit(1);
    }
  }
  Trial(const Trial&) = delete;
  ~Trial() {
    for (const pid_t agent : agents_) {
      kill(agent, SIGKILL);
      waitpid(agent, nullptr, 0);
    }
  }

  void run() {
    for (MachineId one = 0; one < kMachines; ++one)
      require(test::eventually([&] {
                return Observer::open({fleet_.file(), fmt::format("m{}", one)}).has_value();
              }),
              "an agent");
    const auto publisher = open(kMachines);
    print_waits("a publish is saved", waits_of([&] {
                  must(publisher->wait_for_copies(must(publisher->publish(kRow)), kNever));
                }));
    auto worker = open(0);
    auto log = must(worker->open_log(kNever));
    const auto save_a_row = [&] {
      append(*log);
      must(worker->wait_for_copies(must(log->commit()), kNever));
    };
    print_rate("rows are appended and saved", bytes_, [&] {
      for (std::size_t count = 1; count <= bytes_ / kRow.size(); ++count) {
        append(*log);
        if (count % 10'000 == 0) must(log->commit());
      }
      save_a_row();
    });
    print_waits("a commit of one row is saved", waits_of(save_a_row));
    print_rate("a restart in place", bytes_, [&] {
      log.reset();
      worker.reset();
      worker = open(0);
      log = must(worker->open_log(kNever));
      read_all(*log);
    });

    std::vector<MachineId> members;
    MachineId outsider = 0;
    for (MachineId one = 1; one < kMachines; ++one)
      observe(one)->status().metric("log_bytes_synced") != 0 ? members.push_back(one)
                                                             : void(outsider = one);
    require(outsider != 0, "the set has changed");
    print_bystanders("calm", outsider,
                     [] { std::this_thread::sleep_for(std::chrono::seconds(3)); });
    print_bystanders("during a read", outsider, [&] {
      print_rate("a read on a machine with no copy", bytes_,
                 [&] { read_all(*must(observe(outsider)->read_log(0, kNever))); });
    });
    print_bystanders("during a backup from this disk", members[0], [&] {
      print_rate("a read on a machine with a copy", bytes_,
                 [&] { read_all(*must(observe(members[0])->read_log(0, kNever))); });
    });
    const auto newcomer = observe(outsider);
    // As silent as a machine that has lost power.
    kill(agents_[members.back()], SIGSTOP);
    std::jthread saver([&] { print_rate("a save waits for a repair", bytes_, save_a_row); });
    while (newcomer->status().metric("log_bytes_synced") == 0)
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    print_bystanders("during a repair", outsider, [&] {
      print_rate("of which after the first pages", bytes_, [&] { saver.join(); });
    });
    fmt::print("peak memory in KiB: workers {}, agents", peak_of(getpid()));
    for (const pid_t agent : agents_) fmt::print(" {}", peak_of(agent));
    fmt::print("\n");
  }

 private:
  std::unique_ptr<Worker> open(WorkerId id) {
    return must(Worker::open({fleet_.file(), fmt::format("w{}", id)}));
  }
  std::unique_ptr<Observer> observe(MachineId id) {
    return must(Observer::open({fleet_.file(), fmt::format("m{}", id)}));
  }
  // Each row begins with its number.
  void append(StateLog& log) {
    std::array row = kRow;
    std::memcpy(row.data(), &rows_, sizeof rows_);
    must(log.append(row, kNever));
    ++rows_;
  }
  void read_all(LogStream& log) const {
    std::uint64_t count = 0;
    for (; const std::optional<Bytes> row = must(log.next(kNever)); ++count)
      require(row->size() == kRow.size() && std::memcmp(row->data(), &count, sizeof count) == 0,
              "a row");
    require(count == rows_, "the last row");
  }
  static std::vector<Time> waits_of(const std::function<void()>& work) {
    std::vector<Time> waits(500);
    for (Time& wait : waits) wait = static_cast<Time>(1e9 * seconds_of(work));
    return waits;
  }
  [[nodiscard]] std::vector<Time> agents_cpu() const {
    std::vector<Time> times;
    for (const pid_t agent : agents_) {
      clockid_t clock = 0;
      timespec used{};
      require(clock_getcpuclockid(agent, &clock) == 0 && clock_gettime(clock, &used) == 0, "CPU");
      times.push_back(used.tv_sec * kSecond + used.tv_nsec);
    }
    return times;
  }
  // A message each half millisecond, the way that the pages go.
  void print_bystanders(const char* when, MachineId to, const std::function<void()>& work) {
    const auto sender = open(2 * kMachines);
    const auto receiver = open(to);
    std::atomic<bool> is_over = false;
    std::vector<Time> waits;
    std::jthread sending([&] {
      for (Time at = 0; at != kEndOfTime;) {
        std::this_thread::sleep_for(std::chrono::microseconds(500));
        at = is_over ? kEndOfTime : os::now();
        must(sender->send(to, std::as_bytes(std::span(&at, 1)), kNever));
      }
    });
    std::jthread receiving([&] {
      for (Time at = 0; at != kEndOfTime;) {
        const Message message = must(receiver->receive(kNever));
        std::memcpy(&at, message.payload.data(), sizeof at);
        if (at != kEndOfTime) waits.push_back(os::now() - at);
        must(receiver->confirm(message.id));
      }
    });
    const std::vector<Time> cpu_before = agents_cpu();
    const double seconds = seconds_of(work);
    fmt::print("busy cores, {}:", when);
    const std::vector<Time> cpu_after = agents_cpu();
    for (std::size_t one = 0; one < kMachines; ++one)
      fmt::print(" {:.2f}", microseconds(cpu_after[one] - cpu_before[one]) / 1e6 / seconds);
    fmt::print("\n");
    is_over = true;
    receiving.join();
    if (!waits.empty()) print_waits(fmt::format("a message, {}", when).c_str(), waits);
  }

  std::size_t bytes_;
  std::uint64_t rows_ = 0;
  test::TempFleet fleet_{{.machines = kMachines, .workers = 3 * kMachines}};
  std::vector<pid_t> agents_;
};

}  // namespace
}  // namespace hearsay::model

int main(int argc, char** argv) {
  using namespace hearsay;
  if (argc != 4) return 2;
  const std::size_t bytes = std::stoul(argv[1]) << 20;
  model::start_relays({std::stol(argv[2]) * kMicrosecond, std::stol(argv[3]) * 1'000'000});
  model::time_plain_tcp(bytes);
  model::time_plain_disk(bytes);
  model::Trial(bytes).run();
}
