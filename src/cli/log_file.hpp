// A log's records as one file of a snapshot. Neither side holds more than one of them.
#pragma once

#include <functional>
#include <hearsay/log.hpp>

#include "cli/manifest.hpp"

namespace hearsay::cli {

// After the worker's name. No name has its first character, so no release takes it for a state.
inline constexpr std::string_view kLogFileSuffix = "+log";

struct SavedLog {
  std::filesystem::path file;
  Manifest::Entry entry;
};

// Makes the file, and syncs it. If the log cannot be read to its end, it leaves none and says why.
// Throws if the file cannot be written.
Result<Manifest::Entry> write_log_file(const std::filesystem::path& file, LogStream& log,
                                       std::optional<Duration> timeout);

// Returns what a manifest would have of the file. The records are the log's only if it does.
// Throws if the file cannot be read.
Manifest::Entry read_log_file(const std::filesystem::path& file,
                              const std::function<void(Bytes record)>& take);

// To a log that is empty. Throws unless all is appended, and returns how many records that is.
std::size_t append_saved_log(const SavedLog& saved, StateLog& log, std::optional<Duration> timeout);

}  // namespace hearsay::cli
