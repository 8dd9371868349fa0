#include "check/history.hpp"

#include <algorithm>

namespace hearsay::chaos {
namespace {

std::span<const Life* const> lookup(const std::map<Word, std::vector<const Life*>>& lives,
                                    Word worker) {
  const auto found = lives.find(worker);
  if (found == lives.end()) return {};
  return found->second;
}

Micros start_of(const Life* life) { return life->summary.opening_at; }

}  // namespace

History::History(std::span<const Life> lives, Circumstances circumstances)
    : circumstances_(std::move(circumstances)), clocks_(lives, circumstances_.skew) {
  if (!lives.empty()) sample_ = lives.front().summary.sample;
  for (const Life& life : lives) {
    const LifeSummary& summary = life.summary;
    if (summary.sample != sample_) {
      throw std::runtime_error("the digests were made with different samples of channels");
    }
    disks_lost_.insert(disks_lost_.end(), life.disks_lost.begin(), life.disks_lost.end());
    if (summary.opening_at == 0) continue;
    (summary.incarnation != 0 ? opened_ : attempts_)[summary.worker].push_back(&life);
    if (summary.load_ended_at != 0 &&
        (load_ended_at_ == 0 || summary.load_ended_at < load_ended_at_)) {
      load_ended_at_ = summary.load_ended_at;
    }
  }
  note_reassignments(lives);
  for (auto& [worker, own] : opened_) {
    std::ranges::sort(own, {}, start_of);
    if (std::ranges::adjacent_find(own, {}, start_of) != own.end()) {
      throw std::runtime_error(fmt::format("a journal of worker {} was given twice", worker));
    }
  }
}

void History::note_reassignments(std::span<const Life> lives) {
  std::set<Word> machines;
  for (const Life& life : lives) machines.insert(life.summary.machine);
  for (const Life& life : lives) {
    for (const Reassigned& one : life.reassigned) {
      circumstances_.exempt_workers.insert(one.worker);
      if (one.retires == 0) continue;
      Micros& earliest = circumstances_.retired_at.try_emplace(one.worker, one.time).first->second;
      for (const Word machine : machines)
        earliest = std::min(earliest, clocks_.convert(one.time, one.machine, machine).from);
    }
  }
}

std::span<const Life* const> History::lives_of(Word worker) const {
  return lookup(opened_, worker);
}

std::span<const Life* const> History::attempts_of(Word worker) const {
  return lookup(attempts_, worker);
}

const Life* History::find(Word worker, Incarnation incarnation) const {
  for (const Life* life : lives_of(worker)) {
    if (life->summary.incarnation == incarnation) return life;
  }
  return nullptr;
}

bool History::lost(Word worker) const {
  const auto lives = lives_of(worker);
  if (lives.empty()) return !circumstances_.lost_machines.empty();
  return circumstances_.lost_machines.contains(lives.front()->summary.machine);
}

bool History::lost(Word worker, Incarnation incarnation) const {
  const auto lives = lives_of(worker);
  return lost(worker) && (lives.empty() || incarnation < lives.front()->summary.incarnation);
}

bool History::killed_opening(Word worker) const {
  return std::ranges::any_of(attempts_of(worker), [](const Life* life) {
    return life->summary.unfinished.call == Call::open;
  });
}

bool History::calm(Micros time, Word one, Word other) const {
  return in_last(circumstances_.calm, time, one, other);
}

bool History::sound(Micros time, Word one, Word other) const {
  return in_last(circumstances_.sound, time, one, other);
}

bool History::settled(Micros time) const {
  const Micros length = std::min(circumstances_.calm, kSecond);
  return length != 0 && load_ended_at_ != 0 && time + length >= load_ended_at_;
}

bool History::was_replaced(const Life& life, Micros time) const {
  const auto [first, end] = circumstances_.replaced.equal_range(life.summary.machine);
  return std::any_of(first, end, [&](const auto& entry) {
    return entry.second.from <= time && time <= entry.second.to;
  });
}

bool History::in_last(Micros length, Micros time, Word one, Word other) const {
  return length != 0 && load_ended_at_ != 0 && time + length >= load_ended_at_ &&
         !circumstances_.exempt_workers.contains(one) &&
         !circumstances_.exempt_workers.contains(other);
}

}  // namespace hearsay::chaos
