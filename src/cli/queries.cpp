// `hearsay knows`, `freshest`, `silent` and `watch`.
#include <fmt/format.h>

#include <thread>

#include "cli/explanation.hpp"
#include "cli/json.hpp"
#include "cli/published.hpp"
#include "cli/stream.hpp"
#include "cli/table.hpp"
#include "fleet/units.hpp"

namespace hearsay::cli {
namespace {

struct KnowsOptions : ViewOptions {
  std::vector<std::string> workers;
  std::vector<std::string> group;
};

// Asking is what makes the agent fetch a row or standings, so the first answer may be old.
template <class Ask, class IsFresh>
auto ask_until(Ask ask, IsFresh is_fresh, Duration patience = std::chrono::milliseconds(300)) {
  using namespace std::chrono_literals;
  const Deadline deadline = Clock::now() + patience;
  for (;; std::this_thread::sleep_for(10ms)) {
    auto answer = ask();
    if (is_fresh(answer) || Clock::now() >= deadline) return answer;
  }
}

template <class Ask>
auto ask_until_fresh(Ask ask) {
  return ask_until(ask, [](const auto& answer) { return answer.age <= std::chrono::seconds(1); });
}

std::string describe_age(Duration age) {
  return age == kUnknownAge ? "" : fmt::format(" (as of {} ago)", rough(age));
}

Exit show_known_by(const Names& names, Observer& observer, const KnowsOptions& options) {
  const std::string& subject = options.workers.front();
  const KnownBy known = ask_until_fresh(
      [&] { return observer.known_by(names.ids_of(options.group), names.id_of(subject)); });
  std::vector<std::string> lagging;
  lagging.reserve(known.lagging.size());
  for (const WorkerId id : known.lagging) lagging.push_back(names.worker(id));
  if (options.json) {
    print_json({{"subject", subject},
                {"least", stamp_json(known.least)},
                {"most", stamp_json(known.most)},
                {"lagging", lagging},
                {"age_ms", milliseconds(known.age)},
                {"coverage", coverage_json(known.coverage)}});
  } else {
    fmt::print("All of the group know of {}: {}{}\n", subject, describe(known.least),
               describe_age(known.age));
    if (!lagging.empty()) {
      fmt::print("The best knows {}. Behind it: {}\n", describe(known.most),
                 fmt::join(lagging, ", "));
    }
  }
  return verdict(known.least.known(), known.coverage);
}

Exit knows(const KnowsOptions& options) {
  const bool has_holder = options.workers.size() == 2;
  if (options.workers.size() > (options.group.empty() ? 2 : 1)) {
    throw Failure(Exit::usage, "name one worker or two, or one after --group");
  }
  const Names names(options.fleet, options.machine);
  const std::vector<WorkerId> ids = names.ids_of(options.workers);
  const auto observer = observe(names);
  if (!options.group.empty()) return show_known_by(names, *observer, options);

  const Claim claim = has_holder ? ask_until_fresh([&] { return observer->knows(ids[0], ids[1]); })
                                 : Claim{.stamp = observer->knows(ids[0])};
  const Coverage coverage = observer->coverage();
  if (options.json) {
    print_json({{"holder", has_holder ? Json(options.workers.front()) : Json()},
                {"holder_incarnation", incarnation_json(claim.incarnation)},
                {"subject", options.workers.back()},
                {"stamp", stamp_json(claim.stamp)},
                {"age_ms", milliseconds(claim.age)},
                {"coverage", coverage_json(coverage)}});
  } else {
    fmt::print("{} knows of {}: {}{}\n", has_holder ? options.workers.front() : "The fleet",
               options.workers.back(), describe(claim.stamp), describe_age(claim.age));
  }
  return verdict(claim.stamp.known(), coverage);
}

struct FreshestQuery : ViewOptions {
  std::optional<std::string> worker;
  std::vector<std::string> exclude;
  bool previous = false;
  std::size_t incarnation = 0;
  bool exact = false;
  std::optional<Duration> timeout = std::chrono::seconds(2);
};

void print_ranking(const Names& names, const Ranking& ranking, const std::string& title) {
  Table table({title, "MACHINE", "INCARNATION", "EVENT", "READ SEND", "AGE"});
  for (const Holder& holder : ranking) {
    table.add(
        {names.worker(holder.worker), names.home_of(holder.worker),
         std::to_string(holder.stamp.incarnation), std::to_string(holder.stamp.event),
         holder.send_count != 0 ? std::to_string(holder.send_count) : "-",
         rough(holder.age) + (holder.behind ? " (behind by " + rough(holder.feed_age) + ")" : "")});
  }
  if (!table.empty()) table.print();
}

void print_freshest(const Names& names, const Freshest& answer) {
  print_ranking(names, answer.keepers, "KEEPER");
  if (!answer.keepers.empty()) fmt::print("\n");
  print_ranking(names, answer.holders, "HOLDER");
  if (answer.holders.empty())
    fmt::print("No holder of {} is known.\n", names.worker(answer.subject));
  fmt::print("\n");
  print_ranking(names, answer.readers, "LAST READER");
  if (answer.lost_reader.incarnation != 0) {
    fmt::print("{}\n",
               describe_lost_reader(names, answer.lost_reader, names.worker(answer.subject)));
  } else if (answer.readers.empty()) {
    fmt::print("No last reader is known.\n");
  }
}

void print_winners(const Names& names, Observer& observer, const std::vector<Freshest>& answers,
                   const Published& published) {
  const auto winner = [&](const Ranking& ranking) {
    return ranking.empty()
               ? "-"
               : names.worker(ranking[0].worker) + (ranking[0].behind ? " (behind)" : "");
  };
  Table table({"WORKER", "HOLDER", "LAST READER", "KEEPER", "NEWEST KNOWN", "PUBLISHED"});
  for (const Freshest& answer : answers) {
    const Stamp newest = answer.holders.empty() ? Stamp{} : answer.holders[0].stamp;
    const bool is_earlier =
        newest.known() && newest.incarnation < observer.presence(answer.subject).incarnation;
    const std::string lost = answer.lost_reader.incarnation != 0
                                 ? " (lost: " + names.worker(answer.lost_reader.worker) + ")"
                                 : "";
    table.add({names.worker(answer.subject), winner(answer.holders), winner(answer.readers) + lost,
               winner(answer.keepers),
               describe(newest) + (is_earlier ? " (an earlier one)" : "") +
                   (answer.coverage.reliable_in_view ? "" : " (not reliable)"),
               brief_published(names, published, answer.subject)});
  }
  table.print();
}

Exit freshest(const FreshestQuery& options) {
  Names names(options.fleet, options.machine);
  const std::vector<WorkerId> exclude = names.ids_of(options.exclude);
  const FreshestOptions filter{.exclude = exclude,
                               .previous_incarnation = options.previous,
                               .incarnation = options.incarnation};
  const auto observer = observe(names);
  names.take_homes(*observer);
  const bool all = !options.worker;
  const std::vector<WorkerId> subject =
      all ? std::vector<WorkerId>() : names.ids_of({*options.worker});
  // First, since it may wait, and the rest should be of now.
  const Published published = find_published(*observer, subject, options.incarnation);
  const auto ask = [&] {
    return all ? observer->freshest_all(filter)
               : std::vector{observer->freshest(subject[0], filter)};
  };
  const auto is_settled = [](const std::vector<Freshest>& some) {
    return std::ranges::none_of(some, [](const Freshest& one) {
      return one.coverage.doubt == Doubt::awaited || one.coverage.doubt == Doubt::keeper;
    });
  };
  ExactFreshest exact;
  if (options.exact)
    exact = must(observer->freshest_exact(subject[0], deadline_after(options.timeout), filter));
  const std::vector<Freshest> answers =
      options.exact ? std::vector{exact.answer}
                    : ask_until(ask, is_settled, options.timeout.value_or(Duration()));

  if (options.json) {
    for (const Freshest& answer : answers) {
      Json json = object_of({{"subject", names.worker(answer.subject)}});
      json.update(freshest_json(names, answer));
      json["published"] = published_json(names, published, answer.subject);
      json["coverage"] = coverage_json(answer.coverage);
      if (options.exact) json["unanswered"] = names.machines(exact.unanswered);
      print_json(json);
    }
  } else if (all) {
    print_winners(names, *observer, answers, published);
  } else {
    const Freshest& answer = answers.front();
    print_freshest(names, answer);
    if (!options.previous && options.incarnation == 0 && !answer.holders.empty() &&
        answer.holders[0].stamp.incarnation < observer->presence(answer.subject).incarnation) {
      fmt::print("These are of an earlier incarnation: no holder of the current one is known.\n");
    }
    if (const auto line = describe_published(names, published, answer.subject))
      fmt::print("{}\n", *line);
    if (answer.earlier != 0)
      fmt::print("For the one before, add --incarnation {}\n", answer.earlier);
    if (!exact.unanswered.empty())
      fmt::print("Did not answer: {}\n", fmt::join(names.machines(exact.unanswered), ", "));
  }
  if (!options.json && !answers.empty() && answers.front().machines_behind != 0) {
    fmt::print("Machines whose word of keepers is late, and which may have better ones: {}\n",
               answers.front().machines_behind);
  }
  const auto unsure = std::ranges::find_if(
      answers, [](const Freshest& one) { return !one.coverage.reliable_in_view; });
  return verdict(all || !answers.front().holders.empty(),
                 unsure != answers.end() ? unsure->coverage : observer->coverage(), names,
                 *observer);
}

struct SilentOptions : ViewOptions {
  std::optional<Duration> threshold;
  bool state = false;
};

Exit silent(const SilentOptions& options) {
  Names names(options.fleet, options.machine);
  const Duration threshold = options.threshold.value_or(names.fleet().settings.silence_threshold);
  const auto observer = observe(names);
  names.take_homes(*observer);
  const Silent answer = observer->silent(threshold, options.state ? Silence::state : Silence::life);
  if (options.json) {
    const auto convert = [&](const Presence& presence) { return presence_json(names, presence); };
    print_json({{"threshold_ms", milliseconds(threshold)},
                {"workers", array_of(answer.workers, convert)},
                {"coverage", coverage_json(answer.coverage)}});
  } else if (answer.workers.empty()) {
    fmt::print("No worker has been {} for {}.\n", options.state ? "unheard" : "silent",
               format_duration(threshold));
  } else {
    Table table({"WORKER", "MACHINE", "CAUSE", "SILENT FOR", "UNHEARD FOR", "RESTARTS", "UNREAD"});
    for (const Presence& presence : answer.workers) {
      table.add({names.worker(presence.worker), names.home_of(presence),
                 std::string(name(presence.cause)), rough(presence.silent_for),
                 rough(presence.unheard_for), std::to_string(presence.restarts),
                 std::to_string(presence.unread)});
    }
    table.print();
  }
  return verdict(answer.workers.empty(), answer.coverage, names, *observer);
}

struct WatchOptions : ViewOptions {
  std::vector<std::string> workers;
  StreamLimits limits;
};

void print_change(const Names& names, const Change& change, bool json) {
  const std::string time = utc_time(change.age);
  if (change.kind == Change::Kind::missed) {
    if (json) return print_json({{"time", time}, {"change", name(change.kind)}});
    fmt::print("{} some changes were missed; `hearsay silent` has the present state\n", time);
  } else if (json) {
    print_json({{"time", time},
                {"change", name(change.kind)},
                {"worker", names.worker(change.worker)},
                {"incarnation", incarnation_json(change.incarnation)},
                {"cause", name(change.cause)}});
  } else {
    fmt::print(
        "{} {} {}{}\n", time, names.worker(change.worker), name(change.kind),
        change.kind == Change::Kind::went_silent ? fmt::format(": {}", name(change.cause)) : "");
  }
}

Exit watch(const WatchOptions& options) {
  Names names(options.fleet, options.machine);
  const std::vector<WorkerId> wanted = names.ids_of(options.workers);
  const auto observer = observe(names);
  const auto changes = must(observer->watch());
  fmt::print(stderr, "Watching from {}.\n", names.machine(observer->status().machine));
  std::pair reliance{true, true};
  return stream(options.limits, [&](Deadline deadline) {
    // A dead agent reports no changes, which would look like a healthy fleet.
    const Coverage coverage = observer->coverage();
    if (const std::pair now{coverage.reliable, coverage.reliable_in_view};
        std::exchange(reliance, now) != now) {
      if (coverage.reliable) {
        warn("this view is reliable again");
      } else {
        warn_of(coverage);
      }
    }
    const auto change = unless_timed_out(changes->next(deadline));
    if (!change) return false;
    if (change->kind != Change::Kind::missed) {
      if (!wanted.empty() && std::ranges::count(wanted, change->worker) == 0) return false;
      names.learn(change->worker);
    }
    print_change(names, *change, options.json);
    flush_output();
    return true;
  });
}

void add_knows(CLI::App& app) {
  auto [command, options] = add_command(app, "knows", "Show what is known of a worker", knows);
  command.add_option("workers", options.workers, "Q, or P Q for what P knows of Q")
      ->type_name("[P] Q")
      ->required();
  add_list_option(command, "--group", options.group, "The least that any of these knows of Q");
  add_view_options(command, options);
  command.footer("Answers may lag, but never overstate. Exits with 1 if nothing is known.");
}

void add_freshest(CLI::App& app) {
  auto [command, options] =
      add_command(app, "freshest", "Show who holds the newest knowledge of a worker", freshest);
  add_text_option(command, "worker", options.worker, "By default, the winners for every worker");
  add_list_option(command, "--exclude", options.exclude, "Leave these holders out");
  command.add_flag("--previous", options.previous, "Ask about its previous incarnation");
  add_count_option(command, "--incarnation", options.incarnation,
                   "Ask about exactly this incarnation of it")
      ->excludes("--previous")
      ->needs("worker");
  command
      .add_flag("--exact", options.exact, "Ask every machine, and name those that do not answer")
      ->needs("worker");
  add_duration_option(command, "--timeout", options.timeout, "How long to wait for other machines");
  add_view_options(command, options);
  command.footer(
      "A holder knows the worker's newest event, perhaps at second hand. The last reader read its\n"
      "last message, and is named once the worker has gone quiet. Exits with 1 if none is known.");
}

void add_silent(CLI::App& app) {
  auto [command, options] =
      add_command(app, "silent", "List the workers that show no life", silent);
  add_duration_option(command, "--for", options.threshold,
                      "For at least this long; by default the fleet's silence_threshold");
  command.add_flag("--state", options.state, "List those of which nobody has learnt a new event");
  add_view_options(command, options);
  command.footer(
      "Exits with 1 if any is listed, and with 4 if this machine's view is not reliable.");
}

void add_watch(CLI::App& app) {
  auto [command, options] =
      add_command(app, "watch", "Print workers as they start, go silent and come back", watch);
  command.add_option("workers", options.workers, "By default, all");
  add_limit_options(command, options.limits);
  add_view_options(command, options);
}

}  // namespace

void add_queries(CLI::App& app) {
  add_knows(app);
  add_freshest(app);
  add_silent(app);
  add_watch(app);
}

}  // namespace hearsay::cli
