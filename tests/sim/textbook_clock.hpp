// The matrix clock as it is taught: every message carries its sender's whole matrix. It shares no
// code with the library.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

namespace hearsay::sim {

class TextbookClock {
 public:
  // `matrix[p][q]` is the newest event of q that p is known to know of.
  using Matrix = std::vector<std::vector<std::uint64_t>>;

  // A process, and the newest event known of it before and after.
  using Rise = std::array<std::uint64_t, 3>;

  TextbookClock(std::size_t self, std::size_t processes)
      : self_(self), matrix_(processes, std::vector<std::uint64_t>(processes)) {}

  [[nodiscard]] const Matrix& matrix() const { return matrix_; }
  [[nodiscard]] std::uint64_t knows(std::size_t q) const { return matrix_[self_][q]; }

  std::uint64_t event() { return ++matrix_[self_][self_]; }
  void learn(std::size_t q, std::uint64_t event) {
    matrix_[self_][q] = std::max(matrix_[self_][q], event);
  }

  // Returns the third parties about which the sender knew something newer.
  std::vector<Rise> merge(std::size_t sender, const Matrix& carried) {
    std::vector<Rise> news;
    for (std::size_t q = 0; q < matrix_.size(); ++q) {
      if (q != sender && q != self_ && carried[sender][q] > knows(q))
        news.push_back({q, knows(q), carried[sender][q]});
      learn(q, carried[sender][q]);
      for (std::size_t p = 0; p < matrix_.size(); ++p) {
        matrix_[p][q] = std::max(matrix_[p][q], carried[p][q]);
      }
    }
    return news;
  }

 private:
  std::size_t self_;
  Matrix matrix_;
};

}  // namespace hearsay::sim
