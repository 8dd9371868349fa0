#include "protocol/residents/room_grants.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"

namespace hearsay {
namespace {

constexpr Time kLeaseCheckGap = 10 * kMillisecond;
// In all. A small ring at the end of a long path needs several ringfuls under way.
constexpr std::size_t kMostAtRisk = 256 << 10;

std::uint64_t left_of(std::uint64_t whole, std::uint64_t used) {
  return whole - std::min(whole, used);
}

}  // namespace

std::optional<std::uint32_t> RoomGrants::room_of(WorkerId sender) const {
  const auto found = claims_.find(sender);
  if (found == claims_.end()) return std::nullopt;
  const Claim& claim = found->second;
  return std::max(claim.granted,
                  is_short_ && claim.request.next <= at_own_risk_ ? at_own_risk_ : 0);
}

// What the first in the queue needs is kept too, or small letters could starve a large one.
std::size_t RoomGrants::kept_from(WorkerId sender) const {
  if (const auto own = claims_.find(sender); own != claims_.end() && own->second.granted != 0)
    return 0;
  const bool others_wait = !waiting_.empty() && waiting_.front() != sender;
  return reserved_ + (others_wait ? claims_.at(waiting_.front()).request.next : 0);
}

void RoomGrants::set_granted(Claim& claim, std::size_t bytes) {
  reserved_ += bytes - claim.granted;
  claim.granted = static_cast<std::uint32_t>(bytes);
}

void RoomGrants::use(WorkerId sender, std::size_t bytes, Time now) {
  const auto found = claims_.find(sender);
  if (found == claims_.end()) return;
  Claim& claim = found->second;
  set_granted(claim, left_of(claim.granted, bytes));
  claim.used = static_cast<std::uint32_t>(std::min<std::size_t>(claim.used + bytes, 1 << 30));
  claim.active_at = now;
  claim.refusals = 0;
}

void RoomGrants::request(WorkerId sender, RoomRequest request, Time round_trip, Time now) {
  Claim& claim = claims_[sender];
  claim.request = request;
  claim.round_trip = round_trip;
  claim.active_at = now;
  // No message fits in what is left, and many such remains could add up to all the room.
  if (claim.granted < request.next) set_granted(claim, 0);
  if (!std::exchange(claim.waits, true)) waiting_.push_back(sender);
}

void RoomGrants::refuse(WorkerId sender, std::size_t letter, Time round_trip, Time now) {
  const auto bytes = static_cast<std::uint32_t>(letter);
  request(sender, {bytes, bytes}, round_trip, now);
  Claim& claim = claims_[sender];
  set_granted(claim, 0);
  at_own_risk_ /= 2;
  claim.refusals = static_cast<std::uint8_t>(std::min(claim.refusals + 1, 6));
}

// A sender that is gone must not keep its room. If it was only slow, its letters may be turned
// away, and its next lease is then longer.
void RoomGrants::end_leases(Time now) {
  std::size_t granted = 0;
  std::size_t waiting = 0;
  for (auto entry = claims_.begin(); entry != claims_.end();) {
    Claim& claim = entry->second;
    const Time lease = (tuning_.room_lease + 4 * claim.round_trip)
                       << std::max(claim.refusals - 1, 0);
    const bool ended = now - claim.active_at > lease;
    if (ended && claim.granted != 0) {
      set_granted(claim, 0);
      claim.request = {};
    }
    granted += claim.granted;
    waiting += claim.waits ? 1 : 0;
    entry = ended && !claim.waits ? claims_.erase(entry) : std::next(entry);
  }
  HEARSAY_ASSERT(granted == reserved_ && waiting == waiting_.size());
}

void RoomGrants::follow_reader(const QueueLevel& level, Time now) {
  const bool unwatched =
      now - std::exchange(followed_at_, now) > tuning_.room_lease + tuning_.keep_up_time;
  if (unwatched || level.queued < level.ring / 4 || level.read - kept_up_to_ >= level.ring) {
    kept_up_at_ = now;
    kept_up_to_ = level.read;
  }
  // A worker that is fast again works off its backlog, while senders get half of what it reads.
  const std::uint64_t beyond_ring = left_of(level.queued, level.ring / 2);
  const std::uint64_t progress = level.read - std::exchange(read_, level.read);
  backlog_ = !keeps_up(now) ? beyond_ring : std::min(left_of(backlog_, progress / 2), level.queued);
}

// How much more may be granted before messages would only wait in the queue.
std::size_t RoomGrants::headroom(const QueueLevel& level, const Claim& claim, Time now) const {
  if (keeps_up(now)) return left_of(level.ring / 8 * 7 + backlog_, level.queued + reserved_);
  // Sent any faster, they would fill the lanes and both agents' turns ahead of other messages.
  const auto in_a_round_trip = static_cast<std::size_t>(tuning_.backlog_bytes_per_second / 1000 *
                                                        claim.round_trip / kMillisecond);
  return left_of(std::max(in_a_round_trip, std::min<std::size_t>(level.ring, 128 << 10)),
                 reserved_);
}

// Returns whether it granted anything.
bool RoomGrants::top_up(Claim& claim, std::size_t target, const QueueLevel& level, Time now) {
  const std::size_t lacking = left_of(target, claim.granted);
  const std::size_t next = claim.request.next;
  const std::size_t room = left_of(level.room, reserved_);
  const std::size_t free = std::min(headroom(level, claim, now), room);
  // Waiting until a fair part is free keeps grants from growing ever smaller.
  const bool worthwhile =
      free >= std::min(lacking, level.ring / 32) || (reserved_ == 0 && free >= next);
  if (lacking == 0 || free == 0 || !worthwhile || next > std::min(room, level.largest))
    return false;
  // Letters of one channel tend to be of one size, and only whole ones can be sent.
  const std::size_t unit = std::max<std::size_t>(next, 1);
  const std::size_t whole = (claim.granted + std::min(lacking, free) + unit - 1) / unit * unit;
  set_granted(claim, std::min(whole, claim.granted + room));
  claim.active_at = now;
  return true;
}

void RoomGrants::serve(const QueueLevel& level, Time now, std::vector<WorkerId>& granted) {
  follow_reader(level, now);
  is_short_ = level.queued < level.ring / 4;
  if (now - leases_checked_at_ >= kLeaseCheckGap) {
    leases_checked_at_ = now;
    end_leases(now);
    const std::size_t sharers = std::max<std::size_t>(claims_.size(), 1);
    const std::size_t most =
        std::max<std::size_t>(ungranted_bytes(tuning_, level.ring), kMostAtRisk / sharers);
    at_own_risk_ =
        static_cast<std::uint32_t>(std::min(at_own_risk_ + level.ring / 32 / sharers + 1, most));
  }
  for (std::size_t turns = waiting_.size(); turns > 0; --turns) {
    const WorkerId sender = waiting_.front();
    Claim& claim = claims_[sender];
    // A new claim's share grows gradually, since others that began with it may not be heard yet.
    const auto share = [&](std::size_t sharers) {
      return std::min(level.ring / sharers, level.ring / 32 + claim.used);
    };
    const std::size_t due = std::max<std::size_t>(
        claim.request.next, std::min<std::size_t>(claim.request.all, share(waiting_.size())));
    // Room to spare is granted ahead of need, so that a steady stream never waits for it.
    const bool ample = waiting_.size() == 1 && level.queued < level.ring / 2;
    if (top_up(claim, std::max(due, ample ? share(claims_.size()) / 2 : 0), level, now)) {
      granted.push_back(sender);
    } else if (claim.granted == 0 && claim.request.next != 0) {
      return;
    }
    waiting_.pop_front();
    // A request comes with letters that the worker has yet to read. The rest follows when it has.
    claim.waits = claim.granted < due && waiting_.empty();
    if (claim.waits) waiting_.push_back(sender);
  }
}

void RoomGrants::clear() {
  claims_.clear();
  waiting_.clear();
  reserved_ = backlog_ = 0;
}

}  // namespace hearsay
