// Nothing that a retired worker sent, was sent or was owed touches its column's next owner.
#include "ipc/desks.hpp"
#include "protocol/record/record_service.hpp"
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::reused_channels_test {
namespace {

// Worker 0 stays, on machine 0. The others join and retire one after another.
class ReusedChannels : public Channels {
 protected:
  struct Guest {
    std::string name;
    std::size_t machine = 0;
    WorkerId id = 0;
    std::unique_ptr<WorkerProcess> process;
  };

  void SetUp() override {
    Fleet file = make_fleet(3, 1);
    file.settings.delivery_timeout = Duration(120 * kSecond);
    start(file);
    restart_reader();
  }
  Endpoint& stayer() { return rig->endpoint(0); }
  void restart_reader(Confirm confirm = Confirm::individual) {
    rig->workers[0].reset();
    rig->workers[0] = open(0, 0, confirm);
  }
  void apply(std::size_t machine, const ApplicationForm& form) {
    Computer& home = computer(machine);
    const Desks desks{home.state_file->base(), home.view()->header->geometry.state};
    const auto application = Application::post(desks.header().applications, form, home.now());
    home.wake_agent();
    std::optional<Result<>> ruling;
    rig->run_until([&] { return ruling || (ruling = application->take_ruling()); }, 2 * kSecond);
    EXPECT_TRUE(ruling.value()) << ruling->error().message();
    rig->run_for(500 * kMillisecond);
  }
  Guest join(const std::string& name, std::size_t machine, WorkerId column = 1) {
    apply(machine, {.wish = ApplicationForm::Wish::join, .name = FixedText<64>(name)});
    const WorkerId id = computer(machine).in_force().worker(name)->public_id();
    EXPECT_EQ(column_of(id), column);
    Guest guest{name, machine, id, open(machine, column_of(id), Confirm::individual)};
    rig->run_for(500 * kMillisecond);
    return guest;
  }
  // Returns once its column is free.
  void retire(Guest& guest, Time rest = 18 * kSecond) {
    const Incarnation last = guest.process->endpoint().incarnation();
    guest.process.reset();
    apply(guest.machine, {.wish = ApplicationForm::Wish::retire,
                          .name = FixedText<64>(guest.name),
                          .incarnation = last});
    rig->run_for(rest);
  }
  MessageId submit(const Guest& guest) {
    const MessageId id =
        guest.process->endpoint().try_send(0, {}, computer(guest.machine).now()).value();
    guest.process->ring_if_needed();
    rig->run_for(500 * kMillisecond);
    return id;
  }
  Result<Message> receive(const Guest& guest) {
    return guest.process->endpoint().try_receive(computer(guest.machine).now());
  }
  void confirm(const MessageId& id) {
    EXPECT_TRUE(stayer().confirm(id));
    rig->workers[0]->ring_if_needed();
  }
  std::vector<Fate> told(const Guest& guest) {
    rig->run_for(3 * kSecond);
    std::vector<Fate> all;
    for (const Outcome& one : guest.process->endpoint().ledger().outcomes())
      all.push_back(one.fate);
    return all;
  }
  // One for each of so many owners, of which only the last is left.
  std::vector<MessageId> jobs_of_owners(std::size_t count) {
    std::vector<MessageId> jobs;
    while (jobs.size() < count) {
      if (last.process) retire(last);
      last = join("job-" + std::to_string(jobs.size()), (1 + jobs.size()) % 3);
      jobs.push_back(submit(last));
    }
    for (const MessageId& job : jobs) EXPECT_EQ(rig->receive(0).value().id, job);
    return jobs;
  }
  // Each range must have just one message.
  std::set<MessageId> left_at_a_crash() {
    restart_reader();
    std::set<MessageId> left;
    for (const Outcome& range : stayer().left_unsettled())
      EXPECT_TRUE(range.first == range.last && left.insert(range.last).second);
    return left;
  }

  Guest last;
};

TEST_F(ReusedChannels, AJobOfARetiredSenderHoldsBackNoOutcomeAndIsListedAsItsOwn) {
  const std::vector<MessageId> jobs = jobs_of_owners(2);
  confirm(jobs[1]);
  EXPECT_EQ(told(last), std::vector{Fate::delivered});
  EXPECT_EQ(left_at_a_crash(), std::set{jobs[0]});
}

TEST_F(ReusedChannels, ABacklogAcrossTwoReusesNamesEachSender) {
  const std::vector<MessageId> jobs = jobs_of_owners(3);
  confirm(jobs[1]);
  EXPECT_TRUE(told(last).empty());
  EXPECT_EQ(left_at_a_crash(), (std::set{jobs[0], jobs[2]}));
}

TEST_F(ReusedChannels, AManualConfirmCoversOnlyItsOwnSender) {
  restart_reader(Confirm::manual);
  const std::vector<MessageId> jobs = jobs_of_owners(2);
  confirm(jobs[1]);
  EXPECT_EQ(left_at_a_crash(), std::set{jobs[0]});
}

TEST_F(ReusedChannels, ASuccessorsConfirmOfAnOldIdDeliversNothing) {
  const std::vector<MessageId> jobs = jobs_of_owners(2);
  confirm(jobs[0]);
  computer(last.machine).pause_agent(true);
  restart_reader();
  confirm(jobs[0]);
  computer(last.machine).pause_agent(false);
  EXPECT_EQ(told(last), std::vector{Fate::unknown});
}

TEST_F(ReusedChannels, ASendToTheNextOwnerChangesNoOutcomeOfTheLast) {
  Guest old = join("old", 1);
  std::vector<Fate> expected;
  for (int number = 0; number < 100; ++number) send(0, old.id);
  rig->run_for(kSecond);
  while (const Result<Message> message = receive(old)) {
    Endpoint& reader = old.process->endpoint();
    const bool fails = message->id.number % 10 == 5;
    ASSERT_TRUE(fails ? reader.reject(message->id) : reader.confirm(message->id));
    expected.push_back(fails ? Fate::unknown : Fate::delivered);
  }
  old.process->ring_if_needed();
  rig->run_for(kSecond);
  retire(old);
  send(0, join("new", 2).id);
  EXPECT_EQ(fates(0), expected);
}

TEST_F(ReusedChannels, AMessageThatWaitsForARetiredWorkerFailsAndHoldsUpNoOther) {
  Guest old = join("old", 1);
  old.process->endpoint().stop_receiving();
  old.process->ring_if_needed();
  rig->run_for(kSecond);
  send(0, old.id);
  retire(old);
  EXPECT_EQ(fates(0), std::vector{Fate::not_delivered});
  const Guest next = join("new", 2);
  send(0, next.id);
  EXPECT_TRUE(rig->run_until([&] { return receive(next).has_value(); }, kSecond));
}

TEST_F(ReusedChannels, AnExpiredMessageTeachesTheNextOwnerThoughTheLastWasOwedARow) {
  Guest old = join("old", 1);
  old.process->endpoint().stop_receiving();
  old.process->endpoint().begin_close();
  old.process->endpoint().finish_close();
  rig->run_for(kSecond);
  send(0, old.id, 1, kMillisecond);
  rig->run_for(kSecond);
  retire(old);
  Guest next = join("new", 2);
  next.process->endpoint().stop_receiving();
  next.process.reset();
  rig->run_for(kSecond);
  send(0, next.id, 1, kMillisecond);
  rig->run_for(kSecond);
  next.process = open(2, 1);
  rig->run_for(3 * kSecond);
  EXPECT_EQ(next.process->endpoint().knows(0), stayer().knows(0));
}

TEST_F(ReusedChannels, NewsAboutAWorkerDoesNotNameItsColumnsNextOwner) {
  Guest subject = join("old", 1);
  const Guest teller = join("teller", 2, 2);
  rig->workers[0].reset();
  rig->workers[0] = std::make_unique<WorkerProcess>(computer(0), 0);
  rig->workers[0]->news_subjects[0] = bit_of(1);
  ASSERT_TRUE(rig->run_until([&] { return rig->workers[0]->try_open(); }, kSecond));
  const auto entries_by_hearsay = [&] {
    EXPECT_TRUE(
        subject.process->endpoint().try_send(teller.id, {}, computer(subject.machine).now()));
    rig->run_for(kSecond);
    submit(teller);
    return rig->receive(0).value().news.entries.size();
  };
  EXPECT_EQ(entries_by_hearsay(), 1U);
  retire(subject);
  subject = join("new", 2);
  EXPECT_EQ(entries_by_hearsay(), 0U);
}

TEST_F(ReusedChannels, TheNextOwnerMovesToTheLastOnesMachineAtOnce) {
  Guest old = join("old", 1);
  retire(old);
  const WorkerProcess hanging_on(computer(1), 1);
  join("new", 2);
  rig->run_for(2 * kSecond);
  EXPECT_TRUE(join("new", 1).process->has_endpoint());
}

// A job's messages are held up in an agent that is down, while its column changes hands.
class HeldUpMessages : public ReusedChannels {
 protected:
  void SetUp() override {
    ReusedChannels::SetUp();
    for (Computer& one : rig->computers) {
      one.tuning.residents.always_take_back_contacts = true;
      one.tuning.record.id_rest = 100 * kMillisecond;
      restart_agent(one.index());
      rig->run_for(3 * kSecond);
    }
  }
  // Its machine is down, so it takes its name along by force.
  Guest move(Guest& guest, std::size_t machine) {
    guest.process.reset();
    computer(machine).agent()->use_record([&](RecordService& record) {
      const RecordedWorker& worker = *record.current().workers.find(guest.name);
      EditWorker edit{worker.revision, worker.as_listed(), true};
      edit.worker.machine = computer(machine).machine();
      ++edit.worker.moves;
      record.propose(edit, kEndOfTime, {});
    });
    rig->run_for(1500 * kMillisecond);
    return join(guest.name, machine);
  }
  // The stayer reads and confirms it, and its agent dies before it hears of that.
  void submit_unanswered(const Guest& job, Time lifetime = kEndOfTime) {
    Computer& home = computer(job.machine);
    const auto change_cuts = [&](int step) {
      for (const Computer& other : rig->computers)
        rig->network.path(other.station, home.station).cuts += step;
    };
    change_cuts(1);
    const Time expiry = lifetime == kEndOfTime ? kEndOfTime : home.now() + lifetime;
    ASSERT_TRUE(job.process->endpoint().try_send(0, {}, home.now(), expiry));
    job.process->ring_if_needed();
    rig->run_for(50 * kMillisecond);
    confirm(rig->receive(0).value().id);
    home.kill_agent();
    change_cuts(-1);
  }
  void retire_and_forget(Guest& job) {
    retire(job, 2 * kSecond);
    ASSERT_EQ(rig->workers[0]->mailbox().peers(1).slots[1], kContactForgotten);
  }
  // It never starts, so no machine that runs keeps a mailbox for it.
  void come_and_go(const std::string& name) {
    const auto propose = [&](const RecordChange& change) {
      computer(1).agent()->use_record(
          [&](RecordService& record) { record.propose(change, computer(1).now() + kSecond, {}); });
      rig->run_for(500 * kMillisecond);
    };
    propose(AddWorker{{.joined = true, .name = name, .machine = 0}, true});
    const RecordedWorker& worker = *computer(1).agent()->record().current().workers.find(name);
    EditWorker retirement{worker.revision, worker.as_listed()};
    retirement.worker.retired = true;
    propose(retirement);
  }
  void bring_back(std::size_t machine) {
    ASSERT_TRUE(computer(machine).start_agent());
    rig->run_for(5 * kSecond);
  }
};

TEST_F(HeldUpMessages, OneThatWasReadDoesNotComeAgain) {
  Guest job = join("job", 1);
  submit_unanswered(job);
  job = move(job, 2);
  retire_and_forget(job);
  const Guest heir = join("heir", 0);
  bring_back(1);
  EXPECT_FALSE(rig->receive(0));
  const MessageId id = submit(heir);
  EXPECT_EQ(rig->receive(0).value().id, id);
  confirm(id);
  EXPECT_EQ(told(heir), std::vector{Fate::delivered});
}

TEST_F(HeldUpMessages, OneThatWasOvertakenDoesNotComeLate) {
  Guest job = join("job", 1);
  computer(1).kill_agent();
  submit(job);
  job = move(job, 2);
  submit(job);
  confirm(rig->receive(0).value().id);
  retire_and_forget(job);
  const Guest heir = join("heir", 0);
  bring_back(1);
  EXPECT_FALSE(rig->receive(0));
}

TEST_F(HeldUpMessages, OneThatWasReadAndThenExpiredIsNotCalledUndelivered) {
  Guest job = join("job", 1);
  submit_unanswered(job, kSecond);
  job = move(job, 2);
  retire_and_forget(job);
  const Guest heir = join("heir", 0);
  bring_back(1);
  EXPECT_EQ(metrics(1).outcomes_not_delivered, 0U);
  EXPECT_EQ(metrics(1).outcomes_unknown, 1U);
}

TEST_F(HeldUpMessages, OneThatWasReadDoesNotComeAgainIfARecoveryUndoesTheRetirement) {
  Guest job = join("job", 1);
  submit_unanswered(job);
  job = move(job, 2);
  const Disk::Record before = computer(2).disk.record();
  retire_and_forget(job);
  computer(2).power_off();
  computer(2).disk.restore(before);
  computer(0).pause_agent(true);
  computer(2).power_on();
  bring_back(2);
  computer(2).agent()->use_record([](RecordService& record) { EXPECT_TRUE(record.recover()); });
  rig->run_for(kSecond);
  computer(0).pause_agent(false);
  bring_back(1);
  ASSERT_FALSE(computer(0).in_force().worker("job")->retired);
  EXPECT_FALSE(rig->receive(0));
  job = join("job", 2);
  const MessageId id = submit(job);
  EXPECT_EQ(rig->receive(0).value().id, id);
}

// The stayer has a place for one contact, and keeps it by a message of its own that it has in hand.
class FullPool : public HeldUpMessages {
 protected:
  MessageId fill_pool() {
    computer(0).tuning.residents.most_contacts = 2;
    restart_agent(0);
    rig->run_for(3 * kSecond);
    send(0, 0);
    rig->run_for(kSecond);
    return rig->receive(0).value().id;
  }
  void free_pool(const MessageId& held) {
    confirm(held);
    rig->run_for(5 * kSecond);
  }
};

TEST_F(FullPool, ANextOwnerThatIsAheadOfTheRecordWaitsForAPlace) {
  Guest job = join("job", 1);
  submit(job);
  confirm(rig->receive(0).value().id);
  retire_and_forget(job);
  const MessageId held = fill_pool();
  computer(0).kill_agent();
  const Guest heir = join("heir", 2);
  rig->network.tamper = [](const Station&, std::vector<std::byte>& records) {
    hide_records(Record::record_tidings, records);
    hide_records(Record::record_word, records);
  };
  bring_back(0);
  const MessageId id = submit(heir);
  ASSERT_EQ(computer(0).in_force().worker("heir"), nullptr);
  ASSERT_FALSE(rig->receive(0));
  rig->network.tamper = nullptr;
  free_pool(held);
  const Result<Message> message = rig->receive(0);
  ASSERT_TRUE(message);
  EXPECT_EQ(message->id, id);
  confirm(id);
  EXPECT_EQ(told(heir), std::vector{Fate::delivered});
}

TEST_F(FullPool, ARetiredSendersMessageThatWasReadDoesNotComeAgain) {
  Guest job = join("job", 1);
  submit_unanswered(job);
  job = move(job, 2);
  retire_and_forget(job);
  const MessageId held = fill_pool();
  bring_back(1);
  free_pool(held);
  rig->run_for(10 * kSecond);
  EXPECT_FALSE(rig->receive(0));
  EXPECT_EQ(metrics(1).outcomes_not_delivered, 0U);
  EXPECT_EQ(metrics(1).outcomes_unknown, 1U);
}

// The reader's run folder is the only trace of the retirement.
class ForgottenRetirement : public HeldUpMessages {
 protected:
  void SetUp() override {
    HeldUpMessages::SetUp();
    for (Computer& one : rig->computers) {
      one.tuning.record.id_rest = RecordTuning().id_rest;
      restart_agent(one.index());
      rig->run_for(3 * kSecond);
    }
  }
  void keep_records() {
    for (const std::size_t machine : {0, 2}) records[machine] = computer(machine).disk.record();
  }
  void put_records_back() {
    for (const auto& [machine, record] : records) {
      computer(machine).kill_agent();
      computer(machine).disk.restore(
          {computer(machine).disk.record().incarnations, record.fleet_record});
    }
    for (const auto& [machine, record] : records) ASSERT_TRUE(computer(machine).start_agent());
    rig->run_for(5 * kSecond);
  }
  void recover() {
    computer(2).agent()->use_record([](RecordService& record) { EXPECT_TRUE(record.recover()); });
    rig->run_for(3 * kSecond);
  }
  void expect_only_new_messages() {
    bring_back(1);
    EXPECT_FALSE(rig->receive(0));
    ASSERT_FALSE(computer(0).in_force().worker("job")->retired);
    const Guest job = join("job", 1);
    const MessageId id = submit(job);
    const Result<Message> message = rig->receive(0);
    ASSERT_TRUE(message);
    EXPECT_EQ(message->id, id);
  }
  void lose_a_retirement() {
    Guest job = join("job", 1);
    rig->run_for(2 * kSecond);
    keep_records();
    submit_unanswered(job);
    job = move(job, 2);
    retire_and_forget(job);
    put_records_back();
  }

  std::map<std::size_t, Disk::Record> records;
};

TEST_F(ForgottenRetirement, LetsNoMessageComeAgainAfterARecovery) {
  lose_a_retirement();
  recover();
  expect_only_new_messages();
}

TEST_F(ForgottenRetirement, LetsNoMessageComeAgainWithoutARecovery) {
  lose_a_retirement();
  expect_only_new_messages();
}

// An envelope has only eight bits for its receiver's reuses.
TEST_F(HeldUpMessages, OneForARetiredWorkerReachesNoStranger256OwnersLater) {
  Guest first = join("first", 1);
  computer(0).kill_agent();
  send(0, first.id);
  retire(first, 3 * kSecond);
  for (int count = 1; count < 256; ++count) come_and_go("owner-" + std::to_string(count));
  const Guest owner = join("last", 2);
  ASSERT_EQ(reuses_of(owner.id), 256);
  bring_back(0);
  EXPECT_FALSE(receive(owner));
  EXPECT_EQ(fates(0), std::vector{Fate::not_delivered});
  send(0, owner.id);
  EXPECT_TRUE(rig->run_until([&] { return receive(owner).has_value(); }, kSecond));
}

// A close that times out reports its messages, as a turn to the column's next owner does.
class LeftByAClose : public HeldUpMessages, public testing::WithParamInterface<int> {};

TEST_P(LeftByAClose, OneThatMustBeSentAgainHoldsUpNoSuccessor) {
  for (int count = 0; count < GetParam(); ++count) come_and_go("owner-" + std::to_string(count));
  rig->run_for(3 * kSecond);
  const Guest owner = join("last", 2);
  ASSERT_EQ(reuses_of(owner.id), GetParam());
  computer(2).pause_agent(true);
  send(0, owner.id);
  rig->run_for(100 * kMillisecond);
  stayer().begin_close();
  stayer().finish_close();
  restart_reader();
  send(0, owner.id);
  computer(2).kill_agent();
  bring_back(2);
  EXPECT_TRUE(receive(owner));
  EXPECT_TRUE(receive(owner));
}

INSTANTIATE_TEST_SUITE_P(Reuses, LeftByAClose, testing::Values(1, 256));

}  // namespace
}  // namespace hearsay::sim::reused_channels_test
