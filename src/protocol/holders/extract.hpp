// All that machines tell each other about a subject's holders is an extract of its standings.
#pragma once

#include <boost/container/static_vector.hpp>

#include "protocol/liveness/origin_clocks.hpp"

namespace hearsay {

struct Extract {
  static constexpr std::size_t kMostParts = 2 * kGenerations;

  // Of one generation. A floor of 0 and a ceiling of no time say nothing.
  struct Part {
    Incarnation incarnation = 0;
    Incarnation successor = 0;
    std::uint64_t best_event = 0;
    Proof events{.ceilings = {}, .floor = 0};
    Proof sends{.ceilings = {}, .floor = 0};
    boost::container::static_vector<Holding, Generation::kPlaces + 1> holdings;

    void add(const Holding& holding) {
      holdings.push_back(holding);
      best_event = std::max(best_event, holding.event);
    }
  };
  enum class Kind : std::uint8_t {
    facts,
    learnt,   // No message taught its holder, whose `since` is when it learnt.
    answer,   // To a canvass: its floors and omissions are of one machine.
    whole,    // All the standings, with the canvass that their floors are of.
    renewal,  // A later canvass has found the same floors, and the same holdings.
  };

  // Makes it empty.
  void start(WorkerId about, Kind of_kind = Kind::facts) {
    subject = about;
    kind = of_kind;
    newest = 0;
    newest_at = kLongAgo;
    heard_at = kLongAgo;
    canvass = {};
    lasting = {};
    parts.clear();
  }
  Part& add_part(Incarnation incarnation) {
    parts.emplace_back().incarnation = incarnation;
    return parts.back();
  }

  void put(Time now, Buffer& out) const;
  // `written_at` is that `now`, on this machine's clock.
  void take(Time written_at, Reader& in);

  WorkerId subject = 0;
  Kind kind = Kind::facts;
  Incarnation newest = 0;  // As in `StandingsHead`.
  Time newest_at = 0;
  Time heard_at = kLongAgo;        // The subject's state was heard then, or later.
  std::uint16_t heard_reuses = 0;  // Which of the column's owners that was.
  Canvassed canvass;               // Without its cover and clerk, which are the sender's.
  LastingLives lasting;
  boost::container::static_vector<Part, kMostParts> parts;
};

// A canvass asks only for what is above these.
struct Bar {
  Incarnation incarnation = 0;
  std::uint64_t event = 0;
  std::uint64_t send_count = 0;
  std::uint64_t lost_send_count = 0;
  bool is_narrow = false;     // It also asks for each machine's best holder.
  bool awaits_reads = false;  // And for a claim whenever more is read: see `LateReads`.
};

struct CanvassQuestion {
  WorkerId subject = 0;
  bool is_first = false;  // It also asks for what tables have, which no worker may remember.
  boost::container::static_vector<Bar, kGenerations> bars;

  void put(Buffer& out) const;
  static CanvassQuestion take(Reader& in);
};

// Asks a receiver's machine to claim what that worker holds of the sender.
struct Nomination {
  WorkerId subject = 0;
  WorkerId receiver = 0;
  bool is_urgent = false;
  Stamp stamp;
  Time made_after = kLongAgo;    // That event was.
  std::uint64_t send_count = 0;  // It claims again once this has been read.

  void put(Time now, Buffer& out) const;
  static Nomination take(Time written_at, Reader& in);
};

// Starts each record that has times in it.
inline void put_dateline(const MachineContext& context, Buffer& out) {
  out.varint(context.identity.epoch);
  put_clock(out, context.now);
}
inline Time take_dateline(const MachineContext& context, const OriginClocks& clocks,
                          MachineId machine, Reader& in) {
  const std::uint64_t epoch = in.varint();
  const Time there = take_clock(in);
  return std::min(machine == context.self ? there : clocks.here(machine, epoch, there),
                  context.now);
}

}  // namespace hearsay
