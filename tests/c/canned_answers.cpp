// An observer whose answers have another value in every field, behind the C API's own handle. Each
// binding converts them, through the C API, and must come to canned_answers.txt.
#include <hearsay/hearsay.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <hearsay/observer.hpp>

namespace hearsay::test::canned {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kWide = std::uint64_t{1} << 63;
constexpr Coverage kCoverage{.machines_heard = 1,
                             .machines = 2,
                             .agent_age = 3ms,
                             .reliable = false,
                             .reliable_in_view = true,
                             .doubt = Doubt::minority};

Holder holder_from(std::uint32_t first) {
  return {.worker = first,
          .incarnation = kWide + first + 1,
          .stamp = {first + 2, first + 3},
          .age = 1ms * (first + 4),
          .send_count = first + 5,
          .feed_age = 1ms * (first + 6),
          .behind = first % 20 == 0};
}

class CannedWatch final : public Watch {
 public:
  ~CannedWatch() override { close(fd_); }
  std::optional<Change> try_next() override { return *next(kNever); }
  Result<Change> next(Deadline /*deadline*/) override {
    return Change{.kind = Change::Kind::restarted,
                  .worker = 70001,
                  .incarnation = kWide + 2,
                  .cause = Cause::crashed,
                  .age = 3ms};
  }
  [[nodiscard]] int fd() const override { return fd_; }

 private:
  int fd_ = eventfd(0, EFD_CLOEXEC);
};

class CannedStream final : public StateStream {
 public:
  Result<std::optional<State>> next(Deadline /*deadline*/) override {
    if (std::exchange(is_over_, true)) return std::nullopt;
    return State{.worker = 70001,
                 .stamp = {kWide + 2, 3},
                 .bytes = {std::byte{'a'}, std::byte{0}, std::byte{'b'}, std::byte{255}},
                 .source = 5,
                 .copies = 6,
                 .newer = {7, 8},
                 .out_of_reach = true,
                 .size = 4,
                 .kept_on = {9, 10},
                 .incarnations = {kWide + 11, 12},
                 .obstacle = StateObstacle::set_out_of_reach,
                 .awaited = {13}};
  }

