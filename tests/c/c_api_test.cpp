// The C API against real agents. tests/install has a program in C itself.
#include <gtest/gtest.h>
#include <hearsay/hearsay.h>
#include <poll.h>

#include <algorithm>
#include <atomic>
#include <limits>

#include "support/temp_fleet.hpp"

#define ASSERT_OK(call) ASSERT_EQ(call, HEARSAY_OK) << hearsay_last_error()

namespace hearsay::test {
namespace {

constexpr std::int64_t kPatience = 60 * HEARSAY_SECOND;

bool last_error_has(std::string_view words) {
  return std::string_view(hearsay_last_error()).find(words) != std::string_view::npos;
}

// Workers w0 and w2 are on machine m0, and w1 and w3 on m1. w3 never starts.
class CApi : public testing::Test {
 protected:
  void SetUp() override {
    const hearsay_log count_lines = [](void* context, hearsay_log_level, const char* line) {
      if (*line != '\0') ++*static_cast<std::atomic<int>*>(context);
    };
    ASSERT_OK(hearsay_agent_start(file.c_str(), "m0", count_lines, &lines_logged, &agents[0]));
    ASSERT_OK(hearsay_agent_start(file.c_str(), "m1", nullptr, nullptr, &agents[1]));
    ASSERT_OK(open("w0", HEARSAY_CONFIRM_ONE_AT_A_TIME, &w0));
    ASSERT_OK(open("w1", HEARSAY_CONFIRM_MANUAL, &w1));
    ASSERT_OK(open("w2", HEARSAY_CONFIRM_ONE_AT_A_TIME, &w2));
  }

  void TearDown() override {
    for (hearsay_worker* worker : {w0, w1, w2}) hearsay_worker_destroy(worker);
    for (hearsay_agent* agent : agents) hearsay_agent_destroy(agent);
  }

  hearsay_code open(const char* name, hearsay_confirm confirm, hearsay_worker** worker) {
    return hearsay_worker_open(file.c_str(), name, confirm, HEARSAY_FOREVER, worker);
  }

  void pass_from_w0_to_w1() {
    ASSERT_OK(hearsay_worker_send(w0, 1, "a\0b", 3, kPatience, &sent));
    ASSERT_OK(hearsay_worker_receive(w1, kPatience, &message));
  }

  // Waiting counts as life only inside the library.
  template <class Condition>
  bool eventually_with_life(Condition condition) {
    return eventually([&] {
      for (hearsay_worker* worker : {w0, w1, w2}) {
        if (worker != nullptr) hearsay_query_knows(hearsay_worker_queries(worker), 0);
      }
      return condition();
    });
  }

