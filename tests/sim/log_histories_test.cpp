// Two writers never share a run, and a disk never takes two histories of one for a copy. What a
// log has left behind neither comes back nor holds anything up.
#include "sim/log_clients_fixture.hpp"

namespace hearsay::sim::log_histories_test {
namespace {

class MovedBackLog : public TroubledAmong<4> {
 protected:
  // The first process stays open through both moves, and its ring has yet to be drained.
  void SetUp() override {
    TroubledAmong::SetUp();
    LogWriter writer = writer_on(0);
    commit_a_record(writer);
    ASSERT_TRUE(is_copied_within(0, 5 * kSecond));
    saved = LogHead::take(writer.head_to_commit().value()).value();
    first = rig.endpoint(0).incarnation();
    const Fleet away = with_forced_move(first_file(), 0, 1);
    for (const Fleet& file : {away, with_forced_move(away, 0, 0)}) {
      install(file);
      rig.run_for(kSecond);
    }
    files(0).sync_takes = 500 * kMillisecond;
    ASSERT_TRUE(writer.try_append(as_bytes(text_of(1, 100 * kPageBytes))));
    ASSERT_TRUE(opens_on(0, 0));
  }

  LogHead saved;
  Incarnation first = 0;
};

TEST_F(MovedBackLog, GetsARingOfItsOwn) {
  LogWriter writer = writer_on(0, saved);
  EXPECT_NE(writer.gauge().run, saved.runs.back().run);
  files(0).sync_takes = 0;
  commit_a_record(writer);
  ASSERT_TRUE(is_copied_within(0, 10 * kSecond));
  expect_read(2, {rig.endpoint(0).state().published(), {}, {0, 0}});
}

// A worker of release 0.5.0 goes by that word alone.
TEST_F(MovedBackLog, MakesAnotherClaim) {
  EXPECT_NE(RingClaim::of(0, rig.endpoint(0).incarnation()), RingClaim::of(0, first));
}

class TwoHistories : public TroubledAmong<1> {
 protected:
  // The pages of a run whose records differ from that one on, each of which fills a page.
  static std::vector<std::string> pages_that_differ_from(std::size_t fork, std::size_t count) {
    std::vector<std::string> pages;
    PageWriter writer(1);
    for (std::size_t page = 0; page < count; ++page) {
      writer.append(as_bytes(text_of(page + (page < fork ? 1 : 1000), kPagePayloadBytes - 4)),
                    [&](PageNumber, Bytes bytes) { pages.emplace_back(as_text(bytes)); });
    }
    return pages;
  }
  void put_on_disk(PageNumber number, const std::string& page) {
    files(0).put_unsynced({{owner(), 1}, number / kFilePages}, number % kFilePages, as_bytes(page));
  }
  void restart_agent() {
    rig.computers[0].kill_agent();
    ASSERT_TRUE(rig.computers[0].start_agent());
    await_serving(0);
  }
  void expect_no_mending_of(PageNumber lost, std::size_t fork) {
    const Commit made = save(*author(), 20);
    files(0).damage(file_of(made, lost), lost % kFilePages);
    ASSERT_TRUE(rig.run_until([&] { return metrics(0).logs_damaged == 1; }, 10 * kSecond));
    put_on_disk(lost, pages_that_differ_from(fork, 20)[lost]);
    rig.run_for(5 * kSecond);
    expect_damaged(0);
    put_on_disk(lost, pages_that_differ_from(20, 20)[lost]);
    rig.run_for(5 * kSecond);
    expect_read(0, made);
  }
};

// Only the upper pages count, and the disk has another's below them.
TEST_F(TwoHistories, MakeNoCopyOfAHeadThatSpansBoth) {
  const auto log = author();
  for (std::size_t page = 0; page < 6; ++page)
    log->append(text_of(++records, kPagePayloadBytes - 4));
  log->trim();
  const Commit saved = save(*log, 2);
  restart_agent();
  const std::vector<std::string> others = pages_that_differ_from(2, 6);
  for (PageNumber page = 0; page < others.size(); ++page) put_on_disk(page, others[page]);
  LogHead spanning = saved.head;
  spanning.runs.back().first = 0;
  author({.head = spanning})->commit();
  EXPECT_FALSE(is_copied_within(0, 3 * kSecond));
  expect_read(0, saved);
}

TEST_F(TwoHistories, MendNoPageThatTheNextDoesNotFollow) { expect_no_mending_of(10, 10); }
TEST_F(TwoHistories, MendNoLastPage) { expect_no_mending_of(19, 19); }

using RewrittenLog = TroubledAmong<5>;

TEST_F(RewrittenLog, GivesNoOlderCommitOfAnEarlierIncarnationFromADiskThatReturns) {
  auto log = author();
  Machines members = keepers(save(*log, 1));
  const std::size_t away = *members.rbegin();
  power_off({away});
  const Commit last = save(*log, 1);
  ASSERT_TRUE(opens_on(0, 0));
  log = author(last);
  log->trim();
  const Commit rewritten = save(*log, 1);
  rig.workers[0].reset();
  install(with_move(first_file(), 0, away));
  boot(away);
  rig.run_for(6 * kSecond);
  for (std::size_t machine = 0; machine < 5; ++machine) {
    ASSERT_TRUE(opens_reader(machine, last.stamp.incarnation));
    EXPECT_FALSE(reader->stamp().known()) << "m" << machine << " revives an older commit";
    reader->give_back_desk();
    EXPECT_EQ(fetch(machine, 0).incarnations.size(), 1);
    expect_read(machine, rewritten);
  }
}

TEST_F(RewrittenLog, ThatWasNeverSavedHidesNothingThatItsSuccessorWentOnFrom) {
  const Commit saved = save(*author(), 1);
  const std::size_t heir = a_machine_outside(keepers(saved));
  ASSERT_TRUE(opens_on(0, 0));
  isolate(0);
  const auto unsaved = author(saved);
  unsaved->trim();
  commit(*unsaved, 1);
  rig.run_for(kSecond);
  power_off({0});
  install(with_forced_move(first_file(), 0, heir));
  ASSERT_TRUE(opens_on(0, heir, 10 * kSecond));
  save(*author(saved), 1);
  boot(0);
  rig.run_for(kSecond);
  for (std::size_t other = 1; other < 5; ++other) rig.mend(rig.computers[0], rig.computers[other]);
  rig.run_for(7 * kSecond);
  ASSERT_TRUE(opens_reader(heir, saved.stamp.incarnation));
  EXPECT_EQ(reader->stamp(), saved.stamp);
}

TEST_F(RewrittenLog, GivesNoOlderPublishedVersionEither) {
  const std::size_t away = keepers_of(0).back();
  power_off({away});
  const Stamp last = publish_and_wait(0, "last");
  ASSERT_TRUE(opens_on(0, 0));
  const auto log = author();
  log->trim();
  save(*log, 1);
  rig.workers[0].reset();
  install(with_move(first_file(), 0, away));
  boot(away);
  rig.run_for(6 * kSecond);
  for (std::size_t machine = 0; machine < 5; ++machine) {
    const State state = fetch(machine, 0, last.incarnation);
    EXPECT_FALSE(state.stamp.known() || state.out_of_reach) << "m" << machine;
  }
}

template <std::size_t MachineCount>
class ReplacedAmong : public TroubledAmong<MachineCount> {
 protected:
  using TroubledAmong<MachineCount>::rig;

