// Lets users who may write nothing name small ids to a process that must never wait for them.
#pragma once

#include <span>

#include "os/descriptor.hpp"

namespace hearsay::os {

// A folder with a name for each id, all of one empty file that is only for reading. To name an id
// is to open its door, which inotify reports. Whoever could write to any file there could fill its
// file system: see journal/rows-on-demand.md.
class AskDoors {
 public:
  // For the reader. Makes the folder if it is missing, open to all who can reach it.
  static Result<AskDoors> watch(const std::filesystem::path& folder);
  // Makes those of the doors from `first` up to `end` that are missing.
  [[nodiscard]] Result<> add(std::size_t first, std::size_t end) const;
  // The ids that were named and not yet taken, as many as fit. Returns their number.
  [[nodiscard]] std::size_t take(std::span<std::uint32_t> into) const;

  // For those who ask. On failure `errno` is kept.
  static Result<Descriptor> reach(const std::filesystem::path& folder);
  static void name(const Descriptor& folder, std::uint32_t id);

 private:
  AskDoors(std::filesystem::path folder, Descriptor events)
      : folder_(std::move(folder)), events_(std::move(events)) {}

  std::filesystem::path folder_;
  Descriptor events_;
};

}  // namespace hearsay::os
