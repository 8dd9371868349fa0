// Keeps the tables of names in the run folder.
//
// Clients open the file that the view's digest names, so they never see a fleet that is refused. A
// few changed entries are appended to the last table, which then gets a second name.
#pragma once

#include "fleet/amendment.hpp"
#include "os/descriptor.hpp"
#include "os/folders.hpp"

namespace hearsay::agent {

class NameFiles {
 public:
  explicit NameFiles(os::RunFolder folder) : folder_(std::move(folder)) {}

  // As `Host::publish_names`. The table that is `in_force` stays too.
  Result<> publish(const Fleet& fleet, std::uint64_t digest, const FleetNews& news,
                   std::uint64_t in_force);
  [[nodiscard]] std::optional<Fleet> read(std::uint64_t digest) const;

 private:
  void write_setup(const Fleet& fleet);
  bool append(std::uint64_t fleet_id, std::uint64_t digest, const FleetNews& news);
  Result<> write_whole(const Fleet& fleet, std::uint64_t digest, std::uint64_t in_force);

  os::RunFolder folder_;
  os::Descriptor file_;  // The last table, if it may be appended to.
  std::size_t size_ = 0;
  std::size_t room_ = 0;    // For entries. Every client that opens it must read all of those.
  std::uint64_t last_ = 0;  // The digests that name a file.
  std::uint64_t before_last_ = 0;
  std::optional<Fleet> setup_;  // As it was last written.
};

}  // namespace hearsay::agent
