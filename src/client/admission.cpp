#include "client/admission.hpp"

#include <fmt/format.h>

#include "ipc/reserves.hpp"
#include "os/clock.hpp"
#include "os/futex.hpp"

namespace hearsay {
namespace {

// The little of the fleet file that is kept while waiting.
struct Applicant {
  WorkerId id;
  std::uint32_t moves;
  std::string title;
  Site site;
  std::unique_ptr<Directory> directory;
  NewsSubjects news_subjects;
  Role role = {};
};

Result<Applicant> identify(const WorkerOptions& options) {
  const auto loaded = LoadedFleet::load(options.fleet);
  if (!loaded) return fail(loaded.error());
  const Fleet& fleet = loaded->fleet;
  const WorkerEntry* entry = fleet.worker(options.name);
  if (entry == nullptr || entry->retired) return Directory::lacks(loaded->file, options.name);
  if (const auto allowed = check_permission(fleet.access, Use::work); !allowed)
    return fail(allowed.error());
  NewsSubjects subjects{};
  if (options.news_about_all) subjects.fill(~std::uint64_t{0});
  for (const std::string& name : options.news_about) {
    const WorkerEntry* subject = fleet.worker(name);
    if (subject == nullptr) return Directory::lacks(loaded->file, name);
    subjects[subject->id / kBlockCells] |= bit_of(subject->id);
  }
  const Site site = Site::of(fleet, *fleet.machine(entry->machine));
  return Applicant{entry->id,
                   entry->moves,
                   "worker " + options.name,
                   site,
                   std::make_unique<Directory>(*loaded, site.folder),
                   subjects};
}

// Why the agent cannot start this worker now, if there is a reason.
Result<> check_agent(View view, const Applicant& applicant) {
  const Site& site = applicant.site;
  const Time now = view.time_at(os::now());
  const Pulse pulse = view.header->pulse.load();
  if (pulse.state == AgentState::stopped) return site.no_agent("has stopped");
  if (std::abs(now - pulse.beat) > kHeardWithin) return site.no_agent("is not responding");
  if (pulse.state == AgentState::waiting) {
    std::vector<std::string> names;
    for (const MachineId witness : ViewReader(view, nullptr).status(now).waiting_for) {
      names.push_back(applicant.directory->machine_name(witness));
    }
    if (names.empty()) return site.no_agent("is waiting for its start to be recorded");
    return site.no_agent(fmt::format("is waiting for witnesses: {}", fmt::join(names, ", ")));
  }
  const Latch<Permit>* permit = view.permit(applicant.id);
  if (permit == nullptr || !permit->load().hosted) {
    return site.no_agent(
        fmt::format("has no mailbox for {}: its fleet file may differ, or its log may say why",
                    applicant.title));
  }
  // It would draw an incarnation below those that the worker has had elsewhere.
  if (permit->load().moves < applicant.moves) {
    return site.no_agent(
        fmt::format("has not taken up the fleet file that moved {} back", applicant.title));
  }
  return {};
}

Result<Seat> take_seat(View view, const Applicant& applicant, Time deadline) {
  const os::RunFolder& folder = applicant.site.folder;
  const auto file = folder.mailbox(applicant.id);
  const std::size_t needed = Mailbox::bytes(view.header->geometry, view.column_count());
  const auto unprepared = [&] {
    return applicant.site.no_agent(
        fmt::format("has not prepared the {} bytes of {}", needed, file.native()));
  };
  const auto explain = [&](const Error& error) {
    return error.code == Errc::io && errno == ENOENT ? unprepared() : fail(error);
  };
  auto lock =
      os::LockFile::acquire(file, applicant.title, std::min(deadline, os::now() + os::kDyingTime),
                            os::LockFile::IfMissing::fail);
  if (!lock) return explain(lock.error());
  auto memory =
      os::Mapping::open(file, os::Mapping::Access::write, mailbox_reserve(view.header->geometry));
  if (!memory) return explain(memory.error());
  // The locked file still has the name, so it is the one that was mapped. While it is locked, the
  // agent gives its place among the permits to no other worker.
  const Latch<Permit>* permit = view.permit(applicant.id);
  if (permit == nullptr || lock->is_unlinked() || memory->size() < needed ||
      reinterpret_cast<const MailboxHeader*>(memory->data())->magic.load() != kMailboxMagic) {
    return unprepared();
  }
  auto agent_bell = os::Bell::open(folder.agent_bell());
  if (!agent_bell) return fail(agent_bell.error());
  auto readiness = Readiness::open(folder.bell(applicant.id));
  if (!readiness) return fail(readiness.error());
  const Mailbox mailbox(memory->data(), view.header->geometry);
  return Seat{std::move(*lock), std::move(*memory),     mailbox,
              permit,           std::move(*agent_bell), std::move(*readiness)};
}

// The request stands through a restart of the agent, as long as the shared memory does.
Result<> await_permit(MappedView& view, const Seat& seat, const Applicant& applicant,
                      Time deadline) {
  MailboxHeader& header = *seat.mailbox.header;
  const std::uint64_t request =
      Endpoint::request(seat.mailbox, view.now(), applicant.news_subjects, applicant.role);
  seat.agent_bell.ring();
  // However short the timeout, an agent that is running gets the time to answer. A signal ends
  // that extra time, so that a caller who polls in order to handle signals can do so.
  for (Time until = std::max(deadline, os::now() + kSecond);;) {
    const std::uint32_t seen = header.futex.load();
    header.worker_waits_for.store(kWakeControl);
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if (const Permit permit = seat.permit->load(); permit.request == request) {
      if (permit.moves >= applicant.moves) return {};
      break;
    }
    const Time now = os::now();
    if (now >= until || view.removed(now) || seat.memory.is_unlinked()) break;
    header.life.store(view.view().time_at(now), std::memory_order_relaxed);
    if (!os::futex_wait(header.futex, seen, std::min(until, now + kLifeEvery))) until = deadline;
  }
  return check_agent(view.view(), applicant).and_then([&]() -> Result<> {
    return applicant.site.no_agent("has not given an incarnation to " + applicant.title);
  });
}

Result<Admission> attempt(Applicant& applicant, Time deadline) {
  auto view = MappedView::open(applicant.site);
  if (!view) return fail(view.error());
  if (const auto able = check_agent(view->view(), applicant); !able) return fail(able.error());
  auto seat = take_seat(view->view(), applicant, deadline);
  if (!seat) return fail(seat.error());
  const auto permitted = await_permit(*view, *seat, applicant, deadline);
  if (!permitted) return fail(permitted.error());
  return Admission{std::move(*view), std::move(*seat), std::move(applicant.directory)};
}

}  // namespace

Result<Admission> admit(const WorkerOptions& options, Role role) {
  auto applicant = identify(options);
  if (!applicant) return fail(applicant.error());
  applicant->role = role;
  const Time deadline = os::time_after(options.timeout);
  return os::retry_until(deadline, Errc::no_agent, [&] { return attempt(*applicant, deadline); });
}

}  // namespace hearsay
