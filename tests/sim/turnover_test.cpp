// Promise 4 while workers are replaced and the fleet grows, also when memory is short.
#include <ranges>

#include "protocol/common/memory_plan.hpp"
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::turnover_test {
namespace {

// Worker 0 is alone on machine 0. The others come and go in batches larger than its spare contacts.
class Replacing : public Channels {
 protected:
  static constexpr WorkerId kBatch = 127;
  using Batch = std::vector<std::unique_ptr<WorkerProcess>>;

  void SetUp() override {
    Fleet first = make_fleet(5, 1);
    first.settings = {.max_message_bytes = 1024};
    start(first);
  }
  Batch replace_all(std::size_t machine) {
    const auto first = static_cast<WorkerId>(fleet.workers.size());
    for (WorkerEntry& entry : fleet.workers) entry.retired = entry.id != 0;
    for (WorkerId id = first; id < first + kBatch; ++id)
      fleet.workers.push_back(make_worker(id, machine));
    install_everywhere();
    Batch batch;
    for (WorkerId id = first; id < first + kBatch; ++id) batch.push_back(open(machine, id));
    return batch;
  }
  void greet(const Batch& batch, std::size_t machine) {
    for (const auto& process : batch) {
      ASSERT_TRUE(process->endpoint().try_send(0, {}, computer(machine).now()));
      process->ring_if_needed();
    }
  }
};

TEST_F(Replacing, NewWorkersReachOneThatAnswersThemBeforeItHasLetGoOfTheOld) {
  const Batch old = replace_all(1);
  greet(old, 1);
  ASSERT_EQ(read(0, kBatch, 5 * kSecond), kBatch);
  const Batch fresh = replace_all(2);
  // It makes no call meanwhile, so no contact can be taken back.
  greet(fresh, 2);
  rig->timeline.run_until([] { return false; }, 200 * kMillisecond, 200 * kMillisecond);
  for (const auto& process : fresh) ASSERT_TRUE(try_send(0, process->endpoint().id()));
  EXPECT_EQ(read(0, kBatch, 5 * kSecond), kBatch);
}

TEST_F(Replacing, TheContactsOfADeadMachinesWorkersAreTakenBack) {
  for (const std::size_t machine : {3, 4}) {
    const Batch doomed = replace_all(machine);
    greet(doomed, machine);
    rig->run_for(2 * kSecond);
    isolate(machine);
    rig->run_for(5 * kSecond);
    ASSERT_EQ(read(0, kBatch, kSecond), kBatch);
    for (WorkerEntry& entry : fleet.workers) entry.retired = entry.id != 0;
    install_everywhere();
    rig->run_for(2 * kSecond);
  }
  const Batch fresh = replace_all(1);
  greet(fresh, 1);
  EXPECT_EQ(read(0, kBatch, 5 * kSecond), kBatch);
  EXPECT_LT(rig->workers[0]->mailbox().port->contacts_used, 2 * kBatch);
}

TEST_F(Replacing, UnconfirmedMessagesOfRetiredWorkersKeepNobodyOut) {
  rig->workers[0].reset();
  rig->workers[0] = open(0, 0, Confirm::individual);
  for (const std::size_t machine : {1, 2, 3}) {
    const Batch batch = replace_all(machine);
    greet(batch, machine);
    ASSERT_EQ(read(0, kBatch, 5 * kSecond), kBatch) << machine;
  }
}

TEST_F(Replacing, UnsettledMessagesOfRetiredWorkersKeepNoContactAndCanStillBeSettled) {
  rig->workers[0].reset();
  rig->workers[0] = open(0, 0, Confirm::individual);
  std::vector<MessageId> held;
  for (const std::size_t machine : {1, 2, 3, 4}) {
    const Batch batch = replace_all(machine);
    rig->run_for(2 * kSecond);
    greet(batch, machine);
    rig->run_for(kSecond);
    while (const Result<Message> message = rig->receive(0)) held.push_back(message->id);
    ASSERT_EQ(held.size(), machine * kBatch);
  }
  EXPECT_LE(rig->workers[0]->mailbox().port->contacts_used, 1 + 2 * kBatch);
  Endpoint& reader = rig->endpoint(0);
  for (const MessageId& id : held)
    EXPECT_TRUE(id.sender % 2 == 0 ? reader.confirm(id) : reader.reject(id));
  EXPECT_FALSE(reader.has_unsettled());
}

TEST_F(Replacing, ASendThatFindsNoRoomForItsContactHoldsUpNoOtherChannel) {
  // Their messages are unread, so their contacts stay.
  const Batch old = replace_all(1);
  greet(old, 1);
  rig->run_for(kSecond);
  const Batch fresh = replace_all(2);
  const auto send_to = [&](const auto& process) { send(0, process->endpoint().id()); };
  const auto gets = [&](const auto& process, std::uint64_t number) {
    Result<Message> message;
    return rig->run_until([&] { return (message = process->receive()).has_value(); },
                          3 * kSecond) &&
           message->id.number == number;
  };
  send_to(fresh.front());
  ASSERT_TRUE(gets(fresh.front(), 1));
  computer(0).run_folder_room = 0;
  for (const std::uint64_t number : {2, 3}) {
    std::ranges::for_each(fresh | std::views::reverse, send_to);
    EXPECT_TRUE(gets(fresh.front(), number));
    restart_agent(0);
  }
  ASSERT_FALSE(gets(fresh.at(1), 1));
  computer(0).run_folder_room = SIZE_MAX;
  for (const auto& process : fresh | std::views::drop(1))
    ASSERT_TRUE(gets(process, 1) && gets(process, 2));
}

TEST_F(Replacing, AtTheLeastBoundNewSendersWaitUntilThoseThatRetiredHaveBeenRead) {
  constexpr std::size_t kBatches = 4;
  // Each file leaves machine 0 room for under a hundred more contacts.
  const auto tighten = [&] {
    Fleet tight = fleet;
    const Geometry geometry = computer(0).view()->header->geometry;
    std::uint64_t& bound = tight.settings.worker_memory;
    while (check_memory(tight, 0, 1, Mailboxes::full, &geometry)) bound -= 32 << 10;
    bound += 32 << 10;
    computer(0).install(tight);
    rig->run_for(kSecond);
  };
  Batch batch;
  for (std::size_t count = 0; count < kBatches; ++count) {
    batch = replace_all(1 + count % 4);
    tighten();
    greet(batch, 1 + count % 4);
    rig->run_for(kSecond);
    if (metrics(0).messages_accepted < (count + 1) * kBatch) {
      EXPECT_EQ(read(0, (count + 1) * kBatch, 10 * kSecond), (count + 1) * kBatch);
      return;
    }
  }
  ADD_FAILURE() << "its contacts passed the bound: "
                << rig->workers[0]->mailbox().port->contacts_used;
}

class Outgrown : public Channels {
 protected:
  // A new worker on machine 1 sends to worker 1, whose messages then tell of it.
  void add_worker(WorkerId id) {
    fleet.workers.push_back(make_worker(id, 1));
    computer(1).install(fleet);
    computer(2).install(fleet);
    const auto newcomer = open(1, id);
    ASSERT_TRUE(newcomer->endpoint().try_send(1, {}, computer(1).now()));
    newcomer->ring_if_needed();
    ASSERT_EQ(read(1, 1, kSecond), 1U);
  }
  void expect_still_linked() {
    EXPECT_EQ(metrics(0).malformed_input, 0U);
    EXPECT_EQ(metrics(0).links_opened, links_opened);
    const Presence seen = rig->workers[2]->queries().presence(0, computer(2).now());
    EXPECT_LT(seen.silent_for.count(), kSecond);
  }
  void start_with(const Settings& settings, std::size_t workers = 3) {
    Fleet first = make_fleet(3, workers);
    first.settings = settings;
    start(first);
    links_opened = metrics(0).links_opened;
  }
  // The first id that machine 0 has no room for.
  WorkerId first_beyond_bounds() {
    return static_cast<WorkerId>(plan_memory(fleet, 0, nullptr)->max_columns);
  }

  static constexpr Settings kTight{.max_message_bytes = 16 << 10, .agent_memory = 32 << 20};
  std::uint64_t links_opened = 0;
};

TEST_F(Outgrown, AFullRunFolderTakesOrdinaryGrowth) {
  start_with({});
  computer(0).run_folder_room = 0;
  add_worker(200);
  send(1, 0);
  EXPECT_EQ(read(0, 1, kSecond), 1U);
  expect_still_linked();
}

TEST_F(Outgrown, MessagesThatAFullRunFolderCannotHoldTimeOutAndLaterOnesArrive) {
  start_with({});
  computer(0).run_folder_room = 0;
  add_worker(1000);
  for (const std::size_t bytes : {1, 1, 100'000}) send(1, 0, bytes);
  EXPECT_TRUE(fates(1, 1, 4500 * kMillisecond).empty());
  EXPECT_EQ(fates(1, 3, 2 * kSecond),
            (std::vector{Fate::unknown, Fate::unknown, Fate::not_delivered}));
  EXPECT_LT(metrics(1).messages_resent, 20U);
  expect_still_linked();

  // Only the sender's question can bring back a run that was dropped, in either lane.
  send(1, 0, 100'000);
  rig->run_for(kSecond);
  computer(0).run_folder_room = SIZE_MAX;
  EXPECT_EQ(read(0, 1, 3 * kSecond), 1U);
  EXPECT_TRUE(rig->endpoint(0).knows(1000).known());
}

TEST_F(Outgrown, IdsThatNobodyHasHeardOfKeepNoMessageOut) {
  start_with({});
  computer(0).run_folder_room = 0;
  fleet.workers.push_back(make_worker(1000, 1));
  computer(1).install(fleet);
  rig->run_for(kSecond);
  // A channel's first message has its sender's whole row.
  send(1, 0);
  EXPECT_EQ(read(0, 1, kSecond), 1U);
  expect_still_linked();
}

TEST_F(Outgrown, ABoundThatWasRaisedHoldsTheIdsOfAFileThatComesLate) {
  start_with(kTight);
  const WorkerId id = first_beyond_bounds();
  ASSERT_LT(id, kMaxWorkers);
  fleet.settings.agent_memory *= 4;
  install_everywhere();
  rig->run_for(kSecond);
  add_worker(id);
  send(1, 0);
  EXPECT_EQ(read(0, 1, kSecond), 1U);
  expect_still_linked();
}

TEST_F(Outgrown, TheCheckRefusesIdsThatOnlyTheNewFilesBoundsHold) {
  start_with(kTight);
  const WorkerId id = first_beyond_bounds();
  Fleet raised = fleet;
  raised.settings.agent_memory *= 4;
  Fleet grown = raised;
  grown.workers.push_back(make_worker(id - 1, 1));
  EXPECT_TRUE(check_memory_after(fleet, grown, 0));
  grown.workers.back().id = id;
  EXPECT_FALSE(check_memory_after(fleet, grown, 0));
  EXPECT_TRUE(check_memory_after(fleet, raised, 0));
  EXPECT_TRUE(check_memory_after(raised, grown, 0));

  // If it is shipped all the same, the record brings the worker, and other tables make room.
  fleet = raised;
  add_worker(id);
  send(1, 0);
  EXPECT_EQ(read(0, 1, kSecond), 1U);
  expect_still_linked();
}

TEST_F(Outgrown, AFileThatIsRefusedForLackOfRoomLeavesNothingBehind) {
  start_with({});
  for (const WorkerId id : {3, 4}) fleet.workers.push_back(make_worker(id, 0));
  for (std::size_t room = 0; room < 16 << 20; room += 1 << 20) {
    computer(0).run_folder_room = room;
    computer(0).install(fleet);
    ASSERT_TRUE(rig->run_until([&] { return metrics(0).fleet_reloads_refused != 0; }, kSecond))
        << room;
    ASSERT_EQ(computer(0).mailbox_files.size(), 1U) << room;
    computer(0).run_folder_room = 0;
    computer(0).kill_agent();
    ASSERT_TRUE(computer(0).start_agent()) << room;
  }
  rig->require_delivery(1, 0);
}

}  // namespace
}  // namespace hearsay::sim::turnover_test
