#include "cli/input_lines.hpp"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <utility>

#include "cli/count_while.hpp"
#include "cli/failure.hpp"
#include "cli/signals.hpp"
#include "fleet/text.hpp"

namespace hearsay::cli {
namespace {

std::size_t find_line_end(std::string_view text, std::size_t from) {
  const std::size_t end = from + count_while(text.substr(from), [](unsigned char byte) {
                            return (byte != '\r') & (byte != '\n');
                          });
  return end < text.size() ? end : text.npos;
}

class LineCutter {
 public:
  explicit LineCutter(const LineInput& input) : input_(input) {}

  // What is left to take.
  [[nodiscard]] std::string_view text_in(std::string_view pending) const {
    if (has_taken_) return pending;
    if (const auto cause = why_not_plain_text(pending))
      throw Failure(Exit::usage, "standard input: " + *cause + std::string(input_.other_cure));
    return pending.substr(pending.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  }

  // Leaves an unfinished last line in `pending`.
  void take_lines(std::string& pending) {
    std::string_view text = text_in(pending);
    for (std::size_t end = 0; (end = find_line_end(text, std::exchange(searched_, 0))) != text.npos;
         text.remove_prefix(end + 1)) {
      const bool is_second_half = std::exchange(line_end_, text[end]) == '\r' && text[0] == '\n';
      if (!is_second_half) input_.take(text.substr(0, end));
      has_taken_ = true;
    }
    pending.erase(0, pending.size() - text.size());
    // The first bytes may yet turn out to be a byte order mark.
    searched_ = text.size() - std::min(text.size(), kByteOrderMark.size());
  }

 private:
  const LineInput& input_;
  bool has_taken_ = false;
  std::size_t searched_ = 0;  // So much of the unfinished line has no end in it.
  char line_end_ = 0;         // The last that was read.
};

}  // namespace

bool read_more_input(std::string& pending, const std::function<void()>& meanwhile) {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  do {
    if (stop_requested()) throw Failure(Exit::no, "interrupted");
    meanwhile();
  } while (poll(&input, 1, kStopCheckInterval.count()) <= 0);
  std::array<char, 65536> chunk{};
  const ssize_t count = read(STDIN_FILENO, chunk.data(), chunk.size());
  if (count < 0) throw_errno("read standard input");
  pending.append(chunk.data(), count);
  return count > 0;
}

void read_input_lines(const LineInput& input) {
  LineCutter cutter(input);
  std::string pending;
  while (read_more_input(pending, input.meanwhile)) {
    cutter.take_lines(pending);
    input.check_size(cutter.text_in(pending).size());
  }
  if (const std::string_view last = cutter.text_in(pending); !last.empty()) input.take(last);
}

}  // namespace hearsay::cli
