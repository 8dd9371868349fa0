#include "protocol/messages/outcomes/gaps.hpp"

namespace hearsay {
namespace {

std::uint32_t wrapped_ms(Time time) { return static_cast<std::uint32_t>(time / kMillisecond); }

}  // namespace

Gaps::Gaps(Context& context, const Mailbox& mailbox)
    : context_(context),
      mailbox_(mailbox),
      log_(mailbox.port->drops.log),
      table_(context, mailbox, mailbox.outcomes(Traffic::received)),
      taken_(log_.taken.load()) {}

std::uint64_t Gaps::look_at_ring() {
  const std::uint64_t end = log_.written.load(std::memory_order_acquire);
  taken_ = end - std::min<std::uint64_t>(end - taken_, mailbox_.gaps.size());
  return end;
}

std::optional<FateRange> Gaps::logged(std::uint64_t index) const {
  FateRange gap = mailbox_.gaps[index % mailbox_.gaps.size()];
  if (gap.fate != Fate::not_delivered) gap.fate = Fate::unknown;
  const bool is_needed =
      gap.peer < context_.columns && mailbox_.slot(gap.peer) != 0 &&
      gap.through > std::max(gap.after, mailbox_.contact(gap.peer).drops.forgotten.live());
  return is_needed ? std::optional(gap) : std::nullopt;
}

// A copy of the sender's machine may be further behind, and must not take these for delivered.
void Gaps::forget_through(WorkerId sender, Mark last) {
  const auto forgotten = mailbox_.contact(sender).drops.forgotten;
  if (last > forgotten.live()) forgotten.store(last);
  table_.remove_through(sender, last);
}

void Gaps::note_progress(WorkerId sender) {
  progress_at_.resize(context_.columns, wrapped_ms(context_.now));
  progress_at_[sender] = wrapped_ms(context_.now);
}

std::vector<FateRange> Gaps::after(WorkerId sender, Mark settled, std::size_t most) {
  std::vector<FateRange> found;
  bool has_learnt = false;
  const auto sort_out = [&](const FateRange& gap) {
    if (gap.through > settled) return found.push_back(gap);
    has_learnt = true;
  };
  for (const FateRange& gap : table_.of(sender)) {
    if (found.size() == most) break;
    sort_out(gap);
  }
  const std::uint64_t end = look_at_ring();
  for (std::uint64_t index = taken_; index != end; ++index) {
    if (const auto gap = logged(index); gap && gap->peer == sender) sort_out(*gap);
  }
  if (has_learnt) note_progress(sender);
  // The worker logs a gap only when it reads on, and its sender may never ask again by then.
  forget_through(sender, std::min(settled, mailbox_.contact(sender).accepted.live().mark));
  std::ranges::stable_sort(found, {}, &FateRange::after);
  found.resize(std::min(found.size(), most));
  return found;
}

bool Gaps::keep(const FateRange& gap) {
  const bool is_first = table_.count(gap.peer) == 0;
  if (!table_.add(gap)) return false;
  if (is_first) note_progress(gap.peer);
  return true;
}

// A sender hears of gaps by a status, asks for them, and shows by its next question that it has
// them. A cut or pause that ends within the timeout must cost it no outcome. But no wait helps one
// whose earlier message the stopped reader has yet to settle.
bool Gaps::is_learning(const FateRange& oldest, const Senders& senders) const {
  const WorkerId sender = oldest.peer;
  if (have_bystanders_waited() || sender >= progress_at_.size()) return false;
  const bool can_learn = senders.is_worth_waiting_for(sender) &&
                         mailbox_.contact(sender).confirmed.load() >= oldest.after;
  return (wrapped_ms(context_.now) - progress_at_[sender]) * kMillisecond <
         context_.tuning.residents.time_to_learn + 2 * senders.round_trip(sender) +
             (can_learn ? context_.fleet.settings.delivery_timeout.count() : 0);
}

void Gaps::merge_oldest(WorkerId sender) {
  if (table_.count(sender) > 1) return table_.merge_oldest(sender);
  ++context_.metrics.outcomes_merged;
  forget_through(sender, table_.of(sender).front().through);
}

// Frees up to `wanted` places, or gives up the gap that waits. Nobody loses a gap while it has less
// than an equal share. Returns false if the reader must wait.
bool Gaps::make_room(const FateRange& gap, std::size_t wanted, const Senders& senders) {
  const std::vector<WorkerId> peers = table_.peers();
  if (peers.empty()) {
    if (is_learning(gap, senders)) return false;
    ++context_.metrics.outcomes_merged;
    forget_through(gap.peer, gap.through);
    return true;
  }
  const std::size_t before = table_.size();
  const std::size_t share = before / peers.size();
  for (const WorkerId sender : peers) {
    if (is_learning(table_.of(sender).front(), senders)) continue;
    while (before - table_.size() < wanted && table_.count(sender) >= share) merge_oldest(sender);
  }
  return table_.size() != before;
}

// Call while the reader is stopped. A bystander has few gaps or none, so it waits for others' sake.
// The stops add up, since a sender that learns just often enough could otherwise cause any number.
void Gaps::time_bystanders(WorkerId culprit, const Senders& senders) {
  constexpr Time kLookGap = 4 * kTick;
  const Time elapsed = context_.now - looked_at_;
  if (elapsed < kLookGap) return;
  looked_at_ = context_.now;
  const std::size_t few = table_.size() / std::max<std::size_t>(table_.peers().size(), 1) / 2;
  const bool any_waits =
      std::ranges::any_of(std::views::iota(std::size_t{0}, context_.columns), [&](std::size_t id) {
        const auto sender = static_cast<WorkerId>(id);
        return sender != culprit && mailbox_.slot(sender) != 0 && table_.count(sender) <= few &&
               senders.is_held_up(sender);
      });
  const bool goes_on = any_waits && elapsed < context_.tuning.residents.time_to_learn;
  bystanders_held_for_ = goes_on ? bystanders_held_for_ + std::min(elapsed, 2 * kLookGap) : 0;
}

bool Gaps::advance(const Senders& senders) {
  const Time now = context_.now;
  const Time time_to_learn = context_.tuning.residents.time_to_learn;
  const std::uint64_t end = look_at_ring();
  // The other half is for the worker to go on with, and for its rejections.
  const std::size_t may_stay = mailbox_.gaps.size() / 2;
  while (taken_ != end) {
    const std::optional<FateRange> gap = logged(taken_);
    if (!gap || keep(*gap)) {
      ++taken_;
      continue;
    }
    if (end - taken_ <= may_stay) break;
    if (merge_at_ == kEndOfTime) merge_at_ = now + time_to_learn;
    time_bystanders(gap->peer, senders);
    if (have_bystanders_waited()) merge_at_ = now;
    if (now < std::max(merge_at_, context_.awake_since + time_to_learn)) break;
    if (!make_room(*gap, end - taken_ - may_stay, senders)) merge_at_ = now + kTick;
  }
  if (taken_ == end) merge_at_ = kEndOfTime;
  return log_.taken.exchange(taken_, std::memory_order_release) != taken_;
}

void Gaps::trim() {
  if (table_.size() == 0 && !has_logged()) progress_at_ = std::vector<std::uint32_t>();
}

}  // namespace hearsay
