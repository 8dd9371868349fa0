// `hearsay receive`.
#include <fmt/format.h>

#include <hearsay/worker.hpp>
#include <set>

#include "cli/json.hpp"
#include "cli/open_worker.hpp"
#include "cli/payloads.hpp"
#include "cli/stream.hpp"
#include "cli/table.hpp"
#include "fleet/text.hpp"

namespace hearsay::cli {
namespace {

struct Options {
  std::string fleet;
  std::string name;
  StreamLimits limits;
  std::vector<std::string> news_about;
  bool news = false;
  bool fresh_queue = false;
  std::optional<Duration> queue_grace;
  std::optional<std::string> reply;
  bool raw = false;
  bool json = false;
};

Json message_json(const Names& names, const Message& message) {
  constexpr std::array kVerdicts{"nothing_newer", "newer", "cannot_tell"};
  const auto entry_json = [&](const News::Entry& entry) {
    return object_of({{"worker", names.worker(entry.worker)},
                      {"before", stamp_json(entry.before)},
                      {"after", stamp_json(entry.after)}});
  };
  const bool is_text = is_utf8(as_text(message.payload));
  return object_of(
      {{"from", names.worker(message.sender)},
       {"number", message.id.number},
       {"stamp", stamp_json(message.stamp)},
       {"send_count", message.send_count},
       {"track", name(message.id.track)},
       {"is_request", message.is_request},
       {"tag", std::to_string(message.tag)},
       {"waited_ms", milliseconds(message.waited)},
       {"may_have_expired", message.may_have_expired},
       {"news",
        object_of({{"verdict", kVerdicts.at(static_cast<std::size_t>(message.news.verdict))},
                   {"count", message.news.count},
                   {"exact", message.news.exact},
                   {"entries", array_of(message.news.entries, entry_json)},
                   {"entries_cut", message.news.entries_cut}})},
       {is_text ? "payload" : "payload_hex",
        is_text ? Json(as_text(message.payload)) : Json(to_hex(message.payload))}});
}

void print_message(const Names& names, const Message& message, const Options& options) {
  const std::string_view text = as_text(message.payload);
  if (options.json) {
    print_json(message_json(names, message));
  } else if (options.raw) {
    fmt::print("{}", text);
  } else {
    fmt::print("{}: {}\n", names.worker(message.sender), payload_line(text));
    for (const auto& [worker, before, after] : message.news.entries)
      fmt::print("  news of {}: {}, after {}\n", names.worker(worker), describe(after),
                 describe(before));
    if (message.news.entries_cut) fmt::print("  and news that is not listed\n");
  }
}

// The sender must not be told "delivered" of a message that was not written, and a write for each
// would take most of the time. So messages that were already waiting share one.
class Unwritten {
 public:
  explicit Unwritten(Worker& worker) : worker_(worker) {}

  void add(const Message& message) {
    constexpr std::size_t kMostMessages = 64;
    constexpr std::size_t kMostBytes = 4096;
    ids_.push_back(message.id);
    bytes_ += message.payload.size();
    if (ids_.size() == kMostMessages || bytes_ >= kMostBytes) write();
  }

  void write() {
    flush_output();
    for (const MessageId& id : ids_) must(worker_.confirm(id));
    ids_.clear();
    bytes_ = 0;
  }

 private:
  Worker& worker_;
  std::vector<MessageId> ids_;
  std::size_t bytes_ = 0;
};

// An asker that has gone, or takes no replies, must not stop the others' messages. So one that has
// had no room for a whole wait is not waited for again until it has some.
class Replier {
 public:
  explicit Replier(Worker& worker) : worker_(worker) {}

  Result<> answer(const MessageId& request, Bytes reply) {
    constexpr std::chrono::seconds kLongestWait(1);
    const bool is_stuck = stuck_.erase(request.sender) != 0;
    Result<> replied = is_stuck ? worker_.try_reply(request, reply)
                                : worker_.reply(request, reply, Clock::now() + kLongestWait);
    if (!replied && replied.error().retryable()) stuck_.insert(request.sender);
    return replied;
  }

 private:
  Worker& worker_;
  std::set<WorkerId> stuck_;
};

Exit run(const Options& options) {
  const auto worker = open_worker({.fleet = options.fleet,
                                   .name = options.name,
                                   .confirm = Confirm::manual,
                                   .news_about = options.news_about,
                                   .news_about_all = options.news,
                                   .fresh_queue = options.fresh_queue},
                                  Role::receives_too, wait_for_agent(options.limits.timeout));
  if (options.queue_grace) must(worker->set_queue_grace(*options.queue_grace));
  Names names(must(Finder::at(options.fleet)), must(agent_of(*worker)));
  own_outcomes(*worker);
  for (const Outcome& left : worker->left_unsettled()) {
    names.learn(left.last.sender);
    warn(fmt::format("an earlier reader left unsettled what {} sent up to message {}",
                     names.worker(left.last.sender), left.last.number));
  }
  Unwritten unwritten(*worker);
  Replier replier(*worker);
  const Exit code = stream(options.limits, [&](Deadline deadline) {
    auto message = unless_timed_out(worker->receive(Deadline{}));
    if (!message) {
      unwritten.write();
      message = unless_timed_out(worker->receive(deadline));
    }
    if (!message) return false;
    names.learn(message->sender);
    for (const News::Entry& entry : message->news.entries) names.learn(entry.worker);
    print_message(names, *message, options);
    if (message->is_request && options.reply) {
      if (const Result<> replied = replier.answer(message->id, as_bytes(*options.reply));
          !replied) {
        warn("no reply went to " + names.worker(message->sender) +
             ", so its request is rejected: " + replied.error().message());
        must(worker->reject(message->id));
        return true;
      }
    }
    unwritten.add(*message);
    return true;
  });
  unwritten.write();
  must(worker->close(Clock::now()));
  return code;
}

}  // namespace

void add_receive(CLI::App& app) {
  auto [command, options] = add_command(app, "receive", "Print the messages sent to a worker", run);
  command.add_option("--as", options.name, "The worker to open, which lives on this host")
      ->type_name("NAME")
      ->required();
  command.add_flag("--news", options.news, "Name the third parties that each sender knew more of");
  add_list_option(command, "--news-about", options.news_about, "The same, for these alone");
  command.add_flag("--fresh-queue", options.fresh_queue,
                   "Fail back what an earlier reader left unread");
  add_duration_option(command, "--queue-grace", options.queue_grace,
                      "How long unread messages wait for the next reader");
  add_text_option(command, "--reply", options.reply, "Answer each request with this text");
  add_limit_options(command, options.limits);
  add_json_flag(command, options.json);
  command.add_flag("--raw", options.raw, "Write the payloads alone, byte for byte")
      ->excludes("--json");
  command.footer(
      "A message is confirmed once it is written. Those unread at exit wait for the next "
      "reader.\n\nExample:\n  hearsay receive --as w1 --count 1");
}

}  // namespace hearsay::cli
