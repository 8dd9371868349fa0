#include "client/snapshot.hpp"

#include "base/error.hpp"
#include "client/fetcher.hpp"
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
               Deadline deadline, std::span<const WorkerId> left_out)
      : owner_(std::move(owner)),
        subjects_(std::move(subjects)),
        incarnation_(options.incarnation),
        with_bytes_(options.with_bytes),
        deadline_(deadline),
        left_out_(left_out.rbegin(), left_out.rend()) {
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
  Deadline deadline_;
  std::vector<WorkerId> left_out_;  // The agent cannot be asked about these.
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
  const bool serving =
      pulse.state == AgentState::running && visit_->view.now() - pulse.beat < kHeardWithin;
  return fail(Errc::timed_out, !serving ? "the deadline passed: this machine's agent is not serving"
                               : !visit_->fetcher.has_desk()
                                   ? "the deadline passed while waiting for other fetches to end"
                                   : "the deadline passed before the keepers had answered");
}

Result<std::optional<State>> DeskSnapshot::next(Deadline deadline) {
  if (origin_.forked()) return fail(Errc::forked);
  const Time until = os::to_time(std::min(deadline, deadline_));
  if (!left_out_.empty()) {
    State state{.worker = left_out_.back(),
                .stamp = {},
                .bytes = {},
                .newer = {},
                .out_of_reach = true,
                .kept_on = {}};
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
      owner_.note_fetched(state->worker, state->stamp, visit.fetcher.reached());
      // The worker has retired meanwhile, and this is of its column's next owner.
      const WorkerId asked = asked_for(state->worker);
      if (!visit.view.view().is_of(asked, state->stamp.incarnation)) *state = {};
      state->worker = asked;
      if (visit.fetcher.left() == 0) visit_.reset();
      return state;
    }
    if (now >= until) return explain_timeout();
    os::futex_wait(
        visit.desks.header().futex, seen,
        std::min(until, now + (visit.fetcher.has_desk() ? kLookUpEvery : kLookForDeskEvery)));
  }
  return std::nullopt;
}

}  // namespace

Result<std::unique_ptr<StateStream>> make_snapshot(SnapshotOwner owner,
                                                   const SnapshotOptions& options,
                                                   Deadline deadline) {
  const Result<MappedView> mapped = owner.check_in();
  if (!mapped) return fail(mapped.error());
  const View view = mapped->view();
  if (!std::ranges::all_of(options.workers, [&](WorkerId q) {
        return has_member(view, column_of(q)) && view.is_of(q);
      }))
    return fail(Errc::unknown_worker);
  std::vector<WorkerId> subjects(options.workers.begin(), options.workers.end());
  const auto left_out = subjects.empty() ? view.left_out() : std::vector<WorkerId>();
  for (std::size_t q = 0; options.workers.empty() && q < view.column_count(); ++q) {
    if (has_member(view, q) && !std::ranges::binary_search(left_out, q))
      subjects.push_back(view.id_at(static_cast<WorkerId>(q)));
  }
  return std::make_unique<DeskSnapshot>(std::move(owner), std::move(subjects), options, deadline,
                                        left_out);
}

}  // namespace hearsay
