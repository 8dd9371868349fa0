#include "client/admission.hpp"

#include <fmt/format.h>

#include "client/applying.hpp"
#include "client/finder.hpp"
#include "client/interrupter.hpp"
#include "ipc/reserves.hpp"
#include "os/clock.hpp"
#include "os/futex.hpp"

namespace hearsay {
namespace {

// Before their deadline. They say exactly why they fail, which is dearer.
constexpr Time kLastAttemptsWithin = 250 * kMillisecond;
constexpr Time kFindAgentAfreshAfter = kSecond;

struct Entrant {
  WorkerId id;
  WorkerId public_id;
  std::string title;
  Site site;
  MappedNames names;
  NewsSubjects news_subjects;
  Role role;
  bool takes_over;
  bool fresh_queue;
};

// `home` knows every name in the options.
Entrant identify(const LocalAgent& home, const WorkerOptions& options, Role role) {
  const NameTable::Entry& entry = *home.names->worker(options.name);
  NewsSubjects subjects{};
  if (options.news_about_all) subjects.fill(~std::uint64_t{0});
  for (const std::string& name : options.news_about) {
    const WorkerId subject = home.names->worker(name)->id;
    subjects[subject / kBlockCells] |= bit_of(subject);
  }
  return {
      entry.id, entry.public_id(), "worker " + options.name, home.view.site(), home.names, subjects,
      role,     options.take_over, options.fresh_queue};
}

tl::unexpected<Error> explain_hold(View view, const Entrant& entrant, MachineId holder) {
  if (holder == view.header->machine) {
    return entrant.site.no_agent(fmt::format(
        "waits for the fleet record before it opens {}: no worker moves or is added until all of "
        "the witnesses have started once",
        entrant.title));
  }
  const Status status = ViewReader(view, nullptr).status(view.time_at(os::now()));
  const bool can_change = status.metric("record_can_change") != 0;
  return entrant.site.no_agent(fmt::format(
      "waits for machine {} to release {}, which may still be open there: {}",
      entrant.names.machine_name(holder), entrant.title,
      can_change
          ? "start or reconnect that machine's agent; or, once the machine is off, open with "
            "take_over or run `hearsay fleet move worker` again with --force"
          : "no worker moves until most of the witnesses are heard, or `hearsay fleet recover` has "
            "given them up"));
}

// Why an agent that hosts the worker has not started it.
tl::unexpected<Error> explain_wait(View view, const Entrant& entrant, const Seat& seat) {
  const Site& site = entrant.site;
  const Permit permit = seat.permit->load();
  if (seat.mailbox.header->state.holds_up_start.load()) {
    return site.no_agent(fmt::format(
        "waits for its disk to take the last version that {} published: check that disk, open with "
        "a longer timeout, or raise agent_memory",
        entrant.title));
  }
  if (permit.is_disputed) {
    return site.no_agent(fmt::format(
        "waits for the witnesses to decide a move of {}, which the fleet file of machine {} has: "
        "start or reconnect them, or take that file back",
        entrant.title, entrant.names.machine_name(permit.disputed_by)));
  }
  if (serial_of(permit.incarnation) + 1 >= view.header->tenure.load().range.end) {
    return site.no_agent(fmt::format(
        "has no incarnation left for {}, which has started thousands of times while too few "
        "witnesses answer: start or reconnect them, and have its supervisor back off",
        entrant.title));
  }
  if (is_late(permit.moves)) {
    return site.no_agent(fmt::format(
        "waits for the witnesses to record incarnations for {}: start or reconnect them",
        entrant.title));
  }
  if (permit.queue.phase == QueuePhase::kept && !entrant.fresh_queue) {
    return site.no_agent(
        fmt::format("has not given an incarnation to {}: after a pause, it hands over a kept queue "
                    "only once it "
                    "hears most of the witnesses, so reconnect them, or open with fresh_queue",
                    entrant.title));
  }
  return site.no_agent("has not given an incarnation to " + entrant.title);
}

Result<> check_serving(View view, const Site& site, const MappedNames& machines) {
  const Time now = view.time_at(os::now());
  const Pulse pulse = view.header->pulse.load();
  if (pulse.state == AgentState::stopped) return site.no_agent("has stopped");
  if (std::abs(now - pulse.beat) > kHeardWithin) return site.no_agent("is not responding");
  if (pulse.state == AgentState::waiting) {
    std::vector<std::string> names;
    for (const MachineId witness : ViewReader(view, nullptr).status(now).waiting_for) {
      names.push_back(machines.machine_name(witness));
    }
    if (names.empty()) {
      return site.no_agent(
          "is waiting for its start to be recorded: its log says if that takes `hearsay fleet "
          "recover`");
    }
    return site.no_agent(fmt::format("is waiting for witnesses: {}", fmt::join(names, ", ")));
  }
  return {};
}

// Why the agent cannot start this worker now, if there is a reason.
Result<> check_agent(View view, const Entrant& entrant) {
  const Site& site = entrant.site;
  if (Result<> serving = check_serving(view, site, entrant.names); !serving) return serving;
  const Latch<Permit>* permit = view.permit(entrant.id);
  const Permit state = permit != nullptr ? permit->load() : Permit();
  if (state.is_held && !entrant.takes_over) return explain_hold(view, entrant, state.held_by);
  if (!state.is_held && !state.hosted) {
    return site.no_agent(fmt::format("has no mailbox for {}: its log may say why", entrant.title));
  }
  return {};
}

Result<Seat> take_seat(View view, const Entrant& entrant, Time deadline) {
  const os::RunFolder& folder = entrant.site.folder;
  const auto file = folder.mailbox(entrant.id);
  const std::size_t needed = Mailbox::bytes(view.header->geometry, view.column_count());
  const auto unprepared = [&] {
    return entrant.site.no_agent(
        fmt::format("has not prepared the {} bytes of {}", needed, file.native()));
  };
  const auto explain = [&](const Error& error) {
    return error.code == Errc::io && errno == ENOENT ? unprepared() : fail(error);
  };
  auto lock =
      os::LockFile::acquire(file, entrant.title, std::min(deadline, os::now() + os::kDyingTime),
                            os::LockFile::IfMissing::fail);
  if (!lock) return explain(lock.error());
  auto memory =
      os::Mapping::open(file, os::Mapping::Access::write, mailbox_reserve(view.header->geometry));
  if (!memory) return explain(memory.error());
  // The locked file still has the name, so it is the one that was mapped. Until the agent removes
  // it, its place among the permits goes to no other worker.
  const Latch<Permit>* permit = view.permit(entrant.id);
  if (permit == nullptr || lock->is_unlinked() || memory->size() < needed ||
      reinterpret_cast<const MailboxHeader*>(memory->data())->magic.load() != kMailboxMagic) {
    return unprepared();
  }
  auto agent_bell = os::Bell::open(folder.agent_bell());
  if (!agent_bell) return fail(agent_bell.error());
  auto readiness = Readiness::open(folder.bell(entrant.id));
  if (!readiness) return fail(readiness.error());
  const Mailbox mailbox(memory->data(), view.header->geometry);
  return Seat{std::move(*lock), std::move(*memory),     mailbox,
              permit,           std::move(*agent_bell), std::move(*readiness)};
}

// The request stands through a restart of the agent, as long as the shared memory does.
Result<> await_permit(MappedView& view, const Seat& seat, const Entrant& entrant, Time deadline) {
  MailboxHeader& header = *seat.mailbox.header;
  // It counts only for this move, and while this process has the lock.
  header.takes_over.store(entrant.takes_over ? seat.permit->load().moves : 0);
  const std::uint64_t request = Endpoint::request(seat.mailbox, view.now(), entrant.news_subjects,
                                                  entrant.role, entrant.fresh_queue);
  seat.agent_bell.ring();
  // However short the timeout, an agent that is running gets the time to answer.
  for (Time until = std::max(deadline, os::now() + kSecond);;) {
    const std::uint32_t seen = header.futex.load();
    header.worker_waits_for.store(kWakeControl);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    const Permit permit = seat.permit->load();
    if (permit.request == request && permit.worker == entrant.id) return {};
    if (!permit.hosted && !(permit.is_held && header.takes_over.load() == permit.moves))
      until = std::min(until, os::now() + kLifeEvery);
    const Time now = os::now();
    if (now >= until || view.removed(now) || seat.memory.is_unlinked()) break;
    header.life.store(view.view().time_at(now), std::memory_order_relaxed);
    if (has_caller_given_up()) break;
    os::futex_wait(header.futex, seen, std::min(until, now + Interrupter::kAskedEvery));
  }
  if (const Permit permit = seat.permit->load(); permit.is_held)
    return explain_hold(view.view(), entrant, permit.held_by);
  return check_agent(view.view(), entrant).and_then([&]() -> Result<> {
    return explain_wait(view.view(), entrant, seat);
  });
}

// Watching its pulse costs a hundredth of finding it again, and hundreds of workers may be waiting.
void await_serving(MappedView& mapped, Time deadline) {
  const View view = mapped.view();
  std::ignore = os::retry_until(
      std::min(deadline, os::now() + kFindAgentAfreshAfter), Errc::no_agent, [&]() -> Result<> {
        const Time now = os::now();
        const bool is_starting = view.header->pulse.load().state == AgentState::waiting;
        if (is_starting && !mapped.removed(now) && !has_caller_given_up())
          return fail(Errc::no_agent);
        return {};
      });
}

Result<Admission> attempt(LocalAgent home, const Entrant& entrant, Time deadline) {
  MappedView& view = home.view;
  await_serving(view, deadline);
  if (const auto able = check_agent(view.view(), entrant); !able) return fail(able.error());
  auto directory = std::make_unique<Directory>(home);
  auto seat = take_seat(view.view(), entrant, deadline);
  if (!seat) return fail(seat.error());
  const auto permitted = await_permit(view, *seat, entrant, deadline);
  if (!permitted) return fail(permitted.error());
  if (!view.view().is_of(entrant.public_id, seat->permit->load().incarnation))
    return entrant.site.no_agent("has given another worker the id of " + entrant.title);
  return Admission{std::move(view), std::move(*seat), std::move(directory)};
}

bool lives_at(const LocalAgent& agent, std::string_view worker) {
  const NameTable::Entry* entry = agent.names->worker(worker);
  return entry != nullptr && !entry->retired() &&
         entry->machine == agent.view.view().header->machine &&
         !agent.names->machine(entry->machine)->retired();
}

// The agent that has the worker, which it is first asked to add or to move here if need be.
Result<LocalAgent> join(const Finder& finder, const WorkerOptions& options, Time deadline) {
  using Wish = ApplicationForm::Wish;
  Result<LocalAgent> home = finder.home_for(options.name);
  if (!home) return home;
  const MappedView& view = home->view;
  Result<> ready = finder.check_knows(*home, options.news_about);
  if (ready && lives_at(*home, options.name)) return home;
  if (ready) ready = check_serving(view.view(), view.site(), home->names);
  if (!ready) return fail(ready.error());
  // Word that it has closed or died elsewhere may be on its way.
  ready = os::retry_until(std::min(deadline, os::now() + os::kDyingTime), Errc::name_in_use, [&] {
    return apply(view, {options.take_over ? Wish::take_over : Wish::join,
                        FixedText<64>(options.name), 0, FixedText<64>(options.group)});
  });
  if (ready) ready = home->follow_names();
  if (!ready) return fail(ready.error());
  if (lives_at(*home, options.name)) return home;
  return view.site().no_agent(
      fmt::format("has not taken up worker {}: its log may say why", options.name));
}

Result<> enter_group(const LocalAgent& home, const WorkerOptions& options, Time deadline) {
  if (options.group.empty() ||
      home.names->group_of(*home.names->worker(options.name)) == options.group)
    return {};
  if (Result<> serving = check_serving(home.view.view(), home.view.site(), home.names); !serving)
    return serving;
  // The agent may have yet to notice that the last incarnation has ended.
  return os::retry_until(std::min(deadline, os::now() + os::kDyingTime), Errc::name_in_use, [&] {
    return apply(home.view, {ApplicationForm::Wish::enter_group, FixedText<64>(options.name), 0,
                             FixedText<64>(options.group)});
  });
}

Result<> check_new_names(const WorkerOptions& options) {
  Result<> valid = options.join ? check_name(options.name) : Result<>();
  if (valid && !options.group.empty()) valid = check_name(options.group);
  return valid ? valid : fail(Errc::invalid_argument, valid.error().detail);
}

}  // namespace

Result<WorkerId> join_ahead(const WorkerOptions& options) {
  const Time deadline = os::time_after(options.timeout);
  return Finder::at(options.fleet)
      .and_then([&](const Finder& finder) {
        return os::retry_until(deadline, Errc::no_agent,
                               [&] { return join(finder, options, deadline); });
      })
      .map([&](const LocalAgent& home) { return home.names->worker(options.name)->public_id(); });
}

Result<Admission> admit(const WorkerOptions& options, Role role) {
  if (const Result<> valid = check_new_names(options); !valid) return fail(valid.error());
  const auto finder = Finder::at(options.fleet);
  if (!finder) return fail(finder.error());
  const Time deadline = os::time_after(options.timeout);
  return os::retry_until(deadline, Errc::no_agent, [&] {
    const Result<LocalAgent> found =
        options.join ? join(*finder, options, deadline)
                     : finder->home_of(options.name, options.news_about,
                                       deadline - os::now() > kLastAttemptsWithin);
    return found.and_then([&](const LocalAgent& home) {
      return enter_group(home, options, deadline).and_then([&] {
        return attempt(home, identify(home, options, role), deadline);
      });
    });
  });
}

}  // namespace hearsay