  void expect_saves_after_a_boot(const std::function<void()>& save_anew) {
    const Commit replaced = this->save(*this->author(), 5);
    ASSERT_TRUE(this->opens_on(0, 0));
    save_anew();
    for (const std::size_t machine : this->keepers(replaced))
      this->files(machine).damage(this->file_of(replaced, 1), 1);
    rig.run_for(3 * kSecond);
    this->power_off({0});
    this->boot(0);
    ASSERT_TRUE(this->opens_on(0, 0));
    save_anew();
    rig.run_for(5 * kSecond);
    for (std::size_t machine = 0; machine < MachineCount; ++machine)
      EXPECT_EQ(this->metrics(machine).logs_damaged, 0);
  }
};
using ReplacedLogOfOne = ReplacedAmong<1>;
using ReplacedLogOfFive = ReplacedAmong<5>;

TEST_F(ReplacedLogOfOne, HoldsUpNoLaterLogWithABadPage) {
  expect_saves_after_a_boot([&] { save(*author(), 1); });
}

TEST_F(ReplacedLogOfFive, HoldsUpNoPublishedStateWithABadPage) {
  expect_saves_after_a_boot([&] { publish_and_wait(0, "anew"); });
}

}  // namespace
}  // namespace hearsay::sim::log_histories_test
