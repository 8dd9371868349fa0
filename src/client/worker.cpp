// A worker's opening, and its calls other than those on outcomes and closing.
#include <unistd.h>

#include "client/waiting.hpp"
#include "os/cancellation.hpp"

namespace hearsay {
namespace {

// In a fast stream, a thread that runs out of room or of messages sleeps for a moment instead of
// being woken after each of the agent's turns. The queues hold over ten times as much.
constexpr Time kSenderNap = 150 * kMicrosecond;
constexpr unsigned kSenderNaps = 10;
constexpr std::size_t kLargestNappingPayload = 1024;
// A waiting send tries again at least once in `kLifeEvery`, and a binding soon after each slice.
constexpr Time kLongestClaim = 3 * kLifeEvery;
constexpr Time kBetweenSlices = 50 * kMillisecond;
constexpr Time kReceiverNap = 20 * kMicrosecond;
// A running agent empties the log of rejections well within this time.
constexpr Time kLongestWaitToReject = kSecond;
constexpr std::uint64_t kStreamMessages = 256;

constexpr Interest interest_in(From from) {
  return from == From::any ? kMessages : from == From::urgent ? kUrgentMessages : kOrdinaryMessages;
}

// When this thread began to wait for room, unless it has had some since. So a wait that is made of
// slices keeps its age.
thread_local Time without_room_since = kEndOfTime;

// Sends that one claim would cover stand in one line.
std::uint64_t line_for_room(WorkerId peer, Bytes payload, const Postage& postage) {
  const std::uint64_t blocks =
      send_blocks_for(postage.label.bytes(postage.track).size() + payload.size());
  const bool is_request = postage.track == Track::urgent && postage.label.is_request;
  return std::uint64_t{peer} << 32 | blocks << 4 | index_of(postage.track) << 2 |
         (is_request ? 2U : 0U);
}

// A line of its own, for a wait that is like no other.
std::uint64_t lone_line(const void* waiter) { return reinterpret_cast<std::uintptr_t>(waiter) | 1; }

}  // namespace

SeatedWorker::SeatedWorker(Admission admission, const WorkerOptions& options)
    : Answering(std::move(admission.view), std::move(admission.directory)),
      seat_(std::move(admission.seat)),
      endpoint_(view_.view(), seat_.mailbox, *seat_.permit, options.confirm, view_.now(),
                {[this](auto part) { return seat_.memory.allocate(part).has_value(); },
                 [this](auto part) { seat_.memory.release(part); },
                 [this](auto part) { seat_.memory.unmap_pages(part); },
                 [this](auto from, auto into) { seat_.memory.read(from, into); }}),
      name_(options.name) {
  endpoint_.use_clock(os::now, os::KernelTick::kLongest);
  endpoint_.use_budget(page_budget_);
  endpoint_.requests().tell_of_ends([this](WorkerId server, std::uint64_t number) {
    waiters_.call({kReplies, server, number});
  });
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
  if (result) conversation_.on_send(*result);
  if (result || !result.error().retryable() || stage_ != Stage::open) return;
  if (counts_lack_of_room_ || !(lacks_room(result) || result.error().code == Errc::timed_out))
    endpoint_.count_refusals(1);
}

void SeatedWorker::count_refusals(std::uint64_t count) {
  if (origin_.forked()) return;
  const Call call(*this);
  counts_lack_of_room_ = false;
  if (!call.obstacle(Stage::open)) endpoint_.count_refusals(count);
}

void SeatedWorker::claim_room(const Call& call, WorkerId peer, Bytes payload,
                              const Postage& postage, Deadline deadline) {
  const Time until = std::clamp(os::to_time(deadline), call.now, call.now + kLongestClaim) +
                     (counts_lack_of_room_ ? 0 : kBetweenSlices);
  if (until > call.now)
    endpoint_.claim_room(column_of(peer), payload, postage, view_.view().time_at(until));
}

// This and `next_message` build their result where the caller wants it. Moving one costs as much as
// the send.
Result<MessageId> SeatedWorker::post(WorkerId peer, Bytes payload, const Postage& postage,
                                     const Deadline* deadline) {
  Call call(*this, Call::RoughTime{});
  if (const auto obstacle = call.obstacle(Stage::open)) return fail(*obstacle);
  return [&] {
    Result<MessageId> result = endpoint_.try_send(peer, payload, call.view_time(), postage,
                                                  deadline != nullptr ? Spare::leave : Spare::take);
    if (deadline != nullptr && lacks_room(result))
      await_room(call, result, peer, payload, *deadline, postage);
    count_send(call, result);
    return result;
  }();
}

Result<MessageId> SeatedWorker::try_send(WorkerId peer, Bytes payload, const SendOptions& options) {
  if (origin_.forked()) return fail(Errc::forked);
  return post(peer, payload, postage_of(options), nullptr);
}

Result<MessageId> SeatedWorker::send(WorkerId peer, Bytes payload, Deadline deadline,
                                     const SendOptions& options) {
  if (origin_.forked()) return fail(Errc::forked);
  return post(peer, payload, postage_of(options), &deadline);
}

// Room goes to whoever has waited longest.
template <class Attempt>
Result<> SeatedWorker::wait_for_room(Call& call, std::uint64_t line, Deadline deadline,
                                     Attempt attempt) {
  const Time since = std::min(without_room_since, call.now);
  Result<> waited =
      wait_for(call, {kRoom, line, static_cast<std::uint64_t>(since)}, deadline, attempt);
  without_room_since = waited ? kEndOfTime : since;
  return waited;
}

// A stream that keeps moving gains nothing from spare memory, and would only wait longer in it.
void SeatedWorker::await_room(Call& call, Result<MessageId>& result, WorkerId peer, Bytes payload,
                              Deadline deadline, const Postage& postage) {
  const auto attempt = [&](Spare spare) {
    result = endpoint_.try_send(peer, payload, call.view_time(), postage, spare);
    if (lacks_room(result)) claim_room(call, peer, payload, postage, deadline);
    return !lacks_room(result);
  };
  if (postage.track == Track::ordinary && payload.size() <= kLargestNappingPayload &&
      endpoint_.has_deep_send_buffer()) {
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
  const Result<> waited = wait_for_room(call, line_for_room(peer, payload, postage), deadline,
                                        [&] { return attempt(Spare::take); });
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
    const Postage postage = postage_of(options);
    const auto attempt = [&] {
      endpoint_.try_send_to_all(peers, payload, call.view_time(), postage, results);
      for (std::size_t index = 0; index < peers.size(); ++index) {
        if (deadline && lacks_room(results[index]))
          claim_room(call, peers[index], payload, postage, *deadline);
      }
      return std::ranges::none_of(results, lacks_room);
    };
    if (!deadline) {
      attempt();
    } else if (const Result<> waited = wait_for_room(call, lone_line(&call), *deadline, attempt);
               !waited) {
      refuse_rest(waited.error());
    }
    for (const Result<MessageId>& result : results) count_send(call, result);
    return {};
  });
  if (!called) refuse_rest(called.error());
  return results;
}

