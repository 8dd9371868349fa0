// The fleet that an agent has in force, as it leaves it in its run folder. Clients search it in
// place, so its size costs them no time, and they need not understand the fleet file.
//
//   | header | machines, by id | workers, by id | the workers' indexes, by name | text |
#pragma once

#include "fleet/fleet.hpp"

namespace hearsay {

// A view of bytes that must outlive it. Damaged bytes give wrong names, but no read outside them.
class NameTable {
 public:
  struct Text {
    std::uint32_t at = 0;
    std::uint32_t length = 0;
  };
  struct Header {
    std::uint64_t fleet_id = 0;
    std::uint32_t machines = 0;
    std::uint32_t workers = 0;
  };
  struct Entry {
    enum Flag : std::uint8_t {
      kRetired = 1,
      kOptional = 2,
      kWitness = 4,
      kWrittenOff = 8,
      kShortLived = 16,
      kJoined = 32,
      kRemoved = 64,
      kDraining = 128,
    };

    // Its name, and further lines: a machine's address, listen, metrics and zone, or a worker's
    // group.
    Text text;
    std::uint16_t id = 0;
    MachineId machine = 0;
    std::uint16_t moves = 0;
    std::uint16_t reuses = 0;
    std::uint32_t edits = 0;
    std::uint32_t flags = 0;

    [[nodiscard]] bool has(Flag flag) const { return (flags & flag) != 0; }
    [[nodiscard]] bool retired() const { return has(kRetired); }
    [[nodiscard]] WorkerId public_id() const { return hearsay::public_id(id, reuses); }
  };
  static_assert(sizeof(Header) == 16 && sizeof(Entry) == 24);

  static std::string format(const Fleet& fleet);
  // Nothing if they are cut short. They must be aligned to eight bytes.
  static std::optional<NameTable> over(Bytes bytes);

  [[nodiscard]] std::span<const Entry> machines() const { return machines_; }
  [[nodiscard]] std::span<const Entry> workers() const { return workers_; }
  [[nodiscard]] std::string_view name_of(const Entry& entry) const;
  // These two are empty if there is none.
  [[nodiscard]] std::string_view group_of(const Entry& worker) const;
  [[nodiscard]] std::string_view zone_of(MachineId id) const;

  // Null if there is none. Retired entries are found too.
  [[nodiscard]] const Entry* machine(MachineId id) const;
  [[nodiscard]] const Entry* worker(WorkerId id) const;
  [[nodiscard]] const Entry* worker(std::string_view name) const;

  // A copy of all of it. It has no paths, settings, `access` or drainers.
  [[nodiscard]] Fleet fleet() const;

 private:
  [[nodiscard]] std::string_view read(Text text) const;

  Header header_;
  std::span<const Entry> machines_;
  std::span<const Entry> workers_;
  std::span<const std::uint16_t> by_name_;
  std::string_view text_;
};

}  // namespace hearsay
