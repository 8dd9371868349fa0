// How an agent comes by a fleet file when it is given only the key and a member's address.
//
// It keeps the file in its state folder, so a restart needs no member.
#pragma once

#include <atomic>
#include <hearsay/agent.hpp>

#include "agent/tasks.hpp"
#include "fleet/address.hpp"
#include "fleet/loaded_fleet.hpp"
#include "protocol/record/record_service.hpp"

namespace hearsay::agent {

struct Papers {
  LoadedFleet loaded;
  std::string record = {};            // As `NodeOptions::given_record`.
  std::vector<Address> members = {};  // Those that it was told to join through.
};

// Reads the fleet file, or joins. It blocks, and fails as `Agent::start` does.
Result<Papers> get_papers(const AgentOptions& options);

// Nobody dials a machine that was removed, and all that it knows of may have gone since. So while
// the witnesses are out of reach, this keeps asking the addresses that it joined through.
class Scout {
 public:
  // `on_removed` is a task for the queue.
  Scout(std::vector<Address> members, std::shared_ptr<LoopQueue> queue, Task on_removed, Time now)
      : members_(std::move(members)),
        queue_(std::move(queue)),
        on_removed_(std::move(on_removed)),
        in_touch_at_(now) {}
  ~Scout() { is_abandoned_ = true; }

  void tend(const Fleet& fleet, const MachineEntry& own, const RecordService& record, Time now);

 private:
  const std::vector<Address> members_;
  const std::shared_ptr<LoopQueue> queue_;
  const Task on_removed_;
  Time in_touch_at_;
  Time asked_at_ = in_touch_at_;
  std::atomic<bool> is_asking_ = false;
  std::atomic<bool> is_abandoned_ = false;
  TaskThread thread_{"hearsay-scout"};
};

}  // namespace hearsay::agent
