// `Worker`: an `Endpoint`, with a lock, waiting and wake-ups around it.
#pragma once

#include <hearsay/stepwise.hpp>
#include <new>

#include "client/admission.hpp"
#include "client/answering.hpp"
#include "client/applying.hpp"
#include "client/call_lock.hpp"
#include "client/closed_asker.hpp"
#include "client/conversation.hpp"
#include "client/deadline_rounding.hpp"
#include "client/log_access.hpp"
#include "client/survey.hpp"
#include "client/waiters.hpp"
#include "ipc/rings.hpp"
#include "os/clock.hpp"

namespace hearsay {

class SeatedWorker final : public Answering<Worker, SeatedWorker>, public Stepwise {
 public:
  SeatedWorker(Admission admission, const WorkerOptions& options);
  ~SeatedWorker() override;
  // A forked child leaks it. Threads that are gone there may have been changing any member, and
  // some members point to their stacks. The child has neither its descriptors nor its mappings.
  void operator delete(SeatedWorker* worker, std::destroying_delete_t);

  [[nodiscard]] WorkerId id() const override { return endpoint_.public_id(); }
  [[nodiscard]] Incarnation incarnation() const override { return endpoint_.incarnation(); }
  [[nodiscard]] std::size_t max_message_bytes() const override {
    return seat_.mailbox.geometry.max_message_bytes;
  }
  [[nodiscard]] std::size_t max_urgent_bytes() const override {
    const Geometry& layout = seat_.mailbox.geometry;
    return layout.has_side_tracks ? layout.side().max_message_bytes : 0;
  }
  [[nodiscard]] bool earlier_outcomes_lost() const override;

  Result<MessageId> try_send(WorkerId peer, Bytes payload, const SendOptions& options) override;
  Result<MessageId> send(WorkerId peer, Bytes payload, Deadline deadline,
                         const SendOptions& options) override;
  std::vector<Result<MessageId>> send_to_all(std::span<const WorkerId> peers, Bytes payload,
                                             std::optional<Deadline> deadline,
                                             const SendOptions& options) override;
  void count_refusals(std::uint64_t count) override;
  Result<Message> try_receive(From from) override;
  Result<Message> receive(Deadline deadline, From from) override;
  Result<> wait_for_message(Deadline deadline, From from) override;
  Result<Reply> request(WorkerId peer, Bytes payload, Deadline deadline,
                        std::uint64_t tag) override;
  Result<MessageId> try_request(WorkerId peer, Bytes payload, Deadline deadline,
                                std::uint64_t tag) override;
  Result<Reply> wait_for_reply(const MessageId& request, Deadline until) override;
  Result<MessageId> send_request(WorkerId peer, Bytes payload, Deadline deadline, std::uint64_t tag,
                                 Deadline room_until) override;
  Result<> wait_for_result(const MessageId& request, Deadline until) override;
  void cancel_request(const MessageId& request) override;
  std::optional<MessageId> next_finished_request() override;
  Result<> reply(const MessageId& request, Bytes payload, Deadline deadline) override;
  Result<> try_reply(const MessageId& request, Bytes payload) override;
  Result<> confirm(const MessageId& id) override;
  Result<> reject(const MessageId& id) override;
  Result<> reject() override;
  bool has_unsettled(From from) override;
  Result<Stamp> tick() override;
  Result<> hold(WorkerId q, Stamp stamp) override;
  Result<Stamp> publish(Bytes state) override;
  Result<> wait_for_copies(Stamp version, Deadline deadline) override;
  Result<> busy_for(Duration span) override;
  std::vector<Outcome> outcomes() override;
  Result<Fate> wait_for_outcome(const MessageId& id, Deadline deadline) override;
  Result<Fate> watch_outcome(const MessageId& id) override;
  std::optional<MessageId> next_watched_outcome() override;
  void forget_watch(const MessageId& id);
  Result<> dismiss(const Outcome& outcome) override;
  void dismiss_lost_outcomes() override;
  void stop_receiving(Drain drain, From from) override;
  Result<> set_queue_grace(Duration grace) override;
  [[nodiscard]] std::vector<Outcome> left_unsettled() const override {
    return endpoint_.left_unsettled();
  }
  Result<> flush(Deadline deadline) override;
  Result<> flush_first(std::uint64_t count, Deadline deadline) override;
  void begin_close() override;
  Result<> leave_group(Deadline deadline) override;
  void retire_at_close() override;
  Result<> try_retire() override;
  Result<> close(Deadline deadline) override;
  int fd(unsigned interest) override;
  unsigned ready(unsigned interest) override;
  void shorten_waits() override;
  Stats stats() override;
  Stepwise& stepwise() override { return *this; }

