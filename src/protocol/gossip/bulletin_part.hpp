// A bulletin is a head and then sections, one for each topic that has something to say.
#pragma once

#include "ipc/life.hpp"
#include "protocol/gossip/edition.hpp"

namespace hearsay {

// The numbers are on the wire. Only repairs use those of rows and excerpts.
enum class Topic : std::uint8_t {
  holders,
  row,
  keepers,
  health,
  life,
  previews,
  excerpt,
  row_list
};
inline constexpr std::size_t kTopics = 8;

constexpr bool is_of_rows(Topic topic) { return topic == Topic::row || topic == Topic::row_list; }

constexpr std::size_t index_of(Topic topic) { return static_cast<std::size_t>(topic); }

struct BulletinHead {
  static constexpr unsigned kUrgent = 1;
  static constexpr unsigned kRegular = 2;
  static constexpr unsigned kAudienceShift = 4;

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

// The transit takes the lowest byte of a bulletin's time, since on a narrow link each byte counts.
inline constexpr Time kTransitMask = UINT8_MAX;

// Appends the record of a head and its sections, and returns its size.
inline std::size_t put_dated_bulletin(Buffer& out, Time written_at, Time transit, Bytes body) {
  return put_record(out, Record::bulletin, [&] {
    out.fixed((written_at & ~kTransitMask) | transit / kTransitUnit);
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
  Time transit = 0;     // A bulletin's: how much older the length of its way alone makes it look.
};

// The two ends of one topic's sections.
class BulletinPart {
 public:
  virtual ~BulletinPart() = default;
  // When it has news that is worth a bulletin of its own.
  [[nodiscard]] virtual Time urgent_at() const { return kEndOfTime; }
  // It may append nothing. Regular bulletins are those with signs of life.
  virtual void put(bool is_regular, Buffer& out) = 0;
  // The next bulletin may be the first that some machines get after they have missed several.
  virtual void note_losses() {}
  // Starts loading what `take` will need of that machine's.
  virtual void expect(MachineId /*machine*/) const {}
  // Also called, with no bytes, for a regular bulletin that has no such section.
  virtual void take(const Source& source, Reader& in) = 0;
  // Shows in the view how late the machines' claims are now, as each tick does.
  virtual void show_lateness() {}
};

}  // namespace hearsay
