// How the bytes of a message or a record are shown.
#pragma once

#include "cli/count_while.hpp"
#include "cli/json.hpp"
#include "cli/table.hpp"
#include "fleet/text.hpp"

namespace hearsay::cli {

inline bool is_utf8(std::string_view text) {
  if (count_while(text, [](unsigned char byte) { return byte < 0x80; }) == text.size()) return true;
  try {
    return !Json(text).dump().empty();
  } catch (const Json::type_error&) {
    return false;
  }
}

inline std::string payload_line(std::string_view text) {
  return is_utf8(text) ? one_line(text) : printable(text);
}

}  // namespace hearsay::cli
