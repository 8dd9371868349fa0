// Counting the agent's memory must not get dearer with each idle worker's files.
#include "agent/memory_use.hpp"

#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "checks.hpp"
#include "os/descriptor.hpp"

namespace hearsay::test {
namespace {

// How often so many samples list a folder of so many files.
int listings(int files, int samples) {
  const TempFolder folder;
  for (int index = 0; index < files; ++index) std::ofstream(folder.path() / std::to_string(index));
  const os::Descriptor opens([] { return inotify_init1(IN_NONBLOCK | IN_CLOEXEC); });
  EXPECT_GE(inotify_add_watch(opens.get(), folder.path().c_str(), IN_OPEN), 0);
  agent::MemoryMeter meter(folder.path());
  int count = 0;
  for (std::array<char, 4096> events{}; samples != 0; --samples) {
    EXPECT_NE(meter.sample(), 0U);
    count += read(opens.get(), events.data(), events.size()) > 0 ? 1 : 0;
  }
  return count;
}

TEST(MemoryMeter, CountsAnOrdinaryFolderAtEveryFifthSample) { EXPECT_EQ(listings(260, 100), 20); }

TEST(MemoryMeter, ThousandsOfFilesCostASampleNoMoreThanHundreds) {
  constexpr int kFiles = 2048;
  constexpr int kSamples = 320;
  const int count = listings(kFiles, kSamples);
  EXPECT_LE(count * kFiles / kSamples, 64);
  EXPECT_GE(count, 10);
}

}  // namespace
}  // namespace hearsay::test
