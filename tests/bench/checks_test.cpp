// Each check on messages, outcomes and knowledge passes an honest system, and fails a faulty one.
#include <gtest/gtest.h>

#include <deque>
#include <thread>

#include "bench/load/courier.hpp"
#include "bench/load/roles.hpp"
#include "sample.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

constexpr Incarnation kIncarnation = 7;
constexpr std::size_t kWorkers = 40;

struct Parcel {
  MessageId id;
  std::vector<std::byte> payload;
};

// The test moves its parcels, and decides what it knows.
class ScriptedEndpoint : public Endpoint {
 public:
  explicit ScriptedEndpoint(WorkerId self) : self_(self) {}

  bool send(WorkerId peer, Bytes payload, Deadline /*deadline*/) override {
    if (refuses) return false;
    outbox.push_back({{self_, peer, kIncarnation, ++sent_}, {payload.begin(), payload.end()}});
    return true;
  }
  std::optional<Message> receive(Deadline /*deadline*/) override {
    if (inbox.empty()) return std::nullopt;
    held_ = inbox.front();
    inbox.pop_front();
    return Message{.id = held_.id, .sender = held_.id.sender, .payload = held_.payload};
  }
  Stamp knows(WorkerId q) override { return row[q]; }
  Claim knows(WorkerId /*p*/, WorkerId /*q*/) override { return claim; }
  std::vector<Outcome> outcomes() override { return std::exchange(unread_outcomes, {}); }

  std::deque<Parcel> inbox;
  std::deque<Parcel> outbox;
  std::vector<Stamp> row{kWorkers, Stamp{kIncarnation, 1}};
  Claim claim{kIncarnation, {kIncarnation, 1}};
  std::vector<Outcome> unread_outcomes;
  bool refuses = false;

 private:
  WorkerId self_;
  std::uint64_t sent_ = 0;
  Parcel held_;
};

TEST(Holds, OneThatLastsAcrossTheStartIsNoted) {
  struct HeldUp : ScriptedEndpoint {
    explicit HeldUp(Board& shared) : ScriptedEndpoint(0), board(shared) {}
    std::vector<Outcome> outcomes() override {
      if (board.started()) return {};
      std::this_thread::sleep_for(400ms);
      board.start(Clock::now());
      board.finish();
      return {};
    }
    Board& board;
  };
  Stage stage(sample_plan(kWorkers, 2, {.seconds = 1}), false);
  HeldUp endpoint(stage.board);
  play_role(stage, endpoint, 0);
  EXPECT_TRUE(std::ranges::any_of(stage.board.notes(), [](const Note& note) {
    return note.kind == Note::Kind::held_up && note.time - note.span() <= -400ms;
  }));
}

class Checks : public testing::Test {
 protected:
  Checks() { stage_.board.start(Clock::now() - 1s); }

  void send(int count, std::uint32_t size = 200) {
    for (int done = 0; done < count; ++done) sending_.offer({Duration(done), 1, size});
  }
  void deliver() {
    receiver_.inbox = std::exchange(sender_.outbox, {});
    while (receiving_.receive(0s)) {
    }
  }
  void tell_sender(std::uint64_t first, std::uint64_t last, Fate fate = Fate::delivered) {
    sender_.unread_outcomes.push_back(
        {{0, 1, kIncarnation, first}, {0, 1, kIncarnation, last}, fate});
  }
  void close() {
    sending_.close();
    receiving_.close();
  }
  [[nodiscard]] std::uint64_t found(Violation kind) const {
    return stage_.board.violations()[static_cast<std::size_t>(kind)];
  }
  [[nodiscard]] bool books_balance() const {
    return stage_.board.slot(0).books.delivered == stage_.board.slot(1).books.received;
  }

  Stage stage_{sample_plan(kWorkers, 2, {.warmup = 0}), true};
  ScriptedEndpoint sender_{0};
  ScriptedEndpoint receiver_{1};
  Courier sending_{stage_, sender_, 0};
  Courier receiving_{stage_, receiver_, 1};
};

TEST_F(Checks, PassAnHonestSystem) {
  send(1000);
  send(1, kLargePayload);
  deliver();
  tell_sender(1, 400);
  tell_sender(401, 1001);
  close();
  EXPECT_EQ(stage_.board.violations(), ViolationCounts{});
  EXPECT_TRUE(books_balance());
  EXPECT_GT(stage_.board.slot(1).books.stamps_checked, kWorkers);
  EXPECT_EQ(stage_.board.second(0).healthy.received, 1001U);
  EXPECT_EQ(stage_.board.second(0).healthy.never(), 0U);
  EXPECT_GT(stage_.board.waits(1, 0).quantile_ms(0.001), 950) << "waits run from the intended time";
}

