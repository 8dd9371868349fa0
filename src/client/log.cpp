// `Log` and `LogStream`: a `LogWriter` and a `LogReader`, with mappings and waiting around them.
#include "client/log.hpp"

#include "client/log_reader.hpp"
#include "client/observer.hpp"
#include "client/seated_worker.hpp"
#include "os/bell.hpp"
#include "os/futex.hpp"

namespace hearsay {

// What a log needs of the handle that opened it.
struct LogOwner {
  // As in `SnapshotOwner`.
  static Result<MappedView> check_in(Queries& handle) {
    auto* const worker = dynamic_cast<SeatedWorker*>(&handle);
    return worker != nullptr ? worker->check_in() : static_cast<ViewObserver&>(handle).check_in();
  }
  static Result<> begin_log(Worker& handle) {
    auto& worker = static_cast<SeatedWorker&>(handle);
    return worker.while_open([&](SeatedWorker::Call&) { return worker.endpoint_.begin_log(); });
  }
  // `make_head` runs under the worker's lock, so that it writes to no ring of an ended incarnation.
  template <class MakeHead>
  static Result<Stamp> commit(Worker& handle, MakeHead make_head) {
    auto& worker = static_cast<SeatedWorker&>(handle);
    return worker.while_open([&](SeatedWorker::Call& call) {
      return make_head().and_then(
          [&](Bytes head) { return worker.endpoint_.publish(head, call.view_time(), true); });
    });
  }
  template <class Act>
  static auto while_open(Worker& handle, Act act) {
    return static_cast<SeatedWorker&>(handle).while_open(
        [&](SeatedWorker::Call&) { return act(); });
  }
};

namespace {

// To show life, to keep a desk, and to repeat what may succeed by now.
constexpr Time kLookAgainEvery = 25 * kMillisecond;

// All that is held of one machine's run folder.
class RoomVisit {
 public:
  static Result<std::unique_ptr<RoomVisit>> begin(Queries& handle, Deadline deadline);

  [[nodiscard]] LogAccess access() const {
    return {*LogRoom::at(room_->data()), [this] { call(); },
            [this](const std::byte* from, std::span<std::byte> into) { room_->read(from, into); }};
  }
  [[nodiscard]] View view() const { return view_.view(); }
  [[nodiscard]] bool is_forked() const { return origin_.forked(); }

  // Repeats `attempt` while it fails with `passing`. At the deadline, that becomes `timed_out`.
  template <class Attempt>
  std::invoke_result_t<Attempt> wait(Deadline deadline, Errc passing, Attempt attempt) const {
    if (is_forked()) return fail(Errc::forked);
    for (;;) {
      const std::uint32_t seen = header().futex.load();
      auto result = attempt();
      if (result || result.error().code != passing) return result;
      if (const Result<> able = check_in(); !able) return fail(able.error());
      const Time now = os::now();
      const Time until = os::to_time(deadline);
      if (now >= until) return fail(Errc::timed_out, std::move(result.error().detail));
      os::futex_wait(header().futex, seen, std::min(until, now + kLookAgainEvery));
    }
  }
  [[nodiscard]] Result<> check_in() const {
    return LogOwner::check_in(handle_).and_then([&](const MappedView& now) -> Result<> {
      if (now.view().header == view().header) return {};
      return fail(Errc::io, "this machine's shared memory was made afresh: open the log again");
    });
  }

  RoomVisit(Queries& handle, MappedView view, os::Mapping desks, os::Bell bell)
      : handle_(handle), view_(std::move(view)), desks_(std::move(desks)), bell_(std::move(bell)) {}

 private:
  [[nodiscard]] DesksHeader& header() const { return Desks{desks_.data(), {}}.header(); }
  void call() const {
    header().log_calls.fetch_add(1);
    bell_.ring();
  }
  Result<> try_map_room();

  os::Origin origin_;
  Queries& handle_;
  MappedView view_;
  os::Mapping desks_;
  os::Bell bell_;
  std::optional<os::Mapping> room_;
};

Result<> RoomVisit::try_map_room() {
  auto room = os::Mapping::open(view_.site().folder.log_room(), os::Mapping::Access::write,
                                LogRoom::kMostBytes);
  // It is shared with other users just after it is made.
  if (!room && errno != ENOENT && errno != EACCES) return fail(room.error());
  if (room && room->size() >= LogRoom::kHeaderBytes && LogRoom::at(room->data())) {
    room_.emplace(std::move(*room));
    return {};
  }
  call();
  return fail(Errc::empty, "the agent has made no room for logs: it may be stopped, or too old");
}

Result<std::unique_ptr<RoomVisit>> RoomVisit::begin(Queries& handle, Deadline deadline) {
  Result<MappedView> view = LogOwner::check_in(handle);
  if (!view) return fail(view.error());
  Result<os::Mapping> desks = view->map_desks();
  if (!desks) return fail(desks.error());
  Result<os::Bell> bell = os::Bell::open(view->site().folder.agent_bell());
  if (!bell) return fail(bell.error());
  auto visit =
      std::make_unique<RoomVisit>(handle, std::move(*view), std::move(*desks), std::move(*bell));
  return visit->wait(deadline, Errc::empty, [&] { return visit->try_map_room(); }).map([&] {
    return std::move(visit);
  });
}

template <class Interface>
class LogReading : public Interface {
 public:
  LogReading(std::unique_ptr<RoomVisit> visit, WorkerId subject)
      : visit_(std::move(visit)),
        subject_(subject),
        reader_(visit_->access(), column_of(subject)) {}
  LogReading(const LogReading&) = delete;
  ~LogReading() override {
    if (!visit_->is_forked()) reader_.give_back_desk();
  }

