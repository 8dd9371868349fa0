// A program that opens its worker with `join`, wherever it is started.
#pragma once

#include "sim/churn/annals.hpp"
#include "sim/churn/joiner.hpp"
#include "sim/world/fetch_process.hpp"

namespace hearsay::sim {

class Tenant {
 public:
  // Whether no entry has yet retired that worker.
  using IsListed = std::function<bool(WorkerId)>;

  Tenant(std::string name, Computer& computer, Annals& annals, IsListed is_listed)
      : joiner_(std::move(name), computer), annals_(annals), is_listed_(std::move(is_listed)) {}

  // Call every few milliseconds.
  void step();
  // Ends the process. The next step starts another.
  void end(bool closes);
  void move_to(Computer& computer, bool takes_over);
  void retire();
  // For good, with no word to the fleet.
  void abandon();
  Result<MessageId> send(WorkerId receiver);
  // These check the answer as far as it can be judged at any time.
  Freshest freshest(WorkerId subject);
  Silent silent();
  void require_outcomes() { annals_.careers.require_outcomes(endpoint()); }
  [[nodiscard]] Stamp knows(WorkerId subject) const;

  [[nodiscard]] const std::string& name() const { return joiner_.name; }
  [[nodiscard]] Computer& computer() const { return *joiner_.computer; }
  [[nodiscard]] bool is_open() const { return stage_ == Stage::open && !endpoint().evicted(); }
  // Of the process that it has not ended, even if that is evicted. Otherwise `kEndOfTime`.
  [[nodiscard]] Time opened_at() const { return stage_ == Stage::open ? opened_at_ : kEndOfTime; }
  [[nodiscard]] bool is_over() const { return stage_ >= Stage::retiring; }
  [[nodiscard]] std::string describe() const;
  [[nodiscard]] Time unsaved_since() const {
    return unsaved_.known() ? unsaved_since_ : kEndOfTime;
  }
  // As of its last opening.
  [[nodiscard]] std::optional<WorkerId> id() const { return id_; }

  std::function<void(Tenant&)> on_open;
  bool is_quiet = false;  // It sends nothing of its own accord.
  Time reads_from = 0;
  Time pauses_with_next = 0;  // It keeps its next message in hand until then.
  Time reads_outcomes_from = 0;

 private:
  enum class Stage : std::uint8_t { joining, open, retiring, gone };

  [[nodiscard]] Endpoint& endpoint() const { return joiner_.process()->endpoint(); }
  void open();
  void work();
  void leave(Stage next, bool closes);
  void read();
  void read_outcomes();
  void ask(WorkerId subject);
  void fetch(WorkerId subject);

  Joiner joiner_;
  Annals& annals_;
  IsListed is_listed_;
  Random& random_ = computer().timeline.random;
  const bool publishes_ = random_.one_in(2);
  Stage stage_ = Stage::joining;
  std::optional<WorkerId> id_;
  Stamp unsaved_;
  Time opened_at_ = 0;
  Time published_at_ = 0;
  Time unsaved_since_ = 0;  // Earlier, if it had to publish again.
  std::optional<FetchProcess> fetch_;
  WorkerId fetched_ = 0;
  Stamp least_fetched_;
};

}  // namespace hearsay::sim
