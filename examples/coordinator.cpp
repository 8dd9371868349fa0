// A snapshot coordinator: when a worker dies, it recovers that worker's last state.
//
//   example_coordinator fleet.toml w0
//
// It fetches what the worker published. If that is nothing, it asks the worker's first keeper, and
// the runner-up if that one does not answer. It calls a state lost only if nobody may have it.
#include <poll.h>

#include <algorithm>
#include <hearsay/worker.hpp>
#include <iostream>
#include <list>
#include <map>
#include <set>
#include <utility>

#include "state_protocol.hpp"

namespace {

using namespace std::chrono_literals;
using hearsay::Cause;
using hearsay::Clock;
using hearsay::Incarnation;
using hearsay::WorkerId;

// A crash is flagged at once, but the last states take up to this long to be held and claimed.
constexpr auto kKeepersKnownAfter = 500ms;
constexpr auto kAnswerTimeout = 500ms;
constexpr auto kGiveUpAfter = 10s;
constexpr const char* kMayBeStale = ", but a newer one may be out of reach";

struct Recovery {
  Clock::time_point began = Clock::now();
  Clock::time_point next_attempt = began + kKeepersKnownAfter;
  Clock::time_point last_hope = began;        // When somebody last may have had it.
  std::vector<WorkerId> unanswered;           // The keepers asked in this round.
  std::vector<WorkerId> without;              // Those that have said that they lack it.
  Clock::duration patience = kAnswerTimeout;  // For a fetch.
  bool is_unpublished = false;  // Only then can it be lost: machines that are away may come back.
  bool is_late = false;         // And has been called so.
  std::string told;             // The last answer, which was not the final one.
  std::string told_by_keeper;   // Likewise.
  std::uint64_t best_state = 0;
  // What `freshest` said as this round began.
  bool is_ranking_reliable = false;
  bool has_lost_reader = false;
  bool may_lack_keeper = false;  // One that was silent then, and may be back before the answer.
};

// Between two lives of a worker that were seen, others may have passed.
struct Gap {
  WorkerId subject = 0;
  Incarnation after = 0;
  Incarnation before = 0;
  std::set<Incarnation> found = {};
  Clock::time_point next_attempt = Clock::now();
  Clock::duration patience = kAnswerTimeout;
};

using Life = std::pair<WorkerId, Incarnation>;

class Coordinator {
 public:
  explicit Coordinator(hearsay::Worker& worker) : worker_(worker) {}

  // Compares every worker with what was last seen of it: at the start, and after missed changes.
  void look_at_all() {
    for (const hearsay::Member& member : worker_.members()) look_at(member.id);
  }

  void take_change(const hearsay::Change& change) {
    using Kind = hearsay::Change::Kind;
    if (change.kind == Kind::missed) {
      std::cout << "missed some changes: a short life that published nothing may go unseen"
                << std::endl;
      return look_at_all();
    }
    look_at(change.worker);
    const bool is_start = change.kind == Kind::started || change.kind == Kind::restarted;
    if (is_start && change.worker != worker_.id() &&
        change.incarnation < seen_[change.worker].incarnation) {
      recoveries_[{change.worker, change.incarnation}] = {};
    }
  }

  void look_at(WorkerId subject) {
    const hearsay::Presence now = worker_.presence(subject);
    if (subject == worker_.id()) return;
    const bool is_first_look = !seen_.contains(subject);
    Seen& seen = seen_[subject];
    if (now.incarnation == 0) return;
    if (seen.incarnation != now.incarnation) {
      // A supervisor may restart it before its death is ever seen.
      if (seen.incarnation != 0 && !has_ended(seen.cause))
        recoveries_[{subject, seen.incarnation}] = {};
      // Whole lives may have passed as well.
      if (!is_first_look) open_gap({subject, seen.incarnation, now.incarnation});
      seen = {.incarnation = now.incarnation};
    }
    // A worker that is only silent may run on, so what was recovered then is not its last state.
    const Cause before = std::exchange(seen.cause, now.cause);
    if (now.cause == Cause::none) {
      recoveries_.erase({subject, now.incarnation});
    } else if (now.cause != before && (now.cause != Cause::closed || before != Cause::none)) {
      recoveries_[{subject, now.incarnation}] = {};
    }
  }

