// hearsay-recorder: one worker under load, writing its journal.
// SIGUSR1 ends its load, and SIGTERM makes it close at once. SIGUSR2 also retires it.
#include <fmt/core.h>
#include <sysexits.h>

#include "client/admission.hpp"
#include "client/load.hpp"

namespace {

using namespace hearsay;
using namespace hearsay::chaos;

Requests requests;

// A supervisor starts the worker again after EX_TEMPFAIL, and takes other failures for defects.
int exit_status(const WorkerOptions& worker, const Error& error) {
  fmt::print(stderr, "{} {}: {}\n", wall_now(), worker.name, error.message());
  const bool explained = error.retryable() || error.code == Errc::evicted ||
                         error.code == Errc::unknown_worker || error.code == Errc::io;
  return explained ? EX_TEMPFAIL : EX_SOFTWARE;
}

}  // namespace

int main(int argc, char** argv) try {
  std::signal(SIGTERM, [](int) { requests.leave = 1; });
  std::signal(SIGUSR1, [](int) { requests.end_load = 1; });
  std::signal(SIGUSR2, [](int) {
    requests.retire = 1;
    requests.leave = 1;
  });
  WorkerOptions options;
  WorkerId id = 0;
  std::string machine;
  std::filesystem::path record;
  LoadOptions load;
  CLI::App app("Runs one worker under load, and records what it sent, got and was told.");
  app.add_option("--fleet", options.fleet, "The fleet file")->required();
  app.add_option("--name", options.name, "The worker's name")->required();
  app.add_option("--id", id, "The worker's id, unless it joins");
  app.add_flag("--join", options.join, "Add the worker to the fleet, or move it here");
  app.add_flag("--take-over", options.take_over, "Its old machine is off");
  app.add_option("--machine", machine, "The name of its machine, for an observer");
  app.add_option("--record", record, "The folder for its journal")->required();
  load.add_to(app);
  CLI11_PARSE(app, argc, argv);

  // Its journal must name it before it opens.
  if (options.join) {
    const Result<WorkerId> joined = join_ahead(options);
    if (!joined) return exit_status(options, joined.error());
    id = *joined;
  }
  constexpr std::array kModes{Confirm::manual, Confirm::one_at_a_time, Confirm::individual,
                              Confirm::one_at_a_time};
  options.confirm = kModes.at((id + load.seed) % kModes.size());
  std::unique_ptr<Observer> observer;
  if (load.observers != 0 && id % load.observers == 0) {
    auto opened = Observer::open({options.fleet, machine});
    if (!opened) return exit_status(options, opened.error());
    observer = std::move(*opened);
  }
  auto worker = RecordedWorker::open(options, id, record);
  if (!worker) return exit_status(options, worker.error());
  const Result<> ran = run_load(**worker, observer.get(), load, options.confirm, requests);
  return ran ? 0 : exit_status(options, ran.error());
} catch (const std::exception& error) {
  std::fprintf(stderr, "hearsay-recorder: %s\n", error.what());
  return EX_SOFTWARE;
}
