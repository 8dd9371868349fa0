#include "client/load.hpp"

#include <algorithm>
#include <set>
#include <thread>

namespace hearsay::chaos {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kLargestUsualPayload = 440;
constexpr std::size_t kLargePayload = 200'000;
constexpr std::size_t kLargeRequest = 16'000;
constexpr std::size_t kLargestState = 64 << 10;
// Above an `event_resolution` of 0, `hold` takes a stamp so far ahead for a published version.
constexpr std::uint64_t kBoast = 200;
constexpr Duration kChoreInterval = 25ms;
constexpr Duration kTimeOverFailure = 100ms;
constexpr unsigned kFlushOneIn = 20;
constexpr Duration kFlushPatience = 40ms;
constexpr Duration kExpiryPhase = 500ms;
constexpr Duration kMeanQuietSpell = 750ms;
// Longer than several of those in a row.
constexpr Duration kRequestPatience = 8s;
// Sends that a pause made later than this are skipped, so that waking is not a flood.
constexpr Duration kLongestCatchUp = 200ms;

Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

// One worker in a hundred has a weight of 15, each on its own machine, and nine have 3.
std::vector<double> reference_weights(const std::vector<Member>& members, std::uint64_t seed) {
  std::vector<std::size_t> order(members.size());
  std::iota(order.begin(), order.end(), 0);
  std::shuffle(order.begin(), order.end(), std::mt19937_64(seed));
  std::vector<double> weights(members.size(), 1);
  std::set<MachineId> hot_machines;
  std::size_t warm_left = members.size() * 9 / 100;
  for (const std::size_t index : order) {
    if (hot_machines.size() < std::max<std::size_t>(1, members.size() / 100) &&
        hot_machines.insert(members[index].machine).second) {
      weights[index] = 15;
    } else if (warm_left > 0) {
      --warm_left;
      weights[index] = 3;
    }
  }
  return weights;
}

class Load {
 public:
  Load(RecordedWorker& worker, Observer* observer, const LoadOptions& options, Confirm confirm)
      : worker_(worker),
        observer_(observer),
        options_(options),
        confirm_(confirm),
        random_(worker.worker().incarnation() + worker.worker().id()) {
    follow_members();
    worker.leave_undismissed(options.undismissed_one_in);
    if (options.request_one_in != 0) worker.expect_requests();
  }

  Result<> run(const Requests& requests) {
    const auto until =
        options_.until > 0 ? static_cast<Micros>(options_.until * kSecond) : ~Micros{};
    while (requests.end_load == 0 && wall_now() < until) {
      if (requests.retire != 0) worker_.retire_at_close();
      if (requests.leave != 0) return leave();
      if (auto staled = let_messages_go_stale(Clock::now()); !staled) return staled;
      if (auto stepped = step(true); !stepped) return stepped;
    }
    const Micros ended = std::min(until, wall_now());
    worker_.note(LoadEnded{ended});
    while (wall_now() < ended + static_cast<Micros>(options_.linger * kSecond)) {
      if (auto stepped = step(false); !stepped) return stepped;
    }
    return close(2s);
  }

 private:
  bool one_in(unsigned odds) { return odds != 0 && random_() % odds == 0; }

  Duration exponential(double mean_seconds) {
    return from_seconds(std::min(1e6, std::exponential_distribution()(random_) * mean_seconds));
  }

  static bool due(Deadline& next, Duration interval, Deadline now) {
    if (now < next) return false;
    next = now + interval;
    return true;
  }

  // Refusals and time-outs are part of the record, not failures of the client.
  template <class T>
  static Result<> unless_expected(const Result<T>& result) {
    if (result || result.error().retryable() || result.error().code == Errc::unknown_worker ||
        result.error().code == Errc::undelivered) {
      return {};
    }
    return tl::unexpected(result.error());
  }

  void follow_members() {
    const std::vector<Member>& members = worker_.members();
    if (std::ranges::equal(members, ids_, {}, &Member::id)) return;
    ids_.clear();
    for (const Member& member : members) ids_.push_back(member.id);
    std::vector<double> weights = reference_weights(members, options_.seed);
    if (options_.receivers != 0)
      weights.resize(std::ranges::lower_bound(ids_, options_.receivers) - ids_.begin());
    by_weight_ = {weights.begin(), weights.end()};
    std::mt19937_64 own(options_.seed + worker_.worker().id());
    peers_.resize(options_.peers);
    for (WorkerId& peer : peers_) peer = ids_[by_weight_(own)];

    if (stride_ == 0)
      stride_ = std::max<std::size_t>(1, ids_.size() / std::max(1U, options_.columns));
    watched_.clear();
    std::ranges::copy_if(ids_, std::back_inserter(watched_),
                         [&](WorkerId id) { return (id + options_.seed) % stride_ == 0; });
  }

