#include "client/snapshot.hpp"

#include "base/error.hpp"
#include "client/fetcher.hpp"
#include "client/public_ids.hpp"
#include "client/wait_limit.hpp"
#include "os/bell.hpp"
#include "os/clock.hpp"
#include "os/futex.hpp"

namespace hearsay {
namespace {

// To show life, to renew leases, and to notice a machine whose shared memory was made afresh.
constexpr Time kLookUpEvery = Fetcher::kLease / 3;
// Nobody is told when a desk is given up.
constexpr Time kLookForDeskEvery = 2 * kMillisecond;

bool has_member(const View& view, std::size_t q) {
  return q < view.column_count() && view.is_member(q);
}

bool is_left_out(const View& view, WorkerId column) {
  return (view.header->left_out[column / kBlockCells].load() & bit_of(column)) != 0;
}

bool is_in_service(const View& view, WorkerId id) {
  return has_member(view, column_of(id)) && view.is_of(id);
}

// All that is held of one machine's run folder.
struct Visit {
  MappedView view;
  std::unique_ptr<os::Mapping> memory;  // The fetcher points to it.
  os::Bell agent_bell;
  Desks desks;
  Fetcher fetcher;
};

class DeskSnapshot final : public StateStream {
 public:
  DeskSnapshot(SnapshotOwner owner, std::vector<WorkerId> subjects, const SnapshotOptions& options,
               Deadline deadline, std::span<const WorkerId> left_out, Impasse why_left_out = {})
      : owner_(std::move(owner)),
        subjects_(std::move(subjects)),
        incarnation_(options.incarnation),
        with_bytes_(options.with_bytes),
        is_fetch_(options.workers.size() == 1),
        deadline_(deadline),
        left_out_(left_out.rbegin(), left_out.rend()),
        why_left_out_(why_left_out) {
    for (WorkerId& subject : subjects_) {
      if (reuses_of(subject) != 0) reused_.push_back(std::exchange(subject, column_of(subject)));
    }
    std::ranges::sort(reused_, {}, column_of);
  }
  DeskSnapshot(const DeskSnapshot&) = delete;
  ~DeskSnapshot() override {
    if (visit_ && !origin_.forked()) visit_->fetcher.give_back_desks();
  }

  Result<std::optional<State>> next(Deadline deadline) override;

 private:
  Result<> follow_view();
  [[nodiscard]] Result<std::optional<State>> make_public(State state, const Visit& visit) const;
  [[nodiscard]] WorkerId asked_for(WorkerId column) const {
    const auto found = std::ranges::lower_bound(reused_, column, {}, column_of);
    return found != reused_.end() && column_of(*found) == column ? *found : column;
  }
  [[nodiscard]] tl::unexpected<Error> explain_timeout() const;

