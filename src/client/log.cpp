// `OpenLog`: a `LogReader` and a `LogWriter`, with a visit to the room around them.
#include "client/log.hpp"

#include "client/log_owner.hpp"
#include "client/log_reader.hpp"
#include "client/log_writer.hpp"
#include "client/resuming.hpp"
#include "client/room_visit.hpp"

namespace hearsay {
namespace {

static_assert(StateLog::kMostRecordBytes == kMostLogRecordBytes);

// A ring has only one writer. So while that is folding, its worker keeps these too, and an open
// that has timed out is taken up by the next.
struct LogParts {
  std::unique_ptr<RoomVisit> visit;
  std::optional<LogReader> reader = {};
  std::optional<LogWriter> writer = {};
};

class RoomLog final : public OpenLog {
 public:
  RoomLog(std::shared_ptr<LogParts> parts, WorkerId subject, Incarnation incarnation)
      : parts_(std::move(parts)), subject_(subject), incarnation_(incarnation) {}
  RoomLog(std::shared_ptr<LogParts> parts, Worker* own, Stamp replaces)
      : parts_(std::move(parts)), subject_(own->id()), own_(own), replaces_(replaces) {}
  RoomLog(const RoomLog&) = delete;
  ~RoomLog() override {
    if (reader_ && !visit_->is_forked()) reader_->give_back_desk();
  }

  Result<> find_commit(Deadline deadline) override {
    if (is_found_) return {};
    return explained(visit_->wait(deadline, Errc::empty, [&] { return try_open(); }));
  }
  [[nodiscard]] Stamp stamp() const override { return is_found_ ? reader_->stamp() : Stamp(); }
  Result<std::optional<Bytes>> next(Deadline deadline) override {
    if (const Result<> found = find_commit(deadline); !found) return fail(found.error());
    return explained(visit_->wait(deadline, Errc::empty, [&] { return try_next(); }));
  }

  Result<> append(Bytes record, Deadline deadline) override {
    if (Result<> found = own_ != nullptr ? find_commit(deadline) : Result<>(); !found) return found;
    return visit_->wait(deadline, Errc::no_room,
                        [&] { return write([&] { return writer_->try_append(record); }); });
  }
  Result<Stamp> commit() override {
    if (!writer_ || !is_found_) return refuse_write();
    return LogOwner::commit(*own_, [&](Stamp saved) {
      writer_->follow_quota();
      return writer_->head_to_commit(saved);
    });
  }
  [[nodiscard]] bool wants_rewrite() const override { return writer_ && writer_->wants_rewrite(); }
  Result<> begin_rewrite() override {
    return write([&]() -> Result<> {
      if (!is_read_)
        return fail(Errc::invalid_argument, "read the log to its end before you rewrite it");
      return writer_->mark().map([&](LogMark mark) { rewrite_ = mark; });
    });
  }
  Result<> end_rewrite() override {
    return write([&]() -> Result<> {
      if (!rewrite_) return fail(Errc::invalid_argument, "no rewrite of the log is under way");
      return writer_->trim(*rewrite_).map([&] { rewrite_.reset(); });
    });
  }

 private:
  Result<> try_open();
  Result<> try_find_commit();
  Result<> begin_writing(std::size_t ring);
  [[nodiscard]] bool is_in_service() const;
  Result<> inquire();
  Result<std::optional<Bytes>> try_next();

  template <class Act>
  Result<> write(Act act) {
    if (!writer_ || !is_found_) return refuse_write();
    return LogOwner::while_open(*own_, [&] {
      writer_->follow_quota();
      return act();
    });
  }
  [[nodiscard]] tl::unexpected<Error> refuse_write() const {
    return fail(Errc::invalid_argument, own_ != nullptr ? "read the log before you commit to it"
                                                        : "this log was opened only to be read");
  }
  template <class T>
  [[nodiscard]] Result<T> explained(Result<T> result) const {
    if (result || result.error().code != Errc::timed_out) return result;
    std::string& detail = result.error().detail;
    if (reader_ && reader_->impasse()) {
      detail = explain_uncertainty(reader_->impasse().obstacle);
    } else if (reader_ && reader_->trouble() != LogTrouble::none) {
      detail = error_of(reader_->trouble()).detail;
    } else if (detail.empty()) {
      detail = "the deadline passed before this machine's agent had answered";
    }
    return result;
  }

