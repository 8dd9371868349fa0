// Hand-overs to a standby, broken off at each step.
#include <csignal>

#include "agent/standby.hpp"
#include "client/mapped_view.hpp"
#include "driver/faults.hpp"

namespace hearsay::chaos {

using namespace std::chrono_literals;

void Faults::when_standing_by(MachineId machine, const std::function<void()>& then) {
  Host& host = fleet_.host(machine);
  if (!host.agent().has_standby()) return;
  if (agent::has_standby({host.run_folder()})) return then();
  planned_.emplace(Clock::now() + 1ms, [=, this] { when_standing_by(machine, then); });
}

void Faults::succeed_agent() {
  if (Clock::now() < restart_done_) return;
  const MachineId machine = any_machine();
  Service& agent = fleet_.host(machine).agent();
  const auto view = MappedView::open(Site::of(fleet_.fleet(), *fleet_.fleet().machine(machine)));
  if (!view || !agent.start_standby(view->view().header->pulse.load().pid)) return;
  if (!may_kill_agents_) restart_done_ = Clock::now() + 1s;
  // From before the standby has been loaded until after it is ready, or serves.
  const auto soon = [this](const std::function<void()>& act) {
    planned_.emplace(Clock::now() + below(below(2) == 0 ? 30'000 : 300'000) * 1us, act);
  };
  const auto hand_over = [this, &agent] {
    ++hand_overs_;
    agent.signal(SIGTERM);
  };
  const auto kill_standby = [&agent] {
    agent.has_standby() ? agent.end_standby(SIGKILL) : agent.signal(SIGKILL);
  };
  const std::size_t draw = below(may_kill_agents_ ? 8 : 6);
  log(fmt::format("agent {} gets a standby, by plan {}", machine, draw));
  if (draw < 3) return when_standing_by(machine, hand_over);
  if (draw == 3) return soon([&agent] { agent.signal(SIGTERM); });
  if (draw == 4) return soon([&agent] { agent.end_standby(SIGTERM); });
  if (draw == 5) return soon([&agent] { agent.end_standby(SIGKILL); });
  if (draw == 6) return soon([&agent] { agent.signal(SIGKILL); });
  when_standing_by(machine, [=] {
    hand_over();
    soon(kill_standby);
  });
}

}  // namespace hearsay::chaos
