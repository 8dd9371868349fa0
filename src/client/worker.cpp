// `Worker`: an `Endpoint`, with a lock, waiting and wake-ups around it.
#include <sched.h>
#include <unistd.h>

#include <random>

#include "client/admission.hpp"
#include "client/answering.hpp"
#include "client/call_lock.hpp"
#include "client/conversation.hpp"
#include "client/deadline_rounding.hpp"
#include "os/clock.hpp"
#include "os/futex.hpp"
#include "os/threads.hpp"

namespace hearsay {
namespace {

// How long `close` waits for another thread to finish with its message. That thread may itself be
// waiting for `close` to return.
constexpr Time kHandlerGrace = kSecond;

// In a fast stream, a thread that runs out of room or of messages sleeps for a moment instead of
// being woken after each of the agent's turns. The queues hold over ten times as much.
constexpr Time kSenderNap = 150 * kMicrosecond;
constexpr unsigned kSenderNaps = 10;
constexpr std::size_t kLargestNappingPayload = 1024;
constexpr Time kReceiverNap = 20 * kMicrosecond;
constexpr std::uint64_t kStreamMessages = 256;

std::uint64_t this_process() {
  static const std::uint64_t drawn = std::uint64_t{std::random_device()()} << 32;
  return drawn | static_cast<std::uint32_t>(getpid());
}

class SeatedWorker final : public Answering<Worker, SeatedWorker> {
 public:
  SeatedWorker(Admission admission, const WorkerOptions& options)
      : Answering(std::move(admission.view), std::move(admission.directory)),
        seat_(std::move(admission.seat)),
        endpoint_(view_.view(), seat_.mailbox, *seat_.grant, options.confirm, os::now(),
                  {options.inherit, this_process()},
                  {[this](auto part) { return seat_.memory.allocate(part).has_value(); },
                   [this](auto part) { seat_.memory.release(part); }}) {
    endpoint_.use_clock(os::now, os::KernelTick::kLongest);
  }
  ~SeatedWorker() override;

  [[nodiscard]] WorkerId id() const override { return endpoint_.id(); }
  [[nodiscard]] Incarnation incarnation() const override { return endpoint_.incarnation(); }
  [[nodiscard]] std::size_t max_message_bytes() const override {
    return seat_.mailbox.geometry.max_message_bytes;
  }
  [[nodiscard]] bool earlier_outcomes_lost() const override;

  Result<MessageId> try_send(WorkerId peer, Bytes payload, const SendOptions& options) override;
  Result<MessageId> send(WorkerId peer, Bytes payload, Deadline deadline,
                         const SendOptions& options) override;
  std::vector<Result<MessageId>> send_to_all(std::span<const WorkerId> peers, Bytes payload,
                                             std::optional<Deadline> deadline,
                                             const SendOptions& options) override;
  Result<Message> try_receive() override;
  Result<Message> receive(Deadline deadline) override;
  Result<> confirm(const MessageId& id) override;
  Result<Stamp> tick() override;
  Result<> hold(WorkerId q, Stamp stamp) override;
  Result<Stamp> publish(Bytes state) override;
  Result<> wait_for_copies(Stamp version, Deadline deadline) override;
  Result<> busy_for(Duration span) override;
  std::vector<Outcome> outcomes() override;
  void stop_receiving() override;
  Result<> flush(Deadline deadline) override;
  Result<> flush_first(std::uint64_t count, Deadline deadline) override;
  void begin_close() override;
  Result<> close(Deadline deadline) override;
  int fd(unsigned interest) override;
  Stats stats() override;

 private:
  friend Answering;

  enum class Stage : std::uint8_t {
    open,
    finishing,  // Another thread is still handling a message, and may confirm it.
    flushing,
    closed  // The mailbox may be a successor's. Only its log of failures is still used.
  };

  // Lets watches show life for a worker that they may outlive.
  struct Tether {
    std::mutex mutex;
    SeatedWorker* worker = nullptr;
  };

  class Call;