  os::Origin origin_;
  SnapshotOwner owner_;
  std::vector<WorkerId> subjects_;  // Those that no visit has taken on.
  std::vector<WorkerId> reused_;    // The public ids that differ from those, by column.
  Incarnation incarnation_;
  bool with_bytes_;
  bool is_fetch_;  // It is of one worker, which was named.
  Deadline deadline_;
  std::vector<WorkerId> left_out_;  // The agent cannot be asked about these.
  Impasse why_left_out_;
  std::optional<Visit> visit_;
};

Result<> DeskSnapshot::follow_view() {
  const Result<MappedView> view = owner_.check_in();
  if (!view) return fail(view.error());
  if (visit_ && visit_->view.view().header == view->view().header) return {};
  if (visit_) subjects_ = visit_->fetcher.unanswered();
  visit_.reset();

  const os::RunFolder& folder = view->site().folder;
  const StateGeometry geometry = view->view().header->geometry.state;
  auto memory = view->map_desks();
  if (!memory) return fail(memory.error());
  auto bell = os::Bell::open(folder.agent_bell());
  if (!bell) return fail(bell.error());
  const Desks desks{memory->data(), geometry};
  auto mapping = std::make_unique<os::Mapping>(std::move(*memory));
  Fetcher fetcher(desks, {std::exchange(subjects_, {}), incarnation_, with_bytes_},
                  [&file = *mapping, desks] { file.unmap_pages(desks.areas()); });
  visit_.emplace(Visit{*view, std::move(mapping), std::move(*bell), desks, std::move(fetcher)});
  return {};
}

tl::unexpected<Error> DeskSnapshot::explain_timeout() const {
  const Pulse pulse = visit_->view.view().header->pulse.load();
  if (pulse.state == AgentState::waiting) {
    return fail(Errc::timed_out,
                "the deadline passed: this machine's agent is not serving, and its log says if it "
                "waits for witnesses or for `hearsay fleet recover`");
  }
  const bool serving =
      pulse.state == AgentState::running && visit_->view.now() - pulse.beat < kHeardWithin;
  return fail(Errc::timed_out, !serving ? "the deadline passed: this machine's agent is not serving"
                               : !visit_->fetcher.has_desk()
                                   ? "the deadline passed while waiting for other fetches to end"
                                   : "the deadline passed before the keepers had answered");
}

Result<std::optional<State>> DeskSnapshot::make_public(State state, const Visit& visit) const {
  const WorkerId column = state.worker;
  if (column == kRecordSubject) return state;
  owner_.note_fetched(column, state.stamp, visit.fetcher.reached());
  const View view = visit.view.view();
  if (visit.fetcher.gave_log() && view.is_of(asked_for(column), state.newer.incarnation) &&
      !is_left_out(view, column)) {
    state.obstacle = StateObstacle::kept_as_log;
    // A caller that wants bytes must not take none for the state.
    state.out_of_reach = with_bytes_;
    if (!with_bytes_) state.stamp = std::exchange(state.newer, {});
  }
  const WorkerId asked = asked_for(column);
  // The caller may have gone by its name, and the next of that name may have saved.
  if (is_fetch_ && !is_in_service(view, asked))
    return fail(Errc::unknown_worker, "it has retired, and its name may have a new id");
  // The worker has retired meanwhile, and this is of its column's next owner.
  if (!view.is_of(asked, state.stamp.incarnation)) state = {};
  state.worker = asked;
  state.out_of_reach |= is_left_out(view, column);
  return state;
}

Result<std::optional<State>> DeskSnapshot::next(Deadline deadline) {
  if (origin_.forked()) return fail(Errc::forked);
  WaitLimit limit(std::min(deadline, deadline_), owner_.are_waits_short, os::now());
  if (!left_out_.empty()) {
    State state{.worker = left_out_.back(),
                .stamp = {},
                .bytes = {},
                .newer = {},
                .out_of_reach = true,
                .kept_on = {}};
    state.obstacle = why_left_out_.obstacle;
    state.awaited = why_left_out_.machines();
    left_out_.pop_back();
    return state;
  }
  while (visit_ || !subjects_.empty()) {
    if (const Result<> followed = follow_view(); !followed) return fail(followed.error());
    Visit& visit = *visit_;
    const std::uint32_t seen = visit.desks.header().futex.load();
    const Time now = os::now();
    std::optional<State> state = visit.fetcher.poll(now);
    if (visit.fetcher.take_ring()) visit.agent_bell.ring();
    if (state) {
      Result<std::optional<State>> entry = make_public(std::move(*state), visit);
      if (visit.fetcher.left() == 0) visit_.reset();
      return entry;
    }
    if (limit.has_passed(now)) return explain_timeout();
    os::futex_wait(visit.desks.header().futex, seen,
                   std::min(limit.until(),
                            now + (visit.fetcher.has_desk() ? kLookUpEvery : kLookForDeskEvery)));
  }
  return std::nullopt;
}

Impasse impasse_of(const State& state) { return Impasse::of(state.obstacle, state.awaited); }

// Of every worker, or of some that this machine lacks. The list of workers is read only after the
// witnesses have been asked.
class FleetSnapshot final : public StateStream {
 public:
  FleetSnapshot(const SnapshotOwner& owner, const SnapshotOptions& options, Deadline deadline)
      : owner_(owner),
        options_(options),
        named_(options.workers.begin(), options.workers.end()),
        deadline_(deadline),
        record_(owner, {kRecordSubject}, {.with_bytes = false}, deadline, {}) {}

