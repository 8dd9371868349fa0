// A bulletin is a head and then sections, one for each topic that has something to say.
#pragma once

#include "ipc/life.hpp"
#include "protocol/gossip/dating.hpp"
#include "protocol/gossip/edition.hpp"

namespace hearsay {

inline WorkerId take_public_id(Reader& in) {
  const auto id = in.below<WorkerId>(std::uint64_t{1} << 32);
  if (column_of(id) >= kMaxWorkers) in.fail();
  return id;
}

// The numbers are on the wire. Only repairs use those of rows.
enum class Topic : std::uint8_t { row = 1, keepers, health, life, row_list = 7 };
inline constexpr std::size_t kTopics = 8;

constexpr bool is_of_rows(Topic topic) { return topic == Topic::row || topic == Topic::row_list; }

constexpr std::size_t index_of(Topic topic) { return static_cast<std::size_t>(topic); }

struct BulletinHead {
  static constexpr unsigned kUrgent = 1;
  static constexpr unsigned kRoll = 2;
  // A roll that names every neighbour which its machine misses. An earlier release's names none.
  static constexpr unsigned kTestifies = 4;

  MachineId origin = 0;
  Edition edition;
  unsigned flags = 0;

  void put(Buffer& out) const {
    out.varint(origin);
    edition.put(out);
    out.byte(flags);
  }
  static BulletinHead take(Reader& in) { return {take_machine(in), Edition::take(in), in.byte()}; }
};

// The longest that a roll which still holds goes unwritten.
inline Time restating_gap(const MachineContext& context) {
  const auto entries = std::ssize(context.fleet.workers) + 2 * std::ssize(context.fleet.machines);
  return entries * kSecond / context.tuning.answers.restated_per_second;
}

// Appends the record of a head and its sections, and returns its size.
inline std::size_t put_dated_bulletin(Buffer& out, const BulletinDating& dating, Bytes body) {
  return put_record(out, Record::bulletin, [&] {
    dating.put(out);
    out.append(body);
  });
}

inline void put_section(Buffer& out, std::uint64_t number, Bytes body) {
  out.varint(number);
  out.sized(body);
}

// Calls `visit(number, body)` on each of the sections that make up the rest.
template <class Visit>
void for_each_section(Reader& in, Visit visit) {
  while (!in.empty()) {
    const std::uint64_t number = in.varint();
    const Bytes body = in.sized();
    if (in.ok()) visit(number, body);
  }
}

// Who wrote a bulletin or a repair, and when.
struct Source {
  MachineId machine = 0;
  Edition edition;      // A repair's has no sequence.
  Time written_at = 0;  // On this machine's clock, and never too late.
  Time slack = 0;       // It is at most this much too early.
  bool is_roll = false;
  Dating beat;  // A roll's: its machine's latest, which may be before it or long after.
  bool testifies = false;
};

// The two ends of one topic's sections.
class BulletinPart {
 public:
  virtual ~BulletinPart() = default;
  // When it has news that is worth a bulletin of its own.
  [[nodiscard]] virtual Time urgent_at() const { return kEndOfTime; }
  // It may append nothing. A section for a roll must stay true at each later beat. Returns whether
  // the last roll's would no longer be, or this one has news. If no part says so, it is not sent.
  virtual bool put(bool is_roll, Buffer& out) = 0;
  // What it last put is now the roll.
  virtual void note_roll_made() {}
  // Starts loading what `take` will need of that machine's.
  virtual void expect(MachineId /*machine*/) const {}
  // Also called, with no bytes, for a roll that has no such section.
  virtual void take(const Source& source, Reader& in) = 0;
  // That machine's roll still held then.
  virtual void renew(MachineId /*machine*/, Dating /*beat*/) {}
};

}  // namespace hearsay
