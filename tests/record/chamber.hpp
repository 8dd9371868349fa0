// The record's real keepers, with nothing else of an agent. Their words meet far worse than a
// session would give them: any may be lost, repeated, or come seconds late to a later life.
#pragma once

#include <deque>

#include "protocol/record/keeper.hpp"
#include "sim/checks/chronicle.hpp"

namespace hearsay::sim {

class Chamber;

// One computer.
class Member final : public consensus::Surroundings {
 public:
  Member(Chamber& chamber, MachineId machine);

  [[nodiscard]] bool runs() const { return keeper != nullptr; }
  [[nodiscard]] const FleetRecord& record() const { return keeper->current(); }
  // After `lose_power` that is a boot.
  void start();
  void kill();
  void lose_power();
  void wake();

  [[nodiscard]] MachineId self() const override { return machine_; }

  std::size_t index;  // Its place in the chamber.
  RecordFiles disk;
  std::unique_ptr<consensus::Keeper> keeper;
  bool is_disk_failing = false;
  Time disk_latency = 2 * kMillisecond;
  Time least_disk_latency = 0;
  Time lag = 0;                   // Added to each word that it is sent.
  MachineList overlooked;         // It takes these for out of reach, though words pass.
  std::vector<MachineId> listed;  // The first three in service by its own file, if that matters.
  std::optional<Fleet> own_file;  // If not the chamber's.
  bool has_strays = false;
  bool has_joinable_file = false;
  std::vector<Chronicle::Asked> asked;
  std::vector<std::string> warnings;

 private:
  void step();

  [[nodiscard]] const RecordTuning& tuning() const override;
  [[nodiscard]] Time now() const override;
  std::uint64_t random() override;
  void warn(std::string_view line) override { warnings.emplace_back(line); }
  [[nodiscard]] std::span<const MachineId> first_listed() const override { return listed; }
  [[nodiscard]] bool is_joinable() const override { return has_joinable_file; }
  [[nodiscard]] const Fleet& file() const override;
  [[nodiscard]] bool may_keep_strays(const MachineEntry& machine) const override {
    return !machine.written_off;
  }
  [[nodiscard]] std::optional<Identity> in_reach(MachineId machine) const override;
  void send(MachineId machine, const consensus::Word& word) override;
  void tell(LinkId link, const consensus::Tidings& tidings) override;
  void store(const StoreJob& job, Stores::Then then) override;
  [[nodiscard]] Latch<RecordInventory>& inventory() const override { return *inventory_; }

  Chamber& chamber_;
  MachineId machine_;
  Identity identity_;
  std::unique_ptr<Latch<RecordInventory>> inventory_;
  std::uint64_t deaths_ = 0;
  std::function<void()> interrupt_store_;
  Alarm alarm_;
};

class Chamber {
 public:
  // Every machine runs.
  explicit Chamber(Fleet fleet, std::uint64_t seed = 1, const RecordTuning& the_tuning = {});

  Member& operator[](std::size_t index) { return members[index]; }
  // It has that one's disk, and does not run yet.
  Member& clone(const Member& original);

  // Until `heal`, nothing passes between the two. With `only_link`, words still do.
  void cut(const Member& a, const Member& b, bool only_link = false);
  void isolate(const std::vector<std::size_t>& indices);
  void heal();
  [[nodiscard]] bool passes(const Member& a, const Member& b) const;
  // Opens and closes links to match.
  void relink();
  void carry(const Member& from, LinkId link, consensus::Blob bytes);

  bool run_until(const std::function<bool()>& done, Time limit = 10 * kSecond);
  // Whether all that run are named, and have one record.
  [[nodiscard]] bool is_settled() const;
  bool settle() {
    return run_until([&] { return is_settled(); });
  }
  // These two wait for up to five seconds.
  ChangeOutcome propose(std::size_t index, RecordChange change);
  bool confirms_latest(std::size_t index);

  Timeline timeline;
  Fleet file;
  RecordTuning tuning;
  Chronicle chronicle{timeline, file.id};
  std::deque<Member> members;
  bool is_honest = true;  // Otherwise the test forges words, and nothing is checked.
  Time longest_delay = kMillisecond;
  std::uint64_t loss_percent = 0;  // As many are repeated.
  std::size_t bytes_sent = 0;
  std::size_t bytes_stored = 0;
  std::uint64_t last_epoch = 0;

 private:
  using Pair = std::pair<std::size_t, std::size_t>;
  struct Wire {
    Pair ends;
    Time busy_until = 0;
  };

  static Pair pair_of(const Member& a, const Member& b);

  std::map<Pair, bool> cuts_;  // Whether only the link.
  std::map<LinkId, Wire> wires_;
  LinkId last_link_ = 0;
};

}  // namespace hearsay::sim
