// channel_costs: the CPU that one agent of a large fleet spends on channels, without the fleet.
//
// Every other machine is a mirror: a record that is written for it comes back a little later, with
// its channels' ends swapped. So the agent sends and receives on as many cold channels as a real
// one, and shares the cache with nothing but its workers and a stated amount of other work.
#include <CLI/CLI.hpp>
#include <random>

#include "protocol/exchange.hpp"
#include "sim/world/agent_process.hpp"
#include "sim/world/site.hpp"
#include "sim/world/worker_process.hpp"

namespace hearsay::sim {
namespace {

constexpr Time kSlot = 2500 * kMicrosecond;
constexpr std::size_t kSlotsOnTheWay = 6;
constexpr Time kStatusDelay = 25 * kMillisecond;

struct Options {
  std::size_t machines = 500;
  std::size_t workers = 4000;
  std::size_t messages = 40;
  std::size_t other_kib = 768;
  double warm_seconds = 20;
  double seconds = 20;
};

void require(const Result<>& result) {
  if (!result) throw std::runtime_error(result.error().message());
}

struct NoNetwork final : NetworkUser {
  void expect_segment(Reader /*in*/) override {}
  void on_segment(Reader /*in*/, bool /*has_queued*/) override {}
  void on_gossip(Link& /*link*/, Record /*type*/, Reader& /*in*/) override {}
  void on_frame(Link& /*link*/) override {}
  void on_clock(MachineId /*machine*/, const SegmentDate& /*date*/) override {}
  void on_enrolment(LinkId /*link*/, Reader& /*in*/) override {}
  void on_awaiting(const Link& /*link*/) override {}
  void on_restart(MachineId /*machine*/) override {}
  void on_way_lost(MachineId /*neighbour*/) override {}
  void on_ways_changed() override {}
  [[nodiscard]] Time heard_at(MachineId /*machine*/) const override { return 0; }
};

// Machine 0 with its workers open, and its own agent paused.
struct OneMachine : Site {
  explicit OneMachine(const Options& options) : Site(1, {}) {
    Fleet fleet = make_fleet(options.machines, options.workers);
    fleet.settings = {.agent_memory = 1 << 30};
    for (MachineEntry& machine : fleet.machines) machine.witness = machine.id == 0;
    Computer& computer = add_computer(0, fleet);
    require(computer.start_agent());
    for (std::size_t id = 0; id < options.workers; id += options.machines) {
      WorkerProcess& worker = workers.emplace_back(computer, id);
      if (!timeline.run_until([&] { return worker.try_open(); }, 20 * kSecond, kMillisecond))
        throw std::runtime_error("a worker did not open");
    }
    computer.pause_agent(true);
  }
  std::deque<WorkerProcess> workers;
};

template <class Visit>
void for_each_record(std::span<std::byte> bytes, Visit visit) {
  for (std::size_t size = 0; !bytes.empty(); bytes = bytes.subspan(size)) {
    size = record_size(bytes);
    visit(static_cast<Record>(bytes[0]), bytes.first(size).subspan(kRecordHeaderBytes));
  }
}

void swap_ends(std::byte* name) { std::swap_ranges(name, name + 2, name + 2); }

void mirror(Record type, std::span<std::byte> body) {
  if (type == Record::run) swap_ends(body.data());
  for (Reader in(body); type == Record::statuses && !in.empty();) {
    std::byte* name = body.last(in.rest().size()).data();
    ChannelStatus::take(in);
    swap_ends(name);
  }
}

class Mirrored {
 public:
  explicit Mirrored(const Options& options)
      : options_(options),
        other_work_(options.other_kib << 10),
        due_(options.machines, kEndOfTime) {
    context_.identity = context_.view.header->tenure.load().identity;
    require(exchange_.grow(options.workers));
    require(exchange_.follow_fleet(FleetNews(context_.fleet), true));
    const Incarnation same = machine_.workers[0].endpoint().incarnation();
    std::vector<double> weights(options.workers);
    for (std::size_t id = 0; id < options.workers; ++id) {
      const auto machine = static_cast<MachineId>(id % options.machines);
      if (machine == 0) continue;
      weights[id] = random_() % 100 == 0 ? 15 : random_() % 11 == 0 ? 3 : 1;
      exchange_.roster.update(static_cast<WorkerId>(id), {.incarnation = same,
                                                          .binding = same,
                                                          .alive_at = context_.now,
                                                          .machine_heard_at = context_.now,
                                                          .machine = machine,
                                                          .phase = Phase::running});
    }
    receivers_ = {weights.begin(), weights.end()};
    for (std::size_t machine = 0; machine < options.machines; ++machine) {
      Session& session = sessions_.emplace_back(machine, context_.tuning.transport, context_.bases);
      session.room = 1 << 20;
      session.hops = 3;
    }
    exchange_.messages.inbound.status_delay.tick(true, true, kStatusDelay);
  }

