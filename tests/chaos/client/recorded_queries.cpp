// The questions that a recorded worker asks about others.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "client/recorded_worker.hpp"

namespace hearsay::chaos {
namespace {

Micros age_in_micros(const Claim& claim) {
  return claim.age == kUnknownAge ? 0 : claim.age / std::chrono::microseconds(1) + 1;
}

// `freshest_all` is asked once in this many times for every thousand workers.
constexpr std::size_t kAskAllOneIn = 8;

// After a question, its row must be fresh from the first of these until well after the second.
constexpr Micros kEarliestRepeat = kSecond;
constexpr Micros kLatestRepeat = 5 * kSecond;

// What a reliable `freshest` may lack, beyond its `feed_age`.
constexpr Micros kHoldersLag = 2 * kSecond;
// Short enough for the record to show life throughout.
constexpr Duration kExactPatience = std::chrono::milliseconds(100);

Micros as_of(Micros asked, const Coverage& coverage) {
  return asked - coverage.agent_age / std::chrono::microseconds(1);
}

bool is_ranked(const Ranking& ranking, auto Holder::*key, std::span<const WorkerId> excluded) {
  std::set<WorkerId> seen(excluded.begin(), excluded.end());
  return std::ranges::is_sorted(ranking, std::greater(), key) &&
         std::ranges::all_of(ranking, [&](const Holder& holder) {
           return seen.insert(holder.worker).second && holder.stamp.known() &&
                  holder.stamp.incarnation == ranking[0].stamp.incarnation;
         });
}

bool is_well_formed(const Freshest& answer, std::span<const WorkerId> excluded) {
  const Ranking& holders = answer.holders;
  const Ranking& readers = answer.readers;
  // The last reader holds its stamp, and wins a tie.
  const bool reader_counts =
      readers.empty() || (!holders.empty() && (holders[0].stamp > readers[0].stamp ||
                                               holders[0].worker == readers[0].worker));
  return reader_counts && is_ranked(holders, &Holder::stamp, excluded) &&
         is_ranked(readers, &Holder::send_count, excluded);
}

// Empty if the subject is not listed.
Presence entry_for(WorkerId subject, const Silent& answer) {
  const auto entry = std::ranges::lower_bound(answer.workers, subject, {}, &Presence::worker);
  return entry != answer.workers.end() && entry->worker == subject ? *entry : Presence{};
}

std::string spelt_out(const Ranking& ranking) {
  std::string text;
  for (const Holder& holder : ranking) {
    text += fmt::format(" {}@{}:{}#{}", holder.worker, holder.stamp.incarnation, holder.stamp.event,
                        holder.send_count);
  }
  return text;
}

}  // namespace

// What a worker is told becomes its own knowledge, and its next message must carry that.
void RecordedWorker::note_claim(const Claimed& claim) {
  if (!claim.stamp.known()) return;
  note(claim);
  last_learnt_ = {static_cast<WorkerId>(claim.subject), claim.stamp};
  if (const std::optional<Stamp> known = knows_of_member(last_learnt_.subject)) {
    note(Carried{worker_->id(), claim.subject, claim.stamp, *known});
  }
}

Claimed RecordedWorker::ask_row(Queries& asker, WorkerId holder, WorkerId subject, Query kind) {
  const Micros asked = wall_now();
  const Claim claim = asker.knows(holder, subject);
  const Micros answered = wall_now();
  if (kind == Query::knows && claim.age > std::chrono::microseconds(kEarliestRepeat))
    to_repeat_.push_back({&asker, holder, subject, answered});
  return {answered, kind, subject, claim.stamp, holder, claim.incarnation, 0, age_in_micros(claim),
          asked};
}

void RecordedWorker::repeat_questions() {
  while (!to_repeat_.empty() && to_repeat_.front().answered + kEarliestRepeat <= wall_now()) {
    const RowQuestion first = to_repeat_.front();
    to_repeat_.pop_front();
    Claimed claim = ask_row(*first.asker, first.holder, first.subject, Query::repeated);
    if (claim.answered > first.answered + kLatestRepeat) claim.query = Query::knows;
    first.asker == worker_.get() && claim.stamp.known() ? note_claim(claim) : note(claim);
  }
}

void RecordedWorker::ask_about(WorkerId subject) {
  const std::uint64_t draw = random_() % 4;
  if (draw == 0) return ask_freshest(subject);
  if (draw == 1) return ask_known_by(subject);
  note_claim(ask_row(*worker_, any_member(), subject, Query::knows));
}

void RecordedWorker::follow_next_row() {
  const auto next = std::ranges::upper_bound(ids_, worker_->id());
  const WorkerId holder = next != ids_.end() ? *next : ids_.front();
  note(ask_row(*worker_, holder, worker_->id(), Query::followed));
}

void RecordedWorker::note_rankings(const Freshest& answer, Micros time) {
  for (const auto& [query, ranking] :
       {std::pair(Query::reader, answer.readers), std::pair(Query::holder, answer.holders)}) {
    for (const Holder& holder : ranking) {
      note_claim({time, query, answer.subject, holder.stamp, holder.worker, holder.incarnation,
                  holder.send_count});
    }
  }
}

void RecordedWorker::note_best(const Freshest& answer, Micros asked, Micros answered, Micros age) {
  if (!answer.coverage.reliable_in_view) return;
  const Holder best = answer.holders.empty() ? Holder() : answer.holders[0];
  note(Claimed{answered, Query::best, answer.subject, best.stamp, best.worker, best.incarnation, 0,
               age, asked});
}

void RecordedWorker::ask_exactly(WorkerId subject) {
  const Micros asked = wall_now();
  const auto exact = worker_->freshest_exact(subject, Clock::now() + kExactPatience);
  const Micros answered = wall_now();
  if (!exact) return;
  note_rankings(exact->answer, answered);
  if (exact->unanswered.empty()) note_best(exact->answer, asked, answered, 0);
}

void RecordedWorker::ask_freshest(WorkerId subject) {
  std::vector<WorkerId> excluded(random_() % 2 * (random_() % 5));
  for (WorkerId& id : excluded) id = any_member();
  const FreshestOptions options{.exclude = excluded, .previous_incarnation = random_() % 4 == 0};
  const Incarnation current_before = worker_->presence(subject).incarnation;
  const Micros asked = wall_now();
  Freshest answer;
  if (random_() % (kAskAllOneIn * (1 + ids_.size() / 1000)) == 0) {
    give_back_all_freshest();
    const std::vector<Freshest>& all = all_freshest_ = worker_->freshest_all(options);
    const auto found = std::ranges::lower_bound(all, subject, {}, &Freshest::subject);
    if (found == all.end() || found->subject != subject) return;  // It has just been retired.
    answer = *found;
  } else {
    answer = worker_->freshest(subject, options);
  }
  const Micros time = wall_now();
  if (!answer.holders.empty()) {
    note(Dated{subject, answer.holders[0].stamp.incarnation,
               std::max(current_before, worker_->presence(subject).incarnation),
               options.previous_incarnation ? 1U : 0U});
  }
  const bool well_formed = is_well_formed(answer, excluded);
  note(Formed{Query::holder, subject, well_formed ? 1U : 0U});
  if (!well_formed) {
    fmt::print(stderr, "{} freshest({}) without [{}]: holders{}; readers{}\n", time, subject,
               fmt::join(excluded, ","), spelt_out(answer.holders), spelt_out(answer.readers));
  }
  note_rankings(answer, time);
  const Duration feed_age = answer.holders.empty() ? Duration() : answer.holders[0].feed_age;
  if (excluded.empty() && !options.previous_incarnation && feed_age != kUnknownAge)
    note_best(answer, asked, time, kHoldersLag + feed_age / std::chrono::microseconds(1));
  if (answer.coverage.reliable_in_view && !answer.holders.empty()) {
    const Holder& holder = answer.holders[random_() % answer.holders.size()];
    note(Named{as_of(asked, answer.coverage), time, holder.worker, holder.incarnation});
  }
}

void RecordedWorker::ask_known_by(WorkerId subject) {
  const std::array group{any_member(), any_member()};
  const KnownBy answer = worker_->known_by(group, subject);
  const Micros time = wall_now();
  const auto lags = [&](WorkerId id) { return std::ranges::count(answer.lagging, id) != 0; };
  const bool well_formed = answer.least <= answer.most && !std::ranges::all_of(group, lags) &&
                           std::ranges::any_of(group, lags) == (answer.least < answer.most);
  note(Formed{Query::known_by, subject, well_formed ? 1U : 0U});
  for (const WorkerId member : group) {
    note_claim({time, Query::known_by, subject, lags(member) ? answer.least : answer.most, member});
  }
}

void RecordedWorker::ask_observer(Observer& observer, WorkerId subject) {
  const Stamp newest = observer.knows(subject);
  note(Claimed{wall_now(), Query::unattributed, subject, newest});
  note(ask_row(observer, any_member(), subject, Query::knows));
}

// The agent may have stalled unseen between two polls that are far apart. Each new agent has its
// own time to catch up.
void RecordedWorker::note_coverage(Queries& asker, Micros asked, const Coverage& coverage) {
  const bool is_needless = !coverage.reliable &&
                           coverage.agent_age < std::chrono::milliseconds(50) &&
                           2 * coverage.machines_heard > coverage.machines;
  const bool follows_last = asked - std::exchange(polled_at_, asked) < 500 * kMillisecond;
  if (is_needless) {
    const std::int32_t agent = asker.status().pid;
    if (std::exchange(doubted_agent_, agent) != agent) doubted_since_ = 0;
  }
  doubted_since_ = !is_needless ? 0 : follows_last && doubted_since_ != 0 ? doubted_since_ : asked;
  note(Polled{asked, is_needless ? doubted_since_ : asked});
}

void RecordedWorker::ask_silent(Queries& asker, std::span<const WorkerId> subjects) {
  const Micros asked = wall_now();
  const Silent answer = asker.silent(std::chrono::microseconds(kSilence));
  const Micros answered = wall_now();
  note_coverage(asker, asked, answer.coverage);
  for (const WorkerId subject : subjects) {
    const Presence said = entry_for(subject, answer);
    // Blame rests on the subject's own agent, so it must be right even in an unreliable answer.
    const bool blames =
        said.cause == Cause::crashed || said.cause == Cause::closed || said.cause == Cause::stalled;
    if (!answer.coverage.reliable_in_view && !blames) continue;
    note(Judged{as_of(asked, answer.coverage), answered, subject, static_cast<Word>(said.cause),
                said.incarnation});
  }
}

void RecordedWorker::ask_unheard(std::span<const WorkerId> subjects) {
  const Micros asked = wall_now();
  const Silent answer = worker_->silent(std::chrono::microseconds(kSilence), Silence::state);
  const Micros answered = wall_now();
  if (!answer.coverage.reliable_in_view) return;
  for (const WorkerId subject : subjects) {
    const Duration listed_for = entry_for(subject, answer).unheard_for;
    note(Unheard{as_of(asked, answer.coverage), answered, subject,
                 static_cast<Micros>(listed_for / std::chrono::microseconds(1))});
  }
}

void RecordedWorker::read_changes(std::span<const WorkerId> subjects) {
  if (!watch_) watch_ = worker_->watch().value_or(nullptr);
  while (const std::optional<Change> change = watch_ ? watch_->try_next() : std::nullopt) {
    if (change->kind == Change::Kind::missed || change->incarnation == 0 ||
        !std::ranges::binary_search(subjects, change->worker)) {
      continue;
    }
    const Micros now = wall_now();
    note(Claimed{now, Query::unattributed, change->worker, {change->incarnation, 1}});
    if (change->kind == Change::Kind::went_silent) {
      const Micros then = now - change->age / std::chrono::microseconds(1);
      note(
          Judged{then, now, change->worker, static_cast<Word>(change->cause), change->incarnation});
    }
  }
}

}  // namespace hearsay::chaos
