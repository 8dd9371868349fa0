// What a recorded worker says of its work: confirming, rejecting and dismissing.
#include <algorithm>

#include "client/recorded_worker.hpp"

namespace hearsay::chaos {
namespace {

// One confirmed message in this many is then rejected, which must do nothing.
constexpr unsigned kLateRejectOneIn = 16;
// Far fewer than the smallest mailbox keeps. More could excuse a loss, as `earlier_outcomes_lost`.
constexpr std::size_t kMostLeftUndismissed = 4;

}  // namespace

// Those that were rejected are confirmed too, which must do nothing either.
Result<> RecordedWorker::confirm_all() {
  for (const auto& [source, id] : unconfirmed_) note(Confirming{id.sender, position_of(id)});
  std::vector<MessageId> ids = std::exchange(each_unconfirmed_, {});
  held_back_ = 0;
  rejected_.clear();
  if (confirm_ == Confirm::manual) {
    ids.clear();
    for (const auto& [source, id] : unconfirmed_) ids.push_back(id);
  }
  unconfirmed_.clear();
  if (confirm_ == Confirm::individual) std::ranges::shuffle(ids, random_);
  for (const MessageId& id : ids) {
    Result<> settled = worker_->confirm(id);
    if (settled && random_() % kLateRejectOneIn == 0) settled = worker_->reject(id);
    if (!settled) return settled;
  }
  return {};
}

Result<> RecordedWorker::confirm_all_but_one() {
  if (each_unconfirmed_.size() == held_back_) return confirm_all();
  const MessageId held =
      each_unconfirmed_[held_back_ + random_() % (each_unconfirmed_.size() - held_back_)];
  // One that is rejected holds nothing back.
  if (std::ranges::count(rejected_, held) != 0) return confirm_all();
  std::erase(each_unconfirmed_, held);
  decltype(unconfirmed_) later;
  later.swap(unconfirmed_);
  for (const auto& [source, id] : later) {
    if (id.sender != held.sender) unconfirmed_.emplace(source, id);
  }
  std::erase_if(later, [&](const auto& entry) { return entry.first.first != held.sender; });
  note(Confirming{held.sender, {held.incarnation, held.number - 1}});
  for (const MessageId& id : each_unconfirmed_) {
    if (id.sender == held.sender && id > held && std::ranges::count(rejected_, id) == 0)
      note(ConfirmingAlone{id.sender, position_of(id)});
  }
  Result<> result = confirm_all();
  unconfirmed_ = std::move(later);
  each_unconfirmed_.push_back(held);
  held_back_ = 1;
  return result;
}

Result<> RecordedWorker::reject(const MessageId& id) {
  note(Rejecting{id.sender, position_of(id)});
  rejected_.push_back(id);
  return worker_->reject(id);
}

Result<> RecordedWorker::reject_all() {
  for (const MessageId& id : each_unconfirmed_) note(Rejecting{id.sender, position_of(id)});
  rejected_ = each_unconfirmed_;
  // That frees those which were confirmed behind a held one.
  for (const auto& [source, id] : unconfirmed_) note(Confirming{id.sender, position_of(id)});
  return worker_->reject();
}

void RecordedWorker::dismiss_what_was_told() {
  for (const Outcome& failure : std::exchange(failures_in_hand_, {})) {
    if (undismissed_one_in_ != 0 && random_() % undismissed_one_in_ == 0 &&
        left_undismissed_++ < kMostLeftUndismissed) {
      continue;
    }
    note(Dismissing{told_of(failure), 0});
    if (worker_->dismiss(failure)) note(Dismissing{told_of(failure), 1});
  }
  if (!std::exchange(has_loss_in_hand_, false)) return;
  note(DismissingLoss{wall_now()});
  worker_->dismiss_lost_outcomes();
}

}  // namespace hearsay::chaos
