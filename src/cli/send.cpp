// `hearsay send`.
#include <fmt/format.h>

#include <hearsay/stepwise.hpp>

#include "cli/command.hpp"
#include "cli/input_lines.hpp"
#include "cli/json.hpp"
#include "cli/open_worker.hpp"
#include "cli/signals.hpp"
#include "cli/table.hpp"
#include "fleet/text.hpp"

namespace hearsay::cli {
namespace {

struct Options {
  std::string fleet;
  std::string from;
  std::string to;
  std::optional<std::string> message;
  bool whole = false;
  std::optional<Duration> timeout = std::chrono::seconds(30);
  std::optional<Duration> expires;
  std::uint64_t tag = 0;
  bool urgent = false;
  bool json = false;
};

class Sender {
 public:
  Sender(const Options& options, WorkerId peer)
      : options_(options),
        peer_(peer),
        worker_(open_worker({.fleet = options.fleet, .name = options.from}, Role::only_sends,
                            wait_for_agent(options.timeout))) {
    worker_->stepwise().count_refusals(0);  // It waits for room in slices, so as to notice Ctrl-C.
  }

  void send_all() {
    if (options_.message) return send(*options_.message);
    const auto meanwhile = [this] { follow_outcomes(); };
    if (!options_.whole) {
      return read_input_lines({[this](std::string_view line) { send(line); },
                               [this](std::size_t bytes) { check_size(bytes); }, meanwhile,
                               ", or send its bytes with --whole"});
    }
    std::string all;
    while (read_more_input(all, meanwhile)) check_size(all.size());
    send(all);
  }

  // Waits for the outcomes, closes, and prints them.
  Exit finish() {
    const Deadline deadline = deadline_after(options_.timeout);
    while (!stop_requested() && Clock::now() < deadline) {
      const auto flushed = worker_->flush(next_stop_check(deadline));
      if (flushed || !flushed.error().retryable()) break;
      collect_outcomes();
    }
    const auto closed = worker_->close(Clock::now());
    collect_outcomes();
    print_outcomes();
    if (count(Fate::delivered) == sent_) return Exit::ok;
    if (!closed && closed.error().code == Errc::evicted) throw Failure(closed.error());
    return !closed && closed.error().code == Errc::timed_out ? Exit::timed_out : Exit::no;
  }

 private:
  void check_size(std::size_t bytes) const {
    if (bytes <= worker_->max_message_bytes()) return;
    throw Failure(Exit::usage, fmt::format("message {} is over max_message_bytes, which is {}",
                                           sent_ + 1, rough_size(worker_->max_message_bytes())));
  }

  void send(std::string_view payload) {
    check_size(payload.size());
    const Deadline deadline = deadline_after(options_.timeout);
    const SendOptions how{deadline_after(options_.expires), options_.tag, options_.urgent};
    for (;;) {
      if (stop_requested()) throw Failure(Exit::no, "interrupted");
      const auto id = worker_->send(peer_, as_bytes(payload), next_stop_check(deadline), how);
      if (id) break;
      if (!id.error().retryable()) throw Failure(id.error());
      if (Clock::now() >= deadline) {
        throw Failure(Exit::timed_out, fmt::format("no room for message {}; try `hearsay why {}`",
                                                   sent_ + 1, options_.to));
      }
      follow_outcomes();
    }
    ++sent_;
  }

  // The input may never end, so the first failure cannot wait for the final report.
  void follow_outcomes() {
    collect_outcomes();
    if (warned_) return;
    const auto failed = std::ranges::find_if(
        outcomes_, [](const Outcome& outcome) { return outcome.fate != Fate::delivered; });
    if (failed == outcomes_.end()) return;
    warned_ = true;
    warn(fmt::format("message {} failed, and the rest are still being sent; try `hearsay why {}`",
                     failed->first.number, options_.to));
  }

  void collect_outcomes() {
    for (const Outcome& outcome : own_outcomes(*worker_)) {
      // The program whose name this is did not send these. The exit status covers them.
      must(worker_->dismiss(outcome));
      if (!outcomes_.empty() && outcomes_.back().fate == outcome.fate) {
        outcomes_.back().last = outcome.last;
      } else {
        outcomes_.push_back(outcome);
      }
    }
  }

