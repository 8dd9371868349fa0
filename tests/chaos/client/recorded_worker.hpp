// A worker that writes down each call and its result. It uses the public API alone.
#pragma once

#include <deque>
#include <hearsay/worker.hpp>
#include <map>
#include <unordered_map>

#include "client/payload.hpp"
#include "record/journal.hpp"

namespace hearsay::chaos {

inline Position position_of(const MessageId& id) { return {id.incarnation, id.number}; }

inline Told told_of(const Outcome& outcome) {
  return {outcome.first.receiver, position_of(outcome.first), position_of(outcome.last),
          static_cast<Word>(outcome.fate)};
}

inline std::uint64_t tag_for(std::uint64_t send_count) {
  return send_count % 4 == 0 ? ~send_count : 0;
}

// It takes its time, so that a kill often finds it at work. Under `Confirm::one_at_a_time` it
// confirms a message just before the next receive, and it dismisses a failure just before the next
// call of `outcomes`. Its `close` does both.
//
// For one thread. Destroying it without `close` ends the incarnation as a crash would.
class RecordedWorker {
 public:
  static constexpr std::size_t kSmallestPayload = 32;

  // `id` is the worker's id in the fleet file: a failed `open` must be on record too.
  static Result<std::unique_ptr<RecordedWorker>> open(const WorkerOptions& options, WorkerId id,
                                                      const std::filesystem::path& folder);

  // Without a deadline these do not wait.
  Result<MessageId> send(WorkerId peer, std::size_t bytes, std::optional<Deadline> deadline = {});
  Result<Message> receive(std::optional<Deadline> deadline = {});
  // From now on `receive` leaves requests to `answer_requests`. Only a reply waits, for room.
  void expect_requests() { from_ = From::ordinary; }
  void request(WorkerId peer, std::size_t bytes, Duration patience);
  void answer_requests(unsigned reject_one_in);
  void take_replies();
  // Confirms all that has been received.
  Result<> confirm_all();
  // With `Confirm::individual`: the same in any order, but for one that came since the last time.
  Result<> confirm_all_but_one();
  // Of a message that it has not confirmed.
  Result<> reject(const MessageId& id);
  Result<> reject_all();
  // It never dismisses one failure in this many, up to a few.
  void leave_undismissed(unsigned one_in) { undismissed_one_in_ = one_in; }
  // Later sends expire after this long. With `std::nullopt` they never do.
  void set_lifetime(std::optional<Duration> lifetime) { lifetime_ = lifetime; }
  // Says that it is busy, and makes no call for that long.
  Result<> compute(Duration span);
  // Has the `hearsay` program purge this worker's queue.
  void purge();
  Result<Stamp> tick(std::size_t count = 1);
  std::vector<Outcome> outcomes();
  Result<> flush(Deadline deadline);
  void retire_at_close() { worker_->retire_at_close(); }
  Result<> close(Deadline deadline, bool forgets_to_confirm = false);

  // Reads its own row for itself and `subjects`.
  void read_row(std::span<const WorkerId> subjects);
  // Asks `knows(p, q)`, `freshest`, `freshest_all` or `known_by` about `subject`.
  void ask_about(WorkerId subject);
  void ask_exactly(WorkerId subject);
  // Asks what the next worker knows of this one, which teaches it nothing.
  void follow_next_row();
  // Asks again about the rows that were old or missing a second ago, as the manual advises.
  void repeat_questions();
  // Asks `silent`, and records what it says of each of `subjects`.
  void ask_silent(Queries& asker, std::span<const WorkerId> subjects);
  // The same for silence about state.
  void note_coverage(Queries& asker, Micros asked, const Coverage& coverage);
  void ask_unheard(std::span<const WorkerId> subjects);
  // Records what an observer on this machine knows of `subject`.
  void ask_observer(Observer& observer, WorkerId subject);
  // Records the changes that a `Watch` has for `subjects`.
  void read_changes(std::span<const WorkerId> subjects);
  Result<> hold(WorkerId subject, Stamp stamp, bool is_boast = false);
  void ask_keepers(WorkerId subject);
  // Publishes noise.
  Result<> publish(std::size_t bytes);
  // Records whether an earlier version has its copies. It never waits.
  void look_for_copies();
  // Fetches the worker's own state, and says whether a sure answer has come. It never waits.
  bool resume();
  // Whether `resume` found a version, or one has been saved since.
  [[nodiscard]] bool has_state() const { return has_state_; }
  // Records the states that have come, or begins to fetch some of `subjects`. It never waits.
  void advance_fetch(Queries& asker, std::span<const WorkerId> subjects);
  void refresh_members();
  void note(const Entry& entry) { journal_->write(entry); }

