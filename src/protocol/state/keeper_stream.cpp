#include "protocol/state/keeper_stream.hpp"

namespace hearsay {
namespace {

// What a bulletin of its own costs each machine, in claims.
constexpr double kBulletinCost = 4;
constexpr std::size_t kMostEarlyBytes = 2 << 10;

}  // namespace

KeeperStream::KeeperStream(Context& context, Repairs& repairs, OwnClaims& claims,
                           KeeperTables& tables)
    : context_(context),
      tuning_(context.tuning.state),
      repairs_(repairs),
      claims_(claims),
      tables_(tables),
      budget_(tuning_.claims_per_second, tuning_.claims_per_second / 4) {
  repairs.serve(Topic::keepers, *this);
}

Time KeeperStream::urgent_at() const {
  if (!claims_.has_urgent_news()) return kEndOfTime;
  const Time soonest = offered_at_ + context_.policy.claims.period(tuning_.hold_gap);
  return budget_.is_ample() ? soonest : std::max(soonest, share_earned_at_);
}

void KeeperStream::put_piece(std::uint64_t from, std::uint64_t to, Buffer& out) {
  out.varint(from);
  out.varint(to - from);
  out.append(piece_.bytes());
  piece_.clear();
}

void KeeperStream::put(bool with_lives, Buffer& out) {
  const Time now = context_.now;
  const std::uint64_t from = claims_.version();
  if (claims_.has_news()) offered_at_ = now;
  if (claims_.has_news() && (budget_.allows(now) || now >= share_earned_at_)) {
    claims_.put_news(piece_, tuning_.claims_at_once);
    const double cost = static_cast<double>(claims_.version() - from) + kBulletinCost;
    const auto machines = static_cast<double>(context_.fleet.machines.size());
    budget_.spend(cost);
    share_earned_at_ =
        now + static_cast<Time>(cost * machines / tuning_.claims_per_second * kSecond);
  }
  if (claims_.version() != (with_lives ? 0 : from)) put_piece(from, claims_.version(), out);
}

// Returns false if the edition is of an earlier agent than the one now followed.
bool KeeperStream::follow_agent(MachineId machine, const Edition& edition) {
  Origin& origin = entry_for(origins_, machine);
  if (edition.is_of_same_run(origin.agent)) return true;
  if (edition < origin.agent) return false;
  tables_.forget_copies(machine);
  origin = {.agent = edition};
  return true;
}

void KeeperStream::apply(MachineId machine, Time written_at, Reader& piece) {
  Origin& origin = origins_[machine];
  const Bytes whole = piece.rest();
  const auto from = piece.below<std::uint64_t>(std::uint64_t{1} << 55);
  const auto to = from + piece.below<std::uint64_t>(std::uint64_t{1} << 55);
  if (!piece.ok()) return;
  origin.head = std::max(origin.head, to);
  if (from > origin.version && from != to &&
      origin.early.size() + whole.size() <= kMostEarlyBytes) {
    origin.early.fixed(written_at);
    origin.early.varint(whole.size());
    origin.early.append(whole);
  }
  if (from != origin.version) return;
  while (!piece.empty()) {
    const KeeperClaim claim = OwnClaims::take(piece, machine, origin.agent.epoch, written_at);
    if (piece.ok() && context_.grow_to_hold(claim.subject) &&
        (claim.keeper == KeeperClaim::kAgent || context_.grow_to_hold(claim.keeper))) {
      tables_.place(machine, claim);
    }
  }
  if (piece.ok()) origin.version = to;
}

void KeeperStream::ask_if_behind(MachineId machine) {
  const Origin& origin = origins_[machine];
  if (origin.version < origin.head) repairs_.ask(machine, {Topic::keepers, 0, origin.version});
}

void KeeperStream::take(MachineId machine, const Edition& edition, Time written_at, Reader& in) {
  if ((in.empty() && machine >= origins_.size()) || !follow_agent(machine, edition) || in.empty())
    return;
  const std::uint64_t before = origins_[machine].version;
  apply(machine, written_at, in);
  if (const std::uint64_t taken = origins_[machine].version - before;
      taken != 0 && budget_.allows(context_.now)) {
    budget_.spend(static_cast<double>(taken) + kBulletinCost);
  }
  ask_if_behind(machine);
}

void KeeperStream::put_repair(const Ask& ask, const Session& /*session*/, Lane& lane) {
  const std::uint64_t from = std::min(ask.held, claims_.version());
  put_piece(from, claims_.put_since(from, piece_, tuning_.claims_at_once), lane.out);
}

void KeeperStream::take_repair(const Repair& repair, Lane& /*lane*/, Reader& in) {
  if (!follow_agent(repair.origin, repair.edition)) return;
  apply(repair.origin, repair.written_at, in);
  const Buffer early = std::move(origins_[repair.origin].early);
  for (Reader pieces(early.bytes()); !pieces.empty();) {
    const auto written_at = pieces.fixed<Time>();
    Reader piece(pieces.take(pieces.varint()));
    apply(repair.origin, written_at, piece);
  }
  ask_if_behind(repair.origin);
}

}  // namespace hearsay
