#include "protocol/residents/room_grants.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"

namespace hearsay {
namespace {

constexpr Time kLeaseCheckGap = 10 * kMillisecond;
// A letter that was turned away may take this much longer than its lease to come again.
constexpr Time kRefusalRemembered = 60 * kSecond;
// What the pace has allowed is saved up for so long, since an idle agent looks only at its ticks.
constexpr Time kPaceSlack = 30 * kMillisecond;
// In all. A small ring at the end of a long path needs several ringfuls under way.
constexpr std::size_t kMostAtRisk = 256 << 10;
// A grant costs a status, and the run that uses it a row. With a letter or two in each, a receiver
// that thousands wait for would take in less than it did before it fell behind.
constexpr std::size_t kLeastShare = 8 << 10;
// Fewer senders' messages come in long runs, which cost the agent little beside their reading.
constexpr std::size_t kManySenders = 16;
// A reader may wait so long for a core.
constexpr Time kStillReading = 500 * kMillisecond;

std::uint64_t rest_of(std::uint64_t whole, std::uint64_t used) {
  return whole - std::min(whole, used);
}

// It visits every account, and a busy reader that has fallen behind has one for every sender.
Time gap_to_end_leases(std::size_t accounts) {
  return std::max(kLeaseCheckGap, static_cast<Time>(accounts) * 50 * kMicrosecond);
}

// Where the agent takes its time from the reader, a small ring is shared out in fewer parts.
std::size_t least_share(const QueueLevel& level) {
  return std::min(level.ring / (level.is_cpu_short ? 8 : 32), kLeastShare);
}

}  // namespace

std::optional<std::uint32_t> RoomGrants::room_of(WorkerId sender) const {
  const auto found = accounts_.find(sender);
  if (found == accounts_.end()) return std::nullopt;
  const Account& account = found->second;
  return std::max(account.granted,
                  is_short_ && account.request.next <= at_own_risk_ ? at_own_risk_ : 0);
}

// What the first in the queue needs is kept too, or small letters could starve a large one.
std::size_t RoomGrants::kept_from(WorkerId sender) const {
  if (const auto own = accounts_.find(sender); own != accounts_.end() && own->second.granted != 0)
    return 0;
  const bool others_wait = !waiting_.empty() && waiting_.front() != sender;
  return reserved_ + (others_wait ? accounts_.at(waiting_.front()).request.next : 0);
}

void RoomGrants::set_granted(Account& account, std::size_t bytes) {
  reserved_ += bytes - account.granted;
  account.granted = static_cast<std::uint32_t>(bytes);
}

void RoomGrants::use(WorkerId sender, std::size_t bytes, Time now) {
  const auto found = accounts_.find(sender);
  if (found == accounts_.end()) return;
  Account& account = found->second;
  set_granted(account, rest_of(account.granted, bytes));
  account.used = static_cast<std::uint32_t>(std::min<std::size_t>(account.used + bytes, 1 << 30));
  account.active_at = now;
  account.refusals = 0;
  account.has_lapsed = false;
}

void RoomGrants::request(WorkerId sender, RoomRequest request, Time round_trip, Time now) {
  Account& account = accounts_[sender];
  account.request = request;
  account.round_trip = round_trip;
  account.active_at = now;
  // No message fits in what is left, and many such remains could add up to all the room.
  if (account.granted < request.next) set_granted(account, 0);
  if (!std::exchange(account.waits, true)) waiting_.push_back(sender);
}

void RoomGrants::refuse(WorkerId sender, std::size_t letter, Time round_trip, Time now) {
  const auto bytes = static_cast<std::uint32_t>(letter);
  request(sender, {bytes, bytes}, round_trip, now);
  Account& account = accounts_[sender];
  set_granted(account, 0);
  at_own_risk_ /= 2;
  // A letter that came in time shows no need for a longer lease.
  if (std::exchange(account.has_lapsed, false) || account.refusals == 0)
    account.refusals = static_cast<std::uint8_t>(std::min(account.refusals + 1, 10));
}

// A sender that is gone must not keep its room. If it was only slow, its letters may be turned
// away, and its next lease is then twice as long. So its account must outlast the lease.
void RoomGrants::end_leases(Time now) {
  std::size_t granted = 0;
  std::size_t waiting = 0;
  for (auto entry = accounts_.begin(); entry != accounts_.end();) {
    Account& account = entry->second;
    const Time lease = (tuning_.room_lease + 4 * account.round_trip)
                       << std::max(account.refusals - 1, 0);
    const bool ended = now - account.active_at > lease;
    if (ended && account.granted != 0) {
      set_granted(account, 0);
      account.request = {};
      account.has_lapsed = true;
    }
    granted += account.granted;
    waiting += account.waits ? 1 : 0;
    const bool awaits_letter =
        account.refusals != 0 && now - account.active_at <= lease + kRefusalRemembered;
    entry = ended && !account.waits && !awaits_letter ? accounts_.erase(entry) : std::next(entry);
  }
  HEARSAY_ASSERT(granted == reserved_ && waiting == waiting_.size());
}

void RoomGrants::follow_reader(const QueueLevel& level, Time now) {
  const bool unwatched =
      now - std::exchange(followed_at_, now) > tuning_.room_lease + tuning_.keep_up_time;
  if (level.read != read_) read_at_ = now;
  const bool lacks_cpu = level.is_cpu_short && now - read_at_ < kStillReading;
  is_swamped_ = lacks_cpu && level.queued > level.ring;
  const bool sets_pace = lacks_cpu && accounts_.size() >= kManySenders;
  if (unwatched || sets_pace || level.queued < level.ring / 4 ||
      level.read - kept_up_to_ >= level.ring) {
    kept_up_at_ = now;
    kept_up_to_ = level.read;
  }
  // A worker that is fast again works off its backlog, while senders get half of what it reads.
  const std::uint64_t beyond_ring = rest_of(level.queued, level.ring / 2);
  const std::uint64_t progress = level.read - std::exchange(read_, level.read);
  backlog_ = !keeps_up(now) ? beyond_ring : std::min(rest_of(backlog_, progress / 2), level.queued);
  const std::uint64_t total = level.read + level.queued;
  const std::uint64_t grown = rest_of(total, std::exchange(arrived_, total));
  paced_until_ = std::max(paced_until_, now - kPaceSlack);
  if (!keeps_up(now))
    paced_until_ += static_cast<Time>(grown) * kSecond / tuning_.backlog_bytes_per_second;
}

// How much more may be granted before messages would only wait in the queue.
std::size_t RoomGrants::headroom(const QueueLevel& level, const Account& account, Time now) const {
  if (keeps_up(now)) return rest_of(level.ring / 8 * 7 + backlog_, level.queued + reserved_);
  // Sent any faster, they would fill the lanes and both agents' turns ahead of other messages.
  if (now < paced_until_) return 0;
  const auto in_a_round_trip = static_cast<std::size_t>(tuning_.backlog_bytes_per_second / 1000 *
                                                        account.round_trip / kMillisecond);
  return rest_of(std::max(in_a_round_trip, std::min<std::size_t>(level.ring, 128 << 10)),
                 reserved_);
}

// Returns whether it granted anything.
bool RoomGrants::top_up(Account& account, std::size_t target, const QueueLevel& level, Time now) {
  const std::size_t lacking = rest_of(target, account.granted);
  const std::size_t next = account.request.next;
  const std::size_t room = rest_of(level.room, reserved_);
  const std::size_t free = std::min(headroom(level, account, now), room);
  // Waiting until a fair part is free keeps grants from growing ever smaller.
  const bool worthwhile =
      free >= std::min(lacking, std::max(level.ring / 32, least_share(level))) ||
      (reserved_ == 0 && free >= next);
  if (lacking == 0 || free == 0 || !worthwhile || next > std::min(room, level.largest))
    return false;
  // Letters of one channel tend to be of one size, and only whole ones can be sent.
  const std::size_t unit = std::max<std::size_t>(next, 1);
  const std::size_t whole = (account.granted + std::min(lacking, free) + unit - 1) / unit * unit;
  set_granted(account, std::min(whole, account.granted + room));
  account.active_at = now;
  return true;
}

void RoomGrants::serve(const QueueLevel& level, Time now, std::vector<WorkerId>& granted) {
  follow_reader(level, now);
  is_short_ = level.queued < level.ring / 4;
  if (now - leases_checked_at_ >= kLeaseCheckGap) {
    const Time gap = gap_to_end_leases(accounts_.size());
    if (std::exchange(leases_checked_at_, now) / gap != now / gap) end_leases(now);
    const std::size_t sharers = std::max<std::size_t>(accounts_.size(), 1);
    const std::size_t most =
        std::max<std::size_t>(ungranted_bytes(tuning_, level.ring), kMostAtRisk / sharers);
    at_own_risk_ =
        static_cast<std::uint32_t>(std::min(at_own_risk_ + level.ring / 32 / sharers + 1, most));
  }
  for (std::size_t turns = waiting_.size(); turns > 0; --turns) {
    const WorkerId sender = waiting_.front();
    Account& account = accounts_[sender];
    // A new account's share grows gradually, since others that began with it may not be heard yet.
    const auto share = [&](std::size_t sharers) {
      return std::min(std::max(level.ring / sharers, least_share(level)),
                      level.ring / 32 + account.used);
    };
    const std::size_t due = std::max<std::size_t>(
        account.request.next, std::min<std::size_t>(account.request.all, share(waiting_.size())));
    // Room to spare is granted ahead of need, so that a steady stream never waits for it.
    const bool ample = waiting_.size() == 1 && level.queued < level.ring / 2;
    if (top_up(account, std::max(due, ample ? share(accounts_.size()) / 2 : 0), level, now)) {
      granted.push_back(sender);
    } else if (account.granted == 0 && account.request.next != 0) {
      return;
    }
    waiting_.pop_front();
    // A request comes with letters that the worker has yet to read. The rest follows when it has.
    account.waits = account.granted < due && waiting_.empty();
    if (account.waits) waiting_.push_back(sender);
  }
}

void RoomGrants::drop(const std::function<bool(WorkerId)>& is_gone,
                      std::vector<WorkerId>& dropped) {
  const std::size_t count = std::erase_if(accounts_, [&](const auto& entry) {
    if (!is_gone(entry.first)) return false;
    reserved_ -= entry.second.granted;
    dropped.push_back(entry.first);
    return true;
  });
  if (count != 0) std::erase_if(waiting_, [&](WorkerId one) { return !accounts_.contains(one); });
}

void RoomGrants::clear() {
  accounts_.clear();
  waiting_.clear();
  reserved_ = backlog_ = 0;
}

}  // namespace hearsay
