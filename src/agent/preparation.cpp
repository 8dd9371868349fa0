#include "agent/preparation.hpp"

#include "agent/tuning_overrides.hpp"
#include "fleet/create.hpp"
#include "os/procfs.hpp"
#include "os/threads.hpp"

namespace hearsay::agent {

Result<Preparation> Preparation::make(const AgentOptions& options) {
  auto papers = get_papers(options);
  if (!papers) return fail(papers.error());
  const auto found = papers->loaded.machine(options.machine);
  if (!found) return fail(found.error());
  const MachineEntry machine = **found;
  const std::filesystem::path key_path = papers->loaded.fleet.key_file;
  const WatchedFile key_file(key_path, os::FileVersion::of(key_path));
  auto tls = load_keys(key_path).and_then(TlsContext::make);
  if (!tls) return fail(tls.error());
  auto addresses = parse_address(machine.listen).and_then(resolve);
  if (!addresses) return fail(addresses.error());
  return Preparation{std::move(*papers), machine, key_file, std::move(*tls), std::move(*addresses)};
}

bool Preparation::is_stale() const {
  return os::FileVersion::of(papers.loaded.file) != papers.loaded.version ||
         os::FileVersion::of(key_file.path()) != key_file.version();
}

Result<NodeOptions> describe_host(const MachinePaths& paths) {
  const auto boot = paths.boot_id();
  if (!boot) return fail(boot.error());
  const auto seed = random_number();
  if (!seed) return fail(seed.error());
  const char* overrides = secure_getenv(kTuningVariable);
  const auto tuning = parse_tuning(overrides != nullptr ? overrides : "");
  if (!tuning) return fail(tuning.error());
  return NodeOptions{.boot_id = *boot,
                     .namespace_offset = os::namespace_offset().value_or(0),
                     .seed = *seed,
                     .cores = os::core_count(),
                     .pid = getpid(),
                     .tuning = *tuning};
}

}  // namespace hearsay::agent