  void take_answer(WorkerId keeper, const example::Note& note) {
    const auto found = recoveries_.find({note.subject, note.incarnation});
    if (found == recoveries_.end()) return;
    Recovery& recovery = found->second;
    if (note.kind == "have") {
      const bool is_first = !recovery.unanswered.empty() && recovery.unanswered[0] == keeper;
      recovery.unanswered.clear();
      const bool is_best = is_first && recovery.is_ranking_reliable;
      const bool is_newest = is_best && !recovery.has_lost_reader;
      recovery.best_state = std::max(recovery.best_state, note.state);
      if (note.state == recovery.best_state) {
        tell(note.subject, recovery.told_by_keeper,
             std::to_string(note.state) + " from " + name_of(keeper) +
                 (is_newest ? doubt_about(found->first) : kMayBeStale));
      }
      if (is_newest || (is_best && !recovery.may_lack_keeper)) recoveries_.erase(found);
    } else if (note.kind == "none") {
      std::erase(recovery.unanswered, keeper);
      recovery.without.push_back(keeper);
      recovery.next_attempt = Clock::now();
    }
  }

  void advance() {
    // A watch tells that a worker has gone silent, but not that the cause has since changed.
    for (const auto& [subject, seen] : seen_) {
      if (seen.cause != Cause::none && !has_ended(seen.cause)) look_at(subject);
    }
    gaps_.remove_if([&](Gap& gap) { return Clock::now() >= gap.next_attempt && search(gap); });
    for (auto entry = recoveries_.begin(); entry != recoveries_.end();) {
      auto& [life, recovery] = *entry;
      // When this machine is the one cut off, everyone looks dead and nobody can be asked.
      if (!worker_.coverage().reliable_in_view) recovery = {};
      const bool is_done = Clock::now() >= recovery.next_attempt && attempt(life, recovery);
      entry = is_done ? recoveries_.erase(entry) : std::next(entry);
    }
  }

 private:
  struct Seen {
    Incarnation incarnation = 0;
    Cause cause = Cause::none;
  };

  static bool has_ended(Cause cause) { return cause == Cause::crashed || cause == Cause::closed; }

  // Or 0 if none can be asked about.
  Incarnation life_before(WorkerId subject, Incarnation life) {
    return worker_.freshest(subject, {.incarnation = life}).earlier;
  }

  void open_gap(Gap gap) {
    for (Incarnation life = life_before(gap.subject, gap.before); life > gap.after;
         life = life_before(gap.subject, life)) {
      gap.found.insert(life);
      recoveries_[{gap.subject, life}] = {};
    }
    gaps_.push_back(std::move(gap));
  }

  // Only a fetch names a life that did nothing but publish, and that this machine never heard of.
  // Returns whether its list is final.
  bool search(Gap& gap) {
    const auto state = fetch_within(gap.patience, {gap.subject, 0});
    gap.next_attempt = Clock::now() + kAnswerTimeout;
    if (!state) return means_unpublished(state.error());
    for (const Incarnation life : state->incarnations) {
      if (gap.after < life && life < gap.before && gap.found.insert(life).second)
        recoveries_.try_emplace({gap.subject, life});
    }
    return !state->out_of_reach;
  }

  // A slow link gets more time at the next try.
  hearsay::Result<hearsay::State> fetch_within(Clock::duration& patience, const Life& life) {
    auto state = worker_.fetch(life.first, Clock::now() + patience, {.incarnation = life.second});
    if (!state && state.error().code == hearsay::Errc::timed_out)
      patience = std::min<Clock::duration>(2 * patience, kGiveUpAfter);
    return state;
  }

  static bool means_unpublished(const hearsay::Error& error) {
    return error.code == hearsay::Errc::empty || error.code == hearsay::Errc::unknown_worker;
  }

  // Returns whether the recovery is over.
  bool attempt(const Life& life, Recovery& recovery) {
    const bool is_final = fetch(life, recovery);
    recovery.next_attempt = Clock::now() + kAnswerTimeout;
    if (is_final || !recovery.told.empty()) return is_final;
    const bool has_keeper = ask_next_keeper(life, recovery);
    if (has_keeper || !recovery.is_unpublished || may_have_silent_keeper(life.first))
      recovery.last_hope = Clock::now();
    if (Clock::now() >= recovery.last_hope + kGiveUpAfter) {
      if (recovery.told_by_keeper.empty())
        std::cout << "lost the state of " << name_of(life.first) << std::endl;
      return true;
    }
    if (Clock::now() >= recovery.began + 2 * kGiveUpAfter && !std::exchange(recovery.is_late, true))
      std::cout << "still looking for the state of " << name_of(life.first) << std::endl;
    return false;
  }

  // `freshest` leaves silent keepers out, and they may come back.
  bool may_have_silent_keeper(WorkerId subject) const {
    return std::ranges::any_of(seen_, [&](const auto& entry) {
      const Cause cause = entry.second.cause;
      return entry.first != subject && (cause == Cause::stalled || cause == Cause::machine_unheard);
    });
  }

  bool is_over(const Life& life) {
    const Seen& seen = seen_[life.first];
    return seen.incarnation != life.second || has_ended(seen.cause);
  }