// Call on running dry.
Result<> SeatedWorker::rest_in_stream(Call& call, Deadline deadline, From from) {
  if (received_in_a_row_ < kStreamMessages || from == From::urgent || endpoint_.drained(from))
    return {};
  call.read_clock();
  if (call.now + 8 * kReceiverNap >= os::to_time(deadline)) return {};
  received_in_a_row_ = 0;
  call.nap(kReceiverNap);
  if (const auto obstacle = call.obstacle(Stage::open)) return fail(*obstacle);
  return {};
}

void SeatedWorker::await_message(Call& call, Result<Message>& result, Deadline deadline,
                                 From from) {
  const auto attempt = [&] {
    result = endpoint_.try_receive(call.view_time(), from);
    return result || result.error().code != Errc::empty || endpoint_.drained(from);
  };
  Result<> waited = rest_in_stream(call, deadline, from);
  if (waited) waited = wait_for(call, {interest_in(from)}, deadline, attempt);
  if (!waited) result = fail(waited.error());
}

Result<> SeatedWorker::wait_for_message(Deadline deadline, From from) {
  return while_open([&](Call& call) {
    const auto is_over = [&] {
      return call.was_signalled || endpoint_.ready(interest_in(from)) != 0 ||
             endpoint_.drained(from);
    };
    return rest_in_stream(call, deadline, from).and_then([&] {
      return wait_for(call, {interest_in(from)}, deadline, is_over);
    });
  });
}

void SeatedWorker::advise(const Error& error) {
  if (error.code != Errc::unsettled || !std::exchange(owes_advice_, false)) return;
  constexpr std::string_view kAdvice =
      "hearsay: a message was left unsettled: add `confirm` after each message's work, or `reject` "
      "if that fails\n";
  const os::Uncancelled uncancelled;
  std::ignore = ::write(STDERR_FILENO, kAdvice.data(), kAdvice.size());
}

Result<Message> SeatedWorker::next_message(const Deadline* deadline, From from) {
  if (origin_.forked()) return fail(Errc::forked);
  Call call(*this, Call::RoughTime{});
  if (const auto obstacle = call.obstacle(Stage::open)) return fail(*obstacle);
  return [&] {
    Result<Message> result = endpoint_.try_receive(call.view_time(), from);
    if (!result && deadline != nullptr && result.error().code == Errc::empty)
      await_message(call, result, *deadline, from);
    if (!result) {
      advise(result.error());
      return result;
    }
    call.made_progress = true;
    if (deadline == nullptr) return result;
    ++received_in_a_row_;
    if (conversation_.would_time(result->sender)) call.read_clock();
    conversation_.on_receive(result->id, call.now);
    return result;
  }();
}

Result<Message> SeatedWorker::try_receive(From from) { return next_message(nullptr, from); }

Result<Message> SeatedWorker::receive(Deadline deadline, From from) {
  return next_message(&deadline, from);
}

// It works also while `close` waits for it.
template <class Act>
Result<> SeatedWorker::settle(Act act) {
  if (origin_.forked()) return fail(Errc::forked);
  Call call(*this, Call::RoughTime{});
  if (const auto obstacle = call.obstacle(std::min(stage_, Stage::finishing)))
    return fail(*obstacle);
  call.made_progress = true;
  owes_advice_ = false;
  return act(call);
}

