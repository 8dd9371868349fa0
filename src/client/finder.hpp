// Finds a fleet's agents on this host.
//
// Every name and id comes from an agent. The fleet file may be older, newer or refused, so beyond
// its signpost it only helps to explain a failure, and to tell whether waiting could end that.
#pragma once

#include "client/mapped_names.hpp"
#include "fleet/signpost.hpp"

namespace hearsay {

// Each search makes one attempt, and fails with `no_agent` if a later one may succeed.
class Finder {
 public:
  // `fleet` is the fleet file, its `run_dir`, or one machine's folder in that. A folder that may
  // not be there yet ends in a slash. Fails with `bad_config`.
  static Result<Finder> at(const std::filesystem::path& fleet);
  // For a file that need not be read.
  static Finder by(const Signpost& signpost, const std::filesystem::path& file);

  [[nodiscard]] Site site(std::string_view machine) const;
  // If `machine` is empty, the one with the lowest id. May fail with `invalid_argument`.
  [[nodiscard]] Result<LocalAgent> agent(const std::string& machine) const;
  // The agent of that worker's machine, once it knows the `others` too, which may be retired. May
  // fail with `unknown_worker`. A caller that `will_retry` is not told which agent is missing.
  [[nodiscard]] Result<LocalAgent> home_of(const std::string& worker,
                                           std::span<const std::string> others = {},
                                           bool will_retry = false) const;
  // Where a worker that joins goes: to its own machine if that is on this host and in service, and
  // otherwise as for `agent`.
  [[nodiscard]] Result<LocalAgent> home_for(const std::string& worker) const;
  [[nodiscard]] Result<> check_knows(const LocalAgent& agent,
                                     std::span<const std::string> workers) const;
  // The whole fleet file, if there is one that this version can read.
  [[nodiscard]] const std::optional<Fleet>& hints() const;

 private:
  [[nodiscard]] std::filesystem::path run_dir() const;
  [[nodiscard]] std::vector<std::string> folders() const;
  [[nodiscard]] Result<LocalAgent> open(std::string_view machine) const;
  [[nodiscard]] Result<LocalAgent> first_of(std::span<const std::string> machines) const;
  // Nothing if the fleet has no such machine.
  [[nodiscard]] std::optional<Result<LocalAgent>> joiner(const std::string& machine) const;
  [[nodiscard]] tl::unexpected<Error> lacks(const LocalAgent& agent,
                                            const std::string& worker) const;

  std::filesystem::path file_;     // Empty if a folder was given.
  std::filesystem::path run_dir_;  // Empty if no fleet was given.
  std::optional<std::uint64_t> fleet_id_;
  Access access_;
  Time edited_at_ = 0;  // By the wall clock.
  Time await_edit_until_ = 0;
  mutable std::optional<os::FileVersion> hints_version_;
  mutable std::optional<Fleet> hints_;
};

}  // namespace hearsay
