// Its own program, since it replaces operator new.
#include <cstdlib>

#include "running_fleet.hpp"

namespace {
thread_local std::size_t allocations = 0;
}  // namespace

[[gnu::noinline]] void* operator new(std::size_t bytes) {
  ++allocations;
  return std::malloc(std::max<std::size_t>(bytes, 1));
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
  for (std::size_t round = 0; round < 3000; ++round) {
    const Bytes bytes = as_bytes(payload).first(round % 500 == 0 ? payload.size() : round);
    all_well &= a->try_send(1, bytes) && a->send(1, bytes, patiently());
    const auto message = b->receive(patiently());
    all_well &= message && b->confirm(message->id) && b->receive(patiently());
    all_well &= code_of(b->try_receive()) == Errc::empty;
    all_well &= code_of(b->receive(Clock::now())) == Errc::timed_out;
    all_well &= b->tick() && b->knows(0).known();
    std::ignore = b->knows(0, 1);
    std::ignore = a->try_send(2, round % 10 == 0 ? as_bytes(payload) : bytes);
  }
  EXPECT_EQ(allocations, before);
  EXPECT_TRUE(all_well);
  EXPECT_GT(a->stats().refused, 0U);
  // The counter does count.
  EXPECT_EQ(a->members().size(), 3U);
  EXPECT_GT(allocations, before);
}

}  // namespace
}  // namespace hearsay::test
