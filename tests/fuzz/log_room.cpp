// A worker writes anything at all to the rings and desks of logs. Its agent must survive that, also
// when it restarts. A neighbour may lose what was not saved and have to open again, but no more.
#include "client/log_reader.hpp"
#include "client/log_writer.hpp"
#include "fuzz/targets.hpp"
#include "sim/world/log_process.hpp"

namespace hearsay::fuzz {
namespace {

class Scribbling {
 public:
  static constexpr WorkerId kOwner = 0;
  static constexpr WorkerId kFar = 1;
  static constexpr WorkerId kNear = 2;

  Scribbling() {
    for (sim::Computer& computer : rig_.computers) computer.tuning.logs.area_pages = 8;
    if (!rig_.boot()) sim::violate("no progress", "the fleet did not start");
    if (!reopen() || !save()) sim::violate("no progress", "a first commit was not saved");
  }

  void step(Reader& script) {
    const int action = script.byte() % 16;
    if (action < 10) return scribble(part_of(script.byte()), script);
    if (action == 10) {
      home().kill_agent();
      if (!home().start_agent()) sim::violate("agent failed", "the agent could not restart");
    } else if (action < 13) {
      std::ignore = commit();
    } else if (action == 13) {
      // It stops wherever it has got to, with its asks under way.
      LogReader reader(access(home()), kOwner);
      const Time wait = script.byte() % 8 * kMillisecond;
      if (rig_.run_until([&] { return reader.try_open(home().system_time()).has_value(); }, wait))
        std::ignore = reader.try_next(home().system_time());
      reader.give_back_desk();
    }
    access(home()).call();
    rig_.run_for(script.byte() % 30 * kMillisecond);
    if (rig_.endpoint(kOwner).state().is_copied(last_commit_)) saved_ = committed_;
  }

  void require_no_harm() {
    rig_.run_for(100 * kMillisecond);
    rig_.require_delivery(kNear, kFar);
    rig_.require_delivery(kFar, kNear);
    // The first ring that it claims may have been scribbled on while it was free.
    for (int tries = 0; !reopen() || !save(); ++tries) {
      if (tries == 3) sim::violate("no progress", "the room does not mend");
    }
    if (!read_on(rig_.computer_of(kFar))) sim::violate("no progress", "the log cannot be read");
  }

 private:
  static std::vector<std::byte> record_at(std::size_t index) {
    return std::vector(1 + index * 2477 % 6000, static_cast<std::byte>(index));
  }
  sim::Computer& home() { return rig_.computer_of(kOwner); }

  LogAccess access(sim::Computer& computer) {
    std::optional<LogAccess> found;
    if (!rig_.run_until([&] { return (found = visit_log_room(computer)).has_value(); }, kSecond))
      sim::violate("no progress", "the room does not open");
    return *found;
  }

  // Most of the header is unused rings, so the parts that are in use get a choice each.
  std::span<std::byte> part_of(unsigned choice) {
    const LogRoom room{home().log_room_file->base(), home().tuning.logs.area_pages};
    const auto bytes_of = [](auto& part) { return std::as_writable_bytes(std::span(&part, 1)); };
    LogDesk& desk = room.header().desks[0];
    switch (choice % 8) {
      case 0:
        return bytes_of(room.header()).first(offsetof(LogRoomHeader, spare));
      case 1:
        return bytes_of(desk.lease);
      case 2:
        return bytes_of(desk.places[choice / 8 % kLogDeskPlaces].ask);
      case 3:
        return bytes_of(desk.places[choice / 8 % kLogDeskPlaces].answer);
      case 4: {
        const std::span<std::byte> area = choice < 128 ? room.desk_area(0) : room.ring_area(0);
        return home().log_room_file->is_hole(area.data()) ? std::span<std::byte>() : area;
      }
      default:
        return bytes_of(room.header().rings[choice / 8 % 2]);
    }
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
    appended_ = count;
    return reader.head();
  }

  bool reopen() {
    writer_.reset();
    if (rig_.endpoint(kOwner).state().has_log()) {
      rig_.workers[kOwner].reset();
      rig_.workers[kOwner] = std::make_unique<sim::WorkerProcess>(home(), kOwner);
      if (!rig_.boot(10 * kSecond)) sim::violate("no progress", "the worker cannot open again");
    }
    const RingClaim claim = RingClaim::of(kOwner, rig_.endpoint(kOwner).incarnation());
    const LogAccess room = access(home());
    Result<std::size_t> ring;
    if (!rig_.run_until([&] { return (ring = claim_ring(room, claim)).has_value(); }, 5 * kSecond))
      return false;
    const std::optional<LogHead> head = read_on(home());
    if (!head || !rig_.endpoint(kOwner).begin_log()) return false;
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

  sim::Rig rig_{sim::make_fleet(2, 3)};
  std::optional<LogWriter> writer_;
  Stamp last_commit_;
  // Counts of records.
  std::size_t appended_ = 0;
  std::size_t committed_ = 0;
  std::size_t saved_ = 0;
};

}  // namespace

void log_room(Bytes input) {
  Scribbling scribbling;
  Reader script(input);
  for (int steps = 0; steps < 40 && !script.empty(); ++steps) scribbling.step(script);
  scribbling.require_no_harm();
}

}  // namespace hearsay::fuzz
