// Carries each machine's reports on its workers' rows to every other machine's matrix.
//
// A report travels down the tree of bulletins, and may be lost. So each machine also lists its
// reports that still stand, and is asked in a session for any that someone lacks. In a small fleet,
// the rows that have changed also go ahead of messages, so the whole matrix travels with them.
#pragma once

#include "protocol/answers/edition.hpp"
#include "protocol/answers/landmarks.hpp"
#include "protocol/answers/matrix.hpp"
#include "protocol/answers/row_allowance.hpp"
#include "protocol/answers/subscriptions.hpp"
#include "protocol/common/budget.hpp"
#include "protocol/residents/residents.hpp"
#include "protocol/sessions/sessions.hpp"

namespace hearsay {

RowOwner owner_of(const Resident& resident);

// Each of the owners knows at least the row.
struct RowReport {
  enum class Form : std::uint8_t {
    inventory,
    no_row,
    row,
    landmark,
    passed_landmark,
    frontier,
    // A frontier that is older than the owners' last report, for machines with no room for that.
    floor
  };

  Form form = Form::no_row;
  std::vector<RowOwner> owners;
  SharedRow row;
  std::uint64_t landmark = 0;  // Its name, in the forms from `landmark` on.
  std::uint64_t sequence = 0;
};

class RowReports {
 public:
  RowReports(Context& context, const Residents& residents, Matrix& matrix, Sessions& sessions,
             Subscriptions& subscriptions)
      : context_(context),
        residents_(residents),
        matrix_(matrix),
        sessions_(sessions),
        subscriptions_(subscriptions),
        landmarks_(context) {}

  // Names it if it is a landmark. Returns what it costs each machine that reads it.
  double publish(RowReport report);
  [[nodiscard]] const Landmarks& landmarks() const { return landmarks_; }
  [[nodiscard]] RowAllowance& allowance() { return allowance_; }
  // How old the frontiers are that workers have lately passed, and when one last was.
  [[nodiscard]] Time passing_age() const { return passing_age_; }
  [[nodiscard]] Time passed_at() const { return passed_at_; }

  void on_report(Link& link, Reader& in);
  void on_rows(Session& session, Lane& lane, Reader& in);
  void on_row_asks(Session& session, Reader& in);
  // Call before each run of messages.
  void piggyback(Session& session, Lane& lane);
  // Returns whether anything was left for lack of room.
  bool fill(Session& session);
  void on_reset(MachineId machine);
  // Fills a matrix that was emptied.
  void restore();
  void tick();

 private:
  using Sequences = std::vector<std::uint64_t>;

  struct Peer {
    Edition newest;
    Sequences held;     // Its reports that are in the matrix.
    Sequences missing;  // At its last inventory.
    Sequences to_ask;
    Sequences asked;                             // By it, of this machine.
    std::array<std::uint64_t, 2> piggybacked{};  // The matrix's version, for each lane.
  };

  void start_head(std::uint64_t sequence, RowReport::Form form);
  void take_owners(Reader& in, std::uint64_t epoch);
  const Row* take_row(DifferenceReader& reader, Reader& in);
  std::size_t pass_on(MachineId origin, Bytes head, const Row* row, const Link* from);
  bool spend(RowReport::Form form, std::size_t bytes);
  void take_inventory(MachineId machine, Reader& in);
  void take_report(MachineId machine, RowReport::Form form, std::uint64_t landmark, const Row* row);
  const Landmark* note_landmark(RowReport::Form form, std::uint64_t name,
                                std::span<const RowOwner> owners, SharedRow row);
  void store(const RowReport& report);
  // Returns the size.
  std::size_t put_rows(Session& session, Lane& lane, std::uint64_t sequence,
                       std::span<const RowOwner> owners, const Row& row);

  Context& context_;
  const Residents& residents_;
  Matrix& matrix_;
  Sessions& sessions_;
  Subscriptions& subscriptions_;
  Landmarks landmarks_;
  std::vector<RowReport> standing_;  // Each resident is in the newest that was made for it.
  std::uint64_t sequence_ = 0;
  Time inventory_at_ = 0;
  Time passing_age_ = 0;
  Time passed_at_ = 0;
  std::vector<Peer> peers_;
  std::map<WorkerId, std::uint64_t> stored_versions_;  // Of residents' rows, for messages to carry.
  RowAllowance allowance_{context_};
  Budget ask_budget_{250, 50};
  Budget repair_budget_{256 << 10, 256 << 10};
  Budget piggyback_budget_{128 << 10, 512 << 10};
  std::vector<RowOwner> owners_;
  Sequences listed_;
  Buffer head_;
  CodedRow coded_;
  std::uint64_t rows_passed_ = 0;
  Row loaded_{context_.highs};
  const Row nothing_{context_.highs};
};

}  // namespace hearsay
