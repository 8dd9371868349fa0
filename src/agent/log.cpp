#include "agent/log.hpp"

#include <fmt/core.h>

#include <array>

#include "fleet/text.hpp"
#include "os/clock.hpp"
#include "os/standard_error.hpp"

namespace hearsay::agent {

Log::Sink Log::standard_error(std::string machine) {
  return [machine = std::move(machine), out = std::make_shared<os::StandardError>()](
             LogLevel level, std::string_view line) {
    static constexpr std::array kPrefixes = {"", "warning: ", "error: "};
    out->write_line(fmt::format("hearsay agent {}: {}{}", machine,
                                kPrefixes.at(static_cast<std::size_t>(level)), line));
  };
}

void Log::write(LogLevel level, std::string_view line) {
  const Time now = os::now();
  if (spent_until_ - now >= burst_ * kSecond) {
    ++left_out_;
    return;
  }
  spent_until_ = std::max(spent_until_, now) + kSecond;
  std::string text = printable(line);
  if (left_out_ != 0) text += fmt::format(" ({} earlier lines left out)", left_out_);
  left_out_ = 0;
  sink_(level, text);
}

}  // namespace hearsay::agent
