#include "bench/load/payload.hpp"

#include <bit>
#include <cstring>

#include "bench/load/random.hpp"
#include "bench/load/traffic.hpp"

namespace hearsay::bench {
namespace {

// Few enough that the cuts of small payloads stay in the processor's cache.
constexpr std::size_t kCutStarts = 16'384;
constexpr std::uint64_t kPoolStream = 1U << 21;

constexpr std::size_t stamp_offset(std::size_t index) {
  return kHeaderBytes + index * sizeof(Stamp);
}

template <class T>
T load(Bytes bytes, std::size_t offset) {
  T value;
  std::memcpy(&value, bytes.data() + offset, sizeof value);
  return value;
}

}  // namespace

std::optional<Header> read_header(Bytes payload) {
  if (payload.size() < kHeaderBytes) return std::nullopt;
  const auto header = load<Header>(payload, 0);
  if (header.stamp_count > room_for_stamps(payload.size())) return std::nullopt;
  return header;
}

Stamp read_stamp(Bytes payload, std::size_t index) {
  return load<Stamp>(payload, stamp_offset(index));
}

void write_stamp(std::span<std::byte> payload, std::size_t index, Stamp stamp) {
  std::memcpy(payload.data() + stamp_offset(index), &stamp, sizeof stamp);
}

PayloadPool::PayloadPool(const Plan& plan)
    : bytes_(kCutStarts + plan.payload.value_or(kLargePayload)), same_for_all_(plan.receivers > 1) {
  Random random(plan.seed, kPoolStream);
  for (std::byte& byte : bytes_) byte = static_cast<std::byte>(random.next());
}

std::size_t PayloadPool::largest_payload() const { return bytes_.size() - kCutStarts; }

void PayloadPool::fill(std::span<std::byte> payload, const Header& header,
                       WorkerId receiver) const {
  if (payload.empty()) return;
  std::size_t prefix = 0;
  if (payload.size() >= kHeaderBytes) {
    std::memcpy(payload.data(), &header, sizeof header);
    prefix = stamp_offset(header.stamp_count);
  }
  std::memcpy(payload.data() + prefix,
              cut(payload.first(prefix), payload.size(), receiver, header.number),
              payload.size() - prefix);
}

bool PayloadPool::intact(Bytes payload, const MessageId& id) const {
  if (payload.empty()) return true;
  if (payload.size() > largest_payload()) return false;
  auto number = static_cast<std::uint32_t>(id.number);
  std::size_t prefix = 0;
  if (payload.size() >= kHeaderBytes) {
    const auto header = read_header(payload);
    if (!header || header->sender != id.sender) return false;
    // A thread cannot know which number the channel will give its message.
    if (header->thread != 0) number = header->number;
    if (header->number != number) return false;
    prefix = stamp_offset(header->stamp_count);
  }
  return std::memcmp(payload.data() + prefix,
                     cut(payload.first(prefix), payload.size(), id.receiver, number),
                     payload.size() - prefix) == 0;
}

const std::byte* PayloadPool::cut(Bytes prefix, std::size_t size, WorkerId receiver,
                                  std::uint32_t number) const {
  if (same_for_all_) receiver = 0;
  std::uint64_t hash = std::rotl(size, 48) ^ (std::uint64_t{receiver} << 32) ^ number;
  for (std::size_t offset = 0; offset < prefix.size(); offset += sizeof hash) {
    hash = std::rotl(hash * 0x9e3779b97f4a7c15, 32) ^ load<std::uint64_t>(prefix, offset);
  }
  return bytes_.data() + scramble(hash) % kCutStarts;
}

}  // namespace hearsay::bench
