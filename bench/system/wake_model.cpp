// What it costs to wake a sleeper that gets 2,000 messages a second, or one that plays ping-pong.
// Both sides follow the mailbox's protocol: a call is made only if the other side has asked for it.
#include <sys/eventfd.h>

#include <random>
#include <thread>

#include "model.hpp"
#include "os/bell.hpp"
#include "os/futex.hpp"
#include "os/poller.hpp"

namespace hearsay::model {
namespace {

enum class Way : std::uint8_t { futex, fifo, eventfd };

struct Choice {
  const char* name;
  Way way;
  Time spin;
};

class Channel {
 public:
  explicit Channel(Choice choice) : choice_(choice), bell_(make_bell()) {
    require(
        poller_.add(choice.way == Way::fifo ? bell_.fd() : event_.get(), EPOLLIN, 0).has_value(),
        "epoll_ctl");
  }

  void post() {
    posted_.fetch_add(1);
    if (!asleep_.load() || !asleep_.exchange(false)) return;
    if (choice_.way == Way::futex) os::futex_wake_all(posted_);
    if (choice_.way == Way::fifo) bell_.ring();
    if (choice_.way == Way::eventfd) eventfd_write(event_.get(), 1);
  }

  void take() {
    const Time until = os::now() + choice_.spin;
    while (posted_.load() == taken_) {
      if (os::now() < until) continue;
      asleep_.store(true);
      if (posted_.load() == taken_) sleep();
      asleep_.store(false);
    }
    ++taken_;
  }

 private:
  static os::Bell make_bell() {
    const auto file = fmt::format("/dev/shm/hearsay-wake-model-{}", getpid());
    auto bell = os::Bell::open(file);
    unlink(file.c_str());
    return std::move(bell).value();
  }

  void sleep() {
    if (choice_.way == Way::futex) {
      os::futex_wait(posted_, taken_, os::now() + kSecond / 10);
      return;
    }
    std::array<epoll_event, 1> events{};
    require(poller_.wait(events, kSecond / 10).has_value(), "epoll_pwait2");
    eventfd_t count = 0;
    if (choice_.way == Way::fifo) bell_.silence();
    if (choice_.way == Way::eventfd) eventfd_read(event_.get(), &count);
  }

  Choice choice_;
  os::Bell bell_;
  os::Descriptor event_{[] { return eventfd(0, EFD_NONBLOCK); }};
  os::Poller poller_ = os::Poller::make().value();
  alignas(64) std::atomic<std::uint32_t> posted_ = 0;
  std::atomic<bool> asleep_ = false;
  alignas(64) std::uint32_t taken_ = 0;
};

void sparse(Choice choice) {
  constexpr Time kMessages = 4000;
  Channel channel(choice);
  std::vector<Time> waits(kMessages);
  Time sleeper_cpu = 0;
  std::thread sleeper([&] {
    for (Time& wait : waits) {
      channel.take();
      wait = os::now() - wait;
    }
    sleeper_cpu = thread_cpu();
  });
  std::mt19937 random(1);
  std::exponential_distribution gap(2000.0 / kSecond);
  Time in_calls = 0;
  for (Time& wait : waits) {
    os::sleep_until(os::now() + static_cast<Time>(gap(random)));
    const Time before = thread_cpu();
    wait = os::now();
    channel.post();
    in_calls += thread_cpu() - before;
  }
  sleeper.join();
  fmt::print("waker {:5.1f}  sleeper {:6.1f}  wait p50 {:5.1f}  ",
             microseconds(in_calls / kMessages), microseconds(sleeper_cpu / kMessages),
             quantile_us(waits, 0.5));
}

void ping_pong(Choice choice) {
  Channel there(choice);
  Channel back(choice);
  std::vector<Time> trips(10'000);
  std::jthread echo([&] {
    for (std::size_t trip = 0; trip < trips.size(); ++trip) {
      there.take();
      back.post();
    }
  });
  for (Time& trip : trips) {
    const Time start = os::now();
    there.post();
    back.take();
    trip = os::now() - start;
  }
  fmt::print("round trip p50 {:5.1f}\n", quantile_us(trips, 0.5));
}

}  // namespace
}  // namespace hearsay::model

int main() {
  using namespace hearsay;
  using model::Way;
  fmt::print("All in microseconds; waker and sleeper are CPU time a message.\n");
  for (const model::Choice choice : {model::Choice{"futex", Way::futex, 0},
                                     {"FIFO + epoll", Way::fifo, 0},
                                     {"eventfd + epoll", Way::eventfd, 0},
                                     {"spin 50, futex", Way::futex, 50 * kMicrosecond},
                                     {"spin", Way::futex, kSecond}}) {
    fmt::print("{:16}", choice.name);
    model::sparse(choice);
    model::ping_pong(choice);
  }
}
