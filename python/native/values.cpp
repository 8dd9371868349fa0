#include "values.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <span>
#include <string_view>
#include <vector>

namespace hearsay::python {
namespace {

// The modules' own names are cleared at exit, so this is a copy of them.
PyObject* package_names = nullptr;

PyObject* find_name(const char* name) { return PyMapping_GetItemString(package_names, name); }

// A string literal as a template argument.
template <std::size_t Size>
struct Name {
  constexpr Name(const char (&literal)[Size]) { std::copy_n(literal, Size, text); }
  char text[Size]{};
};

// A borrowed reference. The GIL guards the cache.
template <Name ClassName>
PyObject* value_class() {
  static PyObject* cached = nullptr;
  if (cached == nullptr) cached = find_name(ClassName.text);
  return cached;
}

// These four mark how a field is converted, and put that off until its turn.
auto seconds(std::int64_t nanoseconds) {
  return [=] {
    return PyFloat_FromDouble(nanoseconds == HEARSAY_UNKNOWN_AGE
                                  ? Py_HUGE_VAL
                                  : static_cast<double>(nanoseconds) / HEARSAY_SECOND);
  };
}

auto text(const char* utf8) {
  return [=] { return PyUnicode_DecodeUTF8(utf8, std::ssize(std::string_view(utf8)), "replace"); };
}

template <Name ClassName>
auto enumerator(const char* name) {
  return [=]() -> PyObject* {
    // Calling an enum's class runs Python code. The names are static, and the GIL guards this.
    static std::map<std::string_view, PyObject*> members;
    if (const auto known = members.find(name); known != members.end()) {
      return Py_NewRef(known->second);
    }
    PyObject* type = value_class<ClassName>();
    PyObject* member = type == nullptr ? nullptr : PyObject_CallFunction(type, "s", name);
    if (member != nullptr) members.emplace(name, Py_NewRef(member));
    return member;
  };
}

template <class Field>
PyObject* convert(const Field& field);

template <class Item, class Make>
auto list(const Item* items, std::size_t count, Make make) {
  return [=]() -> PyObject* {
    Owned result(PyList_New(0));
    if (!result) return nullptr;
    for (const Item& item : std::span(items, count)) {
      const Owned converted(make(item));
      if (!converted || PyList_Append(result.get(), converted.get()) != 0) return nullptr;
    }
    return result.release();
  };
}

template <class Item>
auto list(const Item* items, std::size_t count) {
  return list(items, count, [](const Item& item) { return convert(item); });
}

// Makes a named tuple by tuple.__new__, which runs no Python code.
template <Name ClassName, class... Fields>
PyObject* record(const Fields&... fields) {
  PyObject* type = value_class<ClassName>();
  const Owned items(type == nullptr ? nullptr : PyTuple_New(sizeof...(fields)));
  if (!items) return nullptr;
  Py_ssize_t index = 0;
  const auto add = [&](PyObject* item) {
    return item != nullptr && PyTuple_SetItem(items.get(), index++, item) == 0;
  };
  if (!(add(convert(fields)) && ...)) return nullptr;
  const Owned arguments(PyTuple_Pack(1, items.get()));
  if (!arguments) return nullptr;
  const auto make = reinterpret_cast<newfunc>(PyType_GetSlot(&PyTuple_Type, Py_tp_new));
  return make(reinterpret_cast<PyTypeObject*>(type), arguments.get(), nullptr);
}

// Values that appear only inside others.

PyObject* track_of(hearsay_track track) { return enumerator<"Track">(hearsay_track_name(track))(); }
PyObject* fate_of(hearsay_fate fate) { return enumerator<"Fate">(hearsay_fate_name(fate))(); }

PyObject* part(const hearsay_outcome& outcome) {
  return record<"Outcome">(outcome.first, outcome.last, [&] { return fate_of(outcome.fate); });
}

PyObject* part(const hearsay_news_entry& entry) {
  return record<"NewsEntry">(entry.worker, entry.before, entry.after);
}

PyObject* part(const hearsay_member& member) {
  return record<"Member">(member.id, text(member.name), member.machine, text(member.machine_name),
                          text(member.zone), text(member.group), member.draining);
}

PyObject* part(const hearsay_link_status& link) {
  return record<"LinkStatus">(link.machine,
                              enumerator<"LinkState">(hearsay_link_state_name(link.state)),
                              seconds(link.round_trip_ns), link.queued_bytes);
}

PyObject* part(const hearsay_machine_status& machine) {
  return record<"MachineStatus">(machine.machine, machine.witness, machine.heard,
                                 seconds(machine.unheard_for_ns), machine.hops, machine.next_hop);
}

PyObject* part(const hearsay_queue_status& queue) {
  return record<"QueueStatus">(queue.worker, queue.unread, seconds(queue.oldest_unread_ns),
                               queue.spilled_bytes, queue.send_buffer_bytes, queue.refusals);
}

PyObject* part(const hearsay_stuck_channel& channel) {
  return record<"StuckChannel">(channel.sender, channel.receiver,
                                enumerator<"Obstacle">(hearsay_obstacle_name(channel.obstacle)),
                                seconds(channel.stuck_for_ns), channel.waiting);
}

PyObject* part(const hearsay_holder& holder) {
  return record<"Holder">(holder.worker, holder.incarnation, holder.stamp, seconds(holder.age_ns),
                          holder.send_count, seconds(holder.feed_age_ns), holder.behind);
}

PyObject* part(const hearsay_feeder& feeder) {
  return record<"Feeder">(feeder.sender, feeder.unread);
}

PyObject* part(const hearsay_backlog& backlog) {
  return record<"Backlog">(backlog.worker, backlog.unread, seconds(backlog.oldest_unread_ns),
                           backlog.growth, backlog.senders,
                           list(backlog.feeders, backlog.feeder_count), backlog.growth_per_minute,
                           seconds(backlog.report_age_ns));
}

PyObject* part(const hearsay_crash_loop& loop) {
  return record<"CrashLoop">(loop.worker, loop.crashes, seconds(loop.first_age_ns),
                             seconds(loop.last_age_ns));
}

PyObject* part(const hearsay_busy& busy) {
  return record<"Busy">(busy.worker, seconds(busy.remaining_ns));
}

PyObject* part(const hearsay_slowness& slow) {
  return record<"Slowness">(slow.receiver, slow.sender,
                            enumerator<"Holdup">(hearsay_holdup_name(slow.holdup)), slow.machine,
                            slow.percent, seconds(slow.wait_ns));
}

PyObject* part(const hearsay_incident& incident) {
  return record<"Incident">(enumerator<"IncidentKind">(hearsay_incident_kind_name(incident.kind)),
                            incident.subject, incident.times, seconds(incident.age_ns),
                            seconds(incident.first_age_ns));
}

PyObject* part(const hearsay_metric& metric) {
  return record<"Metric">(text(metric.name), text(metric.help), metric.is_counter, metric.value);
}

template <class Field>
PyObject* convert(const Field& field) {
  if constexpr (std::invocable<Field>) {
    return field();
  } else if constexpr (requires { part(field); }) {
    return part(field);
  } else {
    return to_python(field);
  }
}

// Lets equal values share one object. Each has one place, and a later value takes it over.
template <class Key>
class Shared {
 public:
  explicit Shared(std::size_t places) : made_(std::bit_ceil(places)) {}

