// A healthy fleet with every worker open, for tests that drive the workers by hand.
// HEARSAY_RIG_SEED gives it other delays, which shows whether a test rests on luck.
#pragma once

#include "protocol/common/wire.hpp"
#include "sim/world/site.hpp"
#include "sim/world/worker_process.hpp"

namespace hearsay::sim {

void hide_records(Record type, std::vector<std::byte>& records);
void hide_bulletins_of(MachineId origin, std::vector<std::byte>& records);

class Rig : public Site {
 public:
  // Worker ids must have no gaps. Nothing runs before `boot`.
  explicit Rig(const Fleet& fleet, NetworkShape shape = {});

  // Starts the agents that are not running, and says whether every worker opened in time.
  bool boot(Time limit = 5 * kSecond);
  // The open workers show life meanwhile.
  bool run_until(const std::function<bool()>& done, Time limit, Time stride = kMillisecond);
  void run_for(Time duration);

  // Both ways. Cuts add up, so each needs its own mending.
  void cut(const Computer& a, const Computer& b) { change_cuts(a, b, 1); }
  void mend(const Computer& a, const Computer& b) { change_cuts(a, b, -1); }

  // Until `network.tamper` is cleared. `to` must be the only neighbour that `from` reaches.
  void lose_bulletins(const Computer& from, const Computer& to);
  // Likewise, on every link, or on those out of one computer.
  void lose_records(Record type, const Computer* from = nullptr);

  // From now on its agent is stalled for this share of the time, up to 0.2 s at once.
  void starve(Computer& computer, Time percent);

  [[nodiscard]] Computer& computer_of(WorkerId worker) {
    const auto home = homes.find(worker);
    return computers[home != homes.end() ? home->second : worker % computers.size()];
  }
  [[nodiscard]] Endpoint& endpoint(WorkerId worker) { return workers[worker]->endpoint(); }
  Result<MessageId> send(WorkerId from, WorkerId to, Bytes payload, const Postage& postage = {});
  Result<Message> receive(WorkerId worker);
  // Sends a message, and reads the receiver's queue until it comes. Throws if it does not.
  void require_delivery(WorkerId from, WorkerId to);

  // Null once a worker has died.
  std::vector<std::unique_ptr<WorkerProcess>> workers;
  // The computers of those that joined or moved.
  std::map<WorkerId, std::size_t> homes;
  // It makes no call while time passes.
  std::optional<WorkerId> idle_worker;

 private:
  void change_cuts(const Computer& a, const Computer& b, int step);
};

}  // namespace hearsay::sim
