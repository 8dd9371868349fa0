// `hearsay dashboard`.
#include "http/dashboard.hpp"

#include <fmt/format.h>

#include <mutex>

#include "cli/command.hpp"
#include "cli/signals.hpp"
#include "cli/view.hpp"
#include "client/observer.hpp"
#include "client/surveying.hpp"

namespace hearsay::cli {
namespace {

struct Options {
  std::string fleet;
  std::string machine;
  std::string listen = "127.0.0.1:8470";
};

Exit run(const Options& options) {
  Names names(options.fleet, options.machine);
  ViewObserver observer(names.agent());
  std::mutex names_mutex;
  const auto machine_name = [&](MachineId id) {
    const std::scoped_lock lock(names_mutex);
    names.reload();
    return names.machine(id);
  };
  const auto worker_name = [&](WorkerId id) {
    const std::scoped_lock lock(names_mutex);
    names.learn(id);
    return names.worker(id);
  };
  const auto has_moved_since = [&](const Presence& presence) {
    const std::scoped_lock lock(names_mutex);
    names.reload();
    return names.has_moved_since(presence);
  };
  auto started =
      http::Dashboard::start(observer, options.listen, {machine_name, worker_name, has_moved_since},
                             [&] { return take_survey(observer.mapped()); });
  if (!started && started.error().code == Errc::bad_config) {
    throw Failure(Exit::usage, "--listen: " + started.error().message());
  }
  const auto dashboard = must(std::move(started));
  catch_stop_signals();
  if (!dashboard->on_loopback()) {
    warn("there is no login: whoever reaches " + options.listen + " can read the fleet's state");
  }
  fmt::print("Dashboard at {} (Ctrl-C stops it)\n", dashboard->url());
  flush_output();
  while (!stop_requested()) {
    std::this_thread::sleep_for(kStopCheckInterval);
    // The history outlasts the names of workers that come and go while no page is open.
    const std::scoped_lock lock(names_mutex);
    names.reload();
  }
  return Exit::ok;
}

}  // namespace

void add_dashboard(CLI::App& app) {
  auto [command, options] =
      add_command(app, "dashboard", "Serve a live page and a read-only JSON API", run);
  add_machine_option(command, options.machine);
  command.add_option("--listen", options.listen, "Where to serve; port 0 takes a free one")
      ->type_name("HOST:PORT")
      ->capture_default_str();
}

}  // namespace hearsay::cli
