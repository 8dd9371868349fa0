// A simulated fleet in which one worker keeps a log. Every record that is read from it is checked.
#pragma once

#include "client/log_reader.hpp"
#include "client/log_writer.hpp"
#include "sim/world/log_process.hpp"
#include "sim/world/rig.hpp"

namespace hearsay::fuzz {

class LoggingFleet {
 protected:
  static constexpr WorkerId kOwner = 0;

  explicit LoggingFleet(const Fleet& fleet) : rig_(fleet) {
    for (sim::Computer& computer : rig_.computers) computer.tuning.logs.area_pages = 8;
    if (!rig_.boot()) sim::violate("no progress", "the fleet did not start");
    if (!reopen() || !save()) sim::violate("no progress", "a first commit was not saved");
  }

  sim::Computer& home() { return rig_.computer_of(kOwner); }

  LogAccess access(sim::Computer& computer) {
    std::optional<LogAccess> found;
    if (!rig_.run_until([&] { return (found = visit_log_room(computer)).has_value(); }, kSecond))
      sim::violate("no progress", "the room does not open");
    return *found;
  }

  // Nothing if it could not be read to its end.
  std::optional<LogHead> read_on(sim::Computer& computer) {
    LogReader reader(access(computer), kOwner);
    const auto is_open = [&] { return reader.try_open(computer.system_time()).has_value(); };
    if (!rig_.run_until(is_open, 10 * kSecond)) return std::nullopt;
    std::size_t count = 0;
    Result<std::optional<Bytes>> record;
    const auto has_ended = [&] {
      while ((record = reader.try_next(computer.system_time())) && *record) {
        if (!std::ranges::equal(**record, record_at(count++)))
          sim::violate("garbled log", "record {} is not the one that was appended", count);
      }
      return record || record.error().code != Errc::empty;
    };
    if (!rig_.run_until(has_ended, 10 * kSecond) || !record) return std::nullopt;
    if (count < saved_) sim::violate("lost save", "{} of {} records are left", count, saved_);
    last_read_ = count;
    return reader.head();
  }

  bool reopen() {
    writer_.reset();
    if (rig_.endpoint(kOwner).state().has_log()) {
      rig_.workers[kOwner].reset();
      rig_.workers[kOwner] = std::make_unique<sim::WorkerProcess>(home(), kOwner);
      if (!rig_.boot(10 * kSecond)) sim::violate("no progress", "the worker cannot open again");
    }
    const Incarnation own = rig_.endpoint(kOwner).incarnation();
    const LogAccess room = access(home());
    Result<std::size_t> ring;
    if (!rig_.run_until([&] { return (ring = claim_ring(room, kOwner, own)).has_value(); },
                        5 * kSecond))
      return false;
    const std::optional<LogHead> head = read_on(home());
    if (!head || !rig_.endpoint(kOwner).begin_log()) return false;
    // Only here: a reader may pass over an unsaved commit, from which a live writer goes on.
    appended_ = last_read_;
    writer_.emplace(room, *ring, *head, LogLimits());
    return true;
  }

  bool commit() {
    for (int count = 0; count < 2 && writer_->try_append(record_at(appended_)); ++count)
      ++appended_;
    const Result<Bytes> head = writer_->head_to_commit();
    if (!head) return false;
    last_commit_ = rig_.endpoint(kOwner).publish(*head, home().now(), true).value();
    committed_ = appended_;
    rig_.workers[kOwner]->ring_if_needed();
    return true;
  }

  bool save() {
    const auto is_saved = [&] { return rig_.endpoint(kOwner).state().is_copied(last_commit_); };
    if (!commit() || !rig_.run_until(is_saved, 5 * kSecond)) return false;
    saved_ = committed_;
    return true;
  }

  void note_saves() {
    if (rig_.endpoint(kOwner).state().is_copied(last_commit_)) saved_ = committed_;
  }

  sim::Rig rig_;

 private:
  static std::vector<std::byte> record_at(std::size_t index) {
    return std::vector(1 + index * 2477 % 6000, static_cast<std::byte>(index));
  }

  std::optional<LogWriter> writer_;
  Stamp last_commit_;
  // Counts of records.
  std::size_t last_read_ = 0;
  std::size_t appended_ = 0;
  std::size_t committed_ = 0;
  std::size_t saved_ = 0;
};

}  // namespace hearsay::fuzz
