// `passed over`: in pools that are shrunk to their floors, beside users that never stop and one
// that is stopped, a modest user of every kind is still served. HEARSAY_POOLS=FIRST,COUNT picks
// seeds.
#include "protocol/common/memory_plan.hpp"
#include "sim/log_fixture.hpp"

namespace hearsay::sim::passed_over_test {
namespace {

constexpr WorkerId kWorkers = 36;  // Worker w is on machine w % 3.
constexpr WorkerId kHub = 0;
constexpr WorkerId kStopped = 1;
constexpr WorkerId kModest = 2;
constexpr WorkerId kFirstGreedy = 6;
// The line may have all the greedy ones, and each must drain through a hub that is slow.
constexpr Time kLongestWait = 30 * kSecond;

// The hub and the greedy ones stream to each other on both tracks.
class Crowd {
 public:
  explicit Crowd(std::uint64_t seed) : random_(seed), rig_(tight_fleet()) {
    for (Computer& computer : rig_.computers)
      computer.tuning.residents.most_contacts = random_.between(6, 16);
    for (WorkerId greedy = kFirstGreedy; greedy < kWorkers; ++greedy) {
      const Stream stream{greedy, kHub, random_.one_in(2) ? Track::ordinary : Track::urgent,
                          static_cast<std::size_t>(random_.spread(1, 16'000))};
      streams_.push_back(stream);
      if (random_.one_in(2)) std::swap(streams_.back().from, streams_.back().to);
    }
    for (const Track track : {Track::ordinary, Track::urgent})
      streams_.push_back({kHub, kStopped, track, 100});
  }

  void run() {
    ASSERT_TRUE(rig_.boot());
    rig_.run_for(2 * kSecond);
    if (random_.one_in(2)) {
      rig_.network.divide([](const Station& station) { return station.index == 0; },
                          Bottleneck(random_.spread(500'000, 20'000'000), 50 * kMillisecond));
    }
    LogAuthor log(*rig_.workers[3], owner_of(rig_.computers[0].fleet.workers[3]), 1);
    run_until([] { return false; }, kSecond);
    if (random_.one_in(2)) {
      rig_.computers[0].kill_agent();
      ASSERT_TRUE(rig_.computers[0].start_agent());
    }
    for (const Track track : {Track::ordinary, Track::urgent}) {
      expect_served({kModest, kHub, track, 100});
      expect_served({kHub, kModest, track, 100});
    }
    expect_served({3, 4, Track::ordinary, 200'000});
    log.append(text_of(1, 100'000));
    log.commit();
    const StateWriter& state = rig_.endpoint(3).state();
    EXPECT_TRUE(run_until([&] { return state.is_copied(state.published()); }, kLongestWait))
        << "passed over: a log";
    streams_.clear();
    is_stopped_ = false;
    EXPECT_TRUE(run_until([&] { return delivered_ == sent_; }, 4 * kLongestWait))
        << delivered_ << " of " << sent_ << " were delivered";
  }

 private:
  struct Stream {
    WorkerId from = 0;
    WorkerId to = 0;
    Track track{};
    std::size_t bytes = 0;
  };
  struct Count {
    std::uint64_t sent = 0;
    std::uint64_t received = 0;
  };

  static Fleet tight_fleet() {
    Fleet fleet = make_fleet(3, kWorkers);
    fleet.settings = {.max_message_bytes = 256 << 10};
    fleet.settings.agent_memory = least_bounds(fleet, 0, kWorkers / 3, true).agent;
    return fleet;
  }
  Count& count_of(WorkerId from, WorkerId to, Track track) { return counts_[{from, to, track}]; }
  bool send(const Stream& one) {
    if (!rig_.send(one.from, one.to, Bytes(payload_).first(one.bytes), {.track = one.track}))
      return false;
    ++count_of(one.from, one.to, one.track).sent;
    ++sent_;
    return true;
  }
  void serve(WorkerId worker) {
    // Too few for the hub's queues ever to be empty.
    for (int left = worker == kHub ? 4 : 1; left != 0; --left) {
      const Result<Message> message = rig_.receive(worker);
      if (!message) break;
      EXPECT_EQ(message->id.number,
                ++count_of(message->sender, worker, message->id.track).received);
      EXPECT_TRUE(rig_.endpoint(worker).confirm(message->id));
      rig_.workers[worker]->ring_if_needed();
    }
    for (const Outcome& outcome : rig_.endpoint(worker).ledger().outcomes()) {
      EXPECT_EQ(outcome.fate, Fate::delivered);
      delivered_ += outcome.last.number - outcome.first.number + 1;
    }
  }
  bool run_until(const std::function<bool()>& is_done, Time limit) {
    const auto step = [&] {
      for (const Stream& stream : streams_) {
        const Count& count = count_of(stream.from, stream.to, stream.track);
        while (count.sent - count.received < 8 && send(stream)) {
        }
      }
      for (WorkerId worker = 0; worker < kWorkers; ++worker) {
        if (worker != kStopped || !is_stopped_) serve(worker);
      }
      return is_done();
    };
    return rig_.run_until(step, limit, 20 * kMillisecond);
  }
  void expect_served(const Stream& one) {
    const Count& count = count_of(one.from, one.to, one.track);
    const auto is_served = [&] { return (count.sent != 0 || send(one)) && count.received != 0; };
    EXPECT_TRUE(run_until(is_served, kLongestWait))
        << "passed over: w" << one.from << " to w" << one.to << " on track " << index_of(one.track);
  }

  Random random_;
  Rig rig_;
  std::vector<std::byte> payload_ = std::vector<std::byte>(200'000);
  std::vector<Stream> streams_;
  std::map<std::tuple<WorkerId, WorkerId, Track>, Count> counts_;
  std::uint64_t sent_ = 0;
  std::uint64_t delivered_ = 0;
  bool is_stopped_ = true;
};

TEST(PoolsAtRandom, PassNobodyOver) {
  std::uint64_t first = 1;
  std::uint64_t count = 8;
  if (const char* chosen = std::getenv("HEARSAY_POOLS")) {
    char comma = 0;
    std::istringstream(chosen) >> first >> comma >> count;
  }
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    SCOPED_TRACE(seed);
    Crowd(seed).run();
  }
}

}  // namespace
}  // namespace hearsay::sim::passed_over_test