  // Prints the first `unsettled`, unless the program has settled a message by then. A C++ program
  // that knows nothing of settling may drop that error unread, as `value()` does.
  void advise_on_standard_error() { owes_advice_ = true; }

 private:
  friend Answering;
  friend struct LogOwner;
  friend Result<LocalAgent> agent_of(Worker& worker);

  enum class Stage : std::uint8_t {
    open,
    finishing,  // Other threads may still settle their messages.
    flushing,
    closed  // The mailbox may be a successor's. Only its log of failures is still used.
  };

  // Lets watches show life for a worker that they may outlive.
  struct Tether {
    std::mutex mutex;
    SeatedWorker* worker = nullptr;
  };

  // From the first `try_retire` until `close`, which gives the first failure of these two.
  struct Retirement {
    Result<> ended;
    Result<> retired;
    std::optional<Applicant> attempt = {};
  };

  class Call;

  template <class Act>
  std::invoke_result_t<Act, Call&> while_open(Act act);
  template <class Act>
  Result<> settle(Act act);
  // These are in waiting.hpp.
  template <class Attempt>
  Result<> wait_for(Call& call, const WaitWish& wish, Deadline deadline, Attempt attempt);
  template <class Attempt>
  bool look_out(Call& call, std::uint32_t reason, Time until, Attempt& attempt);
  [[nodiscard]] Time rounded(Time wake_at) const;
  Time start_spinning(Time now);
  bool look_for_quota(Call& call);
  Result<> flush(Call& call, Ledger::Target target, Deadline deadline, std::uint64_t line = 0);
  Result<Fate> look_for_fate(const Call& call, const MessageId& id);
  Result<> last_flush(Call& call, Deadline deadline);
  Result<> try_to_apply(const Call& call, std::optional<Applicant>& attempt,
                        ApplicationForm::Wish wish);
  Result<> apply_for(Call& call, ApplicationForm::Wish wish, Deadline deadline);
  void enter_stage(Stage stage);
  void stop_reading();
  Result<> end_incarnation(Call& call, std::optional<Errc> obstacle, Deadline deadline);
  void advise(const Error& error);
  Result<> await_room_to_reject(Call& call);
  [[nodiscard]] Time expiry_at(Deadline deadline) const {
    return view_.view().time_at(os::to_time_no_later(deadline));
  }
  [[nodiscard]] Postage postage_of(const SendOptions& options) const {
    return {expiry_at(options.expires),
            options.urgent ? Track::urgent : Track::ordinary,
            {.tag = options.tag}};
  }
  // With no deadline, it does not wait.
  Result<MessageId> post(WorkerId peer, Bytes payload, const Postage& postage,
                         const Deadline* deadline);
  Result<MessageId> post_request(WorkerId peer, Bytes payload, Deadline deadline, std::uint64_t tag,
                                 const Deadline* room_until);
  Result<> await_result(Call& call, const MessageId& request, Deadline until, bool ends_at_signal);
  Result<> post_reply(const MessageId& request, Bytes payload, const Deadline* deadline);
  void count_send(Call& call, const Result<MessageId>& result);
  template <class Attempt>
  Result<> wait_for_room(Call& call, std::uint64_t line, Deadline deadline, Attempt attempt);
  void await_room(Call& call, Result<MessageId>& result, WorkerId peer, Bytes payload,
                  Deadline deadline, const Postage& postage);
  Result<> rest_in_stream(Call& call, Deadline deadline, From from);
  void await_message(Call& call, Result<Message>& result, Deadline deadline, From from);
  Result<Message> next_message(const Deadline* deadline, From from);
  void claim_room(const Call& call, WorkerId peer, Bytes payload, const Postage& postage,
                  Deadline deadline);
  template <class Question>
  auto consult(Question question);
  template <class Question>
  auto glance(Question question);
  template <class Question>
  auto survey(std::size_t size, Question question);
  Asker& asker() {
    return stage_ == Stage::closed ? static_cast<Asker&>(closed_asker_) : endpoint_;
  }
  [[nodiscard]] bool is_within_a_call() const {
    return mutex_.is_in_use_by_caller() || survey_mutex_.is_in_use_by_caller();
  }
  View bounded_view();
  std::function<void()> life_sign();
  Result<MappedView> check_in();
  [[nodiscard]] MailboxHeader& header() const { return *seat_.mailbox.header; }

