// For `Confirm::individual`: the messages that were received and are not yet confirmed. A sender is
// told how far its channel is confirmed, so one confirmed out of turn waits for those before it.
#pragma once

#include <map>
#include <memory_resource>
#include <optional>

#include "ipc/mailbox.hpp"

namespace hearsay {

// Consecutive messages share an entry, so memory follows the number of gaps.
class Unconfirmed {
 public:
  // `previous` is the last message that this incarnation received from the sender, if any.
  void add(WorkerId sender, Mark previous, Mark mark);
  // Does nothing if the message is not here.
  void remove(WorkerId sender, Mark mark);
  // The message received just before the sender's oldest unconfirmed one, if there is such a one.
  [[nodiscard]] std::optional<Mark> before_oldest(WorkerId sender) const;

 private:
  using Key = std::pair<WorkerId, Mark>;  // A run's sender and first message.
  struct Run {
    Mark previous;
    std::uint64_t last;
  };
  using Runs = std::pmr::map<Key, Run>;

  Runs::iterator run_with(WorkerId sender, Mark mark);

  std::pmr::unsynchronized_pool_resource pool_;
  Runs runs_{&pool_};
};

}  // namespace hearsay
