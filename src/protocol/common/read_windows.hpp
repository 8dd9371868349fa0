// The buffers into which spilled queues are read back. Where the memory plan has room for only one,
// queues take turns at it, in the order in which they asked.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

namespace hearsay {

class ReadWindows {
 public:
  // One queue's buffer, or its place in line.
  class Claim {
   public:
    explicit Claim(ReadWindows& all) : all_(all) {}
    Claim(const Claim&) = delete;
    ~Claim() { give_up(); }

    // False while it must wait. A holder goes to the back of the line for each read.
    bool take(bool is_shared) {
      if (is_shared && is_wanted()) give_up();
      if (is_held_) return true;
      std::vector<Claim*>& line = all_.line_;
      if (std::ranges::count(line, this) == 0) line.push_back(this);
      if (is_shared && (all_.held_ != 0 || line.front() != this)) return false;
      std::erase(line, this);
      ++all_.held_;
      return is_held_ = true;
    }
    [[nodiscard]] bool is_wanted() const {
      return is_held_ && (all_.held_ > 1 || !all_.line_.empty());
    }
    void give_up() {
      bytes = std::vector<std::byte>();
      std::erase(all_.line_, this);
      if (std::exchange(is_held_, false)) --all_.held_;
    }

    std::vector<std::byte> bytes;

   private:
    ReadWindows& all_;
    bool is_held_ = false;
  };

 private:
  std::size_t held_ = 0;
  std::vector<Claim*> line_;
};

}  // namespace hearsay