  Result<> find_head(Deadline deadline) {
    Result<> found = visit_->wait(deadline, Errc::empty, [&]() -> Result<> {
      // Also afterwards, since the answer may be about its column's next owner.
      const Result<> opened = is_in_service() ? reader_.try_open(os::now()) : Result<>();
      return is_in_service() ? opened : fail(Errc::unknown_worker);
    });
    return explained(std::move(found));
  }

  [[nodiscard]] Stamp stamp() const override { return reader_.stamp(); }
  Result<std::optional<Bytes>> next(Deadline deadline) override {
    return explained(visit_->wait(deadline, Errc::empty, [&] { return try_next(); }));
  }

 protected:
  [[nodiscard]] const RoomVisit& visit() const { return *visit_; }
  [[nodiscard]] const LogHead& head() const { return reader_.head(); }

 private:
  [[nodiscard]] bool is_in_service() const {
    const View view = visit_->view();
    const WorkerId column = column_of(subject_);
    return column < view.column_count() && view.is_member(column) && view.is_of(subject_);
  }
  template <class T>
  [[nodiscard]] Result<T> explained(Result<T> result) const {
    if (result || result.error().code != Errc::timed_out) return result;
    if (reader_.impasse()) {
      result.error().detail = "the deadline passed before the saved state was certain, since " +
                              std::string(explain(reader_.impasse().obstacle));
    } else if (reader_.trouble() != LogTrouble::none) {
      result.error().detail = error_of(reader_.trouble()).detail;
    }
    return result;
  }
  // A read that never has to wait must show life too.
  Result<std::optional<Bytes>> try_next() {
    if (kernel_tick_.has_passed()) {
      now_ = os::now();
      if (const Result<> able = visit_->check_in(); !able) return fail(able.error());
    }
    return reader_.try_next(now_);
  }

  std::unique_ptr<RoomVisit> visit_;
  WorkerId subject_;
  LogReader reader_;
  os::KernelTick kernel_tick_;
  Time now_ = os::now();
};

class OwnLog final : public LogReading<Log> {
 public:
  OwnLog(std::unique_ptr<RoomVisit> visit, Worker& worker)
      : LogReading(std::move(visit), worker.id()), worker_(worker) {}

  Result<> open(Deadline deadline) {
    const RingClaim claim = RingClaim::of(column_of(worker_.id()), worker_.incarnation());
    const Result<std::size_t> ring = visit().wait(deadline, Errc::empty, [&] {
      return LogOwner::while_open(worker_, [&] { return claim_ring(visit().access(), claim); });
    });
    if (!ring) return fail(ring.error());
    return find_head(deadline).and_then([&] { return LogOwner::begin_log(worker_); }).map([&] {
      writer_.emplace(visit().access(), *ring, head(),
                      LogLimits::within(visit().view().header->geometry.state.max_state_bytes));
    });
  }

  Result<> append(Bytes record, Deadline deadline) override {
    return visit().wait(deadline, Errc::no_room, [&] {
      return LogOwner::while_open(worker_, [&] { return writer_->try_append(record); });
    });
  }
  Result<Stamp> commit() override {
    return LogOwner::commit(worker_, [&] { return writer_->head_to_commit(); });
  }
  [[nodiscard]] bool wants_rewrite() const override { return writer_->wants_rewrite(); }
  Result<LogMark> mark() override {
    return LogOwner::while_open(worker_, [&] { return writer_->mark(); });
  }
  Result<> trim(LogMark mark) override {
    return LogOwner::while_open(worker_, [&] { return writer_->trim(mark); });
  }

 private:
  Worker& worker_;
  std::optional<LogWriter> writer_;
};

}  // namespace

Result<std::unique_ptr<Log>> open_log(Worker& worker, Deadline deadline) {
  auto visit = RoomVisit::begin(worker, deadline);
  if (!visit) return fail(visit.error());
  auto log = std::make_unique<OwnLog>(std::move(*visit), worker);
  if (const Result<> opened = log->open(deadline); !opened) return fail(opened.error());
  return log;
}

Result<std::unique_ptr<LogStream>> read_log(Queries& queries, WorkerId q, Deadline deadline) {
  auto visit = RoomVisit::begin(queries, deadline);
  if (!visit) return fail(visit.error());
  auto stream = std::make_unique<LogReading<LogStream>>(std::move(*visit), q);
  if (const Result<> found = stream->find_head(deadline); !found) return fail(found.error());
  return stream;
}

}  // namespace hearsay
