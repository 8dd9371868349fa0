// All that the record's protocol asks of its agent. Tests provide it without any links or sessions.
#pragma once

#include "ipc/view.hpp"
#include "protocol/common/stores.hpp"
#include "protocol/record/encoding.hpp"
#include "protocol/tuning/record.hpp"

namespace hearsay::consensus {

// A word that has had no effect by then is sent again.
inline constexpr Time kRetryGap = 250 * kMillisecond;

class Surroundings {
 public:
  virtual ~Surroundings() = default;

  [[nodiscard]] virtual MachineId self() const = 0;
  [[nodiscard]] virtual const RecordTuning& tuning() const = 0;
  [[nodiscard]] virtual Time now() const = 0;
  virtual std::uint64_t random() = 0;
  virtual void warn(std::string_view line) = 0;

  // Both are as in `MachineContext`.
  [[nodiscard]] virtual std::span<const MachineId> first_listed() const { return {}; }
  [[nodiscard]] virtual bool is_joinable() const { return false; }
  // As in `BorrowedWitnesses`.
  [[nodiscard]] virtual const MachineList* borrowed_witnesses() const { return nullptr; }
  // The first entry is made from these two.
  [[nodiscard]] virtual const Fleet& file() const = 0;
  [[nodiscard]] virtual bool may_keep_strays(const MachineEntry& machine) const = 0;
  // Whether those in reach outweigh the rest of the machines that the record counts.
  [[nodiscard]] virtual bool hears_most() const { return true; }

  // The agent that a route leads to, if any. For this machine, nothing until it is ready.
  [[nodiscard]] virtual std::optional<Identity> in_reach(MachineId machine) const = 0;
  // Also to this machine itself. A word may replace an unsent one of its kind.
  virtual void send(MachineId machine, const Word& word) = 0;
  // It arrives in order, unless the link closes.
  virtual void tell(LinkId link, const Tidings& tidings) = 0;
  virtual void store(const StoreJob& job, Stores::Then then) = 0;
  // It lasts as long as the run folder.
  [[nodiscard]] virtual Latch<RecordInventory>& inventory() const = 0;
  // A life has ended without a boot.
  virtual void on_new_life() {}
};

}  // namespace hearsay::consensus