  Result<> chores(Deadline now, bool sending) {
    worker_.note(Alive{wall_now(), now >= quiet_until_ ? 1U : 0U});
    if (now >= next_outcomes_) {
      const auto failed = [](const Outcome& outcome) { return outcome.fate != Fate::delivered; };
      // So that a kill often finds it with word of a failure in hand.
      if (std::ranges::any_of(worker_.outcomes(), failed)) next_outcomes_ = now + kTimeOverFailure;
    }
    // Listing the members takes time in proportion to their number.
    if (due(next_members_, std::max<Duration>(500ms, ids_.size() * 1ms), now)) {
      worker_.refresh_members();
      follow_members();
    }
    if (due(next_row_, options_.row_ms * 1ms, now)) worker_.read_row(watched_);
    if (options_.follow != 0) worker_.follow_next_row();
    worker_.repeat_questions();
    if (due(next_silent_, options_.silent_ms * 1ms, now)) {
      worker_.ask_silent(worker_.worker(), watched_);
      worker_.ask_unheard(watched_);
      if (observer_ != nullptr) worker_.ask_silent(*observer_, watched_);
      worker_.read_changes(watched_);
    }
    // A `flush` takes failures off what `close` must report, so only some workers call it.
    if (worker_.worker().id() % 4 == 1 && one_in(kFlushOneIn)) {
      if (auto flushed = unless_expected(worker_.flush(now + kFlushPatience)); !flushed)
        return flushed;
    }
    if (sending && now > quiet_until_ &&
        std::bernoulli_distribution(options_.quiet_share /
                                    (kMeanQuietSpell / kChoreInterval))(random_)) {
      quiet_until_ = now + random_() % (2 * kMeanQuietSpell.count()) * 1ns;
    }
    if (confirm_ == Confirm::individual) return worker_.confirm_all_but_one();
    return confirm_ == Confirm::manual ? worker_.confirm_all() : Result<>();
  }

  [[nodiscard]] bool is_watched(WorkerId id) const {
    return std::ranges::binary_search(watched_, id);
  }

  // A worker that goes on publishing hides a loss, so some leave their first version standing.
  bool may_publish() {
    const WorkerId id = worker_.worker().id();
    if (options_.resume == 0) return is_watched(id);
    const bool settles = options_.settled_one_in != 0 && id % options_.settled_one_in == 0;
    return worker_.resume() && !(settles && worker_.has_state());
  }

  Result<> keep_state(Deadline now, WorkerId subject) {
    worker_.ask_keepers(subject);
    worker_.advance_fetch(
        observer_ != nullptr ? static_cast<Queries&>(*observer_) : worker_.worker(), watched_);
    worker_.look_for_copies();
    if (!may_publish() || !due(next_version_, options_.publish_ms * 1ms, now)) return {};
    return unless_expected(worker_.publish(one_in(8) ? kLargestState : random_() % 8192));
  }

  Result<> handle(const Result<Message>& message) {
    if (message && one_in(options_.reject_one_in))
      return one_in(4) ? worker_.reject_all() : worker_.reject(message->id);
    if (!message || !one_in(options_.hold_one_in) || !is_watched(message->sender) ||
        message->sender == worker_.worker().id()) {
      return unless_expected(message);
    }
    if (one_in(options_.boast_one_in)) {
      const Stamp later{message->stamp.incarnation, message->stamp.event + kBoast};
      return unless_expected(worker_.hold(message->sender, later, true));
    }
    return unless_expected(worker_.hold(message->sender, one_in(8) ? Stamp{} : message->stamp));
  }

  // Sends expire in long phases, so that a channel's outcomes do not change at every message.
  Result<> let_messages_go_stale(Deadline now) {
    if (due(next_phase_, kExpiryPhase, now)) {
      const bool expiring = std::bernoulli_distribution(options_.expiring_share)(random_);
      worker_.set_lifetime(expiring ? std::optional(exponential(0.1)) : std::nullopt);
    }
    if (options_.busy_ms == 0 || now < next_busy_) return {};
    const bool is_first = next_busy_ == Deadline();
    if (!is_first) {
      const auto own = worker_.send(worker_.worker().id(), RecordedWorker::kSmallestPayload);
      if (auto sent = unless_expected(own); !sent) return sent;
      if (auto computed = worker_.compute(1300ms + random_() % 1000 * 1ms); !computed)
        return computed;
      if (one_in(options_.purge_one_in)) worker_.purge();
    }
    next_busy_ = Clock::now() + exponential(options_.busy_ms / 1000.0);
    return {};
  }

