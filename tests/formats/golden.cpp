#include "formats/golden.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>

#include "fleet/files.hpp"

namespace hearsay::test {

void expect_golden(std::string_view name, const std::string& text) {
  const auto file = std::filesystem::path(HEARSAY_GOLDEN_FOLDER) / name;
  if (std::getenv("HEARSAY_UPDATE_GOLDEN") != nullptr) std::ofstream(file) << text;
  EXPECT_EQ(read_config(file, Readers::anyone).value_or(""), text)
      << "A format has changed. If that is meant, raise its version, update "
         "docs/internals/formats, and run "
         "HEARSAY_UPDATE_GOLDEN=1 formats_test";
}

std::string dump(std::string_view title, Bytes bytes) {
  std::string text(title);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    text += fmt::format("{} {:02x}", index % 16 == 0 ? "\n " : "", static_cast<int>(bytes[index]));
  }
  return text + '\n';
}

Fleet sample_fleet() {
  Fleet fleet;
  fleet.id = 0x1122'3344'5566'7788;
  fleet.settings.max_message_bytes = 1024;
  fleet.machines = {{.id = 0, .name = "m0", .witness = true}, {.id = 1, .name = "m1"}};
  fleet.workers = {{.id = 0, .name = "w0", .machine = 0}, {.id = 1, .name = "w1", .machine = 1}};
  return fleet;
}

}  // namespace hearsay::test
