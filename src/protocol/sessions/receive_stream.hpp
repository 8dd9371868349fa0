// The receiving half of a lane: puts pieces back in order, and cuts them into records.
#pragma once

#include <vector>

#include "protocol/common/wire.hpp"
#include "protocol/sessions/segment.hpp"
#include "protocol/sessions/timing.hpp"

namespace hearsay {

// Whole records that come in order are read where they are, and need no memory. All else is held,
// either under a grant, or in spare memory if there is some. What finds neither is not
// acknowledged.
class ReceiveStream {
 public:
  // Calls `visit(type, body)` on each record that the piece completes, until one returns false.
  // `spare` is how many more bytes may be held without a grant. Returns false if a visit did.
  template <class Visit>
  bool accept(const Piece& piece, std::size_t spare, Visit visit) {
    const std::uint64_t end = piece.offset + piece.data.size();
    spare += ungranted();
    for (std::uint64_t offset = std::max(piece.offset, received_); offset < end;) {
      Bytes rest = piece.data.last(end - offset);
      if (offset == start_ && held_.empty()) {
        if (!visit_records(rest, visit)) return false;
        offset = received_ = start_;
        if (rest.empty()) break;
      }
      const std::size_t count = hold(offset, rest, start_ + granted() + spare);
      if (count == 0) break;
      Bytes whole = held_.bytes().first(received_ - start_);
      const std::uint64_t before = start_;
      if (!visit_records(whole, visit)) return false;
      held_.drop_front(start_ - before);
      offset = std::max(offset + count, received_);
    }
    return true;
  }

  // Within a visit: the bytes that follow its record.
  [[nodiscard]] Bytes following() const { return following_; }
  // Call for each piece, before `accept`.
  void note_arrival(const Piece& piece, Time now, const SharedTiming& timing);
  // Of the piece that came last.
  [[nodiscard]] std::uint32_t timestamp() const { return timestamp_; }
  void note_queue() { met_queue_ = true; }
  // Every segment acknowledges. The ranges are written to `scratch`.
  Acknowledgement take_ack(Time now, std::size_t allowance, Buffer& scratch);
  void ack_by(Time time) { ack_due_ = std::min(ack_due_, time); }
  [[nodiscard]] Time next_due() const { return ack_due_; }
  // The neighbour through which the last acknowledgement left, if that seems to have been lost.
  [[nodiscard]] MachineId way_to_avoid() const {
    return repeated_ ? via_ : MachineId{kMaxMachines};
  }
  void note_way(MachineId via) { via_ = via; }

  // ---- Memory.

  [[nodiscard]] std::uint64_t received() const { return received_; }
  // The size of the record that is being put together, or 0 if that is not known.
  [[nodiscard]] std::size_t record_bytes() const {
    return record_size(held_.bytes().first(received_ - start_));
  }
  // How much more would have to be granted for that record, and for all that the sender has.
  [[nodiscard]] std::size_t needed() const { return beyond_grant(start_ + record_bytes()); }
  [[nodiscard]] std::size_t wanted() const { return beyond_grant(wanted_); }
  [[nodiscard]] std::size_t granted() const { return std::max(granted_, start_) - start_; }
  [[nodiscard]] std::size_t ungranted() const { return beyond_grant(start_ + held_.size()); }
  void grant(std::size_t bytes, Time now);
  // Trades buffers with `idle`, so that a series of large records shares one allocation, and
  // keeps no more than about twice the memory that is accounted for.
  void fit_memory(Buffer& idle);

  bool awaits_grant = false;  // It has a place in the queue for one.

 private:
  struct Range {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  // Leaves what is not a whole record in `bytes`.
  template <class Visit>
  bool visit_records(Bytes& bytes, Visit& visit) {
    for (std::size_t size = 0; (size = record_size(bytes)) != 0 && size <= bytes.size();) {
      const Bytes record = bytes.first(size);
      bytes = bytes.subspan(size);
      start_ += size;
      following_ = bytes;
      if (!visit(static_cast<Record>(record[0]), record.subspan(kRecordHeaderBytes))) return false;
    }
    return true;
  }
  [[nodiscard]] std::size_t beyond_grant(std::uint64_t offset) const {
    return offset - std::min(offset, std::max(granted_, start_));
  }
  std::size_t hold(std::uint64_t offset, Bytes bytes, std::uint64_t limit);
  bool add_range(Range range);

  // start_ <= received_ <= start_ + held_.size()
  std::uint64_t start_ = 0;  // Of the first record that has not been visited.
  std::uint64_t received_ = 0;
  std::uint64_t granted_ = 0;
  std::uint64_t wanted_ = 0;
  Time ack_due_ = kEndOfTime;
  Time arrived_at_ = kEndOfTime;  // Of the last piece, until it has been echoed.
  std::uint32_t timestamp_ = 0;
  MachineId via_ = kMaxMachines;
  bool met_queue_ = false;
  bool repeated_ = false;
  bool reported_gap_ = false;
  Bytes following_;
  Buffer held_;                // The stream from `start_` on, with gaps.
  std::vector<Range> ranges_;  // What it holds past `received_`, in order.
};

}  // namespace hearsay
