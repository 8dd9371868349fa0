// Cuts a fleet file into pieces that toml++ can parse in bounded stack and memory.
//
// The parser builds a tree of about 850 bytes for each worker, which for a large fleet is more than
// a worker's whole bound. So the workers are parsed a batch at a time.
#pragma once

#include <filesystem>
#include <hearsay/types.hpp>
#include <vector>

namespace hearsay {

// Whole statements, which are a TOML document by themselves.
struct WorkerBatch {
  std::string_view text;
  std::size_t lines_before = 0;
  // Whether it has tables such as [workers.w0]. Otherwise its top-level keys are workers' names.
  bool has_headers = false;
};

struct TomlPieces {
  // The file with empty lines in place of the batches. Workers in any other layout are still here.
  std::string rest;
  std::vector<WorkerBatch> batches;
};

// Fails with `bad_config` if a key has more parts, or a piece more values, than any fleet needs.
// Mistakes of syntax are left for the parser to find.
Result<TomlPieces> cut_into_pieces(std::string_view text, const std::filesystem::path& file);

}  // namespace hearsay
