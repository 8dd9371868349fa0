// The queries, written once for workers and observers.
#pragma once

#include "client/arena_hold.hpp"
#include "client/directory.hpp"
#include "client/exact_question.hpp"
#include "client/fetcher.hpp"
#include "client/interrupter.hpp"
#include "client/public_ids.hpp"
#include "client/row_interest.hpp"
#include "client/snapshot.hpp"
#include "client/view_reader.hpp"
#include "client/wait_limit.hpp"
#include "client/watch.hpp"

namespace hearsay {

// Implements the `Queries` part of `Interface`. `Handle` derives from this, and provides:
//   consult(question)  calls question(const ViewReader&, Time now) under the handle's lock
//   glance(question)   the same, with a time that may be a few milliseconds late
//   survey(size, question)  for one about so many workers, perhaps without the lock. Its third
//                      argument is a `NoteAsk`, and it may use nothing that the lock guards
//   life_sign()        what a watch should call to show life
//   check_in()         as in `SnapshotOwner`
template <class Interface, class Handle>
class Answering : public Interface {
 public:
  Stamp knows(WorkerId q) final {
    if (origin_.forked()) return {};
    // A worker answers this from its own row.
    if (std::is_same_v<Interface, Observer>) {
      prefetch_line(reinterpret_cast<const std::byte*>(&group_of(q).leads[q % kBlockCells]));
    }
    return handle().glance([&](const ViewReader& reader, Time now) {
      if (std::is_same_v<Interface, Observer> && column_of(q) < kMaxWorkers)
        interest_.name(kAskedAboutSubject + column_of(q), now);
      return stamp_of(reader.view(), q, reader.knows(column_of(q)));
    });
  }
  Claim knows(WorkerId p, WorkerId q) final {
    if (origin_.forked()) return {};
    prefetch(&group_of(p).rows[p % kBlockCells]);
    return handle().glance([&](const ViewReader& reader, Time now) {
      interest_.note(column_of(p), now);
      return reader.knows_publicly(p, q, now);
    });
  }
  Freshest freshest(WorkerId q, const FreshestOptions& options) final {
    return ask([&](const ViewReader& reader, Time now) {
      Freshest answer =
          reader.freshest(column_of(q), by_columns(reader, options, excluded_), now, note_ask(now));
      if (reader.reuses_ids() || reuses_of(q) != 0) make_public(reader.view(), answer, q);
      return answer;
    });
  }
  std::vector<Freshest> freshest_all(const FreshestOptions& options) final {
    return ask_about(kEveryone, [&](const ViewReader& reader, Time now, const NoteAsk& note) {
      const std::vector<WorkerId> lacking = reader.view().left_out();
      std::vector<WorkerId> excluded;
      std::vector<Freshest> all =
          reader.freshest_all(by_columns(reader, options, excluded), now, note);
      for (const WorkerId q : lacking) {
        const auto place = std::ranges::lower_bound(all, q, {}, &Freshest::subject);
        if (place != all.end() && place->subject == q) continue;
        Freshest& unknown = *all.emplace(place);
        unknown.subject = q;
        unknown.coverage = reader.coverage(now);
        rely_only_if(unknown.coverage, false, Doubt::unknown_worker);
      }
      return in_public(reader, std::move(all));
    });
  }
  Result<ExactFreshest> freshest_exact(WorkerId q, Deadline deadline,
                                       const FreshestOptions& options) final {
    if (origin_.forked()) return fail(Errc::forked);
    ExactQuestion question(q);
    // A worker that has closed may still ask, but its close ends the waits that have begun.
    const bool was_closed = is_closed();
    WaitLimit limit(deadline, &are_waits_short_, os::now());
    for (Time asked_at = os::now();; os::sleep_until(os::now() + kMillisecond)) {
      if (!was_closed && is_closed()) return fail(Errc::closed);
      const bool is_due = limit.has_passed(os::now());
      auto result = handle().consult([&](const ViewReader& reader, Time now) {
        return question.poll(view_, reader, by_columns(reader, options, excluded_), interest_,
                             is_due, now);
      });
      if (result) return std::move(*result);
      if (os::now() - asked_at < Interrupter::kAskedEvery) continue;
      if (has_caller_given_up()) return fail(Errc::no_agent, "the agent had not answered yet");
      asked_at = os::now();
    }
  }
  Silent silent(Duration threshold, Silence kind) final {
    Silent answer = ask_about_all([&](const ViewReader& reader, Time now) {
      return in_public(reader, reader.silent(threshold, kind, now));
    });
    forget_earlier_stays(answer.workers);
    return answer;
  }
  Presence presence(WorkerId q) final {
    if (origin_.forked()) return presence_of_stranger(q);
    Presence answer = ask([&](const ViewReader& reader, Time now) {
      Presence found = reader.presence(column_of(q), now);
      make_public(reader.view(), found, q);
      return found;
    });
    forget_earlier_stays({&answer, 1});
    return answer;
  }
  KnownBy known_by(std::span<const WorkerId> group, WorkerId q) final {
    return ask_about(group.size(), [&](const ViewReader& reader, Time now, const NoteAsk& note) {
      for (const WorkerId p : group) {
        if (column_of(p) < kMaxWorkers) note(column_of(p));
      }
      return reader.known_by(group, q, now);
    });
  }
  Coverage coverage() final {
    return ask([](const ViewReader& reader, Time now) { return reader.coverage(now); });
  }
  Health health() final {
    return ask_about_all(
        [](const ViewReader& reader, Time now) { return in_public(reader, reader.health(now)); });
  }
  Status status() final {
    return ask_about(kEveryone, [](const ViewReader& reader, Time now, const NoteAsk&) {
      return in_public(reader, reader.status(now));
    });
  }

