// The fleet that an agent has in force, as it leaves it in its run folder. Clients search it in
// place, so its size costs them no time, and they need not understand the fleet file.
//
//   | header | machines, by id | workers, by id | the workers' indexes, by name | text | amendment
//   ... amendment: | header | machines, by id | workers, by id | text |
//
// The file only grows, so what a client has mapped never changes. Each text is padded to a multiple
// of eight bytes.
#pragma once

#include "fleet/amendment.hpp"

namespace hearsay {

// A view of bytes that must outlive it. Damaged bytes give wrong names, but no read outside them.
class NameTable {
 public:
  struct Text {
    std::uint32_t at = 0;  // From the start of the file.
    std::uint32_t length = 0;
  };
  struct Header {
    std::uint64_t fleet_id = 0;
    std::uint32_t machines = 0;
    std::uint32_t workers = 0;
    std::uint64_t digest = 0;  // Of the fleet as far as this part has it.
    std::uint64_t end = 0;     // Of this part.
  };
  struct Entry {
    enum Flag : std::uint16_t {
      kRetired = 1,
      kOptional = 2,
      kWitness = 4,
      kWrittenOff = 8,
      kShortLived = 16,
      kJoined = 32,
      kRemoved = 64,
      kDraining = 128,
      kMarked = 256,
      kNew = 512,
    };

    // Its name, and further lines: a machine's address, listen, metrics and zone, or a worker's
    // group.
    Text text;
    std::uint16_t id = 0;
    MachineId machine = 0;
    std::uint16_t reuses = 0;
    std::uint16_t low_lineage = 0;
    std::uint32_t edits = 0;
    std::uint16_t flags = 0;
    std::uint16_t high_lineage = 0;
    Moves moves = 0;

    [[nodiscard]] bool has(Flag flag) const { return (flags & flag) != 0; }
    [[nodiscard]] std::uint32_t lineage() const {
      return std::uint32_t{high_lineage} << 16 | low_lineage;
    }
    [[nodiscard]] bool retired() const { return has(kRetired); }
    [[nodiscard]] WorkerId public_id() const { return hearsay::public_id(id, reuses); }
  };
  static_assert(sizeof(Header) == 32 && sizeof(Entry) == 32);

  static constexpr Incarnation kSomeDrainer = UINT64_MAX;

  // The part that goes at that offset. At 0 it must have the whole fleet.
  static std::string format(std::uint64_t fleet_id, std::uint64_t digest, const FleetNews& fleet,
                            std::size_t offset = 0);
  // The latest fleet in them with that digest, if any is whole. They must be aligned to eight
  // bytes.
  static std::optional<NameTable> over(Bytes bytes, std::uint64_t digest);

  // The first with that id or a higher one, or null.
  [[nodiscard]] const Entry* machine_from(std::size_t id) const { return machines_.from(id); }
  [[nodiscard]] const Entry* worker_from(std::size_t id) const { return workers_.from(id); }
  [[nodiscard]] std::string_view name_of(const Entry& entry) const;
  // These two are empty if there is none.
  [[nodiscard]] std::string_view group_of(const Entry& worker) const;
  [[nodiscard]] std::string_view zone_of(MachineId id) const;

  // Null if there is none. Retired entries are found too.
  [[nodiscard]] const Entry* machine(MachineId id) const;
  [[nodiscard]] const Entry* worker(WorkerId id) const;
  [[nodiscard]] const Entry* worker(std::string_view name) const;

  // A copy of all of it, which gives the same table and digest again. It has no paths, settings or
  // `access`, and each drainer is `kSomeDrainer`.
  [[nodiscard]] Fleet fleet() const;

 private:
  struct Entries {
    [[nodiscard]] const Entry* from(std::size_t id) const;
    // Of those that were added to `amended` in the file's order, keeps the last for each id.
    void keep_latest();

    std::span<const Entry> first;
    std::vector<const Entry*> amended;  // In order of id.
  };

  [[nodiscard]] std::string_view read(Text text) const;

  std::string_view file_;
  std::uint64_t fleet_id_ = 0;
  Entries machines_;
  Entries workers_;
  std::span<const std::uint16_t> by_name_;  // Of the first workers.
};

}  // namespace hearsay
