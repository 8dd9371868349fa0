// Carries each machine's reports on its workers' rows down the tree of bulletins, and into every
// other machine's matrix. Any of them may be lost on the way.
#pragma once

#include "protocol/answers/row_repairs.hpp"
#include "protocol/answers/subscriptions.hpp"

namespace hearsay {

class RowReports {
 public:
  RowReports(Context& context, Matrix& matrix, Subscriptions& subscriptions,
             RowAllowance& allowance, RowRepairs& repairs)
      : context_(context),
        matrix_(matrix),
        subscriptions_(subscriptions),
        allowance_(allowance),
        repairs_(repairs),
        landmarks_(context) {}

  // Names it if it is a landmark. Returns what it costs each machine that reads it.
  double publish(RowReport report);
  [[nodiscard]] const Landmarks& landmarks() const { return landmarks_; }
  [[nodiscard]] RowAllowance& allowance() { return allowance_; }

  void on_report(Link& link, Reader& in);
  // Fills a matrix that was emptied.
  void restore();
  void tick();

 private:
  void start_head(std::uint64_t sequence, RowReport::Form form);
  std::size_t pass_on(MachineId origin, Bytes head, const Row* row, const Link* from);
  bool spend(RowReport::Form form, std::size_t bytes);
  void take_report(MachineId machine, RowReport::Form form, std::uint64_t landmark, const Row* row);
  void store(RowReport::Form form, std::span<const RowOwner> owners, std::uint64_t landmark,
             const Row* row);

  Context& context_;
  Matrix& matrix_;
  Subscriptions& subscriptions_;
  RowAllowance& allowance_;
  RowRepairs& repairs_;
  Landmarks landmarks_;
  std::uint64_t sequence_ = 0;
  Time inventory_at_ = 0;
  std::vector<RowOwner> owners_;
  Buffer head_;
  CodedRow coded_;
  std::uint64_t rows_passed_ = 0;
};

}  // namespace hearsay
