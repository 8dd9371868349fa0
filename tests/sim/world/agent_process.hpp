// The real protocol, with a simulated computer as its host.
#pragma once

#include <deque>

#include "sim/world/computer.hpp"

namespace hearsay::sim {

class AgentProcess final : public Host, LogDisk {
 public:
  explicit AgentProcess(Computer& computer);
  ~AgentProcess() override;

  Result<> start();
  // Hands the node all its input and runs a turn. Returns the true time of the next one, or
  // nothing if the agent has ended.
  std::optional<Time> step();
  void sample_cpu(const CpuSample& sample) {
    node_->on_cpu_sample(sample, computer_.system_time());
  }
  bool withdraw();
  void stop();
  // The operations under way have happened or not, and will never be reported.
  void interrupt_disk();
  void note_new_fleet() { fleet_changed_ = true; }
  Result<> offer(const Fleet& fleet);
  // It dies inside the node, at the last of this many calls on its host.
  void doom(int calls) { calls_left_ = calls; }

  [[nodiscard]] bool waits_for_links() const { return wait_.for_links; }
  [[nodiscard]] const std::optional<Error>& failure() const { return node_->failure(); }
  [[nodiscard]] const Metrics& metrics() const { return node_->metrics(); }
  [[nodiscard]] const Fleet& fleet() const { return node_->fleet(); }
  [[nodiscard]] const RecordService& record() const { return node_->record(); }
  // Calls it on the record's service, as a part of the node would.
  void use_record(const std::function<void(RecordService&)>& call);
  // The node's heap, its links' buffers and its mappings.
  [[nodiscard]] std::size_t memory() const;

  LinkId dial(const MachineEntry& machine) override;
  [[nodiscard]] Time dial_answered_in(LinkId link) const override;
  void write(LinkId link, Bytes bytes) override;
  void flush(LinkId link) override;
  [[nodiscard]] std::size_t unsent(LinkId link) const override;
  [[nodiscard]] std::size_t untransmitted(LinkId link) const override;
  void close(LinkId link) override;
  Result<std::byte*> map_view(std::size_t bytes) override;
  Result<std::byte*> map_mailbox(WorkerId worker, std::size_t bytes) override;
  Result<std::byte*> map_state(std::size_t bytes) override;
  Result<std::byte*> map_log_room(std::size_t bytes) override;
  Result<> allocate(std::span<std::byte> part) override;
  void release(std::span<std::byte> part) override;
  Result<> publish_names(const Fleet& fleet, std::uint64_t digest, const FleetNews& news) override;
  std::optional<Fleet> published_names() override { return computer_.in_force(); }
  [[nodiscard]] Mapping& mapping_of(std::span<std::byte> part) const;
  void remove_mailbox(WorkerId worker) override;
  void remove_all() override;
  [[nodiscard]] bool is_open(WorkerId worker) override;
  void wake_futex(WorkerId worker, std::uint32_t /*reasons*/) override { ring_bell(worker); }
  void ring_bell(WorkerId worker) override;
  Rings take_rings() override;
  std::size_t take_asked_rows(std::span<AskId> into) override {
    const Charge call = enter();
    std::size_t count = 0;
    for (auto& asked = computer_.asked_rows; count < into.size() && !asked.empty(); ++count)
      into[count] = asked.extract(asked.begin()).value();
    return count;
  }
  void wake_desks() override { const Charge call = enter(); }
  void store(const StoreJob& job) override;
  void work_on_copies(const CopyJob& job) override;
  LogDisk* log_disk() override { return this; }
  void spill_write(WorkerId worker, std::uint64_t offset, Bytes bytes) override;
  void spill_read(WorkerId worker, std::uint64_t offset, std::span<std::byte> into) override;
  void spill_check(WorkerId worker, std::uint64_t offset, std::uint64_t count) override;
  void spill_discard(WorkerId worker, std::uint64_t offset, bool all) override;
  [[nodiscard]] Time wall_clock() override;
  Time clock() override;
  void log(LogLevel level, std::string_view line) override;

 private:
  struct Death {};
  struct Storing {
    Time due = 0;
    StoredFile file = StoredFile::incarnations;
    bool appends = false;
    std::vector<std::byte> bytes;

    [[nodiscard]] StoreJob job() const { return {file, appends, bytes}; }
  };
  struct SpillJob {
    enum class Kind : std::uint8_t { write, read, check, discard, discard_all };
    Kind kind = Kind::write;
    WorkerId worker = 0;
    std::uint64_t offset = 0;
    std::uint64_t count = 0;
    Bytes from = {};
    std::span<std::byte> into = {};
    Time due = 0;
  };

  // Starts every call on the host. The simulator's own allocations are not the node's.
  [[nodiscard]] Charge enter();
  template <class Call>
  auto in_node(Call call);
  LogJobEnd list_at_start() override { return computer_.disk.perform(LogJob()); }
  void begin(std::span<const LogJob> jobs) override;
  std::vector<LogJobEnd> take_ends() override;
  [[nodiscard]] std::uint64_t steps_done() const override;
  void queue(SpillJob job);
  bool perform(const SpillJob& job);
  void finish_disk_work(Time now);
  bool read_links(Time now);
  void take_up_fleet();
  void follow_wall_clock();

  Computer& computer_;
  Timeline& timeline_;
  std::int64_t heap_ = 0;
  Time stepped_at_ = 0;
  Time wall_origin_ = 0;
  Time wall_steady_for_ = 0;
  Time settled_wall_origin_ = kEndOfTime;
  int calls_left_ = 0;
  bool is_dead_ = false;  // It died as it withdrew, which its next step reports.
  int turns_without_rest_ = 0;
  bool fleet_changed_ = false;
  Wait wait_;
  Network::Input input_;
  std::deque<Storing> storing_;
  std::optional<CopyJob> copy_job_;
  Time copy_job_due_ = 0;
  std::vector<LogJob> log_jobs_;
  Time log_job_due_ = 0;
  std::vector<LogJobEnd> log_job_ends_;
  std::deque<SpillJob> spill_jobs_;
  std::unique_ptr<Node> node_;
};

}  // namespace hearsay::sim
