#include "agent/cut_guard.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>
#include <mutex>

namespace hearsay::agent {

// The handler may walk these at any moment, so they are reused and never freed.
struct CutGuard::Place {
  Place* next = nullptr;
  std::atomic<bool> is_taken = true;
  std::atomic<std::uintptr_t> start = 0;  // Stored last, and cleared first.
  std::atomic<std::size_t> size = 0;
  std::atomic<int> file = -1;
  std::atomic<unsigned> unexplained = 0;  // Faults since the file was last found short.
};

namespace {

// A file may have grown again since the fault. But one whose disk fails faults for ever.
constexpr unsigned kMostUnexplainedFaults = 100'000;

std::atomic<CutGuard::Place*> guarded_places = nullptr;
struct sigaction earlier_bus_action {};

bool lengthen_file_at(std::uintptr_t address) {
  for (CutGuard::Place* place = guarded_places; place != nullptr; place = place->next) {
    const std::uintptr_t start = place->start;
    if (start == 0 || address - start >= place->size || start != place->start) continue;
    const auto offset = static_cast<off_t>(address - start);
    if (struct stat status{}; fstat(place->file, &status) == 0 && status.st_size <= offset)
      place->unexplained = 0;
    return ++place->unexplained < kMostUnexplainedFaults &&
           TEMP_FAILURE_RETRY(fallocate(place->file, 0, offset, 1)) == 0;
  }
  return false;
}

void on_bus_error(int signal, siginfo_t* info, void* context) {
  const int saved_errno = errno;
  const bool is_mended = info->si_code == BUS_ADRERR &&
                         lengthen_file_at(reinterpret_cast<std::uintptr_t>(info->si_addr));
  errno = saved_errno;
  const struct sigaction& earlier = earlier_bus_action;
  const bool was_sent = info->si_code <= 0;
  if (is_mended || (was_sent && earlier.sa_handler == SIG_IGN)) return;
  if (earlier.sa_handler == SIG_DFL || earlier.sa_handler == SIG_IGN) {
    std::signal(signal, SIG_DFL);
    std::raise(signal);
  } else if ((earlier.sa_flags & SA_SIGINFO) != 0) {
    earlier.sa_sigaction(signal, info, context);
  } else {
    earlier.sa_handler(signal);
  }
}

void handle_bus_errors() {
  struct sigaction action {};
  action.sa_sigaction = on_bus_error;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;  // Go demands the second of every handler.
  sigaction(SIGBUS, &action, &earlier_bus_action);
}

CutGuard::Place* take_guarded_place() {
  for (CutGuard::Place* place = guarded_places; place != nullptr; place = place->next) {
    if (!place->is_taken.exchange(true)) return place;
  }
  auto* place = new CutGuard::Place{.next = guarded_places};
  while (!guarded_places.compare_exchange_weak(place->next, place)) {
  }
  return place;
}

}  // namespace

// The handler stays for good, as the library does once it has run an agent: see `OpensslUser`.
CutGuard::CutGuard(const os::Mapping& mapping) : place_(take_guarded_place()) {
  static std::once_flag once;
  std::call_once(once, handle_bus_errors);
  place_->file = mapping.file().get();
  place_->size = mapping.reserve();
  place_->unexplained = 0;
  place_->start = reinterpret_cast<std::uintptr_t>(mapping.data());
}

void CutGuard::Vacate::operator()(Place* place) const {
  place->start = 0;
  place->is_taken = false;
}

}  // namespace hearsay::agent
