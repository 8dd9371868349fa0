// hearsay._native: the C API as plain functions. hearsay/_native.pyi gives their types.
//
// A call that may wait releases the GIL, and handles no signals: the package keeps such calls
// short, or else they use `heeding_signals`. Calls that cannot wait keep the GIL, which costs less
// than passing it on, except for the one that can take milliseconds.
#include <unistd.h>

#include <cstring>

#include "arguments.hpp"
#include "descriptor.hpp"
#include "handover.hpp"
#include "log.hpp"
#include "message.hpp"
#include "results.hpp"

namespace hearsay::python {
namespace {

// Exports a call of the C API that cannot fail or wait.
template <auto Function>
constexpr auto kPlain = nullptr;
template <class Value, class Handle, class... Rest, Value (*Function)(Handle*, Rest...)>
constexpr auto kPlain<Function> = +[](std::remove_const_t<Handle>* handle, Rest... rest) {
  if constexpr (std::is_void_v<Value>) {
    Function(handle, rest...);
    return none();
  } else {
    return to_python(Function(handle, rest...));
  }
};

// Exports one that takes only a handle, and writes a result.
template <auto Function>
constexpr auto kAsk = nullptr;
template <class Handle, class Value, hearsay_code (*Function)(Handle*, Value*)>
constexpr auto kAsk<Function> = +[](Handle* handle) {
  Value value{};
  return result(Function(handle, &value), value);
};

// Exports one that gives only a code.
template <auto Function>
constexpr auto kAct = nullptr;
template <class... Parameters, hearsay_code (*Function)(Parameters...)>
constexpr auto kAct<Function> = +[](Parameters... values) { return result(Function(values...)); };

// False if the time ran out.
PyObject* finished(hearsay_code code) {
  return code == HEARSAY_TIMED_OUT ? to_python(false) : result(code, true);
}

// `without_gil` for a call that awaits the agent's answer. Signal handlers run meanwhile, and it
// fails with their exception set if one raises. Only the main thread runs any, and another must not
// take the GIL back inside the library, since that may end it.
template <class Call>
hearsay_code heeding_signals(Call call) {
  if (gettid() != getpid()) return without_gil(call);
  const auto has_raised = [](void* context) {
    auto*& saved = *static_cast<PyThreadState**>(context);
    PyEval_RestoreThread(saved);
    const bool raised = PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0;
    saved = PyEval_SaveThread();
    return raised;
  };
  PyThreadState* state = PyEval_SaveThread();
  const hearsay_interrupter earlier = hearsay_set_interrupter({has_raised, &state});
  const hearsay_code code = call();
  hearsay_set_interrupter(earlier);
  PyEval_RestoreThread(state);
  return code;
}

PyObject* open_worker(const char* fleet, const char* name, std::uint64_t confirm,
                      const Payload& news_about, std::uint64_t flags, const char* group) {
  // `confirm` is a place in the order of `hearsay.Confirm`.
  static_assert(HEARSAY_CONFIRM_ONE_AT_A_TIME == 0 && HEARSAY_CONFIRM_MANUAL == 1 &&
                HEARSAY_CONFIRM_INDIVIDUAL == 2);
  // `flags` is a sum of `OPEN_FLAGS`.
  static_assert(HEARSAY_TAKE_OVER == 1 && HEARSAY_FRESH_QUEUE == 2 && HEARSAY_JOIN == 4 &&
                HEARSAY_NEWS_ABOUT_ALL == 8);
  // Each name ends in a zero byte.
  std::vector<const char*> names;
  const auto* const first = static_cast<const char*>(news_about.view.buf);
  for (const char* next = first; next < first + news_about.view.len; next += std::strlen(next) + 1)
    names.push_back(next);
  hearsay_worker* worker = nullptr;
  const hearsay_worker_options options{.size = sizeof options,
                                       .fleet = fleet,
                                       .name = name,
                                       .confirm = static_cast<hearsay_confirm>(confirm),
                                       .flags = static_cast<unsigned>(flags),
                                       .news_about = names.data(),
                                       .news_about_count = names.size(),
                                       .group = group};
  const auto code = heeding_signals([&] { return hearsay_worker_open_with(&options, &worker); });
  if (PyErr_Occurred() != nullptr) return nullptr;
  return code == HEARSAY_OK ? worker_capsule(worker) : raise(code);
}

// A timeout this short only says that the caller will wait and try again.
bool is_instant(Time timeout) { return timeout.ns >= 0 && timeout.ns < 100; }

PyObject* try_send(hearsay_worker* worker, hearsay_worker_id peer, const Payload& payload) {
  hearsay_message_id id{};
  const auto code = hearsay_worker_try_send(worker, peer, payload.view.buf, payload.view.len, &id);
  return result_unless(HEARSAY_NO_ROOM, code, id);
}

// `time.monotonic` reads CLOCK_MONOTONIC.
hearsay_send_options send_options(Time expires_at, std::uint64_t tag, bool urgent) {
  const unsigned flags = HEARSAY_SEND_EXPIRING_AT | (urgent ? HEARSAY_SEND_URGENT : 0);
  return {sizeof(hearsay_send_options), flags, expires_at.ns, tag};
}

PyObject* send(hearsay_worker* worker, hearsay_worker_id peer, const Payload& payload, Time timeout,
               Time expires_at, std::uint64_t tag, bool urgent) {
  const hearsay_send_options options = send_options(expires_at, tag, urgent);
  hearsay_message_id id{};
  const auto call = [&] {
    return hearsay_worker_send_with(worker, peer, payload.view.buf, payload.view.len, timeout.ns,
                                    &options, &id);
  };
  return result_unless(HEARSAY_TIMED_OUT, is_instant(timeout) ? call() : without_gil(call), id);
}

// Gives an id or the name of a code for each peer, and the first refusal's message.
PyObject* send_to_all(hearsay_worker* worker, const WorkerIds& peers, const Payload& payload,
                      Time timeout, Time expires_at, std::uint64_t tag, bool urgent) {
  const hearsay_send_options options = send_options(expires_at, tag, urgent);
  std::vector<hearsay_sent> sent(peers.size());
  const auto call = [&] {
    return hearsay_worker_send_to_all_with(worker, peers.data(), peers.size(), payload.view.buf,
                                           payload.view.len, timeout.ns, &options, sent.data());
  };
  const hearsay_code code = is_instant(timeout) ? call() : without_gil(call);
  const Owned why(PyUnicode_FromString(code == HEARSAY_OK ? "" : hearsay_last_error()));
  const Owned results(why ? PyList_New(0) : nullptr);
  if (!results) return nullptr;
  for (const hearsay_sent& one : sent) {
    const Owned item(one.code == HEARSAY_OK ? to_python(one.id)
                                            : PyUnicode_FromString(hearsay_code_name(one.code)));
    if (!item || PyList_Append(results.get(), item.get()) != 0) return nullptr;
  }
  return PyTuple_Pack(2, results.get(), why.get());
}

PyObject* send_request(hearsay_worker* worker, hearsay_worker_id peer, const Payload& payload,
                       Time timeout, Time expires_at, std::uint64_t tag) {
  const hearsay_send_options options = send_options(expires_at, tag, true);
  hearsay_message_id id{};
  const auto call = [&] {
    return hearsay_worker_send_request(worker, peer, payload.view.buf, payload.view.len, timeout.ns,
                                       &options, &id);
  };
  return result_unless(HEARSAY_TIMED_OUT, is_instant(timeout) ? call() : without_gil(call), id);
}

PyObject* wait_for_result(hearsay_worker* worker, hearsay_message_id request, Time timeout) {
  return finished(
      without_gil([&] { return hearsay_worker_wait_for_result(worker, request, timeout.ns); }));
}

template <auto Next>
PyObject* next_id(hearsay_worker* worker) {
  hearsay_message_id id{};
  const auto code = Next(worker, &id);
  return result_unless(HEARSAY_EMPTY, code, id);
}

PyObject* wait_for_outcome(hearsay_worker* worker, hearsay_message_id id, Time timeout) {
  hearsay_fate fate{};
  const auto wait = [&] { return hearsay_worker_wait_for_outcome(worker, id, timeout.ns, &fate); };
  return result_unless(HEARSAY_TIMED_OUT, timeout.ns == 0 ? wait() : without_gil(wait), fate);
}

PyObject* watch_outcome(hearsay_worker* worker, hearsay_message_id id) {
  hearsay_fate fate{};
  return result_unless(HEARSAY_EMPTY, hearsay_worker_watch_outcome(worker, id, &fate), fate);
}

PyObject* ready(hearsay_worker* worker, std::uint64_t interest) {
  return to_python(hearsay_worker_ready(worker, static_cast<unsigned>(interest)));
}

PyObject* reply(hearsay_worker* worker, hearsay_message_id request, const Payload& payload,
                Time timeout) {
  const auto call = [&] {
    return hearsay_worker_reply(worker, request, payload.view.buf, payload.view.len, timeout.ns);
  };
  if (timeout.ns != 0) return finished(is_instant(timeout) ? call() : without_gil(call));
  const auto code = hearsay_worker_try_reply(worker, request, payload.view.buf, payload.view.len);
  return finished(code == HEARSAY_NO_ROOM ? HEARSAY_TIMED_OUT : code);
}

PyObject* wait_for_message(hearsay_worker* worker, hearsay_from from, Time timeout) {
  const auto wait = [&] { return hearsay_worker_wait_for_message_from(worker, from, timeout.ns); };
  return finished(timeout.ns == 0 ? wait() : without_gil(wait));
}

PyObject* busy_for(hearsay_worker* worker, Time span) {
  return result(hearsay_worker_busy_for(worker, span.ns));
}

template <auto Stop>
PyObject* stop(hearsay_worker* worker, hearsay_from from) {
  return result(Stop(worker, from));
}

PyObject* set_queue_grace(hearsay_worker* worker, Time grace) {
  return result(hearsay_worker_set_queue_grace(worker, grace.ns));
}

PyObject* flush_first(PyObject* handle, std::uint64_t count, Time timeout) {
  hearsay_worker* worker = nullptr;
  if (!read(handle, worker)) return nullptr;
  const auto flush = [&] { return hearsay_worker_flush_first(worker, count, timeout.ns); };
  const hearsay_code code = timeout.ns == 0 ? flush() : without_gil(flush);
  if (code == HEARSAY_UNDELIVERED) flush_failure_of(handle) = hearsay_last_error();
  return finished(code);
}

PyObject* flush_failure(PyObject* handle) {
  hearsay_worker* worker = nullptr;
  return read(handle, worker) ? PyUnicode_FromString(flush_failure_of(handle).c_str()) : nullptr;
}

PyObject* try_retire(hearsay_worker* worker) { return finished(hearsay_worker_try_retire(worker)); }

// It ends the last payload's life, so it keeps the GIL, and does not wait.
PyObject* close(hearsay_worker* worker) {
  const hearsay_code code = hearsay_worker_close(worker, 0);
  if (code != HEARSAY_UNSETTLED) return finished(code);
  return raise(code,
               "the worker has closed with a message unsettled, whose sender is told `unknown`: "
               "put each message's work under `with message:`, or call worker.confirm(message.id) "
               "after it. To give up on those in hand, call worker.reject() before closing");
}

void destroy_descriptor(Descriptor* descriptor) { delete descriptor; }

PyObject* new_descriptor() { return capsule<destroy_descriptor>(HEARSAY_OK, new Descriptor); }

PyObject* worker_fd(hearsay_worker* worker, Descriptor* descriptor, std::uint64_t interest) {
  return descriptor->copy_of(hearsay_worker_fd(worker, static_cast<unsigned>(interest)));
}

PyObject* watch_fd(hearsay_watch* watch, Descriptor* descriptor) {
  return descriptor->copy_of(hearsay_watch_fd(watch));
}

PyObject* open_observer(const char* fleet, const char* machine) {
  hearsay_observer* observer = nullptr;
  const auto code =
      heeding_signals([&] { return hearsay_observer_open(fleet, machine, 0, &observer); });
  if (PyErr_Occurred() != nullptr) {
    hearsay_observer_destroy(observer);
    return nullptr;
  }
  return capsule<hearsay_observer_destroy>(code, observer);
}

PyObject* freshest(hearsay_queries* queries, hearsay_worker_id q, const WorkerIds& exclude,
                   bool previous_incarnation, std::uint64_t incarnation) {
  const hearsay_freshest_options options{exclude.data(), exclude.size(), previous_incarnation,
                                         incarnation};
  hearsay_freshest answer{};
  return result(hearsay_query_freshest(queries, q, &options, &answer), answer);
}

PyObject* freshest_all(hearsay_queries* queries, const WorkerIds& exclude,
                       bool previous_incarnation) {
  const hearsay_freshest_options options{exclude.data(), exclude.size(), previous_incarnation, 0};
  const hearsay_freshest_all* answer = nullptr;
  const auto ask = [&] { return hearsay_query_freshest_all(queries, &options, &answer); };
  return result(without_gil(ask), answer);
}

PyObject* freshest_exact(hearsay_queries* queries, hearsay_worker_id q, const WorkerIds& exclude,
                         bool previous_incarnation, std::uint64_t incarnation, Time timeout) {
  const hearsay_freshest_options options{exclude.data(), exclude.size(), previous_incarnation,
                                         incarnation};
  const hearsay_exact_freshest* answer = nullptr;
  const auto ask = [&] {
    return hearsay_query_freshest_exact(queries, q, &options, timeout.ns, &answer);
  };
  const auto code = heeding_signals(ask);
  return PyErr_Occurred() != nullptr ? nullptr : result(code, answer);
}

PyObject* silent(hearsay_queries* queries, Time threshold, bool about_state) {
  const auto kind = about_state ? HEARSAY_SILENCE_STATE : HEARSAY_SILENCE_LIFE;
  const hearsay_silent* answer = nullptr;
  return result(hearsay_query_silent(queries, threshold.ns, kind, &answer), answer);
}

PyObject* known_by(hearsay_queries* queries, const WorkerIds& group, hearsay_worker_id q) {
  const hearsay_known_by* answer = nullptr;
  return result(hearsay_query_known_by(queries, group.data(), group.size(), q, &answer), answer);
}

PyObject* group_members(hearsay_queries* queries, const char* group) {
  const hearsay_members* answer = nullptr;
  return result(hearsay_query_group(queries, group, &answer), answer);
}

PyObject* owners(hearsay_queries* queries, const char* group, const Payload& key,
                 std::uint64_t count) {
  const hearsay_owners* answer = nullptr;
  return result(hearsay_query_owners(queries, group, static_cast<const char*>(key.view.buf),
                                     key.view.len, count, &answer),
                answer);
}

PyObject* leave_group(hearsay_worker* worker) {
  const auto code = heeding_signals([&] { return hearsay_worker_leave_group(worker, 0); });
  return PyErr_Occurred() != nullptr ? nullptr : finished(code);
}

PyObject* find(hearsay_queries* queries, const char* name) {
  hearsay_worker_id id = 0;
  return result(hearsay_query_find(queries, name, &id), id);
}

PyObject* open_watch(hearsay_queries* queries) {
  hearsay_watch* watch = nullptr;
  const auto code = hearsay_watch_open(queries, &watch);
  return capsule<hearsay_watch_destroy>(code, watch);
}

PyObject* try_next(hearsay_watch* watch) {
  hearsay_change change{};
  return result_unless(HEARSAY_EMPTY, hearsay_watch_try_next(watch, &change), change);
}

PyObject* hold(hearsay_worker* worker, hearsay_worker_id q, std::uint64_t incarnation,
               std::uint64_t event) {
  return result(hearsay_worker_hold(worker, q, {incarnation, event}));
}

PyObject* publish(hearsay_worker* worker, const Payload& state) {
  hearsay_stamp stamp{};
  return result(hearsay_worker_publish(worker, state.view.buf, state.view.len, &stamp), stamp);
}

PyObject* wait_for_copies(hearsay_worker* worker, std::uint64_t incarnation, std::uint64_t event,
                          Time timeout) {
  const auto wait = [&] {
    return hearsay_worker_wait_for_copies(worker, {incarnation, event}, timeout.ns);
  };
  return result(timeout.ns == 0 ? wait() : without_gil(wait));
}

PyObject* open_snapshot(hearsay_queries* queries, const WorkerIds& workers,
                        std::uint64_t incarnation, bool with_bytes) {
  hearsay_snapshot* snapshot = nullptr;
  const auto open = with_bytes ? hearsay_snapshot_open : hearsay_snapshot_open_without_bytes;
  const auto code = open(queries, workers.data(), workers.size(), incarnation, &snapshot);
  return capsule<hearsay_snapshot_destroy>(code, snapshot);
}

PyObject* begin_resume(hearsay_worker* worker) {
  hearsay_snapshot* snapshot = nullptr;
  const auto code = hearsay_worker_begin_resume(worker, &snapshot);
  return capsule<hearsay_snapshot_destroy>(code, snapshot);
}

// The snapshot's owner is passed to keep it alive during the call.
PyObject* next_state(hearsay_queries* /*owner*/, hearsay_snapshot* snapshot, Time timeout) {
  const hearsay_state* state = nullptr;
  const auto next = [&] { return hearsay_snapshot_next(snapshot, timeout.ns, &state); };
  const auto code = timeout.ns == 0 ? next() : without_gil(next);
  return result(code, state);
}

// No log callback: the agent's thread must never wait for the GIL.
PyObject* start_agent(const char* fleet, const char* machine) {
  hearsay_agent* agent = nullptr;
  const auto code =
      without_gil([&] { return hearsay_agent_start(fleet, machine, nullptr, nullptr, &agent); });
  return capsule<hearsay_agent_destroy>(code, agent);
}

PyObject* wait_for_agent(hearsay_agent* agent, Time timeout) {
  return finished(without_gil([&] { return hearsay_agent_wait(agent, timeout.ns); }));
}

PyMethodDef functions[] = {
    exported<open_worker>("open_worker"),
    exported<kPlain<hearsay_worker_self>>("worker_id"),
    exported<kPlain<hearsay_worker_incarnation>>("incarnation"),
    exported<kPlain<hearsay_worker_max_message_bytes>>("max_message_bytes"),
    exported<kPlain<hearsay_worker_max_urgent_bytes>>("max_urgent_bytes"),
    exported<send_request>("send_request"),
    exported<wait_for_result>("wait_for_result"),
    exported<kPlain<hearsay_worker_cancel_request>>("cancel_request"),
    exported<next_id<hearsay_worker_next_finished_request>>("next_finished_request"),
    exported<wait_for_outcome>("wait_for_outcome"),
    exported<watch_outcome>("watch_outcome"),
    exported<next_id<hearsay_worker_next_watched_outcome>>("next_watched_outcome"),
    exported<kPlain<hearsay_worker_unwatch_outcome>>("unwatch_outcome"),
    exported<ready>("ready"),
    exported<kPlain<hearsay_worker_shorten_waits>>("shorten_waits"),
    exported<reply>("reply"),
    exported<try_send>("try_send"),
    exported<send>("send"),
    exported<send_to_all>("send_to_all"),
    exported<kPlain<hearsay_worker_count_refusals>>("count_refusals"),
    exported<wait_for_message>("wait_for_message"),
    exported<kAct<hearsay_worker_confirm>>("confirm"),
    exported<kAct<hearsay_worker_reject>>("reject"),
    exported<kAct<hearsay_worker_reject_all>>("reject_all"),
    exported<kPlain<hearsay_worker_has_unsettled>>("has_unsettled"),
    exported<kAsk<hearsay_worker_tick>>("tick"),
    exported<kAct<hearsay_worker_dismiss>>("dismiss"),
    exported<kPlain<hearsay_worker_earlier_outcomes_lost>>("outcomes_lost"),
    exported<kPlain<hearsay_worker_dismiss_lost_outcomes>>("dismiss_lost_outcomes"),
    exported<stop<hearsay_worker_stop_receiving_from>>("stop_receiving"),
    exported<stop<hearsay_worker_stop_for_successor_from>>("stop_for_successor"),
    exported<set_queue_grace>("set_queue_grace"),
    exported<kAsk<hearsay_worker_left_unsettled>>("left_unsettled"),
    exported<kPlain<hearsay_worker_retire_at_close>>("retire_at_close"),
    exported<busy_for>("busy_for"),
    exported<flush_first>("flush_first"),
    exported<flush_failure>("flush_failure"),
    exported<kPlain<hearsay_worker_begin_close>>("begin_close"),
    exported<try_retire>("try_retire"),
    exported<close>("close"),
    exported<new_descriptor>("new_descriptor"),
    exported<worker_fd>("worker_fd"),
    exported<kPlain<hearsay_worker_stats>>("stats"),
    exported<open_observer>("open_observer"),
    exported<kPlain<hearsay_query_knows>>("knows"),
    exported<kPlain<hearsay_query_knows_that>>("knows_that"),
    exported<freshest>("freshest"),
    exported<freshest_all>("freshest_all"),
    exported<freshest_exact>("freshest_exact"),
    exported<silent>("silent"),
    exported<kPlain<hearsay_query_presence>>("presence"),
    exported<known_by>("known_by"),
    exported<kAsk<hearsay_query_members>>("members"),
    exported<group_members>("group_members"),
    exported<owners>("owners"),
    exported<leave_group>("leave_group"),
    exported<find>("find"),
    exported<kPlain<hearsay_query_coverage>>("coverage"),
    exported<kAsk<hearsay_query_status>>("status"),
    exported<kAsk<hearsay_query_health>>("health"),
    exported<open_watch>("open_watch"),
    exported<try_next>("try_next"),
    exported<watch_fd>("watch_fd"),
    exported<hold>("hold"),
    exported<publish>("publish"),
    exported<wait_for_copies>("wait_for_copies"),
    exported<open_snapshot>("open_snapshot"),
    exported<begin_resume>("begin_resume"),
    exported<next_state>("next_state"),
    exported<open_log>("open_log"),
    exported<read_log>("read_log"),
    exported<log_stamp>("log_stamp"),
    exported<append_record>("append_record"),
    exported<commit_log>("commit_log"),
    exported<kPlain<hearsay_log_wants_rewrite>>("wants_rewrite"),
    exported<rewrite<hearsay_log_begin_rewrite>>("begin_rewrite"),
    exported<rewrite<hearsay_log_end_rewrite>>("end_rewrite"),
    exported<start_agent>("start_agent"),
    exported<kPlain<hearsay_agent_stop>>("stop_agent"),
    exported<wait_for_agent>("wait_for_agent"),
    {}};

PyModuleDef definition{.m_base = PyModuleDef_HEAD_INIT,
                       .m_name = "hearsay._native",
                       .m_size = -1,
                       .m_methods = functions};

}  // namespace
}  // namespace hearsay::python

PyMODINIT_FUNC PyInit__native() {
  using namespace hearsay::python;
  Owned module(PyModule_Create(&definition));
  if (!module || !import_classes() || !add_message_class(module.get()) ||
      !add_handovers(module.get()) ||
      PyModule_AddStringConstant(module.get(), "version", hearsay_version()) != 0) {
    return nullptr;
  }
  return module.release();
}
