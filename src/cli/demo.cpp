// `hearsay demo`: a small fleet of real processes, narrated.
#include <fmt/format.h>

#include <csignal>
#include <hearsay/worker.hpp>
#include <thread>

#include "cli/explanation.hpp"
#include "cli/local_agents.hpp"
#include "cli/stream.hpp"
#include "cli/table.hpp"
#include "fleet/create.hpp"

namespace hearsay::cli {
namespace {

using namespace std::chrono_literals;

// The demo itself is the source. Each of the others is a process that runs `run_stage`.
enum Stage : WorkerId { kSource, kParse, kEnrich, kStore, kAudit, kStageCount };
const std::vector<std::string> kStageNames{"source", "parse", "enrich", "store", "audit"};

struct StageOptions {
  std::string fleet;
  std::string name;
};

// A payload lists the stages that the message has yet to visit, one byte each.
Result<MessageId> forward(Worker& worker, Bytes route) {
  return worker.try_send(std::to_integer<WorkerId>(route.front()), route.subspan(1));
}

Exit run_stage(const StageOptions& options) {
  const auto worker = must(Worker::open({.fleet = options.fleet, .name = options.name}));
  std::uint64_t handled = 0;
  return stream({}, [&](Deadline deadline) {
    const auto message = unless_timed_out(worker->receive(deadline));
    if (message) {
      const std::string state =
          fmt::format("{} has handled {}", options.name, counted(++handled, "message"));
      must(worker->publish(as_bytes(state)));
    }
    // With --keep the user may stop any stage, so a refusal or a failure is no reason to exit.
    if (message && !message->payload.empty()) std::ignore = forward(*worker, message->payload);
    if (message) must(worker->confirm(message->id));
    std::ignore = worker->outcomes();
    return false;
  });
}

class ScratchFleet {
 public:
  ScratchFleet() {
    std::string pattern = std::filesystem::temp_directory_path() / "hearsay-demo-XXXXXX";
    if (mkdtemp(pattern.data()) == nullptr) throw_errno("create " + pattern);
    folder_ = pattern;
    must(create_fleet(file(), {.machines = 3, .worker_names = kStageNames}));
  }
  ~ScratchFleet() {
    std::error_code ignored;
    std::filesystem::remove_all(folder_, ignored);
  }

  [[nodiscard]] std::filesystem::path file() const { return folder_ / "fleet.toml"; }

 private:
  std::filesystem::path folder_;
};

class Demo {
 public:
  void start() {
    fmt::print("1. Three agents start, joined by TLS, with five workers between them.\n");
    flush_output();
    if (!agents_.start()) throw Failure(Exit::no, "interrupted");
    observer_ = observe(names());
    source_ = must(Worker::open({.fleet = scratch_.file(), .name = kStageNames[kSource]}));
    for (WorkerId stage = kParse; stage < kStageCount; ++stage) start_stage(stage);
    for (WorkerId stage = kSource; stage < kStageCount; ++stage) {
      wait_for("the workers to start",
               [&] { return observer_->knows(stage, stage).stamp.known(); });
    }
    fmt::print("   A row shows the newest event that one worker knows of each of the others.\n");
    print_matrix();
  }

  void show_spreading() {
    fmt::print("2. One message travels from source through parse and enrich to store.\n");
    send_along({kParse, kEnrich, kStore});
    wait_for("the message to arrive", [&] {
      for (WorkerId holder = kParse; holder <= kStore; ++holder) {
        const Stamp own = observer_->knows(holder - 1, holder - 1).stamp;
        if (own.event < 2 || observer_->knows(holder, holder - 1).stamp != own) return false;
      }
      return observer_->knows(kStore, kSource).stamp.known();
    });
    print_matrix();
    fmt::print("   store has never heard from source or parse, yet it knows how far both got.\n\n");
  }

  void show_crash() {
    fmt::print("3. enrich is killed with SIGKILL.\n");
    const Deadline killed = Clock::now();
    stages_[kEnrich]->signal(SIGKILL);
    wait_for("the flag", [&] { return observer_->presence(kEnrich).cause == Cause::crashed; });
    fmt::print("   Another machine has flagged it after {}.\n", rough(Clock::now() - killed));
    wait_for("the last reader", [&] { return !observer_->freshest(kEnrich).readers.empty(); });
    fmt::print("\n   $ hearsay why enrich\n   {}\n\n",
               fmt::join(sentences(names(), http::explain(*observer_, kEnrich, {})), "\n   "));
  }

