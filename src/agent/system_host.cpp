#include "agent/system_host.hpp"

#include "agent/standby.hpp"
#include "fleet/files.hpp"
#include "os/clock.hpp"

namespace hearsay::agent {

SystemHost::SystemHost(const MachineFolders& folders, const os::Poller& poller, LoopQueue& loop,
                       Resolver& resolver, TlsContext tls, const Log::Sink& sink)
    : folders_(folders),
      loop_(loop),
      node_logs_{Log(sink, 200), Log(sink, 10), Log(sink, 20)},
      io_log_(sink, 10),
      connections_(poller, std::move(tls), resolver, io_log_, *this),
      files_(folders.run),
      record_disk_(folders.state),
      spills_(folders.spill_folder()),
      copies_(folders.copy_file()) {}

Result<> SystemHost::start_node(NodeOptions options) {
  const Result<std::string> record = record_disk_.read();
  if (!record) return fail(record.error());
  options.stored_fleet_record = as_bytes(*record);
  std::error_code error;
  options.has_copies = std::filesystem::file_size(folders_.copy_file(), error) != 0 &&
                       error != std::errc::no_such_file_or_directory;
  logs_.emplace(LogFiles::folder_of(folders_.state, options.fleet.id), loop_);
  // The word is for one start: the folder may later be put beside another history.
  options.are_copies_vouched_for = std::filesystem::remove(folders_.state / "keep-copies", error);
  auto node = Node::start(*this, std::move(options), os::now());
  if (!node) return fail(node.error());
  node_ = std::move(*node);
  return {};
}

bool SystemHost::has_standby() { return agent::has_standby(folders_.run); }

void SystemHost::keep_copy(const std::filesystem::path& file, std::string text) {
  // A disk that fails is reported by the work that depends on it.
  spill_thread_.post([copy = folders_.state / kept_copy_name(file), text = std::move(text)] {
    std::ignore = write_config(copy, text, Readers::owner, Outlasts::process);
  });
}

void SystemHost::keep_verdicts(std::string text) {
  spill_thread_.post([this, text = std::move(text)] {
    const std::filesystem::path file = folders_.verdicts_file();
    if (const Result<> kept = write_config(file, text, Readers::owner); !kept) {
      loop_.post([this, cause = kept.error().message()] {
        io_log_.warn("the next start will not know what came of the fleet file: " + cause);
      });
    }
  });
}

bool SystemHost::wind_down() {
  bool is_done = !logs_ || logs_->wind_down();
  for (TaskThread* thread : {&record_thread_, &copies_thread_, &spill_thread_})
    is_done &= thread->wind_down();
  return is_done;
}

void SystemHost::on_connected(LinkId link) { node_->on_connected(link, os::now()); }

void SystemHost::on_bytes(LinkId link, Bytes bytes) { node_->on_bytes(link, bytes, os::now()); }

void SystemHost::on_closed(LinkId link) { node_->on_closed(link, os::now()); }

void SystemHost::remove_mailbox(WorkerId worker) {
  spill_thread_.post(
      [this, worker, still_mapped = files_.remove_mailbox(worker)] { spills_.discard(worker); });
}

void SystemHost::remove_all() {
  spill_thread_.post([this, still_mapped = files_.remove_all()] { spills_.discard_all(); });
}

void SystemHost::store(const StoreJob& job) {
  record_thread_.post([this, job, copy = std::string(as_text(job.bytes))] {
    const Time start = os::now();
    Result<> result = job.file == StoredFile::incarnations ? folders_.store_record(copy)
                      : job.appends                        ? record_disk_.append(copy)
                                                           : record_disk_.replace(copy);
    loop_.post(
        [this, result = std::move(result), spent = os::now() - start, syncs = !copy.empty()] {
          if (syncs) {
            ++node_->metrics().syncs;
            node_->metrics().sync_microseconds += static_cast<std::uint64_t>(spent / kMicrosecond);
          }
          node_->on_stored(result, os::now());
        });
  });
}

void SystemHost::work_on_copies(const CopyJob& job) {
  copies_thread_.post([this, job] {
    loop_.post([this, end = copies_.perform(job)] { node_->on_copies_done(end, os::now()); });
  });
}

void SystemHost::report_spill(SpillReport report, WorkerId worker, Result<> result) {
  loop_.post([this, report, worker, result = std::move(result)] {
    if (!result) io_log_.warn(result.error().message());
    const SpillEnd end = result                                 ? SpillEnd::done
                         : result.error().code == Errc::no_room ? SpillEnd::put_off
                                                                : SpillEnd::failed;
    (node().*report)(worker, end, os::now());
  });
}

void SystemHost::spill_write(WorkerId worker, std::uint64_t offset, Bytes bytes) {
  spill_thread_.post([=, this] {
    report_spill(&Node::on_spill_written, worker, spills_.write(worker, offset, bytes));
  });
}

void SystemHost::spill_read(WorkerId worker, std::uint64_t offset, std::span<std::byte> into) {
  spill_thread_.post([=, this] {
    report_spill(&Node::on_spill_read, worker, spills_.read(worker, offset, into));
  });
}

void SystemHost::spill_check(WorkerId worker, std::uint64_t offset, std::uint64_t count) {
  spill_thread_.post([=, this] {
    report_spill(&Node::on_spill_read, worker, spills_.check(worker, offset, count));
  });
}

void SystemHost::spill_discard(WorkerId worker, std::uint64_t offset, bool all) {
  spill_thread_.post(
      [=, this] { all ? spills_.discard(worker) : spills_.discard_below(worker, offset); });
}

Time SystemHost::clock() { return os::now(); }

Time SystemHost::wall_clock() { return os::wall_clock(); }

void SystemHost::log(LogLevel level, std::string_view line) {
  node_logs_.at(static_cast<std::size_t>(level)).write(level, line);
}

}  // namespace hearsay::agent
