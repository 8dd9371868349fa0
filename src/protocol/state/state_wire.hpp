// What agents say to each other about published state. docs/internals/formats/wire.md has the
// bytes.
#pragma once

#include "ipc/log_format.hpp"
#include "ipc/view.hpp"
#include "protocol/common/wire.hpp"
#include "protocol/record/fleet_record.hpp"

namespace hearsay {

inline void put_stamp(Buffer& out, Stamp stamp) {
  out.varint(stamp.incarnation);
  out.varint(stamp.event);
}
inline Stamp take_stamp(Reader& in) { return {in.varint(), in.varint()}; }

// How a machine meets a request to keep something.
enum class Compliance : std::uint8_t {
  done,
  unable,    // It can keep no more for now, so another must take its place.
  outdated,  // The set, or what was read from it, is no longer as the asker thinks.
};

// From a set's writer to a member: the whole of an offer, and the head of a copy.
struct Offer {
  WorkerId subject = 0;
  EntryNumber term = 0;
  Stamp stamp;
  Time asked_at = 0;  // On the asker's clock.

  void put(Buffer& out) const;
  static Offer take(Reader& in);
};

struct Receipt {
  Offer offer;  // As it came, but its event is the one that is synced, if it `has_any`.
  bool has_any = false;
  Compliance compliance = Compliance::done;
  MachineLife life = {};

  void put(Buffer& out) const;
  static Receipt take(Reader& in);
};

// A version, and a machine that has it.
struct Sighting {
  Stamp stamp;
  std::uint32_t length = 0;
  MachineId machine = 0;
};

// The latest sighting of each of the newest incarnations, newest first.
struct Sightings : FixedList<Sighting, kKeptIncarnations> {
  Sightings() : FixedList{} {}

  // Returns whether it is news.
  bool add(const Sighting& fresh);
  // The newest of all for 0. Its stamp is unknown if there is none.
  [[nodiscard]] Sighting of(Incarnation incarnation) const;
  // Whether a machine that keeps these has no need of those.
  [[nodiscard]] bool cover(const Sightings& those) const;
};

// One agent's question to another, or to itself.
struct StateQuestion {
  enum class Purpose : std::uint8_t {
    read,
    seal,      // Read, and give no more receipts in `term`.
    rehearse,  // Get and sync the `goals`.
    take,      // The same, and keep them for the set that follows `term`.
  };
  // As `incarnation`, where only the stock is wanted.
  static constexpr Incarnation kNoVersion = ~Incarnation{0};

  std::uint64_t number = 0;
  WorkerId subject = 0;
  EntryNumber term = 0;
  Purpose purpose = Purpose::read;
  bool is_repeat = false;       // It has been asked in this session, and may have been dropped.
  Incarnation incarnation = 0;  // Of the version to give; 0 for the newest.
  std::uint64_t most_bytes = 0;
  Sightings goals = {};
  Owner owner = kAnyOwner;  // The worker that the asker has in that column.

  [[nodiscard]] bool hands_over() const { return purpose >= Purpose::rehearse; }
  void put(Buffer& out) const;
  static StateQuestion take(Reader& in, const StateGeometry& geometry);
};

// All that a machine keeps of one worker.
struct Stock {
  // The last two mean nothing unless the record names `life` in the set.
  enum class Standing : std::uint8_t {
    scanning,  // It has yet to read its disk.
    blind,     // Its disk may hold more.
    doubtful,  // It may have lost or dropped some.
    sealed,
    open,
  };
  struct Version {
    Stamp stamp;
    std::uint64_t synced_event = 0;
    std::uint32_t length = 0;
    bool has_synced = false;
    bool is_available = false;
    bool is_head = false;
    bool lacks_pages = false;
    bool outlives_earlier = false;
  };

  MachineLife life = {};
  Standing standing = Standing::blind;
  FixedList<Version, kKeptIncarnations> versions{};
};

struct StateAnswer {
  std::uint64_t number = 0;
  Compliance compliance = Compliance::done;
  Stock stock = {};
  Stamp stamp = {};  // Of the version that was asked for. Unknown if none can be given.
  Stamp newer = {};  // A later one that cannot.
  Stamp last = {};   // The last event or version of that incarnation, if its mailbox is here.
  std::uint32_t length = 0;
  VersionKind kind = {};
  Bytes bytes = {};  // Empty if `length` is over what was asked for.

  void put(Buffer& out) const;
  static StateAnswer take(Reader& in, const StateGeometry& geometry);
};

}  // namespace hearsay
