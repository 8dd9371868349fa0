// The record's machines or its workers, found by id or by name.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "base/assert.hpp"

namespace hearsay {

template <class Item>
class Roll {
 public:
  using Id = decltype(Item::id);

  // In order of id.
  [[nodiscard]] auto begin() const { return items_.begin(); }
  [[nodiscard]] auto end() const { return items_.end(); }
  [[nodiscard]] std::size_t size() const { return items_.size(); }

  // Null if there is none. Retired ones are found too.
  [[nodiscard]] const Item* find(Id id) const {
    if (id < items_.size() && items_[id].id == id) return &items_[id];
    const auto found = place_of(id);
    return found != items_.end() && found->id == id ? &*found : nullptr;
  }
  [[nodiscard]] const Item* find(std::string_view name) const {
    const auto found = place_of(name);
    return found != by_name_.end() && find(*found)->name == name ? find(*found) : nullptr;
  }
  [[nodiscard]] std::size_t lowest_free_id() const {
    const auto is_dense = [&](const Item& item) { return item.id == &item - items_.data(); };
    return static_cast<std::size_t>(std::ranges::partition_point(items_, is_dense) - begin());
  }

  // It must exist, and keep its id and name.
  Item& edit(Id id) {
    const Item* found = find(id);
    HEARSAY_ASSERT(found != nullptr);
    return items_[static_cast<std::size_t>(found - items_.data())];
  }
  // Its id and its name must be new. Any number may have no name.
  Item& add(Item item) {
    HEARSAY_ASSERT(find(item.id) == nullptr && find(item.name) == nullptr);
    // Doubling would take a large fleet past the memory plan.
    if (size() == items_.capacity()) reserve(size() + size() / 8 + 1);
    if (!item.name.empty()) by_name_.insert(place_of(item.name), item.id);
    const auto place = place_of(item.id);
    return *items_.insert(place, std::move(item));
  }
  void rename(Id id, std::string_view name) {
    Item& item = edit(id);
    if (!item.name.empty()) by_name_.erase(place_of(item.name));
    HEARSAY_ASSERT(find(name) == nullptr);
    if (!name.empty()) by_name_.insert(place_of(name), id);
    item.name = name;
  }
  // Adds it, in place of any that has its id.
  Item& put(Item item) {
    if (find(item.id) == nullptr) return add(std::move(item));
    rename(item.id, item.name);
    Item& place = edit(item.id);
    return place = std::move(item);
  }
  void reserve(std::size_t count) {
    items_.reserve(count);
    by_name_.reserve(count);
  }

  friend bool operator==(const Roll&, const Roll&) = default;

 private:
  [[nodiscard]] auto place_of(Id id) const {
    return std::ranges::lower_bound(items_, id, {}, &Item::id);
  }
  [[nodiscard]] auto place_of(std::string_view name) const {
    return std::ranges::lower_bound(by_name_, name, {},
                                    [&](Id id) { return std::string_view(find(id)->name); });
  }

  std::vector<Item> items_;
  std::vector<Id> by_name_;
};

}  // namespace hearsay
