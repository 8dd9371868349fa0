// A worker writes anything at all to the rings and desks of logs. Its agent must survive that, also
// when it restarts. A neighbour may lose what was not saved and have to open again, but no more.
#include "fuzz/logging_fleet.hpp"
#include "fuzz/targets.hpp"

namespace hearsay::fuzz {
namespace {

class Scribbling : LoggingFleet {
 public:
  static constexpr WorkerId kFar = 1;
  static constexpr WorkerId kNear = 2;

  Scribbling() : LoggingFleet(sim::make_fleet(2, 3)) {}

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
    note_saves();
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
};

}  // namespace

void log_room(Bytes input) {
  Scribbling scribbling;
  Reader script(input);
  for (int steps = 0; steps < 40 && !script.empty(); ++steps) scribbling.step(script);
  scribbling.require_no_harm();
}

}  // namespace hearsay::fuzz
