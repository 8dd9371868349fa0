// The sending half of a lane: what is in flight, what was lost, and how much more may leave.
//
// Segments take any way, so order says nothing about loss. A piece is lost if it was still missing
// well after a later one had come (RFC 9002, section 6.1.2). When nothing is heard at all, a probe
// asks for that evidence.
#pragma once

#include <vector>

#include "fleet/fleet.hpp"
#include "protocol/common/delay.hpp"
#include "protocol/sessions/chunk_queue.hpp"
#include "protocol/sessions/lane_window.hpp"
#include "protocol/sessions/segment.hpp"
#include "protocol/sessions/timing.hpp"

namespace hearsay {

class SendStream {
 public:
  // Until the receiver has said how much room it has.
  static constexpr std::size_t kFirstAllowance = 32 << 10;
  // Every stream may keep a buffer of this size, which is not counted.
  static constexpr std::size_t kIdleBytes = 8 << 10;

  SendStream(bool bulk, const TransportTuning& tuning)
      : window_(bulk ? tuning.bulk_window : tuning.small_window), is_bulk_(bulk) {}

  // Records are appended here. The stream keeps them, here or elsewhere, until they are
  // acknowledged.
  Buffer out;
  [[nodiscard]] std::size_t kept() const { return earlier_.size() + out.size(); }
  // Offsets in the stream.
  [[nodiscard]] std::uint64_t acked() const { return acked_; }
  [[nodiscard]] std::uint64_t end() const { return acked_ + kept(); }
  // Or lost.
  [[nodiscard]] std::size_t unsent() const { return end() - sent_ + lost_; }
  // The memory that those bytes take, and what it has beyond that and could give back.
  [[nodiscard]] std::size_t held_bytes() const { return earlier_.held_bytes() + out.size(); }
  [[nodiscard]] std::size_t spare_bytes() const { return earlier_.spare_bytes() + spare_in_out(); }
  void shed_spare();
  // It is given no further record while it keeps this much, whatever its window.
  std::uint32_t memory = ~0U;
  // While its session resumes, the bytes that may leave in a round of fixed length, and otherwise
  // 0. A window alone would let a whole backlog through at once on a short path.
  std::uint32_t pace = 0;
  // Somebody waits for the records appended so far, so their loss must be found soon.
  void expedite() { expedited_until_ = end(); }
  // They rely on the machine row.
  void require_machine_row() { machine_row_until_ = end(); }
  [[nodiscard]] bool needs_machine_row(const Piece& piece) const {
    return !piece.data.empty() && piece.offset < machine_row_until_;
  }

  [[nodiscard]] bool has_piece() const {
    return owes_probe_ ||
           (in_flight_ < most_in_flight() && !paused_ && next_offset() < std::min(end(), limit_));
  }
  // Whether the peer will hear from this stream even if the next piece is held back.
  [[nodiscard]] bool can_wait() const { return in_flight_ != 0 && !owes_probe_; }
  // The first hop that the next piece should not take, or `kMaxMachines`.
  [[nodiscard]] MachineId way_to_avoid() const;
  // There must be one. It leaves through the neighbour `via`.
  Piece take_piece(MachineId via, Time now, const SharedTiming& timing);
  [[nodiscard]] bool is_resend(const Piece& piece) const {
    return !piece.data.empty() && piece.offset < resent_until_;
  }

  void on_ack(const Acknowledgement& ack, Time now, SharedTiming& timing);
  // Call before `has_piece`, after records were appended and by `next_due`. Returns whether an
  // answer is overdue.
  bool update(Time now, const SharedTiming& timing);
  [[nodiscard]] Time next_due() const {
    return std::min({timeout_at_, probe_at(), paused_ ? paced_until_ : kEndOfTime});
  }
  [[nodiscard]] bool is_paused() const { return paused_; }

  // Takes what left through the neighbours that `is_gone` picks for lost.
  template <class IsGone>
  void give_up_on(IsGone is_gone) {
    for (Sent& sent : flight_) {
      if (sent.state == Sent::State::flying && is_gone(sent.via)) mark(sent, Sent::State::lost);
    }
  }
  // A way may have opened, so the next try should not wait as long as the last.
  void end_backoff(Time now, const SharedTiming& timing);
  void probe() { owes_probe_ = true; }

