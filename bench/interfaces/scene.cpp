#include "bench/interfaces/scene.hpp"

#include <fmt/format.h>

#include <fstream>
#include <hearsay/hearsay.hpp>
#include <iostream>
#include <list>
#include <sstream>
#include <thread>

#include "bench/load/failure.hpp"
#include "bench/load/random.hpp"
#include "fleet/fleet.hpp"
#include "os/descriptor.hpp"
#include "spawn/process.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 120s;
constexpr Duration kTurn = 200ms;

class Cast {
 public:
  explicit Cast(Scene scene) : scene_(std::move(scene)) {
    for (MachineId machine = 0; machine < scene_.machines; ++machine) {
      crowds_.emplace_back([&]() -> int { mill_about(machine); });
    }
    serve(scene_.echo, [](Worker& echo, const Message& message) {
      std::ignore = echo.send(message.sender, message.payload, Clock::now() + 10s);
    });
    serve(scene_.sink, [this](Worker&, const Message& message) {
      if (!payload_.starts_with(as_text(message.payload))) throw Failure("a payload changed");
    });
    serve(scene_.source, [this](Worker& source, const Message& request) { pour(source, request); });
  }

  [[nodiscard]] std::unique_ptr<Worker> open(std::size_t id) const {
    auto worker = must(
        Worker::open({scene_.fleet, fmt::format("w{}", id), Confirm::one_at_a_time, kPatience}));
    if (id != 0 && id != scene_.ghost)
      must(worker->publish(as_bytes(payload_).first(Scene::kStateBytes)));
    return worker;
  }

 private:
  template <class Handle>
  void serve(WorkerId id, Handle handle) {
    threads_.emplace_back([=, this](const std::stop_token& stop) {
      const auto worker = open(id);
      while (!stop.stop_requested()) {
        const Deadline deadline = Clock::now() + kTurn;
        while (const auto message = worker->receive(deadline)) {
          handle(*worker, *message);
          must(worker->confirm(message->id));
        }
        std::ignore = worker->outcomes();
      }
    });
  }

  void pour(Worker& source, const Message& request) const {
    std::size_t count = 0;
    std::size_t size = 0;
    std::istringstream(std::string(as_text(request.payload))) >> count >> size;
    const Bytes payload = as_bytes(std::string_view(payload_).substr(0, size));
    must(source.confirm(request.id));  // The asker may wait for this before it reads.
    while (count-- > 0) must(source.send(request.sender, payload, Clock::now() + kPatience));
  }

  // The echo is among the receivers, so that it has a full row to pass on.
  [[noreturn]] void mill_about(MachineId machine) const {
    std::vector<std::unique_ptr<Worker>> crowd;
    for (std::size_t id = machine; id < scene_.workers; id += scene_.machines) {
      if (!scene_.has_own_part(id)) crowd.push_back(open(id));
    }
    Random random(scene_.seed, machine);
    for (;; std::this_thread::sleep_for(kTurn)) {
      for (const auto& worker : crowd) {
        while (const auto message = worker->try_receive()) must(worker->confirm(message->id));
        std::ignore = worker->outcomes();
        if (random.below(1s / kTurn) != 0 || worker->presence(0).incarnation != 0) continue;
        const auto peer = static_cast<WorkerId>(random.below(scene_.workers));
        std::ignore = worker->try_send(scene_.has_own_part(peer) ? scene_.echo : peer, {});
      }
    }
  }

  const Scene scene_;
  const std::string payload_ = scene_.payload();
  std::list<Process> crowds_;  // One for each machine, since a process has too few descriptors.
  std::vector<std::jthread> threads_;
};

template <class Condition>
void wait_until(const std::string& what, Condition holds) {
  for (const Deadline deadline = Clock::now() + kPatience; !holds();) {
    if (Clock::now() > deadline) throw Failure("gave up waiting until " + what);
    std::this_thread::sleep_for(kTurn);
  }
}

bool all_have_been_heard(const Scene& scene, Observer& observer) {
  return observer.coverage().reliable &&
         std::ranges::all_of(observer.freshest_all(), [&](const Freshest& answer) {
           return !answer.holders.empty() || scene.has_own_part(answer.subject);
         });
}

bool ghost_is_known(const Scene& scene, Observer& observer) {
  return observer.silent(1s).workers.size() == 2 &&
         !observer.freshest(scene.ghost).readers.empty() &&
         observer.knows(scene.reader, scene.ghost).stamp.known();
}

}  // namespace

std::string Scene::payload() const {
  std::ifstream file(std::filesystem::path(fleet).replace_filename("payload"));
  if (!file) throw_errno("cannot read the payload");
  return {std::istreambuf_iterator<char>(file), {}};
}

void play_scene(const std::filesystem::path& fleet, std::uint64_t seed) {
  os::allow_many_descriptors();
  const Fleet loaded = must(load_fleet(fleet));
  const auto machines = static_cast<std::uint32_t>(loaded.machines.size());
  const auto on_machine_1 = [&](unsigned nth) { return static_cast<WorkerId>(1 + nth * machines); };
  Scene scene{.fleet = fleet,
              .seed = seed,
              .workers = static_cast<std::uint32_t>(loaded.workers.size()),
              .machines = machines,
              .echo = on_machine_1(0),
              .sink = on_machine_1(1),
              .source = on_machine_1(2),
              .ghost = static_cast<WorkerId>(machines),
              .reader = on_machine_1(3)};
  if (machines < 2 || scene.reader >= scene.workers) {
    throw Failure("a scene needs 2 machines, and 4 workers on each");
  }
  const Cast cast(scene);
  const auto observer = must(Observer::open({fleet, "m0", kPatience}));
  wait_until("all have been heard of", [&] { return all_have_been_heard(scene, *observer); });
  {
    const auto ghost = cast.open(scene.ghost);
    must(ghost->try_send(scene.reader, {}));
    scene.incarnation = ghost->incarnation();
    scene.event = ghost->knows(scene.ghost).event;
    must(ghost->flush(Clock::now() + kPatience));
  }
  wait_until("the crash is known", [&] { return ghost_is_known(scene, *observer); });
  // Which tells the crowd to stop sending.
  must(cast.open(0)->close(Clock::now() + kPatience));
  std::this_thread::sleep_for(2s);
  std::cout << nlohmann::json(scene) << '\n' << std::flush;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
}

}  // namespace hearsay::bench
