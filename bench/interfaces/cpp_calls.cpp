#include <hearsay/hearsay.hpp>

#include "bench/interfaces/probe.hpp"

namespace hearsay::bench {
namespace {

using namespace std::chrono_literals;

void time_queries(Probe& probe, Queries& queries) {
  const Scene& scene = probe.scene;
  const std::array group{scene.reader};
  const std::string last_name = fmt::format("w{}", scene.workers - 1);
  probe.time("knows(q)", [&] {
    const WorkerId q = probe.anyone();
    return queries.knows(q).known() || q != scene.echo;
  });
  probe.time("knows(p, q)",
             [&] { return queries.knows(probe.anyone(), scene.ghost).stamp <= probe.ghost_stamp; });
  probe.time("freshest", [&] {
    const WorkerId q = probe.anyone();
    const Freshest answer = queries.freshest(q);
    return answer.subject == q && (q != scene.ghost || answer.readers[0].worker == scene.reader);
  });
  probe.time("freshest_all", [&] {
    return queries.freshest_all().at(scene.ghost).readers[0].worker == scene.reader;
  });
  probe.time("silent", [&] {
    const Silent silent = queries.silent(1s);
    return silent.workers.size() == 1 && silent.workers[0].worker == scene.ghost;
  });
  probe.time("silent, listing all",
             [&] { return queries.silent(0s).workers.size() == scene.workers; });
  probe.time("presence", [&] { return queries.presence(scene.ghost).cause == Cause::crashed; });
  probe.time("known_by",
             [&] { return queries.known_by(group, scene.ghost).least == probe.ghost_stamp; });
  probe.time("members", [&] { return queries.members().size() == scene.workers; });
  probe.time("find", [&] { return queries.find(last_name) == scene.workers - 1; });
  probe.time("coverage", [&] { return queries.coverage().machines == scene.machines; });
  probe.time("status", [&] { return queries.status().machines.size() == scene.machines; });
  probe.time("health", [&] { return queries.health().backlogs.empty(); });
  probe.time("watch", [&] { return !must(queries.watch())->try_next(); });
}

void time_state(Probe& probe, Worker& worker, Deadline deadline) {
  const Scene& scene = probe.scene;
  const Bytes state = as_bytes(probe.state());
  probe.time("hold", [&] { return worker.hold(scene.echo, worker.knows(scene.echo)).has_value(); });
  probe.time("publish", [&] { return must(worker.publish(state)).known(); });
  probe.time("publish and wait for copies", [&] {
    return worker.wait_for_copies(must(worker.publish(state)), deadline).has_value();
  });
  probe.time("fetch", [&] {
    return as_text(must(worker.fetch(scene.echo, deadline)).bytes) == probe.state();
  });
  probe.time("snapshot", [&] {
    std::size_t whole = 0;
    const auto stream = must(worker.snapshot(deadline));
    while (const auto next = must(stream->next()))
      whole += as_text(next->bytes) == probe.state() ? 1 : 0;
    return whole == scene.workers - 1;
  });
}

}  // namespace

void time_cpp_calls(Probe& probe) {
  const WorkerOptions options{probe.scene.fleet, "w0"};
  const auto deadline = Clock::now() + Probe::kPatience;
  probe.time("open and close",
             [&] { return must(Worker::open(options))->close(deadline).has_value(); });

  const auto worker = must(Worker::open(options));
  probe.time_messages(
      [&](WorkerId peer, std::string_view payload) {
        return worker->send(peer, as_bytes(payload), deadline).has_value();
      },
      [&](std::string_view expected) {
        const auto message = worker->receive(deadline);
        return message && as_text(message->payload) == expected && worker->confirm(message->id);
      },
      [&] { return worker->flush(deadline).has_value(); });
  probe.time_copies(
      [&](const auto& peers, std::string_view payload) {
        return std::ranges::all_of(worker->send_to_all(peers, as_bytes(payload), deadline),
                                   &Result<MessageId>::has_value);
      },
      [&] { return worker->flush(deadline).has_value(); });
  probe.time("empty try_receive", [&] { return !worker->try_receive(); });
  probe.time("outcomes", [&] {
    const std::vector<Outcome> outcomes = worker->outcomes();
    return outcomes.empty() || outcomes[0].fate == Fate::delivered;
  });
  probe.time("stats", [&] { return worker->stats().unread == 0; });
  probe.time("busy_for", [&] { return worker->busy_for(0s).has_value(); });
  time_queries(probe, *worker);
  time_state(probe, *worker, deadline);
  Stamp last;
  probe.time("tick", [&] {
    const Stamp before = std::exchange(last, must(worker->tick()));
    return before < last;
  });
  must(worker->close(deadline));
}

}  // namespace hearsay::bench
