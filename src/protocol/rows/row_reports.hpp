// Carries each machine's reports on its workers' rows down the tree of bulletins, and into every
// other machine's matrix. Any of them may be lost on the way, so an inventory now and then gives
// the versions of the rows that have not been reported lately.
#pragma once

#include "protocol/gossip/subscriptions.hpp"
#include "protocol/liveness/origin_clocks.hpp"
#include "protocol/rows/row_allowance.hpp"
#include "protocol/rows/row_wire.hpp"

namespace hearsay {

class RowReports {
 public:
  RowReports(Context& context, Matrix& matrix, Subscriptions& subscriptions,
             const OriginClocks& clocks)
      : context_(context),
        matrix_(matrix),
        subscriptions_(subscriptions),
        clocks_(clocks),
        allowance_(context),
        landmarks_(context) {}

  // Names it if it is a landmark. Returns what it costs each machine that reads it.
  double publish(RowReport report);
  // Each owner has the version that was last reported, and the last time that its row was that.
  void publish_inventory(std::span<const RowOwner> owners);
  [[nodiscard]] const Landmarks& landmarks() const { return landmarks_; }
  [[nodiscard]] RowAllowance& allowance() { return allowance_; }

  void on_report(Link& link, Reader& in);
  // The next worker, in turn, whose row was reported in a version that the matrix still lacks.
  std::optional<WorkerId> take_missed();

 private:
  struct Version {
    Incarnation incarnation = 0;
    std::uint64_t version = 0;
    auto operator<=>(const Version&) const = default;
  };
  struct Missed {
    Version version;
    Time ask_at = 0;
  };

  void start_head(RowReport::Form form, std::span<const RowOwner> owners);
  std::size_t pass_on(RowReport::Form form, MachineId origin, Bytes head, const Row* row,
                      const Link* from);
  bool is_new(MachineId machine, const Edition& edition);
  bool spend(RowReport::Form form, std::size_t bytes);
  void take_report(RowReport::Form form, std::uint64_t landmark, const Row* row);
  void miss_landmark(std::uint64_t name);
  void take_version(const RowOwner& owner, Time ask_at);
  void take_versions(std::span<const RowOwner> owners);
  void store(RowReport::Form form, std::span<const RowOwner> owners, std::uint64_t landmark,
             const Row* row);

  Context& context_;
  Matrix& matrix_;
  Subscriptions& subscriptions_;
  const OriginClocks& clocks_;
  RowAllowance allowance_;
  Landmarks landmarks_;
  std::uint64_t sequence_ = 0;
  std::vector<Edition> newest_;  // Of each machine's reports.
  std::map<WorkerId, Missed> missed_;
  std::array<std::pair<std::uint64_t, Time>, 8> missed_landmarks_{};  // When each was first named.
  WorkerId last_missed_ = 0;
  std::vector<RowOwner> owners_;
  Buffer head_;
};

}  // namespace hearsay