  std::shared_ptr<LogParts> parts_;
  RoomVisit* visit_ = parts_->visit.get();
  std::optional<LogReader>& reader_ = parts_->reader;
  std::optional<LogWriter>& writer_ = parts_->writer;
  WorkerId subject_;
  Incarnation incarnation_ = 0;
  Worker* own_ = nullptr;  // Unless it is only to be read.
  Stamp replaces_;
  std::unique_ptr<StateStream> inquiry_;
  Time inquire_at_ = kLongAgo;
  bool is_found_ = false;
  bool is_read_ = false;
  os::KernelTick kernel_tick_;
  Time now_ = os::now();
  std::optional<LogMark> rewrite_;
};

bool RoomLog::is_in_service() const {
  const View view = visit_->view();
  const WorkerId column = column_of(subject_);
  return column < view.column_count() && view.is_member(column) && view.is_of(subject_) &&
         !std::ranges::binary_search(view.left_out(), column);
}

// This machine may only have yet to hear of the worker. A snapshot asks the witnesses.
Result<> RoomLog::inquire() {
  const auto unsure = fail(Errc::empty, "this machine does not have that worker, but others may");
  if (!inquiry_) {
    if (os::now() < inquire_at_) return unsure;
    auto made = visit_->handle().snapshot(kNever, {.workers = {&subject_, 1}, .with_bytes = false});
    if (!made) return fail(made.error());
    inquiry_ = std::move(*made);
  }
  const Result<std::optional<State>> entry = inquiry_->next(Deadline());
  if (!entry && entry.error().code == Errc::timed_out) return unsure;
  inquiry_.reset();
  if (!entry) return fail(entry.error());
  inquire_at_ = os::now() + RoomVisit::kLookAgainEvery;
  return unsure;
}

Result<> RoomLog::try_find_commit() {
  if (Result<> mapped = visit_->try_map_room(); !mapped) return mapped;
  if (!reader_) reader_.emplace(visit_->access(), column_of(subject_), incarnation_);
  Result<std::size_t> ring;
  if (own_ != nullptr) {
    const Incarnation own = own_->incarnation();
    ring = LogOwner::while_open(
        *own_, [&] { return claim_ring(visit_->access(), column_of(subject_), own); });
    if (!ring) return fail(ring.error());
  }
  if (!is_in_service()) return inquire();
  inquiry_.reset();
  Result<> opened = reader_->try_open(os::now(), replaces_);
  // The answer may be about its column's next owner.
  if (!is_in_service()) return inquire();
  if (opened && !visit_->view().is_of(subject_, reader_->stamp().incarnation))
    return fail(Errc::unknown_worker, "that incarnation was another worker's");
  if (!opened) return opened;
  if (own_ != nullptr) return begin_writing(*ring);
  LogOwner::note_fetched(visit_->handle(), column_of(subject_), reader_->stamp(),
                         reader_->reached());
  return {};
}

Result<> RoomLog::try_open() {
  Result<> opened = writer_ ? Result<>() : try_find_commit();
  if (opened && writer_) {
    opened = LogOwner::while_open(*own_, [&] {
      Result<> folded = writer_->try_fold(*reader_, os::now());
      LogOwner::opening_log(*own_) = folded ? nullptr : parts_;
      return folded;
    });
    if (!opened && opened.error().code == Errc::empty) {
      opened.error().detail.insert(0,
                                   "the log has been resumed so often that part of it is being "
                                   "copied: call again, or allow more time. ");
    }
  }
  is_found_ = opened.has_value();
  is_read_ = is_found_ && reader_->head().runs.empty();
  return opened;
}

Result<> RoomLog::begin_writing(std::size_t ring) {
  const std::size_t max_state_bytes = visit_->view().header->geometry.state.max_state_bytes;
  Result<LogAccess> access = visit_->access_to_ring(ring);
  if (!access) return fail(access.error());
  LogWriter writer(std::move(*access), ring, reader_->head(), LogLimits::within(max_state_bytes));
  writer.follow_quota();
  // As after a rewrite, or each restore would leave a whole log on three disks.
  if (reader_->replaces_log()) writer.outlive_earlier();
  // A wait for a commit may outlast this log.
  const auto trouble = [room = visit_->room(), gauge = writer.gauge()] { return gauge.read(); };
  return LogOwner::begin_log(*own_, trouble).map([&] { writer_.emplace(std::move(writer)); });
}

// A read that never has to wait must show life too.
Result<std::optional<Bytes>> RoomLog::try_next() {
  if (kernel_tick_.has_passed()) {
    now_ = os::now();
    if (const Result<> able = visit_->check_in(); !able) return fail(able.error());
  }
  Result<std::optional<Bytes>> record = reader_->try_next(now_);
  is_read_ |= record && !*record;
  return record;
}

Result<std::unique_ptr<OpenLog>> make_log(Queries& handle, auto... arguments) {
  Result<std::unique_ptr<RoomVisit>> visit = RoomVisit::begin(handle);
  if (!visit) return fail(visit.error());
  return std::make_unique<RoomLog>(std::make_shared<LogParts>(LogParts{std::move(*visit)}),
                                   arguments...);
}

}  // namespace

Result<std::unique_ptr<OpenLog>> OpenLog::to_read(Queries& handle, WorkerId q,
                                                  const FetchOptions& options) {
  return make_log(handle, q, options.incarnation);
}

Result<std::unique_ptr<OpenLog>> OpenLog::to_write(Worker& worker, Stamp replaces) {
  if (!replaces.known() && LogOwner::check_in(worker)) {
    std::shared_ptr<void> parts;
    std::ignore = LogOwner::while_open(worker, [&] {
      if (LogOwner::opening_log(worker).use_count() == 1) parts = LogOwner::opening_log(worker);
      return Result<>();
    });
    if (parts)
      return std::make_unique<RoomLog>(std::static_pointer_cast<LogParts>(parts), &worker,
                                       replaces);
  }
  return make_log(worker, &worker, replaces);
}

Result<std::unique_ptr<OpenLog>> OpenLog::found(Result<std::unique_ptr<OpenLog>> log,
                                                Deadline deadline) {
  if (!log) return log;
  if (const Result<> sure = (*log)->find_commit(deadline); !sure) return fail(sure.error());
  return log;
}

Result<std::unique_ptr<StateLog>> Worker::open_log(Deadline deadline, Stamp replaces) {
  return OpenLog::found(OpenLog::to_write(*this, replaces), deadline);
}

Result<std::unique_ptr<LogStream>> Queries::read_log(WorkerId q, Deadline deadline,
                                                     const FetchOptions& options) {
  return OpenLog::found(OpenLog::to_read(*this, q, options), deadline);
}

}  // namespace hearsay
