// A doorbell: wakes another process that polls its descriptor.
#pragma once

#include "os/descriptor.hpp"

namespace hearsay::os {

// A FIFO that each process opens for both reading and writing, as Linux allows. So either side may
// come and go: nothing is attached again, nothing blocks, and there is no SIGPIPE.
class Bell {
 public:
  // Makes the FIFO if it is missing.
  static Result<Bell> open(const std::filesystem::path& file);

  [[nodiscard]] int fd() const { return fifo_.get(); }
  void ring() const;
  void silence() const;
  // A ring that says something. Up to PIPE_BUF bytes go whole, or not at all if the FIFO is full.
  void ring(Bytes note) const;
  // Returns how many bytes of such notes were waiting and fitted.
  [[nodiscard]] std::size_t take(std::span<std::byte> into) const;

 private:
  explicit Bell(Descriptor fifo) : fifo_(std::move(fifo)) {}

  Descriptor fifo_;
};

}  // namespace hearsay::os
