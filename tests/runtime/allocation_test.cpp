// Its own program, since it replaces operator new.
#include <execinfo.h>
#include <hearsay/hearsay.h>

#include <cstdlib>

#include "running_fleet.hpp"

namespace {
constexpr std::size_t kUnlimited = SIZE_MAX;
thread_local std::size_t allocations = 0;
thread_local std::size_t allocation_limit = kUnlimited;
thread_local bool none_is_due = false;

void count_allocation() {
  if (allocations >= allocation_limit) throw std::bad_alloc();
  ++allocations;
  // One that is rare may never be seen again.
  if (std::array<void*, 20> callers{}; std::exchange(none_is_due, false))
    backtrace_symbols_fd(callers.data(), backtrace(callers.data(), callers.size()), STDERR_FILENO);
}
}  // namespace

[[gnu::noinline]] void* operator new(std::size_t bytes) {
  count_allocation();
  return std::malloc(std::max<std::size_t>(bytes, 1));
}
// Memory resources ask in this way.
[[gnu::noinline]] void* operator new(std::size_t bytes, std::align_val_t alignment) {
  count_allocation();
  const auto step = static_cast<std::size_t>(alignment);
  return std::aligned_alloc(step, (bytes / step + 1) * step);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t) noexcept { std::free(memory); }

namespace hearsay::test {
namespace {

TEST(Allocation, NoneWhileSendingReceivingRefusingOrAsking) {
  const RunningFleet fleet({.machines = 2, .workers = 3, .settings = kPatient});
  const auto a = fleet.open(0);
  const auto b = fleet.open(1);
  const std::string payload = noise(200'000);
  std::ignore = b->fd();

  const std::size_t before = allocations;
  bool all_well = true;
  none_is_due = true;
  for (std::size_t round = 0; round < 3000; ++round) {
    const Bytes bytes = as_bytes(payload).first(round % 500 == 0 ? payload.size() : round);
    all_well &= a->try_send(1, bytes) && a->send(1, bytes, patiently());
    const auto message = b->receive(patiently());
    all_well &= code_of(b->try_receive()) == Errc::unsettled;
    all_well &= message && b->confirm(message->id);
    const auto second = b->receive(patiently());
    all_well &= second && b->confirm(second->id) && b->reject(second->id);
    all_well &= code_of(b->try_receive()) == Errc::empty;
    all_well &= code_of(b->receive(Clock::now())) == Errc::timed_out;
    all_well &= b->tick() && b->knows(0).known();
    std::ignore = b->knows(0, 1);
    std::ignore = a->try_send(2, round % 10 == 0 ? as_bytes(payload) : bytes);
  }
  none_is_due = false;
  EXPECT_EQ(allocations, before);
  EXPECT_TRUE(all_well);
  EXPECT_GT(a->stats().refused, 0U);
  // The counter does count.
  EXPECT_EQ(a->members().size(), 3U);
  EXPECT_GT(allocations, before);
}

TEST(Allocation, NoneForAQuestionOfAProgramThatHasOpenedManyFilesSince) {
  const RunningFleet fleet({.machines = 1, .workers = 2, .settings = kPatient});
  const auto asker = fleet.open(0);
  std::array<int, 700> files{};
  for (int& file : files) file = dup(STDERR_FILENO);
  const std::size_t before = allocations;
  std::ignore = asker->knows(1, 0);
  EXPECT_EQ(allocations, before);
  for (const int file : files) EXPECT_EQ(close(file), 0);
}

TEST(Allocation, NoneInABurstNorWhenItsSpareMemoryGoesBack) {
  const RunningFleet fleet({.machines = 6, .workers = 6, .settings = kPatient});
  const auto sender = fleet.open(0);
  const std::string payload(1000, 'x');
  std::size_t in_calls = 0;
  const auto counted = [&](auto call) {
    const std::size_t before = allocations;
    const auto result = call();
    in_calls += allocations - before;
    return result;
  };
  const auto memory = [&] { return counted([&] { return sender->stats().shared_memory_bytes; }); };
  std::uint64_t sent = 0;
  while (counted([&] { return sender->try_send(5, as_bytes(payload)).has_value(); })) ++sent;
  const std::uint64_t in_burst = memory();
  const auto receiver = fleet.open(5);
  for (; sent != 0; --sent) receive(*receiver);
  EXPECT_TRUE(eventually([&] { return memory() < in_burst; }));
  EXPECT_EQ(in_calls, 0U);
}

// Lets each allocation of the call fail in turn.
TEST(Allocation, OutcomesThatRunOutOfMemoryTakeNothing) {
  const RunningFleet fleet({.machines = 1, .workers = 3, .settings = kPatient});
  const auto reader = fleet.open(1);
  hearsay_code code = HEARSAY_IO;
  for (std::size_t allowed = 0; code == HEARSAY_IO; ++allowed) {
    hearsay_worker* sender = nullptr;
    ASSERT_EQ(hearsay_worker_open(fleet.file().c_str(), "w0", HEARSAY_CONFIRM_ONE_AT_A_TIME,
                                  HEARSAY_FOREVER, &sender),
              HEARSAY_OK);
    EXPECT_EQ(hearsay_worker_try_send(sender, 1, "", 0, nullptr), HEARSAY_OK);
    EXPECT_EQ(hearsay_worker_try_send(sender, 2, "", 0, nullptr), HEARSAY_OK);
    must(reader->confirm(must(reader->receive(patiently())).id));
    take(*fleet.open(2));
    EXPECT_EQ(hearsay_worker_flush(sender, HEARSAY_FOREVER), HEARSAY_UNDELIVERED);

    const hearsay_outcomes* answer = nullptr;
    allocation_limit = allocations + allowed;
    code = hearsay_worker_outcomes(sender, &answer);
    allocation_limit = kUnlimited;
    if (code == HEARSAY_IO) {
      ASSERT_EQ(hearsay_worker_outcomes(sender, &answer), HEARSAY_OK);
    }
    std::vector<hearsay_fate> fates;
    for (const auto& one : std::span(answer->items, answer->count)) {
      fates.push_back(one.fate);
      EXPECT_EQ(hearsay_worker_dismiss(sender, one), HEARSAY_OK);
    }
    EXPECT_THAT(fates, testing::ElementsAre(HEARSAY_DELIVERED, HEARSAY_UNKNOWN)) << allowed;
    EXPECT_TRUE(allowed != 0 || code == HEARSAY_IO);
    hearsay_free(answer);
    EXPECT_EQ(hearsay_worker_close(sender, HEARSAY_FOREVER), HEARSAY_OK);
    hearsay_worker_destroy(sender);
  }
}

}  // namespace
}  // namespace hearsay::test
