// What a recorded worker holds, publishes and fetches.
#include <xxhash.h>

#include "client/recorded_worker.hpp"

namespace hearsay::chaos {
namespace {

// Snapshots of the watched workers are taken once in this many fetches.
constexpr std::uint64_t kSnapshotOneIn = 16;
// A recovery numbers the record's entries from here.
constexpr std::uint64_t kFirstRecoveredEntry = 1'000'000'000'000;

Word checksum_of(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

Fetched entry_for(const State& state, Micros asked) {
  return {asked,
          wall_now(),
          state.worker,
          state.stamp,
          checksum_of(state.bytes),
          state.newer,
          state.out_of_reach ? 1U : 0U};
}

}  // namespace

Result<> RecordedWorker::hold(WorkerId subject, Stamp stamp, bool is_boast) {
  note(HoldCalled{wall_now(), subject, stamp, is_boast ? 1U : 0U});
  Result<> held = worker_->hold(subject, stamp);
  if (held) note(HoldMade{wall_now(), subject});
  return held;
}

void RecordedWorker::ask_keepers(WorkerId subject) {
  const Micros asked = wall_now();
  const Freshest answer = worker_->freshest(subject);
  const Micros answered = wall_now();
  const bool in_order = std::ranges::is_sorted(answer.keepers, std::greater(), &Holder::stamp);
  note(Formed{Query::holder, subject, in_order ? 1U : 0U});
  for (const Holder& keeper : answer.keepers) {
    const Micros age = std::chrono::ceil<std::chrono::microseconds>(
                           std::min<Duration>(keeper.feed_age, std::chrono::hours(1)))
                           .count();
    note(KeeperNamed{subject, keeper.worker, keeper.incarnation, keeper.stamp, asked - age});
    note_claim({answered, Query::unattributed, subject, keeper.stamp});
  }
  if (answer.coverage.reliable)
    note(BestKept{asked, answered, subject,
                  answer.keepers.empty() ? Stamp{} : answer.keepers[0].stamp});
}

void RecordedWorker::look_for_copies() {
  if (!awaited_version_.known()) return;
  if (const auto saved = worker_->wait_for_copies(awaited_version_, {}); !saved) {
    // A version from before a recovery is never confirmed, so the next is awaited.
    if (saved.error().code == Errc::superseded &&
        worker_->status().metric("record_entry") > kFirstRecoveredEntry)
      awaited_version_ = {};
    return;
  }
  note(Copied{wall_now(), std::exchange(awaited_version_, {})});
  has_state_ = true;
}

bool RecordedWorker::resume() {
  if (has_resumed_) return true;
  if (!own_fetch_) {
    note(Resuming{0});
    own_fetch_began_ = wall_now();
    own_fetch_ =
        worker_->snapshot(kNever, {.workers = std::array{worker_->id()}}).value_or(nullptr);
    if (!own_fetch_) return false;
  }
  const Result<std::optional<State>> next = own_fetch_->next({});
  if (!next && next.error().code == Errc::timed_out) return false;
  own_fetch_.reset();
  if (!next) return false;
  const State& state = next->value();
  note(entry_for(state, own_fetch_began_));
  if (state.out_of_reach || state.newer.known()) return false;
  note(Resuming{1});
  has_state_ = state.stamp.known();
  return has_resumed_ = true;
}

Result<> RecordedWorker::publish(std::size_t bytes) {
  payload_.clear();
  while (payload_.size() < bytes) payload_.fixed(random_());
  payload_.truncate(bytes);
  note(Publishing{checksum_of(payload_.bytes())});
  note(Calling{Call::tick});
  const Result<Stamp> version = worker_->publish(payload_.bytes());
  if (version) {
    note_own_event(every_call_is_an_event_);
    note(Published{wall_now(), *version, checksum_of(payload_.bytes())});
    if (!awaited_version_.known()) awaited_version_ = *version;
  }
  note(Returned{version ? 0 : static_cast<Word>(version.error().code)});
  // The smallest memory bounds have no room for published state.
  if (!version && version.error().code == Errc::bad_config) return {};
  return version.map([](Stamp) {});
}

void RecordedWorker::advance_fetch(Queries& asker, std::span<const WorkerId> subjects) {
  if (!fetch_) {
    if (random_() % kSnapshotOneIn != 0)
      subjects = subjects.subspan(random_() % subjects.size(), 1);
    fetch_began_ = wall_now();
    fetch_ = asker.snapshot(kNever, {.workers = subjects}).value_or(nullptr);
  }
  while (fetch_) {
    const Result<std::optional<State>> next = fetch_->next({});
    if (!next && next.error().code == Errc::timed_out) return;
    if (!next || !*next) return fetch_.reset();
    const State& state = **next;
    note(entry_for(state, fetch_began_));
    // Only a version that is an event is learnt.
    if (&asker == worker_.get() && every_call_is_an_event_)
      note_claim({wall_now(), Query::unattributed, state.worker, state.stamp});
  }
}

}  // namespace hearsay::chaos
