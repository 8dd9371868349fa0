// A worker's outcomes, flushing and closing.
#include "client/applying.hpp"
#include "client/interrupter.hpp"
#include "client/waiting.hpp"

namespace hearsay {
namespace {

// How long `close` waits for messages to be settled. A thread that has one may itself be waiting
// for `close` to return.
constexpr Time kHandlerGrace = kSecond;
constexpr Time kLongestApplicantsNap = 8 * kMillisecond;

bool is_pending(const Result<Fate>& fate) { return !fate && fate.error().code == Errc::empty; }

Result<> unsettled_at_close(const Result<>& flushed) {
  std::string detail =
      "the worker has closed with a message unsettled, whose sender is told `unknown`: add "
      "`confirm` after each message's work, or `reject` if that fails";
  if (!flushed) detail += ". Also, " + flushed.error().message();
  return fail(Errc::unsettled, std::move(detail));
}

}  // namespace

void SeatedWorker::operator delete(SeatedWorker* worker, std::destroying_delete_t) {
  if (!worker->origin_.forked()) ::delete worker;
}

SeatedWorker::~SeatedWorker() {
  {
    const std::lock_guard lock(tether_->mutex);
    tether_->worker = nullptr;
  }
  if (stage_ == Stage::closed) return;
  seat_.lock.release();
  seat_.agent_bell.ring(ring_of(id()));
}

std::vector<Outcome> SeatedWorker::outcomes() {
  if (origin_.forked()) return {};
  const Call call(*this);
  std::vector<Outcome> found = endpoint_.ledger().outcomes();
  if (found.empty() && stage_ != Stage::closed) endpoint_.note_awaiting();
  return found;
}

Result<Fate> SeatedWorker::look_for_fate(const Call& call, const MessageId& id) {
  if (call.is_evicted()) return fail(Errc::evicted);
  Result<Fate> fate = endpoint_.ledger().fate_of(id);
  if (is_pending(fate)) endpoint_.note_flushing();
  return fate;
}

Result<Fate> SeatedWorker::wait_for_outcome(const MessageId& id, Deadline deadline) {
  if (origin_.forked()) return fail(Errc::forked);
  Call call(*this);
  // Each channel has a line, and those of flushes lie below.
  const WaitWish wish{kOutcomes, std::uint64_t{1} << 63 | index_of(id.track) << 32 | id.receiver,
                      id.number};
  Result<Fate> fate;
  const auto attempt = [&] { return !is_pending(fate = look_for_fate(call, id)); };
  for (;;) {
    const Result<> waited = wait_for(call, wish, deadline, attempt);
    if (waited) return fate;
    // It outlasts each stage of a close, whose end gives every message an outcome.
    if (waited.error().code != Errc::closed) return fail(waited.error());
  }
}

Result<Fate> SeatedWorker::watch_outcome(const MessageId& id) {
  if (origin_.forked()) return fail(Errc::forked);
  const Call call(*this);
  Result<Fate> fate = look_for_fate(call, id);
  if (is_pending(fate)) endpoint_.ledger().watch(id);
  return fate;
}

void Stepwise::unwatch_outcome(const MessageId& id) {
  static_cast<SeatedWorker*>(this)->forget_watch(id);
}

void SeatedWorker::forget_watch(const MessageId& id) {
  if (origin_.forked()) return;
  const Call call(*this, Call::RoughTime{});
  endpoint_.ledger().unwatch(id);
}

std::optional<MessageId> SeatedWorker::next_watched_outcome() {
  if (origin_.forked()) return std::nullopt;
  const Call call(*this, Call::RoughTime{});
  return call.is_evicted() ? std::nullopt : endpoint_.ledger().next_watched_outcome();
}

Result<> SeatedWorker::dismiss(const Outcome& outcome) {
  if (origin_.forked()) return fail(Errc::forked);
  if (outcome.first.sender != id())
    return fail(Errc::invalid_argument, "that outcome is of another worker's messages");
  if (outcome.fate == Fate::delivered) return {};
  const Call call(*this, Call::RoughTime{});
  endpoint_.ledger().failures().dismiss(outcome);
  return {};
}

bool SeatedWorker::earlier_outcomes_lost() const {
  return origin_.forked() || endpoint_.ledger().failures().lost();
}

void SeatedWorker::dismiss_lost_outcomes() {
  if (origin_.forked()) return;
  const Call call(*this);
  endpoint_.ledger().failures().dismiss_lost();
}

void SeatedWorker::stop_receiving(Drain drain, From from) {
  std::ignore = while_open([&](Call&) -> Result<> {
    endpoint_.stop_receiving(drain, from);
    // Wakes the threads that wait for a message.
    enter_stage(stage_);
    return {};
  });
}

Result<> SeatedWorker::set_queue_grace(Duration grace) {
  return while_open([&](Call&) { return endpoint_.set_queue_grace(grace); });
}

// A later flush covers an earlier one, so they stand in one line, unless they count their messages.
Result<> SeatedWorker::flush(Call& call, Ledger::Target target, Deadline deadline,
                             std::uint64_t line) {
  Ledger& ledger = endpoint_.ledger();
  Result<> verdict;
  const auto judge = [&] {
    ledger.drop_reached_targets();
    verdict = ledger.verdict(target);
  };
  // Judged at once: another thread may make this attempt, and a third read the outcomes after it.
  Result<> waited = wait_for(call, {kOutcomes, line, ledger.sent()}, deadline, [&] {
    const bool is_reached = ledger.reached(target);
    is_reached ? judge() : endpoint_.note_flushing();
    return is_reached;
  });
  if (!waited && waited.error().code != Errc::timed_out) return waited;
  if (!waited) judge();
  return verdict;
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
  Ledger& ledger = endpoint_.ledger();
  return ledger.verdict_for_first(count,
                                  flush(call, ledger.target_for_first(count), deadline, count));
}

void SeatedWorker::stop_reading() {
  endpoint_.begin_close();
  enter_stage(Stage::flushing);
}

void SeatedWorker::begin_close() {
  if (origin_.forked() || is_within_a_call()) return;
  const Call call(*this);
  if (stage_ == Stage::open) stop_reading();
}

// A deadline that has passed must not hide the outcomes that the agent already has.
Result<> SeatedWorker::last_flush(Call& call, Deadline deadline) {
  Ledger& ledger = endpoint_.ledger();
  Result<> result = flush(call, ledger.flush_target(), deadline);
  if (result || result.error().code != Errc::timed_out) return result;
  ledger.report_listed();
  return flush(call, ledger.flush_target(), deadline);
}

void SeatedWorker::retire_at_close() { retires_ = true; }

Result<> SeatedWorker::leave_group(Deadline deadline) {
  return while_open(
      [&](Call& call) { return apply_for(call, ApplicationForm::Wish::leave_group, deadline); });
}

// Begins an attempt if there is none. Fails with `timed_out` for as long as that goes on.
Result<> SeatedWorker::try_to_apply(const Call& call, std::optional<Applicant>& attempt,
                                    ApplicationForm::Wish wish) {
  if (view_.removed(call.now)) return fail(Errc::evicted);
  if (!attempt)
    attempt.emplace(view_, ApplicationForm{.wish = wish,
                                           .name = FixedText<64>(name_),
                                           .incarnation = incarnation(),
                                           .worker = id()});
  Result<> ruling = attempt->proceed(false);
  if (ruling || ruling.error().code != Errc::timed_out) attempt.reset();
  return ruling;
}

// An attempt that has begun is finished, even after the deadline.
Result<> SeatedWorker::apply_for(Call& call, ApplicationForm::Wish wish, Deadline deadline) {
  const Stage stage = stage_;
  std::optional<Applicant> attempt;
  WaitLimit limit(deadline, &are_waits_short_, call.now);
  for (Time nap = kMillisecond / 2;; nap = std::min(2 * nap, kLongestApplicantsNap)) {
    Result<> ruling = try_to_apply(call, attempt, wish);
    if (ruling) return ruling;
    const Errc code = ruling.error().code;
    if (code != Errc::timed_out && (code != Errc::no_agent || limit.has_passed(os::now())))
      return ruling;
    call.leave();
    os::sleep_until(call.now + nap);
    const bool has_given_up = has_caller_given_up();
    call.enter();
    if (has_given_up) return fail(Errc::no_agent, "the agent had not answered yet");
    if (const auto obstacle = stage != Stage::closed ? call.obstacle(stage) : std::nullopt)
      return fail(*obstacle);
  }
}

Result<> SeatedWorker::end_incarnation(Call& call, std::optional<Errc> obstacle,
                                       Deadline deadline) {
  seat_.readiness.end(call.now);
  if (stage_ == Stage::open) {
    enter_stage(Stage::finishing);
    // This polls, so that settling need not look for anyone to wake.
    for (const Time until = std::min(os::to_time(deadline), call.now + kHandlerGrace);
         call.now < until && !obstacle && endpoint_.has_unsettled(); call.enter()) {
      call.leave();
      os::sleep_until(std::min(until, call.now + kMillisecond));
    }
    stop_reading();
  }
  Result<> result = obstacle ? fail(*obstacle) : last_flush(call, deadline);
  if (!obstacle && endpoint_.has_unsettled()) result = unsettled_at_close(result);
  if (!result) advise(result.error());

  final_stats_ = endpoint_.stats();
  closed_asker_.copy(endpoint_, view_.view().column_count());
  endpoint_.finish_close();
  enter_stage(Stage::closed);
  seat_.agent_bell.ring(ring_of(id()));
  return result;
}

Result<> SeatedWorker::try_retire() {
  if (origin_.forked()) return fail(Errc::forked);
  Call call(*this);
  if (!retirement_) {
    if (close_called_) return fail(Errc::closed);
    if (stage_ == Stage::open) return fail(Errc::invalid_argument, "call `begin_close` first");
    if (!retires_ || call.obstacle(stage_)) return {};
    close_called_ = true;
    retirement_.emplace(
        Retirement{end_incarnation(call, std::nullopt, Deadline()),
                   fail(Errc::no_agent, "the worker closed before it had retired")});
  }
  auto& [ended, retired, attempt] = *retirement_;
  if (retired || retired.error().code != Errc::no_agent) return retired;
  Result<> ruling = try_to_apply(call, attempt, ApplicationForm::Wish::retire);
  if (!ruling && ruling.error().code == Errc::timed_out) return ruling;
  return retired = std::move(ruling);
}

Result<> SeatedWorker::close(Deadline deadline) {
  if (origin_.forked()) return fail(Errc::forked);
  // It has no detail, since the interrupted call may be in the allocator.
  if (is_within_a_call()) return fail(Errc::invalid_argument);
  Call call(*this);
  Result<> result;
  if (retirement_) {
    result = std::move(retirement_->ended ? retirement_->retired : retirement_->ended);
    retirement_.reset();
  } else {
    if (std::exchange(close_called_, true)) return fail(Errc::closed);
    const auto obstacle = call.obstacle(stage_);
    result = end_incarnation(call, obstacle, deadline);
    if (retires_ && !obstacle) {
      if (Result<> retired = apply_for(call, ApplicationForm::Wish::retire, deadline);
          !retired && result)
        result = std::move(retired);
    }
  }
  // A successor's letters would overwrite a payload that is still in use. If it cannot be set
  // apart, there must be no successor until the handle is destroyed.
  const auto detach = [&](Bytes payload) { return seat_.memory.detach(payload).has_value(); };
  if (std::ranges::all_of(endpoint_.payloads_in_hand(), detach)) seat_.lock.release();
  return result;
}

}  // namespace hearsay