  [[nodiscard]] std::uint64_t count(Fate fate) const {
    std::uint64_t total = 0;
    for (const Outcome& outcome : outcomes_) {
      if (outcome.fate == fate) total += outcome.last.number - outcome.first.number + 1;
    }
    return total;
  }

  void print_outcomes() const {
    if (options_.json) {
      const auto range_json = [](const Outcome& outcome) {
        return Json{{"first", outcome.first.number},
                    {"last", outcome.last.number},
                    {"fate", name(outcome.fate)}};
      };
      print_json({{"from", options_.from},
                  {"to", options_.to},
                  {"incarnation", incarnation_json(worker_->incarnation())},
                  {"sent", sent_},
                  {"delivered", count(Fate::delivered)},
                  {"not_delivered", count(Fate::not_delivered)},
                  {"unknown", count(Fate::unknown)},
                  {"outcomes", array_of(outcomes_, range_json)}});
      return;
    }
    fmt::print("Delivered {} of {} to {}.\n", count(Fate::delivered), counted(sent_, "message"),
               options_.to);
    for (const auto& [first, last, fate] : outcomes_) {
      if (fate == Fate::delivered) continue;
      fmt::print("{}: {}\n",
                 first == last ? fmt::format("Message {}", first.number)
                               : fmt::format("Messages {} to {}", first.number, last.number),
                 fate == Fate::unknown ? "unknown; may have been delivered, or rejected"
                                       : "not delivered");
    }
    if (count(Fate::delivered) != sent_)
      fmt::print("For the cause, run: hearsay why {}\n", options_.to);
  }

  const Options& options_;
  WorkerId peer_;
  std::unique_ptr<Worker> worker_;
  std::uint64_t sent_ = 0;
  bool warned_ = false;
  std::vector<Outcome> outcomes_;  // Of this incarnation, with like neighbours joined.
};

Exit run(const Options& options) {
  if (options.from == options.to) {
    throw Failure(Exit::usage, "--from and --to must differ, since this command receives nothing");
  }
  if (options.expires > SendOptions::kLongestLife)
    throw Failure(Exit::usage, "--expires can be 30 days at most");
  // Apart, so that this mapping of the view is gone before the worker makes its own.
  const WorkerId peer =
      names_for(options.fleet, options.from, wait_for_agent(options.timeout)).id_of(options.to);
  Sender sender(options, peer);
  catch_stop_signals();
  try {
    sender.send_all();
  } catch (const Failure&) {
    sender.finish();  // What was accepted before the failure still gets its outcome.
    throw;
  }
  return sender.finish();
}

}  // namespace

void add_send(CLI::App& app) {
  auto [command, options] =
      add_command(app, "send", "Send messages as a worker, and report what became of them", run);
  command.add_option("--from,--as", options.from, "The worker to open, which lives on this host")
      ->type_name("NAME")
      ->required();
  command.add_option("--to", options.to, "The receiver")->type_name("NAME")->required();
  // Not a list, in which CLI11 would split a payload such as "[1,2]" at its commas.
  auto* message = add_text_option(command, "message", options.message,
                                  "The payload; by default, each line of standard input is one");
  command.add_flag("--whole", options.whole, "Send all of standard input as one message")
      ->excludes(message);
  add_duration_option(command, "--timeout", options.timeout,
                      "The longest wait for room, and then for the outcomes; by default 30s");
  add_duration_option(command, "--expires", options.expires,
                      "Never hand a message over later than this after it was sent");
  add_tag_option(command, options.tag);
  command.add_flag("--urgent", options.urgent, "Pass the receiver's backlog of ordinary messages");
  add_json_flag(command, options.json);
  command.footer(
      "Exits with 0 only if the receiver confirmed every message.\n\n"
      "Example:\n  hearsay send --from w0 --to w1 \"hello there\"");
}

}  // namespace hearsay::cli