  TempFleet fleet{{.machines = 2, .workers = 4}};
  std::string file = fleet.file();
  std::atomic<int> lines_logged = 0;
  std::array<hearsay_agent*, 2> agents{};
  hearsay_worker* w0 = nullptr;
  hearsay_worker* w1 = nullptr;
  hearsay_worker* w2 = nullptr;
  hearsay_message_id sent{};
  hearsay_message message{};
};

TEST_F(CApi, JoinsAndRetiresWithOptionsOfALaterVersion) {
  struct {
    hearsay_worker_options options;
    std::uint64_t later;
  } given{{.fleet = file.c_str(), .name = "fresh", .flags = HEARSAY_JOIN, .timeout_ns = kPatience},
          1};
  hearsay_worker* fresh = nullptr;
  EXPECT_EQ(hearsay_worker_open_with(nullptr, &fresh), HEARSAY_INVALID_ARGUMENT);
  EXPECT_EQ(hearsay_worker_open_with(&given.options, &fresh), HEARSAY_INVALID_ARGUMENT);
  EXPECT_TRUE(last_error_has("size is not set"));
  given.options.size = sizeof given;
  EXPECT_EQ(hearsay_worker_open_with(&given.options, &fresh), HEARSAY_INVALID_ARGUMENT);
  EXPECT_TRUE(last_error_has("does not know"));
  given.later = 0;
  ASSERT_OK(hearsay_worker_open_with(&given.options, &fresh));
  const hearsay_worker_id id = hearsay_worker_self(fresh);
  hearsay_worker_retire_at_close(fresh);
  EXPECT_EQ(hearsay_worker_close(fresh, kPatience), HEARSAY_OK);
  hearsay_worker_destroy(fresh);
  ASSERT_OK(hearsay_worker_open_with(&given.options, &fresh));
  EXPECT_NE(hearsay_worker_self(fresh), id);
  hearsay_worker_destroy(fresh);
}

TEST_F(CApi, AQueuePassesToASuccessorUnlessThatWantsAFreshOne) {
  EXPECT_EQ(hearsay_worker_set_queue_grace(w1, -1), HEARSAY_INVALID_ARGUMENT);
  ASSERT_OK(hearsay_worker_set_queue_grace(w1, kPatience));
  pass_from_w0_to_w1();
  hearsay_worker_stop_for_successor(w1);
  for (const char* text : {"2", "3"})
    ASSERT_OK(hearsay_worker_send(w0, 1, text, 1, kPatience, nullptr));
  ASSERT_TRUE(eventually([&] { return hearsay_worker_stats(w1).unread == 2; }));
  EXPECT_EQ(hearsay_worker_receive(w1, kPatience, &message), HEARSAY_EMPTY);
  hearsay_worker_destroy(std::exchange(w1, nullptr));

  ASSERT_OK(open("w1", HEARSAY_CONFIRM_ONE_AT_A_TIME, &w1));
  ASSERT_OK(hearsay_worker_set_queue_grace(w1, kPatience));
  const hearsay_outcomes* ranges = nullptr;
  ASSERT_OK(hearsay_worker_left_unsettled(w1, &ranges));
  ASSERT_EQ(ranges->count, 1);
  EXPECT_EQ(ranges->items[0].last.number, sent.number);
  hearsay_free(ranges);
  ASSERT_OK(hearsay_worker_receive(w1, kPatience, &message));
  ASSERT_OK(hearsay_worker_confirm(w1, message.id));
  hearsay_worker_destroy(std::exchange(w1, nullptr));

  const hearsay_worker_options afresh{.size = sizeof afresh,
                                      .fleet = file.c_str(),
                                      .name = "w1",
                                      .confirm = HEARSAY_CONFIRM_MANUAL,
                                      .flags = HEARSAY_FRESH_QUEUE,
                                      .timeout_ns = kPatience};
  ASSERT_OK(hearsay_worker_open_with(&afresh, &w1));
  EXPECT_EQ(hearsay_worker_flush(w0, kPatience), HEARSAY_UNDELIVERED);
  ASSERT_OK(hearsay_worker_outcomes(w0, &ranges));
  ASSERT_EQ(ranges->count, 3);
  EXPECT_EQ(ranges->items[0].fate, HEARSAY_UNKNOWN);
  EXPECT_EQ(ranges->items[1].fate, HEARSAY_DELIVERED);
  EXPECT_EQ(ranges->items[2].fate, HEARSAY_NOT_DELIVERED);
  hearsay_free(ranges);
}

TEST_F(CApi, ARequestPassesAMessageAndGetsItsReply) {
  ASSERT_OK(hearsay_worker_send(w0, 1, "slow", 4, kPatience, nullptr));
  ASSERT_OK(hearsay_worker_try_request(w0, 1, "ping", 4, kPatience, 7, &sent));
  const hearsay_reply* reply = nullptr;
  EXPECT_EQ(hearsay_worker_try_take_reply(w0, sent, &reply), HEARSAY_EMPTY);
  ASSERT_OK(hearsay_worker_receive_from(w1, HEARSAY_FROM_URGENT, kPatience, &message));
  EXPECT_TRUE(message.is_request && message.tag == 7 && message.id.track == HEARSAY_TRACK_URGENT);
  ASSERT_OK(hearsay_worker_try_reply(w1, message.id, "pong", 4));
  ASSERT_OK(hearsay_worker_confirm(w1, message.id));
  hearsay_message_id finished{};
  ASSERT_TRUE(eventually(
      [&] { return hearsay_worker_next_finished_request(w0, &finished) == HEARSAY_OK; }));
  ASSERT_OK(hearsay_worker_wait_for_reply(w0, finished, kPatience, &reply));
  EXPECT_EQ(std::string_view(static_cast<const char*>(reply->payload), reply->size), "pong");
  hearsay_free(reply);
  EXPECT_EQ(hearsay_worker_try_take_reply(w0, sent, &reply), HEARSAY_INVALID_ARGUMENT);
}

TEST_F(CApi, SendOptionsOfALaterVersionAreTakenWhileTheirNewFieldsAreZero) {
  struct {
    hearsay_send_options known;
    std::uint64_t later;
  } options{{sizeof options, HEARSAY_SEND_URGENT, 0, UINT64_MAX}, 1};
  EXPECT_EQ(hearsay_worker_try_send_with(w0, 1, "x", 1, &options.known, &sent),
            HEARSAY_INVALID_ARGUMENT);
  options.later = 0;
  ASSERT_OK(hearsay_worker_send_with(w0, 1, "x", 1, kPatience, &options.known, &sent));
  ASSERT_OK(hearsay_worker_receive(w1, kPatience, &message));
  EXPECT_EQ(message.tag, UINT64_MAX);
  EXPECT_STREQ(hearsay_track_name(sent.track), "urgent");
}

TEST_F(CApi, StateIsHeldPublishedAndFetched) {
  hearsay_queries* queries = hearsay_worker_queries(w1);
  const hearsay_state* state = nullptr;
  EXPECT_EQ(hearsay_query_fetch(queries, 0, 0, kPatience, &state), HEARSAY_EMPTY);
  ASSERT_OK(hearsay_worker_resume(w0, kPatience, &state));
  EXPECT_EQ(state->stamp.incarnation, 0);
  hearsay_free(state);
  hearsay_stamp version{};
  ASSERT_OK(hearsay_worker_publish(w0, "a\0b", 3, &version));
  ASSERT_OK(hearsay_worker_resume(w0, kPatience, &state));
  EXPECT_EQ(hearsay_stamp_compare(state->stamp, version), 0);
  hearsay_free(state);
  ASSERT_OK(hearsay_worker_wait_for_copies(w0, version, kPatience));
  ASSERT_OK(hearsay_query_fetch(queries, 0, 0, kPatience, &state));
  EXPECT_EQ(std::string_view(static_cast<const char*>(state->bytes), state->size),
            std::string_view("a\0b", 3));
  EXPECT_EQ(hearsay_stamp_compare(state->stamp, version), 0);
  hearsay_free(state);

  ASSERT_OK(hearsay_worker_hold(w1, 0, version));
  hearsay_freshest answer{};
  EXPECT_TRUE(eventually_with_life([&] {
    hearsay_query_freshest(hearsay_worker_queries(w2), 0, nullptr, &answer);
    return answer.keepers.count == 1 && answer.keepers.items[0].worker == 1;
  }));

  hearsay_snapshot* snapshot = nullptr;
  ASSERT_OK(hearsay_snapshot_open(queries, nullptr, 0, 0, &snapshot));
  std::size_t entries = 0;
  for (; hearsay_snapshot_next(snapshot, kPatience, &state) == HEARSAY_OK; ++entries)
    hearsay_free(state);
  hearsay_snapshot_destroy(snapshot);
  EXPECT_EQ(entries, 4);

  const hearsay_worker_id publisher = 0;
  ASSERT_OK(hearsay_snapshot_open_without_bytes(queries, &publisher, 1, 0, &snapshot));
  ASSERT_OK(hearsay_snapshot_next(snapshot, kPatience, &state));
  EXPECT_EQ(hearsay_stamp_compare(state->stamp, version), 0);
  EXPECT_EQ(state->bytes, nullptr);
  EXPECT_EQ(state->size, 3);
  ASSERT_EQ(state->incarnation_count, 1);
  EXPECT_EQ(state->incarnations[0], version.incarnation);
  EXPECT_EQ(state->kept_on_count, state->copies);
  EXPECT_EQ(std::count(state->kept_on, state->kept_on + state->kept_on_count, state->source), 1);
  hearsay_free(state);
  hearsay_snapshot_destroy(snapshot);
}

TEST_F(CApi, SingleMessagesAreConfirmedAndAnEventLoopCanClose) {
  hearsay_worker_destroy(std::exchange(w1, nullptr));
  ASSERT_OK(open("w1", HEARSAY_CONFIRM_INDIVIDUAL, &w1));
  ASSERT_TRUE(eventually_with_life([&] {
    return hearsay_query_presence(hearsay_worker_queries(w0), 1).incarnation ==
           hearsay_worker_incarnation(w1);
  }));
  pass_from_w0_to_w1();
  const hearsay_message_id first = sent;
  pass_from_w0_to_w1();
  ASSERT_OK(hearsay_worker_confirm(w1, sent));
  hearsay_worker_begin_close(w0);
  EXPECT_EQ(hearsay_worker_flush_first(w0, 2, HEARSAY_SECOND / 10), HEARSAY_TIMED_OUT);
  ASSERT_OK(hearsay_worker_confirm(w1, first));
  hearsay_fate fate = HEARSAY_UNKNOWN;
  ASSERT_OK(hearsay_worker_wait_for_outcome(w0, first, kPatience, &fate));
  EXPECT_EQ(fate, HEARSAY_DELIVERED);
  ASSERT_OK(hearsay_worker_flush_first(w0, 2, kPatience));
  ASSERT_OK(hearsay_worker_close(w0, 0));
}

TEST_F(CApi, OnePayloadGoesToSeveralWithAResultForEach) {
  const std::array<hearsay_worker_id, 3> peers{1, 99, 2};
  const std::string payload(5000, 'x');
  std::array<hearsay_sent, 3> results{};
  EXPECT_EQ(hearsay_worker_send_to_all(w0, peers.data(), peers.size(), payload.data(),
                                       payload.size(), 0, HEARSAY_FOREVER, results.data()),
            HEARSAY_UNKNOWN_WORKER);
  EXPECT_EQ(results[1].code, HEARSAY_UNKNOWN_WORKER);
  for (const auto& [worker, result] : {std::pair(w1, results[0]), std::pair(w2, results[2])}) {
    ASSERT_OK(result.code);
    ASSERT_OK(hearsay_worker_receive(worker, kPatience, &message));
    EXPECT_EQ(message.id.receiver, result.id.receiver);
    EXPECT_EQ(std::string_view(static_cast<const char*>(message.payload), message.size), payload);
  }
}

TEST_F(CApi, AMessageArrivesWithItsIdAndKnowledge) {
  hearsay_stamp before{};
  ASSERT_OK(hearsay_worker_tick(w0, &before));
  ASSERT_NO_FATAL_FAILURE(pass_from_w0_to_w1());

  EXPECT_EQ(std::string_view(static_cast<const char*>(message.payload), message.size),
            std::string_view("a\0b", 3));
  for (const hearsay_message_id& id : {sent, message.id}) {
    EXPECT_EQ(std::tuple(id.sender, id.receiver, id.incarnation, id.number),
              std::tuple(0, 1, hearsay_worker_incarnation(w0), 1U));
  }
  EXPECT_EQ(message.send_count, 1U);
  EXPECT_GE(hearsay_stamp_compare(message.stamp, before), 0);
  const hearsay_stamp known = hearsay_query_knows(hearsay_worker_queries(w1), 0);
  EXPECT_GE(hearsay_stamp_compare(known, message.stamp), 0);
  EXPECT_EQ(hearsay_worker_stats(w0).sent, 1U);
  EXPECT_EQ(hearsay_worker_stats(w1).received, 1U);
}

TEST_F(CApi, ARejectedMessageIsUnknownUntilItsSenderDismissesThat) {
  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(hearsay_worker_send(w0, 2, "x", 1, kPatience, &sent));
    ASSERT_OK(hearsay_worker_receive(w2, kPatience, &message));
    EXPECT_EQ(hearsay_worker_receive(w2, HEARSAY_FOREVER, &message), HEARSAY_UNSETTLED);
    EXPECT_TRUE(last_error_has("add `confirm`")) << hearsay_last_error();
    EXPECT_TRUE(hearsay_worker_has_unsettled(w2));
    ASSERT_OK(count == 0 ? hearsay_worker_reject(w2, message.id) : hearsay_worker_reject_all(w2));
    EXPECT_FALSE(hearsay_worker_has_unsettled(w2));
  }
  EXPECT_EQ(hearsay_worker_flush(w0, kPatience), HEARSAY_UNDELIVERED);
  for (int life = 0; life < 3; ++life) {
    const hearsay_outcomes* outcomes = nullptr;
    ASSERT_OK(hearsay_worker_outcomes(w0, &outcomes));
    EXPECT_EQ(outcomes->count != 0, life < 2);
    EXPECT_EQ(hearsay_worker_earlier_outcomes_lost(w0), life < 2);
    for (const hearsay_outcome& outcome : std::span(outcomes->items, outcomes->count)) {
      EXPECT_EQ(outcome.fate, HEARSAY_UNKNOWN);
      EXPECT_TRUE(life == 0 || hearsay_worker_dismiss(w0, outcome) == HEARSAY_OK);
    }
    if (life == 1) hearsay_worker_dismiss_lost_outcomes(w0);
    hearsay_free(outcomes);
    hearsay_worker_destroy(std::exchange(w0, nullptr));
    ASSERT_OK(open("w0", HEARSAY_CONFIRM_ONE_AT_A_TIME, &w0));
  }
}

TEST_F(CApi, AMessageIsDeliveredOnceConfirmed) {
  ASSERT_NO_FATAL_FAILURE(pass_from_w0_to_w1());
  EXPECT_EQ(hearsay_worker_try_receive(w1, &message), HEARSAY_EMPTY);
  EXPECT_EQ(hearsay_worker_flush(w0, 50 * HEARSAY_MILLISECOND), HEARSAY_TIMED_OUT);
  ASSERT_OK(hearsay_worker_confirm(w1, message.id));
  ASSERT_OK(hearsay_worker_close(w0, std::numeric_limits<std::int64_t>::max()));
  EXPECT_EQ(hearsay_worker_tick(w0, nullptr), HEARSAY_CLOSED);

  const hearsay_outcomes* outcomes = nullptr;
  ASSERT_OK(hearsay_worker_outcomes(w0, &outcomes));
  ASSERT_EQ(outcomes->count, 1U);
  EXPECT_EQ(outcomes->items[0].fate, HEARSAY_DELIVERED);
  EXPECT_EQ(outcomes->items[0].last.number, 1U);
  hearsay_free(outcomes);
}

TEST_F(CApi, TheDescriptorAnnouncesAnEmptyMessage) {
  pollfd readable{.fd = hearsay_worker_fd(w2, HEARSAY_MESSAGES), .events = POLLIN};
  ASSERT_OK(hearsay_worker_try_send(w0, 2, nullptr, 0, nullptr));
  ASSERT_TRUE(eventually([&] {
    return poll(&readable, 1, 0) == 1 && hearsay_worker_try_receive(w2, &message) == HEARSAY_OK;
  }));
  EXPECT_EQ(message.size, 0U);
  ASSERT_OK(hearsay_worker_confirm(w2, message.id));
  EXPECT_EQ(hearsay_worker_receive(w2, 0, &message), HEARSAY_TIMED_OUT);
  hearsay_worker_stop_receiving(w2);
  EXPECT_EQ(hearsay_worker_receive(w2, kPatience, &message), HEARSAY_EMPTY);
}

TEST_F(CApi, RefusalsNameTheirCauseAndLeaveTheResultAlone) {
  hearsay_worker* other = nullptr;
  EXPECT_EQ(open("nobody", HEARSAY_CONFIRM_ONE_AT_A_TIME, &other), HEARSAY_UNKNOWN_WORKER);
  EXPECT_TRUE(last_error_has("nobody")) << hearsay_last_error();
  EXPECT_EQ(open(nullptr, HEARSAY_CONFIRM_ONE_AT_A_TIME, &other), HEARSAY_INVALID_ARGUMENT);
  EXPECT_EQ(other, nullptr);

  const std::string large(hearsay_worker_max_message_bytes(w0) + 1, 'x');
  EXPECT_EQ(hearsay_worker_try_send(w0, 1, large.data(), large.size(), &sent), HEARSAY_TOO_LARGE);
  EXPECT_TRUE(last_error_has("max_message_bytes")) << hearsay_last_error();
  EXPECT_EQ(sent.number, 0U);
  std::thread([] { EXPECT_STREQ(hearsay_last_error(), ""); }).join();
}

TEST_F(CApi, ABystanderLearnsWhoHoldsWhat) {
  ASSERT_NO_FATAL_FAILURE(pass_from_w0_to_w1());
  hearsay_queries* queries = hearsay_worker_queries(w2);
  hearsay_freshest freshest{};
  ASSERT_TRUE(eventually_with_life([&] {
    return hearsay_query_freshest(queries, 0, nullptr, &freshest) == HEARSAY_OK &&
           freshest.holders.count > 0 &&
           hearsay_stamp_compare(hearsay_query_knows_that(queries, 1, 0).stamp, message.stamp) >= 0;
  }));
  EXPECT_EQ(freshest.holders.items[0].worker, 1);
  EXPECT_EQ(freshest.holders.items[0].incarnation, hearsay_worker_incarnation(w1));

  const std::array<hearsay_worker_id, 2> group{1, 3};
  const hearsay_freshest_options without_w1{.exclude = group.data(), .exclude_count = 1};
  const hearsay_freshest_all* all = nullptr;
  ASSERT_OK(hearsay_query_freshest_all(queries, &without_w1, &all));
  ASSERT_EQ(all->count, 4U);
  EXPECT_EQ(all->items[0].holders.count, 0U);
  EXPECT_EQ(all->items[3].subject, 3);
  hearsay_free(all);

  const hearsay_exact_freshest* exact = nullptr;
  ASSERT_OK(hearsay_query_freshest_exact(queries, 0, nullptr, 20'000'000'000, &exact));
  EXPECT_EQ(exact->answer.subject, 0);
  EXPECT_EQ(exact->unanswered_count, 0U);
  hearsay_free(exact);
  EXPECT_EQ(hearsay_query_freshest_exact(queries, 999, nullptr, 0, &exact), HEARSAY_UNKNOWN_WORKER);
  EXPECT_STREQ(hearsay_doubt_name(HEARSAY_DOUBT_DISTANCE), "distance");

  const hearsay_known_by* known = nullptr;
  ASSERT_OK(hearsay_query_known_by(queries, group.data(), group.size(), 0, &known));
  EXPECT_EQ(known->least.incarnation, 0U);
  EXPECT_GE(hearsay_stamp_compare(known->most, message.stamp), 0);
  EXPECT_EQ(std::vector(known->lagging, known->lagging + known->lagging_count),
            std::vector<hearsay_worker_id>{3});
  hearsay_free(known);
}

TEST_F(CApi, ADestroyedWorkerIsReportedAsCrashed) {
  hearsay_queries* queries = hearsay_worker_queries(w0);
  hearsay_watch* watch = nullptr;
  ASSERT_OK(hearsay_watch_open(queries, &watch));
  EXPECT_GE(hearsay_watch_fd(watch), 0);
  hearsay_worker_destroy(std::exchange(w2, nullptr));

  hearsay_change change{};
  while (change.worker != 2 || change.cause != HEARSAY_CAUSE_CRASHED) {
    ASSERT_OK(hearsay_watch_next(watch, kPatience, &change));
  }
  EXPECT_EQ(change.kind, HEARSAY_WENT_SILENT);
  EXPECT_TRUE(eventually([&] { return hearsay_watch_try_next(watch, &change) == HEARSAY_EMPTY; }));
  hearsay_watch_destroy(watch);

  EXPECT_TRUE(eventually([&] {
    const hearsay_silent* silent = nullptr;
    if (hearsay_query_silent(queries, 1, HEARSAY_SILENCE_LIFE, &silent) != HEARSAY_OK) return false;
    const bool listed = std::ranges::any_of(std::span(silent->workers, silent->count), [](auto& p) {
      return p.worker == 2 && p.cause == HEARSAY_CAUSE_CRASHED;
    });
    hearsay_free(silent);
    return listed;
  }));
  EXPECT_EQ(hearsay_query_presence(queries, 2).cause, HEARSAY_CAUSE_CRASHED);
}

TEST_F(CApi, NoRunningWorkerHasBeenSilentForEver) {
  const hearsay_silent* silent = nullptr;
  ASSERT_OK(hearsay_query_silent(hearsay_worker_queries(w0), HEARSAY_FOREVER, HEARSAY_SILENCE_LIFE,
                                 &silent));
  for (const hearsay_presence& presence : std::span(silent->workers, silent->count)) {
    EXPECT_EQ(presence.cause, HEARSAY_CAUSE_NEVER_STARTED) << presence.worker;
  }
  hearsay_free(silent);
}

TEST_F(CApi, AnObserversAnswersOutliveIt) {
  hearsay_observer* observer = nullptr;
  ASSERT_OK(hearsay_observer_open(file.c_str(), "m1", kPatience, &observer));
  hearsay_queries* queries = hearsay_observer_queries(observer);
  hearsay_worker_id id = 0;
  ASSERT_OK(hearsay_query_find(queries, "w3", &id));
  EXPECT_EQ(id, 3);
  ASSERT_TRUE(eventually([&] { return hearsay_query_coverage(queries).machines_heard == 2; }));
  ASSERT_TRUE(eventually([&] { return hearsay_query_coverage(queries).reliable_in_view; }));
  const hearsay_members* members = nullptr;
  ASSERT_OK(hearsay_query_members(queries, &members));
  const hearsay_status* status = nullptr;
  ASSERT_TRUE(eventually([&] {
    hearsay_free(std::exchange(status, nullptr));
    return hearsay_query_status(queries, &status) == HEARSAY_OK && status->link_count == 1 &&
           status->links[0].state == HEARSAY_LINK_UP && status->state == HEARSAY_AGENT_RUNNING;
  }));
  hearsay_observer_destroy(observer);

  ASSERT_EQ(members->count, 4U);
  EXPECT_STREQ(members->items[3].name, "w3");
  EXPECT_STREQ(members->items[3].machine_name, "m1");
  EXPECT_EQ(status->machine, 1);
  EXPECT_EQ(status->pid, getpid());
  ASSERT_GT(status->metric_count, 0U);
  EXPECT_STRNE(status->metrics[0].help, "");
  hearsay_free(members);
  hearsay_free(status);
}

TEST_F(CApi, AnExpiredMessageIsNotDelivered) {
  ASSERT_OK(hearsay_worker_send_expiring(w0, 2, "old", 3, kPatience, HEARSAY_SECOND / 20, &sent));
  EXPECT_EQ(hearsay_worker_flush(w0, kPatience), HEARSAY_UNDELIVERED);
  ASSERT_OK(hearsay_worker_send_expiring(w0, 2, "new", 3, kPatience, HEARSAY_FOREVER, nullptr));
  const hearsay_outcomes* outcomes = nullptr;
  ASSERT_OK(hearsay_worker_outcomes(w0, &outcomes));
  ASSERT_EQ(outcomes->count, 1U);
  EXPECT_EQ(outcomes->items[0].fate, HEARSAY_NOT_DELIVERED);
  EXPECT_EQ(outcomes->items[0].last.number, sent.number);
  hearsay_free(outcomes);
  ASSERT_OK(hearsay_worker_receive(w2, kPatience, &message));
  EXPECT_EQ(std::string_view(static_cast<const char*>(message.payload), message.size), "new");
}

TEST_F(CApi, HealthHasABusyWorkerAndItsBacklog) {
  ASSERT_OK(hearsay_worker_busy_for(w1, 2 * kPatience));
  ASSERT_OK(hearsay_worker_send(w0, 1, "x", 1, kPatience, nullptr));
  const hearsay_health* health = nullptr;
  ASSERT_TRUE(eventually([&] {
    hearsay_free(std::exchange(health, nullptr));
    return hearsay_query_health(hearsay_worker_queries(w0), &health) == HEARSAY_OK &&
           health->busy_count == 1 && health->backlog_count == 1;
  }));
  EXPECT_EQ(health->busy[0].worker, 1);
  EXPECT_GT(health->busy[0].remaining_ns, kPatience / 2);
  ASSERT_EQ(health->backlogs[0].feeder_count, 1U);
  EXPECT_EQ(health->backlogs[0].feeders[0].sender, 0);
  EXPECT_EQ(health->backlogs[0].feeders[0].unread, 1U);
  hearsay_free(health);
}

TEST_F(CApi, AnAgentLogsAndStopsWhenAsked) {
  EXPECT_EQ(hearsay_agent_wait(agents[0], 0), HEARSAY_TIMED_OUT);
  hearsay_agent_stop(agents[0]);
  ASSERT_OK(hearsay_agent_wait(agents[0], HEARSAY_FOREVER));
  EXPECT_GT(lines_logged, 0);
}

TEST(CValues, NamesAndOrder) {
  EXPECT_STREQ(hearsay_code_name(HEARSAY_OK), "ok");
  EXPECT_STREQ(hearsay_code_name(HEARSAY_NAME_IN_USE), "name_in_use");
  EXPECT_STREQ(hearsay_cause_name(HEARSAY_CAUSE_STALLED), "stalled");
  EXPECT_TRUE(hearsay_retryable(HEARSAY_NAME_IN_USE));
  EXPECT_FALSE(hearsay_retryable(HEARSAY_TOO_LARGE));
  EXPECT_FALSE(hearsay_retryable(HEARSAY_OK));
  EXPECT_LT(hearsay_stamp_compare({1, 9}, {2, 1}), 0);
  EXPECT_GT(hearsay_stamp_compare({1, 9}, {1, 8}), 0);
  EXPECT_EQ(hearsay_stamp_compare({1, 9}, {1, 9}), 0);
}

TEST(CValues, AMissingFleetFileIsNamed) {
  const TempFolder folder;
  const std::string file = folder.path() / "absent.toml";
  hearsay_observer* observer = nullptr;
  EXPECT_EQ(hearsay_observer_open(file.c_str(), nullptr, 0, &observer), HEARSAY_BAD_CONFIG);
  EXPECT_TRUE(last_error_has("absent.toml")) << hearsay_last_error();
}

TEST_F(CApi, KeepsALog) {
  hearsay_state_log* log = nullptr;
  ASSERT_OK(hearsay_worker_open_log(w0, nullptr, &log));
  EXPECT_EQ(hearsay_log_commit(log, nullptr), HEARSAY_INVALID_ARGUMENT) << "it has not been found";
  ASSERT_OK(hearsay_log_append(log, "old", 3, kPatience));
  EXPECT_FALSE(hearsay_log_wants_rewrite(log));
  ASSERT_OK(hearsay_log_begin_rewrite(log));
  ASSERT_OK(hearsay_log_append(log, "a\0b", 3, kPatience));
  ASSERT_OK(hearsay_log_append(log, nullptr, 0, kPatience));
  ASSERT_OK(hearsay_log_end_rewrite(log));
  hearsay_stamp version{};
  ASSERT_OK(hearsay_log_commit(log, &version));
  hearsay_log_destroy(log);
  ASSERT_OK(hearsay_worker_wait_for_copies(w0, version, kPatience));

  ASSERT_OK(hearsay_query_read_log(hearsay_worker_queries(w1), 0, version.incarnation, &log));
  hearsay_stamp read{};
  ASSERT_TRUE(eventually([&] { return hearsay_log_stamp(log, 0, &read) == HEARSAY_OK; }));
  EXPECT_EQ(hearsay_stamp_compare(read, version), 0);
  const void* record = nullptr;
  std::size_t size = 0;
  for (const std::string_view expected : {std::string_view("a\0b", 3), std::string_view()}) {
    ASSERT_OK(hearsay_log_next(log, kPatience, &record, &size));
    EXPECT_EQ(std::string_view(static_cast<const char*>(record), size), expected);
  }
  EXPECT_EQ(hearsay_log_next(log, kPatience, &record, &size), HEARSAY_EMPTY);
  EXPECT_EQ(hearsay_log_append(log, "x", 1, kPatience), HEARSAY_INVALID_ARGUMENT);
  hearsay_worker_destroy(std::exchange(w1, nullptr));
  hearsay_log_destroy(log);
}

}  // namespace
}  // namespace hearsay::test
