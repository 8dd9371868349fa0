#include "sim/churn/joiner.hpp"

#include "ipc/desks.hpp"

namespace hearsay::sim {

const WorkerEntry* Joiner::entry_here() const {
  const WorkerEntry* entry = computer->in_force().worker(name);
  const bool is_here = entry != nullptr && !entry->retired && entry->machine == computer->machine();
  return is_here ? entry : nullptr;
}

std::optional<Result<>> Joiner::apply(const ApplicationForm& form) {
  if (!computer->view() || !computer->state_file) return std::nullopt;
  if (application_ && board_ == computer->state_file && computer->now() < application_->until()) {
    std::optional<Result<>> ruling = application_->take_ruling();
    if (ruling) application_.reset();
    if (ruling && !*ruling) computer->timeline.trace("{}: {}", name, ruling->error().detail);
    return ruling;
  }
  board_ = computer->state_file;
  const Desks desks{board_->base(), computer->view()->header->geometry.state};
  application_ = Application::post(desks.header().applications, form, computer->now());
  computer->wake_agent();
  return std::nullopt;
}

void Joiner::end() {
  application_.reset();
  process_.reset();
  computer->wake_agent();
}

bool Joiner::take_seat() {
  using Wish = ApplicationForm::Wish;
  const WorkerEntry* entry = entry_here();
  if (process_ && (entry == nullptr || entry->public_id() != opens_as_)) {
    end();
    return false;
  }
  if (entry == nullptr) {
    apply({takes_over ? Wish::take_over : Wish::join, FixedText<64>(name)});
    return false;
  }
  application_.reset();
  if (!process_) {
    const Latch<Permit>* permit = computer->view() ? computer->view()->permit(entry->id) : nullptr;
    // As in `open`, which leaves the last owner's mailbox unlocked, so that it can go.
    if (permit == nullptr || !(permit->load().hosted || permit->load().is_held)) return false;
    if (computer->locks.contains(entry->id)) return false;
    process_ = std::make_unique<WorkerProcess>(*computer, entry->id, confirm_);
    opens_as_ = entry->public_id();
  }
  if (const auto file = computer->mailbox_files.find(entry->id);
      takes_over && file != computer->mailbox_files.end() && file->second->size() != 0)
    reinterpret_cast<MailboxHeader*>(file->second->base())->takes_over.store(entry->moves);
  return true;
}

bool Joiner::try_open() {
  if (!process_->try_open()) return false;
  if (process_->endpoint().public_id() != opens_as_) {
    end();
    return false;
  }
  takes_over = false;
  return true;
}

}  // namespace hearsay::sim