  template <class Act>
  std::invoke_result_t<Act, Call&> while_open(Act act);
  template <class Attempt>
  Result<> wait_for(Call& call, std::uint32_t reasons, Deadline deadline, Attempt attempt);
  Time start_spinning(Time now);
  Result<> flush(Call& call, Ledger::Target target, Deadline deadline);
  [[nodiscard]] bool another_thread_has_message() const;
  void enter_stage(Stage stage);
  void stop_reading();
  void count_send(Call& call, const Result<MessageId>& result);
  void await_room(Call& call, Result<MessageId>& result, WorkerId peer, Bytes payload,
                  Deadline deadline, Time expires_at);
  void await_message(Call& call, Result<Message>& result, Deadline deadline);
  Result<Message> next_message(const Deadline* deadline);
  Result<Message> refuse_receive(Errc obstacle);
  template <class Question>
  auto consult(Question question);
  template <class Question>
  auto glance(Question question);
  std::function<void()> life_sign();
  Result<MappedView> check_in();
  [[nodiscard]] MailboxHeader& header() const { return *seat_.mailbox.header; }

  mutable CallLock mutex_;
  Seat seat_;
  mutable Endpoint endpoint_;  // Asking about lost outcomes takes that word.
  PageBudget page_budget_{[this] { view_.unmap_pages(); }};
  Conversation conversation_;
  DeadlineRounding rounding_;
  Stage stage_ = Stage::open;
  bool close_called_ = false;
  Caller receiver_ = 0;                  // The thread that was given the last message.
  std::uint64_t received_in_a_row_ = 0;  // Since a receive last had to wait.
  Time called_at_ = 0;
  os::KernelTick kernel_tick_;
  bool evicted_ = false;
  unsigned waiters_ = 0;
  Stats final_stats_;
  const std::shared_ptr<Tether> tether_ = std::make_shared<Tether>();
};

// Holds the lock, and does what every call owes: a sign of life before, and wake-ups after.
class SeatedWorker::Call {
 public:
  // Reading the exact time would cost a third of a send, and keep its cache misses from
  // overlapping. The time of an earlier call in the same tick of the kernel is enough for most.
  struct RoughTime {};

  explicit Call(SeatedWorker& worker) : worker_(worker) { enter(); }
  Call(SeatedWorker& worker, RoughTime) : worker_(worker) {
    worker_.mutex_.lock();
    now = worker_.called_at_;
    if (worker_.kernel_tick_.has_passed() || worker_.seat_.readiness.in_use() ||
        worker_.endpoint_.is_near_new_event(now)) {
      read_clock();
    }
  }
  Call(const Call&) = delete;
  [[gnu::always_inline]] ~Call() { leave(); }

  void enter() {
    worker_.mutex_.lock();
    read_clock();
  }

  // Sleeps without asking to be woken, which spares the agent a system call.
  void nap(Time span) {
    leave();
    os::sleep_until(now + span);
    enter();
  }

  void read_clock() {
    now = worker_.called_at_ = os::now();
    if (worker_.stage_ != Stage::closed) worker_.endpoint_.show_life(now);
  }

  [[gnu::always_inline]] void leave() {
    bool ring = false;
    if (worker_.stage_ != Stage::closed) {
      Readiness& readiness = worker_.seat_.readiness;
      if (readiness.in_use() && !worker_.close_called_ && !worker_.evicted_) {
        readiness.update(worker_.endpoint_, worker_.header(), now, made_progress);
      }
      ring = worker_.endpoint_.take_ring();
    }
    if (made_progress) worker_.mutex_.note_message();
    worker_.mutex_.unlock();
    // The agent may take this core when it wakes, so the lock goes first.
    if (ring) worker_.seat_.agent_bell.ring();
  }

  // Why the call cannot go on, if the worker has left `stage` or was evicted.
  [[nodiscard, gnu::always_inline]] std::optional<Errc> obstacle(Stage stage) const {
    if (worker_.stage_ != stage) return Errc::closed;
    worker_.evicted_ =
        worker_.evicted_ || worker_.endpoint_.evicted() || worker_.view_.removed(now);
    return worker_.evicted_ ? std::optional(Errc::evicted) : std::nullopt;
  }

