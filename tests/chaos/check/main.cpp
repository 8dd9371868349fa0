// hearsay-check: judges a record. Exits with 1 on a violation, and 2 if it cannot be read.
#include <CLI/CLI.hpp>

#include "check/digest.hpp"
#include "check/verdict.hpp"

int main(int argc, char** argv) try {
  using namespace hearsay::chaos;
  std::vector<std::filesystem::path> paths;
  std::filesystem::path digest;
  ChannelSample sample;
  Micros skew_ms = 0;
  Micros calm_seconds = 0;
  Micros sound_seconds = 0;
  Micros timeout_ms = 5000;
  Circumstances circumstances;
  CLI::App app("Checks the record of a run against Hearsay's promises.");
  app.add_option("paths", paths, "Journals, digests, and folders of them")->required();
  app.add_option("--skew-ms", skew_ms,
                 "The most by which two machines' clocks differ, beyond what they measured");
  app.add_option("--calm-seconds", calm_seconds,
                 "The load's last seconds, in which every message must be delivered");
  app.add_option("--sound-seconds", sound_seconds,
                 "The load's last seconds, in which only workers were hurt");
  app.add_option("--timeout-ms", timeout_ms, "The fleet's delivery_timeout")->capture_default_str();
  app.add_option("--lost-machines", circumstances.lost_machines,
                 "Ids of machines whose early journals are gone")
      ->delimiter(',');
  app.add_option("--exempt-workers", circumstances.exempt_workers,
                 "Ids of workers that were added, moved or retired")
      ->delimiter(',');
  app.add_flag("--queues-fill", circumstances.queues_fill, "The fleet's spill_quota was lowered");
  app.add_option("--digest", digest, "Judge nothing; write the record to this .digest file");
  app.add_option("--channels-one-in", sample.one_in, "Keep one channel in this many of a journal")
      ->check(CLI::PositiveNumber);
  app.add_option("--seed", sample.seed, "Picks those channels");
  std::set<Word> described;
  app.add_option("--describe", described,
                 "Also list the lives of these workers, and their channels")
      ->delimiter(',');
  CLI11_PARSE(app, argc, argv);

  const std::vector<Life> lives = load_lives(paths, sample);
  if (!digest.empty()) {
    save_digest(digest, lives);
    return 0;
  }
  circumstances.skew = skew_ms * kMillisecond;
  circumstances.calm = calm_seconds * kSecond;
  circumstances.sound = sound_seconds * kSecond;
  circumstances.delivery_timeout = timeout_ms * kMillisecond;
  const Findings findings = judge(lives, circumstances);
  fmt::print("{}{}", describe(lives, described), report(lives, findings));
  return findings.violated().empty() ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "hearsay-check: %s\n", error.what());
  return 2;
}
