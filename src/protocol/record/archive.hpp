// Two walkers over a type's fields, one that writes and one that reads, so that each layout is
// stated once: in a function `fields(io, value)`.
#pragma once

#include <variant>

#include "protocol/record/fleet_record.hpp"

namespace hearsay::consensus {

using Blob = std::vector<std::byte>;

inline Blob blob_of(Bytes bytes) { return {bytes.begin(), bytes.end()}; }

// `T`, whether constant or not.
template <class Given, class T>
concept Is = std::same_as<std::remove_const_t<Given>, T>;

void fields(auto& io, Is<WorkerId> auto& worker) { io.number(worker, kMaxWorkers); }

class Putter {
 public:
  explicit Putter(Buffer& out) : out_(out) {}

  void number(std::uint64_t value, std::uint64_t /*limit*/ = 0) { out_.varint(value); }
  void format(std::uint32_t value) { out_.varint(format_ = value); }
  [[nodiscard]] bool has_format(std::uint32_t least) const { return format_ >= least; }
  void random(std::uint64_t value) { out_.fixed(value); }
  void flags(std::same_as<bool> auto... values) {
    unsigned bits = 0;
    unsigned place = 0;
    ((bits |= unsigned{values} << place++), ...);
    out_.varint(bits);
  }
  void text(std::string_view value) { out_.sized(as_bytes(value)); }
  void text(const GroupName& value) { text(value.text()); }
  void blob(Bytes value) { out_.sized(value); }
  void machines(const MachineList& value) { put_machines(out_, value); }
  void life(const MachineLife& value) { put_machine_life(out_, value); }
  void maybe(const auto& value, auto walk) {
    flags(value.has_value());
    if (value) walk(*value);
  }
  void list(const auto& items, std::size_t /*most*/) {
    out_.varint(items.size());
    for (const auto& item : items) fields(*this, item);
  }
  void choice(const auto& value) {
    out_.varint(value.index());
    std::visit([this](const auto& chosen) { fields(*this, chosen); }, value);
  }

 private:
  Buffer& out_;
  std::uint32_t format_ = kRecordFormat;
};

// Fails the reader at the first value that is out of bounds.
class Taker {
 public:
  static constexpr std::size_t kLongestText = 512;

  explicit Taker(Reader& in) : in_(in) {}

  template <class T>
  void number(T& value, std::uint64_t limit = kEntryLimit) {
    value = in_.below<T>(limit);
  }
  void format(std::uint32_t& value) {
    format_ = value = in_.below<std::uint32_t>(kRecordFormat + 1);
    if (value == 0) in_.fail();
  }
  [[nodiscard]] bool has_format(std::uint32_t least) const { return format_ >= least; }
  void random(std::uint64_t& value) { value = in_.fixed<std::uint64_t>(); }
  void flags(std::same_as<bool> auto&... values) {
    std::size_t bits = in_.below(1U << sizeof...(values));
    ((values = (bits & 1) != 0, bits >>= 1), ...);
  }
  void text(std::string& value) { value = as_text(in_.take(in_.below(kLongestText + 1))); }
  void text(GroupName& value) {
    std::string name;
    text(name);
    value = GroupName(name.substr(0, name.find('\0')));
  }
  void blob(Blob& value) { value = blob_of(in_.sized()); }
  void machines(MachineList& value) { value = take_machines(in_); }
  void life(MachineLife& value) { value = take_machine_life(in_); }
  void maybe(auto& value, auto walk) {
    value = std::nullopt;
    if (in_.below(2) != 0) walk(value.emplace());
  }
  template <class T>
  void list(std::vector<T>& items, std::size_t most) {
    for (std::size_t left = in_.below(most + 1); left != 0 && in_.ok(); --left)
      fields(*this, items.emplace_back());
  }
  template <class T>
  void list(Roll<T>& roll, std::size_t most) {
    std::size_t left = in_.below(std::min(most, in_.rest().size()) + 1);
    for (roll.reserve(left); left != 0 && in_.ok(); --left) {
      T item;
      fields(*this, item);
      const bool is_in_order = roll.size() == 0 || std::prev(roll.end())->id < item.id;
      if (!is_in_order || roll.find(item.name) != nullptr) return in_.fail();
      roll.add(std::move(item));
    }
  }
  template <class... Kinds>
  void choice(std::variant<Kinds...>& value) {
    std::size_t skipped = in_.below(sizeof...(Kinds));
    ((skipped-- == 0 ? fields(*this, value.template emplace<Kinds>()) : void()), ...);
  }

 private:
  Reader& in_;
  std::uint32_t format_ = kRecordFormat;
};

template <class T>
Blob pack(const T& value) {
  Buffer out;
  Putter putter(out);
  fields(putter, value);
  return blob_of(out.bytes());
}

// Nothing unless the bytes are exactly one `T`.
template <class T>
std::optional<T> unpack(Bytes bytes) {
  Reader in(bytes);
  Taker taker(in);
  std::optional<T> value(std::in_place);
  fields(taker, *value);
  if (!in.ok() || !in.empty()) value.reset();
  return value;
}

}  // namespace hearsay::consensus
