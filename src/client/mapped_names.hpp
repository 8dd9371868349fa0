// A client's read-only mapping of the names that its agent has in force.
#pragma once

#include "client/mapped_view.hpp"
#include "fleet/name_table.hpp"

namespace hearsay {

// Copies share the mapping, which never changes.
class MappedNames {
 public:
  // The table that the view's `fleet_digest` names. Fails with `no_agent` or `io`.
  static Result<MappedNames> open(const Site& site, std::uint64_t digest);

  [[nodiscard]] const NameTable* operator->() const { return table_.get(); }
  [[nodiscard]] const NameTable& operator*() const { return *table_; }
  [[nodiscard]] std::uint64_t digest() const { return digest_; }
  // "#<id>" if there is none.
  [[nodiscard]] std::string machine_name(MachineId id) const;

 private:
  std::shared_ptr<const os::Mapping> mapping_;
  std::shared_ptr<const NameTable> table_;
  std::uint64_t digest_ = 0;
};

// An agent that is up on this host.
struct LocalAgent {
  MappedView view;
  MappedNames names;

  // Fails as `MappedView::open` does.
  static Result<LocalAgent> open(const Site& site);
  static Result<LocalAgent> behind(const MappedView& view);
  // Moves on to those that are now in force. Fails likewise.
  Result<> follow_names();
  [[nodiscard]] std::string machine_name() const {
    return names.machine_name(static_cast<MachineId>(view.view().header->machine));
  }
};

// The `unknown_worker` error for that name.
tl::unexpected<Error> no_such_worker(std::string_view name, bool is_retired);

}  // namespace hearsay