  [[nodiscard]] const std::vector<Member>& members() const { return members_; }
  // For the calls that change nothing that the checker judges.
  [[nodiscard]] Worker& worker() { return *worker_; }

 private:
  struct OpenRequest {
    MessageId id;
    std::uint64_t send_count = 0;
    Micros sent_by = 0;
  };
  struct RowQuestion {
    Queries* asker = nullptr;
    WorkerId holder = 0;
    WorkerId subject = 0;
    Micros answered = 0;
  };

  RecordedWorker(std::unique_ptr<Journal> journal, std::unique_ptr<Worker> worker,
                 const WorkerOptions& options);

  WorkerId any_member();
  void choose_probes(std::size_t count);
  void note_message(const Message& message, Micros asked);
  std::optional<Stamp> knows_of_member(WorkerId subject);
  void dismiss_what_was_told();
  void note_own_event(bool must_be_new);
  Claimed ask_row(Queries& asker, WorkerId holder, WorkerId subject, Query kind);
  void ask_freshest(WorkerId subject);
  void give_back_all_freshest();
  void note_rankings(const Freshest& answer, Micros time);
  void note_best(const Freshest& answer, Micros asked, Micros answered, Micros age);
  void ask_known_by(WorkerId subject);
  void note_claim(const Claimed& claim);
  template <class T>
  void note_if_timed_out(const Result<T>& result, std::optional<Deadline> deadline);
  template <class T>
  Result<T> returned(Result<T> result);
  template <class Act>
  auto as_event(Act act, Call call = Call::tick);

  std::unique_ptr<Journal> journal_;
  std::unique_ptr<Worker> worker_;
  std::unique_ptr<Watch> watch_;
  std::deque<RowQuestion> to_repeat_;
  Micros polled_at_ = 0;
  Micros doubted_since_ = 0;
  std::int32_t doubted_agent_ = 0;
  std::unique_ptr<StateStream> fetch_;
  Micros fetch_began_ = 0;
  std::unique_ptr<StateStream> own_fetch_;
  Micros own_fetch_began_ = 0;
  bool has_resumed_ = false;
  bool has_state_ = false;
  Stamp awaited_version_;
  Confirm confirm_;
  bool every_call_is_an_event_;
  std::mt19937_64 random_;
  // `kAnswerBytesForEach` is for these two, so both are always resident.
  std::vector<Member> members_;
  std::vector<Freshest> all_freshest_;
  std::vector<WorkerId> ids_;  // Theirs, packed, since each send reads a run of them.
  std::unordered_map<std::uint16_t, std::uint64_t> sent_to_;  // By column.
  std::uint64_t send_count_ = 0;
  From from_ = From::any;
  std::unordered_map<WorkerId, std::uint64_t> requests_to_;
  std::vector<OpenRequest> open_requests_;
  // The last message received from each incarnation of a sender, until it is confirmed.
  std::map<std::pair<WorkerId, Incarnation>, MessageId> unconfirmed_;
  std::vector<MessageId> each_unconfirmed_;
  std::vector<MessageId> rejected_;  // Of those.
  std::size_t held_back_ = 0;        // The first so many of those.
  std::vector<Outcome> failures_in_hand_;
  bool has_asked_for_outcomes_ = false;
  bool has_loss_in_hand_ = false;
  unsigned undismissed_one_in_ = 0;
  std::size_t left_undismissed_ = 0;
  Stamp own_;
  std::optional<Duration> lifetime_;
  WorkerOptions options_;
  Probe last_learnt_;  // From a query. The next message must carry it.
  std::vector<Probe> probes_;
  Buffer payload_;
};

}  // namespace hearsay::chaos
