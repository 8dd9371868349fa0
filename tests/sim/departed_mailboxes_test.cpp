// The mailbox of a worker that has left makes room for a newcomer, unless a sender may need it.
#include "sim/joined_fixture.hpp"

namespace hearsay::sim::departed_mailboxes_test {
namespace {

class DepartedMailbox : public JoinedAmong<5> {
 protected:
  static constexpr std::size_t kFull = 4;

  void SetUp() override {
    Fleet file = first_file();
    file.settings.delivery_timeout = Duration(60 * kSecond);
    file.settings.max_message_bytes = 1 << 20;
    file.settings.agent_memory = 96 << 20;
    install(file);
    JoinedAmong::SetUp();
    ASSERT_TRUE(joins(kFull, "job"));
    for (int count = 0; apply(kFull, {Wish::join, FixedText<64>("idle" + std::to_string(count))});)
      ASSERT_LT(++count, 20);
    ASSERT_TRUE(rig.send(0, kJoiner, as_bytes("work")));
    rig.run_for(kSecond);
  }
  void finish_job() {
    rig.homes[kJoiner] = kFull;
    ASSERT_TRUE(rig.endpoint(kJoiner).confirm(rig.receive(kJoiner).value().id));
    close(kJoiner);
    retire(kFull, kJoiner);
  }
  void expect_delivered() {
    rig.run_for(5 * kSecond);
    EXPECT_EQ(name(rig.endpoint(0).ledger().outcomes().at(0).fate), name(Fate::delivered));
  }
};

TEST_F(DepartedMailbox, GoesWhenANewcomerWaits) {
  finish_job();
  EXPECT_TRUE(joins(kFull, "next"));
  expect_delivered();
}

TEST_F(DepartedMailbox, StaysWhileASenderIsCutOff) {
  isolate(0);
  finish_job();
  EXPECT_FALSE(joins(kFull, "next"));
  for (std::size_t other = 1; other <= kFull; ++other)
    rig.mend(rig.computers[0], rig.computers[other]);
  expect_delivered();
  EXPECT_TRUE(joins(kFull, "next"));
}

}  // namespace
}  // namespace hearsay::sim::departed_mailboxes_test
