// Makes up for row reports that were lost. Each machine lists its reports that still stand, and is
// asked in a session for any that someone lacks.
#pragma once

#include "protocol/answers/row_allowance.hpp"
#include "protocol/answers/row_wire.hpp"

namespace hearsay {

class RowRepairs {
 public:
  // A report that two inventories in turn find missing is asked for. By then a busy worker's has
  // been replaced.
  static constexpr Time kInventoryGap = 30 * kTick;

  RowRepairs(Context& context, Matrix& matrix, Sessions& sessions, RowAllowance& allowance)
      : context_(context), matrix_(matrix), sessions_(sessions), allowance_(allowance) {}

  // A report of this machine's. It stands until each of its owners is in a later one.
  void keep(RowReport report);
  [[nodiscard]] std::span<const RowReport> standing() const { return standing_; }
  void put_inventory(Buffer& out, std::uint64_t sequence) const;

  // Whether another machine's report is its newest so far. The next three calls are about that one.
  bool note_if_newest(MachineId machine, const Edition& edition);
  void note_stored(MachineId machine);
  void note_unknown_landmark(MachineId machine) { peers_[machine].lacks_landmark = true; }
  void take_inventory(MachineId machine, Reader& in);
  // The matrix was emptied.
  void forget_stored();

  void on_row_asks(Session& session, Reader& in);
  // Takes in a repair, or rows that went ahead of a message.
  void on_rows(Session& session, Lane& lane, Reader& in);
  // Returns whether anything was left for lack of room.
  bool fill(Session& session);
  // An ask is often what finds out that the other end has dropped an idle session.
  void on_reset(MachineId machine) { ask(machine); }

 private:
  using Sequences = std::vector<std::uint64_t>;

  struct Peer {
    Edition newest;
    Sequences held;     // Its reports that are in the matrix.
    Sequences missing;  // At its last inventory.
    Sequences wanted;   // Those of them that are to be asked for.
    // Whether it named a landmark that is not here: since its last inventory, and before that.
    bool lacks_landmark = false;
    bool lacked_landmark = false;
    bool must_ask = false;
    Sequences asked;  // By it, of this machine.
  };

  void ask(MachineId machine);

  Context& context_;
  Matrix& matrix_;
  Sessions& sessions_;
  RowAllowance& allowance_;
  std::vector<RowReport> standing_;
  std::vector<Peer> peers_;
  Budget ask_budget_{250, 50};
  Budget repair_budget_{256 << 10, 256 << 10};
  std::vector<RowOwner> owners_;
  Sequences listed_;
};

}  // namespace hearsay