 private:
  bool is_over_ = false;
};

class CannedObserver final : public Observer {
 public:
  Stamp knows(WorkerId /*q*/) override { return {kWide + 1, kWide + 2}; }
  Claim knows(WorkerId /*p*/, WorkerId /*q*/) override {
    return {.incarnation = kWide + 1, .stamp = {2, 3}, .age = kUnknownAge};
  }
  Freshest freshest(WorkerId /*q*/, const FreshestOptions& /*options*/) override {
    // A worker that is in two rankings differs there only in `feed_age`.
    Holder reader = holder_from(10);
    reader.feed_age = 19ms;
    return {.subject = 70001,
            .holders = {{holder_from(10), holder_from(20)}, 2},
            .readers = {{reader}, 1},
            .keepers = {{holder_from(30)}, 1},
            .coverage = kCoverage,
            .lost_reader = holder_from(40),
            .earlier = kWide + 5,
            .machines_behind = 6};
  }
  std::vector<Freshest> freshest_all(const FreshestOptions& /*options*/) override {
    return {{.subject = 7, .holders = {}, .readers = {}, .coverage = kCoverage, .lost_reader = {}}};
  }
  Result<ExactFreshest> freshest_exact(WorkerId /*q*/, Deadline /*deadline*/,
                                       const FreshestOptions& options) override {
    return ExactFreshest{.answer = freshest_all(options).at(0), .unanswered = {8, 9}};
  }
  Result<State> fetch(WorkerId /*q*/, Deadline deadline, const FetchOptions& /*options*/) override {
    return **CannedStream().next(deadline);
  }
  Result<std::unique_ptr<StateStream>> snapshot(Deadline /*deadline*/,
                                                const SnapshotOptions& /*options*/) override {
    return std::make_unique<CannedStream>();
  }
  Silent silent(Duration /*threshold*/, Silence /*kind*/) override {
    Presence excused = presence(0);
    excused.optional = true;
    excused.silent_for = kUnknownAge;
    return {.workers = {excused}, .coverage = kCoverage};
  }
  Presence presence(WorkerId /*q*/) override {
    return {.worker = 70001,
            .incarnation = kWide + 2,
            .cause = Cause::stalled,
            .silent_for = 3ms,
            .unheard_for = 4ms,
            .restarts = 5,
            .unread = 6,
            .optional = false,
            .report_age = 7ms};
  }
  Result<std::unique_ptr<Watch>> watch() override { return std::make_unique<CannedWatch>(); }
  Health health() override {
    return {.backlogs = {{.worker = 10,
                          .unread = 11,
                          .oldest_unread = 12ms,
                          .growth = -13,
                          .senders = 14,
                          .feeders = {{.sender = 15, .unread = 16}},
                          .growth_per_minute = -17,
                          .report_age = 18ms}},
            .crash_loops = {{.worker = 20, .crashes = 21, .first_age = 22ms, .last_age = 23ms}},
            .busy = {{.worker = 30, .remaining = 31ms}},
            .history = {{.kind = Incident::Kind::machine_lost,
                         .subject = 40,
                         .times = 41,
                         .age = 42ms,
                         .first_age = 43ms}},
            .coverage = kCoverage,
            .slow = {{.receiver = 50,
                      .sender = 51,
                      .holdup = Holdup::starved_machine,
                      .machine = 52,
                      .percent = 53,
                      .wait = 54ms}},
            .saving = {{.worker = 60, .obstacle = StateObstacle::slow_machine, .awaited = {61}}}};
  }
  KnownBy known_by(std::span<const WorkerId> /*group*/, WorkerId /*q*/) override {
    return {
        .least = {4, 5}, .most = {6, 7}, .lagging = {70008, 9}, .coverage = kCoverage, .age = 10ms};
  }
  std::vector<Member> members() override {
    return {{.id = 70001,
             .name = "worker",
             .machine = 2,
             .machine_name = "machine",
             .zone = "zone",
             .group = "group",
             .draining = true}};
  }
  std::vector<Member> members(std::string_view group) override {
    return {{.id = 3, .name = "w", .machine = 4, .machine_name = "m", .group = std::string(group)}};
  }
  Result<Owners> owners(std::string_view /*group*/, Bytes /*key*/, std::size_t /*count*/) override {
    return Owners{.workers = {70001, 2}, .version = kWide + 3};
  }
  Result<WorkerId> find(std::string_view /*name*/) override { return 70001; }
  Coverage coverage() override { return kCoverage; }
  Status status() override {
    return {.machine = 4,
            .state = AgentState::waiting,
            .pid = 5,
            .coverage = kCoverage,
            .event_resolution = 6ms,
            .waiting_for = {7, 8},
            .links = {{.machine = 10,
                       .state = LinkState::suspect,
                       .round_trip = 11ms,
                       .queued_bytes = 12}},
            .machines = {{.machine = 20,
                          .witness = true,
                          .heard = false,
                          .unheard_for = 21ms,
                          .hops = 22,
                          .next_hop = 23}},
            .queues = {{.worker = 30,
                        .unread = 31,
                        .oldest_unread = 32ms,
                        .spilled_bytes = 33,
                        .send_buffer_bytes = 34,
                        .refusals = 35}},
            .stuck = {{.sender = 40,
                       .receiver = 41,
                       .obstacle = Obstacle::receiver_full,
                       .stuck_for = 42ms,
                       .waiting = 43}},
            .metrics = {{.name = "name", .help = "help", .is_counter = true, .value = kWide + 50}},
            .stuck_totals = {},
            .fed_backlogs = {},
            .version = "version",
            .state_obstacle = StateObstacle::too_few_machines,
            .state_awaited = {60}};
  }
};

}  // namespace
}  // namespace hearsay::test::canned

extern "C" [[gnu::visibility("default")]] hearsay_code hearsay_observer_open(
    const char* /*fleet*/, const char* /*machine*/, int64_t /*timeout_ns*/,
    hearsay_observer** observer) {
  hearsay::Observer* const canned = new hearsay::test::canned::CannedObserver;
  *observer = reinterpret_cast<hearsay_observer*>(canned);
  return HEARSAY_OK;
}
