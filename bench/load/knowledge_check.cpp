#include "bench/load/knowledge_check.hpp"

#include <fmt/format.h>

#include "bench/load/traffic.hpp"

namespace hearsay::bench {
namespace {

constexpr std::size_t kStampsInSample = 4;
// Most samples are of the first two kinds, which are cheap.
constexpr std::array kEvidenceTurns{Evidence::row, Evidence::of_receiver, Evidence::row,
                                    Evidence::of_receiver, Evidence::receivers_row};
constexpr std::uint64_t kFullSampleEvery = 4096;

std::string describe(Stamp stamp) { return fmt::format("{}:{}", stamp.incarnation, stamp.event); }

}  // namespace

KnowledgeCheck::KnowledgeCheck(Stage& stage, Endpoint& endpoint, WorkerId self)
    : stage_(stage),
      endpoint_(endpoint),
      self_(self),
      incarnation_(endpoint.knows(self).incarnation),
      whole_row_bytes_(stage.plan.payload ? SIZE_MAX : kLargePayload),
      offered_(scramble(self) % kFullSampleEvery) {}

void KnowledgeCheck::write_evidence(Header& header, std::span<std::byte> payload, WorkerId peer) {
  const std::size_t room = room_for_stamps(payload.size());
  if (!stage_.tracks || room == 0) return;
  const bool full = payload.size() >= whole_row_bytes_ || offered_ % kFullSampleEvery == 0;
  header.evidence = kEvidenceTurns[offered_ / kSampleEvery % kEvidenceTurns.size()];

  if (header.evidence == Evidence::receivers_row) {
    if (!full && room >= 2) {
      const Claim claim = endpoint_.knows(peer, subject(header, peer, 0));
      write_stamp(payload, 0, {claim.incarnation, 0});
      write_stamp(payload, 1, claim.stamp);
      header.stamp_count = 2;
      return;
    }
    header.evidence = Evidence::row;
  }
  const std::size_t count = std::min({room, stage_.plan.workers(), full ? room : kStampsInSample});
  for (std::size_t index = 0; index < count; ++index) {
    write_stamp(payload, index, endpoint_.knows(subject(header, peer, index)));
  }
  header.stamp_count = static_cast<std::uint16_t>(count);
}

void KnowledgeCheck::check(const Header& header, const Message& message) {
  stage_.board.slot(self_).books.stamps_checked += header.stamp_count;
  check_known(message.sender, message.sender, message.stamp);
  if (header.evidence == Evidence::receivers_row && header.stamp_count == 2) {
    check_claim(message.sender, subject(header, self_, 0),
                {read_stamp(message.payload, 0).incarnation, read_stamp(message.payload, 1)});
    return;
  }
  for (std::size_t index = 0; index < header.stamp_count; ++index) {
    const WorkerId about = subject(header, self_, index);
    if (about == self_) {
      check_reached(message.sender, read_stamp(message.payload, index));
    } else {
      check_known(message.sender, about, read_stamp(message.payload, index));
    }
  }
}

WorkerId KnowledgeCheck::subject(const Header& header, WorkerId receiver, std::size_t index) const {
  const std::uint64_t first =
      header.evidence == Evidence::of_receiver
          ? receiver
          : scramble(static_cast<std::uint64_t>(header.intended_units) + header.number) >> 1;
  return static_cast<WorkerId>((first + index) % stage_.plan.workers());
}

void KnowledgeCheck::check_known(WorkerId sender, WorkerId subject, Stamp stamp) {
  const Stamp mine = endpoint_.knows(subject);
  if (mine >= stamp) return;
  stage_.board.violation(
      Violation::knowledge,
      fmt::format("worker {} knows {} of worker {} after a message from worker {}, who knew {}",
                  self_, describe(mine), subject, sender, describe(stamp)));
}

void KnowledgeCheck::check_reached(WorkerId sender, Stamp stamp) {
  // The count of calls is a limit that owes nothing to what the library says of this worker.
  const Stamp reached = std::min(endpoint_.knows(self_), Stamp{incarnation_, most_events_});
  if (stamp <= reached) return;
  stage_.board.violation(Violation::overstated,
                         fmt::format("worker {} knew {} of worker {}, who has reached only {}",
                                     sender, describe(stamp), self_, describe(reached)));
}

void KnowledgeCheck::check_claim(WorkerId sender, WorkerId subject, const Claim& claim) {
  if (claim.incarnation < incarnation_) return;
  const Stamp mine = endpoint_.knows(subject);
  if (claim.incarnation == incarnation_ && claim.stamp <= mine) return;
  stage_.board.violation(
      Violation::overstated,
      fmt::format("worker {} was told that worker {} knew {} of worker {}, but it knows only {}",
                  sender, self_, describe(claim.stamp), subject, describe(mine)));
}

}  // namespace hearsay::bench
