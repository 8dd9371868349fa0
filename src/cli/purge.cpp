// `hearsay purge`.
#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/json.hpp"
#include "cli/table.hpp"
#include "client/mapped_view.hpp"
#include "os/bell.hpp"
#include "os/clock.hpp"

namespace hearsay::cli {
namespace {

constexpr Time kLookEvery = 5 * kMillisecond;

struct Options {
  std::string fleet;
  std::string worker;
  std::optional<std::string> from;
  std::optional<Duration> older_than;
  std::optional<Duration> timeout = std::chrono::seconds(60);
  bool json = false;
};

// Leaves the order in the mailbox, where the worker obeys it from then on, and waits until the
// agent has voided all that it covers. Returns how many messages the two have dropped.
std::uint64_t purge(std::span<Drops* const> queues, Purges::Order order, const os::Bell& agent,
                    Time deadline) {
  const auto wait = [&](const char* failure) {
    if (os::now() >= deadline) throw Failure(Exit::timed_out, failure);
    agent.ring();
    os::sleep_until(os::now() + kLookEvery);
  };
  std::vector<std::pair<Drops*, Purges::Ticket>> tickets;
  for (Drops* drops : queues) {
    std::optional<Purges::Ticket> ticket;
    while (!(ticket = drops->purge(order)))
      wait("too many other purges of that worker are under way");
    tickets.emplace_back(drops, *ticket);
  }
  std::uint64_t count = 0;
  for (const auto& [drops, ticket] : tickets) {
    while (std::ranges::count(drops->purges.load(), order) != 0)
      wait("the purge is in force, but the agent has yet to finish it and tell the senders");
    count += drops->purges.dropped(ticket);
  }
  return count;
}

Exit run(const Options& options) {
  const Finder finder = must(Finder::at(options.fleet));
  const Names names(finder, must(finder.home_of(options.worker)));
  const WorkerEntry& worker = active_worker(names.fleet(), options.worker);
  // A sender may have been retired since it filled the queue.
  const WorkerEntry* retired = options.from ? names.fleet().worker(*options.from) : nullptr;
  const WorkerId sender = retired != nullptr ? retired->id
                          : options.from     ? names.id_of(*options.from)
                                             : Purges::kAnySender;
  const MappedView& view = names.agent().view;
  const Site& site = view.site();
  const Latch<Permit>* permit = view.view().permit(column_of(worker.id));
  if (permit == nullptr || !permit->load().hosted)
    throw Failure(site.no_agent("has no mailbox for worker " + worker.name).value());
  const auto memory = must(os::Mapping::open(site.folder.mailbox(column_of(worker.id)),
                                             os::Mapping::Access::write, kMappingReserve));
  const Geometry layout = view.view().header->geometry;
  if (memory.size() < Mailbox::bytes(layout, 0))
    throw Failure(site.no_agent("has not prepared the mailbox of " + worker.name).value());

  // Orders are in whole milliseconds, and this one must cover all that has arrived by now.
  const Time cutoff = next_multiple(view.now(), kMillisecond);
  os::sleep_until(os::now() + kMillisecond);
  const Time age = std::min(options.older_than.value_or(Duration()).count(), cutoff);
  const os::Bell agent = must(os::Bell::open(site.folder.agent_bell()));
  const Time deadline = os::to_time(deadline_after(options.timeout));
  const Mailbox mailbox(memory.data(), layout);
  std::vector<Drops*> queues{&mailbox.port->drops};
  if (mailbox.tracks_in_use() > 1) queues.push_back(&mailbox.on(Track::urgent).port->drops);
  const std::uint64_t count = purge(queues, Purges::order(sender, cutoff - age), agent, deadline);
  if (options.json) {
    print_json({{"worker", worker.name}, {"purged", count}});
  } else {
    fmt::print("Purged {} from the queue of {}.\n", counted(count, "message"), worker.name);
  }
  return Exit::ok;
}

}  // namespace

void add_purge(CLI::App& app) {
  auto [command, options] =
      add_command(app, "purge", "Drop unread messages from a worker's queue", run);
  command.add_option("worker", options.worker, "The worker, which lives on this host")->required();
  add_text_option(command, "--from", options.from, "Only this sender's messages")
      ->type_name("NAME");
  add_duration_option(command, "--older-than", options.older_than,
                      "Only those that have been in the queue for this long");
  add_duration_option(command, "--timeout", options.timeout,
                      "The longest wait for the agent to finish; by default 60s");
  add_json_flag(command, options.json);
  command.footer(
      "Their senders are told not_delivered. The worker keeps running, and may be paused.\n\n"
      "Example:\n  hearsay purge w1 --from w0 --older-than 5min");
}

}  // namespace hearsay::cli
