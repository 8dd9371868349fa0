// The framing that links and sessions share: a stream of records, each a type and a length.
#pragma once

#include "base/bytes.hpp"
#include "fleet/fleet.hpp"
#include "protocol/epochs/numbers.hpp"

namespace hearsay {

enum class Record : std::uint8_t {
  // Between neighbours.
  hello = 1,
  names = 2,
  frame = 3,
  link_state = 4,
  subscription = 5,
  bulletin = 6,
  machine_row = 7,
  segment = 8,
  floors = 9,
  reserve = 10,
  verdict = 11,
  superseded = 12,
  slice = 14,
  listed_moves = 16,
  moves = 17,
  versions_lead = 18,
  write_offs = 19,
  base = 20,
  awaiting = 21,
  wall_clock = 22,
  record_tidings = 23,
  listener_word = 24,
  estranged = 28,
  enrolment = 29,
  welcome = 30,
  rested = 31,
  beats = 70,
  roll_offers = 71,
  roll_asks = 72,
  state_offers = 73,
  state_asks = 74,
  name_sums = 77,
  // End to end, inside a session.
  run = 32,
  statuses = 33,
  asks = 34,
  nomination = 35,
  rows = 36,
  repair_asks = 37,
  repair = 38,
  flushing = 39,
  fate_asks = 40,
  fates = 41,
  tally = 42,
  owed_row = 43,
  row_taken = 44,
  record_word = 45,
  trace = 47,
  copy = 48,
  receipt = 49,
  state_question = 50,
  state_answer = 51,
  offer = 52,
  page_ask = 53,
  pages = 54,
  pulling = 55,
  claim = 80,
  canvass = 81,
  canvass_answer = 82,
  wishes = 83,
  standings = 84,
  wait_question = 110,
  wait_answer = 111,
};

inline constexpr std::size_t kRecordHeaderBytes = 4;

// Appends a record whose body `write` appends, and returns its whole size.
template <class Write>
std::size_t put_record(Buffer& out, Record type, Write write) {
  const std::size_t start = out.size();
  out.fixed(std::uint32_t{0});
  write();
  const std::size_t size = out.size() - start;
  out.patch(start, static_cast<std::uint32_t>((size - kRecordHeaderBytes) << 8 |
                                              static_cast<std::size_t>(type)));
  return size;
}

// The whole size of the record that starts here, or 0 if its header is not all there.
inline std::size_t record_size(Bytes bytes) {
  if (bytes.size() < kRecordHeaderBytes) return 0;
  return kRecordHeaderBytes + (Reader(bytes).fixed<std::uint32_t>() >> 8);
}

// Cuts a byte stream into records. Only one that arrives in pieces is copied.
class RecordStream {
 public:
  // Calls `visit(type, body)` on each whole record until it returns false. Before the start of a
  // record is kept for later, `admit(size)` may refuse it. Returns how many bytes were used.
  template <class Admit, class Visit>
  std::size_t feed(const Bytes input, Admit admit, Visit visit) {
    Bytes rest = input;
    const auto keep = [&](std::size_t up_to) {
      const std::size_t count = std::min(up_to - std::min(up_to, partial_.size()), rest.size());
      partial_.append(rest.first(count));
      rest = rest.subspan(count);
    };
    const auto deliver = [&](Bytes record) {
      return visit(static_cast<Record>(record[0]), record.subspan(kRecordHeaderBytes));
    };
    while (!rest.empty()) {
      if (const std::size_t size = record_size(rest);
          partial_.empty() && size != 0 && size <= rest.size()) {
        const Bytes record = rest.first(size);
        rest = rest.subspan(size);
        if (!deliver(record)) break;
        continue;
      }
      keep(kRecordHeaderBytes);
      if (admitted_ == 0) {
        const std::size_t size = record_size(partial_.bytes());
        if (size == 0 || !admit(size)) break;
        admitted_ = size;
        partial_.prepare(size);
      }
      keep(admitted_);
      if (partial_.size() < admitted_) break;
      admitted_ = 0;
      const bool go_on = deliver(partial_.bytes());
      partial_.clear();
      if (!go_on) break;
    }
    return input.size() - rest.size();
  }

  // The size of the record that is being put together.
  [[nodiscard]] std::size_t admitted() const { return admitted_; }
  [[nodiscard]] std::size_t capacity() const { return partial_.capacity(); }
  void trim(std::size_t keep) { partial_.trim(keep); }

 private:
  Buffer partial_;
  std::size_t admitted_ = 0;
};

inline void put_identity(Buffer& out, const Identity& identity) {
  out.varint(identity.epoch);
  out.varint(identity.run);
  out.fixed(identity.copy);
}

inline Identity take_identity(Reader& in) {
  return {in.below(kEpochLimit), in.varint(), in.fixed<std::uint64_t>()};
}

inline MachineId take_machine(Reader& in) { return in.below<MachineId>(kMaxMachines); }
inline WorkerId take_worker(Reader& in) { return in.below<WorkerId>(kMaxWorkers); }

// An instant or a difference of instants. The limit keeps sums of a few from overflowing.
inline Time take_time(Reader& in) {
  constexpr Time kLimit = Time{1} << 60;
  const auto time = in.fixed<Time>();
  if (time > -kLimit && time < kLimit) return time;
  in.fail();
  return 0;
}

// Ages travel in whole milliseconds, rounded up. That of `kLongAgo` is the greatest.
inline void put_age(Buffer& out, Time age) {
  age = std::clamp<Time>(age, 0, -kLongAgo - kMillisecond);
  out.varint(static_cast<std::uint64_t>((age + kMillisecond - 1) / kMillisecond));
}
inline Time take_age(Reader& in) { return in.below<Time>(-kLongAgo / kMillisecond) * kMillisecond; }

// The longest that a row of this many columns can be on the wire, with room to spare.
constexpr std::size_t max_row_bytes(std::size_t columns) { return 24 * columns + 4096; }

}  // namespace hearsay
