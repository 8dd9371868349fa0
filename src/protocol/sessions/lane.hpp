// A reliable, ordered stream of records each way between two machines, over segments that may be
// lost, repeated or reordered. A few small segments may come early. Any other that is out of order
// is dropped, and the sender goes back.
#pragma once

#include "knowledge/difference.hpp"
#include "protocol/common/context.hpp"

namespace hearsay {

class Lane {
 public:
  struct Piece {
    std::uint64_t offset = 0;
    Bytes data;
  };

  explicit Lane(Context& context)
      : writer(context.snapshots), reader(context.snapshots), context_(&context) {}

  // ---- Sending. Records are appended to `out`, and stay there until they are acknowledged.

  [[nodiscard]] bool has_unsent() const { return sent_ < std::min(out.size(), window_); }
  [[nodiscard]] bool owes_probe() const { return owes_probe_; }
  // The next bytes to send, perhaps none.
  Piece take_piece(Time now);
  // Returns whether it went back, because the peer reported a gap.
  bool on_ack(std::uint64_t acknowledged, bool gap, Time now);
  // Returns whether it went back, because no acknowledgement came in time. Links lose nothing, so
  // most often the fleet is just slow, and sending much again would slow it more. The lane then
  // repeats only its last byte, and the peer reports a gap if there is one.
  bool check_timeout(Time now);

  // The records appended so far rely on the machine row.
  void require_machine_row() { machine_row_until_ = acked_ + out.size(); }
  [[nodiscard]] bool needs_machine_row(const Piece& piece) const {
    return !piece.data.empty() && piece.offset < machine_row_until_;
  }

  // ---- Receiving. Feed the new bytes to `in`, and report how many it used.

  // An early piece is kept if it is small, and `spare` bytes of memory are enough.
  Bytes new_bytes(const Piece& piece, std::size_t spare, Time now);
  void note_used(std::size_t count, Time now);
  // A piece that came early and whose turn has come. Its bytes are moved to `holder`.
  std::optional<Piece> take_early(Buffer& holder);
  // The memory of what has come and cannot be used yet.
  [[nodiscard]] std::size_t held() const { return in.admitted() + early_.capacity(); }
  [[nodiscard]] std::uint64_t received() const { return received_; }
  // Whether to report a gap. Call it for each segment sent, since each acknowledges.
  bool take_gap(Time now);
  void ack_by(Time time) { ack_due_ = std::min(ack_due_, time); }
  [[nodiscard]] bool owes_ack(Time now) const { return std::min(ack_due_, gap_due_) <= now; }

  [[nodiscard]] Time next_due() const { return std::min({ack_due_, gap_due_, resend_at_}); }

  Buffer out;
  RecordStream in;
  DifferenceWriter writer;
  DifferenceReader reader;
  bool busy = false;  // Since the last look for idle buffers.

 private:
  static constexpr std::size_t kEarlyBytes = 8 << 10;

  [[nodiscard]] Time timeout() const;
  bool keep_early(const Piece& piece);
  bool may_hurry(Time now);
  void go_back(std::size_t window, Time now);

  Context* context_;
  std::uint64_t acked_ = 0;
  std::uint64_t highest_sent_ = 0;
  std::size_t sent_ = 0;  // Of `out`.
  std::size_t window_ = 256 << 10;
  std::uint64_t machine_row_until_ = 0;
  Time resend_at_ = kEndOfTime;
  Time went_back_at_ = 0;
  unsigned timeouts_ = 0;
  bool owes_probe_ = false;
  // One byte at a time is timed, and never one that was sent twice.
  std::uint64_t timed_offset_ = 0;
  Time timed_at_ = 0;
  Time round_trip_ = 40 * kMillisecond;
  Time deviation_ = 20 * kMillisecond;

  std::uint64_t received_ = 0;
  std::size_t unacknowledged_ = 0;
  Time ack_due_ = kEndOfTime;
  Time gap_due_ = kEndOfTime;
  Buffer early_;  // For each piece: its offset, its length and its bytes.
};

}  // namespace hearsay