  void run(double seconds) {
    const Metrics before = context_.metrics;
    spent_ = {};
    other_bytes_ = 0;
    for (Time left = static_cast<Time>(seconds * kSecond); left > 0; left -= kSlot) step();
    const auto count =
        static_cast<double>(context_.metrics.outcomes_delivered - before.outcomes_delivered);
    const auto each = [&](std::size_t part) {
      return static_cast<double>(spent_[part].count()) / count;
    };
    fmt::print(
        "{} delivered; ns each: poll {:.0f} + fill {:.0f} + read {:.0f} + review {:.0f} = {:.0f}, "
        "workers {:.0f}; {:.1f} bytes of status\n",
        count, each(0), each(1), each(2), each(3), each(0) + each(1) + each(2) + each(3), each(4),
        static_cast<double>(other_bytes_) / count);
  }

 private:
  struct Written {
    MachineId machine;
    std::vector<std::byte> bytes;
  };

  template <class Work>
  void timed(std::size_t part, Work work) {
    const auto began = std::chrono::steady_clock::now();
    work();
    spent_.at(part) += std::chrono::steady_clock::now() - began;
  }

  void step() {
    context_.now += kSlot;
    for (std::size_t at = 0; at < other_work_.size(); at += kCacheLine) ++other_work_[at];
    timed(4, [&] { work(); });
    timed(0, [&] { exchange_.poll(false); });
    serving_.clear();
    for (std::size_t machine = 0; machine < due_.size(); ++machine) {
      exchange_.roster.note_heard(static_cast<MachineId>(machine), context_.now, 0);
      if (due_[machine] > context_.now) continue;
      due_[machine] = kEndOfTime;
      serving_.push_back(static_cast<MachineId>(machine));
    }
    timed(1, [&] { fill(); });
    std::vector<Written>& written = on_the_way_.emplace_back();
    for (const MachineId machine : serving_) {
      Buffer& out = sessions_[machine].small().out;
      written.push_back({machine, {out.bytes().begin(), out.bytes().end()}});
      out.clear();
    }
    if (on_the_way_.size() > kSlotsOnTheWay) receive();
    if (++steps_ % (kTick / kSlot) == 0)
      timed(3, [&] { exchange_.messages.outbound.review(true); });
  }

  [[gnu::noinline]] void work() {
    for (std::size_t count = 0; count < options_.messages; ++count) {
      Endpoint& sender = machine_.workers[random_() % machine_.workers.size()].endpoint();
      const std::size_t receiver = receivers_(random_);
      sender
          .try_send(static_cast<WorkerId>(receiver), Bytes(payload_).first(32 + random_() % 409),
                    context_.now)
          .value();
      due_[receiver % options_.machines] = 0;
    }
    for (WorkerProcess& worker : machine_.workers) {
      Endpoint& endpoint = worker.endpoint();
      while (const Result<Message> message = endpoint.try_receive(context_.now)) {
        std::ignore = endpoint.confirm(message->id);
      }
      endpoint.tick(context_.now);
      if (steps_ % 40 == 0) endpoint.ledger().outcomes();
      std::ignore = endpoint.take_ring();
    }
  }

