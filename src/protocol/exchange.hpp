// Everything between workers: their messages, and the services that answer questions about them.
#pragma once

#include "protocol/gossip/gossip.hpp"
#include "protocol/gossip/listener_repairs.hpp"
#include "protocol/health/health_reports.hpp"
#include "protocol/health/wait_meter.hpp"
#include "protocol/health/wait_sampler.hpp"
#include "protocol/health/wait_survey.hpp"
#include "protocol/holders/holders.hpp"
#include "protocol/liveness/signs_of_life.hpp"
#include "protocol/messages/messages.hpp"
#include "protocol/network.hpp"
#include "protocol/residents/clone_doubt.hpp"
#include "protocol/rows/row_pulls.hpp"
#include "protocol/services_for_messages.hpp"
#include "protocol/state/state_service.hpp"
#include "protocol/status_board.hpp"

namespace hearsay {

class Exchange final : SessionUser {
 public:
  Exchange(Context& context, Network& network);

  // Grows every table that is indexed by worker id.
  Result<> grow(std::size_t columns);
  // The same for ids that only other machines' files have. After a failure, ticks try again.
  bool grow_for_peer(std::size_t columns);
  Result<> follow_fleet(const FleetNews& news, bool has_new_plan);
  // In place of `poll`, until the machine has an era: settles which workers will be let run.
  void follow_stays();

  // Forgets what is kept by that id with no incarnation to tell whose it is. The fleet in force
  // follows after this.
  void on_new_owner(WorkerId worker);

  // Takes in what the workers have done, and returns how many messages they submitted.
  std::uint64_t poll(bool look_for_deaths);
  void tick(unsigned phase);
  void serve();
  // In place of those two, until the machine has an era.
  void tick_as_listener(unsigned phase);
  void serve_as_listener();
  // Call at the end of each turn.
  void end_turn() {
    wait_sampler_.follow();
    wait_meter.follow();
    residents.rota.end_turn();
  }
  // Asks the workers to ring the bell for these reasons. False if one already has cause to.
  bool listen(std::uint32_t reasons);
  [[nodiscard]] Time next_due() const;
  [[nodiscard]] bool is_refilling() const;
  // Whether some worker has messages that it has not read.
  [[nodiscard]] bool has_unread() const;
  [[nodiscard]] bool any_worker_spins(Time now) const;
  // Whether a bulletin has told of every start and close here.
  [[nodiscard]] bool has_told_lives() const;

  Residents residents;
  Roster roster;
  Matrix matrix;
  Sessions sessions;
  Requests requests;
  Subscriptions subscriptions;
  OriginClocks clocks;
  Holders holders;
  Repairs repairs;
  SignsOfLife signs;
  HealthReports health;
  RowPiggyback piggyback;
  RowAnswers row_answers;
  RowPulls pulls;
  StateService state;
  Gossip gossip;
  ServicesForMessages for_messages;
  Messages messages;
  WaitMeter wait_meter;
  StatusWriter status;

 private:
  bool fill(Session& session, bool only_channels) override;
  void on_record(Session& session, Lane& lane, Record type, Reader& in) override;
  void on_reset(MachineId machine) override;
  void expect_fill(MachineId machine) override { messages.expect_fill(machine); }
  void expect_record(MachineId machine, Record type, Reader in) override {
    messages.expect_record(machine, type, in);
  }
  bool fill_messages(Session& session);
  void take_interests();
  void report_life(Resident& resident);

  Context& context_;
  Network& network_;
  ListenerRepairs listener_repairs_{context_, network_.listening, requests, repairs, holders};
  WaitSampler wait_sampler_{context_,        residents, roster,
                            network_.routes, sessions,  messages.departures};
  WaitSurvey wait_survey_{context_, roster, requests, wait_meter.recent};
  Pass folding_{context_, residents, Service::mailboxes, {15, 4 * kTick}};
  std::uint64_t stays_version_ = 0;
  CloneDoubt clone_doubt_;
  bool is_listening_ = true;  // The last agent may have been.
  Time grow_again_at_ = 0;
  std::size_t held_back_from_ = 0;  // Until then, it does not try to hold this column.
};

}  // namespace hearsay
