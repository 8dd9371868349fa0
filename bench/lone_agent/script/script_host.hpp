// The `Host` of the scripted machines. They have real links, but never dial, and their disks take
// everything at once.
#pragma once

#include <fmt/format.h>

#include "agent/connections.hpp"
#include "os/clock.hpp"

namespace hearsay::lone {

class ScriptHost final : public Host {
 public:
  // Each machine numbers its own connections.
  static LinkId link_of(MachineId machine, LinkId connection) {
    return LinkId{machine} << 32 | connection;
  }
  static MachineId machine_of(LinkId link) { return static_cast<MachineId>(link >> 32); }

  const MachineId* speaker = nullptr;
  std::map<MachineId, agent::Connections*> connections;
  // These have yet to be reported as failed, and as done.
  std::vector<LinkId> dials;
  std::vector<MachineId> stores;

  LinkId dial(const MachineEntry&) override {
    return dials.emplace_back(link_of(*speaker, ++last_dial_));
  }
  void write(LinkId link, Bytes bytes) override { owner(link).write(own(link), bytes); }
  void flush(LinkId link) override { owner(link).flush(own(link)); }
  [[nodiscard]] std::size_t unsent(LinkId link) const override {
    return owner(link).unsent(own(link));
  }
  void close(LinkId link) override {
    if (own(link) < kFirstDial) owner(link).close(own(link));
  }
  void store(const StoreJob&) override { stores.push_back(*speaker); }
  [[nodiscard]] Time wall_clock() override { return os::wall_clock(); }
  void log(LogLevel, std::string_view line) override { fmt::print(stderr, "script: {}\n", line); }

  // No part that the script runs has workers or copies.
  Result<std::byte*> map_view(std::size_t) override { unused(); }
  Result<std::byte*> map_mailbox(WorkerId, std::size_t) override { unused(); }
  Result<std::byte*> map_state(std::size_t) override { unused(); }
  Result<> allocate(std::span<std::byte>) override { unused(); }
  void release(std::span<std::byte>) override { unused(); }
  Result<> publish_names(const Fleet&, std::uint64_t, const FleetNews&) override { unused(); }
  void remove_mailbox(WorkerId) override { unused(); }
  void remove_all() override { unused(); }
  [[nodiscard]] bool is_open(WorkerId) override { unused(); }
  void wake_futex(WorkerId, std::uint32_t) override { unused(); }
  void ring_bell(WorkerId) override { unused(); }
  void wake_desks() override { unused(); }
  void work_on_copies(const CopyJob&) override { unused(); }
  void spill_write(WorkerId, std::uint64_t, Bytes) override { unused(); }
  void spill_read(WorkerId, std::uint64_t, std::span<std::byte>) override { unused(); }
  void spill_check(WorkerId, std::uint64_t, std::uint64_t) override { unused(); }
  void spill_discard(WorkerId, std::uint64_t, bool) override { unused(); }

 private:
  static constexpr LinkId kFirstDial = LinkId{1} << 31;
  [[noreturn]] static void unused() { throw std::logic_error("a scripted machine has no files"); }
  static LinkId own(LinkId link) { return link & UINT32_MAX; }
  [[nodiscard]] agent::Connections& owner(LinkId link) const {
    return *connections.at(machine_of(link));
  }

  LinkId last_dial_ = kFirstDial;
};

}  // namespace hearsay::lone
