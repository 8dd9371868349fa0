// Usage: ending_consumer FLEET ENDING
// Takes one message as w1, and leaves closing to a guard or a hook. It prints "done" if it has
// handled the message.
#include <pthread.h>
#include <ucontext.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <hearsay/hearsay.hpp>
#include <stdexcept>
#include <string_view>
#include <thread>

// It has no unwind tables.
extern "C" void call_without_tables(void (*function)());
extern "C" void call_with_clean_up(void (*function)());
extern "C" bool is_in_doubt_in_private();
extern "C" void call_in_private_catch(void (*function)());

namespace {

hearsay::Worker* worker = nullptr;

void close_worker() { std::ignore = worker->close(hearsay::kNever); }

struct Closer {
  ~Closer() { close_worker(); }
};

// NOLINTBEGIN(concurrency-mt-unsafe)
// AddressSanitizer would leave its marks on the frames that a cancellation unwinds.
[[gnu::no_sanitize_address]] void handle(std::string_view ending) {
  if (!worker->receive(hearsay::kNever)) std::abort();
  if (ending == "pthread_exit") pthread_exit(nullptr);
  if (ending == "pthread_cancel") {
    pthread_cancel(pthread_self());
    pthread_testcancel();
  }
  if (ending == "exit") std::exit(0);
  if (ending == "quick_exit") std::quick_exit(0);
  if (ending == "signal") std::ignore = std::raise(SIGUSR1);
  std::puts("done");
}

// Nothing of the program's is below it on its stack.
void* exit_at_once(void* /*unused*/) {
  if (!worker->receive(hearsay::kNever)) std::abort();
  std::exit(0);
}

// The first fibre is left in mid-message, and another closes.
void close_in_a_fibre() {
  static std::array<std::byte, 1 << 20> stack;
  ucontext_t first{};
  ucontext_t second{};
  if (!worker->receive(hearsay::kNever) || getcontext(&second) != 0) std::abort();
  second.uc_stack = {.ss_sp = stack.data(), .ss_size = stack.size()};
  second.uc_link = &first;
  makecontext(&second, close_worker, 0);
  if (swapcontext(&first, &second) != 0) std::abort();
}

// It closes with a message on its way, and prints how many failures it is then told of.
void take_failures(std::string_view ending) {
  static const std::unique_ptr<hearsay::Worker> owner(worker);
  if (ending != "only_take" && !worker->try_send(0, {})) std::abort();
  std::ignore = worker->close(hearsay::Clock::now());
  std::printf("%zu\n", worker->outcomes().size());
  if (ending == "take_and_exit") std::exit(0);
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace

int main(int count, char** arguments) {
  if (count != 3) return 2;
  if (std::string_view(arguments[2]) == "catch_over_private") {
    try {
      throw std::runtime_error("the job was not done");
    } catch (const std::exception&) {
      return is_in_doubt_in_private() ? 0 : 1;
    }
  }
  worker = hearsay::Worker::open({.fleet = arguments[1], .name = "w1"}).value().release();
  const std::string_view ending = arguments[2];
  if (ending.find("thread") != std::string_view::npos) {
    std::thread([ending] {
      const Closer closer;
      handle(ending);
    }).join();
    return 0;
  }
  if (ending.find("take") != std::string_view::npos) {
    take_failures(ending);
    return 0;
  }
  if (ending == "private_catch") {
    if (worker->receive(hearsay::kNever)) call_in_private_catch(close_worker);
    return 0;
  }
  if (ending == "under_c_clean_up") {
    handle(ending);
    call_with_clean_up(close_worker);
    return 0;
  }
  if (ending == "fibre") {
    close_in_a_fibre();
    return 0;
  }
  if (ending == "exit_without_tables") {
    if (std::atexit([] { call_without_tables(close_worker); }) != 0) return 2;
    handle("exit");
  }
  if (std::atexit(close_worker) != 0 || std::at_quick_exit(close_worker) != 0) return 2;
  std::ignore = std::signal(SIGUSR1, [](int) {
    close_worker();
    _exit(0);
  });
  if (pthread_t other{}; ending == "exit_elsewhere") {
    if (pthread_create(&other, nullptr, exit_at_once, nullptr) == 0) pthread_join(other, nullptr);
    return 2;
  }
  handle(ending);
}
