// One process of a worker that keeps to the manual's rules for fail-over: it resumes only from a
// sure fetch, and confirms only what is saved.
#pragma once

#include "sim/churn/joiner.hpp"
#include "sim/failover/memories.hpp"

namespace hearsay::sim {

inline bool keeps_log(std::string_view name) { return name.starts_with("logger"); }

class Counter {
 public:
  Counter(std::string name, Computer& computer, Books& books, bool takes_over)
      : started_at(computer.timeline.now()),
        joiner_(std::move(name), computer, Confirm::manual),
        books_(books) {
    joiner_.takes_over = takes_over;
  }
  Counter(const Counter&) = delete;
  ~Counter();

  // Call every few milliseconds. False once the process has ended by itself.
  bool step();

  [[nodiscard]] const std::string& name() const { return joiner_.name; }
  [[nodiscard]] Computer& computer() const { return *joiner_.computer; }
  [[nodiscard]] WorkerId id() const { return joiner_.opens_as(); }
  [[nodiscard]] bool is_open() const { return career_ != nullptr; }

  std::function<void(Counter&)> on_open = [](Counter&) {};
  bool may_lose_pages = false;  // Its disk has been harmed, or its worker has retired.
  Time paused_until = 0;
  const Time started_at;
  Time saved_from = kLongAgo;  // When it published the last version that it knows as saved.

 private:
  struct Unsaved {
    Stamp version;
    Time published_at = 0;
    Items items;
    std::vector<MessageId> messages;
  };

  [[nodiscard]] Endpoint& endpoint() const { return joiner_.process()->endpoint(); }
  void open();
  Result<> resume();
  void confirm_saved();
  Result<> count();
  void send();

  Joiner joiner_;
  Books& books_;
  Timeline& timeline_ = computer().timeline;
  Random& random_ = timeline_.random;
  const std::size_t most_unsaved_ = random_.pick<std::size_t>({1, 1, 8});
  Books::Career* career_ = nullptr;
  std::unique_ptr<Memory> memory_;
  Items items_;
  std::vector<MessageId> in_hand_;  // Those that no version has yet.
  std::deque<Unsaved> unsaved_;
};

}  // namespace hearsay::sim
