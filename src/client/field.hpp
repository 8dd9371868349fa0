// The workers that an answer of `freshest` chooses among.
#pragma once

#include <span>
#include <utility>

#include "ipc/view.hpp"

namespace hearsay {

// A `Holding` that may be named. It has no defaults, so that a `Field` costs nothing to make.
struct Candidate {
  Incarnation incarnation;
  std::uint64_t event;
  std::uint64_t send_count;
  Time since;
  WorkerId worker;
  MachineId machine;
};

inline constexpr auto kKnowledge = [](const Candidate& one) {
  return __uint128_t{one.event} << 64 | one.send_count;
};
inline constexpr auto kReading = [](const Candidate& one) { return one.send_count; };

// The candidates for one incarnation of a subject, each worker once.
class Field {
 public:
  // A table's holders and readers, its lead's winners, a preview, a reader that was lost, and six
  // holders from each of three searches of the matrix.
  static constexpr std::size_t kCapacity = 31;
  using Order = std::array<const Candidate*, kCapacity>;

  void start(Incarnation subject_incarnation) {
    incarnation_ = subject_incarnation;
    count_ = 0;
    filter_ = 0;
  }
  void add(const Candidate& candidate) {
    // Few workers come twice, and the filter says so of most without a search.
    std::size_t place = count_;
    if (const std::uint64_t bit = bit_of(candidate.worker);
        (std::exchange(filter_, filter_ | bit) & bit) != 0) {
      for (std::size_t index = 0; index < count_; ++index)
        place = entries_[index].worker == candidate.worker ? index : place;
    }
    Candidate& entry = entries_[place];
    // A worker that restarts between two looks has not read what its predecessor did.
    if (place == count_ || entry.incarnation != candidate.incarnation) {
      entry = candidate;
      count_ += place == count_;
      return;
    }
    const std::uint64_t send_count = std::max(entry.send_count, candidate.send_count);
    if (candidate.event > entry.event) entry = candidate;
    entry.send_count = send_count;
  }

  [[nodiscard]] Incarnation incarnation() const { return incarnation_; }
  [[nodiscard]] std::size_t size() const { return count_; }
  [[nodiscard]] std::span<const Candidate> entries() const { return {entries_.data(), count_}; }
  // 0 if it is empty.
  [[nodiscard]] std::uint64_t most(std::uint64_t Candidate::*part) const {
    std::uint64_t most = 0;
    for (const Candidate& one : entries()) most = std::max(most, one.*part);
    return most;
  }

  // The highest key first, and among equals the first added. They were added nearly in that order.
  template <class Key>
  [[nodiscard]] Order order_by(Key key) const {
    Order order;
    for (std::size_t next = 0; next < count_; ++next) {
      std::size_t place = next;
      for (; place != 0 && key(entries_[next]) > key(*order[place - 1]); --place)
        order[place] = order[place - 1];
      order[place] = &entries_[next];
    }
    return order;
  }

  Duration least_age{};  // Of any of their feeds.

 private:
  Incarnation incarnation_ = 0;
  std::size_t count_ = 0;
  std::uint64_t filter_ = 0;
  std::array<Candidate, kCapacity> entries_;
};

// The best in `holders` that would outlive both `home` and the winner's machine, or their number.
inline std::size_t find_outside_holder(std::span<const Candidate* const> holders, MachineId home) {
  const auto outsider = std::ranges::find_if(holders, [&](const Candidate* one) {
    return one->machine != home && one->machine != holders[0]->machine;
  });
  return static_cast<std::size_t>(outsider - holders.begin());
}

}  // namespace hearsay