  Result<std::optional<State>> next(Deadline deadline) override {
    if (!workers_) {
      if (const Result<> listed = list_workers(deadline); !listed) return fail(listed.error());
    }
    Result<std::optional<State>> state = workers_->next(deadline);
    if (!state || *state || !impasse_ || !named_.empty()) return state;
    return fail(
        Errc::out_of_reach,
        "the snapshot may lack workers, since too few witnesses confirm this machine's list "
        "of them: name the workers to do without that");
  }

 private:
  Result<> list_named(const View& view) {
    std::vector<WorkerId> subjects;
    std::vector<WorkerId> left_out;
    for (const WorkerId q : named_) {
      const bool is_known = is_in_service(view, q);
      if (!is_known && (has_retired(view, q) || (!impasse_ && !is_left_out(view, column_of(q)))))
        return fail(Errc::unknown_worker);
      (is_known ? subjects : left_out).push_back(q);
    }
    options_.workers = named_;
    workers_.emplace(owner_, std::move(subjects), options_, deadline_, left_out, impasse_);
    return {};
  }

  Result<> list_workers(Deadline deadline) {
    const Result<std::optional<State>> record = record_.next(deadline);
    if (!record) return fail(record.error());
    if (*record) impasse_ = impasse_of(**record);
    const Result<MappedView> mapped = owner_.check_in();
    if (!mapped) return fail(mapped.error());
    const View view = mapped->view();
    if (!named_.empty()) return list_named(view);
    std::vector<WorkerId> left_out = view.left_out();
    std::vector<WorkerId> subjects;
    for (std::size_t q = 0; q < view.column_count(); ++q) {
      if (has_member(view, q) && !std::ranges::binary_search(left_out, q))
        subjects.push_back(view.id_at(static_cast<WorkerId>(q)));
    }
    for (WorkerId& q : left_out) q = view.id_at(q);
    workers_.emplace(owner_, std::move(subjects), options_, deadline_, left_out);
    return {};
  }

  SnapshotOwner owner_;
  SnapshotOptions options_;
  std::vector<WorkerId> named_;
  Deadline deadline_;
  DeskSnapshot record_;
  Impasse impasse_;
  std::optional<DeskSnapshot> workers_;
};

}  // namespace

Result<RecordCheck> check_record(MappedView view, Deadline deadline) {
  const auto check_in = [&]() -> Result<MappedView> {
    view.follow(os::now());
    return view;
  };
  return DeskSnapshot({check_in, {}}, {kRecordSubject}, {.with_bytes = false}, deadline, {})
      .next(deadline)
      .map([](const std::optional<State>& record) {
        return RecordCheck{impasse_of(*record), record->stamp.incarnation};
      });
}

Result<std::unique_ptr<StateStream>> make_snapshot(SnapshotOwner owner,
                                                   const SnapshotOptions& options,
                                                   Deadline deadline) {
  const Result<MappedView> mapped = owner.check_in();
  if (!mapped) return fail(mapped.error());
  const View view = mapped->view();
  const auto is_known = [&](WorkerId q) { return is_in_service(view, q); };
  if (std::ranges::any_of(options.workers,
                          [&](WorkerId q) { return !is_known(q) && has_retired(view, q); }))
    return fail(Errc::unknown_worker);
  if (options.workers.empty() || !std::ranges::all_of(options.workers, is_known))
    return std::make_unique<FleetSnapshot>(owner, options, deadline);
  return std::make_unique<DeskSnapshot>(std::move(owner),
                                        std::vector(options.workers.begin(), options.workers.end()),
                                        options, deadline, std::span<const WorkerId>());
}

}  // namespace hearsay