  std::string doubt_about(const Life& life) {
    return is_over(life) ? "" : ", but it may still be running";
  }

  // Naming the incarnation keeps a successor's first state from passing for the dead one's last.
  // Returns whether the answer is final.
  bool fetch(const Life& life, Recovery& recovery) {
    const auto state = fetch_within(recovery.patience, life);
    if (!state) {
      recovery.is_unpublished = means_unpublished(state.error());
      return recovery.is_unpublished && !recovery.told.empty();
    }
    recovery.is_unpublished = false;
    const bool is_newest = !state->newer.known() && !state->out_of_reach;
    const std::string answer = std::string(hearsay::as_text(state->bytes)) + " from its agents" +
                               (is_newest ? doubt_about(life) : kMayBeStale);
    tell(life.first, recovery.told, answer);
    return is_newest;
  }

  void tell(WorkerId subject, std::string& told, const std::string& answer) {
    if (std::exchange(told, answer) != answer)
      std::cout << "recovered " << name_of(subject) << " at state " << answer << std::endl;
  }

  // Returns whether one may still have it. Each round begins with the best again, since a question
  // or its answer can be lost.
  bool ask_next_keeper(const Life& life, Recovery& recovery) {
    const auto [subject, incarnation] = life;
    std::vector<WorkerId> passed_over = recovery.without;
    passed_over.insert(passed_over.end(), recovery.unanswered.begin(), recovery.unanswered.end());
    passed_over.push_back(worker_.id());
    const hearsay::Freshest found =
        worker_.freshest(subject, {.exclude = passed_over, .incarnation = incarnation});
    if (recovery.unanswered.empty()) {
      recovery.is_ranking_reliable = found.coverage.reliable;
      recovery.has_lost_reader = found.lost_reader.incarnation != 0;
      recovery.may_lack_keeper =
          may_have_silent_keeper(subject) ||
          (recovery.has_lost_reader &&
           !is_over({found.lost_reader.worker, found.lost_reader.incarnation}));
    }
    // A worker holds one state of each subject. So once it has the successor's, it is named only as
    // a reader of this life's messages.
    const bool is_reader_ahead =
        !found.readers.empty() &&
        (found.keepers.empty() || found.readers[0].send_count > found.keepers[0].send_count);
    const hearsay::Ranking& best = is_reader_ahead ? found.readers : found.keepers;
    if (best.empty())
      return !std::exchange(recovery.unanswered, {}).empty() && ask_next_keeper(life, recovery);

    const WorkerId keeper = best[0].worker;
    const std::string question = example::encode({"ask", subject, incarnation});
    recovery.unanswered.push_back(keeper);
    if (worker_.try_send(keeper, hearsay::as_bytes(question)))
      std::cout << "asking " << name_of(keeper) << " about " << name_of(subject) << std::endl;
    return true;
  }

  const std::string& name_of(WorkerId id) {
    if (!names_.contains(id)) {
      for (const hearsay::Member& member : worker_.members()) names_[member.id] = member.name;
    }
    return names_[id];
  }

  hearsay::Worker& worker_;
  std::map<WorkerId, std::string> names_;
  std::map<WorkerId, Seen> seen_;
  std::map<Life, Recovery> recoveries_;
  std::list<Gap> gaps_;
};

// Returns only on failure.
hearsay::Error coordinate(hearsay::Worker& worker) {
  const auto watch = worker.watch();
  if (!watch) return watch.error();
  Coordinator coordinator(worker);
  coordinator.look_at_all();
  std::cout << "watching " << worker.members().size() << " workers" << std::endl;

  // The worker's descriptor wakes the loop about every 100 ms, which is timer enough.
  std::array<pollfd, 2> sources{{{worker.fd(), POLLIN}, {(*watch)->fd(), POLLIN}}};
  for (;;) {
    poll(sources.data(), sources.size(), -1);
    while (const auto change = (*watch)->try_next()) coordinator.take_change(*change);
    auto message = worker.try_receive();
    for (; message; message = worker.try_receive()) {
      const auto note = example::decode(message->payload);
      if (note) coordinator.take_answer(message->sender, *note);
      const auto settled = note ? worker.confirm(message->id) : worker.reject(message->id);
      if (!settled) return settled.error();
    }
    if (!message.error().retryable()) return message.error();
    // A lost question shows as a missing answer.
    for (const hearsay::Outcome& outcome : worker.outcomes()) std::ignore = worker.dismiss(outcome);
    coordinator.advance();
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: " << argv[0] << " FLEET_FILE NAME\n";
    return 2;
  }
  const auto worker = hearsay::Worker::open({.fleet = argv[1], .name = argv[2]});
  std::cerr << (worker ? coordinate(**worker) : worker.error()).message() << '\n';
  return 1;
}