  // As a field of a `record`.
  template <class Make>
  auto get(std::uint64_t place, Key key, Make make) {
    return [=, this]() -> PyObject* {
      auto& [known, object] = made_[place & (made_.size() - 1)];
      if (!object || known != key) {
        object.reset(convert(make));
        known = key;
      }
      return Py_XNewRef(object.get());
    };
  }

 private:
  std::vector<std::pair<Key, Owned>> made_;
};

// A tuple of numbers is in no cycle. The collector sees that by itself only for plain tuples.
PyObject* untracked(PyObject* numbers) {
  if (numbers != nullptr) PyObject_GC_UnTrack(numbers);
  return numbers;
}

// Making objects is nearly all that `freshest` costs. But most readers are holders too, holders
// often tie, and each worker holds something of many subjects.
class FreshestMaker {
 public:
  explicit FreshestMaker(std::size_t answers)
      : ids_(answers), incarnations_(answers), ages_(answers / 8), feed_ages_(answers / 2) {}

  PyObject* make(const hearsay_freshest& freshest) {
    const auto ranking = [&](const hearsay_ranking& ranked) {
      return list(ranked.items, ranked.count,
                  [&](const hearsay_holder& one) { return holder(freshest.subject, one); });
    };
    // A keeper's stamp is not what it knows, so it shares no object with its entry as a holder.
    const auto keepers = list(freshest.keepers.items, freshest.keepers.count,
                              [](const hearsay_holder& one) { return part(one); });
    // The answers of one call differ in nothing else of their coverage.
    Owned& coverage = coverages_[{freshest.coverage.doubt, freshest.coverage.reliable_in_view}];
    if (!coverage) coverage.reset(to_python(freshest.coverage));
    return record<"Freshest">(
        ids_.get(freshest.subject, freshest.subject, freshest.subject), ranking(freshest.holders),
        ranking(freshest.readers), [&] { return Py_XNewRef(coverage.get()); },
        [&] { return freshest.lost_reader.incarnation != 0 ? part(freshest.lost_reader) : none(); },
        keepers, freshest.earlier, freshest.machines_behind);
  }

