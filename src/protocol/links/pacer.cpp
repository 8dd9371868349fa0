#include "protocol/links/pacer.hpp"

namespace hearsay {
namespace {

constexpr double kMostBurst = 32768;
constexpr double kWakeUp = 0.5;  // In frames.
// A frame this full could not have been saved by waiting.
constexpr std::size_t kFullFrame = 48 << 10;
constexpr Time kReviewGap = 20 * kMillisecond;
constexpr Time kCyclesPerTiming = 17;
// A slower neighbour is still answered in good time.
constexpr Time kLongestCourtesy = 10 * kMillisecond;

double frames_worth(std::size_t bytes) { return static_cast<double>(bytes) / (16 << 10); }

}  // namespace

Pacer::Pacer(MachineContext& context, Controller& controller)
    : context_(context),
      controller_(controller),
      tuning_(context.tuning.network.pace),
      burst_(tuning_.burst),
      tokens_(tuning_.burst) {}

double Pacer::rate_at_once() const {
  return std::min(context_.policy.affordable_frames, tuning_.most_at_once);
}

double Pacer::per_second(double count) const {
  return count / seconds_in(std::max(context_.now - window_.began, tuning_.shortest_slot));
}

double Pacer::links_per_dimension() const {
  return std::max(1.0, static_cast<double>(context_.topology.nominal_links()) / dimensions());
}

// If messages are for links at random, a link has something to send with the chance 1 - exp(-load).
double Pacer::expected_frames(Time slot) const {
  const double links = links_per_dimension() + static_cast<double>(direct_links_);
  const double load = per_second(window_.departures.total) * seconds_in(slot) / links;
  return (links * (1 - 1 / (1 + load + load * load / 2)) + kWakeUp) / seconds_in(slot);
}

// A slot sends a frame on each link along one dimension, so the lengths to choose from are in
// proportion to those links. With fixed lengths, one link more could double every wait.
Time Pacer::shortest_slot() const {
  double scale = links_per_dimension();
  while (scale >= 1.5) scale /= 2;
  return static_cast<Time>(static_cast<double>(tuning_.shortest_slot) * scale) / kMicrosecond *
         kMicrosecond;
}

Time Pacer::affordable_slot() const {
  // Real traffic is less even, and has other frames besides.
  const double correction =
      batching() ? std::clamp(per_second(window_.spent) / expected_frames(slot_), 0.5, 2.0) : 1;
  const Policy& policy = context_.policy;
  Time slot = shortest_slot();
  while (slot * 3 / 2 < tuning_.longest_slot &&
         correction * expected_frames(slot) > policy.affordable_frames &&
         links_per_dimension() > policy.assured_frames * seconds_in(slot)) {
    slot *= 2;
  }
  return slot;
}

bool Pacer::gains_by_slots() const {
  if (!has_many_links_ &&
      std::max(window_.sent_bytes, window_.received_bytes) > (window_.frames + 1) * kFullFrame)
    return false;
  const double departures = per_second(window_.departures.total);
  const double arrivals = per_second(window_.arrivals.total);
  // A request's status may come in the same turn as its reply, and is no sign of other traffic.
  if (!window_.departures.shares_turns(0.1) &&
      !window_.arrivals.shares_turns(0.25, window_.departures.total))
    return false;
  return departures + kWakeUp * (departures + arrivals) > rate_at_once() / 2;
}

void Pacer::spend(double frames) {
  tokens_ -= frames;
  window_.spent += frames;
  controller_.note_frames(frames);
}

void Pacer::credit(std::size_t bytes) {
  if (!context_.policy.starved || !has_many_links_) tokens_ += frames_worth(bytes);
}

void Pacer::note_frame(std::size_t bytes) {
  ++window_.frames;
  window_.sent_bytes += bytes;
  if (std::exchange(sent_at_, context_.now) != context_.now) ++window_.sending_turns;
  credit(bytes);
  spend(1);
}

void Pacer::note_received(std::size_t bytes) {
  window_.received_bytes += bytes;
  credit(bytes);
}

// Slots would hold back a stream, whose link has one full frame in each. But frames to many links
// are full because the agent is late, and it could not fill more. Without slots it would fall
// further behind: it would take each arrival alone, and its workers would wake for each message.
void Pacer::count_links() {
  has_many_links_ =
      !context_.policy.has_spare_cpu && 2 * window_.frames > 5 * window_.sending_turns;
}

void Pacer::review_at_once() {
  const Time now = context_.now;
  tokens_ += rate_at_once() * seconds_in(now - std::exchange(refilled_at_, now));
  if (tokens_ < burst_ - tuning_.burst / 2) pressed_at_ = now;
  const bool reviews = now - window_.began >= kReviewGap;
  // A long burst was allowed to traffic that waits for its replies, and is not for any other.
  if (now - pressed_at_ > kSecond || (reviews && window_.departures.shares_turns(0.25)))
    burst_ = tuning_.burst;
  tokens_ = std::min(tokens_, burst_);
  if (tokens_ <= 0) {
    slot_ = affordable_slot();
    next_slot_ = now;
    reviews_ = 0;
  }
  if (reviews) count_links();
  if (batching() || reviews) window_ = {.began = now};
}

void Pacer::review_slots() {
  const Time now = context_.now;
  // The first review comes early, for the sake of traffic that waits for its replies.
  if (now - window_.began < (reviews_ == 0 ? 12 * slot_ : std::max(32 * slot_, kReviewGap))) return;
  count_links();
  if (gains_by_slots()) {
    slot_ = affordable_slot();
  } else {
    // If demand collapses as soon as frames wait, it was waiting for them: let it run for longer.
    const bool collapsed = reviews_ <= 1 && !context_.policy.starved;
    tokens_ = burst_ = collapsed ? std::min(burst_ * 8, kMostBurst) : tuning_.burst;
    refilled_at_ = pressed_at_ = now;
    slot_ = 0;
  }
  ++reviews_;
  window_ = {.began = now};
}

Time Pacer::read_after() const {
  if (slot_ >= tuning_.rounds_from && context_.policy.round != 0)
    return share_of(slot_, 1 - tuning_.worker_lead - tuning_.read_lead);
  if (slot_ < tuning_.read_between_from || context_.policy.starved) return 0;
  return std::min(share_of(slot_, tuning_.read_after), tuning_.latest_read);
}

void Pacer::open_slots() {
  // The margin keeps a small change of the fleet's clock from repeating a slot.
  const Time shift = context_.clock_shift + slot_ / 8;
  const Time current = (context_.now + shift) / slot_;
  // A late turn makes up for the slots that it missed.
  const Time first = std::clamp((next_slot_ + shift) / slot_, current - dimensions() + 1, current);
  open_ = 1U << kMaxDimensions;
  for (Time slot = first; slot <= current; ++slot) open_ |= 1U << (slot % dimensions());
  leading_ = current % dimensions();
  next_slot_ = (current + 1) * slot_ - context_.clock_shift;
  const Time after = read_after();
  read_at_ = after != 0 ? next_slot_ - slot_ + after : 0;
}

void Pacer::begin_turn(std::size_t direct_links) {
  direct_links_ = direct_links;
  look_ = look_ == Look::owed ? Look::second : Look::first;
  if (look_ == Look::second) return;
  spend(kWakeUp);
  open_ = 0;
  if (batching() && context_.now < next_slot_) return;
  window_.departures.end_turn();
  window_.arrivals.end_turn();
  batching() ? review_slots() : review_at_once();
  context_.policy.cycle = slot_ * dimensions();
  context_.metrics.frame_cycle_microseconds = context_.policy.cycle / kMicrosecond;
  if (batching()) return open_slots();
  open_ = ~0U;
  leading_ = 0;
}

// An agent that is behind has gone unheard for long enough.
bool Pacer::looks_again() {
  if (is_serving() && slot_ >= tuning_.rounds_from && !context_.policy.starved &&
      !context_.turn.is_cut_short())
    look_ = Look::owed;
  return look_ == Look::owed;
}

void Pacer::end_turn() {
  if (batching()) leading_ = (leading_ + 1) % dimensions();
}

Time Pacer::send_time(const Link& link) const {
  if ((open_ >> link.dimension & 1) == 0) return kEndOfTime;
  // Frames cost their reader too, so a neighbour with longer slots is sent fewer.
  if (link.peer_cycle <= context_.policy.cycle) return link.due;
  return std::max(link.due, link.sent_at + std::min(link.peer_cycle * 3 / 4, kLongestCourtesy));
}

Time Pacer::next_turn() const { return context_.now < read_at_ ? read_at_ : next_slot_; }

bool Pacer::is_timing_links() const {
  const Time cycle = context_.fleet_time() / context_.policy.cycle;
  return (cycle + context_.self) % kCyclesPerTiming == 0 && !context_.policy.starved;
}

}  // namespace hearsay
