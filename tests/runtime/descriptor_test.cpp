// `Worker::fd`.
#include <sys/epoll.h>

#include "running_fleet.hpp"

namespace hearsay::test {
namespace {

class Fd : public testing::Test {
 protected:
  // The idle alarm may be due at any one look, so it takes several to show that it stays readable.
  template <class Call>
  static bool clears(int fd, Call call) {
    for (int tries = 0; tries < 20; ++tries) {
      call();
      if (!readable(fd)) return true;
    }
    return false;
  }

  RunningFleet fleet{{.machines = 2, .workers = 3, .settings = kPatient}};
  std::unique_ptr<Worker> a = fleet.open(0);
  std::unique_ptr<Worker> b = fleet.open(1);
};

TEST_F(Fd, IsReadableWhileMessagesRemain) {
  for (int count = 0; count < 3; ++count) send(*a, 1, "");
  EXPECT_TRUE(eventually([&] { return b->stats().unread == 3; }));
  const int fd = b->fd();
  for (int count = 0; count < 3; ++count) {
    EXPECT_TRUE(readable(fd));
    EXPECT_TRUE(clears(fd, [&] { EXPECT_EQ(b->fd(kOutcomes), fd); }));
    EXPECT_TRUE(readable(b->fd(kMessages)));
    must(b->confirm(must(b->try_receive()).id));
  }
  EXPECT_TRUE(clears(fd, [&] { EXPECT_EQ(code_of(b->try_receive()), Errc::empty); }));
}

TEST_F(Fd, TellsOfOutcomes) {
  pass(*a, *b);
  const int fd = a->fd(kOutcomes);
  EXPECT_FALSE(clears(fd, [&] { std::ignore = a->knows(0); }));
  EXPECT_EQ(a->outcomes().size(), 1U);
  EXPECT_TRUE(clears(fd, [&] { EXPECT_TRUE(a->outcomes().empty()); }));
}

TEST_F(Fd, TellsOfRoomUntilTheNextSend) {
  const int fd = a->fd(kRoom);
  const auto idle_call = [&] { std::ignore = a->knows(0); };
  fill_channel(*a, 2);
  EXPECT_TRUE(clears(fd, idle_call));
  const auto c = fleet.open(2);
  EXPECT_TRUE(eventually([&] { return !clears(fd, idle_call); }));
  EXPECT_TRUE(eventually([&] { return a->try_send(2, {}).has_value(); }));
  EXPECT_TRUE(clears(fd, idle_call));
}

TEST_F(Fd, AsksAnIdleLoopForCallsWithoutSpinning) {
  const int fd = b->fd();
  const Deadline start = Clock::now();
  for (int wakes = 0; wakes < 15; ++wakes) {
    ASSERT_TRUE(readable(fd, 30s));
    EXPECT_EQ(code_of(b->try_receive()), Errc::empty);
  }
  EXPECT_GE(Clock::now() - start, 1s);
  EXPECT_TRUE(eventually([&] {
    std::ignore = b->try_receive();
    return a->presence(1).cause == Cause::none;
  }));
}

// Leaves only the bell in a worker's descriptor, which is an epoll set.
void remove_alarm(int fd) {
  int removed = 0;
  for (const auto& open : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code closed_meanwhile;
    if (std::filesystem::read_symlink(open, closed_meanwhile) == "anon_inode:[timerfd]" &&
        epoll_ctl(fd, EPOLL_CTL_DEL, std::stoi(open.path().filename()), nullptr) == 0)
      ++removed;
  }
  EXPECT_EQ(removed, 1);
}

// The alarm would hide a lost ring as a delay. Without it, a single one stops the loop for good.
TEST_F(Fd, NeverStallsALoopThatReadsOneMessageAWakeUp) {
  constexpr int kCount = 100'000;
  constexpr int kWindow = 7;
  remove_alarm(a->fd());
  remove_alarm(b->fd());
  const auto echo = [&](Worker& worker, WorkerId peer, int to_send) {
    const int fd = worker.fd();
    int fruitless = 0;
    for (int received = 0; received < kCount;) {
      ASSERT_TRUE(readable(fd, 30s)) << received;
      const auto message = worker.try_receive();
      if (!message) {
        ++fruitless;
        continue;
      }
      if (received++ < to_send) must(worker.try_send(peer, {}));
      must(worker.confirm(message->id));
    }
    EXPECT_LT(fruitless, kCount);
  };
  for (int count = 0; count < kWindow; ++count) send(*a, 1, "");
  const std::jthread other(echo, std::ref(*b), 0, kCount);
  echo(*a, 1, kCount - kWindow);
}

TEST_F(Fd, StaysReadableAfterClose) {
  const int fd = a->fd();
  must(a->close(patiently()));
  EXPECT_TRUE(readable(fd, 30s));
  EXPECT_FALSE(clears(fd, [&] { EXPECT_EQ(code_of(a->try_receive()), Errc::closed); }));
}

}  // namespace
}  // namespace hearsay::test
