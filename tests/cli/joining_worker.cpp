// Opens workers with `join`, which no command does, and takes each through the steps given.
//
//   joining_worker FLEET NAME[,NAME...] [save=TEXT | send | drain | retire | take_over | stay]...
//
// `send` sends worker 0 a message. With `stay` they close only at the end of standard input.
#include <algorithm>
#include <hearsay/worker.hpp>
#include <iostream>
#include <limits>
#include <sstream>

namespace {

using namespace hearsay;
constexpr Duration kPatience = std::chrono::seconds(50);

int report(const Error& error) {
  std::cerr << error.message() << '\n';
  return 1;
}

Result<> save(Worker& worker, std::string_view text) {
  return worker.publish(as_bytes(text)).and_then([&](Stamp stamp) {
    return worker.wait_for_copies(stamp, Clock::now() + kPatience);
  });
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  const std::vector<std::string_view> steps(argv + 3, argv + argc);
  const auto has = [&](std::string_view step) { return std::ranges::count(steps, step) != 0; };
  std::vector<std::unique_ptr<Worker>> workers;
  std::istringstream names(argv[2]);
  WorkerOptions options;
  options.fleet = argv[1];
  options.timeout = kPatience;
  options.join = true;
  options.take_over = has("take_over");
  while (std::getline(names, options.name, ',')) {
    auto opened = Worker::open(options);
    if (!opened) return report(opened.error());
    Worker& worker = *workers.emplace_back(std::move(*opened));
    for (const std::string_view step : steps) {
      const Result<> saved = step.starts_with("save=") ? save(worker, step.substr(5)) : Result<>();
      if (!saved) return report(saved.error());
    }
    if (has("send") && !worker.send(0, as_bytes("text"), kNever)) return 1;
    if (has("drain")) worker.stop_receiving();
    if (has("retire")) worker.retire_at_close();
  }
  std::cout << "all are open\n" << std::flush;
  if (has("stay")) std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  for (const auto& worker : workers) {
    if (const auto closed = worker->close(Clock::now() + kPatience); !closed)
      return report(closed.error());
  }
}