  Time now = 0;
  bool made_progress = false;

 private:
  SeatedWorker& worker_;
};

SeatedWorker::~SeatedWorker() {
  if (origin_.forked()) return;
  {
    const std::lock_guard lock(tether_->mutex);
    tether_->worker = nullptr;
  }
  // An exception may have come between taking a failure and acting on it.
  if (stage_ == Stage::closed && std::uncaught_exceptions() == 0) {
    endpoint_.ledger().failures().forget_taken();
  }
  if (stage_ == Stage::closed) return;
  seat_.lock.release();
  seat_.agent_bell.ring();
}

template <class Act>
std::invoke_result_t<Act, SeatedWorker::Call&> SeatedWorker::while_open(Act act) {
  if (origin_.forked()) return fail(Errc::forked);
  Call call(*this);
  if (const auto obstacle = call.obstacle(Stage::open)) return fail(*obstacle);
  return act(call);
}

// Returns when to stop, which may be at once.
Time SeatedWorker::start_spinning(Time now) {
  if (!conversation_.lively()) return now;
  header().spins_until.store(now + Conversation::kQuick, std::memory_order_relaxed);
  return now + Conversation::kQuick;
}

// Repeats `attempt` until it returns true, and sleeps in between until one of `reasons` holds.
template <class Attempt>
Result<> SeatedWorker::wait_for(Call& call, std::uint32_t reasons, Deadline deadline,
                                Attempt attempt) {
  if (attempt()) return {};
  const Stage stage = stage_;
  call.read_clock();
  Time until = os::to_time(deadline);
  const Time spin_until = reasons == kMessages ? start_spinning(call.now) : 0;
  std::optional<Errc> obstacle;
  ++waiters_;
  do {
    if (call.now >= until && os::has_passed(deadline, until)) {
      obstacle = Errc::timed_out;
      break;
    }
    if (call.now < spin_until) {
      call.leave();
      sched_yield();  // The agent may need this very core.
    } else {
      const std::uint32_t seen = header().futex.load();
      const Time grain = view_.view().header->deadline_grain.load(std::memory_order_relaxed);
      const Time wake_at = rounding_.wake_at(std::min(until, call.now + kLifeEvery), grain);
      header().sleeps_until.store(waiters_ == 1 ? wake_at : kEndOfTime, std::memory_order_relaxed);
      header().worker_waits_for.fetch_or(reasons | kWakeControl);
      std::atomic_thread_fence(std::memory_order_seq_cst);
      if (attempt()) break;
      call.leave();
      os::futex_wait(header().futex, seen, wake_at);
    }
    call.enter();
    if (call.now >= until) rounding_.on_timeout(call.now);
    obstacle = call.obstacle(stage);
  } while (!obstacle && !attempt());
  // Reasons left standing would cost the agent a system call that wakes nobody.
  if (--waiters_ == 0 && stage_ != Stage::closed &&
      (header().worker_waits_for.load(std::memory_order_relaxed) & kWakeAll) != 0) {
    header().worker_waits_for.fetch_and(~kWakeAll);
  }
  if (obstacle) return fail(*obstacle);
  return {};
}

template <class Question>
auto SeatedWorker::consult(Question question) {
  const Call call(*this);
  return question(
      ViewReader(view_.view_within(page_budget_), stage_ == Stage::closed ? nullptr : &endpoint_),
      call.now);
}

// Reading the exact time would keep one question's cache misses from overlapping the next one's.
// So what every call owes is done only by the first since the kernel's last tick, unless
// the program polls `fd`, which every call must bring up to date.
template <class Question>
auto SeatedWorker::glance(Question question) {
  if (const std::lock_guard lock(mutex_);
      stage_ != Stage::closed && !seat_.readiness.in_use() && !kernel_tick_.has_passed())
    return question(ViewReader(view_.view_within(page_budget_), &endpoint_),
                    called_at_ + os::KernelTick::kLongest);
  return consult(question);
}

std::function<void()> SeatedWorker::life_sign() {
  const std::lock_guard lock(tether_->mutex);
  tether_->worker = this;
  return [tether = tether_] {
    const std::lock_guard held(tether->mutex);
    if (tether->worker != nullptr) const Call call(*tether->worker);
  };
}

void SeatedWorker::count_send(Call& call, const Result<MessageId>& result) {
  call.made_progress = result.has_value();
  if (result) conversation_.on_send(result->receiver);
  if (!result && result.error().retryable() && stage_ == Stage::open) endpoint_.count_refusal();
}

// These four build their result where the caller wants it. Moving one costs as much as the send.
Result<MessageId> SeatedWorker::try_send(WorkerId peer, Bytes payload, const SendOptions& options) {
  if (origin_.forked()) return fail(Errc::forked);
  Call call(*this, Call::RoughTime{});
  if (const auto obstacle = call.obstacle(Stage::open)) return fail(*obstacle);
  return [&] {
    Result<MessageId> result =
        endpoint_.try_send(peer, payload, call.now, os::to_time(options.expires));
    count_send(call, result);
    return result;
  }();
}

Result<MessageId> SeatedWorker::send(WorkerId peer, Bytes payload, Deadline deadline,
                                     const SendOptions& options) {
  if (origin_.forked()) return fail(Errc::forked);
  Call call(*this, Call::RoughTime{});
  if (const auto obstacle = call.obstacle(Stage::open)) return fail(*obstacle);
  return [&] {
    const Time expires_at = os::to_time(options.expires);
    Result<MessageId> result =
        endpoint_.try_send(peer, payload, call.now, expires_at, Spare::leave);
    if (lacks_room(result)) await_room(call, result, peer, payload, deadline, expires_at);
    count_send(call, result);
    return result;
  }();
}

// A stream that keeps moving gains nothing from spare memory, and would only wait longer in it.
void SeatedWorker::await_room(Call& call, Result<MessageId>& result, WorkerId peer, Bytes payload,
                              Deadline deadline, Time expires_at) {
  const auto attempt = [&](Spare spare) {
    result = endpoint_.try_send(peer, payload, call.now, expires_at, spare);
    return !lacks_room(result);
  };
  if (payload.size() <= kLargestNappingPayload && endpoint_.has_deep_send_buffer()) {
    const Time until = os::to_time(deadline);
    call.read_clock();
    for (unsigned naps = 0; naps < kSenderNaps && call.now + 4 * kSenderNap < until; ++naps) {
      call.nap(kSenderNap);
      if (const auto obstacle = call.obstacle(Stage::open)) {
        result = fail(*obstacle);
        return;
      }
      if (attempt(Spare::leave)) return;
    }
  }
  const Result<> waited = wait_for(call, kRoom, deadline, [&] { return attempt(Spare::take); });
  if (!waited) result = fail(waited.error());
}

std::vector<Result<MessageId>> SeatedWorker::send_to_all(std::span<const WorkerId> peers,
                                                         Bytes payload,
                                                         std::optional<Deadline> deadline,
                                                         const SendOptions& options) {
  std::vector<Result<MessageId>> results(peers.size(), fail(Errc::no_room));
  const auto refuse_rest = [&](const Error& error) {
    for (Result<MessageId>& result : results) {
      if (lacks_room(result)) result = fail(error);
    }
  };
  const Result<> called = while_open([&](Call& call) -> Result<> {
    const Time expires_at = os::to_time(options.expires);
    const auto attempt = [&] {
      return endpoint_.try_send_to_all(peers, payload, call.now, expires_at, results);
    };
    if (!deadline) {
      attempt();
    } else if (const Result<> waited = wait_for(call, kRoom, *deadline, attempt); !waited) {
      refuse_rest(waited.error());
    }
    for (const Result<MessageId>& result : results) count_send(call, result);
    return {};
  });
  if (!called) refuse_rest(called.error());
  return results;
}

Result<Message> SeatedWorker::refuse_receive(Errc obstacle) {
  const bool closing = stage_ == Stage::finishing || stage_ == Stage::flushing;
  if (closing && receiver_ == os::thread_id()) endpoint_.finish_message();
  return fail(obstacle);
}

void SeatedWorker::await_message(Call& call, Result<Message>& result, Deadline deadline) {
  const auto attempt = [&] {
    result = endpoint_.try_receive(call.now);
    return result || endpoint_.drained();
  };
  if (std::exchange(received_in_a_row_, 0) >= kStreamMessages && !endpoint_.drained()) {
    call.read_clock();
    if (call.now + 8 * kReceiverNap < os::to_time(deadline)) call.nap(kReceiverNap);
    if (const auto obstacle = call.obstacle(Stage::open)) {
      result = fail(*obstacle);
      return;
    }
  }
  if (const Result<> waited = wait_for(call, kMessages, deadline, attempt); !waited)
    result = fail(waited.error());
}

Result<Message> SeatedWorker::next_message(const Deadline* deadline) {
  if (origin_.forked()) return fail(Errc::forked);
  Call call(*this, Call::RoughTime{});
  if (const auto obstacle = call.obstacle(Stage::open)) return refuse_receive(*obstacle);
  return [&] {
    Result<Message> result = endpoint_.try_receive(call.now);
    if (!result && deadline != nullptr) await_message(call, result, *deadline);
    if (!result) return result;
    call.made_progress = true;
    receiver_ = os::thread_id();
    if (deadline == nullptr) return result;
    ++received_in_a_row_;
    if (conversation_.would_time(result->sender)) call.read_clock();
    conversation_.on_receive(result->sender, call.now);
    return result;
  }();
}

Result<Message> SeatedWorker::try_receive() { return next_message(nullptr); }

Result<Message> SeatedWorker::receive(Deadline deadline) { return next_message(&deadline); }

Result<> SeatedWorker::confirm(const MessageId& id) {
  if (origin_.forked()) return fail(Errc::forked);
  Call call(*this, Call::RoughTime{});
  if (const auto obstacle = call.obstacle(std::min(stage_, Stage::finishing)))
    return fail(*obstacle);
  call.made_progress = true;
  return endpoint_.confirm(id);
}

Result<Stamp> SeatedWorker::tick() {
  return while_open([&](Call& call) -> Result<Stamp> { return endpoint_.tick(call.now); });
}

Result<> SeatedWorker::busy_for(Duration span) {
  return while_open([&](Call& call) { return endpoint_.busy_for(span, call.now); });
}

Result<> SeatedWorker::hold(WorkerId q, Stamp stamp) {
  return while_open([&](Call& call) { return endpoint_.hold(q, stamp, call.now); });
}

Result<Stamp> SeatedWorker::publish(Bytes state) {
  return while_open([&](Call& call) { return endpoint_.publish(state, call.now); });
}

Result<> SeatedWorker::wait_for_copies(Stamp version, Deadline deadline) {
  return while_open([&](Call& call) -> Result<> {
    if (version.incarnation != incarnation() || version > endpoint_.state().published())
      return fail(Errc::invalid_argument, "this incarnation has not published that version");
    Result<> waited =
        wait_for(call, kWakeCopies, deadline, [&] { return endpoint_.state().is_copied(version); });
    if (!waited && waited.error().code == Errc::timed_out)
      waited.error().detail = "the deadline passed before the state had all of its copies";
    return waited;
  });
}

Result<MappedView> SeatedWorker::check_in() {
  return while_open([&](Call&) -> Result<MappedView> { return view_; });
}

std::vector<Outcome> SeatedWorker::outcomes() {
  if (origin_.forked()) return {};
  const Call call(*this);
  return endpoint_.ledger().outcomes(os::thread_id());
}

bool SeatedWorker::earlier_outcomes_lost() const {
  if (origin_.forked()) return true;
  const std::lock_guard lock(mutex_);
  return endpoint_.ledger().failures().take_lost(os::thread_id());
}

void SeatedWorker::stop_receiving() {
  std::ignore = while_open([&](Call&) -> Result<> {
    endpoint_.stop_receiving();
    return {};
  });
}

Result<> SeatedWorker::flush(Call& call, Ledger::Target target, Deadline deadline) {
  Ledger& ledger = endpoint_.ledger();
  auto waited = wait_for(call, kOutcomes, deadline, [&] { return ledger.reached(target); });
  if (!waited && waited.error().code != Errc::timed_out) return waited;
  ledger.drop_reached_targets();
  return ledger.verdict(target);
}

Result<> SeatedWorker::flush(Deadline deadline) {
  return while_open(
      [&](Call& call) { return flush(call, endpoint_.ledger().flush_target(), deadline); });
}

Result<> SeatedWorker::flush_first(std::uint64_t count, Deadline deadline) {
  if (origin_.forked()) return fail(Errc::forked);
  Call call(*this);
  if (close_called_) return fail(Errc::closed);
  if (const auto obstacle = call.obstacle(stage_)) return fail(*obstacle);
  return flush(call, endpoint_.ledger().target_for_first(count), deadline);
}

bool SeatedWorker::another_thread_has_message() const {
  return endpoint_.payload_in_hand() && receiver_ != os::thread_id() &&
         os::thread_exists(receiver_);
}

// Every wait belongs to one stage, and fails when that ends.
void SeatedWorker::enter_stage(Stage stage) {
  stage_ = stage;
  if (waiters_ == 0) return;
  header().futex.fetch_add(1);
  os::futex_wake_all(header().futex);
}

void SeatedWorker::stop_reading() {
  if (!another_thread_has_message()) endpoint_.finish_message();
  endpoint_.begin_close();
  enter_stage(Stage::flushing);
}

void SeatedWorker::begin_close() {
  if (origin_.forked()) return;
  const Call call(*this);
  if (stage_ == Stage::open) stop_reading();
}

Result<> SeatedWorker::close(Deadline deadline) {
  if (origin_.forked()) return fail(Errc::forked);
  Call call(*this);
  if (std::exchange(close_called_, true)) return fail(Errc::closed);
  const auto obstacle = call.obstacle(stage_);
  seat_.readiness.end(call.now);
  Ledger& ledger = endpoint_.ledger();
  ledger.failures().closing(os::thread_id());
  if (stage_ == Stage::open) {
    enter_stage(Stage::finishing);
    // Nothing announces the end of a thread, so this polls.
    for (const Time until = std::min(os::to_time(deadline), call.now + kHandlerGrace);
         call.now < until && another_thread_has_message(); call.enter()) {
      call.leave();
      os::sleep_until(std::min(until, call.now + kMillisecond));
    }
    stop_reading();
  }
  Result<> result = obstacle ? fail(*obstacle) : flush(call, ledger.flush_target(), deadline);

  final_stats_ = endpoint_.stats();
  endpoint_.finish_close();
  enter_stage(Stage::closed);
  seat_.agent_bell.ring();
  // A successor's letters would overwrite a payload that is still in use. If it cannot be set
  // apart, there must be no successor until the handle is destroyed.
  if (seat_.memory.detach(endpoint_.payload_in_hand().value_or(Bytes()))) seat_.lock.release();
  return result;
}

int SeatedWorker::fd(unsigned interest) {
  if (origin_.forked()) return -1;
  const Call call(*this);
  if (close_called_ || call.obstacle(stage_)) {
    seat_.readiness.end(call.now);
  } else {
    seat_.readiness.set_interest(interest, header());
  }
  return seat_.readiness.fd();
}

Stats SeatedWorker::stats() {
  if (origin_.forked()) return {};
  const Call call(*this);
  return stage_ == Stage::closed ? final_stats_ : endpoint_.stats();
}

}  // namespace

Result<std::unique_ptr<Worker>> Worker::open(const WorkerOptions& options) {
  auto admission = admit(options);
  if (!admission) return fail(admission.error());
  return std::make_unique<SeatedWorker>(std::move(*admission), options);
}

}  // namespace hearsay
