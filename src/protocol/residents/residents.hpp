// The machine's residents, including those that have left but still have messages under way.
#pragma once

#include "protocol/residents/resident.hpp"

namespace hearsay {

class Residents {
 public:
  explicit Residents(Context& context) : context_(context) {}

  // Makes or takes over a mailbox for each worker that the fleet file puts here.
  Result<> follow_fleet();
  // Grows every mailbox, then the view, so that a worker never reaches past the end of either.
  Result<> grow(std::size_t columns);
  // Removes the mailboxes that nothing needs any more.
  void sweep();

  [[nodiscard]] Resident* find(std::size_t worker) const {
    return worker < by_id_.size() ? by_id_[worker] : nullptr;
  }
  [[nodiscard]] std::size_t size() const { return all_.size(); }
  [[nodiscard]] auto begin() const { return all_.begin(); }
  [[nodiscard]] auto end() const { return all_.end(); }

 private:
  Result<> admit(WorkerId worker);

  Context& context_;
  std::vector<std::unique_ptr<Resident>> all_;  // In order of id.
  std::vector<Resident*> by_id_;
};

}  // namespace hearsay