  void show_restart() {
    const Incarnation old = killed_ = observer_->presence(kEnrich).incarnation;
    fmt::print("4. enrich starts again, as a new incarnation, and tells audit.\n");
    start_stage(kEnrich);
    wait_for("the restart", [&] { return observer_->presence(kEnrich).incarnation > old; });
    send_along({kEnrich, kAudit});
    wait_for("the news", [&] { return observer_->knows(kAudit, kEnrich).stamp.incarnation > old; });
    for (const Stage holder : {kStore, kAudit}) {
      fmt::print("   {} knows {}.\n", names().worker(holder),
                 describe(observer_->knows(holder, kEnrich).stamp));
    }
    fmt::print("   The new incarnation is higher, so old news can never pass for new.\n\n");
  }

  void show_fetch() {
    fmt::print("5. Each worker publishes its state, and agents keep it on three machines.\n");
    const State state =
        must(observer_->fetch(kEnrich, Clock::now() + 30s, {.incarnation = killed_}));
    fmt::print(
        "   This is what the enrich that was killed left behind, as of its event {}:\n\n"
        "   $ hearsay fetch enrich --incarnation {}\n   {}\n\n",
        state.stamp.event, killed_, as_text(state.bytes));
  }

  void keep_running() {
    fmt::print("The fleet runs until Ctrl-C. In another terminal, try:\n");
    for (const char* command : {"dashboard", "status", "watch", "freshest", "snapshot"}) {
      fmt::print("  {} {} -f {}\n", program_invocation_name, command, scratch_.file().string());
    }
    fmt::print("  kill -STOP {0}    # stalls store; undo with kill -CONT {0}\n",
               stages_[kStore]->pid());
    flush_output();
    while (!stop_requested()) {
      send_along({kParse, kEnrich, kStore, kAudit});
      std::ignore = source_->outcomes();
      std::this_thread::sleep_for(kStopCheckInterval);
    }
  }

 private:
  [[nodiscard]] Names names() const { return {scratch_.file(), "m0"}; }

  void start_stage(WorkerId stage) {
    stages_[stage].emplace(std::vector<std::string>{this_program(), "demo-stage", "--fleet",
                                                    scratch_.file(), kStageNames[stage]},
                           ProcessOptions{.graceful = true});
  }

  void send_along(std::initializer_list<std::uint8_t> route) {
    const auto sent = forward(*source_, std::as_bytes(std::span(route)));
    if (!sent && !sent.error().retryable()) throw Failure(sent.error());
  }

  template <class Condition>
  void wait_for(std::string_view what, Condition condition) {
    flush_output();
    const Deadline deadline = Clock::now() + 30s;
    while (!condition()) {
      if (stop_requested()) throw Failure(Exit::no, "interrupted");
      if (Clock::now() > deadline) {
        throw Failure(Exit::timed_out, fmt::format("the demo timed out waiting for {}", what));
      }
      // This keeps the source alive. It has no use for a message.
      if (unless_timed_out(source_->receive(Clock::now() + 2ms))) must(source_->reject());
    }
  }

  void print_matrix() {
    std::vector<std::string> headings{""};
    headings.insert(headings.end(), kStageNames.begin(), kStageNames.end());
    Table table(headings);
    for (WorkerId holder = kSource; holder < kStageCount; ++holder) {
      std::vector row{fmt::format("{} on {}", names().worker(holder), names().home_of(holder))};
      for (WorkerId subject = kSource; subject < kStageCount; ++subject) {
        const Stamp stamp = observer_->knows(holder, subject).stamp;
        row.push_back(stamp.known() ? std::to_string(stamp.event) : ".");
      }
      table.add(row);
    }
    fmt::print("\n");
    table.print("   ");
    fmt::print("\n");
  }

  // Destroyed from the bottom up: workers, then agents, then files.
  ScratchFleet scratch_;
  LocalAgents agents_{scratch_.file(), true};
  std::unique_ptr<Observer> observer_;
  std::unique_ptr<Worker> source_;
  std::array<std::optional<Process>, kStageCount> stages_;
  Incarnation killed_ = 0;
};

struct Options {
  bool keep = false;
};

Exit run(const Options& options) {
  catch_stop_signals();
  Demo demo;
  demo.start();
  demo.show_spreading();
  demo.show_crash();
  demo.show_restart();
  demo.show_fetch();
  if (options.keep) {
    demo.keep_running();
  } else {
    fmt::print(
        "To see this fleet in a browser, run `{0} demo --keep`, and then the\n"
        "`{0} dashboard` command that it prints.\n",
        program_invocation_name);
  }
  return Exit::ok;
}

}  // namespace

void add_demo(CLI::App& app) {
  auto demo =
      add_command(app, "demo", "Watch knowledge spread, a worker die and its state survive", run);
  demo.app.add_flag("--keep", demo.options.keep, "Keep the fleet running afterwards, until Ctrl-C");

  auto stage = add_command(app, "demo-stage", "One worker of the demo", run_stage);
  stage.app.group("");  // Hidden from --help.
  stage.app.add_option("name", stage.options.name)->required();
}

}  // namespace hearsay::cli
