// The JSON forms that the dashboard's API and the program's output share.
#pragma once

#include <hearsay/types.hpp>
#include <nlohmann/json.hpp>

namespace hearsay::http {

using Json = nlohmann::ordered_json;

// A string, since incarnations pass 2^53, where many JSON readers round. Null for none.
inline Json incarnation_json(Incarnation incarnation) {
  return incarnation == 0 ? Json() : Json(std::to_string(incarnation));
}

// For objects made by the thousand. Json's own list makes an array of each pair first, and copies
// every value whenever the object grows.
template <std::size_t Count>
Json object_of(std::pair<const char*, Json> (&&fields)[Count]) {
  Json::object_t object;
  object.reserve(Count);
  for (auto& [key, value] : fields) object.emplace_back(key, std::move(value));
  return object;
}

// Null if nothing is known.
inline Json stamp_json(const Stamp& stamp) {
  if (!stamp.known()) return {};
  return object_of({{"incarnation", incarnation_json(stamp.incarnation)}, {"event", stamp.event}});
}

// An array of `convert(item)`.
template <class Items, class Convert>
Json array_of(const Items& items, Convert convert) {
  Json array = Json::array();
  for (const auto& item : items) array.push_back(convert(item));
  return array;
}

}  // namespace hearsay::http
