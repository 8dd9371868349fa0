// Before the first entry each machine goes by its own file. If another's writes off so many of that
// one's witnesses that no majority is left, it would wait for ever. So it borrows the other file's
// witnesses, as a copy of that file would give them. All else of that file comes with the entry.
#pragma once

#include "protocol/common/machine_context.hpp"
#include "protocol/epochs/witnesses.hpp"

namespace hearsay {

class BorrowedWitnesses {
 public:
  explicit BorrowedWitnesses(const MachineContext& context) : context_(context) {}

  // Null while the machine goes by its own file, and from the moment that it has a record.
  [[nodiscard]] const MachineList* all() const {
    return borrowed_.empty() || context_.founding ? nullptr : &borrowed_;
  }

  // Returns whether `all` or `put` has changed.
  bool update() {
    Marks best;
    MachineList borrowed;
    if (!context_.founding) {
      const Witnesses own(context_.fleet);
      best.witnesses = own.all();
      for (const MachineEntry& machine : context_.fleet.machines) {
        if (machine.written_off) best.written_off.insert(machine.id);
      }
      const auto is_left = [&](MachineId one) { return !heard_.written_off.contains(one); };
      if (follows(heard_, best)) {
        best = heard_;
        if (!own.are_most(is_left)) borrowed = heard_.witnesses;
      }
    }
    if (best.written_off.empty()) best = {};
    const bool has_changed = best != told_ || borrowed != borrowed_;
    told_ = std::move(best);
    borrowed_ = std::move(borrowed);
    return has_changed;
  }

  void put(Buffer& out) const {
    if (told_.written_off.empty()) return;
    put_record(out, Record::write_offs, [&] {
      put_machines(out, told_.written_off);
      put_machines(out, told_.witnesses);
    });
  }

  void take(Reader& in) {
    Marks marks;
    marks.written_off = take_machines(in);
    marks.witnesses = take_machines(in);
    if (in.ok() && !context_.founding && follows(marks, heard_)) heard_ = std::move(marks);
  }

 private:
  // Of one file.
  struct Marks {
    MachineList written_off;
    MachineList witnesses;
    friend bool operator==(const Marks&, const Marks&) = default;
  };

  // No write-off is taken back, so a later file has all of an earlier one's. And it is of use only
  // if this machine can reach its witnesses.
  [[nodiscard]] bool follows(const Marks& later, const Marks& earlier) const {
    const auto is_in_service = [&](MachineId id) {
      const MachineEntry* machine = context_.fleet.machine(id);
      return machine != nullptr && !machine->retired;
    };
    return later.written_off.size() > earlier.written_off.size() &&
           std::ranges::includes(later.written_off, earlier.written_off) &&
           !later.written_off.contains(context_.self) && !later.witnesses.empty() &&
           std::ranges::all_of(later.witnesses, is_in_service);
  }

  const MachineContext& context_;
  Marks heard_;
  Marks told_;  // The later of that and this machine's own.
  MachineList borrowed_;
};

}  // namespace hearsay
