// Text for people.
#pragma once

#include <hearsay/types.hpp>
#include <vector>

namespace hearsay::cli {

class Table {
 public:
  explicit Table(std::vector<std::string> headings) : rows_{std::move(headings)} {}

  void add(std::vector<std::string> row) { rows_.push_back(std::move(row)); }
  [[nodiscard]] bool empty() const { return rows_.size() == 1; }
  void print(std::string_view indent = "") const;
  // After a blank line, or not at all if it has no rows.
  void print_section() const;

 private:
  std::vector<std::vector<std::string>> rows_;
};

// Rounded, such as "1.2 s" and "3.4 MiB".
std::string rough(Duration duration);
std::string rough_size(std::uint64_t bytes);

// The time `ago` before now, such as "2030-01-02T03:04:05.678Z".
std::string utc_time(Duration ago = {});

// "1 message", "2 messages".
std::string counted(std::uint64_t count, std::string_view noun);

// A payload on one line, with control characters escaped so that it cannot drive the terminal.
std::string one_line(std::string_view text);

}  // namespace hearsay::cli