  Result<std::unique_ptr<Watch>> watch() final {
    if (origin_.forked()) return fail(Errc::forked);
    return make_watch(handle().consult([&](const ViewReader&, Time) { return view_; }),
                      handle().life_sign());
  }

  Result<State> fetch(WorkerId q, Deadline deadline, const FetchOptions& options) final {
    return snapshot(deadline, {std::span(&q, 1), options.incarnation})
        .and_then([](const std::unique_ptr<StateStream>& stream) { return stream->next(); })
        .and_then([&](std::optional<State>&& state) {
          const Impasse impasse = Impasse::of(state->obstacle, state->awaited);
          Result<State> result = require_version(std::move(*state));
          if (!result && impasse) result.error().detail += ", since " + describe(impasse);
          return result;
        });
  }
  Result<std::unique_ptr<StateStream>> snapshot(Deadline deadline,
                                                const SnapshotOptions& options) final {
    if (origin_.forked()) return fail(Errc::forked);
    const auto note_fetched = [this](WorkerId q, Stamp version, Stamp event) {
      handle().glance(
          [&](const ViewReader& reader, Time) { return reader.note_fetched(q, version, event); });
    };
    return make_snapshot({[this] { return handle().check_in(); }, note_fetched, &are_waits_short_},
                         options, deadline);
  }

  std::vector<Member> members() final { return by_id(members_from(0, SIZE_MAX)); }
  std::vector<Member> members(std::string_view group) final {
    return by_id(members_from(0, SIZE_MAX, group));
  }
  Result<Owners> owners(std::string_view group, Bytes key, std::size_t count) final {
    if (origin_.forked()) return fail(Errc::forked);
    return directory().owners(group, key, count);
  }
  // In order of column, from that id's.
  std::vector<Member> members_from(WorkerId first, std::size_t most,
                                   std::optional<std::string_view> group = {}) {
    if (origin_.forked()) return {};
    const Directory& names = directory();
    return ask_about(most, [&](const ViewReader& reader, Time, const NoteAsk&) {
      return names.members(reader, first, most, group);
    });
  }
  Result<WorkerId> find(std::string_view name) final {
    if (origin_.forked()) return fail(Errc::forked);
    return directory().find(name);
  }

  // As in `View`.
  std::vector<WorkerId> left_out() {
    return ask([&](const ViewReader&, Time) { return view_.view().left_out(); });
  }

  // Up to date. Mapping new names takes system calls, so it is done outside the lock.
  const Directory& directory() {
    directory_->follow(digest());
    return *directory_;
  }

 protected:
  // By the names as they are, so that it may be called under the lock.
  [[nodiscard]] std::string describe(const Impasse& impasse) const {
    return directory_->describe(impasse);
  }

