// A doorbell: wakes another process that polls its descriptor.
#pragma once

#include <bitset>

#include "os/descriptor.hpp"

namespace hearsay::os {

// A FIFO that each process opens for both reading and writing, as Linux allows. So either side may
// come and go: nothing is attached again, nothing blocks, and there is no SIGPIPE.
class Bell {
 public:
  // Makes the FIFO if it is missing.
  static Result<Bell> open(const std::filesystem::path& file);

  [[nodiscard]] int fd() const { return fifo_.get(); }
  void ring(std::uint8_t tone = 0) const;
  void silence() const { std::ignore = take_rings(); }
  // The same, and says which tones were rung.
  [[nodiscard]] std::bitset<256> take_rings() const;

 private:
  explicit Bell(Descriptor fifo) : fifo_(std::move(fifo)) {}

  Descriptor fifo_;
};

}  // namespace hearsay::os