  // As far as its pace lets it use it.
  [[nodiscard]] std::size_t window() const {
    return pace == 0 ? most_in_flight()
                     : std::min(most_in_flight(), std::max<std::size_t>(pace, kLeastPacedWindow));
  }
  // The bytes of runs that may be on their way. Twice what the receiver has room for is enough to
  // have it grant more, and what follows those runs then waits for one round trip.
  [[nodiscard]] std::size_t credit() const {
    const std::size_t allowed = std::max<std::size_t>(2 * (limit_ - acked_), Segment::kLeastCredit);
    return std::min({window(), std::size_t{credit_}, allowed});
  }
  // Whether another run may be appended. It then leaves at once, and meets only a short queue. So
  // its base is still kept when it is read, and no other record waits long behind it. Those others
  // cannot use up the credit.
  [[nodiscard]] bool has_credit() const {
    return runs_end_ < acked_ + credit() || unsent() + in_flight_ < credit();
  }
  void note_run() { runs_end_ = end(); }
  [[nodiscard]] std::size_t usual_window() const { return window_.usual(); }
  [[nodiscard]] Time round_trip() const { return round_trip_.smoothed(); }
  // How long an answer takes at present. It rises as soon as a queue forms, and falls slowly.
  [[nodiscard]] Time lag(Time now) const {
    return std::max(round_trip(), flight_.empty() ? 0 : now - flight_.front().at);
  }
  // Starts loading the places of the next record and the next entry in flight.
  void expect_sending() const {
    out.prefetch_end();
    prefetch_to_write(reinterpret_cast<const std::byte*>(flight_.data() + flight_.size()), 1);
  }
  // Gives back the memory of an idle stream.
  void trim(std::size_t keep);

 private:
  // A slower pace sends pieces less often, since smaller ones would cost as much.
  static constexpr std::size_t kLeastPacedWindow = 2 << 10;

  static constexpr Time kLongestQuiet = kSecond;
  static constexpr std::uint32_t kAnyCredit = ~0U;

  // The entries of `flight_` are in order, and cover `acked_` to `sent_` without a gap.
  struct Sent {
    enum class State : std::uint8_t { flying, lost, arrived };
    std::uint64_t offset = 0;
    Time at = 0;
    std::uint32_t length = 0;
    MachineId via = 0;
    State state = State::flying;
  };

  // A buffer grows by a half.
  [[nodiscard]] std::size_t spare_in_out() const {
    return out.capacity() - std::min(out.capacity(), out.size() + out.size() / 2 + kIdleBytes);
  }
  // A record of bulk can be far larger than the credit, which therefore bounds its sending.
  [[nodiscard]] std::size_t most_in_flight() const {
    return std::min<std::size_t>(window_.bytes(), is_bulk_ ? credit_ : kAnyCredit);
  }
  // A timeout follows the last round trips, which may be those of a fault that has ended. Only an
  // answer can correct them.
  [[nodiscard]] Time probe_at() const {
    return acked_ != sent_ ? stamped_at_ + kLongestQuiet : kEndOfTime;
  }
  [[nodiscard]] std::size_t first_lost() const;
  [[nodiscard]] std::uint64_t next_offset() const {
    return lost_ == 0 ? sent_ : flight_[first_lost()].offset;
  }
  [[nodiscard]] Time reorder_time(const SharedTiming& timing) const;
  [[nodiscard]] Time timeout(const SharedTiming& timing) const;
  void mark(Sent& sent, Sent::State state);
  std::size_t resend(std::size_t most, MachineId via);
  void take_back_lazy_bytes(const SharedTiming& timing);
  void send_new(std::size_t length, MachineId via);
  void drop_before(std::uint64_t offset);
  void note_ranges(const Acknowledgement& ack);
  void note_echo(const Acknowledgement::Echo& echo, Time now, SharedTiming& timing);

  ChunkQueue earlier_;  // What is kept from before `out`.
  std::uint64_t acked_ = 0;
  std::uint64_t sent_ = 0;
  std::uint64_t granted_ = 0;
  std::uint64_t limit_ = kFirstAllowance;  // Nothing past here may be sent.
  std::uint64_t asked_for_ = 0;            // The last `Piece::wanted`.
  std::uint64_t resent_until_ = 0;
  std::uint64_t expedited_until_ = 0;
  std::uint64_t machine_row_until_ = 0;
  std::uint64_t runs_end_ = 0;
  std::vector<Sent> flight_;
  Time stamped_at_ = 0;  // The last piece's timestamp.
  Time timeout_at_ = kEndOfTime;
  Time paced_until_ = 0;  // When its pace will have paid for what has left.
  Delay round_trip_{30 * kMillisecond};
  LaneWindow window_;
  std::uint32_t in_flight_ = 0;  // The bytes of the entries in each state.
  std::uint32_t lost_ = 0;
  std::uint32_t credit_ = kAnyCredit;  // As its receiver last said.
  MachineId last_via_ = kMaxMachines;
  std::uint8_t timeouts_ = 0;  // Since the last answer.
  bool paused_ = false;        // Until `paced_until_`.
  bool was_lazy_ = false;      // The last piece, and so all that are in flight.
  bool overdue_ = false;
  bool owes_probe_ = false;
  bool is_bulk_;
};

}  // namespace hearsay
