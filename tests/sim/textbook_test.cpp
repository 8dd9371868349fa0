// With an event resolution of 0, Hearsay must be the textbook matrix clock. Both are put through
// the same random history, in which messages between different machines overtake each other.
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "sim/textbook_clock.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::sim::textbook_test {
namespace {

// A link that is held for much longer would be given up and routed around.
constexpr Time kLongestHold = 60 * kMillisecond;
constexpr Time kStride = 100 * kMicrosecond;

Fleet textbook_fleet(std::size_t machines, std::size_t workers) {
  Fleet fleet = make_fleet(machines, workers);
  fleet.settings.event_resolution = Duration(0);
  return fleet;
}

// A third of the workers want all third parties named, a third the even ones, and the rest none.
std::uint64_t subjects_of(std::size_t worker) {
  return std::array<std::uint64_t, 3>{~std::uint64_t{0}, 0x5555, 0}[worker % 3];
}

class Pair {
 public:
  Pair(std::size_t machines, std::size_t workers)
      : rig_(textbook_fleet(machines, workers)), queues_(workers) {
    for (std::size_t id = 0; id < workers; ++id)
      rig_.workers[id]->news_subjects[0] = subjects_of(id);
    RC_ASSERT(rig_.boot());
    rig_.run_for(kSecond);
    for (std::size_t id = 0; id < workers; ++id) clocks_.emplace_back(id, workers).event();
    for_each_path([&](Path& path) { path.held = true; });
    released_at_ = rig_.timeline.now();
  }

  void tick(WorkerId p) {
    RC_ASSERT(rig_.endpoint(p).tick(rig_.computer_of(p).now()).event == clocks_[p].event());
  }

  // The row travels when the messages leave, which is after the tick.
  void send(WorkerId p, WorkerId q, unsigned count, bool then_tick) {
    const Metrics& metrics = rig_.computer_of(p).agent()->metrics();
    const std::uint64_t target = metrics.messages_sent + count;
    std::vector<std::uint64_t> events;
    for (unsigned sent = 0; sent < count; ++sent) {
      RC_ASSERT(rig_.send(p, q, as_bytes("hello")).has_value());
      events.push_back(clocks_[p].event());
    }
    if (then_tick) tick(p);
    RC_ASSERT(rig_.run_until([&] { return metrics.messages_sent == target; }, kSecond, kStride));
    const Ends ends = ends_of(p, q);
    for (const std::uint64_t event : events) {
      under_way_[ends].push_back({p, q, event, clocks_[p].matrix()});
    }
    if (ends.first == ends.second) deliver(ends);
  }

  // Lets all that is under way from p's machine to q's arrive.
  void deliver(WorkerId p, WorkerId q) { deliver(ends_of(p, q)); }

  void receive(WorkerId p) {
    const Result<Message> message = rig_.receive(p);
    RC_ASSERT(message.has_value() == !queues_[p].empty());
    if (!message) return;
    const Letter& expected = queues_[p].front();
    clocks_[p].event();
    RC_ASSERT(message->sender == expected.sender);
    RC_ASSERT(message->stamp.event == expected.event);
    RC_ASSERT(message->news.exact);
    RC_ASSERT(message->news.count == expected.news.size());
    RC_ASSERT(message->news.verdict ==
              (expected.news.empty() ? News::Verdict::nothing_newer : News::Verdict::newer));
    std::vector<TextbookClock::Rise> wanted = expected.news;
    std::erase_if(wanted, [&](const auto& rise) { return (subjects_of(p) >> rise[0] & 1) == 0; });
    std::vector<TextbookClock::Rise> named;
    for (const auto& [q, before, after] : message->news.entries) {
      RC_ASSERT(after.incarnation == rig_.endpoint(q).incarnation());
      RC_ASSERT(before.incarnation == (before.event == 0 ? 0 : after.incarnation));
      named.push_back({q, before.event, after.event});
    }
    RC_ASSERT(named == wanted);
    queues_[p].pop_front();
  }

  void ask(WorkerId asker, WorkerId p, WorkerId q) {
    clocks_[asker].learn(
        q, rig_.workers[asker]->queries().knows(p, q, rig_.computer_of(asker).now()).stamp.event);
  }

