#include "bench/lone_agent/meters/cpu_profile.hpp"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <fstream>

namespace hearsay::lone {
namespace {

// It shares no factor with the agent's slots and ticks.
constexpr Time kSamplePeriod = 997 * kMicrosecond;
constexpr std::size_t kRingPages = 16;

std::filesystem::directory_iterator threads_of(pid_t process) {
  return std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process));
}

}  // namespace

CpuTime cpu_time_of(pid_t process) {
  CpuTime sum;
  for (const auto& thread : threads_of(process)) {
    CpuTime one;
    std::ifstream(thread.path() / "schedstat") >> one.running >> one.waiting >> one.runs;
    sum = {sum.running + one.running, sum.waiting + one.waiting, sum.runs + one.runs};
  }
  return sum;
}

CpuProfile::CpuProfile(pid_t process) {
  perf_event_attr wanted{
      .type = PERF_TYPE_SOFTWARE, .size = sizeof wanted, .config = PERF_COUNT_SW_CPU_CLOCK};
  wanted.sample_period = kSamplePeriod;
  wanted.sample_type = PERF_SAMPLE_IP;
  const std::size_t bytes = (1 + kRingPages) * getpagesize();
  for (const auto& thread : threads_of(process)) {
    const pid_t id = std::stoi(thread.path().filename());
    os::Descriptor event([&] {
      return static_cast<int>(
          syscall(SYS_perf_event_open, &wanted, id, -1, -1, PERF_FLAG_FD_CLOEXEC));
    });
    void* memory = event ? mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, event.get(), 0)
                         : MAP_FAILED;
    if (memory == MAP_FAILED) {
      fmt::print(stderr, "no CPU by part, since perf_event_open fails: {}\n",
                 std::generic_category().message(errno));
      rings_.clear();
      return;
    }
    rings_.push_back({std::move(event),
                      {static_cast<perf_event_mmap_page*>(memory),
                       [bytes](void* page) { munmap(page, bytes); }}});
  }
}

void CpuProfile::collect() {
  for (const Ring& ring : rings_) {
    perf_event_mmap_page& page = *ring.page;
    const auto word_at = [&](std::uint64_t offset) {
      return reinterpret_cast<const std::uint64_t*>(
          &page)[(page.data_offset + offset % page.data_size) / 8];
    };
    const std::uint64_t head = std::atomic_ref(page.data_head).load(std::memory_order_acquire);
    for (std::uint64_t at = page.data_tail; at < head;) {
      const auto header = std::bit_cast<perf_event_header>(word_at(at));
      if (header.type == PERF_RECORD_SAMPLE) {
        ++samples_[{word_at(at + sizeof header)}];
        ++count_;
      }
      at += header.size;
    }
    std::atomic_ref(page.data_tail).store(head, std::memory_order_release);
  }
}

Shares CpuProfile::shares_of(double total) const {
  Shares shares = sort_into_parts(samples_);
  for (auto& [part, share] : shares) share *= total / count_;
  return shares;
}

}  // namespace hearsay::lone