  CallLock mutex_;
  CallLock survey_mutex_;  // Taken first.
  Seat seat_;
  Endpoint endpoint_;
  PageBudget page_budget_{[this] { view_.unmap_pages(); }};
  std::size_t columns_seen_ = 0;
  Conversation conversation_;
  std::atomic<bool> is_under_quota_ = true;
  Time look_for_quota_at_ = 0;
  DeadlineRounding rounding_;
  Stage stage_ = Stage::open;
  bool close_called_ = false;
  std::atomic<bool> retires_ = false;
  std::optional<Retirement> retirement_;
  const std::string name_;
  bool owes_advice_ = false;
  bool counts_lack_of_room_ = true;
  Time rejections_wait_until_ = 0;  // Not 0 from when their log is found full until it has room.
  std::uint64_t received_in_a_row_ = 0;  // Since a receive last had to wait.
  Time called_at_ = 0;
  os::KernelTick kernel_tick_;
  bool evicted_ = false;
  Waiters waiters_{mutex_};
  // What keeps the pages of this incarnation's log from the disk.
  std::function<LogTrouble()> log_trouble_ = [] { return LogTrouble::none; };
  std::shared_ptr<void> opening_log_;  // What an `open_log` that timed out has left for the next.
  Stats final_stats_;
  ClosedAsker closed_asker_;
  const std::shared_ptr<Tether> tether_ = std::make_shared<Tether>();
};

// Holds the lock, and does what every call owes: a sign of life before, and wake-ups after.
class SeatedWorker::Call {
 public:
  // Reading the exact time would cost a third of a send, and keep its cache misses from
  // overlapping. The time of an earlier call in the same tick of the kernel is enough for most.
  struct RoughTime {};

