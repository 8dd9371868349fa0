// What the parts that deal with workers share: a machine's context, its memory and its rows.
#pragma once

#include <functional>

#include "knowledge/machine_row.hpp"
#include "protocol/common/machine_context.hpp"
#include "protocol/common/memory_plan.hpp"
#include "protocol/common/read_windows.hpp"

namespace hearsay {

// What the open logs take. One that closes still counts for a while, so that no worker that joins
// takes the room which a restarted writer needs.
class LogsInUse {
 public:
  void note(std::size_t bytes, Time now) {
    if (bytes < bytes_) {
      earlier_ = bytes_at(now);
      fell_at_ = now;
    }
    bytes_ = bytes;
  }
  [[nodiscard]] std::size_t bytes_at(Time now) const {
    return now - fell_at_ < 60 * kSecond ? std::max(bytes_, earlier_) : bytes_;
  }

 private:
  std::size_t bytes_ = 0;
  std::size_t earlier_ = 0;
  Time fell_at_ = 0;
};

struct Context : MachineContext {
  Context(Host& the_host, Fleet the_fleet, MachineId machine, const MemoryPlan& the_plan,
          View the_view, std::uint64_t seed, Time start, const Tuning& the_tuning = {})
      : MachineContext(the_host, std::move(the_fleet), machine, seed, start, the_tuning),
        plan(the_plan),
        view(the_view) {
    note_unserved_since(view.header->pulse.live().beat);
  }

  Census census{fleet, self};
  std::uint64_t fleet_digest = digest_of(fleet);
  MemoryPlan plan;
  std::size_t outcome_pages = 0;      // How many of the plan's are in use.
  std::size_t contacts_lent = 0;      // Likewise.
  bool has_pressed_contacts = false;  // Some port's may be, as in `Contacts::is_pressed`.
  LogsInUse logs_in_use;
  ReadWindows read_windows;
  View view;
  Wakefulness awake{now};   // Of this process.
  bool has_record = false;  // The machines and workers of `fleet` come from the fleet record.
  std::uint64_t furthest_entry = 0;  // The last that any agent of this run folder has had.

  // Tables indexed by worker id have this many entries: a whole number of blocks.
  std::size_t columns = 0;
  // The most that a peer has needed them to have.
  std::size_t columns_wanted = 0;
  // Grows them all. False past the memory bounds, or if the run folder is full.
  std::function<bool(std::size_t)> grow_columns;
  std::function<void()> on_columns_grown = [] {};

  // A worker's row, which had that stamp of the subject, has moved on to a later incarnation.
  std::function<void(const Row& row, WorkerId subject, Stamp stamp)> on_superseded;
  // Has a canvass soon bring what other machines know of the subject's holders.
  std::function<void(WorkerId subject)> recall = [](WorkerId) {};

  // Moves `now` on by time that the system's clock has missed.
  std::function<void(Time)> make_up_time;

  HighsPool highs;
  Bases bases{highs, tuning.bases.kept};
  MachineRow machine_row{highs};
  Row scratch_row{highs};
  Raised raised;  // By the last merge into a worker's row.

  [[nodiscard]] Time hidden_time() const { return view.time_at(0); }

  // Timeouts and graces go by this, so that a restart of the agent does not put them off.
  [[nodiscard]] const Wakefulness& served() const { return view.header->served.live(); }
  void note_unserved_since(Time from) {
    Wakefulness all = served();
    all.note_gap(from, now);
    view.header->served.store(all);
  }

  // Makes room for a worker that a peer names, since its fleet file may be newer than this
  // machine's. That can move every table, so hold no reference into one across the call.
  bool grow_to_hold(std::size_t worker) { return worker < columns || grow_columns(worker + 1); }
  bool grow_to_hold(const Row& row) {
    return row.blocks() == 0 || grow_to_hold(row.blocks() * kBlockCells - 1);
  }
  [[nodiscard]] bool is_outgrown() const { return columns_wanted > columns; }
  // A row that no table can hold is still read, since the next is a difference from it.
  [[nodiscard]] static constexpr std::size_t max_blocks() { return blocks_for(kMaxWorkers); }
  // Gives a table `columns` entries, and sets aside room for the most that it may get.
  template <class T>
  void grow_table(std::vector<T>& table, const T& value = T()) const {
    table.reserve(plan.max_columns);
    table.resize(columns, value);
  }
};

}  // namespace hearsay
