// Runs each fuzz target on seeded random inputs, and on the inputs that once broke it.
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "fuzz/targets.hpp"

namespace hearsay::fuzz {
namespace {

struct Target {
  const char* name;
  void (*run)(Bytes);
  std::uint64_t inputs;
};

void PrintTo(const Target& target, std::ostream* out) { *out << target.name; }

class Fuzz : public testing::TestWithParam<Target> {};

TEST_P(Fuzz, SurvivesSeededInputs) {
  for (std::uint64_t seed = 0; seed < GetParam().inputs; ++seed) {
    sim::Random random(seed);
    std::vector<std::byte> input(random.spread(4, 200));
    for (std::byte& byte : input) byte = static_cast<std::byte>(random.next());
    ASSERT_NO_THROW(GetParam().run(input)) << "seed " << seed;
  }
}

TEST_P(Fuzz, SurvivesPastFindings) {
  for (const auto& file : std::filesystem::directory_iterator(HEARSAY_FUZZ_FINDINGS)) {
    if (!file.path().filename().string().starts_with(GetParam().name)) continue;
    std::stringstream input;
    input << std::ifstream(file.path(), std::ios::binary).rdbuf();
    ASSERT_NO_THROW(GetParam().run(as_bytes(input.view()))) << file.path();
  }
}

INSTANTIATE_TEST_SUITE_P(
    Decoders, Fuzz,
    testing::Values(Target{"links", links, 300}, Target{"differences", differences, 5000},
                    Target{"mailbox", mailbox, 300}, Target{"record", record, 200},
                    Target{"spill", spill, 100}, Target{"tls_records", tls_records, 5000},
                    Target{"tls_handshake", tls_handshake, 1000}, Target{"copies", copies, 300},
                    Target{"fleet_record", fleet_record, 3000}, Target{"listeners", listeners, 200},
                    Target{"changes", changes, 100}, Target{"enrolment", enrolment, 5000},
                    Target{"log_head", log_head, 5000}, Target{"log_pages", log_pages, 3000},
                    Target{"log_room", log_room, 200}, Target{"pulls", pulls, 40}));

}  // namespace
}  // namespace hearsay::fuzz