  explicit Call(SeatedWorker& worker) : worker_(worker) { enter(); }
  [[gnu::always_inline]] Call(SeatedWorker& worker, RoughTime) : worker_(worker) {
    worker_.mutex_.lock();
    now = worker_.called_at_;
    if (worker_.kernel_tick_.has_passed() || worker_.endpoint_.is_near_new_event(view_time())) {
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
    worker_.arena_hold_.renew(worker_.view_);
    if (worker_.stage_ != Stage::closed) worker_.endpoint_.show_life(view_time());
  }

  [[gnu::always_inline]] void leave() {
    bool ring = false;
    if (worker_.stage_ != Stage::closed) {
      Readiness& readiness = worker_.seat_.readiness;
      if (readiness.in_use() && !worker_.close_called_ && !worker_.evicted_) {
        // Only a fruitless call needs the exact time, to tell whether a ring may be stray.
        const Time ended_at = made_progress ? now : os::now();
        // Nothing else tells a loop of an eviction, so the alarm must then go off.
        if (!readiness.is_alarm_due(ended_at) || !obstacle(worker_.stage_))
          readiness.update(worker_.endpoint_, worker_.header(), ended_at, made_progress);
      }
      ring = worker_.endpoint_.take_ring();
    }
    if (made_progress) worker_.mutex_.note_message();
    worker_.mutex_.unlock();
    // The agent may take this core when it wakes, so the lock goes first.
    if (ring) worker_.seat_.agent_bell.ring(ring_of(worker_.id()));
  }

  // Why the call cannot go on, if the worker has left `stage` or was evicted.
  [[nodiscard, gnu::always_inline]] std::optional<Errc> obstacle(Stage stage) const {
    if (worker_.stage_ != stage) return Errc::closed;
    worker_.evicted_ =
        worker_.evicted_ || worker_.endpoint_.evicted() || worker_.view_.removed(now);
    return worker_.evicted_ ? std::optional(Errc::evicted) : std::nullopt;
  }

  // `now` as the endpoint and the view count time. Sleeps go by `now` itself.
  [[nodiscard, gnu::always_inline]] Time view_time() const {
    return worker_.view_.view().time_at(now);
  }

  // For the calls that work after `close`.
  [[nodiscard]] bool is_evicted() const {
    return worker_.stage_ != Stage::closed && obstacle(worker_.stage_);
  }

  Time now = 0;
  bool made_progress = false;
  bool was_signalled = false;  // In its last sleep.

 private:
  SeatedWorker& worker_;
};

template <class Act>
std::invoke_result_t<Act, SeatedWorker::Call&> SeatedWorker::while_open(Act act) {
  if (origin_.forked()) return fail(Errc::forked);
  Call call(*this);
  if (const auto obstacle = call.obstacle(Stage::open)) return fail(*obstacle);
  return act(call);
}

// The view for a question. Before that touches new columns, the send buffer makes room for them.
inline View SeatedWorker::bounded_view() {
  arena_hold_.take(view_);
  const View view = view_.view().within(&page_budget_);
  if (const std::size_t columns = view.column_count(); columns != columns_seen_) [[unlikely]] {
    columns_seen_ = columns;
    if (stage_ != Stage::closed && !endpoint_.evicted()) endpoint_.heed_agent(view_.now());
  }
  return view;
}

template <class Question>
[[gnu::noinline]] auto SeatedWorker::consult(Question question) {
  const Call call(*this);
  return question(ViewReader(bounded_view(), &asker()), call.view_time());
}

// The view needs no lock, so other threads' calls go on meanwhile.
template <class Question>
auto SeatedWorker::survey(std::size_t size, Question question) {
  if (std::min(size, view_.view().column_count()) <= kLargestQuickSurvey)
    return survey_under_lock(question);
  const std::lock_guard turn(survey_mutex_);
  std::optional<Call> call(*this);
  View view = bounded_view();
  const Time now = call->view_time();
  PageBudget pages = page_budget_;
  if (view.budget != nullptr) view.budget = &pages;
  Survey survey(asker(), [this, now](auto act) {
    const std::lock_guard lock(mutex_);
    act(asker(), note_ask(now));
  });
  const auto end = [&](SeatedWorker*) {
    const std::lock_guard lock(mutex_);
    arena_hold_.pin(false);
    if (view.budget != nullptr) page_budget_.add(pages);
  };
  arena_hold_.pin(true);
  call.reset();
  const std::unique_ptr<SeatedWorker, decltype(end)> ending(this, end);
  auto answer = question(ViewReader(view, &survey), now, [&](AskId id) { survey.note_ask(id); });
  survey.finish();
  return answer;
}

// Reading the exact time would keep one question's cache misses from overlapping the next one's.
// So what every call owes is done only by the first since the kernel's last tick, unless
// the program polls `fd`, which every call must bring up to date.
template <class Question>
auto SeatedWorker::glance(Question question) {
  if (const std::lock_guard lock(mutex_); stage_ != Stage::closed && !seat_.readiness.in_use()) {
    if (!kernel_tick_.has_passed()) {
      return question(ViewReader(bounded_view(), &endpoint_),
                      view_.view().time_at(called_at_) + os::KernelTick::kLongest);
    }
    called_at_ = os::now();  // Another thread may come before `consult`, and will see no tick.
  }
  return consult(question);
}

}  // namespace hearsay
