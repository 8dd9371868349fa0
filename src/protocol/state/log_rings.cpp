#include "protocol/state/log_rings.hpp"

namespace hearsay {

void LogRings::open() {
  for (std::size_t index = 0; index < kLogRings; ++index) {
    const LogRing& shared = ring(index);
    if (shared.run.load() == 0) continue;
    // A worker may have written that word, and the area may then be a hole.
    if (!context_.host.allocate(areas_.room.ring_area(index))) continue;
    areas_.add(areas_.room.ring_area(index));
    grants_[index] = {.worker = static_cast<WorkerId>(shared.claim.load().worker),
                      .incarnation = shared.incarnation.load(),
                      .run = {shared.owner.load(), shared.run.load()},
                      .synced = std::min(shared.synced.load(), kPageLimit / 2),
                      .trouble = shared.trouble.load()};
  }
}

PageRange LogRings::unsynced(std::size_t index, const Grant& grant) const {
  const PageNumber written = ring(index).written.load(std::memory_order_acquire);
  const PageNumber most = grant.synced + (grant.has_failed() ? 0 : areas_.room.area_pages);
  return {grant.synced, std::clamp(written, grant.synced, most)};
}

std::vector<LogStore::OpenRun> LogRings::open_runs() const {
  std::vector<LogStore::OpenRun> runs;
  runs.reserve(grants_.size());
  for (const auto& [index, grant] : grants_) {
    const PageRange in_ring = unsynced(index, grant);
    runs.push_back({grant.run, {grant.wanted_from, in_ring.end}, in_ring, grant.is_refused});
  }
  return runs;
}

// One that is only evicted may still write to its ring.
const Resident* LogRings::open_resident(WorkerId worker) const {
  const Resident* resident = residents_.find(worker);
  const bool is_open = resident != nullptr && (resident->permit().phase == Phase::running ||
                                               context_.host.is_open(worker));
  return is_open ? resident : nullptr;
}

void LogRings::tell(std::size_t index, LogTrouble trouble) {
  if (const auto found = grants_.find(index); found != grants_.end()) {
    if (found->second.has_failed()) return;
    found->second.trouble = trouble;
  }
  areas_.has_news |= ring(index).trouble.exchange(trouble) != trouble;
}

void LogRings::grant(std::size_t index, const Resident& resident) {
  // The record may lack the entry that gave the column to this worker.
  const Owner owner = placement_.owner_of(resident.id);
  const WorkerEntry* listed = context_.fleet.worker(resident.id);
  const WorkerEntry* recorded = placement_.record().workers.find(resident.id);
  if (resident.permit().phase != Phase::running || listed == nullptr || recorded == nullptr ||
      owner_of(*listed) != owner_of(*recorded))
    return;
  if (context_.level < kLevel8) return tell(index, LogTrouble::too_early);
  if (!areas_.take(areas_.room.ring_area(index))) return tell(index, LogTrouble::no_memory);
  tell(index, LogTrouble::none);
  const Grant& made = grants_[index] = {.worker = resident.id,
                                        .incarnation = resident.permit().incarnation,
                                        .run = {owner, context_.random() | 1}};
  LogRing& shared = ring(index);
  shared.written.store(0);
  shared.synced.store(0);
  shared.owner.store(owner);
  shared.incarnation.store(made.incarnation);
  shared.run.store(made.run.run);
  areas_.has_news = true;
}

void LogRings::follow_heads(std::size_t index, Grant& grant) {
  const Store::Key key{grant.worker, grant.incarnation};
  const std::optional<LogGate::Failure> failure = logs_.gate.failure(key);
  if (failure == LogGate::Failure::lacking) tell(index, LogTrouble::pages_lost);
  // A new home may have room for the ring's pages, and none for the log that they go on from.
  if (failure == LogGate::Failure::unable)
    tell(index, logs_.store.is_full() ? LogTrouble::disk_full : LogTrouble::disk_fails);
  if (!logs_.gate.is_busy(key) && unsynced(index, grant).empty()) tell(index, LogTrouble::none);
  const Store::Version* version = store_.find(grant.worker, grant.incarnation);
  if (version == nullptr || !version->written_head) return;
  const std::vector<NamedPages>& runs = version->written_head->runs;
  if (!runs.empty() && runs.back().run == grant.run.run)
    grant.wanted_from = std::max(grant.wanted_from, runs.back().first);
}

// In this order, so that the next agent finishes what a crash cuts short.
void LogRings::end_claim(std::size_t index) {
  LogRing& shared = ring(index);
  shared.run.store(0);
  const std::span<std::byte> area = areas_.room.ring_area(index);
  grants_.erase(index) != 0 ? areas_.give_back(area) : context_.host.release(area);
  shared.trouble.store(LogTrouble::none);
  shared.claim.store({});
}

void LogRings::review() {
  for (std::size_t index = 0; index < kLogRings; ++index) {
    const auto found = grants_.find(index);
    if (found == grants_.end()) {
      const RingClaim claim = ring(index).claim.load();
      if (claim == RingClaim()) continue;
      const Resident* resident = open_resident(static_cast<WorkerId>(claim.worker));
      resident != nullptr&& claim == RingClaim::of(resident->id, resident->permit().incarnation)
          ? grant(index, *resident)
          : end_claim(index);
      continue;
    }
    Grant& one = found->second;
    follow_heads(index, one);
    const Resident* writer = open_resident(one.worker);
    if (one.is_writing || (writer != nullptr && writer->permit().incarnation == one.incarnation))
      continue;
    // Its last head may need these pages, until `Publications` gives that up.
    if (!publications_.may_have_untaken(one.worker, one.incarnation)) end_claim(index);
  }
}

void LogRings::write(std::size_t index, Grant& grant) {
  const PageRange range = unsynced(index, grant);
  if (range.empty() || grant.is_writing || context_.now < grant.retry_at) return;
  SharedStretch stretch = logs_.store.take_stretch(LogStore::Use::ring, grant.run, range);
  if (!stretch) return;
  while (!stretch->is_full()) {
    if (!stretch->add(areas_.room.ring_page(index, stretch->unfilled().first)))
      return tell(index, LogTrouble::ring_spoilt);
  }
  grant.is_writing = true;
  next_ = index + 1;
  const PageNumber end = stretch->range().end;
  logs_.store.write(std::move(stretch), [this, index, &grant, end](const Result<>& outcome) {
    grant.is_writing = false;
    grant.is_refused = !outcome;
    if (outcome) {
      ring(index).synced.store(grant.synced = end);
      areas_.has_news = true;
      return tell(index, LogTrouble::none);
    }
    grant.retry_at = context_.now + context_.tuning.state.disk_retry_gap;
    const Errc code = outcome.error().code;
    tell(index, code == Errc::no_room ? LogTrouble::disk_full
                : code == Errc::io    ? LogTrouble::disk_fails
                                      : LogTrouble::ring_spoilt);
  });
}

void LogRings::drain() {
  // Until the scan has ended, it is not known which pages count, and those must not be written.
  if (grants_.empty() || !store_.is_open()) return;
  const auto first = grants_.lower_bound(next_);
  for (auto one = first; one != grants_.end(); ++one) write(one->first, one->second);
  for (auto one = grants_.begin(); one != first; ++one) write(one->first, one->second);
}

}  // namespace hearsay
