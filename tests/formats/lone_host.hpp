// A host for one node, whose clock, peers and disk the test moves by hand.
#pragma once

#include <map>

#include "base/bytes.hpp"
#include "client/endpoint.hpp"
#include "formats/golden.hpp"
#include "protocol/node.hpp"

namespace hearsay::test {

// Runs machine 0 of the sample fleet, with worker 0 open. Every dial fails.
class LoneHost final : Host {
 public:
  explicit LoneHost(const Tuning& tuning = {}) {
    node = Node::start(*this,
                       {.fleet = sample_fleet(), .boot_id = 1, .seed = 0x51, .tuning = tuning}, now)
               .value();
    for (int tries = 0; tries < 100 && identity().epoch == 0; ++tries) step();
    const Mailbox mailbox(mailbox_.get(), view().header->geometry);
    Endpoint::request(mailbox, now);
    step();
    worker.emplace(view(), mailbox, *view().permit(0), Confirm::manual, now);
  }

  // A short time passes, and what the node asked for ends.
  void step() {
    now += 10 * kMillisecond;
    for (const LinkId link : std::exchange(dials_, {})) node->on_closed(link, now);
    for (int left = std::exchange(stores_, 0); left != 0; --left) node->on_stored({}, now);
    if (std::exchange(has_copy_job_, false)) node->on_copies_done({}, now);
    node->turn(now);
  }

  [[nodiscard]] View view() const { return View(view_.get()); }
  [[nodiscard]] Identity identity() const { return view().header->tenure.load().identity; }

 private:
  static constexpr std::size_t kFileBytes = 64 << 20;
  struct alignas(4096) File {
    std::array<std::byte, kFileBytes> bytes{};
  };
  struct Memory {
    std::unique_ptr<File> file = std::make_unique<File>();

    [[nodiscard]] std::byte* get() const { return file->bytes.data(); }
    [[nodiscard]] Result<std::byte*> map(std::size_t bytes) const {
      if (bytes > kFileBytes) return tl::unexpected(Error{Errc::io, "the file is too large"});
      return get();
    }
  };

  LinkId dial(const MachineEntry&) override { return dials_.emplace_back(++last_dial_); }
  void write(LinkId link, Bytes bytes) override { written[link].append(bytes); }
  void flush(LinkId) override {}
  [[nodiscard]] std::size_t unsent(LinkId) const override { return 0; }
  void close(LinkId) override {}
  Result<std::byte*> map_view(std::size_t bytes) override { return view_.map(bytes); }
  Result<std::byte*> map_state(std::size_t bytes) override { return state_.map(bytes); }
  void wake_desks() override {}
  Result<std::byte*> map_mailbox(WorkerId, std::size_t bytes) override {
    return mailbox_.map(bytes);
  }
  Result<> allocate(std::span<std::byte>) override { return {}; }
  void release(std::span<std::byte>) override {}
  Result<> publish_names(const Fleet&, std::uint64_t, const FleetNews&) override { return {}; }
  void remove_mailbox(WorkerId) override {}
  void remove_all() override {}
  bool is_open(WorkerId) override { return true; }
  void wake_futex(WorkerId, std::uint32_t) override {}
  void ring_bell(WorkerId) override {}
  void store(const StoreJob&) override { ++stores_; }
  void work_on_copies(const CopyJob&) override { has_copy_job_ = true; }
  void spill_write(WorkerId, std::uint64_t, Bytes bytes) override { spilled.append(bytes); }
  void spill_check(WorkerId, std::uint64_t, std::uint64_t) override {}
  void spill_read(WorkerId, std::uint64_t, std::span<std::byte>) override {}
  void spill_discard(WorkerId, std::uint64_t, bool) override {}
  Time wall_clock() override { return Time{1'800'000'000} * kSecond; }
  void log(LogLevel, std::string_view) override {}

  Memory view_;
  Memory state_;
  Memory mailbox_;
  std::vector<LinkId> dials_;
  LinkId last_dial_ = 1000;
  int stores_ = 0;
  bool has_copy_job_ = false;

 public:
  Time now = kSecond;
  std::map<LinkId, Buffer> written;
  Buffer spilled;
  std::unique_ptr<Node> node;
  std::optional<Endpoint> worker;
};

}  // namespace hearsay::test
