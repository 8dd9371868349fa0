// The part of `Inquiry` that looks for the holders which have no place in the tables.
#include "client/inquiry.hpp"

namespace hearsay {
namespace {

// A runner-up need not be the next best, and where all know the subject a full search is dear.
constexpr std::size_t kOutsidersCompared = 8;

}  // namespace

Inquiry::Cover Inquiry::read_excerpt(WorkerId subject, MachineId machine, Finds& finds) const {
  for (const Seqlock<Excerpt>& place : view_.header->excerpts) {
    const Excerpt excerpt = place.copy();
    if (excerpt.subject != subject || excerpt.machine != machine || excerpt.machine_epoch == 0 ||
        now_ - excerpt.as_of >= kMostLag) {
      continue;
    }
    Incarnation newest = 0;
    for (const auto& [stamp, incarnation, worker] : excerpt.entries) {
      if (!may_name(worker, incarnation, subject)) continue;
      newest = std::max(newest, stamp.incarnation);
      finds.offer(worker, incarnation, machine, stamp);
    }
    // If it is full of those that are left out, it says nothing of the rest.
    if (newest != 0 || excerpt.entries.back().incarnation == 0)
      return {excerpt.machine_epoch, newest};
  }
  return {};
}

// Asks for the rows that are getting old, and for excerpts in their stead.
Inquiry::Search Inquiry::search_matrix(WorkerId subject, Field& field, Machines machines) const {
  Finds finds(view_.vitals(subject).machine.load(), field.incarnation());
  Search search;
  std::array<std::optional<Cover>, Ranking::kCapacity> covers;
  std::vector<AskId> old;
  for (std::size_t p = 0; p < columns_; ++p) {
    const MachineId machine = view_.vitals(p).machine.load();
    const auto index =
        static_cast<std::size_t>(std::ranges::find(machines, machine) - machines.begin());
    if (!machines.empty() && index == machines.size()) continue;
    const Incarnation running = view_.vitals(p).running.load();
    if (!may_name(p, running, subject)) {
      search.is_recent &= p == subject || !is_unlisted(p, running);
      continue;
    }
    const auto worker = static_cast<WorkerId>(p);
    const Claim claim = view_.matrix_cell(p, subject, now_);
    const Duration age = claim.incarnation == running ? claim.age : kUnknownAge;
    search.newest = std::max(search.newest, claim.stamp.incarnation);
    if (claim.incarnation == running) finds.offer(worker, running, machine, claim.stamp);
    if (age < Duration(kMostLag / 2)) continue;
    if (!machines.empty()) {
      std::optional<Cover>& cover = covers.at(index);
      if (!cover) cover = read_excerpt(subject, machine, finds);
      search.newest = std::max(search.newest, cover->newest);
      if (cover->machine_epoch >= std::max(view_.column(p).life.load().machine_epoch, 1UL))
        continue;
    }
    old.push_back(worker);
    search.is_recent &= age < Duration(kMostLag);
  }
  finds.add_to(field);
  if (!want_rows_) return search;
  if (!old.empty()) want_rows_(old);
  if (std::ranges::any_of(covers, &std::optional<Cover>::has_value))
    want_rows_(std::array{kAskedForExcerpts + subject});
  return search;
}

// Adds holders that are neither on the subject's machine nor on the winner's.
void Inquiry::find_outsider(WorkerId subject, MachineId winners, Field& field) const {
  if (const std::size_t block = subject / kBlockCells;
      std::exchange(knowers_.block, block) != block) {
    knowers_.masks.clear();
    for (std::size_t p = 0; p < columns_; ++p) {
      if (const std::uint64_t mask = view_.known_cells(p, block); mask != 0)
        knowers_.masks.emplace_back(p, mask);
    }
  }
  const MachineId home = view_.vitals(subject).machine.load();
  Finds finds(home, field.incarnation());
  std::size_t found = 0;
  for (const auto& [p, mask] : knowers_.masks) {
    if ((mask & bit_of(subject)) == 0) continue;
    const MachineId machine = view_.vitals(p).machine.load();
    const Incarnation running = view_.vitals(p).running.load();
    if (machine == home || machine == winners || !may_name(p, running, subject)) continue;
    const Claim claim = view_.matrix_cell(p, subject, now_);
    if (claim.incarnation != running || claim.stamp.incarnation != field.incarnation()) continue;
    finds.offer(p, running, machine, claim.stamp);
    if (++found == kOutsidersCompared) break;
  }
  finds.add_to(field);
}

}  // namespace hearsay
