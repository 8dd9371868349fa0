#include "c/answer.hpp"
#include "c/boundary.hpp"
#include "c/convert.hpp"
#include "client/admission.hpp"
#include "client/interrupter.hpp"

using namespace hearsay;
using namespace hearsay::c;

namespace {

constexpr std::size_t kLeastOptionsSize =
    offsetof(hearsay_worker_options, news_about_count) + sizeof(size_t);

Result<WorkerOptions> options_of(const hearsay_worker_options& given) {
  constexpr unsigned kFlags =
      unsigned{HEARSAY_TAKE_OVER} | HEARSAY_FRESH_QUEUE | HEARSAY_JOIN | HEARSAY_NEWS_ABOUT_ALL;
  const auto has = [&](unsigned flag) { return (given.flags & flag) != 0; };
  if (given.fleet == nullptr) return fail(Errc::invalid_argument, "the fleet file's path is null");
  if (given.name == nullptr) return fail(Errc::invalid_argument, "the worker's name is null");
  if (static_cast<unsigned>(given.confirm) > HEARSAY_CONFIRM_INDIVIDUAL)
    return fail(Errc::invalid_argument, "confirm is not a hearsay_confirm");
  if (has(~kFlags))
    return fail(Errc::invalid_argument, "flags has a bit that this version does not know");
  const std::span names(given.news_about, given.news_about == nullptr ? 0 : given.news_about_count);
  if (std::ranges::count(names, nullptr) != 0)
    return fail(Errc::invalid_argument, "a name in news_about is null");
  return WorkerOptions{.fleet = given.fleet,
                       .name = given.name,
                       .confirm = static_cast<Confirm>(given.confirm),
                       .timeout = timeout(given.timeout_ns),
                       .news_about = {names.begin(), names.end()},
                       .news_about_all = has(HEARSAY_NEWS_ABOUT_ALL),
                       .take_over = has(HEARSAY_TAKE_OVER),
                       .fresh_queue = has(HEARSAY_FRESH_QUEUE),
                       .join = has(HEARSAY_JOIN),
                       .group = given.group != nullptr ? given.group : ""};
}

}  // namespace

hearsay_code hearsay_worker_open_with(const hearsay_worker_options* options,
                                      hearsay_worker** worker) {
  return guard([&] {
    return read_options(options, kLeastOptionsSize)
        .and_then(options_of)
        .and_then([&](const WorkerOptions& read) {
          return hand_over(open_in_role(read, Role::receives_too), worker);
        });
  });
}

hearsay_code hearsay_worker_open_with_news(const char* fleet, const char* name,
                                           hearsay_confirm confirm, int64_t timeout_ns,
                                           const char* const* news_about, size_t count,
                                           hearsay_worker** worker) {
  const unsigned flags = news_about == nullptr ? HEARSAY_NEWS_ABOUT_ALL : 0;
  const hearsay_worker_options options{sizeof options, fleet,      name,       confirm,
                                       flags,          timeout_ns, news_about, count};
  return hearsay_worker_open_with(&options, worker);
}

hearsay_code hearsay_worker_open(const char* fleet, const char* name, hearsay_confirm confirm,
                                 int64_t timeout_ns, hearsay_worker** worker) {
  const char* const nobody = nullptr;
  return hearsay_worker_open_with_news(fleet, name, confirm, timeout_ns, &nobody, 0, worker);
}

hearsay_code hearsay_worker_leave_group(hearsay_worker* worker, int64_t timeout_ns) {
  return guard([&] { return object(worker)->leave_group(deadline(timeout_ns)); });
}

void hearsay_worker_retire_at_close(hearsay_worker* worker) { object(worker)->retire_at_close(); }

hearsay_code hearsay_worker_close(hearsay_worker* worker, int64_t timeout_ns) {
  return guard([&] { return object(worker)->close(deadline(timeout_ns)); });
}

void hearsay_worker_destroy(hearsay_worker* worker) { delete object(worker); }

hearsay_worker_id hearsay_worker_self(const hearsay_worker* worker) { return object(worker)->id(); }

uint64_t hearsay_worker_incarnation(const hearsay_worker* worker) {
  return object(worker)->incarnation();
}

size_t hearsay_worker_max_message_bytes(const hearsay_worker* worker) {
  return object(worker)->max_message_bytes();
}

size_t hearsay_worker_max_urgent_bytes(const hearsay_worker* worker) {
  return object(worker)->max_urgent_bytes();
}

hearsay_queries* hearsay_worker_queries(hearsay_worker* worker) {
  return handle<hearsay_queries>(object(worker));
}

hearsay_code hearsay_worker_tick(hearsay_worker* worker, hearsay_stamp* stamp) {
  return guard([&] { return store(object(worker)->tick(), stamp); });
}

hearsay_code hearsay_worker_busy_for(hearsay_worker* worker, int64_t span_ns) {
  return guard([&] { return object(worker)->busy_for(Duration(span_ns)); });
}