TEST_F(Checks, CatchAChangeToAnyByteOfAPayload) {
  send(64);
  for (std::size_t index = 0; index < 64; ++index) {
    sender_.outbox[index].payload[index < 63 ? index : 199] ^= std::byte{0x10};
  }
  deliver();
  EXPECT_EQ(found(Violation::payload), 64U);
}

TEST_F(Checks, CatchAPayloadThatIsShortOrAnothers) {
  send(3);
  sender_.outbox[0].payload.pop_back();
  std::swap(sender_.outbox[1].payload, sender_.outbox[2].payload);
  deliver();
  EXPECT_EQ(found(Violation::payload), 3U);
}

TEST_F(Checks, CoverPayloadsTooShortForAHeader) {
  send(2, 8);
  sender_.outbox[1].payload[7] ^= std::byte{1};
  deliver();
  EXPECT_EQ(found(Violation::payload), 1U);
}

TEST_F(Checks, CatchADuplicateAndAnOvertaking) {
  send(3);
  auto& sent = sender_.outbox;
  sent = {sent[0], sent[0], sent[2], sent[1]};
  deliver();
  EXPECT_EQ(found(Violation::order), 2U);
}

TEST_F(Checks, CatchOutcomesThatRepeatSkipOrRunAhead) {
  send(5);
  tell_sender(1, 2);
  tell_sender(2, 3);
  tell_sender(4, 4);
  tell_sender(3, 6);
  sending_.done_sending();
  EXPECT_EQ(found(Violation::outcome), 3U);
}

TEST_F(Checks, CatchAMissingOutcome) {
  send(5);
  deliver();
  tell_sender(1, 4);
  close();
  EXPECT_EQ(found(Violation::outcome), 1U);
}

TEST_F(Checks, CatchALostMessageThatIsSaidToBeDelivered) {
  send(5);
  sender_.outbox.erase(sender_.outbox.begin() + 2);
  deliver();
  tell_sender(1, 5);
  close();
  EXPECT_FALSE(books_balance());
  EXPECT_EQ(stage_.board.second(0).healthy.never(), 1U);
}

TEST_F(Checks, CatchAReceivedMessageThatIsSaidNotToBe) {
  send(1);
  deliver();
  tell_sender(1, 1, Fate::not_delivered);
  close();
  EXPECT_FALSE(books_balance());
}

TEST_F(Checks, TellFailuresFromWhatTheLastDeadlineCutOff) {
  send(10);
  tell_sender(1, 1, Fate::not_delivered);
  tell_sender(2, 3, Fate::unknown);
  sending_.done_sending();
  stage_.board.start(Clock::now() - stage_.last_deadline());
  tell_sender(4, 6);
  tell_sender(7, 8, Fate::not_delivered);
  tell_sender(9, 10, Fate::unknown);
  close();
  EXPECT_EQ(stage_.board.slot(0).books.failed, (std::array<std::uint64_t, 3>{1, 2, 4}));
}

TEST_F(Checks, CountRefusalsAndFailuresAgainstTheirReceiver) {
  send(2);
  tell_sender(1, 2, Fate::not_delivered);
  sender_.refuses = true;
  send(3);
  close();
  EXPECT_EQ(stage_.board.violations(), ViolationCounts{});
  EXPECT_EQ(stage_.board.second(0).healthy.never(), 5U);
  EXPECT_EQ(stage_.board.losses(1, 0), 5U);
}

TEST_F(Checks, CatchOneMissingEntryOfAWholeRow) {
  sender_.row[23].event = 2;
  send(1, kLargePayload);
  deliver();
  EXPECT_EQ(found(Violation::knowledge), 1U);
}

TEST_F(Checks, CatchMissingKnowledgeInSmallMessages) {
  for (std::size_t q = 2; q < kWorkers; ++q) sender_.row[q].event = 2;
  send(1000);
  deliver();
  EXPECT_GT(found(Violation::knowledge), 0U);
}

TEST_F(Checks, CatchKnowledgeOfAnEventThatHasNotHappened) {
  sender_.row[1].event = 2;
  send(1000);
  deliver();
  EXPECT_GT(found(Violation::overstated), 0U);
}

TEST_F(Checks, CatchItEvenIfTheSubjectBelievesItToo) {
  sender_.row[1].event = receiver_.row[1].event = 5000;
  send(1000);
  deliver();
  EXPECT_GT(found(Violation::overstated), 0U);
}

TEST_F(Checks, CatchAClaimThatTheReceiverKnewMoreThanItDoes) {
  sender_.claim.stamp.event = 2;
  send(1000);
  deliver();
  EXPECT_GT(found(Violation::overstated), 0U);
}

}  // namespace
}  // namespace hearsay::bench