  Answering(MappedView view, std::unique_ptr<Directory> directory)
      : view_(std::move(view)),
        groups_(view_.view().groups),
        directory_(std::move(directory)),
        interest_(view_.site().folder) {
    directory_->follow(view_.view().header->fleet_digest.load());
  }

  // Under the handle's lock: moves on to the view that has replaced a removed one.
  void follow_view(Time now) {
    if (!view_.follow(now)) return;
    groups_.store(view_.view().groups, std::memory_order_relaxed);
    arena_hold_.let_go();
  }

  // For use under the lock.
  NoteAsk note_ask(Time now) {
    return [this, now](AskId id) { interest_.name(id, now); };
  }

  template <class Question>
  auto survey_under_lock(Question question) {
    return handle().consult(
        [&](const ViewReader& reader, Time now) { return question(reader, now, note_ask(now)); });
  }

  // A child has neither the shared memory nor a usable lock, so every call checks this first.
  os::Origin origin_;
  MappedView view_;       // Guarded by the handle's lock.
  ArenaHold arena_hold_;  // Likewise.
  std::atomic<bool> are_waits_short_ = false;
  const std::shared_ptr<const void> log_ticket_ =
      std::make_shared<char>();  // Each open log has one.

 private:
  static constexpr std::size_t kEveryone = SIZE_MAX;

  Handle& handle() { return static_cast<Handle&>(*this); }

  bool is_closed() {
    const Result<MappedView> view = handle().check_in();
    return !view && view.error().code == Errc::closed;
  }

  static std::vector<Member> by_id(std::vector<Member> all) {
    if (!std::ranges::is_sorted(all, {}, &Member::id)) std::ranges::sort(all, {}, &Member::id);
    return all;
  }

  std::uint64_t digest() {
    return ask([&](const ViewReader&, Time) { return view_.view().header->fleet_digest.load(); });
  }

  // The view keeps the count and the end of a stay that is over, since watches go by them.
  void forget_earlier_stays(std::span<Presence> answers) {
    for (Presence& one : answers) {
      // Its new machine speaks for it a second after the old one has stopped, if it is heard.
      const bool may_run_again = (one.cause == Cause::closed || one.cause == Cause::crashed) &&
                                 one.report_age >= Duration(2 * kHeardWithin);
      if ((one.restarts == 0 && !may_run_again) ||
          !directory_->has_moved_since(one.worker, one.incarnation, digest()))
        continue;
      if (may_run_again) one.cause = Cause::machine_unheard;
      one.restarts = 0;
    }
  }

  template <class Answer>
  static Answer in_public(const ViewReader& reader, Answer answer) {
    if (reader.reuses_ids()) make_public(reader.view(), answer);
    return answer;
  }
  static FreshestOptions by_columns(const ViewReader& reader, FreshestOptions options,
                                    std::vector<WorkerId>& room) {
    if (reader.reuses_ids()) options.exclude = room = columns_of(reader.view(), options.exclude);
    return options;
  }

  // Only to prefetch from, since without the lock it may have been unmapped. A load would have to
  // wait for the lock and the clock, and for the last call's misses.
  [[nodiscard]] const ColumnGroup& group_of(WorkerId id) const {
    return groups_.load(std::memory_order_relaxed)[column_of(id) / kBlockCells];
  }

  template <class Question>
  std::invoke_result_t<Question, const ViewReader&, Time> ask(Question question) {
    if (origin_.forked()) return {};
    return handle().consult(question);
  }

  template <class Question>
  std::invoke_result_t<Question, const ViewReader&, Time, const NoteAsk&> ask_about(
      std::size_t workers, Question question) {
    if (origin_.forked()) return {};
    return handle().survey(workers, question);
  }

  template <class Question>
  auto ask_about_all(Question question) {
    return ask_about(kEveryone, [&](const ViewReader& reader, Time now, const NoteAsk&) {
      const bool has_all = reader.view().left_out().empty();
      auto answer = question(reader, now);
      rely_only_if(answer.coverage, has_all, Doubt::unknown_worker);
      return answer;
    });
  }

  std::atomic<const ColumnGroup*> groups_;
  std::unique_ptr<Directory> directory_;
  RowInterest interest_;            // Guarded by the handle's lock.
  std::vector<WorkerId> excluded_;  // Likewise.
};

}  // namespace hearsay
