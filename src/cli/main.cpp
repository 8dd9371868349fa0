#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/version.hpp"
#include "cli/command.hpp"
#include "spawn/process.hpp"

namespace hearsay::cli {
namespace {

constexpr const char* kFooter = R"(To start:
  hearsay demo
  hearsay init --machines 3 --workers 6 && hearsay up

Exit codes: 0 success, 1 the answer is no, 2 bad usage, 3 bad fleet or key file, 4 no agent or no
reliable view, 5 timed out, 6 name in use, 7 system error, 8 superseded or evicted.)";

void add_commands(CLI::App& app) {
  add_init(app);
  add_agent(app);
  add_leave(app);
  add_up(app);
  add_status(app);
  add_send(app);
  add_receive(app);
  add_request(app);
  add_purge(app);
  add_queries(app);
  add_groups(app);
  add_state(app);
  add_log(app);
  add_snapshot(app);
  add_restore(app);
  add_health(app);
  add_slow(app);
  add_why(app);
  add_fleet(app);
  add_key(app);
  add_upgrade(app);
  add_demo(app);
  add_dashboard(app);
  // Only for the list of commands: see `become_benchmark`.
  app.add_subcommand("bench", "Measure waits, CPU and memory under a checked load");
}

// The benchmark is a program of its own, so that the agent's binary holds no load generator.
[[noreturn]] void become_benchmark(char** arguments) {
  const std::string program = sibling_program("hearsay-bench");
  execv(program.c_str(), arguments);
  throw_errno("run " + program);
}

int complain(Exit code, std::string_view message) {
  warn(message);
  return static_cast<int>(code);
}

// Otherwise the next file opened would take a closed stream's place, and be read or printed to.
// Each stand-in is open the wrong way round, so that using it still fails.
void occupy_closed_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", stream == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

// CLI11 takes a bare "++" for the end of a command, and drops it. So it is parsed in a form that
// no argument can have, and each option turns it back.
constexpr std::string_view kPlusPlus = "++";
constexpr std::string_view kMaskedPlusPlus{"++\0", 3};

void unmask_values(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->transform([](const std::string& text) {
      return text == kMaskedPlusPlus ? std::string(kPlusPlus) : text;
    });
  }
  for (CLI::App* inner : command.get_subcommands({})) unmask_values(*inner);
}

void parse(CLI::App& app, std::span<char*> arguments) {
  std::vector<std::string> last_first(arguments.rbegin(), arguments.rend());
  std::ranges::replace(last_first, kPlusPlus, kMaskedPlusPlus);
  unmask_values(app);
  app.parse(last_first);
}

int run(int argc, char** argv) {
  occupy_closed_streams();
  CLI::App app("Message passing in which each message carries what its sender knew.", "hearsay");
  app.set_version_flag("--version", std::string("hearsay ") + version());
  make_group(app);
  add_commands(app);
  app.footer(kFooter);  // Last, or every command would inherit it.
  try {
    if (argc > 1 && argv[1] == std::string_view("bench")) become_benchmark(argv + 1);
    try {
      parse(app, std::span(argv, argc).subspan(std::min(argc, 1)));
    } catch (const CLI::Success& request) {
      app.exit(request);  // Prints the help or the version.
    }
    finish_output();
    return static_cast<int>(Exit::ok);
  } catch (const CLI::RuntimeError& result) {
    return result.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return complain(Exit::usage, fmt::format("{}\nRun with --help for usage.", error.what()));
  } catch (const Failure& failure) {
    return complain(failure.code(), failure.what());
  } catch (const std::exception& error) {
    return complain(Exit::system, error.what());
  }
}

}  // namespace
}  // namespace hearsay::cli

int main(int argc, char** argv) { return hearsay::cli::run(argc, argv); }
