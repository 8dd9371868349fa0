// Gives the rings and desks of logs their memory, as far as the bounds have room.
#pragma once

#include "ipc/log_room.hpp"
#include "protocol/residents/residents.hpp"

namespace hearsay {

class LogAreas {
 public:
  LogAreas(Context& context, Residents& residents) : context_(context), residents_(residents) {}

  bool take(std::span<std::byte> area) {
    const bool is_planned = is_of_desk(area) && desks_ == 0 && rings_ != 0;
    if (!is_planned && context_.now < refuses_until_) return false;
    add(area);
    if ((is_planned || context_.plan.has_room_for_logs) && context_.host.allocate(area))
      return true;
    give_back(area);
    ++context_.metrics.log_room_refusals;
    // Planning is too dear to try in every turn.
    refuses_until_ = context_.now + 100 * kMillisecond;
    return false;
  }
  // Counts one that is allocated, or is about to be.
  void add(std::span<std::byte> area) {
    ++(is_of_desk(area) ? desks_ : rings_);
    replan();
  }
  void give_back(std::span<std::byte> area) {
    context_.host.release(area);
    --(is_of_desk(area) ? desks_ : rings_);
    replan();
    refuses_until_ = kLongAgo;
  }
  // Of the heap, in place of what was borrowed before. Only speed depends on it, so it must leave
  // room for several more rings.
  bool borrow(std::size_t bytes) {
    constexpr std::size_t kRingsSpared = 8;
    borrowed_ =
        bytes == 0 ? 0 : bytes + kRingsSpared * context_.tuning.logs.area_pages * kPageBytes;
    replan();
    const bool has_room = context_.plan.has_room_for_logs;
    borrowed_ = has_room ? bytes : 0;
    replan();
    return has_room;
  }

  LogRoom room;
  bool has_news = false;  // For the clients that wait.

 private:
  [[nodiscard]] bool is_of_desk(std::span<std::byte> area) const {
    return area.data() < room.ring_area(0).data();
  }
  // Rings leave room for one desk, or their workers could not read what they go on from.
  void replan() {
    context_.metrics.logs_open = rings_;
    context_.metrics.log_desks_used = desks_;
    context_.logs_in_use.note(rings_ != 0 ? (rings_ + 1) * room.area_bytes() : 0, context_.now);
    const std::size_t desks = std::max<std::size_t>(desks_, rings_ != 0 ? 1 : 0);
    residents_.plan_for_logs((rings_ + desks) * room.area_bytes() + borrowed_);
  }

  Context& context_;
  Residents& residents_;
  std::size_t rings_ = 0;
  std::size_t desks_ = 0;
  std::size_t borrowed_ = 0;
  Time refuses_until_ = kLongAgo;
};

}  // namespace hearsay
