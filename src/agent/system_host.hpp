// The protocol's `Host`, on a real machine.
#pragma once

#include "agent/connections.hpp"
#include "agent/copy_file.hpp"
#include "agent/log_files.hpp"
#include "agent/machine_folders.hpp"
#include "agent/record_disk.hpp"
#include "agent/shared_files.hpp"
#include "agent/spill_files.hpp"
#include "protocol/node.hpp"

namespace hearsay::agent {

// Owns the node, and carries calls both ways between it and the links, shared memory and disk.
// For the loop's thread.
class SystemHost final : public Host, public LinkEvents {
 public:
  SystemHost(const MachineFolders& folders, const os::Poller& poller, LoopQueue& loop,
             Resolver& resolver, TlsContext tls, const Log::Sink& sink);

  Result<> start_node(NodeOptions options);
  void offer(WarmFiles warm) { files_.offer(std::move(warm)); }
  void note_rings(const Rings& rings) { rings_ |= rings; }
  [[nodiscard]] Node& node() const { return *node_; }
  [[nodiscard]] Connections& connections() { return connections_; }
  [[nodiscard]] const SharedFiles& files() const { return files_; }
  // Of the fleet file, in case that is emptied, as a shell does before `fleet show > fleet.toml`.
  void keep_copy(const std::filesystem::path& file, std::string text);
  void keep_verdicts(std::string text);
  // Begins no more work on the disk. Returns whether none is under way.
  [[nodiscard]] bool wind_down();

  LinkId dial(const MachineEntry& machine) override { return connections_.dial(machine); }
  [[nodiscard]] Time dial_answered_in(LinkId link) const override {
    return connections_.dial_answered_in(link);
  }
  void confirm_dial(LinkId link) override { connections_.confirm_dial(link); }
  void write(LinkId link, Bytes bytes) override { connections_.write(link, bytes); }
  void flush(LinkId link) override { connections_.flush(link); }
  [[nodiscard]] std::size_t unsent(LinkId link) const override { return connections_.unsent(link); }
  [[nodiscard]] std::size_t untransmitted(LinkId link) const override {
    return connections_.untransmitted(link);
  }
  void close(LinkId link) override { connections_.close(link); }

  Result<std::byte*> map_view(std::size_t bytes) override { return files_.map_view(bytes); }
  Result<std::byte*> map_state(std::size_t bytes) override { return files_.map_state(bytes); }
  Result<std::byte*> map_log_room(std::size_t bytes) override { return files_.map_log_room(bytes); }
  std::size_t take_asked_rows(std::span<AskId> into) override {
    return files_.take_asked_rows(into);
  }
  void wake_desks() override { files_.wake_desks(); }
  Result<std::byte*> map_mailbox(WorkerId worker, std::size_t bytes) override {
    return files_.map_mailbox(worker, bytes);
  }
  Result<> allocate(std::span<std::byte> part) override {
    return files_.mapping_of(part).allocate(part);
  }
  void release(std::span<std::byte> part) override { files_.release(part); }
  void tend(Time now) { files_.tend(now); }
  Result<> publish_names(const Fleet& fleet, std::uint64_t digest, const FleetNews& news) override {
    if (!news.machines.empty()) connections_.follow(fleet);
    return files_.publish_names(fleet, digest, news);
  }
  std::optional<Fleet> published_names() override { return files_.published_names(); }
  void remove_mailbox(WorkerId worker) override;
  void remove_all() override;
  [[nodiscard]] bool is_open(WorkerId worker) override { return files_.is_open(worker); }
  [[nodiscard]] bool has_standby() override;
  [[nodiscard]] bool has_warrant(const std::string& name) override { return files_.has(name); }
  void wake_futex(WorkerId worker, std::uint32_t reasons) override {
    files_.wake_futex(worker, reasons);
  }
  Rings take_rings() override { return std::exchange(rings_, {}); }
  void ring_bell(WorkerId worker) override { files_.ring_bell(worker); }

  void store(const StoreJob& job) override;
  void work_on_copies(const CopyJob& job) override;
  LogDisk* log_disk() override { return &*logs_; }
  void spill_write(WorkerId worker, std::uint64_t offset, Bytes bytes) override;
  void spill_read(WorkerId worker, std::uint64_t offset, std::span<std::byte> into) override;
  void spill_check(WorkerId worker, std::uint64_t offset, std::uint64_t count) override;
  void spill_discard(WorkerId worker, std::uint64_t offset, bool all) override;

  [[nodiscard]] Time wall_clock() override;
  [[nodiscard]] Time clock() override;
  void log(LogLevel level, std::string_view line) override;

 private:
  using SpillReport = void (Node::*)(WorkerId, SpillEnd, Time);

  void on_connected(LinkId link) override;
  void on_bytes(LinkId link, Bytes bytes) override;
  void on_closed(LinkId link) override;
  void on_refused() override { ++node_->metrics().peers_refused; }
  void report_spill(SpillReport report, WorkerId worker, Result<> result);

  const MachineFolders& folders_;
  LoopQueue& loop_;
  // Each has its own rate limit, so that a flood of refused connections or of one level's lines
  // does not suppress the others.
  std::array<Log, 3> node_logs_;  // By level.
  Log io_log_;
  Connections connections_;
  SharedFiles files_;
  Rings rings_;
  RecordDisk record_disk_;  // For `record_thread_`.
  SpillFiles spills_;       // For `spill_thread_`.
  CopyFile copies_;         // For `copies_thread_`.
  std::unique_ptr<Node> node_;
  // Declared last, so that they are joined before the memory that they use is unmapped. There are
  // four, so that no kind of work on the disk waits behind another.
  std::optional<ThreadedLogDisk> logs_;
  TaskThread record_thread_{"hearsay-record"};
  TaskThread copies_thread_{"hearsay-copies"};
  TaskThread spill_thread_{"hearsay-spill"};
};

}  // namespace hearsay::agent