  Result<> send_one() {
    if (one_in(options_.tick_one_in)) {
      const std::size_t ticks = 1 + random_() % std::max(1U, options_.most_ticks);
      if (auto ticked = unless_expected(worker_.tick(ticks)); !ticked) return ticked;
    }
    const WorkerId peer =
        peers_.empty() ? ids_[by_weight_(random_)] : peers_[random_() % peers_.size()];
    const std::size_t bytes = one_in(options_.large_one_in)
                                  ? kLargePayload
                                  : std::uniform_int_distribution(RecordedWorker::kSmallestPayload,
                                                                  kLargestUsualPayload)(random_);
    if (!one_in(options_.request_one_in)) return unless_expected(worker_.send(peer, bytes));
    worker_.request(peer, std::min(bytes, kLargeRequest), kRequestPatience);
    return {};
  }

  Result<> step(bool sending) {
    const Deadline now = Clock::now();
    if (due(next_chores_, kChoreInterval, now)) {
      if (auto done = chores(now, sending); !done) return done;
    }
    if (due(next_query_, options_.query_ms * 1ms, now) && !watched_.empty()) {
      const WorkerId subject = watched_[random_() % watched_.size()];
      one_in(options_.exact_one_in) ? worker_.ask_exactly(subject) : worker_.ask_about(subject);
      if (observer_ != nullptr) worker_.ask_observer(*observer_, subject);
      if (auto kept = keep_state(now, subject); !kept) return kept;
    }
    Deadline wake = std::min(next_chores_, next_query_);
    if (now < quiet_until_) {
      std::this_thread::sleep_until(wake);
      next_send_ = quiet_until_;
      return {};
    }
    if (options_.request_one_in != 0 && due(next_requests_, 5ms, now)) {
      worker_.answer_requests(options_.reject_one_in);
      worker_.take_replies();
    }
    if (sending && options_.rate > 0) {
      if (now >= next_send_) {
        next_send_ = std::max(next_send_, now - kLongestCatchUp) + exponential(1 / options_.rate);
        if (auto sent = send_one(); !sent) return sent;
      }
      wake = std::min(wake, next_send_);
    }
    if (options_.nap_ms == 0) return handle(worker_.receive(wake));
    const Result<Message> message = worker_.receive();
    if (!message && wake > now) std::this_thread::sleep_for(options_.nap_ms * 1ms);
    return handle(message);
  }

  // The two orderly ways to stop early: with the queue drained, and with it unread.
  Result<> leave() {
    if (one_in(2)) {
      const Drain drain = one_in(2) ? Drain::for_successor : Drain::last_on_machine;
      if (drain == Drain::last_on_machine) worker_.note(GivingUpQueue{wall_now()});
      worker_.worker().stop_receiving(drain);
      while (worker_.receive(Clock::now() + 100ms)) worker_.note(Alive{wall_now()});
    }
    return close(random_() % 500 * 1ms, confirm_ == Confirm::one_at_a_time && one_in(3));
  }

  Result<> close(Duration patience, bool forgets_to_confirm = false) {
    worker_.read_row(watched_);
    const Result<> closed = worker_.close(Clock::now() + patience, forgets_to_confirm);
    return !closed && closed.error().code == Errc::unsettled ? Result<>() : unless_expected(closed);
  }

  RecordedWorker& worker_;
  Observer* observer_;
  const LoadOptions& options_;
  Confirm confirm_;
  std::mt19937_64 random_;
  std::vector<WorkerId> ids_;
  std::discrete_distribution<std::size_t> by_weight_;
  std::vector<WorkerId> peers_;
  std::size_t stride_ = 0;
  std::vector<WorkerId> watched_;
  Deadline next_send_ = Clock::now();
  Deadline next_chores_;
  Deadline next_outcomes_;
  Deadline next_members_;
  Deadline next_row_;
  Deadline next_silent_;
  Deadline next_query_;
  Deadline next_version_;
  Deadline next_phase_;
  Deadline next_busy_;
  Deadline next_requests_;
  Deadline quiet_until_;
};

}  // namespace

Result<> run_load(RecordedWorker& worker, Observer* observer, const LoadOptions& options,
                  Confirm confirm, const Requests& requests) {
  return Load(worker, observer, options, confirm).run(requests);
}

}  // namespace hearsay::chaos
