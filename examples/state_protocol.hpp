// What the example workers and the coordinator say to each other, as one line of text.
#pragma once

#include <hearsay/types.hpp>
#include <optional>
#include <sstream>

namespace example {

struct Note {
  // "state": this is my own state now.
  // "ask":   what state do you keep of this incarnation of the subject?
  // "have", "none": the answers.
  std::string kind;
  hearsay::WorkerId subject = 0;
  hearsay::Incarnation incarnation = 0;
  std::uint64_t state = 0;  // Here just a count of finished jobs.
};

inline std::string encode(const Note& note) {
  std::ostringstream out;
  out << note.kind << ' ' << note.subject << ' ' << note.incarnation << ' ' << note.state;
  return out.str();
}

inline std::optional<Note> decode(hearsay::Bytes payload) {
  std::istringstream in{std::string(hearsay::as_text(payload))};
  Note note;
  if (in >> note.kind >> note.subject >> note.incarnation >> note.state) return note;
  return std::nullopt;
}

}  // namespace example