  void compare() {
    if (rig_.timeline.now() - released_at_ > kLongestHold) deliver_all();
    for (std::size_t self = 0; self < clocks_.size(); ++self) {
      // As an observer, since a worker would learn what it was shown.
      const ViewReader machine(*rig_.computer_of(self).view(), nullptr);
      for (std::size_t q = 0; q < clocks_.size(); ++q) {
        RC_ASSERT(rig_.endpoint(self).knows(q).event == clocks_[self].knows(q));
        for (std::size_t p = 0; p < clocks_.size(); ++p) {
          if (p == self) continue;
          const std::uint64_t cell = machine.knows(p, q, rig_.computer_of(self).now()).stamp.event;
          RC_ASSERT(cell >= clocks_[self].matrix()[p][q]);
          RC_ASSERT(cell <= clocks_[p].knows(q));
        }
      }
    }
  }

  void finish() {
    deliver_all();
    for (std::size_t p = 0; p < queues_.size(); ++p) {
      while (!queues_[p].empty()) receive(p);
    }
    compare();
  }

 private:
  using Ends = std::pair<std::size_t, std::size_t>;
  struct Letter {
    WorkerId sender = 0;
    WorkerId receiver = 0;
    std::uint64_t event = 0;
    TextbookClock::Matrix matrix;
    std::vector<TextbookClock::Rise> news = {};
  };

  Ends ends_of(WorkerId p, WorkerId q) {
    return {rig_.computer_of(p).index(), rig_.computer_of(q).index()};
  }
  void for_each_path(const std::function<void(Path&)>& visit) {
    for (const Computer& from : rig_.computers) {
      for (const Computer& to : rig_.computers) visit(rig_.network.path(from.station, to.station));
    }
  }

  void deliver(Ends ends) {
    for (Letter& letter : std::exchange(under_way_[ends], {})) {
      letter.news = clocks_[letter.receiver].merge(letter.sender, letter.matrix);
      queues_[letter.receiver].push_back(letter);
    }
    const Station& from = rig_.computers[ends.first].station;
    const Station& to = rig_.computers[ends.second].station;
    rig_.network.release(from, to);
    RC_ASSERT(rig_.run_until([&] { return all_queued(); }, kSecond, kStride));
    rig_.network.path(from, to).held = true;
  }
  void deliver_all() {
    for (std::size_t from = 0; from < rig_.computers.size(); ++from) {
      for (std::size_t to = 0; to < rig_.computers.size(); ++to) deliver({from, to});
    }
    released_at_ = rig_.timeline.now();
  }
  bool all_queued() {
    for (std::size_t p = 0; p < queues_.size(); ++p) {
      if (rig_.endpoint(p).stats().unread != queues_[p].size()) return false;
    }
    return true;
  }

  Rig rig_;
  std::vector<TextbookClock> clocks_;
  std::map<Ends, std::vector<Letter>> under_way_;
  std::vector<std::deque<Letter>> queues_;
  Time released_at_ = 0;
};

// Each step is four numbers: what to do, and the workers to do it with.
using Step = std::array<std::uint8_t, 4>;

void play(std::size_t machines, std::size_t workers, const std::vector<Step>& history) {
  Pair pair(machines, workers);
  for (const auto& [action, a, b, c] : history) {
    const auto p = static_cast<WorkerId>(a % workers);
    const auto q = static_cast<WorkerId>(b % workers);
    switch (action % 10) {
      case 0:
        pair.tick(p);
        break;
      case 1:
        pair.ask(static_cast<WorkerId>(c % workers), p, q);
        break;
      case 2:
      case 3:
        pair.receive(p);
        break;
      case 4:
      case 5:
        pair.deliver(p, q);
        break;
      case 6:
        pair.send(p, q, 1 + c % 3, c % 2 == 0);
        break;
      default:
        pair.send(p, q, 1, false);
    }
    pair.compare();
  }
  pair.finish();
}

void check_histories(std::size_t most_machines, std::size_t most_workers) {
  EXPECT_TRUE(rc::check([&] {
    const auto machines =
        *rc::gen::resize(100, rc::gen::inRange<std::size_t>(1, most_machines + 1));
    const auto workers = *rc::gen::resize(100, rc::gen::inRange<std::size_t>(3, most_workers + 1));
    const auto step = rc::gen::resize(100, rc::gen::arbitrary<Step>());
    play(machines, workers, *rc::gen::scale(3, rc::gen::container<std::vector<Step>>(step)));
  }));
}

TEST(Textbook, WorkersOfOneMachineAgreeWithIt) { check_histories(1, 8); }

TEST(Textbook, AFewWorkersOnAFewMachinesAgreeWithIt) { check_histories(3, 5); }

TEST(Textbook, ADozenWorkersOnSixMachinesAgreeWithIt) { check_histories(6, 12); }

}  // namespace
}  // namespace hearsay::sim::textbook_test
