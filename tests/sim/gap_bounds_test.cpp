// Promises 5 and 6 while senders cannot learn of their gaps, since earlier messages are
// unconfirmed.
#include "protocol/common/memory_plan.hpp"
#include "sim/channel_fixture.hpp"

namespace hearsay::sim::gap_bounds_test {
namespace {

// Readers have even ids, and senders odd ones.
class UnlearntGaps : public Channels {
 protected:
  static constexpr WorkerId kReader = 0;
  static constexpr WorkerId kSender = 1;
  static constexpr WorkerId kOther = 3;

  void start_unconfirming(const Fleet& first, WorkerId readers = 1) {
    start(first);
    for (WorkerId id = 0; id < 2 * readers; id += 2) {
      rig->workers[id].reset();
      rig->workers[id] = open(0, id, Confirm::individual);
    }
    rig->run_for(kSecond);
  }
  static Fleet with_quota(std::uint64_t quota, std::size_t workers = 4) {
    Fleet file = make_fleet(2, workers);
    file.settings.spill_quota = quota;
    return file;
  }
  static Fleet tight_fleet(std::size_t each_side) {
    Fleet file = with_quota(1 << 30, 2 * each_side);
    file.settings = {.max_message_bytes = 1024};
    std::uint64_t& bound = file.settings.agent_memory;
    while (check_memory(file, 0, each_side, Mailboxes::compact)) bound -= 1 << 20;
    bound += 1 << 20;
    return file;
  }
  // Every other message is dropped. Returns how many of those that last were skipped.
  std::uint64_t flood(Time span) {
    std::uint64_t sent = 0;
    std::uint64_t last = 0;
    std::uint64_t skipped = 0;
    const auto step = [&] {
      for (int count = 0; count < 200; ++count, ++sent) {
        if (!try_send(kSender, kReader, 1, sent % 2 == 0 ? kEndOfTime : 0)) break;
      }
      while (const Result<Message> message = rig->receive(kReader))
        skipped += (message->id.number - std::exchange(last, message->id.number) - 1) / 2;
      return false;
    };
    rig->run_until(step, span);
    return skipped;
  }
  bool hears_other_within(Time limit) {
    const auto has_come = [&] {
      while (const Result<Message> message = rig->receive(kReader))
        if (message->sender == kOther) return true;
      return false;
    };
    return rig->run_until(has_come, limit);
  }
  // Each sender leaves so many with each reader.
  void leave_gaps_everywhere(WorkerId readers, int count) {
    constexpr int kAtOnce = 20;
    const auto workers = static_cast<WorkerId>(fleet.workers.size());
    for (WorkerId reader = 0; reader < 2 * readers; reader += 2) {
      for (int gap = 0; gap < count; gap += kAtOnce) {
        for (WorkerId sender = 1; sender < workers; sender += 2) {
          for (int index = 0; index < 2 * kAtOnce; ++index)
            ASSERT_TRUE(try_send(sender, reader, 1, index % 2 == 0 ? 0 : kEndOfTime));
        }
        const std::size_t lasting = fleet.workers.size() / 2 * kAtOnce;
        ASSERT_EQ(read(reader, lasting, 10 * kSecond), lasting);
      }
    }
    rig->run_for(kSecond);
  }
};

TEST_F(UnlearntGaps, OnAFullDiskCostNoMessageAndHoldUpNobody) {
  start_unconfirming(with_quota(1 << 30));
  computer(0).disk.full = 1;
  EXPECT_EQ(flood(20 * kSecond), 0U);
  EXPECT_GT(metrics(0).messages_accepted, 100'000U);
  send(kOther, kReader);
  EXPECT_TRUE(hears_other_within(kSecond));
}

TEST_F(UnlearntGaps, OfManySendersWithAPageEachStopNoReaderOnAFullDisk) {
  start_unconfirming(with_quota(1 << 30, 200));
  for (int pair = 0; pair < 1800; ++pair) {
    for (WorkerId sender = 5; sender < 200; sender += 2) {
      send(sender, kReader);
      send(sender, kReader, 1, 0);
    }
  }
  rig->run_for(kSecond);
  send(kOther, kReader);
  rig->run_for(kSecond);
  computer(0).disk.full = 1;
  EXPECT_TRUE(hears_other_within(20 * kSecond));
}

TEST_F(UnlearntGaps, OfOthersCostASenderThatKeepsUpNoMessageOnAFullDisk) {
  constexpr int kLasting = 1500;
  start_unconfirming(with_quota(1 << 30, 200));
  const auto send_pairs = [&](WorkerId sender, int count) {
    for (int pair = 0; pair < count; ++pair) {
      send(sender, kReader);
      send(sender, kReader, 1, 0);
    }
    rig->run_for(10 * kMillisecond);
  };
  for (WorkerId sender = 5; sender < 200; sender += 2) send_pairs(sender, 2);
  send_pairs(kSender, 150'000);
  rig->run_for(kSecond);
  send_pairs(kOther, kLasting);
  rig->run_for(kSecond);
  computer(0).disk.full = 1;
  int got = 0;
  const auto has_all = [&] {
    while (const Result<Message> message = rig->receive(kReader)) {
      if (message->sender != kOther) continue;
      ++got;
      EXPECT_TRUE(rig->endpoint(kReader).confirm(message->id));
    }
    fates(kOther);
    return got == kLasting;
  };
  EXPECT_TRUE(rig->run_until(has_all, 20 * kSecond)) << got;
}

// The simulator holds each agent to its bound.
TEST_F(UnlearntGaps, OnAFullDiskStayWithinTheLeastBound) {
  constexpr WorkerId kEachSide = 20;
  start_unconfirming(tight_fleet(kEachSide), kEachSide);
  computer(0).disk.full = 1;
  leave_gaps_everywhere(kEachSide, 3000);
  EXPECT_GT(metrics(0).outcomes_merged, 0U);
}

}  // namespace
}  // namespace hearsay::sim::gap_bounds_test