hearsay_code hearsay_worker_outcomes(hearsay_worker* worker, const hearsay_outcomes** outcomes) {
  return guard([&] {
    Answer memory;
    // Each range is given once, so nothing may fail after they are taken.
    std::vector<Outcome>& ranges = memory.keep(std::vector<Outcome>());
    std::unique_ptr<hearsay_outcomes, decltype(&hearsay_free)> answer(
        memory.release(hearsay_outcomes{}), hearsay_free);
    ranges = object(worker)->outcomes();
    *answer = {Answer::convert_in_place(ranges, kToC), ranges.size()};
    *outcomes = answer.release();
  });
}

hearsay_code hearsay_worker_dismiss(hearsay_worker* worker, hearsay_outcome outcome) {
  return guard([&] {
    return object(worker)->dismiss(
        {from_c(outcome.first), from_c(outcome.last), static_cast<Fate>(outcome.fate)});
  });
}

bool hearsay_worker_earlier_outcomes_lost(const hearsay_worker* worker) {
  return object(worker)->earlier_outcomes_lost();
}

void hearsay_worker_dismiss_lost_outcomes(hearsay_worker* worker) {
  object(worker)->dismiss_lost_outcomes();
}

void hearsay_worker_stop_receiving(hearsay_worker* worker) { object(worker)->stop_receiving(); }

void hearsay_worker_stop_for_successor(hearsay_worker* worker) {
  object(worker)->stop_receiving(Drain::for_successor);
}

hearsay_code hearsay_worker_set_queue_grace(hearsay_worker* worker, int64_t grace_ns) {
  return guard([&] { return object(worker)->set_queue_grace(Duration(grace_ns)); });
}

hearsay_code hearsay_worker_left_unsettled(hearsay_worker* worker,
                                           const hearsay_outcomes** ranges) {
  return guard([&] {
    Answer memory;
    std::vector<Outcome>& left = memory.keep(object(worker)->left_unsettled());
    *ranges = memory.release(hearsay_outcomes{Answer::convert_in_place(left, kToC), left.size()});
  });
}

hearsay_code hearsay_worker_wait_for_outcome(hearsay_worker* worker, hearsay_message_id id,
                                             int64_t timeout_ns, hearsay_fate* fate) {
  return guard([&] {
    return object(worker)->wait_for_outcome(from_c(id), deadline(timeout_ns)).map([&](Fate found) {
      *fate = static_cast<hearsay_fate>(found);
    });
  });
}

hearsay_code hearsay_worker_watch_outcome(hearsay_worker* worker, hearsay_message_id id,
                                          hearsay_fate* fate) {
  return guard([&] {
    return object(worker)->stepwise().watch_outcome(from_c(id)).map([&](Fate found) {
      *fate = static_cast<hearsay_fate>(found);
    });
  });
}

hearsay_code hearsay_worker_next_watched_outcome(hearsay_worker* worker, hearsay_message_id* id) {
  return guard([&] {
    const std::optional<MessageId> next = object(worker)->stepwise().next_watched_outcome();
    return store(next ? Result<MessageId>(*next) : fail(Errc::empty), id);
  });
}

void hearsay_worker_unwatch_outcome(hearsay_worker* worker, hearsay_message_id id) {
  object(worker)->stepwise().unwatch_outcome(from_c(id));
}

unsigned hearsay_worker_ready(hearsay_worker* worker, unsigned interest) {
  return object(worker)->stepwise().ready(interest);
}

void hearsay_worker_shorten_waits(hearsay_worker* worker) {
  object(worker)->stepwise().shorten_waits();
}

hearsay_code hearsay_worker_flush(hearsay_worker* worker, int64_t timeout_ns) {
  return guard([&] { return object(worker)->flush(deadline(timeout_ns)); });
}

hearsay_code hearsay_worker_flush_first(hearsay_worker* worker, uint64_t count,
                                        int64_t timeout_ns) {
  return guard([&] { return object(worker)->stepwise().flush_first(count, deadline(timeout_ns)); });
}

void hearsay_worker_begin_close(hearsay_worker* worker) {
  object(worker)->stepwise().begin_close();
}

hearsay_code hearsay_worker_try_retire(hearsay_worker* worker) {
  return guard([&] { return object(worker)->stepwise().try_retire(); });
}

hearsay_interrupter hearsay_set_interrupter(hearsay_interrupter interrupter) {
  const Interrupter earlier =
      std::exchange(this_threads_interrupter, {interrupter.has_given_up, interrupter.context});
  return {earlier.has_given_up, earlier.context};
}

int hearsay_worker_fd(hearsay_worker* worker, unsigned interest) {
  return object(worker)->fd(interest);
}

hearsay_stats hearsay_worker_stats(hearsay_worker* worker) { return to_c(object(worker)->stats()); }
