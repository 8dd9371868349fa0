// `hearsay log append` and `read`, through the C++ interface. Usage: log_lines_cpp append|read
// FLEET
#include <hearsay/worker.hpp>
#include <iostream>
#include <stdexcept>

int main(int argc, char** argv) {
  using namespace hearsay;
  if (argc != 3) return 2;
  const auto must = [](const Result<>& result) {
    if (!result) throw std::runtime_error(result.error().message());
  };
  std::ios::sync_with_stdio(false);
  std::cin.tie(nullptr);
  const auto worker = Worker::open({argv[2], "w0"}).value();
  const auto log = worker->open_log(kNever).value();
  if (std::string_view(argv[1]) == "append") {
    for (std::string line; std::getline(std::cin, line);) must(log->append(as_bytes(line), kNever));
    must(worker->wait_for_copies(log->commit().value(), kNever));
  } else {
    while (const auto record = log->next(kNever).value()) std::cout << as_text(*record) << '\n';
  }
  must(worker->close(kNever));
}
