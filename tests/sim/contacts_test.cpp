// A mailbox's memory follows the channels in use.
#include <gtest/gtest.h>

#include "sim/world/rig.hpp"

namespace hearsay::sim {
namespace {

TEST(Contacts, AreMadeOnlyForChannelsInUse) {
  Rig rig(make_fleet(2, 100));
  ASSERT_TRUE(rig.boot());
  for (const WorkerId peer : {7, 42}) {
    rig.require_delivery(0, peer);
    rig.require_delivery(peer, 0);
  }
  EXPECT_EQ(rig.workers[0]->mailbox().header->contacts_used, 1U + 2);
  EXPECT_EQ(rig.workers[1]->mailbox().header->contacts_used, 0U);
}

// Worker 0 never reads its outcomes meanwhile, and its agent restarts now and then.
TEST(Contacts, OfRetiredWorkersMakeWayForTheirReplacements) {
  constexpr WorkerId kAtOnce = 40;
  constexpr WorkerId kInAll = 400;
  Fleet fleet = make_fleet(2, 1);
  fleet.settings = {.max_message_bytes = 1024};
  Rig rig(fleet);
  ASSERT_TRUE(rig.boot());
  Computer& far = rig.computers[1];
  const Time timeout = 5 * kSecond;
  for (WorkerId first = 1; first < kInAll; first += kAtOnce) {
    for (WorkerEntry& entry : fleet.workers) entry.retired = entry.id != 0;
    for (WorkerId id = first; id < first + kAtOnce; ++id)
      fleet.workers.push_back(make_worker(id, 1));
    for (Computer& computer : rig.computers) computer.install(fleet);
    if (first % 3 == 0) {
      rig.computers[0].kill_agent();
      ASSERT_TRUE(rig.computers[0].start_agent());
    }
    for (WorkerId id = first; id < first + kAtOnce; ++id) {
      WorkerProcess peer(far, id);
      ASSERT_TRUE(rig.run_until([&] { return peer.try_open(); }, 4 * timeout)) << id;
      ASSERT_TRUE(peer.endpoint().try_send(0, {}, far.now()));
      peer.ring_if_needed();
      ASSERT_TRUE(rig.run_until([&] { return rig.receive(0).has_value(); }, timeout)) << id;
      ASSERT_TRUE(rig.run_until([&] { return rig.send(0, id, {}).has_value(); }, timeout));
      ASSERT_TRUE(rig.run_until([&] { return peer.receive().has_value(); }, timeout));
      EXPECT_FALSE(peer.receive());
      peer.ring_if_needed();
    }
    EXPECT_FALSE(rig.receive(0));
    rig.run_for(kSecond);
  }
  EXPECT_LT(rig.workers[0]->mailbox().header->contacts_used, kInAll / 2);
  const std::vector<Outcome> outcomes = rig.endpoint(0).ledger().outcomes();
  EXPECT_EQ(std::ranges::count(outcomes, Fate::delivered, &Outcome::fate), kInAll);
  EXPECT_EQ(outcomes.size(), kInAll);
}

// The writer dies with half of a value written.
TEST(Register, IsWholeWhereverItsWriterDies) {
  struct Shared {
    Redo redo;
    std::array<Register<Mark>, 2> registers;
  } shared{};
  const Register<Mark>::Ref first(shared.registers[0], shared.redo);
  first.store({1, 2});
  const std::span bytes = std::as_writable_bytes(std::span(shared.registers));
  bytes[0] = std::byte{9};
  bytes[sizeof(Mark)] = std::byte{1};
  EXPECT_EQ(first.load(), (Mark{1, 2}));

  shared.redo.finish(bytes);
  Register<Mark>::Ref(shared.registers[1], shared.redo).store({3, 4});
  EXPECT_EQ(first.load(), (Mark{1, 2}));
}

}  // namespace
}  // namespace hearsay::sim
