#include "sim/failover/memories.hpp"

#include "base/error.hpp"
#include "client/resuming.hpp"
#include "sim/world/log_process.hpp"

namespace hearsay::sim {
namespace {

// A real call fails for a worker that has retired.
bool is_in_service(View view, WorkerId worker) {
  return column_of(worker) < view.column_count() && view.is_member(column_of(worker)) &&
         view.is_of(worker);
}

tl::unexpected<Error> waiting_if_no_room(const Error& error) {
  return error.code == Errc::no_room ? fail(Errc::empty) : fail(error);
}

}  // namespace

Result<Items> PublishedMemory::try_resume() {
  const WorkerId self = process_.endpoint().public_id();
  if (!fetch_) fetch_.emplace(process_.computer(), std::array{WorkerId{column_of(self)}});
  const std::optional<State> state = fetch_->poll();
  if (state) fetch_.reset();
  if (!state || !is_sure(*state) || !is_in_service(process_.view(), self)) return fail(Errc::empty);
  Items items;
  items.merge(0, state->bytes);
  return items;
}

Result<Stamp> PublishedMemory::try_save(const Items& all, std::span<const std::size_t> /*news*/) {
  std::vector<std::byte> state(std::max(all.bytes().size(), padding_));
  copy_bytes(all.bytes(), state.data());
  return process_.endpoint().publish(state, process_.computer().now()).value();
}

// A record is an offset into the state, a length, those bytes of the state, and then filling.
Result<Items> LogRead::poll() {
  const Time now = computer_.system_time();
  if (!is_open_) {
    if (const Result<> opened = reader_.try_open(now); !opened) return fail(opened.error());
    if (!is_in_service(View(view_->base()), worker_)) return fail(Errc::unknown_worker);
    is_open_ = true;
  }
  for (auto left = computer_.timeline.random.spread(20, 2000); left > 0; --left) {
    const Result<std::optional<Bytes>> record = reader_.try_next(now);
    if (!record && record.error().code == Errc::io && reader_.trouble() != LogTrouble::pages_lost)
      violate("garbled log", "a read of {:#x} fails: {}", worker_, record.error().detail);
    if (!record) return fail(record.error());
    if (!*record) {
      books_.read(worker_, reader_.stamp(), digest_, items_, least_);
      return items_;
    }
    digest_.add(**record);
    Reader in(**record);
    const std::size_t offset = in.fixed<std::uint16_t>();
    items_.merge(offset, in.take(in.fixed<std::uint16_t>()));
  }
  return fail(Errc::empty);
}

Result<Items> LoggedMemory::try_resume() {
  Result<> step = writer_ ? Result<>() : try_read();
  if (step && folds_) step = writer_->try_fold(read_->reader(), process_.computer().system_time());
  return step.map([&] { return resumed_; });
}

Result<> LoggedMemory::try_read() {
  Endpoint& endpoint = process_.endpoint();
  if (!access_) access_ = visit_log_room(process_.computer());
  if (!access_) return fail(Errc::empty);
  const Result<std::size_t> ring =
      claim_ring(*access_, column_of(endpoint.public_id()), endpoint.incarnation());
  if (!ring) return waiting_if_no_room(ring.error());
  if (!read_) read_.emplace(process_.computer(), endpoint.public_id(), *access_, books_);
  Result<Items> items = read_->poll();
  if (!items) return fail(items.error());
  resumed_ = std::move(*items);
  if (!endpoint.begin_log()) violate("refusal", "a first log could not be opened");
  digest_ = read_->digest();
  // So low that they are reached.
  writer_.emplace(*access_, *ring, read_->head(),
                  LogLimits{.most_runs = 4, .quota_pages = 200, .least_rewritten_pages = 40});
  return {};
}

Result<> LoggedMemory::check_saving() const {
  const LogTrouble trouble = writer_->gauge().read();
  return trouble >= LogTrouble::pages_lost ? fail(error_of(trouble)) : Result<>();
}

Result<> LoggedMemory::append(std::size_t offset, Bytes bits) {
  Buffer record;
  record.fixed(static_cast<std::uint16_t>(offset));
  record.fixed(static_cast<std::uint16_t>(bits.size()));
  record.append(bits);
  if (random_.one_in(long_rarity_)) {
    const std::size_t most = std::min<std::size_t>(writer_->max_record_bytes(), 12'000);
    record.append(std::vector(random_.below(most - record.size() + 1), std::byte{1}));
  }
  return writer_->try_append(record.bytes()).map([&] {
    digest_.add(record.bytes());
    if (rewrite_) rewrite_->digest.add(record.bytes());
  });
}

// Items only come, so a part that is written early lacks none that no later record has.
Result<> LoggedMemory::rewrite_some(const Items& all, bool is_urgent) {
  constexpr std::size_t kPart = 200;
  if (!rewrite_) {
    if (!is_urgent && !(rewrites_early_ && writer_->wants_rewrite())) return {};
    const Result<LogMark> mark = writer_->mark();
    if (!mark) return fail(mark.error());
    rewrite_ = {*mark};
  }
  while (rewrite_->done < all.bytes().size()) {
    const Bytes rest = all.bytes().subspan(rewrite_->done);
    const Bytes part = rest.first(std::min(rest.size(), kPart));
    if (Result<> appended = append(rewrite_->done, part); !appended) return appended;
    rewrite_->done += part.size();
    if (!is_urgent && rewrite_->done < all.bytes().size()) return {};
  }
  if (!writer_->trim(rewrite_->mark)) violate("refusal", "a log could not be trimmed");
  digest_ = std::exchange(rewrite_, std::nullopt)->digest;
  must_trim_ = false;
  ++books_.tally.log_trims;
  return {};
}

Result<Stamp> LoggedMemory::try_save(const Items& all, std::span<const std::size_t> news) {
  unlogged_.insert(unlogged_.end(), news.begin(), news.end());
  Result<> step = rewrite_some(all, must_trim_);
  while (step && !unlogged_.empty()) {
    const std::byte bit = std::byte{1} << unlogged_.front() % 8;
    step = append(unlogged_.front() / 8, {&bit, 1}).map([&] { unlogged_.pop_front(); });
  }
  const Result<Bytes> head =
      step.and_then([&] { return writer_->head_to_commit(process_.endpoint().state().copied()); });
  if (!head && head.error().code == Errc::too_large) {
    // The whole state has these, and a backlog may pass the quota by itself.
    unlogged_.clear();
    rewrite_.reset();
    must_trim_ = true;
    ++books_.tally.logs_too_large;
    return fail(Errc::empty);
  }
  if (!head) return waiting_if_no_room(head.error());
  Endpoint& endpoint = process_.endpoint();
  const Stamp stamp = endpoint.publish(*head, process_.computer().now(), true).value();
  books_.committed(endpoint.public_id(), stamp, digest_);
  return stamp;
}

}  // namespace hearsay::sim