  [[gnu::noinline]] void fill() {
    for (const MachineId machine : serving_) {
      Session::expect(&sessions_[machine]);
      sessions_[machine].small().expect_sending();
      exchange_.messages.inbound.expect_fill(machine);
      exchange_.messages.outbound.expect_fill(machine);
    }
    for (const MachineId machine : serving_) {
      exchange_.messages.inbound.fill(sessions_[machine]);
      exchange_.messages.outbound.fill(sessions_[machine]);
    }
  }

  void receive() {
    std::vector<Written> written = std::move(on_the_way_.front());
    on_the_way_.pop_front();
    for (Written& one : written) {
      for_each_record(one.bytes, [&](Record type, std::span<std::byte> body) {
        mirror(type, body);
        if (type == Record::run)
          due_[one.machine] = std::min(due_[one.machine], context_.now + kStatusDelay);
        if (type != Record::run && type != Record::nomination)
          other_bytes_ += kRecordHeaderBytes + body.size();
      });
    }
    // A frame's segments are looked at together, and then read.
    timed(2, [&] {
      for (std::size_t first = 0; first < written.size(); first += kMostExpected)
        read(std::span(written).subspan(first, std::min(kMostExpected, written.size() - first)));
    });
  }

  [[gnu::noinline]] void read(std::span<Written> frame) {
    for (Written& one : frame) {
      Session::expect(&sessions_[one.machine]);
      for_each_record(one.bytes, [&](Record type, Bytes body) {
        if (type == Record::run) exchange_.messages.inbound.expect_run(one.machine, Reader(body));
        if (type == Record::tally) exchange_.messages.outbound.expect_fill(one.machine);
      });
    }
    for (Written& one : frame) {
      Session& session = sessions_[one.machine];
      for_each_record(one.bytes, [&](Record type, Bytes body) {
        Reader in(body);
        if (type == Record::run) exchange_.messages.inbound.on_run(session, session.small(), in);
        if (type == Record::statuses) exchange_.messages.outbound.on_statuses(one.machine, in);
        if (type == Record::tally) exchange_.messages.outbound.on_tally(one.machine, in);
        if (!in.ok()) throw std::runtime_error("a record was malformed");
      });
    }
  }

  Options options_;
  OneMachine machine_{options_};
  Computer& computer_ = machine_.computers[0];
  Context context_{*computer_.agent(),
                   computer_.fleet,
                   0,
                   plan_memory(computer_.fleet, 0, &computer_.view()->header->geometry).value(),
                   *computer_.view(),
                   1,
                   computer_.now()};
  NoNetwork nobody_;
  hearsay::Network network_{context_, nobody_, {}, {}};
  Exchange exchange_{context_, network_};
  std::deque<Session> sessions_;
  std::vector<std::uint8_t> other_work_;
  std::vector<Time> due_;  // When each session would be filled.
  std::vector<MachineId> serving_;
  std::deque<std::vector<Written>> on_the_way_;
  std::mt19937_64 random_{1};
  std::discrete_distribution<std::size_t> receivers_;
  std::array<std::byte, 440> payload_{};
  std::array<std::chrono::nanoseconds, 5> spent_{};
  std::uint64_t other_bytes_ = 0;
  Time steps_ = 0;
};

}  // namespace
}  // namespace hearsay::sim

int main(int argc, char** argv) {
  hearsay::sim::Options options;
  CLI::App app("Measures the CPU that one agent spends on a message's channel");
  app.option_defaults()->always_capture_default();
  app.add_option("--machines", options.machines)->check(CLI::Range(2, 1000));
  app.add_option("--workers", options.workers)->check(CLI::PositiveNumber);
  app.add_option("--messages", options.messages, "That the machine sends in each slot of 2.5 ms");
  app.add_option("--other-kib", options.other_kib, "That other work touches in each slot");
  app.add_option("--warm-seconds", options.warm_seconds, "Simulated, for the first line");
  app.add_option("--seconds", options.seconds, "Simulated, for the second");
  CLI11_PARSE(app, argc, argv);
  const auto mirrored = std::make_unique<hearsay::sim::Mirrored>(options);
  mirrored->run(options.warm_seconds);
  mirrored->run(options.seconds);
}
