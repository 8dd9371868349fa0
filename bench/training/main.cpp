// Usage: hearsay-training FOLDER
// The load from which the compiler learns what is hot. It is the whole job in small, and then a
// little of each kind of stream. It keeps all its files in FOLDER, since a container's /dev/shm is
// too small, and it judges no time, so a small or busy machine only makes a coarser profile.
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <hearsay/hearsay.hpp>
#include <list>
#include <random>
#include <thread>

#include "fleet/create.hpp"
#include "spawn/process.hpp"

namespace hearsay {
namespace {

using namespace std::chrono_literals;
using Workers = std::vector<std::unique_ptr<Worker>>;

constexpr Duration kTimeout = 5min;

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

Deadline patiently() { return Clock::now() + kTimeout; }

Bytes payload(std::size_t size) {
  static const std::vector<std::byte> kBytes(200'000);
  return Bytes(kBytes).first(size);
}

// Holds forked processes until each has arrived or ended: only then is the pipe closed.
class Meeting {
 public:
  Meeting() {
    if (pipe(ends_.data()) != 0) throw std::runtime_error("cannot make a pipe");
  }
  Meeting(const Meeting&) = delete;
  Meeting& operator=(const Meeting&) = delete;
  ~Meeting() { close(ends_[0]); }

  void arrive() const { close(ends_[1]); }
  void arrive_and_wait() const {
    arrive();
    char nothing = 0;
    while (read(ends_[0], &nothing, 1) < 0 && errno == EINTR) continue;
  }

 private:
  std::array<int, 2> ends_{};
};

// Runs `work` on each machine's workers, beside their agent in a process of their own. No agent
// stops before all are done, since a slow machine needs witnesses to start, and peers to finish.
void run_fleet(const std::filesystem::path& folder, FleetPlan plan, void (*work)(Workers&)) {
  const std::filesystem::path file = folder / "fleet.toml";
  plan.run_dir = "run";
  const Fleet fleet = must(create_fleet(file, plan));
  const Meeting opened;
  const Meeting done;
  std::list<Process> machines;
  for (const MachineEntry& machine : fleet.machines) {
    const auto run = [&]() -> int {
      {
        const auto agent = must(Agent::start({file, machine.name, [](auto, auto) {}}));
        Workers workers;
        for (const WorkerEntry& entry : fleet.workers) {
          if (entry.machine != machine.id) continue;
          workers.push_back(
              must(Worker::open({file, entry.name, Confirm::one_at_a_time, kTimeout})));
        }
        opened.arrive_and_wait();
        work(workers);
        done.arrive_and_wait();
      }
      std::exit(0);  // Unlike a return, this writes the counts.
    };
    machines.emplace_back(run, ProcessOptions{.keep_descriptors = true});
  }
  opened.arrive();
  done.arrive();
  for (Process& machine : machines) {
    if (machine.wait() != 0) throw std::runtime_error("a machine of the training failed");
  }
}

// Enough for a grid with relays, and for events to be coarse.
constexpr std::size_t kMachines = 20;
constexpr std::size_t kWorkers = 400;

void ask_about(Worker& asker, WorkerId subject, WorkerId other) {
  std::ignore = asker.knows(subject);
  std::ignore = asker.knows(other, subject);
  std::ignore = asker.freshest(subject);
  std::ignore = asker.presence(subject);
}

// Each worker sends 250 messages a second, and publishes once. Its rare bursts make the long turns
// of a crowded machine.
void whole_job(Workers& workers) {
  std::mt19937 random(workers.front()->id());
  std::poisson_distribution<int> sends(0.5);
  const auto anyone = [&] { return static_cast<WorkerId>(random() % kWorkers); };
  const bool coordinates = workers.front()->id() == 0;
  for (const Deadline end = Clock::now() + 6s; Clock::now() < end;) {
    for (const auto& worker : workers) {
      for (int count = random() % 1500 == 0 ? 200 : sends(random); count > 0; --count) {
        const WorkerId peer = random() % 4 == 0 ? anyone() / 10 : anyone();
        const std::size_t size = random() % 2000 == 0 ? 30'000 : 32 + random() % 408;
        std::ignore = worker->try_send(peer, payload(size));
      }
      while (const auto message = worker->try_receive()) must(worker->confirm(message->id));
      if (random() % 8 == 0) std::ignore = worker->outcomes();
      if (random() % 500 == 0) std::ignore = worker->publish(payload(4096));
      if (random() % 2500 == 0) std::ignore = worker->tick();
      if (coordinates) ask_about(*worker, anyone(), anyone() % 40);
    }
    if (coordinates && random() % 50 == 0) {
      std::ignore = workers.back()->silent(1s);
      std::ignore = workers.back()->freshest_all();
      std::ignore = workers.back()->fetch(anyone(), Clock::now() + 20ms);
    }
    const Deadline turn = Clock::now() + 2ms;
    while (const auto message = workers.front()->receive(turn))
      must(workers.front()->confirm(message->id));
  }
}

// Worker 0 sends bursts, and worker 1 answers the last message of each, which is empty.
void streams(Workers& workers) {
  Worker& worker = *workers.front();
  const auto bursts = [&](int rounds, int count, std::size_t size) {
    for (; rounds > 0; --rounds) {
      if (worker.id() == 0) {
        for (int sent = 0; sent < count; ++sent) must(worker.send(1, payload(size), patiently()));
        must(worker.send(1, {}, patiently()));
      }
      for (bool is_last = false; !is_last;) {
        const Message message = must(worker.receive(patiently()));
        is_last = message.payload.empty();
        must(worker.confirm(message.id));
      }
      if (worker.id() == 1) must(worker.send(0, {}, patiently()));
    }
  };
  bursts(1000, 0, 0);
  bursts(2, 100'000, 128);
  bursts(1, 500, 200'000);
  // On a busy machine the last outcome may take longer.
  std::ignore = worker.close(Clock::now() + 1s);
}

}  // namespace
}  // namespace hearsay

int main(int count, char** arguments) try {
  using namespace hearsay;
  if (count != 2) throw std::runtime_error("usage: hearsay-training FOLDER");
  const std::filesystem::path folder = arguments[1];
  // A cap on CPU has the agents send in slots and through relays, as they do on small machines.
  Settings small;
  small.agent_cpu = 5;
  small.max_message_bytes = 32 << 10;
  small.max_state_bytes = 4 << 10;
  run_fleet(folder / "job",
            {.machines = kMachines, .zones = 3, .workers = kWorkers, .settings = small}, whole_job);
  run_fleet(folder / "streams",
            {.machines = 2, .workers = 2, .settings = {.delivery_timeout = kTimeout}}, streams);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "hearsay-training: {}\n", error.what());
  return 1;
}
