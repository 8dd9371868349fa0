// Times an interface's calls in a scene. A call returns whether its answer was right.
#pragma once

#include <fmt/format.h>

#include "bench/interfaces/scene.hpp"
#include "bench/load/failure.hpp"
#include "bench/load/random.hpp"

namespace hearsay::bench {

// Messages of one size, and how many make a stream.
using Streams = std::vector<std::pair<std::size_t, std::size_t>>;

class Probe {
 public:
  static constexpr std::chrono::seconds kPatience{300};

  // Agents take a while to see that traffic is waiting for its replies, and to stop batching it.
  static constexpr std::size_t kWarmUpTrips = 2000;

  Probe(Scene probed, Streams streams) : scene(std::move(probed)), streams_(std::move(streams)) {}

  WorkerId anyone() { return static_cast<WorkerId>(random_.below(scene.workers)); }
  [[nodiscard]] std::string_view state() const {
    return std::string_view(payload_).substr(0, Scene::kStateBytes);
  }
  // Seconds, by feature.
  [[nodiscard]] const nlohmann::ordered_json& times() const { return times_; }

  // The median over batches that are long enough for the clock not to matter.
  template <class Call>
  void time(const std::string& feature, Call call) {
    std::size_t count = 1;
    while (run(feature, count, call) < 0.002) count *= 2;
    std::array<double, 15> batches{};
    for (double& batch : batches) batch = run(feature, count, call) / static_cast<double>(count);
    std::ranges::sort(batches);
    times_[feature] = batches[batches.size() / 2];
  }

  // `receive(expected)` takes the next message, and says whether it has that payload.
  template <class Send, class Receive, class Flush>
  void time_messages(Send send, Receive receive, Flush flush) {
    run("warm-up", kWarmUpTrips, [&] { return send(scene.echo, {}) && receive({}); });
    // Before the streams, after which agents go on batching for a while.
    for (const auto& stream : streams_) {
      const std::string_view payload = std::string_view(payload_).substr(0, stream.first);
      time(fmt::format("round trip {}", payload.size()),
           [&] { return send(scene.echo, payload) && receive(payload); });
    }
    for (const auto& stream : streams_) {
      const std::size_t count = stream.second;
      const std::string_view payload = std::string_view(payload_).substr(0, stream.first);
      const auto name = [&](const char* what) {
        return fmt::format("{} {}", what, payload.size());
      };
      const double sending = run(name("send"), count, [&] { return send(scene.sink, payload); });
      times_[name("send")] = (sending + run("flush", 1, flush)) / static_cast<double>(count);

      const std::string request = fmt::format("{} {}", count + 1, payload.size());
      run("request", 1, [&] { return send(scene.source, request) && receive(payload); });
      times_[name("receive")] = run(name("receive"), count, [&] { return receive(payload); }) /
                                static_cast<double>(count);
    }
    time("send and flush", [&] { return send(scene.sink, {}) && flush(); });
  }

  // `send(peers, payload)` sends to all. The time is for each payload, with its three copies.
  template <class Send, class Flush>
  void time_copies(Send send, Flush flush) {
    const std::array peers{scene.sink, scene.sink, scene.sink};
    for (const auto& stream : streams_) {
      const std::size_t count = stream.second / peers.size();
      const std::string_view payload = std::string_view(payload_).substr(0, stream.first);
      const std::string name = fmt::format("send_to_all {}", payload.size());
      const double sending = run(name, count, [&] { return send(peers, payload); });
      times_[name] = (sending + run("flush", 1, flush)) / static_cast<double>(count);
    }
  }

  const Scene scene;
  const Stamp ghost_stamp{scene.incarnation, scene.event};

 private:
  template <class Call>
  static double run(const std::string& feature, std::size_t count, Call call) {
    const auto began = Clock::now();
    for (std::size_t done = 0; done < count; ++done) {
      if (!call()) throw Failure("a wrong answer: " + feature);
    }
    return std::chrono::duration<double>(Clock::now() - began).count();
  }

  Streams streams_;
  std::string payload_ = scene.payload();
  Random random_{scene.seed, 1U << 20};
  nlohmann::ordered_json times_;
};

void time_cpp_calls(Probe& probe);
void time_c_calls(Probe& probe);

}  // namespace hearsay::bench
