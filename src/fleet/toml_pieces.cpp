#include "fleet/toml_pieces.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "fleet/fleet.hpp"
#include "fleet/text.hpp"

namespace hearsay {
namespace {

// The parser recurses once for each part of a dotted key.
constexpr std::size_t kMostKeyParts = 64;
// A value is counted at most three times, as in `workers.w0.id = 0`.
constexpr std::size_t kMostValues = 3 * (5 * kMaxWorkers + 8 * kMaxMachines);
constexpr std::size_t kBatchBytes = 8 << 10;

// The length of the string, of any of TOML's four kinds, that `text` starts with. If it is
// malformed the parser stops there, so the result does not matter.
std::size_t string_length(std::string_view text) {
  const char quote = text.front();
  const std::string fence(text.starts_with(std::string(3, quote)) ? 3 : 1, quote);
  std::size_t at = fence.size();
  while (at < text.size() && !text.substr(at).starts_with(fence)) {
    at += quote == '"' && text[at] == '\\' ? 2 : 1;
  }
  // A multi-line string may end with quotes of its own.
  if (fence.size() == 3) return std::min(text.find_first_not_of(quote, at), text.size());
  return at + 1;
}

// A line, or several if a string or brackets span them.
struct Statement {
  std::string_view text;
  std::size_t values = 0;
  std::size_t most_key_parts = 1;
  bool has_dotted_key = false;  // Before its first equals sign.
};

Statement first_statement(std::string_view text) {
  Statement statement;
  std::size_t key_parts = 1;
  std::ptrdiff_t depth = 0;
  bool in_value = false;
  std::size_t at = 0;
  for (; at < text.size() && (text[at] != '\n' || depth > 0); ++at) {
    const char c = text[at];
    if (c == '"' || c == '\'') at += string_length(text.substr(at)) - 1;
    if (c == '#') at = std::min(text.find('\n', at), text.size()) - 1;
    if (c == '[' || c == '{') ++depth;
    if (c == ']' || c == '}') --depth;
    if (c == '=' || c == ',' || c == '\n') key_parts = 1;
    if (c == '=' || c == ',' || c == '.' || c == '[') ++statement.values;
    if (c == '.') statement.most_key_parts = std::max(statement.most_key_parts, ++key_parts);
    in_value = in_value || c == '=';
    statement.has_dotted_key = statement.has_dotted_key || (c == '.' && !in_value);
  }
  statement.text = text.substr(0, at + 1);
  return statement;
}

enum class Table : std::uint8_t { other, all_workers, one_worker };

// The table that the statement begins, if it is a header.
std::optional<Table> table_begun_by(std::string_view statement) {
  const std::string_view text = trim(statement);
  if (!text.starts_with('[')) return std::nullopt;
  if (text.starts_with("[workers]")) return Table::all_workers;
  return text.starts_with("[workers.") ? Table::one_worker : Table::other;
}

}  // namespace

Result<TomlPieces> cut_into_pieces(std::string_view text, const std::filesystem::path& file) {
  TomlPieces pieces;
  Table table = Table::other;
  bool in_batch = false;
  std::size_t values = 0;
  for (std::size_t lines = 0; !text.empty();) {
    const Statement statement = first_statement(text);
    text.remove_prefix(statement.text.size());
    if (statement.most_key_parts > kMostKeyParts) {
      return fail(mistake_at(file, lines + 1,
                             "this key has too many dots (a name with a dot needs quotes)"));
    }
    if (values += statement.values; values > kMostValues) {
      return fail(
          mistake_at(file, lines + 1, "the file has more values than the largest fleet needs"));
    }
    const std::optional<Table> begun = table_begun_by(statement.text);
    table = begun.value_or(table);
    const bool has_headers = table == Table::one_worker;
    // Statements with dotted keys may each give one key of the same worker.
    const bool is_batched =
        has_headers || (table == Table::all_workers && !begun && !statement.has_dotted_key);
    const auto line_count = static_cast<std::size_t>(std::ranges::count(statement.text, '\n'));
    if (!is_batched) {
      pieces.rest += statement.text;
    } else {
      pieces.rest.append(line_count, '\n');
      WorkerBatch* last = in_batch ? &pieces.batches.back() : nullptr;
      const bool begins_worker = !has_headers || begun;
      if (last == nullptr || last->has_headers != has_headers ||
          (begins_worker && last->text.size() >= kBatchBytes)) {
        pieces.batches.push_back({statement.text, lines, has_headers});
      } else {
        last->text = {last->text.data(), last->text.size() + statement.text.size()};
      }
    }
    in_batch = is_batched;
    lines += line_count;
  }
  return pieces;
}

}  // namespace hearsay
