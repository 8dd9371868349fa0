#include "spawn/process.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <sysexits.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <limits>
#include <thread>

namespace hearsay {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

[[noreturn]] void refuse(const char* call) {
  throw std::system_error(errno, std::generic_category(), call);
}

void append_pointers(std::vector<char*>& pointers, const std::vector<std::string>& strings) {
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
}

// In the child.
void take_up(const ProcessOptions& options, pid_t parent) {
  std::signal(SIGTERM, SIG_DFL);
  prctl(PR_SET_PDEATHSIG, options.graceful ? SIGTERM : SIGKILL);
  if (getppid() != parent) _exit(EX_OSERR);
  if (options.graceful) setpgid(0, 0);
  if (options.ignored_signal != 0) std::signal(options.ignored_signal, SIG_IGN);
  if (!options.name.empty()) prctl(PR_SET_NAME, options.name.c_str());
  if (options.log.empty()) return;
  const int output = open(options.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
}

}  // namespace

Process::Process(const std::vector<std::string>& command, const ProcessOptions& options)
    : graceful_(options.graceful) {
  std::vector<char*> arguments;
  append_pointers(arguments, command);
  arguments.push_back(nullptr);
  std::vector<char*> variables;
  append_pointers(variables, options.environment);
  for (char** inherited = environ; *inherited != nullptr; ++inherited) {
    variables.push_back(*inherited);
  }
  variables.push_back(nullptr);

  // The pipe closes at `execve`. Before that, the child's memory is a copy of this process's.
  std::array<int, 2> executed{};
  if (pipe2(executed.data(), O_CLOEXEC) != 0) refuse("cannot make a pipe");
  const auto execute = [&] {
    if (!options.keep_descriptors) close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
    execve(arguments[0], arguments.data(), variables.data());
    std::perror(arguments[0]);
    return EX_UNAVAILABLE;
  };
  start(execute, options);
  close(executed[1]);
  char nothing = 0;
  while (read(executed[0], &nothing, 1) < 0 && errno == EINTR) continue;
  close(executed[0]);
}

Process::Process(const std::function<int()>& body, const ProcessOptions& options)
    : graceful_(options.graceful) {
  const auto run = [&] {
    if (!options.keep_descriptors) close_range(STDERR_FILENO + 1, ~0U, 0);
    return body();
  };
  start(run, options);
}

void Process::start(const std::function<int()>& body, const ProcessOptions& options) {
  const pid_t parent = getpid();
  std::fflush(nullptr);
  pid_ = fork();
  if (pid_ < 0) refuse("cannot start a process");
  if (pid_ > 0) return;
  take_up(options, parent);
  try {
    _exit(body());
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s: %s\n", options.name.empty() ? "child process" : options.name.c_str(),
                 error.what());
    _exit(EX_SOFTWARE);
  }
}

Process::~Process() {
  if (graceful_) {
    signal(SIGTERM);
    signal(SIGCONT);
    const auto deadline = std::chrono::steady_clock::now() + 5s;
    while (!poll() && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(2ms);
  }
  signal(SIGKILL);
  wait();
}

void Process::signal(int number) {
  if (!status_) kill(pid_, number);
}

void Process::reap(int flags) {
  int status = 0;
  const pid_t reaped = wait4(pid_, &status, flags, &spent_);
  // It fails for good where SIGCHLD is ignored, once the kernel has reaped the child itself.
  if (reaped == pid_ || (reaped < 0 && errno != EINTR)) status_ = status;
}

std::optional<int> Process::poll() {
  if (!status_) reap(WNOHANG);
  return status_;
}

int Process::wait() {
  while (!status_) reap(0);
  return *status_;
}

std::optional<int> Process::exit_code() {
  const std::optional<int> status = poll();
  if (!status) return std::nullopt;
  return WIFSIGNALED(*status) ? 128 + WTERMSIG(*status) : WEXITSTATUS(*status);
}

Process::Usage Process::usage() const {
  Usage usage;
  if (status_) return usage;
  const fs::path folder = fs::path("/proc") / std::to_string(pid_);
  std::ifstream status(folder / "status");
  for (std::string key; status >> key; status.ignore(std::numeric_limits<int>::max(), '\n')) {
    if (key == "VmHWM:") status >> usage.peak_bytes;
    if (key == "VmRSS:") status >> usage.resident_bytes;
  }
  usage.peak_bytes <<= 10;
  usage.resident_bytes <<= 10;
  std::error_code gone;
  for (fs::directory_iterator fd(folder / "fd", gone); fd != fs::directory_iterator();
       fd.increment(gone)) {
    ++usage.descriptors;
  }
  return usage;
}

fs::path this_program() { return fs::read_symlink("/proc/self/exe"); }

fs::path sibling_program(std::string_view name) { return this_program().parent_path() / name; }

}  // namespace hearsay
