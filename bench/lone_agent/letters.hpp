// The payloads that real and scripted workers send each other, and their checks.
#pragma once

#include "bench/load/payload.hpp"
#include "bench/lone_agent/options.hpp"
#include "os/clock.hpp"

namespace hearsay::lone {

class Letters {
 public:
  explicit Letters(const Options& options)
      : pool_({.seed = options.seed, .payload = kLongest}), workers_(options.workers()) {}

  // The third party whose stamp the message quotes.
  [[nodiscard]] WorkerId quoted(const MessageId& id) const {
    return static_cast<WorkerId>(bench::scramble(id.sender + (id.number << 16)) % workers_);
  }

  // Valid until the next call. `known` is what the sender knows of that third party.
  Bytes write(const MessageId& id, Stamp known, Random& random, Time intended) {
    const auto payload =
        std::span(bytes_).first(kShortest + random.below(kLongest - kShortest + 1));
    bench::write_stamp(payload, 0, known);
    pool_.fill(payload,
               bench::Header{.intended_units = (intended - kBegan) / bench::Header::kUnit.count(),
                             .number = static_cast<std::uint32_t>(id.number),
                             .sender = id.sender,
                             .stamp_count = 1},
               id.receiver);
    return payload;
  }

  // `known` is what the receiver now knows of it.
  [[nodiscard]] bool is_right(Bytes payload, const MessageId& id, Stamp known) const {
    return payload.size() >= kShortest && pool_.intact(payload, id) &&
           bench::read_stamp(payload, 0) <= known;
  }

  [[nodiscard]] static std::uint64_t waited_us(Bytes payload, Time now) {
    const auto header = bench::read_header(payload);
    return header ? std::max<Time>(now - kBegan - header->intended().count(), 0) / kMicrosecond : 0;
  }

 private:
  static inline const Time kBegan = os::now();  // Before any process is forked.
  static constexpr std::uint32_t kShortest = 32;
  static constexpr std::uint32_t kLongest = 440;

  bench::PayloadPool pool_;
  std::size_t workers_;
  std::array<std::byte, kLongest> bytes_{};
};

}  // namespace hearsay::lone
