// A fleet whose agents run on threads of the test.
#pragma once

#include <hearsay/hearsay.hpp>
#include <mutex>

#include "checks.hpp"

namespace hearsay::test {

// Worker i lives on machine i % machines.
class RunningFleet : public TempFleet {
 public:
  enum class Start : std::uint8_t { all, none };

  explicit RunningFleet(FleetPlan plan, Start which = Start::all) : TempFleet(std::move(plan)) {
    if (which == Start::none) return;
    for (const MachineEntry& machine : fleet().machines) start(machine.id);
  }
  ~RunningFleet() {
    agents_.clear();
    if (testing::Test::HasFailure() || std::uncaught_exceptions() != 0) std::cerr << log_;
  }

  Result<std::unique_ptr<Agent>> try_start(MachineId machine) {
    const std::string name = "m" + std::to_string(machine);
    return Agent::start({file(), name, [this, name](LogLevel, std::string_view line) {
                           const std::lock_guard lock(mutex_);
                           ((log_ += name + ": ") += line) += '\n';
                         }});
  }
  void start(MachineId machine) { agents_[machine] = must(try_start(machine)); }
  void stop(MachineId machine) { agents_.erase(machine); }
  Agent& agent(MachineId machine) { return *agents_.at(machine); }

  [[nodiscard]] Result<std::unique_ptr<Worker>> try_open(
      WorkerId id, Duration timeout = 30s, Confirm confirm = Confirm::one_at_a_time) const {
    return Worker::open({file(), "w" + std::to_string(id), confirm, timeout});
  }
  [[nodiscard]] std::unique_ptr<Worker> open(WorkerId id) const { return must(try_open(id)); }
  [[nodiscard]] std::unique_ptr<Observer> observe(MachineId machine) const {
    return must(Observer::open({file(), "m" + std::to_string(machine)}));
  }

  [[nodiscard]] std::filesystem::path run_folder(MachineId machine) const {
    return fleet().run_dir_of(*fleet().machine(machine));
  }
  // These two wait.
  [[nodiscard]] bool logs(std::string_view text) {
    return eventually([&] {
      const std::lock_guard lock(mutex_);
      return log_.find(text) != std::string::npos;
    });
  }
  [[nodiscard]] bool counts(MachineId machine, std::string_view metric, std::uint64_t least) const {
    const auto observer = observe(machine);
    return eventually([&] { return observer->status().metric(metric) >= least; });
  }

 private:
  std::mutex mutex_;
  std::string log_;
  std::map<MachineId, std::unique_ptr<Agent>> agents_;
};

inline MessageId send(Worker& from, WorkerId to, std::string_view text) {
  return must(from.send(to, as_bytes(text), patiently()));
}

// This confirms the message, and `take` leaves it unsettled.
inline std::string receive(Worker& worker) {
  return std::string(as_text(consume(worker, patiently()).payload));
}
inline Message take(Worker& worker) { return must(worker.receive(patiently())); }

// Sends one message and sees it delivered.
inline void pass(Worker& from, Worker& to, std::string_view text = "hello") {
  const MessageId id = send(from, to.id(), text);
  const Message message = must(to.receive(patiently()));
  EXPECT_EQ(message.id, id);
  EXPECT_TRUE(as_text(message.payload) == text);
  must(to.confirm(id));
  must(from.flush(patiently()));
}

// Sends to a worker that takes nothing until the channel is full, and returns how many it sent.
inline std::uint64_t fill_channel(Worker& from, WorkerId to) {
  const std::string payload(50'000, 'x');
  std::uint64_t sent = 0;
  while (from.try_send(to, as_bytes(payload))) ++sent;
  return sent;
}

// For tests in which a message must outwait any pause of a busy host.
inline const Settings kPatient{.delivery_timeout = 5min};

}  // namespace hearsay::test
