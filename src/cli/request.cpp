// `hearsay request`.
#include <fmt/format.h>

#include <hearsay/stepwise.hpp>

#include "cli/command.hpp"
#include "cli/open_worker.hpp"
#include "cli/signals.hpp"

namespace hearsay::cli {
namespace {

struct RequestOptions {
  std::string fleet;
  std::string from;
  std::string to;
  std::optional<std::string> message;
  std::optional<Duration> timeout = std::chrono::seconds(10);
  std::uint64_t tag = 0;
};

Result<Reply> ask_until_stopped(Worker& worker, WorkerId peer, const RequestOptions& options) {
  const Deadline deadline = deadline_after(options.timeout);
  Result<MessageId> sent;
  do {
    if (stop_requested()) return fail(Errc::empty);
    sent = worker.stepwise().send_request(peer, as_bytes(*options.message), deadline, options.tag,
                                          next_stop_check(deadline));
  } while (!sent && sent.error().code == Errc::timed_out && Clock::now() < deadline);
  return sent.and_then([&](const MessageId& request) {
    for (;;) {
      Result<Reply> reply = worker.wait_for_reply(request, next_stop_check(kNever));
      if (reply || reply.error().code != Errc::empty || stop_requested()) return reply;
    }
  });
}

Exit run_request(const RequestOptions& options) {
  if (options.from == options.to)
    throw Failure(Exit::usage, "--from and --to must differ, since this command receives nothing");
  const WorkerId peer =
      names_for(options.fleet, options.from, wait_for_agent(options.timeout)).id_of(options.to);
  const auto worker = open_worker({.fleet = options.fleet, .name = options.from}, Role::only_sends,
                                  wait_for_agent(options.timeout));
  catch_stop_signals();
  const Result<Reply> reply = ask_until_stopped(*worker, peer, options);
  std::ignore = worker->close(Clock::now());
  if (reply) {
    fmt::print("{}", as_text(reply->payload));
    return Exit::ok;
  }
  const Errc code = reply.error().code;
  if (code == Errc::empty) throw Failure(Exit::no, "interrupted");
  if (code != Errc::undelivered && code != Errc::unanswered) throw Failure(reply.error());
  throw Failure(Exit::no,
                fmt::format("{}; try `hearsay why {}`", reply.error().message(), options.to));
}

}  // namespace

void add_request(CLI::App& app) {
  auto [command, options] =
      add_command(app, "request", "Send a request as a worker, and write its reply", run_request);
  command.add_option("--from,--as", options.from, "The worker to open, which lives on this host")
      ->type_name("NAME")
      ->required();
  command.add_option("--to", options.to, "The receiver")->type_name("NAME")->required();
  add_text_option(command, "message", options.message, "The payload")->required();
  add_duration_option(command, "--timeout", options.timeout,
                      "The request's deadline; by default 10s");
  add_tag_option(command, options.tag);
  command.footer(
      "It passes the receiver's backlog. The reply is written byte for byte.\n\n"
      "Example:\n  hearsay request --from w0 --to w1 ping");
}

}  // namespace hearsay::cli
