// Reads JSON values one after another, however they are laid out: one to a line, indented, or as
// the elements of an array.
#pragma once

#include <array>
#include <istream>

#include "cli/json.hpp"

namespace hearsay::cli {

class JsonValues : private std::streambuf {
 public:
  enum class Fault : std::uint8_t { cut_short, too_long, not_json };

  // A value may take `most_bytes` of the input, and is refused soon after that.
  JsonValues(std::istream& in, std::size_t most_bytes);

  // The input's first bytes, until `find_next` is called.
  [[nodiscard]] std::string_view start() const { return {gptr(), egptr()}; }
  // Goes to the start of the next value. False if there is none.
  bool find_next();
  // Where that is, from 1.
  [[nodiscard]] std::size_t line() const { return line_; }
  tl::expected<Json, Fault> take();

 private:
  int_type underflow() override;
  void count_lines();

  std::istream& in_;
  const std::size_t most_bytes_;
  std::array<char, 4096> block_{};
  const char* counted_ = nullptr;  // `line_` has the line ends before this.
  char last_counted_ = 0;
  std::size_t line_ = 1;
  std::size_t value_bytes_ = 0;    // In the blocks after the one in which the value began.
  Fault fault_ = Fault::not_json;  // If the value does not parse.
};

}  // namespace hearsay::cli
