// Puts a question about a worker's state to some machines, for as long as each may yet answer.
#pragma once

#include "protocol/sessions/requests.hpp"
#include "protocol/state/placement.hpp"
#include "protocol/state/set_reading.hpp"

namespace hearsay {

class StateQuestions final : Requester {
 public:
  // The answer is null if the machine has gone, and valid only during the call. It may ask more, or
  // end any question.
  using Listener = std::function<void(MachineId, const StateAnswer*)>;

  StateQuestions(const Context& context, Requests& requests, const Placement& placement)
      : context_(context),
        requests_(requests),
        kind_(requests.enrol(*this)),
        placement_(placement) {}

  // Returns the question's number, which is never 0.
  std::uint64_t begin(const StateQuestion& question, Listener listener);
  // False, with no call of the listener, if the machine has gone. One that is awaited is left so.
  bool ask(std::uint64_t number, MachineId machine, std::size_t most_bytes = 0);
  void ask_members(std::uint64_t number, SetReading& reading);
  void end(std::uint64_t number);

  [[nodiscard]] bool awaits_any(std::uint64_t number, const Placement::Test& among) const;
  // A scattered set may have every machine, so few of those can be read at a time.
  [[nodiscard]] bool has_room_for(const CopySet& set) const;

  void tick();
  // As in `SessionUser`.
  void on_answer(MachineId machine, Reader& in);
  void on_reset(MachineId machine);

 private:
  struct Awaited {
    MachineId machine = 0;
    bool is_repeat = false;
    std::size_t most_bytes = 0;
    Time asked_at = 0;
  };
  struct Open {
    StateQuestion question;
    Listener listener;
    std::vector<Awaited> awaited = {};
  };

  Written write(const Request& request, Session& session) override;
  void on_timeout(const Request& request) override;
  Awaited* find(std::uint64_t number, MachineId machine);
  void settle(std::uint64_t number, MachineId machine, const StateAnswer* answer);

  const Context& context_;
  Requests& requests_;
  Requests::Kind kind_;
  const Placement& placement_;
  std::map<std::uint64_t, Open> open_;
  std::uint64_t numbers_ = 0;
};

}  // namespace hearsay
