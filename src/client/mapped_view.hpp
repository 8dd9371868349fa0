// A client's read-only mapping of its machine's view.
#pragma once

#include <memory>

#include "client/permission.hpp"
#include "ipc/view.hpp"
#include "os/folders.hpp"
#include "os/mapping.hpp"

namespace hearsay {

// Where one machine's agent keeps its shared memory.
struct Site {
  os::RunFolder folder;
  std::optional<std::uint64_t> fleet_id;  // Unset: whichever fleet is found there first.
  std::string machine_name;
  Access access;

  static Site of(const Fleet& fleet, const MachineEntry& machine);
  // A `no_agent` error that reads "the agent of machine <name> <state>".
  [[nodiscard]] tl::unexpected<Error> no_agent(std::string_view state) const;
};

// Copies share the mapping, and each may be used by a different thread.
class MappedView {
 public:
  // Makes one attempt. Fails with `no_agent` unless the agent's process is up and its view is
  // ready, and otherwise with `incompatible` or `io`.
  static Result<MappedView> open(const Site& site);

  [[nodiscard]] const Site& site() const { return site_; }
  [[nodiscard]] View view() const { return view_; }
  [[nodiscard]] const std::shared_ptr<const os::Mapping>& mapping() const { return mapping_; }
  // The time as the view counts it: see `View::time_at`.
  [[nodiscard]] Time now() const;
  // The file of the desks, to write to. Fails with `no_agent` or `io`.
  [[nodiscard]] Result<os::Mapping> map_desks() const;
  void unmap_pages() const { mapping_->unmap_pages(); }

  // Whether the file was unlinked, so that no agent will write it again. It asks the kernel only
  // now and then, and only while the pulse is stale.
  [[nodiscard]] bool removed(Time now) {
    if (now >= next_look_) look(now);
    return removed_;
  }
  // Moves on to the view that has replaced a removed one, if there is one, and says if it did.
  bool follow(Time now);

 private:
  MappedView(Site site, os::Mapping mapping);
  void look(Time now);

  Site site_;
  std::shared_ptr<const os::Mapping> mapping_;
  View view_;
  Time next_look_ = 0;
  bool removed_ = false;
};

}  // namespace hearsay
