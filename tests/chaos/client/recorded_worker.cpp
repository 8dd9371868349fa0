#include "client/recorded_worker.hpp"

#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <thread>

#include "spawn/process.hpp"

namespace hearsay::chaos {
namespace {

// A probe about this subject has the message's time of expiry as its event.
constexpr WorkerId kExpirySubject = 0xffff;

template <class T>
Word error_of(const Result<T>& result) {
  return result ? 0 : static_cast<Word>(result.error().code);
}

Word nanoseconds_of(Deadline time) { return Duration(time.time_since_epoch()).count(); }

bool adds_up(const News& news) {
  if (news.verdict == News::Verdict::cannot_tell) return !news.exact;
  return (news.verdict == News::Verdict::newer) == (news.count > 0);
}

}  // namespace

Result<std::unique_ptr<RecordedWorker>> RecordedWorker::open(const WorkerOptions& options,
                                                             WorkerId id,
                                                             const std::filesystem::path& folder) {
  auto journal = std::make_unique<Journal>(folder, fmt::format("worker-{}", id));
  journal->write(Opening{wall_now(), id});
  auto worker = Worker::open(options);
  if (!worker) {
    journal->write(Returned{error_of(worker)});
    return tl::unexpected(worker.error());
  }
  return std::unique_ptr<RecordedWorker>(
      new RecordedWorker(std::move(journal), std::move(*worker), options));
}

RecordedWorker::RecordedWorker(std::unique_ptr<Journal> journal, std::unique_ptr<Worker> worker,
                               const WorkerOptions& options)
    : journal_(std::move(journal)),
      worker_(std::move(worker)),
      confirm_(options.confirm),
      random_(worker_->incarnation() ^ worker_->id()),
      options_(options),
      last_learnt_{worker_->id()} {
  const Status status = worker_->status();
  every_call_is_an_event_ =
      status.state == AgentState::running && status.event_resolution == Duration::zero();
  note(Opened{wall_now(), worker_->incarnation(), status.machine,
              worker_->earlier_outcomes_lost() ? 1U : 0U});
  refresh_members();
  note_own_event(false);
}

template <class T>
Result<T> RecordedWorker::returned(Result<T> result) {
  note(Returned{error_of(result)});
  return result;
}

template <class T>
void RecordedWorker::note_if_timed_out(const Result<T>& result, std::optional<Deadline> deadline) {
  if (!deadline || result || result.error().code != Errc::timed_out) return;
  note(TimedOut{nanoseconds_of(*deadline), nanoseconds_of(Clock::now())});
}

void RecordedWorker::refresh_members() {
  if (auto members = worker_->members(); !members.empty()) members_ = std::move(members);
  ids_.clear();
  for (const Member& member : members_) ids_.push_back(member.id);
  if (all_freshest_.size() >= members_.size()) return;
  give_back_all_freshest();
  all_freshest_.resize(members_.size());
}

// The allocator would keep the pages, and might put the next answer elsewhere.
void RecordedWorker::give_back_all_freshest() {
  const auto page = static_cast<std::size_t>(getpagesize());
  std::vector<Freshest> old = std::exchange(all_freshest_, {});
  void* first = old.data();
  std::size_t bytes = old.size() * sizeof(Freshest);
  old.clear();
  if (std::align(page, page, first, bytes) != nullptr)
    madvise(first, bytes / page * page, MADV_DONTNEED);
}

WorkerId RecordedWorker::any_member() { return ids_[random_() % ids_.size()]; }

void RecordedWorker::note_own_event(bool must_be_new) {
  const Stamp own = worker_->knows(worker_->id());
  if (!own.known() && !knows_of_member(worker_->id())) return;  // It has just been retired.
  if (std::exchange(own_, own) != own || must_be_new) note(Reached{own, must_be_new ? 1U : 0U});
}

void RecordedWorker::choose_probes(std::size_t count) {
  probes_.clear();
  if (last_learnt_.stamp.known()) probes_.push_back(std::exchange(last_learnt_, {}));
  const std::size_t start = random_() % ids_.size();
  for (std::size_t i = 0; i < ids_.size() && probes_.size() < count; ++i) {
    const WorkerId subject = ids_[(start + i) % ids_.size()];
    probes_.push_back({subject, worker_->knows(subject)});
  }
}

Result<MessageId> RecordedWorker::send(WorkerId peer, std::size_t bytes,
                                       std::optional<Deadline> deadline) {
  std::uint64_t& sent = sent_to_[static_cast<std::uint16_t>(peer)];
  const MessageId expected{worker_->id(), peer, worker_->incarnation(), sent + 1};
  SendOptions options{.tag = tag_for(send_count_ + 1)};
  choose_probes(probes_that_fit(bytes));
  if (lifetime_) {
    // The wall clock is read second, so that the recorded time is not the earlier.
    options.expires = Clock::now() + *lifetime_;
    probes_.back() = {kExpirySubject,
                      {0, wall_now() + 1 + *lifetime_ / std::chrono::microseconds(1)}};
  }
  make_payload(payload_, bytes, expected, send_count_ + 1, probes_, random_);

  const Micros started = wall_now();
  note(Calling{Call::send, peer});
  auto id = deadline ? worker_->send(peer, payload_.bytes(), *deadline, options)
                     : worker_->try_send(peer, payload_.bytes(), options);
  note_if_timed_out(id, deadline);
  if (!id && id.error().code == Errc::no_room)
    note(Refused{peer, bytes + (options.tag != 0 ? sizeof options.tag : 0)});
  if (id) {
    note_own_event(every_call_is_an_event_);
    note(Sent{started, peer, id->number, lifetime_ ? 1U : 0U});
    ++sent;
    ++send_count_;
  }
  return returned(std::move(id));
}

Result<Message> RecordedWorker::receive(std::optional<Deadline> deadline) {
  if (confirm_ == Confirm::one_at_a_time) {
    if (auto confirmed = confirm_all(); !confirmed) return tl::unexpected(confirmed.error());
  }
  note(Calling{Call::receive});
  const Micros asked = wall_now();
  auto message = deadline ? worker_->receive(*deadline, from_) : worker_->try_receive(from_);
  note_if_timed_out(message, deadline);
  if (message) note_message(*message, asked);
  return returned(std::move(message));
}

void RecordedWorker::note_message(const Message& message, Micros asked) {
  probes_.assign({{message.sender, message.stamp}});
  const bool intact = read_payload(message.payload, message.id, message.send_count, probes_) &&
                      message.sender == message.id.sender && message.id.receiver == worker_->id() &&
                      message.stamp.incarnation == message.id.incarnation &&
                      message.tag == tag_for(message.send_count);
  note(Received{message.sender, position_of(message.id), message.send_count, intact ? 1U : 0U,
                message.news.exact ? 1U : 0U, adds_up(message.news) ? 1U : 0U});
  unconfirmed_[{message.sender, message.id.incarnation}] = message.id;
  each_unconfirmed_.push_back(message.id);
  note_own_event(every_call_is_an_event_);

  if (probes_.back().subject == kExpirySubject) {
    note(TakenInTime{message.sender, position_of(message.id), probes_.back().stamp.event, asked});
    probes_.pop_back();
  }
  std::optional<Carried> worst;
  for (const Probe& probe : probes_) {
    const std::optional<Stamp> known = knows_of_member(probe.subject);
    if (!known) continue;
    worst = {message.sender, probe.subject, probe.stamp, *known};
    if (*known < probe.stamp) break;
  }
  if (worst) note(*worst);
}

std::optional<Stamp> RecordedWorker::knows_of_member(WorkerId subject) {
  const Stamp stamp = worker_->knows(subject);
  if (stamp.known()) return stamp;
  // The empty answer is right for a worker that is not yet, or no longer, in the fleet file.
  const auto member = std::ranges::lower_bound(members_, subject, {}, &Member::id);
  if (member == members_.end() || member->id != subject || !worker_->find(member->name)) return {};
  return stamp;
}

Result<> RecordedWorker::compute(Duration span) {
  const Micros began = wall_now();
  if (auto said = worker_->busy_for(span); !said) return said;
  note(BusyUntil{began, began + span / std::chrono::microseconds(1)});
  std::this_thread::sleep_for(span);
  return {};
}

void RecordedWorker::purge() {
  // With an empty send buffer, all that it has sent itself is in its queue or has failed.
  const Word queued = worker_->stats().send_buffer_bytes == 0
                          ? sent_to_[static_cast<std::uint16_t>(worker_->id())]
                          : 0;
  note(Purging{wall_now()});
  Process program(std::vector<std::string>{sibling_program("hearsay"), "purge", "--fleet",
                                           options_.fleet, options_.name, "--timeout", "1s"});
  while (!program.poll()) {
    std::ignore = worker_->stats();
    note(Alive{wall_now()});
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  note(Purged{wall_now(), program.exit_code() == 0 ? queued : 0});
}

Result<Stamp> RecordedWorker::tick(std::size_t count) {
  note(Calling{Call::tick, 0, count - 1});
  Result<Stamp> stamp;
  Word ticked = 0;
  for (; ticked < count && (stamp = worker_->tick()); ++ticked) own_ = *stamp;
  if (ticked > 0) note(Reached{own_, ticked});
  return returned(std::move(stamp));
}

std::vector<Outcome> RecordedWorker::outcomes() {
  dismiss_what_was_told();
  if (!std::exchange(has_asked_for_outcomes_, true))
    has_loss_in_hand_ = worker_->earlier_outcomes_lost();
  note(Calling{Call::outcomes});
  std::vector<Outcome> outcomes = worker_->outcomes();
  // The failures of a predecessor's requests. Any other of a side track is for the checker to find.
  std::erase_if(outcomes, [&](const Outcome& outcome) {
    if (outcome.first.track != Track::urgent || outcome.fate == Fate::delivered ||
        outcome.last.incarnation >= worker_->incarnation())
      return false;
    std::ignore = worker_->dismiss(outcome);
    return true;
  });
  for (const Outcome& outcome : outcomes) {
    note(told_of(outcome));
    if (outcome.fate != Fate::delivered) failures_in_hand_.push_back(outcome);
  }
  note(Returned{});
  return outcomes;
}

Result<> RecordedWorker::flush(Deadline deadline) {
  Result<> result = worker_->flush(deadline);
  note_if_timed_out(result, deadline);
  outcomes();
  if (result || result.error().code == Errc::undelivered) note(Flushed{error_of(result)});
  return result;
}

Result<> RecordedWorker::close(Deadline deadline, bool forgets_to_confirm) {
  // If that fails, so does the close.
  if (!forgets_to_confirm) std::ignore = confirm_all();
  note(Alive{wall_now()});  // So that a gap before the call is not taken for waiting in it.
  note(Calling{Call::close});
  Result<> result = worker_->close(deadline);
  note_if_timed_out(result, deadline);
  outcomes();
  dismiss_what_was_told();
  note(Closed{wall_now(), error_of(result)});
  return result;
}

void RecordedWorker::read_row(std::span<const WorkerId> subjects) {
  probes_.assign({{worker_->id()}});
  for (const WorkerId subject : subjects) {
    if (subject != worker_->id()) probes_.push_back({subject});
  }
  const Micros asked = wall_now();
  auto kept = probes_.begin();
  for (const Probe& probe : probes_) {
    if (const auto stamp = knows_of_member(probe.subject)) *kept++ = {probe.subject, *stamp};
  }
  probes_.erase(kept, probes_.end());
  const Micros answered = wall_now();
  for (const Probe& probe : probes_) note(Knows{asked, answered, probe.subject, probe.stamp});
  const Probe any = probes_.empty() ? Probe{} : probes_[random_() % probes_.size()];
  if (any.stamp.known()) {
    note(Dated{any.subject, any.stamp.incarnation, worker_->presence(any.subject).incarnation});
  }
}

}  // namespace hearsay::chaos
