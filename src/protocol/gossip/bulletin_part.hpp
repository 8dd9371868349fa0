// A bulletin is a head and then sections, one for each topic that has something to say.
#pragma once

#include "protocol/gossip/edition.hpp"

namespace hearsay {

// The numbers are on the wire. Only repairs use those of rows and excerpts.
enum class Topic : std::uint8_t { holders, row, keepers, health, life, previews, excerpt };
inline constexpr std::size_t kTopics = 7;

constexpr std::size_t index_of(Topic topic) { return static_cast<std::size_t>(topic); }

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
