// The library's own readers and writers of logs, with real desks and rings.
#pragma once

#include "client/log_reader.hpp"
#include "client/log_writer.hpp"
#include "sim/log_fixture.hpp"
#include "sim/world/log_process.hpp"

namespace hearsay::sim {

template <std::size_t MachineCount, std::size_t WorkerCount = 1>
class TroubledAmong : public LogsAmong<MachineCount, WorkerCount> {
 protected:
  using LogsAmong<MachineCount, WorkerCount>::rig;

  LogAccess room(std::size_t machine) {
    std::optional<LogAccess> access;
    rig.run_until([&] { return (access = visit_log_room(rig.computers[machine])).has_value(); },
                  kSecond);
    return access.value();
  }
  // Whether it gets a sure head.
  bool opens_reader(std::size_t machine, Incarnation incarnation = 0) {
    reader.emplace(room(machine), 0, incarnation);
    return rig.run_until([&] { return reader->try_open(rig.timeline.now()).has_value(); },
                         5 * kSecond);
  }
  // The count of its records. Fails with `empty` if it is still waiting.
  Result<std::size_t> read_rest() {
    Result<std::optional<Bytes>> record;
    std::size_t count = 0;
    const auto has_ended = [&] {
      while ((record = reader->try_next(rig.timeline.now())) && *record) ++count;
      return record || record.error().code != Errc::empty;
    };
    rig.run_until(has_ended, 10 * kSecond);
    return record.map([&](const auto&) { return count; });
  }
  void expect_read(std::size_t machine, const Commit& made) {
    ASSERT_TRUE(opens_reader(machine)) << "the log cannot be read";
    EXPECT_EQ(reader->stamp(), made.stamp);
    EXPECT_EQ(read_rest().value_or(0), made.records.size()) << "the log cannot be read";
    reader->give_back_desk();
  }
  void expect_damaged(std::size_t machine) {
    ASSERT_FALSE(opens_reader(machine)) << "a saved commit is denied";
    EXPECT_EQ(name(reader->impasse().obstacle), "log_damaged");
    reader->give_back_desk();
  }
  // With a real ring, and the last commit of the worker's log.
  LogWriter writer_on(std::size_t machine, LogHead resumed = {}, WorkerId worker = 0) {
    const LogAccess access = room(machine);
    const auto claim = [&] {
      return claim_ring(access, worker, rig.endpoint(worker).incarnation());
    };
    rig.run_until([&] { return claim().has_value(); }, kSecond);
    ring = &access.room.header().rings[claim().value()];
    EXPECT_TRUE(rig.endpoint(worker).begin_log());
    return {access, claim().value(), std::move(resumed), {}};
  }
  void commit_a_record(LogWriter& writer, WorkerId worker = 0) {
    ASSERT_TRUE(writer.try_append(as_bytes("record")));
    ASSERT_TRUE(rig.endpoint(worker).publish(writer.head_to_commit().value(),
                                             rig.workers[worker]->computer().now(), true));
    rig.workers[worker]->ring_if_needed();
  }

  std::optional<LogReader> reader;
  const LogRing* ring = nullptr;
};

}  // namespace hearsay::sim
