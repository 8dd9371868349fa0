#include "knowledge/interned.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace hearsay {
namespace {

// Few hashes, which all start near the table's end, make long runs of slots that wrap.
TEST(Interned, EqualValuesAreOnePointerHoweverTheyCollide) {
  Interned<unsigned> interned;
  std::map<unsigned, std::shared_ptr<const unsigned>> held;
  std::mt19937 random(1);
  for (int step = 0; step < 20'000; ++step) {
    const auto value = static_cast<unsigned>(random() % 200);
    const auto found = interned.intern(std::uint64_t{0} - value % 16 * 5, value);
    ASSERT_EQ(*found, value);
    ASSERT_EQ(held.try_emplace(value, found).first->second, found);
    ASSERT_EQ(interned.size(), held.size());
    if (random() % 2 == 0) held.erase(value);
  }
  held.clear();
  EXPECT_EQ(interned.size(), 0U);
}

}  // namespace
}  // namespace hearsay