Result<> SeatedWorker::confirm(const MessageId& id) {
  return settle([&](Call&) { return endpoint_.confirm(id); });
}

// A rejection that finds the log full makes confirmed messages before it `unknown` too. A stopped
// agent costs one wait, not one for each rejection.
Result<> SeatedWorker::await_room_to_reject(Call& call) {
  while (!endpoint_.has_room_to_reject()) {
    if (rejections_wait_until_ == 0) rejections_wait_until_ = call.now + kLongestWaitToReject;
    if (call.now >= rejections_wait_until_) return {};
    call.nap(kSenderNap);
    if (const auto obstacle = call.obstacle(std::min(stage_, Stage::finishing)))
      return fail(*obstacle);
  }
  rejections_wait_until_ = 0;
  return {};
}

Result<> SeatedWorker::reject(const MessageId& id) {
  return settle([&](Call& call) {
    return await_room_to_reject(call).and_then([&] { return endpoint_.reject(id); });
  });
}

Result<> SeatedWorker::reject() {
  return settle([&](Call& call) -> Result<> {
    while (endpoint_.has_unsettled()) {
      if (Result<> room = await_room_to_reject(call); !room) return room;
      endpoint_.reject_oldest_run();
    }
    return {};
  });
}

bool SeatedWorker::has_unsettled(From from) {
  if (origin_.forked()) return false;
  const Call call(*this, Call::RoughTime{});
  return endpoint_.has_unsettled(from);
}

Result<Stamp> SeatedWorker::tick() {
  return while_open([&](Call& call) -> Result<Stamp> { return endpoint_.tick(call.view_time()); });
}

Result<> SeatedWorker::busy_for(Duration span) {
  return while_open([&](Call& call) { return endpoint_.busy_for(span, call.view_time()); });
}

Result<> SeatedWorker::hold(WorkerId q, Stamp stamp) {
  return while_open(
      [&](Call& call) -> Result<> { return endpoint_.hold(q, stamp, call.view_time()); });
}

Result<Stamp> SeatedWorker::publish(Bytes state) {
  return while_open([&](Call& call) { return endpoint_.publish(state, call.view_time()); });
}

Result<> SeatedWorker::wait_for_copies(Stamp version, Deadline deadline) {
  return while_open([&](Call& call) -> Result<> {
    if (version.incarnation != incarnation() || version > endpoint_.state().published())
      return fail(Errc::invalid_argument, "this incarnation has not published that version");
    bool is_copied = false;
    LogTrouble trouble{};
    Result<> waited = wait_for(call, {kWakeCopies, 0, version.event}, deadline, [&] {
      is_copied = endpoint_.state().is_copied(version);
      trouble = log_trouble_();
      return is_copied || is_for_good(trouble) || endpoint_.must_publish_again();
    });
    if (waited && !is_copied && is_for_good(trouble)) return fail(error_of(trouble));
    if (waited && !is_copied) {
      return fail(Errc::superseded,
                  "the fleet was recovered before this version was saved: publish it again");
    }
    if (waited || waited.error().code != Errc::timed_out) return waited;
    waited.error().detail = "the deadline passed before the state had all of its copies";
    if (trouble != LogTrouble::none) {
      waited.error().detail += ", since " + error_of(trouble).detail;
    } else if (const Impasse impasse = endpoint_.state().impasse()) {
      waited.error().detail += ", since " + describe(impasse);
    }
    return waited;
  });
}

Result<MappedView> SeatedWorker::check_in() {
  if (origin_.forked()) return fail(Errc::forked);
  const Call call(*this);
  if (close_called_) return fail(Errc::closed);
  if (const auto obstacle = call.obstacle(stage_)) return fail(*obstacle);
  return view_;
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

unsigned SeatedWorker::ready(unsigned interest) {
  if (origin_.forked()) return interest;
  const Call call(*this, Call::RoughTime{});
  return close_called_ || call.obstacle(stage_) ? interest : endpoint_.ready(interest);
}

Stats SeatedWorker::stats() {
  if (origin_.forked()) return {};
  const Call call(*this);
  return stage_ == Stage::closed ? final_stats_ : endpoint_.stats();
}

Result<std::unique_ptr<Worker>> Worker::open(const WorkerOptions& options) {
  auto worker = open_in_role(options, Role::receives_too);
  if (worker && options.confirm == Confirm::one_at_a_time)
    static_cast<SeatedWorker&>(**worker).advise_on_standard_error();
  return worker;
}

Result<std::unique_ptr<Worker>> open_in_role(const WorkerOptions& options, Role role) {
  auto admission = admit(options, role);
  if (!admission) return fail(admission.error());
  return std::make_unique<SeatedWorker>(std::move(*admission), options);
}

Result<LocalAgent> agent_of(Worker& worker) {
  return static_cast<SeatedWorker&>(worker).check_in().and_then(&LocalAgent::behind);
}

}  // namespace hearsay
