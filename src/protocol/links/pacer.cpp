#include "protocol/links/pacer.hpp"

namespace hearsay {
namespace {

constexpr double kLeastBurst = 96;
constexpr double kMostBurst = 32768;
// A frame this full could not have been saved by waiting.
constexpr std::size_t kFullFrame = 48 << 10;
constexpr Time kCyclesPerTiming = 17;

// Two and three of each divide a minute, as periods on the fleet's clock must.
constexpr auto kSlotMicroseconds = std::to_array<Time>(
    {500, 625, 800, 1000, 1250, 1600, 2000, 2500, 3125, 4000, 5000, 6250, 8000});

double frames_worth(std::size_t bytes) { return static_cast<double>(bytes) / (16 << 10); }

}  // namespace

Pacer::Pacer(Context& context, unsigned cores)
    : context_(context),
      base_rate_(cores <= 1   ? 1500
                 : cores <= 3 ? 3500
                              : 5000),
      burst_(kLeastBurst),
      allowance_(kLeastBurst),
      // On one core the frames cost more time than they save.
      second_chances_(cores <= 1 ? 0 : base_rate_ / 4, cores <= 1 ? 0 : 32) {}

// A mesh has a second slot only to read what the first sent.
unsigned Pacer::slots() const { return std::max(context_.topology.dimensions(), 2U); }

Time Pacer::slot_length() const {
  const double wanted =
      1e6 * static_cast<double>(context_.topology.nominal_links()) / base_rate_ / slots();
  const auto* fit = std::ranges::find_if(
      kSlotMicroseconds, [&](Time length) { return static_cast<double>(length) >= wanted; });
  const Time length = fit != kSlotMicroseconds.end() ? *fit : kSlotMicroseconds.back();
  return std::min(length * kMicrosecond * context_.slowdown, 20 * kMillisecond);
}

bool Pacer::is_timing_links() const {
  const Time cycle = context_.fleet_time() / (slot_length() * slots());
  return (cycle + context_.self) % kCyclesPerTiming == 0 && context_.slowdown == 1;
}

// With two slots, a segment that is one late looks just like one that is early.
bool Pacer::take_second_chance(unsigned dimension, unsigned open) {
  if (slots() < 3 || (open >> (dimension + 1) % slots() & 1) == 0) return false;
  if (context_.slowdown != 1 || !second_chances_.allows(context_.now)) return false;
  second_chances_.spend(1);
  return true;
}

void Pacer::note_frame(std::size_t bytes) {
  ++frames_;
  sent_bytes_ += bytes;
  allowance_ += frames_worth(bytes) - 1;
}

void Pacer::note_received(std::size_t bytes) {
  received_bytes_ += bytes;
  allowance_ += frames_worth(bytes);
}

void Pacer::start_batching() {
  batching_ = true;
  next_slot_ = reviewed_at_ = context_.now;
  reviews_ = 0;
  demand_ = frames_ = sent_bytes_ = received_bytes_ = 0;
}

void Pacer::review_batching() {
  const Time cycle = slot_length() * slots();
  const Time elapsed = context_.now - reviewed_at_;
  // The first look comes early, for the sake of traffic that waits for its replies.
  if (elapsed < (reviews_ == 0 ? 4 : 16) * cycle) return;
  const double seconds = static_cast<double>(elapsed) / kSecond;
  const Time whole_cycles = elapsed / cycle;
  const double worth_batching =
      std::max(frames_per_second() * seconds / 4, 2.5 * static_cast<double>(whole_cycles));
  const bool light = static_cast<double>(demand_) < worth_batching;
  if (light || std::max(sent_bytes_, received_bytes_) > (frames_ + 1) * kFullFrame) {
    // If demand collapses as soon as frames wait, it was waiting for them: let it run for longer.
    burst_ =
        reviews_ <= 1 && context_.slowdown == 1 ? std::min(burst_ * 8, kMostBurst) : kLeastBurst;
    allowance_ = burst_;
    refilled_at_ = pressed_at_ = context_.now;
    batching_ = false;
  }
  ++reviews_;
  reviewed_at_ = context_.now;
  demand_ = frames_ = sent_bytes_ = received_bytes_ = 0;
}

unsigned Pacer::open_dimensions() {
  constexpr unsigned kAll = ~0U;
  const Time now = context_.now;
  context_.cpu.review(now);
  context_.slowdown = context_.cpu.stretch(Work::claims);
  if (batching_) review_batching();
  if (!batching_) {
    allowance_ += frames_per_second() * static_cast<double>(now - refilled_at_) / kSecond;
    refilled_at_ = now;
    if (allowance_ < burst_ - kLeastBurst / 2) pressed_at_ = now;
    if (now - pressed_at_ > kSecond) burst_ = kLeastBurst;
    allowance_ = std::min(allowance_, burst_);
    if (allowance_ <= 0) start_batching();
  }
  const Time length = slot_length();
  context_.cpu.set_cycle(batching_ ? length * slots() : 0);
  context_.metrics.frame_cycle_microseconds = context_.cpu.cycle() / kMicrosecond;
  if (!batching_) return kAll;
  if (now < next_slot_) return 0;

  // A late turn makes up for the slots that it missed.
  const Time current = (context_.fleet_time() + length / 8) / length;
  const Time first =
      std::max((next_slot_ + context_.clock_shift + length / 8) / length, current - slots() + 1);
  unsigned open = 0;
  for (Time slot = first; slot <= current; ++slot) open |= 1U << (slot % slots());
  next_slot_ = (current + 1) * length - context_.clock_shift;
  return open;
}

}  // namespace hearsay