 private:
  using Pair = std::pair<std::uint64_t, std::uint64_t>;

  PyObject* holder(hearsay_worker_id subject, const hearsay_holder& one) {
    const auto stamp = [&] {
      const std::uint64_t incarnation = one.stamp.incarnation;
      return untracked(
          record<"Stamp">(incarnations_.get(subject, incarnation, incarnation), one.stamp.event));
    };
    const auto whole = [&] {
      return untracked(record<"Holder">(
          ids_.get(one.worker, one.worker, one.worker),
          incarnations_.get(one.worker, one.incarnation, one.incarnation),
          stamps_.get(one.stamp.event, {one.stamp.incarnation, one.stamp.event}, stamp),
          ages_.get(one.age_ns / 1'000'000, one.age_ns, seconds(one.age_ns)), one.send_count,
          feed_ages_.get(one.feed_age_ns / 1'000, one.feed_age_ns, seconds(one.feed_age_ns)),
          one.behind));
    };
    // An answer says the same of a worker in both of its rankings, but for `feed_age`.
    const Pair key{std::uint64_t{subject} << 32 | one.worker, one.feed_age_ns};
    return holders_.get(one.worker, key, whole)();
  }

  std::map<std::pair<hearsay_doubt, bool>, Owned> coverages_;
  Shared<hearsay_worker_id> ids_;
  Shared<std::uint64_t> incarnations_;
  Shared<std::int64_t> ages_;
  Shared<std::int64_t> feed_ages_;
  Shared<Pair> stamps_{8};
  Shared<Pair> holders_{64};
};

}  // namespace

bool import_classes() {
  package_names = PyDict_New();
  return package_names != nullptr &&
         std::ranges::all_of(std::array{"hearsay._values", "hearsay._errors"},
                             [](const char* name) {
                               const Owned module(PyImport_ImportModule(name));
                               return module && PyDict_Update(package_names,
                                                              PyModule_GetDict(module.get())) == 0;
                             }) &&
         // So that converting outcomes never runs Python code.
         Owned(track_of(HEARSAY_TRACK_ORDINARY)) && Owned(track_of(HEARSAY_TRACK_URGENT)) &&
         std::ranges::all_of(std::array{HEARSAY_DELIVERED, HEARSAY_NOT_DELIVERED, HEARSAY_UNKNOWN},
                             [](hearsay_fate fate) { return Owned(fate_of(fate)) != nullptr; });
}

// It runs no Python code, in which the exception of a signal handler could take this one's place.
PyObject* raise(hearsay_code code, const char* message) {
  const bool is_bare = *message == '\0';
  // First, since a finalizer may make a call that replaces the last error's text.
  Owned sentence(text(message)());
  const Owned kinds(sentence ? find_name("BY_CODE") : nullptr);
  const Owned kind(kinds ? PyMapping_GetItemString(kinds.get(), hearsay_code_name(code)) : nullptr);
  if (!kind) return nullptr;
  if (is_bare) sentence.reset(PyObject_GetAttrString(kind.get(), "__doc__"));
  if (sentence) PyErr_SetObject(kind.get(), sentence.get());
  return nullptr;
}

PyObject* to_python(hearsay_fate fate) { return fate_of(fate); }

PyObject* to_python(const hearsay_stamp& stamp) {
  return record<"Stamp">(stamp.incarnation, stamp.event);
}

PyObject* to_python(const hearsay_message_id& id) {
  return record<"MessageId">(id.sender, id.receiver, id.incarnation, id.number,
                             [&] { return track_of(id.track); });
}

PyObject* to_python(const hearsay_reply& reply) {
  const auto payload = [&] {
    return PyBytes_FromStringAndSize(static_cast<const char*>(reply.payload),
                                     static_cast<Py_ssize_t>(reply.size));
  };
  return record<"Reply">(payload, reply.stamp);
}

PyObject* to_seconds(std::int64_t nanoseconds) { return seconds(nanoseconds)(); }

PyObject* to_python(const hearsay_news& news) {
  constexpr std::array kVerdicts{"nothing_newer", "newer", "cannot_tell"};
  const char* verdict = kVerdicts[std::min(news.verdict, HEARSAY_CANNOT_TELL)];
  const auto entries = [&] {
    const Owned listed(list(news.entries, news.entry_count)());
    return listed ? PyList_AsTuple(listed.get()) : nullptr;
  };
  return record<"News">(enumerator<"Verdict">(verdict), news.count, news.exact, entries,
                        news.entries_cut);
}

PyObject* to_python(const hearsay_outcomes& outcomes) {
  return list(outcomes.items, outcomes.count)();
}

PyObject* to_python(const hearsay_stats& stats) {
  return record<"Stats">(stats.sent, stats.received, stats.refused, stats.unread,
                         stats.send_buffer_bytes, stats.send_buffer_capacity,
                         stats.shared_memory_bytes);
}

PyObject* to_python(const hearsay_members& members) { return list(members.items, members.count)(); }

PyObject* to_python(const hearsay_owners& owners) {
  return record<"Owners">(list(owners.workers, owners.count), owners.version);
}

PyObject* to_python(const hearsay_coverage& coverage) {
  return record<"Coverage">(
      coverage.machines_heard, coverage.machines, seconds(coverage.agent_age_ns), coverage.reliable,
      coverage.reliable_in_view, enumerator<"Doubt">(hearsay_doubt_name(coverage.doubt)));
}

PyObject* to_python(const hearsay_claim& claim) {
  return record<"Claim">(claim.incarnation, claim.stamp, seconds(claim.age_ns));
}

PyObject* to_python(const hearsay_freshest& freshest) { return FreshestMaker(1).make(freshest); }

// It makes some twenty objects for each worker and no garbage, which the collector would go over
// again and again.
PyObject* to_python(const hearsay_exact_freshest& exact) {
  return record<"ExactFreshest">(exact.answer, list(exact.unanswered, exact.unanswered_count));
}

PyObject* to_python(const hearsay_freshest_all& all) {
  FreshestMaker maker(all.count);
  const bool was_collecting = PyGC_Disable() != 0;
  PyObject* answers =
      list(all.items, all.count, [&](const auto& one) { return maker.make(one); })();
  if (was_collecting) PyGC_Enable();
  return answers;
}

PyObject* to_python(const hearsay_presence& presence) {
  return record<"Presence">(presence.worker, presence.incarnation,
                            enumerator<"Cause">(hearsay_cause_name(presence.cause)),
                            seconds(presence.silent_for_ns), seconds(presence.unheard_for_ns),
                            presence.restarts, presence.unread, presence.optional,
                            presence.is_silent, seconds(presence.report_age_ns));
}

PyObject* to_python(const hearsay_silent& silent) {
  return record<"Silent">(list(silent.workers, silent.count), silent.coverage);
}

PyObject* to_python(const hearsay_known_by& known) {
  return record<"KnownBy">(known.least, known.most, list(known.lagging, known.lagging_count),
                           known.coverage, seconds(known.age_ns));
}

PyObject* to_python(const hearsay_change& change) {
  return record<"Change">(enumerator<"ChangeKind">(hearsay_change_kind_name(change.kind)),
                          change.worker, change.incarnation,
                          enumerator<"Cause">(hearsay_cause_name(change.cause)),
                          seconds(change.age_ns));
}

PyObject* to_python(const hearsay_health& health) {
  const auto saving_trouble = [](const hearsay_saving_trouble& one) {
    return record<"SavingTrouble">(
        one.worker, enumerator<"StateObstacle">(hearsay_state_obstacle_name(one.obstacle)),
        list(one.awaited, one.awaited_count));
  };
  return record<"Health">(list(health.backlogs, health.backlog_count),
                          list(health.crash_loops, health.crash_loop_count),
                          list(health.busy, health.busy_count),
                          list(health.history, health.incident_count), health.coverage,
                          list(health.slow, health.slow_count),
                          list(health.saving, health.saving_count, saving_trouble));
}

PyObject* to_python(const hearsay_state& state) {
  const auto bytes = [&] {
    return PyBytes_FromStringAndSize(
        static_cast<const char*>(state.bytes),
        state.bytes != nullptr ? static_cast<Py_ssize_t>(state.size) : 0);
  };
  return record<"State">(state.worker, state.stamp, bytes, state.source, state.copies, state.newer,
                         state.out_of_reach, state.size, list(state.kept_on, state.kept_on_count),
                         list(state.incarnations, state.incarnation_count),
                         enumerator<"StateObstacle">(hearsay_state_obstacle_name(state.obstacle)),
                         list(state.awaited, state.awaited_count));
}

PyObject* to_python(const hearsay_status& status) {
  return record<"Status">(
      status.machine, enumerator<"AgentState">(hearsay_agent_state_name(status.state)), status.pid,
      status.coverage, seconds(status.event_resolution_ns),
      list(status.waiting_for, status.waiting_for_count), list(status.links, status.link_count),
      list(status.machines, status.machine_count), list(status.queues, status.queue_count),
      list(status.stuck, status.stuck_count), list(status.metrics, status.metric_count),
      text(status.version),
      enumerator<"StateObstacle">(hearsay_state_obstacle_name(status.state_obstacle)),
      list(status.state_awaited, status.state_awaited_count));
}

}  // namespace hearsay::python
